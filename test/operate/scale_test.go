package operate_test

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

// BenchmarkCommandsAtScale times each command on a loaded cluster. Every host has
// a session, an open file and a lock on vol0, and sessions on two other volumes.
func BenchmarkCommandsAtScale(b *testing.B) {
	const serverCount, hostCount, hotRate = 60, 4000, 10_000
	c := testcluster.Start(b, testcluster.Options{Servers: serverCount, Clients: 1, Disk: "directory", Lease: 10 * time.Minute})
	tree := loadgen.NewWorkingSet(10_000)
	c.StopNode("server0")
	require.NoError(b, tree.Create(c.GetExportPath(0)))
	c.StartNode("server0")
	var hotSessions, otherSessions []loadgen.Session
	defer func() { loadgen.CloseSessions(slices.Concat(hotSessions, otherSessions)) }()
	for host := range hostCount {
		connect := func(server int) loadgen.Session {
			return client.New(client.Options{Volume: fmt.Sprint("vol", server), MountName: "/mnt/nelfs", Dial: c.NewDialer(fmt.Sprint("host", host), server), Logger: slog.New(slog.DiscardHandler)})
		}
		hotSessions = append(hotSessions, connect(0))
		otherSessions = append(otherSessions, connect(1+host%(serverCount-1)), connect(1+(host+1)%(serverCount-1)))
	}
	fleet, err := loadgen.NewFleet(tree, hotSessions)
	require.NoError(b, err)
	require.NoError(b, fleet.RunOnClients(256, func(index int, _ *loadgen.Client) error { return takeReadLock(hotSessions[index], tree.GetPath(0)) }))
	ctx, cancel := context.WithCancel(b.Context())
	var load errgroup.Group
	load.Go(func() error {
		return fleet.RunOpenLoop(ctx, loadgen.Mixes["build"], hotRate, loadgen.NewTimeline(time.Minute))
	})
	defer func() {
		cancel()
		require.NoError(b, load.Wait())
	}()

	report := func(label string, runCount int, run func() string) {
		var durations []time.Duration
		var output string
		for range runCount {
			start := time.Now()
			output = run()
			durations = append(durations, time.Since(start).Round(time.Millisecond))
		}
		fmt.Printf("%-45.45s %v, %d lines\n", label, durations, strings.Count(output, "\n"))
	}
	timeCommand := func(runCount, exitCode int, arguments ...string) {
		report(strings.Join(arguments, " "), runCount, func() string {
			command := exec.CommandContext(ctx, testcluster.GetBinaryPath(b), arguments...)
			command.Env = append(command.Environ(), "NELFS_CONFIG_DIR="+c.GetDirectory()) // it has admin.toml
			output, _ := command.CombinedOutput()
			require.Equal(b, exitCode, command.ProcessState.ExitCode(), "%.2000s", output)
			return string(output)
		})
	}
	for _, arguments := range [][]string{
		{"status"}, {"top", "--interval", "1s"}, {"clients"}, {"locks"}, {"holders", "/vol0/" + tree.GetPath(0)}, {"doctor"},
		{"doctor", "--config", c.GetConfigPath("client0")},
	} {
		timeCommand(3, 0, arguments...)
	}
	for _, node := range []string{"server0", "client0"} {
		report("scrape "+node, 3, func() string {
			status, page := fetchPage("http://" + readMetricsAddress(b, c, node) + "/metrics")
			require.Equal(b, 200, status)
			return page
		})
	}
	timeCommand(3, 1, "evict", "host1")
	timeCommand(1, 0, "evict", "host1", "--force", "--volume", "vol2")

	fmt.Println("with 5 servers killed:")
	for server := 1; server <= 5; server++ {
		c.KillNode(fmt.Sprint("server", server))
	}
	timeCommand(3, 1, "status")
	fmt.Println("and 5 more paused:")
	for server := 6; server <= 10; server++ {
		c.PauseNode(fmt.Sprint("server", server))
		defer c.ResumeNode(fmt.Sprint("server", server))
	}
	timeCommand(3, 1, "status")
	timeCommand(3, 1, "doctor", "--config", c.GetConfigPath("client0"))
}

func takeReadLock(session loadgen.Session, path string) error {
	caller := protocol.Credentials{UID: nobodyID, GID: nobodyID}
	reply, err := session.Call(&protocol.Request{Op: protocol.OpOpen, Caller: caller, Target: protocol.Location{Path: path}, OpenFlags: unix.O_RDONLY})
	if err == nil && reply.Errno == 0 {
		reply, err = session.Call(&protocol.Request{
			Op: protocol.OpLock, Caller: caller, Target: protocol.Location{Base: reply.GetLastEntry().Node}, Handle: reply.Handle,
			Lock: &protocol.Lock{Family: protocol.FlockLock, Type: protocol.ReadLock, Owner: 1},
		})
	}
	if err != nil {
		return err
	}
	return reply.GetError()
}
