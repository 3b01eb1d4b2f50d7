package history

import (
	"context"
	"strings"

	"golang.org/x/sys/unix"
)

// In the shared-file workload, the workers of a partition all use one file, in
// the ways for which a client's kernel keeps state: size, pages, locks and execution.
const (
	dataPath    = NameXA
	programPath = NameXB
	// sharedStepLimit is the number of steps after which a worker starts the next partition.
	sharedStepLimit = 60
	// storedBlockCount blocks, which span two pages, receive the stores.
	storedBlockCount = 4
)

// scenarios take turns, one for each partition. Each function makes one step of a few calls.
var scenarios = []func(*Worker){(*Worker).useLockedLog, (*Worker).useGrowingFile, (*Worker).useProgram, (*Worker).useSharedMemory}

// RunSharedFileWorkload makes random calls until ctx ends or the mount process dies.
func (w *Worker) RunSharedFileWorkload(ctx context.Context) error {
	ctx, w.stopWorkload = context.WithCancel(ctx)
	defer w.stopWorkload()
	return runOnOwnThread(func() error {
		for ; ctx.Err() == nil && w.err == nil; w.partitionIndex++ {
			w.runSharedPartition(ctx)
		}
		return w.err
	})
}

// RunSharedFileAudit is RunAudit for the shared-file workload.
func (w *Worker) RunSharedFileAudit() error {
	return runOnOwnThread(func() error {
		for ; w.audit(Stat, DirectoryX).Errno == 0; w.partitionIndex++ {
			if w.audit(Open, dataPath).Errno == 0 {
				w.audit(Stat, Descriptor)
				w.audit(ReadLetters, Descriptor)
				w.closeDescriptor()
			}
		}
		return w.err
	})
}

func (w *Worker) runSharedPartition(ctx context.Context) {
	const followStepInterval = 4
	w.createPartition(ctx)
	w.knownBlockCount = 0
	for stepCount := 0; stepCount < sharedStepLimit && ctx.Err() == nil && w.err == nil; stepCount++ {
		if stepCount%followStepInterval == 0 && w.hasPartition(w.partitionIndex+1) {
			break
		}
		w.hasUnknownOutcome = false
		scenarios[w.partitionIndex%len(scenarios)](w)
		if w.hasUnknownOutcome {
			w.closeDescriptor()
			w.waitForServer(ctx)
		} else if w.random.IntN(20) == 0 {
			w.closeDescriptor()
		}
	}
	w.closeDescriptor()
}

// openDataFile uses one of flagChoices, unless the file is open. It reports whether the file is open afterwards.
func (w *Worker) openDataFile(flagChoices ...int) bool {
	if w.opened == nil {
		w.call(Record{Call: Open, Path: dataPath, Flags: choose(w.random, flagChoices) | unix.O_CREAT, Mode: 0o666})
	}
	return w.opened != nil
}

func (w *Worker) generateLetters(count int) string {
	return strings.Repeat(string(choose(w.random, []byte(letters))), count)
}

// useLockedLog changes the size only under the lock, so each append's offset must be exact.
func (w *Worker) useLockedLog() {
	isOpen := w.openDataFile(unix.O_RDWR | unix.O_APPEND)
	if !isOpen {
		return
	}
	if w.random.IntN(3) == 0 {
		w.call(choose(w.random, []Record{{Call: SeekEnd}, {Call: Stat, Path: dataPath}}))
		return
	}
	lock := w.call(Record{Call: Lock})
	if lock.Errno != 0 {
		return
	}
	change := Record{Call: Append, Data: w.generateLetters(1 + w.random.IntN(2))}
	if w.random.IntN(8) == 0 {
		change = Record{Call: Truncate, Offset: w.random.IntN(4)}
	}
	result := w.call(change)
	if result.Call == Append && result.Errno == 0 {
		w.call(Record{Call: Tell})
	}
	w.call(Record{Call: Unlock})
}

// useGrowingFile works near the end of a file that never shrinks, where a stale size or page shows.
func (w *Worker) useGrowingFile() {
	isOpen := w.openDataFile(unix.O_RDONLY, unix.O_RDONLY, unix.O_RDWR, unix.O_RDWR|unix.O_APPEND, unix.O_RDWR|unix.O_APPEND)
	if !isOpen {
		return
	}
	offset := max(0, w.knownBlockCount-2+w.random.IntN(4))
	choices := []Record{
		{Call: SeekEnd}, {Call: Stat, Path: dataPath},
		{Call: Sendfile, Offset: offset}, {Call: CopyRange, Offset: offset}, {Call: Load, Offset: offset},
	}
	write := Record{Call: Append, Data: w.generateLetters(1)}
	if w.opened.Flags&unix.O_APPEND == 0 {
		write.Call, write.Offset = Write, min(offset, w.knownBlockCount) // It leaves no hole.
	}
	if w.opened.Flags&unix.O_RDWR != 0 {
		choices = append(choices, write, write)
	}
	r := w.call(choose(w.random, choices))
	if r.Errno == 0 && r.Data != "" {
		w.knownBlockCount = max(w.knownBlockCount, r.Offset+1)
	}
	w.knownBlockCount = max(w.knownBlockCount, int(max(r.Position, r.Attributes.Size)/blockSize))
}

// useProgram runs a program, or opens it for writing. Each excludes the other.
func (w *Worker) useProgram() {
	r := w.call(choose(w.random, []Record{{Call: Execute, Path: programPath}, {Call: Open, Path: programPath, Flags: unix.O_RDWR}}))
	switch {
	case r.Errno == unix.ENOENT:
		w.call(Record{Call: Install, Path: programPath, Mode: 0o777})
	case r.Errno == 0 && r.Call == Execute:
		w.call(Record{Call: Stat, Path: DirectoryX})
		w.call(Record{Call: Exit, Path: programPath})
	case r.Errno == 0:
		w.call(Record{Call: Stat, Path: DirectoryX})
		w.closeDescriptor()
	}
	for range w.random.IntN(8) { // The program must also be unused at times.
		w.call(Record{Call: Stat, Path: DirectoryX})
	}
}

// useSharedMemory loads and stores through shared mappings, as SQLite's WAL mode does.
func (w *Worker) useSharedMemory() {
	isOpen := w.openDataFile(unix.O_RDWR)
	switch offset := w.random.IntN(storedBlockCount); {
	case !isOpen:
	case w.knownBlockCount == 0:
		r := w.call(Record{Call: Truncate, Offset: storedBlockCount})
		if r.Errno == 0 {
			w.knownBlockCount = storedBlockCount
		}
	case w.random.IntN(3) == 0:
		w.call(Record{Call: Store, Offset: offset, Data: w.generateLetters(1)})
	default:
		w.call(Record{Call: Load, Offset: offset})
	}
}

// HasRunAllScenarios reports whether group, in directory, has finished a partition of each scenario.
func HasRunAllScenarios(directory, group string) bool {
	w := Worker{options: Options{Directory: directory, Group: group}}
	return unix.Access(w.getPath(w.getPartitionName(len(scenarios)), DirectoryX), unix.F_OK) == nil
}
