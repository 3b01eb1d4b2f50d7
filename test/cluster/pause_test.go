package cluster_test

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

// BenchmarkPause reports the slowest call that a serial writer sees during each
// fault. The server that fails also leads etcd, which is the worst case.
func BenchmarkPause(b *testing.B) {
	stopAndStart := func(stop func(*testcluster.Cluster, string)) func(*testcluster.Cluster, int, func()) {
		return func(c *testcluster.Cluster, server int, waitForCalls func()) {
			stop(c, getServerName(server))
			waitForCalls()
			c.StartNode(getServerName(server))
		}
	}
	pause := func(c *testcluster.Cluster, server int, waitForCalls func()) {
		c.PauseNode(getServerName(server))
		waitForCalls()
		c.ResumeNode(getServerName(server))
	}
	isolate := func(c *testcluster.Cluster, server int, waitForCalls func()) {
		c.IsolateServer(server, true)
		waitForCalls()
		c.IsolateServer(server, false)
	}
	for _, fault := range []struct {
		name      string
		inject    func(c *testcluster.Cluster, server int, waitForCalls func()) // nil for a switch
		isStandby bool
	}{
		{name: "switch"},
		{name: "stop", inject: stopAndStart((*testcluster.Cluster).StopNode)},
		{name: "kill", inject: stopAndStart((*testcluster.Cluster).KillNode)},
		{name: "power-loss", inject: stopAndStart((*testcluster.Cluster).CutPower)},
		{name: "pause", inject: pause},
		{name: "isolate", inject: isolate},
		{name: "stop-standby", inject: stopAndStart((*testcluster.Cluster).StopNode), isStandby: true},
		{name: "kill-standby", inject: stopAndStart((*testcluster.Cluster).KillNode), isStandby: true},
		{name: "pause-standby", inject: pause, isStandby: true},
	} {
		b.Run(fault.name, func(b *testing.B) {
			c := testcluster.Start(b, testcluster.Options{Replicas: 2, Clients: 1, Proxy: fault.name == "isolate", ServerProxy: fault.name == "isolate"})
			var pauses []time.Duration
			for b.Loop() {
				server := c.GetEtcdLeader()
				if c.WaitForSync(); (c.GetPrimary(server) == server) == fault.isStandby {
					require.NoError(b, c.SwitchPrimary(server))
					c.WaitForSync()
				}
				pauses = append(pauses, measureSlowestCall(b, c.GetMountPath(0, server)+"/directory", func(waitForCalls func()) {
					if fault.inject == nil {
						require.NoError(b, c.SwitchPrimary(server))
					} else {
						fault.inject(c, server, waitForCalls)
					}
					c.WaitForSync()
				}))
			}
			reportPauses(b, pauses)
		})
	}
}

func measureSlowestCall(b *testing.B, path string, run func(waitForCalls func())) (slowest time.Duration) {
	var callCount atomic.Int64
	var isDone atomic.Bool
	var group errgroup.Group
	group.Go(func() (err error) {
		defer isDone.Store(true)
		for ; err == nil && (!isDone.Load() || callCount.Load()%2 == 1); callCount.Add(1) {
			start := time.Now()
			if callCount.Load()%2 == 0 {
				err = os.Mkdir(path, 0o755)
			} else {
				err = syscall.Rmdir(path)
			}
			slowest = max(slowest, time.Since(start))
		}
		return err
	})
	waitForCalls := func() {
		for target := callCount.Load() + 10; callCount.Load() < target && !isDone.Load(); {
			time.Sleep(time.Millisecond)
		}
	}
	waitForCalls()
	run(waitForCalls)
	isDone.Store(true)
	require.NoError(b, group.Wait())
	return slowest
}

// BenchmarkStorm reports the time from the start of a fault until each of 4,000
// sessions has completed a call. All of them run in this process.
func BenchmarkStorm(b *testing.B) {
	const sessionCount, sessionsPerHost = 4000, 20
	c := testcluster.Start(b, testcluster.Options{Replicas: 2, Clients: testcluster.NoClients})
	var sessions []*client.Client
	for host := range sessionCount / sessionsPerHost {
		dial := c.NewVolumeDialer(fmt.Sprint("host", host), 0)
		for index := range sessionsPerHost {
			session := client.New(client.Options{Volume: "vol0", MountName: fmt.Sprint(index), Dial: dial, Logger: slog.New(slog.DiscardHandler)})
			b.Cleanup(session.Close)
			sessions = append(sessions, session)
		}
	}
	admin, err := control.LoadAdmin(c.GetAdminPath(), slog.Default())
	require.NoError(b, err)
	callAll := func() {
		var group errgroup.Group
		for _, session := range sessions {
			group.Go(func() error {
				_, err := session.Call(&protocol.Request{Op: protocol.OpLookup})
				return err
			})
		}
		require.NoError(b, group.Wait())
	}
	for _, fault := range []string{"switch", "kill", "pause"} {
		b.Run(fault, func(b *testing.B) {
			var pauses []time.Duration
			for b.Loop() {
				callAll()
				time.Sleep(2 * time.Second) // Every session's watch reaches the standby.
				c.WaitForSync()
				primary, start, restore := getServerName(c.GetPrimary(0)), time.Now(), func(string) {}
				switch fault {
				case "switch":
					// The command would return only after the switch.
					require.NoError(b, admin.NewClient().Call(b.Context(), admin.GetMap().GetEndpoint(primary), failover.SwitchRoute, "vol0", nil))
					time.Sleep(20 * time.Millisecond)
				case "kill":
					c.KillNode(primary)
					restore = c.StartNode
				case "pause":
					c.PauseNode(primary)
					restore = c.ResumeNode
				}
				callAll()
				pauses = append(pauses, time.Since(start))
				restore(primary)
			}
			reportPauses(b, pauses)
		})
	}
}

func reportPauses(b *testing.B, pauses []time.Duration) {
	slices.Sort(pauses)
	b.ReportMetric(pauses[len(pauses)/2].Seconds(), "median-s")
	b.ReportMetric(pauses[len(pauses)-1].Seconds(), "max-s")
}
