package volume

import (
	"maps"
	"slices"
	"sync"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/wal"
)

// mark says that one session may extend a file without waiting for the log. The
// client retains those bytes until they are durable. Recovery cuts the file back
// to size, and lets nobody use it until that session has replayed them.
type mark struct {
	file       protocol.FileID
	session    uint64 // zero in a record that removes the file's mark
	size       uint64
	modifyTime protocol.Timestamp
	position   wal.Position // of the file's latest record; zero inside that record
}

func (m *mark) Code(c *codec.Codec) {
	m.file.Code(c)
	codec.Unsigned(c, &m.session)
	codec.Unsigned(c, &m.size)
	m.modifyTime.Code(c)
	codec.Unsigned(c, &m.position)
}

// markTable is the marks. It changes in the order of the log: a record that
// changes it is applied under the log's mutex, which is taken before mu. So a
// write that finds its mark here also finds it after any crash.
type markTable struct {
	mu    sync.Mutex // an RWMutex, or one held while waiting for the log, forms a convoy
	files map[protocol.FileID]mark
	// replays has the sessions whose marks predate this start. Each channel is
	// closed when that session has replayed its writes, or has forfeited them.
	replays map[uint64]chan struct{}
}

func (t *markTable) initialize() {
	t.files, t.replays = map[protocol.FileID]mark{}, map[uint64]chan struct{}{}
}

func (r *record) changesMarks() bool {
	return r.mark != nil || r.marksExpireBefore != 0 || r.isSessionEnd || r.forfeitedEpoch != 0
}

// applyLocked makes the change that r describes.
func (t *markTable) applyLocked(position wal.Position, r *record) {
	switch {
	case r.mark != nil && r.mark.session == 0:
		delete(t.files, r.mark.file)
	case r.mark != nil:
		changed := *r.mark
		changed.position = position
		t.files[changed.file] = changed
	case r.marksExpireBefore != 0:
		maps.DeleteFunc(t.files, func(_ protocol.FileID, m mark) bool { return m.position < r.marksExpireBefore })
	default:
		maps.DeleteFunc(t.files, func(_ protocol.FileID, m mark) bool { return m.session == r.id.session })
	}
}

// replayRecord is appendRecord for a record that is in the log already.
func (t *markTable) replayRecord(position wal.Position, r *record) {
	if r.changesMarks() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.applyLocked(position, r)
	}
}

// appendRecord appends data, which is the encoding of r, and applies r to the marks.
// A session's marks must outlast the flush of its end or forfeit, since a crash
// before then brings its writes back; commitRecord removes them.
func (t *markTable) appendRecord(reservation *wal.Reservation, data []byte, r *record) wal.Position {
	if r.mark == nil && r.marksExpireBefore == 0 {
		return reservation.Append(data)
	}
	return reservation.AppendWith(data, func(position wal.Position) { t.replayRecord(position, r) })
}

// isDeferrable reports whether the intent is an extension, the only write that
// can be undone without its record, by a client that retains it.
func (i *intent) isDeferrable() bool {
	return i.op == protocol.OpWrite && i.setsMark && !i.isSynced && i.offset >= i.priorSize
}

// appendIntent appends data, which is the encoding of in, and reports whether
// in may be executed before it is durable.
func (t *markTable) appendIntent(reservation *wal.Reservation, data []byte, in *intent, session uint64) (position wal.Position, isDeferred bool) {
	if !in.isDeferrable() {
		return reservation.Append(data), false
	}
	// The intent sets the mark again if it expires afterwards.
	position = reservation.AppendWith(data, func(wal.Position) {
		m, _ := t.find(in.file)
		isDeferred = m.session == session
	})
	return position, isDeferred
}

// find returns the file's mark, and the channel that its users wait on, or nil.
func (t *markTable) find(file protocol.FileID) (mark, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m := t.files[file]
	return m, t.replays[m.session]
}

func (t *markTable) list() []mark {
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
	for _, m := range t.files {
		if t.replays[m.session] == nil {
			t.replays[m.session] = make(chan struct{})
		}
	}
}

func (t *markTable) listAwaited() []uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.replays))
}

func (t *markTable) isAwaited(session uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.replays[session] != nil
}

// endReplay unblocks the files of session.
func (t *markTable) endReplay(session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if done := t.replays[session]; done != nil {
		delete(t.replays, session)
		close(done)
	}
}
