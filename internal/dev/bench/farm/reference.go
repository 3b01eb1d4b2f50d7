package farm

import (
	"cmp"
	"context"
	"slices"

	"nelmark.example/nelfs/internal/dev/bench/farm/barrier"
	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

// localRunCount is the runs on the local disk, of which the median counts. They are short, and so noisy.
const localRunCount = 3

// measureReferences runs one worker of the first workstation on its local disk
// and then on a mount of its own, and sets h.references on every host.
func (h *host) measureReferences(ctx context.Context) (err error) {
	var references map[workload.Phase]report.Reference
	if h.getWorkstationIndex() == 0 {
		if references, err = h.runReferenceWorkers(ctx); err != nil {
			return err
		}
	}
	all, err := barrier.Exchange(h.member, references)
	if err == nil {
		h.references = all[h.ServerCount]
	}
	return err
}

func (h *host) runReferenceWorkers(ctx context.Context) (map[workload.Phase]report.Reference, error) {
	localRuns := map[workload.Phase][]report.Worker{}
	for run := range localRunCount {
		records, err := h.runAlone(ctx, []string{h.workerPath}, h.getLocalRoot(), workload.GetSpareWorker(0, run), nil)
		if err != nil {
			return nil, err
		}
		for phase, record := range records {
			localRuns[phase] = append(localRuns[phase], record)
		}
	}
	mount := h.getMount(h.getReferenceWorker())
	records, err := h.runAlone(ctx, h.getWorkerCommandLine(), mount.GetMountpoint(), mount.Index, []localcluster.Node{mount})
	references := map[workload.Phase]report.Reference{}
	for phase, runs := range localRuns {
		slices.SortFunc(runs, func(a, b report.Worker) int { return cmp.Compare(a.Elapsed, b.Elapsed) })
		references[phase] = report.Reference{Local: runs[localRunCount/2], Alone: records[phase], FlushCount: h.CountFlushes(phase)}
	}
	return references, err
}

// runAlone runs every phase with one worker in root, and counts the calls of mounts.
func (h *host) runAlone(ctx context.Context, commandLine []string, root string, index int, mounts []localcluster.Node) (map[workload.Phase]report.Worker, error) {
	worker, err := h.job.StartWorker(ctx, commandLine, root, index)
	if err != nil {
		return nil, err
	}
	defer worker.Stop()
	records := map[workload.Phase]report.Worker{}
	for _, phase := range slices.DeleteFunc(h.listPhases(), workload.Phase.IsStress) {
		before, err := readAllCounters(ctx, mounts)
		if err != nil {
			return nil, err
		}
		outcome, err := worker.RunPhase(phase, workload.ReadClock(), func(workload.Call) {})
		if err != nil {
			return nil, err
		}
		after, err := readAllCounters(ctx, mounts)
		if err != nil {
			return nil, err
		}
		record := report.Worker{Elapsed: outcome.Elapsed, CPUTime: outcome.CPUTime}
		for mount := range mounts {
			record.Calls.Add(after[mount].subtract(before[mount]).calls, 1)
		}
		records[phase] = record
	}
	return records, h.job.CheckWorker(root, index, h.listPhases())
}
