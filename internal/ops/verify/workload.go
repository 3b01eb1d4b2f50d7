package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
)

// The workload is what a fault is checked against. Its workers remember which
// calls were acknowledged, and afterwards the other mount must agree.

const (
	workerCount = 4
	// minIterationCount gives the audit a removed and a kept file from each worker, however slow the host is.
	minIterationCount = 2
	// iterationPause keeps the load low on a cluster in production.
	iterationPause = 50 * time.Millisecond
	// minOutageDuration is how long lookups on both mounts must wait together to show an outage. A failed call shows one too.
	minOutageDuration = 500 * time.Millisecond
	// recoveryLimitFactor times the call limit is how long the audit waits for the server's return.
	recoveryLimitFactor = 4
)

// An iteration's steps, in order. Only every other iteration has the last.
const (
	stepMkdir = iota
	stepWrite
	stepRename
	stepAppend
	stepUnlink
	stepCount
)

// iteration is a directory whose steps before nextStep were acknowledged. If
// isUnknown, nextStep failed, and may have taken effect.
type iteration struct {
	nextStep  int
	isUnknown bool
}

// getBounds returns the least and the most times that step may have taken effect.
func (i iteration) getBounds(step int) (least, most int) {
	switch {
	case step < i.nextStep:
		return 1, 1
	case step == i.nextStep && i.isUnknown:
		return 0, 1
	}
	return 0, 0
}

type worker struct {
	index     int
	directory views        // it writes through the first, and is audited through the second
	callStart atomic.Int64 // metrics.ReadClock; zero between calls

	// These are read once the worker has returned.
	iterations              []iteration
	callCount, unknownCount int
	longestCall             time.Duration
	slowCalls               []interval // of at least minOutageDuration
	err                     error
}

func isOutcomeUnknown(err error) bool {
	return slices.ContainsFunc([]error{unix.ETIMEDOUT, unix.EIO, unix.ENOTCONN, unix.ECONNABORTED}, func(errno error) bool { return errors.Is(err, errno) })
}

func (w *worker) timeCall(call func() error) error {
	w.callStart.Store(int64(metrics.ReadClock()))
	err := call()
	end := metrics.ReadClock()
	start := time.Duration(w.callStart.Swap(0))
	if w.longestCall = max(w.longestCall, end-start); end-start >= minOutageDuration {
		w.slowCalls = append(w.slowCalls, interval{start, end})
	}
	w.callCount++
	return err
}

func (w *worker) writeRecord(path string, flags, sequence int) error {
	var file *os.File
	if err := w.timeCall(func() (err error) { file, err = os.OpenFile(path, os.O_WRONLY|flags, 0o600); return err }); err != nil {
		return err
	}
	return cmp.Or(w.timeCall(func() error { _, err := file.WriteString(formatRecord(w.index, sequence)); return err }), w.timeCall(file.Close))
}

func (w *worker) getPaths(view, sequence int) (directory, temporary, final, log string) {
	directory = fmt.Sprintf("%s/worker-%d-%d", w.directory[view], w.index, sequence)
	return directory, directory + "/temporary", directory + "/final", w.directory[view] + "/log"
}

func (w *worker) run(ctx context.Context) {
	for sequence := 0; sequence < minIterationCount || ctx.Err() == nil; sequence++ {
		directory, temporary, final, log := w.getPaths(0, sequence)
		steps := [stepCount]func() error{
			stepMkdir: func() error { return w.timeCall(func() error { return os.Mkdir(directory, 0o700) }) },
			stepWrite: func() error { return w.writeRecord(temporary, os.O_CREATE|os.O_EXCL, sequence) },
			// os.Rename and os.Remove can be two system calls each.
			stepRename: func() error {
				return w.timeCall(func() error { return os.NewSyscallError("rename "+temporary, unix.Rename(temporary, final)) })
			},
			stepAppend: func() error { return w.writeRecord(log, os.O_APPEND, sequence) },
			stepUnlink: func() error {
				return w.timeCall(func() error { return os.NewSyscallError("unlink "+final, unix.Unlink(final)) })
			},
		}
		var current iteration
		for _, step := range steps[:stepCount-sequence%2] {
			err := step()
			if err == nil {
				current.nextStep++
				continue
			}
			current.isUnknown = true
			if w.unknownCount++; !isOutcomeUnknown(err) {
				w.err = cmp.Or(w.err, err)
			}
			break
		}
		w.iterations = append(w.iterations, current)
		time.Sleep(iterationPause)
	}
}

