package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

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
