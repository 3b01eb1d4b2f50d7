package farm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/farm/barrier"
	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/bench/farm/usage"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/ops/trace"
)

// roundTripName stands among the names of system calls.
const roundTripName = "(round trip)"

// phaseRecord is what one host has measured in one phase.
type phaseRecord struct {
	Host      report.Host
	Workers   []report.Worker
	Latencies map[string]*histogram.Histogram
	Timeline  map[int]*histogram.Histogram // as in report.Records
	Fault     *report.Fault

	mutex sync.Mutex // guards Latencies and Timeline while the phase runs
}

func (r *phaseRecord) recordCall(name string, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	findHistogram(r.Latencies, name).Record(latency)
}

func (r *phaseRecord) recordSystemCall(call workload.Call) {
	r.recordCall(call.Name, call.Latency)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	findHistogram(r.Timeline, int(call.Start/time.Second)).Record(call.Latency)
}

// findHistogram adds the histogram if it is absent.
func findHistogram[Key comparable](histograms map[Key]*histogram.Histogram, key Key) *histogram.Histogram {
	if histograms[key] == nil {
		histograms[key] = new(histogram.Histogram)
	}
	return histograms[key]
}

func (h *host) getWorkerCommandLine() []string {
	if h.Interface == InterfaceRun {
		return []string{h.Binary, "run", "--", h.workerPath}
	}
	return []string{h.workerPath}
}

// describeWorker returns the record of a worker without its measurements.
func (h *host) describeWorker(phase workload.Phase, worker int) report.Worker {
	return report.Worker{Host: h.listWorkstations()[worker/h.MountCount], Show: workload.GetOutputVolume(phase, worker), InputVolume: workload.GetInputVolume(phase, worker)}
}

func (h *host) describeRun() string {
	return fmt.Sprintf("Workers and mounts: %d. Workstations: %d. Users: %d. Servers: %d. Interface: %s. Job size: %d%%. Libraries: %d MiB. Frames for each worker: %d. Binary: %s.",
		h.countWorkers(), len(h.listWorkstations()), workload.CountUsers(h.countWorkers()), h.ServerCount, h.Interface, h.Size, h.LibraryMiB, h.FrameCount, h.Binary)
}

func (h *host) runPhases(ctx context.Context) error {
	workers := make([]*workload.Worker, len(h.listOwnWorkers()))
	defer func() {
		for _, worker := range workers {
			if worker != nil {
				worker.Stop()
			}
		}
	}()
	if err := forEach(ctx, h.listOwnWorkers(), func(index, worker int) (err error) {
		workers[index], err = h.job.StartWorker(ctx, h.getWorkerCommandLine(), h.getMount(worker).GetMountpoint(), worker)
		return err
	}); err != nil {
		return err
	}
	for _, phase := range h.listPhases() {
		own, err := h.measurePhase(ctx, phase, workers)
		if err != nil {
			return err
		}
		all, err := barrier.Collect(h.member, own)
		if err != nil {
			return err
		}
		if h.index == 0 {
			h.records = append(h.records, mergeRecords(phase, h.references[phase], all))
		}
	}
	return nil
}

func mergeRecords(phase workload.Phase, reference report.Reference, hosts []*phaseRecord) report.Records {
	merged := report.Records{Name: string(phase), Reference: reference, Latencies: map[string]*histogram.Histogram{}, Timeline: map[int]*histogram.Histogram{}}
	for _, record := range hosts {
		merged.Hosts, merged.Workers = append(merged.Hosts, record.Host), append(merged.Workers, record.Workers...)
		for name, latencies := range record.Latencies {
			findHistogram(merged.Latencies, name).Merge(latencies)
		}
		for second, latencies := range record.Timeline {
			findHistogram(merged.Timeline, second).Merge(latencies)
		}
		if record.Fault != nil {
			merged.Fault = record.Fault
		}
	}
	return merged
}