// audit returns the first acknowledged effect that is missing, and the first
// effect that happened too often. It removes the worker's records from records.
func (w *worker) audit(records map[string]int) (loss, excess error) {
	for sequence, done := range w.iterations {
		directory, temporary, final, log := w.getPaths(1, sequence)
		record := formatRecord(w.index, sequence)
		least, most := done.getBounds(stepAppend)
		if err := fmt.Errorf("%s has %d copies of a record, expected %d to %d", log, records[record], least, most); records[record] < least {
			loss = cmp.Or(loss, err)
		} else if records[record] > most {
			excess = cmp.Or(excess, err)
		}
		delete(records, record)

		if done.nextStep > stepMkdir {
			_, err := os.Stat(directory)
			loss = cmp.Or(loss, err)
		}
		isUnder := func(present, absent string) error {
			return cmp.Or(expectContent(present, record)(), expectAbsence(absent)())
		}
		isRemoved := func() error { return cmp.Or(expectAbsence(temporary)(), expectAbsence(final)()) }
		switch _, mayBeUnlinked := done.getBounds(stepUnlink); {
		case done.nextStep <= stepWrite:
		case done.nextStep == stepRename && isUnder(temporary, final) == nil:
		case done.nextStep > stepUnlink:
			loss = cmp.Or(loss, isRemoved())
		case mayBeUnlinked == 0 || isRemoved() != nil:
			loss = cmp.Or(loss, isUnder(final, temporary))
		}
	}
	return loss, excess
}

// waitForWorkers returns an error if a call outlasts limit, and then leaves its worker blocked.
func waitForWorkers(workers []*worker, running *sync.WaitGroup, limit time.Duration) error {
	returned := make(chan struct{})
	go func() { running.Wait(); close(returned) }()
	for {
		select {
		case <-returned:
			return nil
		case <-time.After(iterationPause):
		}
		for _, w := range workers {
			if start := time.Duration(w.callStart.Load()); start != 0 && metrics.ReadClock()-start > limit {
				return fmt.Errorf("a call in %s has not returned after %v", w.directory[0], limit)
			}
		}
	}
}

// readRecords waits for the server's return.
func readRecords(ctx context.Context, path string, limit time.Duration) (records map[string]int, err error) {
	for deadline := time.Now().Add(limit); ; time.Sleep(iterationPause) {
		if records, err = countRecords(path); !isOutcomeUnknown(err) || time.Now().After(deadline) || ctx.Err() != nil {
			return records, err
		}
	}
}

func runWorkload(ctx context.Context, directory views, options Options) error {
	if err := writeFile(directory.join("log")[0], "")(); err != nil {
		return err
	}
	options.OnWorkload()
	workloadContext, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	var running sync.WaitGroup
	workers := make([]*worker, workerCount)
	for index := range workers {
		workers[index] = &worker{index: index, directory: views{directory[index%2], directory[1-index%2]}}
		running.Go(func() { workers[index].run(workloadContext) })
	}
	probers := startProbers(workloadContext, directory, &running)
	timeoutResult := Result{Promise: "P5", Check: fmt.Sprintf("every call returns within %v", options.CallLimit)}
	if err := waitForWorkers(slices.Concat(workers, probers[:]), &running, options.CallLimit); err != nil {
		timeoutResult.Status, timeoutResult.Detail = Failed, err.Error()
		options.OnResult(timeoutResult)
		return errors.New("the workload cannot be audited while a call is blocked")
	}

	var records map[string]int
	var loss, excess error
	for _, log := range directory.join("log") {
		var err error
		if records, err = readRecords(ctx, log, recoveryLimitFactor*options.CallLimit); errors.Is(err, unix.ENOENT) {
			loss = err
		} else if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return fmt.Errorf("audit the workload: %w", err)
		}
	}
	var total worker
	for _, w := range workers {
		if errors.Is(w.err, unix.ENOSPC) || errors.Is(w.err, unix.EDQUOT) {
			return fmt.Errorf("%w; the workload needs 1 MiB for each second of its duration", w.err)
		}
		workerLoss, workerExcess := w.audit(records)
		// A repeated mkdir, create, rename or unlink fails.
		loss, excess = cmp.Or(loss, workerLoss), cmp.Or(excess, workerExcess, w.err)
		total.callCount, total.unknownCount = total.callCount+w.callCount, total.unknownCount+w.unknownCount
		total.longestCall = max(total.longestCall, w.longestCall)
	}
	if isOutcomeUnknown(loss) {
		return fmt.Errorf("audit the workload: %w; end every fault before the duration does", loss)
	}
	for record := range records {
		loss = cmp.Or(loss, fmt.Errorf("the log has the torn record %.80q", record))
	}
	var lateness error
	if total.longestCall > options.CallLimit {
		lateness = fmt.Errorf("a call took %v", total.longestCall)
	}
	report := func(result Result, err error) {
		result.Status = Passed
		result.Detail = fmt.Sprintf("%d calls, %d with an unknown outcome, the longest %v", total.callCount, total.unknownCount, total.longestCall.Round(time.Millisecond))
		if err != nil {
			result.Status, result.Detail = Failed, err.Error()
		} else if total.unknownCount == 0 && !hasCommonStall(probers) {
			result.Status, result.Detail = Untested, "held for "+strconv.Itoa(total.callCount)+" calls that met no outage; cause one during --duration"
		}
		options.OnResult(result)
	}
	report(Result{Promise: "P1", Check: "acknowledged calls survive an outage"}, loss)
	report(Result{Promise: "P2", Check: "no call is repeated by an outage"}, excess)
	report(timeoutResult, lateness)
	return nil
}
