// Package profile sums up what the mount does for one tree of processes, for `nelfs run --profile`.
//
// While no Job is active, each hook costs one atomic load. Otherwise every requesting
// thread costs a lock for each Job, and a read of /proc for each membershipTimeout.
//
// Lock order: jobsMu and each Job.mu are leaves, and never held during I/O.
package profile

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/sys/procstatus"
	"nelmark.example/nelfs/internal/wire/metrics"
)

const (
	// membershipTimeout is how long a thread's ID is assumed not to pass to another process.
	membershipTimeout = time.Second
	// maxThreadCount bounds the remembered threads that have no request in progress.
	maxThreadCount = 4096
	maxTreeDepth   = 256
	lockWaitOpcode = 33 // FUSE_SETLKW
)

var (
	jobs   atomic.Pointer[[]*Job] // nil without any; replaced under jobsMu
	jobsMu sync.Mutex
)

// Job records the requests of one process's descendants.
type Job struct {
	rootID uint32
	// isVisible reports whether the requests of a uid may be recorded.
	isVisible func(uid uint32) bool

	mu      sync.Mutex
	threads map[uint32]*thread
	totals  totals
}

// thread is also a process whose child has made a request.
type thread struct {
	isMember  bool
	checkTime time.Duration // by metrics.ReadClock
	// requestStarts has its recorded requests that are in progress, by their unique numbers.
	requestStarts map[uint64]time.Duration
}

// Start records the descendants of the process rootID until Stop.
func Start(rootID uint32, isVisible func(uid uint32) bool) *Job {
	job := &Job{rootID: rootID, isVisible: isVisible, threads: map[uint32]*thread{}}
	changeJobs(func(active []*Job) []*Job { return append(active, job) })
	return job
}

// Stop ends the recording, and returns its result.
func (j *Job) Stop() Report {
	changeJobs(func(active []*Job) []*Job { return slices.DeleteFunc(active, func(job *Job) bool { return job == j }) })
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.totals.makeReport()
}

func changeJobs(change func([]*Job) []*Job) {
	jobsMu.Lock()
	defer jobsMu.Unlock()
	if active := change(slices.Clone(listJobs())); len(active) > 0 {
		jobs.Store(&active)
	} else {
		jobs.Store(nil)
	}
}

func listJobs() []*Job {
	if active := jobs.Load(); active != nil {
		return *active
	}
	return nil
}

// BeginRequest precedes the handler of a request from the kernel.
func BeginRequest(header *fuse.InHeader) {
	for _, job := range listJobs() {
		job.beginRequest(header)
	}
}

// EndRequest precedes its reply.
func EndRequest(header *fuse.InHeader) {
	for _, job := range listJobs() {
		job.endRequest(header)
	}
}

// IsRecorded reports whether some Job is recording a request of the thread. It never blocks.
func IsRecorded(threadID uint32) bool {
	for _, job := range listJobs() {
		if job.IsRecording(threadID) {
			return true
		}
	}
	return false
}

// IsRecording is IsRecorded for one Job.
func (j *Job) IsRecording(threadID uint32) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.threads[threadID] != nil && len(j.threads[threadID].requestStarts) > 0
}

func (j *Job) beginRequest(header *fuse.InHeader) {
	if header.Pid == 0 || !j.isVisible(header.Uid) || !j.isDescendant(header.Pid, 0) {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	requester := j.findThreadLocked(header.Pid)
	requester.requestStarts[header.Unique] = metrics.ReadClock()
}

func (j *Job) endRequest(header *fuse.InHeader) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if requester := j.threads[header.Pid]; requester != nil {
		if start, isRecorded := requester.requestStarts[header.Unique]; isRecorded {
			delete(requester.requestStarts, header.Unique)
			j.totals.addRequest(metrics.ReadClock()-start, header.Opcode == lockWaitOpcode)
		}
	}
}

func (j *Job) findThreadLocked(id uint32) *thread {
	if j.threads[id] != nil {
		return j.threads[id]
	}
	if len(j.threads) >= maxThreadCount {
		for otherID, other := range j.threads {
			if len(other.requestStarts) == 0 {
				delete(j.threads, otherID)
			}
		}
	}
	j.threads[id] = &thread{checkTime: -membershipTimeout, requestStarts: map[uint64]time.Duration{}}
	return j.threads[id]
}

// isDescendant reports whether the process of the thread id descends from rootID, which adopts the orphans among its descendants.
func (j *Job) isDescendant(id uint32, depth int) bool {
	now := metrics.ReadClock()
	j.mu.Lock()
	known := *j.findThreadLocked(id)
	j.mu.Unlock()
	if now-known.checkTime < membershipTimeout {
		return known.isMember
	}
	parentID := procstatus.ReadID(id, "PPid")
	isMember := parentID == j.rootID || parentID > 1 && depth < maxTreeDepth && j.isDescendant(parentID, depth+1)
	if !isMember && procstatus.ReadID(id, "PPid") != parentID { // The parent has exited meanwhile.
		return j.isDescendant(id, depth+1)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	checked := j.findThreadLocked(id)
	checked.isMember, checked.checkTime = isMember, now
	return isMember
}

// AddCall records a round trip for which IsRecording was true. kind names its operation.
func (j *Job) AddCall(kind, path string, call metrics.Call) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.totals.addCall(kind, path, call)
}
