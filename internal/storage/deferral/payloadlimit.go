package deferral

import (
	"slices"
	"sync"

	"nelmark.example/nelfs/internal/storage/wal"
)

// MaxUnsyncedSize bounds a volume's unlogged payloads that are not durable. Every write of the log first
// syncs them, so this bounds how long bulk writers delay other mutations. See journal/one-write-commit.md.
const MaxUnsyncedSize = 8 << 20

// PayloadLimiter admits unlogged writes, in order of arrival, while their payloads fit MaxUnsyncedSize.
//
// Lock order: key locks, admissionMu, mu. An admitted write waits only for the log and the disk.
type PayloadLimiter struct {
	admissionMu sync.Mutex // held by the write that is next, also while it flushes

	mu          sync.Mutex
	runningSize uint64 // of the admitted writes that have no outcome yet
	unsynced    []unsyncedPayload
	hasEnded    chan struct{} // closed by the next End; nil if nothing waits
}

type unsyncedPayload struct {
	position wal.Position // of the outcome
	size     uint64
}

// Admit blocks until a write of size bytes may run, and flushes log if that makes room. The caller
// must hold no reservation. Unless Admit fails, it must call End, after an error too.
func (l *PayloadLimiter) Admit(size uint64, log *wal.Log) error {
	l.admissionMu.Lock()
	defer l.admissionMu.Unlock()
	for {
		switch oldestPosition, hasEnded := l.tryAdmit(size, log.GetDurablePosition()); {
		case oldestPosition != 0:
			if err := log.Flush(oldestPosition); err != nil {
				return err
			}
		case hasEnded != nil:
			<-hasEnded
		default:
			return nil
		}
	}
}

// tryAdmit returns zero values if it has admitted the write, and otherwise what to wait for.
func (l *PayloadLimiter) tryAdmit(size uint64, durablePosition wal.Position) (oldestPosition wal.Position, hasEnded <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsynced = slices.DeleteFunc(l.unsynced, func(payload unsyncedPayload) bool { return payload.position < durablePosition })
	totalSize := l.runningSize
	for _, payload := range l.unsynced {
		totalSize += payload.size
	}
	switch {
	case totalSize == 0 || totalSize+size <= MaxUnsyncedSize:
		l.runningSize += size
		return 0, nil
	case len(l.unsynced) > 0:
		return l.unsynced[0].position, nil
	}
	l.hasEnded = make(chan struct{})
	return 0, l.hasEnded
}

// End takes the position of an admitted write's outcome, or zero if it has none.
func (l *PayloadLimiter) End(size uint64, position wal.Position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.runningSize -= size; position != 0 {
		l.unsynced = append(l.unsynced, unsyncedPayload{position, size})
	}
	if l.hasEnded != nil {
		close(l.hasEnded)
		l.hasEnded = nil
	}
}
