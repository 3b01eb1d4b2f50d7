package coherence

import (
	"slices"
	"time"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A client that has a file open for reading gets each new size before the resize
// returns. A write-only client needs it only for the offset of its own append,
// which cannot be exact while another is in progress. So of writes that overlap,
// only the last refreshes those clients. See journal/shared-log.md.
//
// Lock order: recall.Client.mu, then resizeShard.mu.

// maxWriterRefreshCount is the most write-only clients that are told of a write.
const maxWriterRefreshCount = 256

// resizeTable has the files with a resize in progress. Its zero value is empty.
type resizeTable [64]resizeShard

type resizeShard struct {
	mu    spin.Mutex // never held while blocking
	files map[protocol.FileID]*resizeState
	// finished has the latest writes that have extended the files which hash to each element.
	finished [64]finishedExtension
}

// finishedExtension stands for writes that the server has answered. The writer's kernel gets their size only when they return,
// which can wait for a page. Another client's overwrite of those bytes must therefore refresh it, for extensionReturnTime.
type finishedExtension struct {
	file      protocol.FileID
	session   uint64 // zero for several
	priorSize uint64
	endTime   time.Duration
}

const extensionReturnTime = time.Second

func (shard *resizeShard) getFinishedLocked(file protocol.FileID) *finishedExtension {
	return &shard.finished[file.Inode/uint64(len(resizeTable{}))%uint64(len(shard.finished))]
}

func (e *finishedExtension) isRecent(file protocol.FileID) bool {
	return e.file == file && monotime.Now()-e.endTime < extensionReturnTime
}

// recordFinishedLocked follows an extension by a write of session.
func (r *resize) recordFinishedLocked(session uint64) {
	finished, priorSize := r.shard.getFinishedLocked(r.file), r.priorSize
	if finished.isRecent(r.file) {
		if priorSize = min(priorSize, finished.priorSize); finished.session != session {
			session = 0
		}
	}
	*finished = finishedExtension{r.file, session, priorSize, monotime.Now()}
}

// resizeState is what the overlapping resizes of one file share. resizeShard.mu guards it.
type resizeState struct {
	callCount, joinedCount, truncationCount int
	// runningCount is the calls that have not reached their refreshes, and waitingCount those that wait for the writers'.
	runningCount, waitingCount int
	hasStaleWriters            bool
	// unpublishedCount is the calls between finishRunning and publishSize. Another call's refresh may stand for theirs.
	unpublishedCount int
	// size, if not zero, goes with each refresh, so that the client needs no lookup. It is
	// durable, and no older than any change whose refresh has started. Only a write of this epoch sets it.
	size, epoch uint64
}

// resize is one call's change of a size, from its inode lock to its reply.
type resize struct {
	shard                       *resizeShard
	state                       *resizeState
	file                        protocol.FileID
	priorSize, epoch            uint64
	isRunning, refreshesWriters bool
	hasJoined                   bool // see joinResize
	isTruncation                bool // it lowers the size
}

func (t *resizeTable) lockShard(file protocol.FileID) *resizeShard {
	shard := &t[file.Inode%uint64(len(t))]
	shard.mu.Lock()
	return shard
}

// beginResize registers the change of a size by in, under the inode lock. EndResize must follow.
func (t *resizeTable) beginResize(in *record.Intent) *resize {
	shard := t.lockShard(in.File)
	defer shard.mu.Unlock()
	return shard.addCallLocked(in)
}

// joinResize is beginResize for a change within the file, which a client that lacks
// the size of a resize in progress, or of a finishedExtension, could miss. It returns nil if there is none.
func (t *resizeTable) joinResize(in *record.Intent, session uint64) *resize {
	shard := t.lockShard(in.File)
	defer shard.mu.Unlock()
	state, finished := shard.files[in.File], shard.getFinishedLocked(in.File)
	overlapsFinished := finished.isRecent(in.File) && finished.session != session && in.Offset+in.Length > finished.priorSize
	if !overlapsFinished && (state == nil || state.callCount == state.joinedCount) {
		return nil
	}
	joined := shard.addCallLocked(in)
	joined.hasJoined = true
	joined.state.joinedCount++
	return joined
}

func (shard *resizeShard) addCallLocked(in *record.Intent) *resize {
	if shard.files == nil {
		shard.files = map[protocol.FileID]*resizeState{}
	}
	state := shard.files[in.File]
	if state == nil {
		state = new(resizeState)
		shard.files[in.File] = state
	}
	if in.Op != protocol.OpWrite || in.PriorSize < state.size { // another process may have truncated it
		state.size, state.epoch = 0, state.epoch+1
	}
	state.callCount++
	state.runningCount++
	isTruncation := in.Op == protocol.OpSetAttributes && in.Change.Size < in.PriorSize
	if isTruncation {
		state.truncationCount++
	}
	return &resize{shard: shard, state: state, file: in.File, priorSize: in.PriorSize, epoch: state.epoch, isRunning: true, isTruncation: isTruncation}
}

// findSize returns the size that goes with a refresh of file, or zero if it must go without one.
func (t *resizeTable) findSize(file protocol.FileID) uint64 {
	shard := t.lockShard(file)
	defer shard.mu.Unlock()
	switch state := shard.files[file]; {
	case state != nil && state.truncationCount > 0 && state.callCount <= state.truncationCount+1: // two writes would wait for each other's refresh
		return protocol.TruncatedSize
	case state != nil && state.unpublishedCount == 0:
		return state.size
	}
	return 0
}

// finishRunning counts a successful resize as executed, and sets refreshesWriters. It reports whether
// they have missed another call's change, which may be later than this call's.
func (r *resize) finishRunning(isWrite bool) (hadStaleWriters bool) {
	r.shard.mu.Lock()
	defer r.shard.mu.Unlock()
	s := r.state
	s.runningCount--
	s.unpublishedCount++
	r.isRunning, r.refreshesWriters = false, !isWrite || s.runningCount+s.waitingCount == 0
	hadStaleWriters, s.hasStaleWriters = s.hasStaleWriters, !r.refreshesWriters
	if r.refreshesWriters {
		s.waitingCount++
	}
	return hadStaleWriters
}

// publishSize gives size to the refreshes that start afterwards. size is zero if
// the call has left none that is known to be durable.
func (r *resize) publishSize(size uint64) {
	r.shard.mu.Lock()
	defer r.shard.mu.Unlock()
	r.state.unpublishedCount--
	switch s := r.state; {
	case size == 0:
		s.size, s.epoch = 0, s.epoch+1
	case s.epoch == r.epoch:
		s.size = max(s.size, size)
	}
}

// leave returns true if no call remains that would refresh the stale writers.
func (r *resize) leave() (mustRefreshWriters bool) {
	r.shard.mu.Lock()
	defer r.shard.mu.Unlock()
	s := r.state
	if r.isRunning {
		s.runningCount--
	} else if r.refreshesWriters {
		s.waitingCount--
	}
	if r.hasJoined {
		s.joinedCount--
	}
	if r.isTruncation {
		s.truncationCount--
	}
	if s.callCount--; s.callCount == 0 {
		delete(r.shard.files, r.file)
	}
	mustRefreshWriters = s.hasStaleWriters && s.runningCount+s.waitingCount == 0
	s.hasStaleWriters = s.hasStaleWriters && !mustRefreshWriters
	return mustRefreshWriters
}

// startSizeRefreshes starts the refreshes of a successful resize, after its unlock.
func (m *Manager) startSizeRefreshes(call *fscall.Call, r *resize) recall.Batch {
	isWrite, reply := call.Request.Op == protocol.OpWrite, &call.Reply
	hadStaleWriters := r.finishRunning(isWrite)
	sessions := call.Account.FindOthers(r.file, protocol.HoldRead)
	if r.refreshesWriters {
		sessions = append(sessions, m.findOtherWriters(call, r.file, isWrite)...)
		if hadStaleWriters {
			sessions = append(sessions, call.Session.ID)
		}
		slices.Sort(sessions)
		sessions = slices.Compact(sessions)
	}
	var durableSize uint64
	if isWrite && (reply.Deferral == nil || len(sessions) > 0) {
		durableSize = max(r.priorSize, reply.Offset+reply.Count)
	}
	if durableSize != 0 && reply.Deferral != nil { // no other client may see a write that a crash could undo
		if err := m.Records.Flush(reply.Deferral.Position); err != nil {
			return nil // the volume has stopped, which suppresses the reply
		}
	}
	r.publishSize(durableSize)
	return m.Recalls.Start(recall.Attributes, r.file, sessions...)
}

// findOtherWriters returns the sessions that have file open for writing, and are told of the call's resize.
func (m *Manager) findOtherWriters(call *fscall.Call, file protocol.FileID, isWrite bool) []uint64 {
	// Listing 4,000 takes 2.4 ms. The one more is the call's own session.
	if isWrite && m.Holds.HasMoreHolders(file, protocol.HoldWrite, maxWriterRefreshCount+1) {
		return nil
	}
	return limitWriters(call.Account.FindOthers(file, protocol.HoldWrite), isWrite)
}

func limitWriters(writers []uint64, isWrite bool) []uint64 {
	if isWrite && len(writers) > maxWriterRefreshCount {
		return nil
	}
	return writers
}

// EndResize ends the call's resize, after the wait for its own refreshes. It returns the refreshes for the writes that
// have relied on this call meanwhile, or nil if it has run before.
func (s *ChangeSet) EndResize() recall.Batch {
	m, r := s.manager, s.resize
	s.resize = nil
	if r == nil {
		return nil
	}
	if request := s.call.Request; request.Op == protocol.OpWrite && !r.hasJoined && request.Flags&protocol.FlagPageCache == 0 {
		r.shard.mu.Lock()
		r.recordFinishedLocked(s.call.Session.ID)
		r.shard.mu.Unlock()
	}
	if mustRefreshWriters := r.leave(); !mustRefreshWriters {
		return nil
	}
	return m.Recalls.Start(recall.Attributes, r.file, limitWriters(m.Holds.FindSessions(r.file, protocol.HoldWrite), true)...)
}

// NewRecallSender returns sendRecall, with the file's size added to each refresh.
func (m *Manager) NewRecallSender(sendRecall func(*protocol.Recall)) func(*protocol.Recall) {
	return func(recall *protocol.Recall) {
		if recall.Kind == protocol.RecallRefresh && len(recall.Files) == 1 {
			recall.Size = m.resizes.findSize(recall.Files[0])
		}
		sendRecall(recall)
	}
}
