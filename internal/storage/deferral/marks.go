// Package deferral has the state of the writes that are acknowledged before they are durable.
// A file with such writes has a mark: its writer's session, and the size and mtime that the
// log shows. After a crash, recovery cuts the file back to its mark, and the writer replays the rest.
//
// Invariants:
//   - The marks change in the order of the log, except that a write whose outcome is pending changes its mark at once.
//   - Within an epoch, a file's change numbers only grow, so a replay of a durable write changes nothing.
//   - No other session sees a deferred write before it is durable, or its file before a replay has ended.
//   - A durable outcome implies durable data, also for a payload that the log lacks.
//
// Lock order: the log's mutex, then MarkTable.mu. No lock of this package is held while blocking.
package deferral

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/countfilter"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxReplayGap is the longest time between the changes of a replay whose writer counts as present.
const maxReplayGap = 3 * time.Second

// MarkTable is the marks. It changes in the order of the log: a record that
// changes it is applied under the log's mutex, which is taken before mu. So a
// write that finds its mark here also finds it after any crash.
type MarkTable struct {
	mu     spin.Mutex // an RWMutex, or one held while waiting for the log, forms a convoy
	files  map[protocol.FileID]record.Mark
	filter countfilter.Filter // of the inodes of files
	// replays has the sessions whose marks predate this start. Each channel is
	// closed when that session has replayed its writes, or has forfeited them.
	replays   map[uint64]chan struct{}
	hasWaiter map[uint64]bool // by session: a call has waited for its replay
	isEnding  map[uint64]bool // by session: the log has a record that removes its marks
	// lastReplayTime is when each session in replays last had a change applied.
	lastReplayTime map[uint64]time.Time
	awaitedSince   time.Time
	// highestNumber is at least the ChangeNumber of every mark of this epoch.
	highestNumber uint64

	hasReplays atomic.Bool // false once no mark predates this start; it spares readers mu
}

// Reset empties the table. It must precede the first use, and no call may be running.
func (t *MarkTable) Reset() {
	t.removeMarksLocked(func(record.Mark) bool { return true })
	t.files, t.replays = map[protocol.FileID]record.Mark{}, map[uint64]chan struct{}{}
	t.hasWaiter, t.isEnding = map[uint64]bool{}, map[uint64]bool{}
	t.lastReplayTime = map[uint64]time.Time{}
}

// GetNextChangeNumber returns the number of the next change to a locked file with the given size.
func (t *MarkTable) GetNextChangeNumber(file protocol.FileID, size uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m, exists := t.files[file]; exists && m.Size == size { // or else another process has changed the file, so the mark is void
		return m.ChangeNumber + 1
	}
	return t.highestNumber + 2 // which continues no mark
}

// MayContain returns false only if file has no mark. It takes no lock.
func (t *MarkTable) MayContain(file protocol.FileID) bool { return t.filter.MayContain(file.Inode) }

func (t *MarkTable) removeMarkLocked(file protocol.FileID) {
	if _, exists := t.files[file]; exists {
		delete(t.files, file)
		t.filter.Remove(file.Inode)
	}
}

func (t *MarkTable) removeMarksLocked(isSelected func(record.Mark) bool) {
	for file, m := range t.files {
		if isSelected(m) {
			t.removeMarkLocked(file)
		}
	}
}

// applyLocked makes the change that r describes.
func (t *MarkTable) applyLocked(position wal.Position, r *record.Record) {
	switch {
	case r.Mark != nil && r.Mark.Session == 0:
		t.removeMarkLocked(r.Mark.File)
	case r.Mark != nil:
		changed := *r.Mark
		changed.Position = position
		if _, exists := t.files[changed.File]; !exists {
			t.filter.Add(changed.File.Inode)
		}
		t.files[changed.File], t.highestNumber = changed, max(t.highestNumber, changed.ChangeNumber)
	case r.MarksExpireBefore != 0:
		t.removeMarksLocked(func(m record.Mark) bool { return m.Position < r.MarksExpireBefore })
	default:
		t.removeMarksLocked(func(m record.Mark) bool { return m.Session == r.ID.Session })
		delete(t.isEnding, r.ID.Session)
	}
}

// ReplayRecord applies r, which is in the log at position already, to the marks.
func (t *MarkTable) ReplayRecord(position wal.Position, r *record.Record) {
	if r.ChangesMarks() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.applyLocked(position, r)
	}
}