// measurePhase counts the calls around a phase. No host reads counters while another's workers run.
func (h *host) measurePhase(ctx context.Context, phase workload.Phase, workers []*workload.Worker) (*phaseRecord, error) {
	record := &phaseRecord{Host: report.Host{Name: h.name, IsServer: h.isServer()}, Latencies: map[string]*histogram.Histogram{}, Timeline: map[int]*histogram.Histogram{}}
	before, err := readAllCounters(ctx, h.listOwnNodes())
	if err != nil {
		return nil, err
	}
	stopTrace, err := h.traceFirstMount(ctx, record)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(h.samplePhase(ctx, phase, workers, record), stopTrace()); err != nil {
		return nil, err
	}
	after, err := readAllCounters(ctx, h.listOwnNodes())
	if err != nil {
		return nil, err
	}
	for index := range record.Workers {
		record.Workers[index].Calls = after[index].subtract(before[index]).calls
	}
	if h.isServer() {
		counted := after[0].subtract(before[0])
		record.Host.RequestCount = counted.requestCount
		record.Host.ControlCount = counted.requestCount - counted.calls.ReadingCount - counted.calls.ChangingCount
	}
	return record, nil
}

// traceFirstMount records the latencies of one mount's round trips, until stop. Tracing all would slow the job.
func (h *host) traceFirstMount(ctx context.Context, record *phaseRecord) (stop func() error, _ error) {
	if h.isServer() {
		return func() error { return nil }, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	results := make(chan error, 2) // the start, and then the end
	go func() {
		defer cancel()
		results <- trace.WatchCalls(ctx, trace.Filter{Path: h.listOwnNodes()[0].GetMountpoint()},
			func() { results <- nil }, func(event trace.Event) { record.recordCall(roundTripName, event.Duration) })
	}()
	return func() error { cancel(); return <-results }, <-results
}

func (h *host) listPIDs() (pids []int) {
	for _, node := range h.listOwnNodes() {
		if pid, err := node.GetPID(); err == nil { // Node.Start has written it.
			pids = append(pids, pid)
		}
	}
	return pids
}

// samplePhase runs a phase, and summarizes this host's usage up to the time when 90% of all workers had finished.
func (h *host) samplePhase(ctx context.Context, phase workload.Phase, workers []*workload.Worker, record *phaseRecord) error {
	// The first barrier keeps the wait for other hosts out of the samples.
	if err := h.member.Wait(); err != nil {
		return err
	}
	h.logProgress("%s", phase)
	recorder, err := usage.Start(h.listPIDs)
	if err != nil {
		return err
	}
	start, finishes, err := h.runPhase(ctx, phase, workers, record)
	if err := errors.Join(err, recorder.Stop()); err != nil {
		return err
	}
	record.Host.Summary = recorder.Summarize(start.Add(finishes.P90))
	h.logProgress("%s took %v", phase, histogram.Round(finishes.Last))
	return nil
}

// runPhase returns when all hosts' workers have finished. Each host measures from
// its own release from the barrier, so the hosts' clocks need not agree.
func (h *host) runPhase(ctx context.Context, phase workload.Phase, workers []*workload.Worker, record *phaseRecord) (start time.Time, _ report.Finishes, err error) {
	record.Workers = make([]report.Worker, len(workers))
	if err := h.member.Wait(); err != nil {
		return start, report.Finishes{}, err
	}
	start, workerStart := time.Now(), workload.ReadClock()
	times := make([]time.Duration, len(workers))
	var group sync.WaitGroup
	for index, worker := range workers {
		group.Go(func() {
			outcome, err := worker.RunPhase(phase, workerStart, record.recordSystemCall)
			h.recordFailure(err)
			measured := h.describeWorker(phase, worker.Index)
			measured.Elapsed, measured.CPUTime, measured.HasFailed = outcome.Elapsed, outcome.CPUTime, err != nil
			record.Workers[index], times[index] = measured, outcome.Elapsed
		})
	}
	if record.Fault, err = h.restartServers(ctx, phase, start); err == nil && record.Fault == nil {
		record.Fault, err = h.injectFault(ctx, phase, start)
	}
	if err == nil && phase == workload.Revoke {
		err = h.revokeLicenses(ctx, start)
	}
	if err != nil {
		return start, report.Finishes{}, err
	}
	group.Wait()
	allTimes, err := barrier.Exchange(h.member, times)
	if err != nil {
		return start, report.Finishes{}, err
	}
	return start, report.FindFinishes(slices.Concat(allTimes...)), nil
}
