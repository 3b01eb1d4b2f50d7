// Package report turns the records of a farm run into its table. It does no I/O but the printing.
package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/farm/usage"
	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

// Report is the result of a run.
type Report struct {
	Description string   `json:"description"`
	Hardware    Hardware `json:"hardware"`
	Phases      []Phase  `json:"phases"`
	// Total sums the phases, each of which starts when the previous one's last worker has finished.
	Total      Times      `json:"total"`
	Capacities []Capacity `json:"capacities,omitempty"`
	// Failures has the first few failed calls and wrong results of each host.
	Failures []string `json:"failures"`
}

// Times are the durations of a phase.
type Times struct {
	Local time.Duration `json:"local_disk_ns"` // one worker on a local disk
	Alone time.Duration `json:"alone_ns"`      // one worker on a mount of the idle cluster
	Finishes
	Limit Limit `json:"limit"`
}

// Finishes say when half of the workers had finished, when 90% had, and when the last one had.
type Finishes struct {
	P50  time.Duration `json:"p50_ns"`
	P90  time.Duration `json:"p90_ns"`
	Last time.Duration `json:"last_ns"`
}

// Calls are round trips to servers, as mounts count them.
type Calls struct {
	ReadingCount  float64 `json:"reading_count"` // those that change nothing
	ChangingCount float64 `json:"changing_count"`
	ReadSize      float64 `json:"read_bytes"`
	WrittenSize   float64 `json:"written_bytes"`
	// WaitSeconds is the sum of their durations. Calls that read ahead overlap.
	WaitSeconds float64 `json:"wait_seconds"`
}

// Add adds factor times other.
func (c *Calls) Add(other Calls, factor float64) {
	c.ReadingCount += factor * other.ReadingCount
	c.ChangingCount += factor * other.ChangingCount
	c.ReadSize += factor * other.ReadSize
	c.WrittenSize += factor * other.WrittenSize
	c.WaitSeconds += factor * other.WaitSeconds
}

func (c Calls) getCount() float64 { return c.ReadingCount + c.ChangingCount }

// Worker is the record of one worker in one phase.
type Worker struct {
	Host             string
	Show             string // the volume that it changes
	InputVolume      string // the volume that it reads
	Elapsed, CPUTime time.Duration
	Calls            Calls
	HasFailed        bool
}

// Host is the record of one host in one phase, up to the time when 90% of the workers had finished.
type Host struct {
	Name     string `json:"name"`
	IsServer bool   `json:"is_server"`
	usage.Summary
	// A server has executed these requests in the whole phase. Control requests,
	// such as releases and pings, are among them, and no program waits for those.
	RequestCount float64 `json:"request_count,omitzero"`
	ControlCount float64 `json:"control_request_count,omitzero"`
}

// Fault is a kill or a pause of a server, or a restart of all.
type Fault struct {
	Kind     string        `json:"kind"`
	Server   string        `json:"server"`
	Start    time.Duration `json:"start_ns"`
	Duration time.Duration `json:"duration_ns"`
	// RunningCount is the workers that had not finished at Start. AddPhase sets it.
	RunningCount int       `json:"running_worker_count"`
	Restarts     []Restart `json:"restarts,omitempty"`
}

// Restart is one step of a rolling restart. Start counts from the start of the phase, and the other times from Start.
type Restart struct {
	Server  string        `json:"server"`
	Start   time.Duration `json:"start_ns"`
	Stopped time.Duration `json:"stopped_ns"`
	Ready   time.Duration `json:"ready_ns"`
	InSync  time.Duration `json:"in_sync_ns"`
	// RunningCount is the workers that had not finished at Start. AddPhase sets it.
	RunningCount int `json:"running_worker_count"`
}

// Reference is one worker's phase without the others.
type Reference struct {
	Local, Alone Worker
	FlushCount   int // serial flushes that the phase needs
}

// Records are all that was measured in one phase.
type Records struct {
	Name      string
	Reference Reference
	Workers   []Worker // not empty
	Hosts     []Host
	Latencies map[string]*histogram.Histogram // by the name of the call
	Timeline  map[int]*histogram.Histogram    // the system calls, by the second of the phase in which they started
	Fault     *Fault
}

// Phase is the analysis of Records.
type Phase struct {
	Name string `json:"name"`
	Times
	// FailedCount is the workers that had a failed call, a wrong result or a timeout. Their times count too.
	FailedCount int                 `json:"failed_worker_count"`
	Shows       map[string]Finishes `json:"shows"`
	// Calls is the mean of all workers.
	Calls Calls `json:"calls_per_worker"`
	// These divide the time of the first 90% of the workers. The rest passed in the mount, the kernel and the run queue.
	ComputeShare float64                      `json:"worker_compute_share"`
	WaitShare    float64                      `json:"worker_server_wait_share"`
	Latencies    map[string]histogram.Summary `json:"latencies"`
	Timeline     map[int]histogram.Summary    `json:"system_calls_by_second"`
	Hosts        []Host                       `json:"hosts"`
	Fault        *Fault                       `json:"fault,omitempty"`
	Tail         Tail                         `json:"tail"`
}

