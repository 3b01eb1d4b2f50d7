package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const admissionInterval, sampleInterval, progressInterval = 25 * time.Millisecond, time.Second, 30 * time.Second

// scheduler starts the longest queued job as soon as the ledger admits it.
type scheduler struct {
	ledger       *ledger
	costs        costTable
	reporter     *reporter
	logDirectory string
	runCount     int

	mutex        sync.Mutex // guards the fields below, and those of each execution
	queue        []*job     // longest first
	running      []*execution
	startedCount int
	isBuilding   bool
}

// execution is a job that has started.
type execution struct {
	job           *job
	cpus          []int // its affinity, or nil for that of the runner
	startTime     time.Time
	supervisorPID int
	peak          resources // without CPUs and the tmpfs, which the supervisor measures
}

// addJobs is safe for concurrent use.
func (s *scheduler) addJobs(jobs []*job) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, j := range jobs {
		if j.cost = s.costs.getCost(j); j.cost.MemoryMiB > s.ledger.capacity.MemoryMiB {
			j.command.UsesTmpfs = false
		}
	}
	s.queue = append(s.queue, slices.Repeat(jobs, s.runCount)...)
	slices.SortStableFunc(s.queue, func(a, b *job) int { return cmp.Compare(b.cost.duration, a.cost.duration) })
}

// run executes the jobs that build passes to addJobs, and returns when build and all of them have ended.
func (s *scheduler) run(ctx context.Context, build func()) error {
	var group sync.WaitGroup
	defer group.Wait()
	defer s.ledger.cancelWait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.isBuilding = true
	group.Go(func() {
		build()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isBuilding = false
	})
	group.Go(func() { s.monitor(ctx) })
	for ticks := time.Tick(admissionInterval); ctx.Err() == nil; <-ticks {
		if isFinished, err := s.startJobs(ctx, &group); isFinished || err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// startJobs starts jobs until one does not fit. Shorter jobs do not pass that one, since they would starve it.
func (s *scheduler) startJobs(ctx context.Context, group *sync.WaitGroup) (isFinished bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) > 0 {
		claim, err := s.ledger.tryClaim(s.queue[0].cost.resources)
		if claim == nil {
			return false, err
		}
		e := &execution{job: s.queue[0], cpus: s.selectCPUs(s.queue[0].cpuCount), startTime: time.Now()}
		s.queue, s.running = s.queue[1:], append(s.running, e)
		s.startedCount++
		logDirectory := filepath.Join(s.logDirectory, fmt.Sprint(e.job.name, "-", s.startedCount))
		group.Go(func() { s.execute(ctx, e, claim, logDirectory) })
	}
	return !s.isBuilding && len(s.running) == 0, nil
}

// selectCPUs returns the count CPUs of the runner's affinity to which the least load is confined, or nil if count is 0.
func (s *scheduler) selectCPUs(count int) []int {
	if count == 0 {
		return nil
	}
	loads := map[int]float64{}
	for _, e := range s.running {
		for _, cpu := range e.cpus {
			loads[cpu] += max(e.job.cost.CPUs, minJobCPUs)
		}
	}
	cpus := slices.SortedStableFunc(slices.Values(s.ledger.affinity), func(a, b int) int { return cmp.Compare(loads[a], loads[b]) })
	return cpus[:min(count, len(cpus))]
}

func (s *scheduler) execute(ctx context.Context, e *execution, claim *os.File, logDirectory string) {
	confined := *e.job
	confined.command = confined.command.confineTo(e.cpus)
	r := confined.execute(ctx, claim, logDirectory, func(pid int) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		e.supervisorPID = pid
	})
	claim.Close()
	s.mutex.Lock()
	s.running = slices.DeleteFunc(s.running, func(other *execution) bool { return other == e })
	r.usage.MemoryMiB, r.usage.Threads = r.usage.MemoryMiB+e.peak.MemoryMiB, e.peak.Threads
	s.mutex.Unlock()
	s.reporter.reportResult(r, e.startTime)
}

// monitor samples the machine and the running jobs until ctx ends.
func (s *scheduler) monitor(ctx context.Context) {
	samples, progress := time.Tick(sampleInterval), time.Tick(progressInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-samples:
			s.reporter.pressure.addSample()
			s.recordPeaks(readProcessTree())
		case <-progress:
			s.reporter.reportProgress(s.describeProgress())
		}
	}
}

func (s *scheduler) recordPeaks(tree processTree) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, e := range s.running {
		if e.supervisorPID == 0 {
			continue
		}
		var memoryKiB, threadCount int64
		for _, p := range tree.removeDescendants(e.supervisorPID) {
			memoryKiB, threadCount = memoryKiB+p.memoryKiB, threadCount+p.threadCount
		}
		e.peak.MemoryMiB, e.peak.Threads = max(e.peak.MemoryMiB, float64(memoryKiB>>10)), max(e.peak.Threads, float64(threadCount))
	}
}

func (s *scheduler) describeProgress() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	text := fmt.Sprintf("%d queued, %d running", len(s.queue), len(s.running))
	if len(s.running) > 0 {
		text += fmt.Sprintf(" (%s for %.0f s)", s.running[0].job.name, time.Since(s.running[0].startTime).Seconds())
	} else if len(s.queue) > 0 {
		text += ", waiting for other runners' jobs"
	}
	if s.isBuilding {
		text += ", building"
	}
	return text
}
