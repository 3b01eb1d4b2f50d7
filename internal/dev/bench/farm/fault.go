package farm

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

// injectFault kills or pauses this host's server at the peak of a phase that began at start,
// and returns when it serves again. It returns nil unless the options select this host and phase.
func (h *host) injectFault(ctx context.Context, phase workload.Phase, start time.Time) (*report.Fault, error) {
	if h.Fault == "" || h.Fault == FaultRestart || !h.isFaultPhase(phase) || h.name != cmp.Or(h.FaultServer, h.getServer(h.listReplicas()[h.FaultVolume][0]).GetName()) {
		return nil, nil
	}
	if err := sleepUntil(ctx, start.Add(h.estimatePeak(phase))); err != nil {
		return nil, err
	}
	server, signal := h.getServer(h.index), map[string]syscall.Signal{FaultKill: syscall.SIGKILL, FaultPause: syscall.SIGSTOP}[h.Fault]
	fault := &report.Fault{Kind: h.Fault, Server: h.name, Start: time.Since(start), Duration: h.FaultDuration}
	if err := server.SendSignal(signal); err != nil {
		return nil, err
	}
	if err := sleepUntil(ctx, start.Add(fault.Start+fault.Duration)); err != nil {
		return nil, err
	}
	if h.Fault == FaultPause {
		return fault, server.SendSignal(syscall.SIGCONT)
	}
	if err := server.WaitForExit(localcluster.KillTimeout); err != nil {
		return nil, err
	}
	return fault, server.Start(ctx, h.Binary)
}

// estimatePeak returns half of the least time that phase can take, if every worker makes the calls of the one
// that ran alone. At that time the load is still full. In a stress phase it leaves most of the time for the recovery.
func (h *host) estimatePeak(phase workload.Phase) time.Duration {
	if phase.IsStress() {
		return h.StressDuration / 4
	}
	reference := h.references[phase]
	workers := make([]report.Worker, h.countWorkers())
	for worker := range workers {
		workers[worker] = h.describeWorker(phase, worker)
		workers[worker].Calls = reference.Alone.Calls
	}
	return max(reference.Alone.Elapsed, h.report.Hardware.ComputeLimit(workers, reference).AllServers) / 2
}

func sleepUntil(ctx context.Context, end time.Time) error {
	select {
	case <-time.After(time.Until(end)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