// AppendRecord appends data, which is the encoding of r, and applies r to the marks.
// A session's marks must outlast the flush of its end or forfeit, since a crash
// before then brings its writes back; ReplayRecord removes them then.
func (t *MarkTable) AppendRecord(reservation *wal.Reservation, data []byte, r *record.Record) wal.Position {
	switch {
	case r.Mark != nil || r.MarksExpireBefore != 0:
		return reservation.AppendWith(data, func(position wal.Position) { t.ReplayRecord(position, r) })
	case r.ChangesMarks():
		return reservation.AppendWith(data, func(wal.Position) {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.isEnding[r.ID.Session] = true
		})
	default:
		return reservation.Append(data)
	}
}

// AppendPendingOutcome appends data, which encodes an outcome whose mark of file ReplayRecord has applied at intentPosition.
func (t *MarkTable) AppendPendingOutcome(reservation *wal.Reservation, data []byte, file protocol.FileID, intentPosition wal.Position) wal.Position {
	return reservation.AppendWith(data, func(position wal.Position) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if m := t.files[file]; m.Position == intentPosition { // so that it expires here when it does in a recovery
			m.Position = position
			t.files[file] = m
		}
	})
}

// AppendIntent appends data, which is the encoding of in. If in is an extension, which recovery
// could cut off without its record, it returns the session that has the file's mark.
func (t *MarkTable) AppendIntent(reservation *wal.Reservation, data []byte, in *record.Intent) (position wal.Position, markOwner uint64) {
	if !in.SetsMark() {
		return reservation.Append(data), 0
	}
	// The intent sets the mark again if it ends afterwards.
	position = reservation.AppendWith(data, func(wal.Position) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if m := t.files[in.File]; m.ChangeNumber+1 == in.ChangeNumber && !t.isEnding[m.Session] && in.IsExtension() {
			markOwner = m.Session
		}
	})
	return position, markOwner
}

// Find returns the file's mark, and the channel that its users wait on, or nil.
func (t *MarkTable) Find(file protocol.FileID) (record.Mark, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.files[file]
	return m, t.replays[m.Session]
}

// List returns a copy of every mark.
func (t *MarkTable) List() []record.Mark {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.files))
}

// CanExpire reports whether there are marks, and no replay that needs them.
func (t *MarkTable) CanExpire() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.files) > 0 && len(t.replays) == 0
}

// AwaitReplays makes the users of every marked file wait until its writer has replayed. It ends a recovery.
func (t *MarkTable) AwaitReplays() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.awaitedSince = time.Now()
	for _, m := range t.files {
		if t.replays[m.Session] == nil {
			t.replays[m.Session] = make(chan struct{})
		}
	}
	t.hasReplays.Store(len(t.replays) > 0)
}

// MayAwaitReplays returns false if no file waits for a replay. It takes no lock, and may be true until RecountReplays.
func (t *MarkTable) MayAwaitReplays() bool { return t.hasReplays.Load() }

// RecountReplays updates the result of MayAwaitReplays.
func (t *MarkTable) RecountReplays() { t.hasReplays.Store(len(t.ListAwaited()) > 0) }

// ListAwaited returns the sessions whose replays have not ended, in ascending order.
func (t *MarkTable) ListAwaited() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.replays))
}

// CountAwaitedWithin returns the number of awaited sessions, or zero once they have been awaited for timeout.
func (t *MarkTable) CountAwaitedWithin(timeout time.Duration) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.awaitedSince) >= timeout {
		return 0
	}
	return len(t.replays)
}

// IsAwaited reports whether the replay of session has not ended.
func (t *MarkTable) IsAwaited(session uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.replays[session] != nil
}

// AddWaiter records that a call has waited for the replay of session.
func (t *MarkTable) AddWaiter(session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hasWaiter[session] = true
}

// IsBlocking reports whether the replay of session delays a call, or the expiry of too many marks.
func (t *MarkTable) IsBlocking(session uint64) bool {
	const maxUnexpiredCount = 1 << 18
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hasWaiter[session] || len(t.files) > maxUnexpiredCount
}

// RecordReplayProgress records that a change of session has just been replayed.
func (t *MarkTable) RecordReplayProgress(session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastReplayTime[session] = time.Now()
}

// IsReplaying reports whether the replay of session is making progress.
func (t *MarkTable) IsReplaying(session uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.lastReplayTime[session]) < maxReplayGap
}

// EndReplay unblocks the files of session.
func (t *MarkTable) EndReplay(session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if done := t.replays[session]; done != nil {
		delete(t.replays, session)
		delete(t.lastReplayTime, session)
		close(done)
	}
}
