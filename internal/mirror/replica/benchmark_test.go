package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// BenchmarkMutations is one create and one rename over an earlier file.
func BenchmarkMutations(b *testing.B) {
	for _, parallelism := range []int{0, 8} {
		for _, isMirrored := range []bool{false, true} {
			b.Run(fmt.Sprint("callers_per_cpu=", parallelism, "/mirrored=", isMirrored), func(b *testing.B) {
				p := newPair(b, "xfs")
				if isMirrored {
					p.startStandby(0)
					p.waitUntilInSync()
				}
				var callerCount atomic.Int64
				run := func(next func() bool) {
					name := fmt.Sprint(callerCount.Add(1))
					for c := newCaller(b, p.volume, name); next(); {
						file, _ := c.create(name + ".new")
						c.connection.Account.Release(protocol.Hold{File: file.Node.ID, Kind: protocol.HoldReference, Count: 1})
						rename := machine.NewRequest(protocol.OpRename, name+".new")
						rename.Destination = &protocol.Location{Path: name}
						require.Zero(b, c.call(rename).Errno)
					}
				}
				if b.ResetTimer(); parallelism == 0 {
					run(b.Loop)
				} else {
					b.SetParallelism(parallelism)
					b.RunParallel(func(loop *testing.PB) { run(loop.Next) })
				}
				require.Equal(b, isMirrored, p.primary.GetStatus().IsInSync)
			})
		}
	}
}

// newBenchmarkPair has the product's options, and disks of 4 GiB in memory.
func newBenchmarkPair(b *testing.B, isMirrored bool) *pair {
	p := newPair(b, "ext4")
	p.stopPrimary()
	for _, disk := range p.disks {
		disk.RemoveWriteCache()
		require.NoError(b, errors.Join(disk.Image.Unmount(), os.Remove(disk.Image.Path), disk.Image.Format(4<<30), disk.Image.Mount()))
		disk.Options = volume.Options{ExportDirectory: disk.Options.ExportDirectory, StateDirectory: disk.Options.StateDirectory, Logger: disk.Options.Logger, Lease: time.Hour}
		enableJournal(&disk.Options)
	}
	p.disks[0].Initialize()
	opened, err := volume.Open(p.disks[0].Options)
	require.NoError(b, errors.Join(err, os.Mkdir(p.disks[1].Options.ExportDirectory, 0o700)))
	if p.serve(opened); isMirrored {
		p.startStandby(0)
		p.waitUntilInSync()
	}
	return p
}

func connectCallers(b *testing.B, v *volume.Volume, count int) []*caller {
	callers := make([]*caller, count)
	var group sync.WaitGroup
	for index := range callers {
		group.Go(func() { callers[index] = newCaller(b, v, fmt.Sprint(index)) })
	}
	group.Wait()
	return callers
}

// publishFrame makes the calls of the phase publish of `nelfs bench farm`.
func (c *caller) publishFrame(b *testing.B, name string, frame []byte) {
	requireSuccess := func(request *protocol.Request) { assert.Zero(b, c.call(request).Errno) }
	appendData := func(file machine.File, data []byte) {
		request := file.NewAppend(data)
		request.Flags, request.IsNumbered = request.Flags|protocol.FlagDeferrable, true
		requireSuccess(request)
	}
	lock, _ := c.create(name + ".lock")
	c.connection.Account.Release(protocol.Hold{File: lock.Node.ID, Kind: protocol.HoldReference, Count: 1})
	file, _ := c.create(name + ".new")
	appendData(file, frame)
	rename := machine.NewRequest(protocol.OpRename, name+".new")
	rename.Destination = &protocol.Location{Path: name}
	requireSuccess(rename)
	open := machine.NewRequest(protocol.OpOpen, "log")
	open.OpenFlags = unix.O_WRONLY
	log := machine.GetFile(c.call(open))
	appendData(log, []byte(name))
	appendData(log, []byte(name))
	requireSuccess(machine.NewRequest(protocol.OpUnlink, name+".lock"))
}

