package mirror_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/workload"
)

// startWrites creates a file every 50 ms. stop requires that no call has failed, and that every file is there.
func (p *pair) startWrites() (stop func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var writer sync.WaitGroup
	var err error
	count := 0
	writer.Go(func() {
		for ; ctx.Err() == nil && err == nil; count++ {
			err = os.WriteFile(p.getPath(0, fmt.Sprint("file", count)), []byte(fmt.Sprint(count)), 0o644)
			time.Sleep(50 * time.Millisecond)
		}
	})
	p.t.Cleanup(writer.Wait)
	return func() {
		cancel()
		writer.Wait()
		require.NoError(p.t, err)
		for index := range count {
			require.Equal(p.t, fmt.Sprint(index), workload.ReadFile(p.getPath(1, fmt.Sprint("file", index))))
		}
	}
}

func (p *pair) slowDiskDown(server int) (restore func()) {
	p.SetDiskLatency(getNodeName(server), 0, 400*time.Millisecond)
	return func() { p.SetDiskLatency(getNodeName(server), 0, 0) }
}

// slowCPUDown lets the server run for a fifth of the time, in pauses that no timeout notices.
func (p *pair) slowCPUDown(server int) (restore func()) {
	ctx, cancel := context.WithCancel(p.t.Context())
	var throttle sync.WaitGroup
	pid := p.GetPID(getNodeName(server))
	throttle.Go(func() {
		for ctx.Err() == nil {
			_ = syscall.Kill(pid, syscall.SIGSTOP) // the test notices a server that has ended
			time.Sleep(400 * time.Millisecond)
			_ = syscall.Kill(pid, syscall.SIGCONT)
			time.Sleep(100 * time.Millisecond)
		}
	})
	p.t.Cleanup(throttle.Wait)
	return func() {
		cancel()
		throttle.Wait()
	}
}

func TestVolumeLeavesASlowReplica(t *testing.T) {
	t.Parallel()
	const observationTime = 4 * time.Second
	for _, test := range []struct {
		role, resource string
		slowDown       func(*pair, int) func()
	}{
		{"standby", "disk", (*pair).slowDiskDown},
		{"primary", "disk", (*pair).slowDiskDown},
		{"primary", "CPU", (*pair).slowCPUDown},
	} {
		t.Run(test.role+"-"+test.resource, func(t *testing.T) {
			t.Parallel()
			p := startPair(t, separateLayout, "ext4", 0)
			slow, healthy := p.standby, p.primary
			if test.role == "primary" {
				slow, healthy = healthy, slow
			}
			stopWrites, restore := p.startWrites(), test.slowDown(p, slow)
			isAlone := func() bool {
				status, err := p.GetMirrorStatus(healthy, p.volume)
				return err == nil && status.Role == "primary" && !status.IsInSync
			}
			workload.WaitUntil(t, stateTimeout, "the healthy replica serves alone", isAlone)
			workload.WaitUntil(t, stateTimeout, "the status names the cause", func() bool {
				time.Sleep(200 * time.Millisecond)
				output, _ := p.RunAdmin("status") // it exits with 1 for a degraded volume
				return strings.Contains(output, fmt.Sprintf("vol%d on %s: the standby's %s is slow", p.volume, getNodeName(slow), test.resource))
			})
			require.Never(t, func() bool {
				status, err := p.GetMirrorStatus(healthy, p.volume)
				return err == nil && status.IsInSync
			}, observationTime, 200*time.Millisecond, "the slow replica has rejoined")

			restore()
			p.waitForSync()
			stopWrites()
			p.requireIdenticalReplicas()
		})
	}
}

// All disks are equal. Reads queue on the primary's, and would on the other after a switch.
func TestReadLoadCausesNoSwitch(t *testing.T) {
	t.Parallel()
	const readerCount, observationTime = 16, 25 * time.Second
	p := startPair(t, separateLayout, "ext4", 0)
	path := filepath.Join(filepath.Dir(p.GetReplicaPath(p.primary, p.volume)), "cold")
	require.NoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	for server := range p.serverCount {
		p.SetDiskLatency(getNodeName(server), 5*time.Millisecond, 5*time.Millisecond)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range readerCount {
		readers.Go(func() {
			file := workload.MustGet(os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0))
			defer file.Close()
			block := workload.MustGet(unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
			for ctx.Err() == nil {
				workload.MustGet(file.ReadAt(block, 0))
			}
			workload.MustSucceed(unix.Munmap(block))
		})
	}
	stopWrites := p.startWrites()
	time.Sleep(observationTime)
	stopWrites()
	require.NotContains(t, p.ReadLog(getNodeName(p.primary)), "disk is slow")
}
