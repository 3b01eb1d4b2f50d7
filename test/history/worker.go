package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	_ "nelmark.example/nelfs/internal/sys/stoptimer" // bounds a stop of the world beside blocked threads
)

const (
	// partitionCallLimit is the number of calls after which a worker starts the
	// next partition. The search needs memory quadratic in a partition's size.
	partitionCallLimit = 400
	// followInterval is the number of calls after which a worker checks whether
	// another has started the next partition.
	followInterval = 16
	// pollInterval separates the calls of a worker that waits for the server.
	pollInterval = 100 * time.Millisecond
)

// Options configures a Worker.
type Options struct {
	// Name is unique among the workers of a history.
	Name string
	// Directory is one directory of the volume, as this worker's mount shows it.
	// All users can search it.
	Directory string
	// Group selects the partitions. The workers of a group conflict with each
	// other. The search is exponential in their number; four is a good size.
	Group string
	Seed  uint64
	// Clock is CLOCK_MONOTONIC if all workers are on one machine, and otherwise
	// CLOCK_REALTIME.
	Clock int32
	// Output receives the records as JSON lines.
	Output io.Writer
}

// Worker makes calls one at a time and records them. It needs root, to call as
// several users.
type Worker struct {
	options        Options
	random         *rand.Rand
	encoder        *json.Encoder
	partitionIndex int
	opened         *Record // the Open that returned descriptor; nil if that is closed
	descriptor     int
	err            error // the first failure that a record cannot express; it stops the worker

	// The remaining fields serve the shared-file workload.
	stopWorkload      context.CancelFunc
	hasUnknownOutcome bool   // in the current step
	knownBlockCount   int    // a lower bound of the size of a file that only grows
	mapping           []byte // of descriptor
	program           *exec.Cmd
	programInput      io.Closer
}

// NewWorker returns a worker that starts in its group's first partition.
func NewWorker(options Options) *Worker {
	return &Worker{options: options, random: rand.New(rand.NewPCG(options.Seed, 0)), encoder: json.NewEncoder(options.Output)}
}

// RunWorkload makes random calls until ctx ends.
func (w *Worker) RunWorkload(ctx context.Context) error {
	return runOnOwnThread(func() error {
		for ; ctx.Err() == nil && w.err == nil; w.partitionIndex++ {
			w.runPartition(ctx)
		}
		return w.err
	})
}

// RunAudit reads every file of the group. After the workload and the last
// fault, it exposes effects that were lost when no worker was looking.
func (w *Worker) RunAudit() error {
	return runOnOwnThread(func() error {
		for ; w.audit(Stat, DirectoryX).Errno == 0; w.partitionIndex++ {
			for path := DirectoryY; path < pathCount; path++ {
				w.auditPath(path)
			}
		}
		return w.err
	})
}

func (w *Worker) auditPath(path Path) {
	switch w.audit(Stat, path).Attributes.Mode & unix.S_IFMT {
	case unix.S_IFLNK:
		w.audit(Readlink, path)
	case unix.S_IFREG:
		if w.audit(Open, path).Errno == 0 {
			w.audit(Read, Descriptor)
			w.closeDescriptor()
		}
	}
}

func (w *Worker) audit(call Call, path Path) *Record {
	r := w.call(Record{Call: call, Path: path})
	if r.IsOutcomeUnknown() {
		w.noteError(fmt.Errorf("the audit is incomplete: %v", r))
	}
	return r
}

// runOnOwnThread calls run on a thread that has umask 0 and no supplementary
// groups, and that exits afterwards.
func runOnOwnThread(run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setgroups(nil)); err != nil {
			result <- fmt.Errorf("a worker needs root, to call as several users: %w", err)
			return
		}
		unix.Umask(0)
		result <- run()
	}()
	return <-result
}

func (w *Worker) createPartition(ctx context.Context) {
	for _, directory := range []Path{DirectoryX, DirectoryY} {
		for w.call(Record{Call: Mkdir, Path: directory, Mode: 0o777}).IsOutcomeUnknown() && ctx.Err() == nil {
			w.waitForServer(ctx)
		}
	}
}

func (w *Worker) runPartition(ctx context.Context) {
	w.createPartition(ctx)
	for callCount := 0; callCount < partitionCallLimit && ctx.Err() == nil && w.err == nil; callCount++ {
		if callCount%followInterval == 0 && w.hasPartition(w.partitionIndex+1) {
			break
		}
		if r := w.call(w.generateCall()); r.IsOutcomeUnknown() {
			w.waitForServer(ctx)
			if r.Call == Write || r.Call == Append {
				w.closeDescriptor() // Its later writes give EIO.
			}
		}
	}
	w.closeDescriptor()
}

// waitForServer polls without mutating, because each mutation with an unknown
// outcome doubles the states that the search has to consider.
func (w *Worker) waitForServer(ctx context.Context) {
	for ctx.Err() == nil && w.call(Record{Call: Stat, Path: DirectoryX}).IsOutcomeUnknown() {
		time.Sleep(pollInterval)
	}
}

func (w *Worker) closeDescriptor() {
	if w.opened != nil {
		w.call(Record{Call: Close, User: w.opened.User})
	}
}

func (w *Worker) hasPartition(index int) bool {
	return w.callInPartition(index, Record{Call: Stat, Path: DirectoryX}).Errno == 0
}

func (w *Worker) call(r Record) *Record { return w.callInPartition(w.partitionIndex, r) }

func (w *Worker) callInPartition(index int, r Record) *Record {
	r.Worker, r.Partition = w.options.Name, w.getPartitionName(index)
	w.noteError(setUser(r.User))
	r.Start = w.readClock()
	err := w.execute(&r)
	r.End = w.readClock()
	if err != nil && !errors.As(err, &r.Errno) {
		w.noteError(fmt.Errorf("%v: %w", &r, err))
	}
	w.hasUnknownOutcome = w.hasUnknownOutcome || r.IsOutcomeUnknown()
	if r.hasLostMount() && w.stopWorkload != nil {
		w.stopWorkload()
	} else if r.hasLostMount() {
		w.noteError(fmt.Errorf("the mount process died: %v", &r))
	}
	w.noteError(w.encoder.Encode(&r))
	return &r
}

func (w *Worker) getPartitionName(index int) string {
	return fmt.Sprintf("%s-%d", w.options.Group, index)
}

func (w *Worker) readClock() int64 {
	var now unix.Timespec
	w.noteError(unix.ClockGettime(w.options.Clock, &now))
	return now.Nano()
}

func (w *Worker) noteError(err error) {
	if w.err == nil {
		w.err = err
	}
}