// BenchmarkPublish has 2,400 sessions publish a frame of 128 KiB each, at once.
func BenchmarkPublish(b *testing.B) {
	for _, isMirrored := range []bool{false, true} {
		b.Run(fmt.Sprint("mirrored=", isMirrored), func(b *testing.B) {
			p, frame := newBenchmarkPair(b, isMirrored), makeData(128<<10)
			callers := connectCallers(b, p.volume, 2400)
			var group sync.WaitGroup
			callers[0].create("log")
			for round := 0; b.Loop(); round++ {
				for index, c := range callers {
					group.Go(func() { c.publishFrame(b, fmt.Sprint(round, "-", index), frame) })
				}
				group.Wait()
			}
			require.Equal(b, isMirrored, p.primary.GetStatus().IsInSync)
		})
	}
}

// BenchmarkCatchUp copies 20,000 small files to an empty disk.
func BenchmarkCatchUp(b *testing.B) {
	const fileCount = 20000
	for range b.N {
		b.StopTimer()
		p := newPair(b, "xfs")
		for index := range fileCount {
			path := p.disks[0].GetPath(fmt.Sprint(index/100, "/", index))
			require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o755))
			require.NoError(b, os.WriteFile(path, makeData(1000), 0o600))
		}
		b.StartTimer()
		p.startStandby(0)
		p.waitUntilInSync()
	}
	b.ReportMetric(float64(fileCount*b.N)/b.Elapsed().Seconds(), "files/s")
}

// BenchmarkCatchUpUnderLoad returns a standby after 2 s, while every session replaces a file of 4 KiB without a break.
func BenchmarkCatchUpUnderLoad(b *testing.B) {
	for _, sessionCount := range []int{240, 4000} {
		b.Run(fmt.Sprint("sessions=", sessionCount), func(b *testing.B) {
			p, data := newBenchmarkPair(b, true), makeData(4096)
			var load workload
			var slowestCall atomic.Int64
			defer load.stop()
			timeCall := func(call func()) {
				start := time.Now()
				call()
				for duration, slowest := int64(time.Since(start)), slowestCall.Load(); duration > slowest && !slowestCall.CompareAndSwap(slowest, duration); {
					slowest = slowestCall.Load()
				}
			}
			for index, c := range connectCallers(b, p.volume, sessionCount) {
				load.callers.Go(func() {
					for name := fmt.Sprint(index); !load.isStopped.Load(); load.callCount.Add(3) {
						var file machine.File
						rename := machine.NewRequest(protocol.OpRename, name+".new")
						rename.Destination = &protocol.Location{Path: name}
						timeCall(func() { file, _ = c.create(name + ".new") })
						timeCall(func() { assert.Zero(b, c.call(file.NewAppend(data)).Errno) })
						timeCall(func() { assert.Zero(b, c.call(rename).Errno) })
						c.connection.Account.Release(protocol.Hold{File: file.Node.ID, Kind: protocol.HoldReference, Count: 1})
					}
				})
			}
			var slowestAlone, slowestInCatchUp int64
			for b.Loop() {
				b.StopTimer()
				p.resetConnections(true)
				p.primary.DropStandby()
				slowestCall.Store(0)
				time.Sleep(2 * time.Second)
				slowestAlone = max(slowestAlone, slowestCall.Swap(0))
				b.StartTimer()
				p.resetConnections(false)
				p.waitUntilInSync()
				slowestInCatchUp = max(slowestInCatchUp, slowestCall.Load())
			}
			load.stop()
			require.Empty(b, p.verify().Differences)
			b.ReportMetric(time.Duration(slowestAlone).Seconds(), "slowest-call-alone-s")
			b.ReportMetric(time.Duration(slowestInCatchUp).Seconds(), "slowest-call-s")
		})
	}
}
