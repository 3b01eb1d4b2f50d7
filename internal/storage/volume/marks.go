package volume

import (
	"maps"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// markTable is the marks. It changes in the order of the log: a record that
// changes it is applied under the log's mutex, which is taken before mu. So a
// write that finds its mark here also finds it after any crash.
type markTable struct {
	mu    spin.Mutex // an RWMutex, or one held while waiting for the log, forms a convoy
	files map[protocol.FileID]record.Mark
	// replays has the sessions whose marks predate this start. Each channel is
	// closed when that session has replayed its writes, or has forfeited them.
	replays   map[uint64]chan struct{}
	hasWaiter map[uint64]bool // by session: a call has waited for its replay
	isEnding  map[uint64]bool // by session: the log has a record that removes its marks
	// lastReplayTime is when each session in replays last had a change applied.
	lastReplayTime map[uint64]time.Time
	awaitedSince   time.Time
}

func (t *markTable) initialize() {
	t.files, t.replays = map[protocol.FileID]record.Mark{}, map[uint64]chan struct{}{}
	t.hasWaiter, t.isEnding = map[uint64]bool{}, map[uint64]bool{}
	t.lastReplayTime = map[uint64]time.Time{}
}

// findForChange returns the mark of a locked file with the given size, or a zero mark.
func (t *markTable) findForChange(file protocol.FileID, size uint64) record.Mark {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.files[file]
	if m.Size != size { // another process has changed the file, so the mark is void
		m = record.Mark{}
	}
	return m
}

// applyLocked makes the change that r describes.
func (t *markTable) applyLocked(position wal.Position, r *record.Record) {
	switch {
	case r.Mark != nil && r.Mark.Session == 0:
		delete(t.files, r.Mark.File)
	case r.Mark != nil:
		changed := *r.Mark
		changed.Position = position
		t.files[changed.File] = changed
	case r.MarksExpireBefore != 0:
		maps.DeleteFunc(t.files, func(_ protocol.FileID, m record.Mark) bool { return m.Position < r.MarksExpireBefore })
	default:
		maps.DeleteFunc(t.files, func(_ protocol.FileID, m record.Mark) bool { return m.Session == r.ID.Session })
		delete(t.isEnding, r.ID.Session)
	}
}

// replayRecord is appendRecord for a record that is in the log already.
func (t *markTable) replayRecord(position wal.Position, r *record.Record) {
	if r.ChangesMarks() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.applyLocked(position, r)
	}
}

// appendRecord appends data, which is the encoding of r, and applies r to the marks.
// A session's marks must outlast the flush of its end or forfeit, since a crash
// before then brings its writes back; commitRecord removes them.
func (t *markTable) appendRecord(reservation *wal.Reservation, data []byte, r *record.Record) wal.Position {
	switch {
	case r.Mark != nil || r.MarksExpireBefore != 0:
		return reservation.AppendWith(data, func(position wal.Position) { t.replayRecord(position, r) })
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

// appendIntent appends data, which is the encoding of in. If in is an extension, which recovery
// could cut off without its record, it returns the session that has the file's mark.
func (t *markTable) appendIntent(reservation *wal.Reservation, data []byte, in *record.Intent) (position wal.Position, markOwner uint64) {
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

// find returns the file's mark, and the channel that its users wait on, or nil.
func (t *markTable) find(file protocol.FileID) (record.Mark, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.files[file]
	return m, t.replays[m.Session]
}

func (t *markTable) list() []record.Mark {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.files))
}

// canExpire reports whether there are marks, and no replay that needs them.
func (t *markTable) canExpire() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.files) > 0 && len(t.replays) == 0
}

// awaitReplays blocks every marked file. Recovery calls it.
func (t *markTable) awaitReplays() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.awaitedSince = time.Now()
	for _, m := range t.files {
		if t.replays[m.Session] == nil {
			t.replays[m.Session] = make(chan struct{})
		}
	}
}

func (t *markTable) listAwaited() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.replays))
}

// countAwaitedWithin returns the number of awaited sessions, or zero once they have been awaited for timeout.
func (t *markTable) countAwaitedWithin(timeout time.Duration) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.awaitedSince) >= timeout {
		return 0
	}
	return len(t.replays)
}

func (t *markTable) isAwaited(session uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.replays[session] != nil
}

func (t *markTable) noteWaiter(session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hasWaiter[session] = true
}

// isBlocking reports whether the replay of session delays a call, or the expiry of too many marks.
func (t *markTable) isBlocking(session uint64) bool {
	const maxUnexpiredCount = 1 << 18
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.hasWaiter[session] || len(t.files) > maxUnexpiredCount
}

func (t *markTable) noteReplayProgress(session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastReplayTime[session] = time.Now()
}

// isReplaying reports whether the replay of session is making progress.
func (t *markTable) isReplaying(session uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.lastReplayTime[session]) < maxReplayGap
}

// endReplay unblocks the files of session.
func (t *markTable) endReplay(session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if done := t.replays[session]; done != nil {
		delete(t.replays, session)
		delete(t.lastReplayTime, session)
		close(done)
	}
}
