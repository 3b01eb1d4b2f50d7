package farm

import (
	"context"
	"syscall"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/farm/barrier"
	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
)

// stopTimeout is how long a server may take to exit after SIGTERM.
const stopTimeout = time.Minute

// restartServers restarts every server in turn, as docs/guide/mirroring.md prescribes, in a phase that began at start.
// All hosts call it while the workers run. It returns nil except on the first server, and unless the options select this phase.
func (h *host) restartServers(ctx context.Context, phase workload.Phase, start time.Time) (*report.Fault, error) {
	if h.Fault != FaultRestart || !h.isFaultPhase(phase) {
		return nil, nil
	}
	fault := &report.Fault{Kind: h.Fault, Server: "every server", Start: time.Since(start)}
	for server := range h.ServerCount {
		restart := report.Restart{Server: h.getServer(server).GetName(), Start: time.Since(start)}
		var stopDuration time.Duration
		var err error
		if h.index == server {
			if stopDuration, err = h.restartServer(ctx); err != nil {
				return nil, err
			}
		}
		stopDurations, err := barrier.Collect(h.member, stopDuration)
		if err == nil && h.index == 0 {
			restart.Stopped, restart.Ready = stopDurations[server], time.Since(start)-restart.Start
			if h.ReplicaCount > 1 {
				_, err = h.runAdminCommand(ctx, "volume", "wait-sync")
			}
			restart.InSync = time.Since(start) - restart.Start
			fault.Restarts = append(fault.Restarts, restart)
		}
		if err != nil {
			return nil, err
		}
		if err := h.member.Wait(); err != nil {
			return nil, err
		}
	}
	if fault.Duration = time.Since(start).Round(time.Millisecond); h.index > 0 {
		return nil, nil
	}
	return fault, nil
}

// restartServer returns once this host's server is ready again, with the time that it took to exit.
func (h *host) restartServer(ctx context.Context) (stopDuration time.Duration, _ error) {
	server, start := h.getServer(h.index), time.Now()
	if err := server.SendSignal(syscall.SIGTERM); err != nil {
		return 0, err
	}
	if err := server.WaitForExit(stopTimeout); err != nil {
		return 0, err
	}
	stopDuration = time.Since(start)
	if err := sleepUntil(ctx, time.Now().Add(h.FaultDuration)); err != nil {
		return 0, err
	}
	return stopDuration, server.Start(ctx, h.Binary)
}