// FindFinishes returns the quantiles of times, which is not empty, by nearest rank.
func FindFinishes(times []time.Duration) Finishes {
	sorted := slices.Sorted(slices.Values(times))
	findQuantile := func(percent int) time.Duration { return sorted[(percent*len(sorted)+99)/100-1] }
	return Finishes{findQuantile(50), findQuantile(90), findQuantile(100)}
}

func findWorkerFinishes(workers []Worker) Finishes {
	var times []time.Duration
	for _, worker := range workers {
		times = append(times, worker.Elapsed)
	}
	return FindFinishes(times)
}

// splitWorkers returns the workers that match, and the others.
func splitWorkers(workers []Worker, matches func(Worker) bool) (matching, others []Worker) {
	for _, worker := range workers {
		if matches(worker) {
			matching = append(matching, worker)
		} else {
			others = append(others, worker)
		}
	}
	return matching, others
}

func groupWorkers(workers []Worker, getKey func(Worker) string) map[string][]Worker {
	groups := map[string][]Worker{}
	for _, worker := range workers {
		groups[getKey(worker)] = append(groups[getKey(worker)], worker)
	}
	return groups
}

func getShow(worker Worker) string { return worker.Show }

func getHost(worker Worker) string { return worker.Host }

// computeMean returns the mean times and calls of workers, which is not empty.
func computeMean(workers []Worker) (mean Worker) {
	for _, worker := range workers {
		mean.Elapsed += worker.Elapsed
		mean.CPUTime += worker.CPUTime
		mean.Calls.Add(worker.Calls, 1/float64(len(workers)))
	}
	mean.Elapsed /= time.Duration(len(workers))
	mean.CPUTime /= time.Duration(len(workers))
	return mean
}

// AddPhase analyzes records, and adds them to the total. Hardware must be set.
func (r *Report) AddPhase(records Records) {
	workers, reference := records.Workers, records.Reference
	phase := Phase{
		Name: records.Name, Calls: computeMean(workers).Calls, Hosts: records.Hosts, Fault: records.Fault,
		Times: Times{reference.Local.Elapsed, reference.Alone.Elapsed, findWorkerFinishes(workers), r.Hardware.ComputeLimit(workers, reference)},
		Shows: map[string]Finishes{}, Latencies: map[string]histogram.Summary{}, Timeline: map[int]histogram.Summary{},
	}
	for show, members := range groupWorkers(workers, getShow) {
		phase.Shows[show] = findWorkerFinishes(members)
	}
	for name, latencies := range records.Latencies {
		phase.Latencies[name] = latencies.Summarize()
	}
	for second, latencies := range records.Timeline {
		phase.Timeline[second] = latencies.Summarize()
	}
	failed, _ := splitWorkers(workers, func(worker Worker) bool { return worker.HasFailed })
	phase.FailedCount = len(failed)
	if phase.Fault != nil {
		countRunning := func(at time.Duration) int {
			running, _ := splitWorkers(workers, func(worker Worker) bool { return worker.Elapsed > at })
			return len(running)
		}
		phase.Fault.RunningCount = countRunning(phase.Fault.Start)
		for index, restart := range phase.Fault.Restarts {
			phase.Fault.Restarts[index].RunningCount = countRunning(restart.Start)
		}
	}
	last, first := splitWorkers(workers, func(worker Worker) bool { return worker.Elapsed > phase.P90 })
	typical := computeMean(first)
	phase.ComputeShare = divide(typical.CPUTime.Seconds(), typical.Elapsed.Seconds())
	phase.WaitShare = min(1, divide(typical.Calls.WaitSeconds, typical.Elapsed.Seconds()))
	phase.Tail = explainTail(&phase, first, last)
	r.Phases = append(r.Phases, phase)

	r.Total.Local += phase.Local
	r.Total.Alone += phase.Alone
	r.Total.P50 += phase.P50
	r.Total.P90 += phase.P90
	r.Total.Last += phase.Last
	r.Total.Limit.Workstation += phase.Limit.Workstation
	r.Total.Limit.OneServer += phase.Limit.OneServer
	r.Total.Limit.AllServers += phase.Limit.AllServers
}

// divide returns zero for a zero divisor, because JSON has no infinity.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}

func listSortedKeys[Key cmp.Ordered, Value any](values map[Key]Value) []Key {
	return slices.Sorted(maps.Keys(values))
}
