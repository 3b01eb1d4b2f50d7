package asyncio

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel may pass requests of io_uring and Linux AIO to fuse_direct_IO, which truncates the file
// after a failed write and, where kernel.LosesOffset is true, does not advance the request's offset. So:
//
//   - A request at the file position leaves the position unchanged. See positionupdate.go.
//   - io_uring continues a short nonblocking attempt at its first offset. A read that may be
//     short therefore gets EAGAIN until a worker makes the blocking attempt, which is final.
//   - The truncation is to the kernel's size, which may predate another client's write. It is refused.
//
// A FUSE request shows none of this, so the submission is looked up in the caller's
// memory. journal/asynchronous-io.md has the alternatives.

// maxRetryCount bounds ringState.retries, in which canceled requests remain.
const maxRetryCount = 1 << 16

// ringState is what a handle's asynchronous requests leave for later ones. Snapshot has what a handoff carries.
type ringState struct {
	mu           sync.Mutex
	rings        []caller.Ring      // of the process that made the last request
	retries      map[retryKey]retry // the reads that will come again
	writeFailure fuse.Status        // see recordFailedWrite
	failedWriter uint32             // the thread whose latest write failed, or zero
	continuation writeContinuation
	positionState
}

// retryKey describes an expected READ request. The thread is zero for any worker, and
// the size is zero for the next part of a split read.
type retryKey struct {
	thread, size uint32
	offset       uint64
}

type retry struct {
	status fuse.Status
	// positionMatches are the first attempt's matches, if it usesFilePosition. The queue may lose them during the retries.
	positionMatches []caller.Submission
	attemptCount    int
	// minimumEnd is the offset that a split read is known to reach, or zero. It is set only for a next part.
	minimumEnd uint64
}

// maxNonblockingAttemptCount is APOLL_MAX_RETRY, after which io_uring gives a request to a worker.
const maxNonblockingAttemptCount = 128

func (s *ringState) expectRetry(key retryKey, expected retry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retries == nil || len(s.retries) == maxRetryCount {
		s.retries = map[retryKey]retry{}
	}
	expected.attemptCount = s.retries[key].attemptCount + 1
	s.retries[key] = expected
}

// findRetry returns the retry for key, and forgets it if isFinal is true.
func (s *ringState) findRetry(key retryKey, isFinal bool) (found retry, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, ok = s.retries[key]
	switch {
	case !isFinal:
	case found.attemptCount > maxNonblockingAttemptCount*3/2: // identical reads share the key
		found.attemptCount -= maxNonblockingAttemptCount
		s.retries[key] = found
	default:
		delete(s.retries, key)
	}
	return found, ok
}

// transfer is one READ, WRITE or truncating SETATTR request.
type transfer struct {
	*upcall.Request
	dispatcher   *Dispatcher
	file         *File
	split        *SplitWrite // of the caller's system call; only for a WRITE
	operation    caller.Operation
	offset, size uint64
	origin       caller.Interface
	call         caller.TransferCall
	wholeBuffer  caller.Buffer // of an asynchronous append that may be split
	// mayBeContinuation: an earlier part of this io_uring transfer may have been executed.
	mayBeContinuation bool
	mustBeAtEnd       bool            // see verifyAppendFlag and matchContinuation
	update            *positionUpdate // of a request at the file position, which the handler must end or pass on

	// findSubmissions sets these.
	matches           []caller.Submission // those that the request may be the start of
	hasNoRings        bool
	hasIncompleteRing bool // a pending request's entry has been overwritten
}

func (d *Dispatcher) newTransfer(u *upcall.Request, file *File, operation caller.Operation, offset, size uint64) transfer {
	origin, call := u.Thread.ReadInterface(u.GetSystemCall(), size)
	return transfer{Request: u, dispatcher: d, file: file, operation: operation, offset: offset, size: size, origin: origin, call: call}
}

// findSubmissions sets matches. It finds none if the program has reused the queue entry.
func (t *transfer) findSubmissions(openFlags uint32) {
	if t.origin == caller.LinuxAIO {
		t.matches = t.selectMatches(t.Thread.ReadControlBlocks(&t.call), openFlags)
		return
	}
	state := &t.file.ring
	state.mu.Lock()
	rings := state.rings
	state.mu.Unlock()
	t.searchRings(rings, openFlags)
	if len(t.matches) > 0 && t.offset != 0 {
		return
	}
	rings = t.Thread.ListRings()
	state.mu.Lock()
	state.rings = rings
	state.mu.Unlock()
	t.searchRings(rings, openFlags)
}

func (t *transfer) searchRings(rings []caller.Ring, openFlags uint32) {
	t.matches, t.hasNoRings, t.hasIncompleteRing = nil, len(rings) == 0, false
	for _, ring := range rings {
		submissions, isIncomplete := t.Thread.ReadRing(ring)
		t.matches, t.hasIncompleteRing = append(t.matches, t.selectMatches(submissions, openFlags)...), t.hasIncompleteRing || isIncomplete
	}
	if slices.ContainsFunc(t.matches, func(s caller.Submission) bool { return !isAtPosition(s) }) {
		t.matches = slices.DeleteFunc(t.matches, func(s caller.Submission) bool {
			return (t.operation != caller.Write || !isAppend(openFlags, s.Flags)) && t.isAtOtherPosition(s) // an append's offset is the size
		})
	}
}

func (t *transfer) isAtOtherPosition(s caller.Submission) bool {
	if !isAtPosition(s) {
		return false
	}
	position, ok := t.Thread.ReadPosition(s.Descriptor)
	return ok && position != t.offset && !t.file.ring.isStaleOffset(t.offset)
}

func (t *transfer) selectMatches(submissions []caller.Submission, openFlags uint32) []caller.Submission {
	isOtherFile := map[int32]bool{-1: false}
	return slices.DeleteFunc(submissions, func(s caller.Submission) bool {
		hasOffset := s.Offset == t.offset || isAtPosition(s) || t.operation == caller.Write && isAppend(openFlags, s.Flags)
		hasSize := s.Size == 0 || s.Size == t.size || s.Size > t.size && caller.MayBeSplit(t.size, 1)
		if s.Operation != t.operation || !hasOffset || !hasSize {
			return true
		}
		if _, ok := isOtherFile[s.Descriptor]; !ok {
			isOtherFile[s.Descriptor] = t.Thread.IsOtherFile(s.Descriptor, t.dispatcher.device.GetNumber(), t.file.Node.Reference.ID.Inode)
		}
		return isOtherFile[s.Descriptor]
	})
}

func isAtPosition(s caller.Submission) bool { return s.Offset == caller.FilePosition }

// mayBeSplit reports whether more requests of the same submission may follow.
func (t *transfer) mayBeSplit() bool {
	if len(t.matches) == 0 {
		return caller.MayBeSplit(t.size, 1)
	}
	return slices.ContainsFunc(t.matches, func(s caller.Submission) bool { return s.Size != t.size && caller.MayBeSplit(t.size, s.BufferCount) })
}

// checkOffset refuses a request of io_uring unless it is known to have an explicit
// offset: by all the submissions that it may be, or by differing from the file position.
func (t *transfer) checkOffset() fuse.Status {
	if t.usesFilePosition() { // which the caller may still serve
		return upcall.StatusRefused
	}
	mayBeAtPosition := slices.ContainsFunc(t.matches, isAtPosition)
	if !mayBeAtPosition && (len(t.matches) == 0 || t.hasIncompleteRing) { // A registered file needs no descriptor, and starts at zero.
		mayBeAtPosition = t.offset == 0 || slices.Contains(t.listPositions(), t.offset) || t.file.ring.isStaleOffset(t.offset)
	}
	if mayBeAtPosition {
		return t.Refuse(ambiguousPositionReason)
	}
	return fuse.OK
}

func (t *transfer) listPositions() []uint64 {
	return t.Thread.ListPositions(t.dispatcher.device.GetNumber(), t.file.Node.Reference.ID.Inode)
}

const ambiguousPositionReason = "an io_uring request may be at the file position, which this kernel does not advance, and its queue names no descriptor for certain"

// GuardRead calls read, which returns a byte count, unless its result would be misplaced.
func (d *Dispatcher) GuardRead(source *File, in *fuse.ReadIn, read func(offset uint64) (int, fuse.Status)) fuse.Status {
	mustBeComplete, status := false, fuse.OK
	key := retryKey{size: in.Size, offset: in.Offset}
	if kernel.LosesOffset(in.Flags) {
		u := d.beginUpcall(&in.InHeader)
		t := d.newTransfer(u, source, caller.Read, in.Offset, uint64(in.Size))
		if t.origin == caller.RingWorker {
			key.thread = in.Pid
		}
		if !t.resumePositionUpdate() {
			mustBeComplete, status = t.classifyRead(key)
		}
		u.End()
		if t.update != nil {
			return t.readAtPosition(read)
		}
	}
	if !status.Ok() {
		return status
	}
	count, status := read(in.Offset)
	if count < int(in.Size) && kernel.LosesOffset(in.Flags) { // the kernel sends no next part
		source.ring.findRetry(retryKey{thread: in.Pid, offset: in.Offset + uint64(in.Size)}, true)
	}
	if mustBeComplete && count > 0 && count < int(in.Size) {
		source.ring.expectRetry(key, retry{})
		return fuse.EAGAIN
	}
	return status
}

// classifyRead returns mustBeComplete for an attempt that may be nonblocking. key describes its retry.
func (t *transfer) classifyRead(key retryKey) (mustBeComplete bool, _ fuse.Status) {
	if status := t.checkPosition(); !status.Ok() || t.origin == caller.Synchronous || t.origin == caller.LinuxAIO {
		return false, status
	}
	if t.origin == caller.Uninspectable {
		return false, t.Refuse(upcall.UninspectableReason)
	}
	state, isWorker := &t.file.ring, t.origin == caller.RingWorker
	nextKey := retryKey{thread: t.Header.Pid, offset: t.offset + t.size}
	previous, mayContinue := state.findRetry(retryKey{thread: t.Header.Pid, offset: t.offset}, true)
	if nextKey.offset <= previous.minimumEnd { // a later part, whose matches would be other submissions
		state.expectRetry(nextKey, previous)
		return false, fuse.OK
	}
	expected, isRetry := state.findRetry(key, isWorker)
	if isRetry && !isWorker {
		state.expectRetry(key, expected)
		return false, fuse.EAGAIN
	} else if !isRetry && isWorker {
		expected, isRetry = state.findRetry(retryKey{size: key.size, offset: key.offset}, true)
	}
	t.mayBeContinuation = mayContinue && !isRetry
	t.findSubmissions(0)
	if expected.positionMatches != nil {
		t.matches, t.hasIncompleteRing = append(t.matches, expected.positionMatches...), false
	}
	decision, isBlocking := expected.status, isRetry || mayContinue && len(t.matches) == 0
	if isRetry && decision.Ok() && slices.ContainsFunc(t.matches, isAtPosition) { // an identical read may have left the decision
		decision = t.checkOffset()
	} else if !isBlocking {
		if t.origin == caller.Undetermined && t.hasNoRings {
			return false, fuse.OK
		}
		decision = t.checkOffset()
		isBlocking = isWorker && len(t.matches) > 0 && !slices.ContainsFunc(t.matches, func(s caller.Submission) bool { return s.StartsInWorker })
	}
	isWhole := len(t.matches) > 0 && !t.mayBeSplit()
	switch {
	case t.usesFilePosition() && isBlocking:
		return false, t.beginPositionUpdate(false)
	case t.usesFilePosition(): // only a blocking attempt is certain to end with the store
		expected.positionMatches = t.matches
	case isBlocking && decision.Ok() && (!isWhole || mayContinue):
		var next retry
		if !mayContinue || isRetry { // otherwise the matches may be completed reads that a later part overlaps
			next.minimumEnd = t.findMinimumReadEnd()
		}
		state.expectRetry(nextKey, next)
		return false, fuse.OK
	case isBlocking, isWorker && !decision.Ok():
		return false, decision
	case decision.Ok() && (isWhole || isWorker && !t.mayBeSplit()):
		return true, fuse.OK
	}
	expected.status = decision
	state.expectRetry(key, expected)
	return false, fuse.EAGAIN
}

// findMinimumReadEnd returns the lowest offset at which a match ends, or zero if the request may be none of them.
func (t *transfer) findMinimumReadEnd() uint64 {
	if len(t.matches) == 0 || t.hasIncompleteRing {
		return 0
	}
	return t.offset + slices.MinFunc(t.matches, func(a, b caller.Submission) int { return cmp.Compare(a.Size, b.Size) }).Size
}

// classifyWrite returns FlagAppend or zero, and sets mustBeAtEnd. A WRITE request does not show RWF_ flags.
func (t *transfer) classifyWrite(openFlags uint32, data []byte) (protocol.Flags, fuse.Status) {
	call := &t.call
	if t.origin == caller.Uninspectable {
		return 0, t.Refuse(upcall.UninspectableReason)
	}
	if status := t.checkPosition(); !status.Ok() {
		return 0, status
	}
	if call.Kind == caller.KindWriteVector && call.GetFlags()&(unix.RWF_APPEND|unix.RWF_NOAPPEND) != 0 && t.isOutsideCall() {
		t.origin, t.call = caller.Undetermined, caller.TransferCall{}
	}
	if call.Kind == caller.KindWrite || call.Kind == caller.KindWriteVector {
		return getAppendFlag(openFlags, call.GetFlags()), fuse.OK
	}
	if t.origin == caller.Undetermined && openFlags&unix.O_DIRECT == 0 { // io_uring leaves other writes to workers
		t.origin = caller.Synchronous
	}
	if t.origin != caller.Synchronous {
		t.findSubmissions(openFlags)
	}
	if t.origin == caller.Undetermined && t.hasNoRings {
		t.origin = caller.Synchronous
	}
	isFromRing := t.origin != caller.Synchronous && t.origin != caller.LinuxAIO
	isLaterPart := isFromRing && t.matchContinuation(openFlags, data)
	if isFromRing && t.hasMixedAppendFlags(openFlags) {
		t.dropDisprovedMatches(openFlags, data)
	}
	flags, status := getAppendFlag(openFlags, 0), fuse.OK
	if len(t.matches) > 0 {
		flags = getAppendFlag(openFlags, t.matches[0].Flags)
	}
	if t.hasMixedAppendFlags(openFlags) {
		return 0, t.Refuse("an append cannot be told from another write of the same size")
	}
	if isFromRing {
		flags, status = t.verifyAppendFlag(openFlags, flags, data)
	}
	switch appends := flags == protocol.FlagAppend; {
	case !status.Ok():
		return 0, status
	case appends && !t.findAppendBuffer(data):
		return 0, t.Refuse(splitAppendReason)
	case !isFromRing || !kernel.LosesOffset(openFlags) || appends && len(t.matches) == 0:
		return flags, fuse.OK
	}
	t.file.ring.mu.Lock()
	failure := t.file.ring.writeFailure
	t.file.ring.mu.Unlock()
	if !failure.Ok() {
		return 0, failure
	}
	if isLaterPart { // the first part has passed checkOffset
		return flags, fuse.OK
	}
	if !t.usesFilePosition() {
		return flags, t.checkOffset()
	} else if t.findWriteEnd(data) == 0 { // the request's own entry has been overwritten
		return 0, t.Refuse(ambiguousPositionReason)
	}
	return flags, t.beginPositionUpdate(flags == protocol.FlagAppend)
}

// writeContinuation is where the next part of an io_uring write would start.
type writeContinuation struct {
	thread uint32
	offset uint64
	end    uint64 // of the whole write; zero if its entry was not found
	// minimumEnd is below end if the write may be one of several submissions, or zero if it is unknown.
	minimumEnd uint64
	// mustBeAtEnd: an earlier part may have been the start of an append.
	mustBeAtEnd bool
}

// matchContinuation sets mayBeContinuation, and reports whether the request is a later part of a
// write. If so it clears matches, which are other submissions: the queue keeps completed ones.
//
// Beyond minimumEnd the write may have ended, so the request may be an append. It is one if only a match
// has its data. Otherwise it and all later parts get mustBeAtEnd, with which an append and a later part have the same result.
func (t *transfer) matchContinuation(openFlags uint32, data []byte) bool {
	state := &t.file.ring
	state.mu.Lock()
	previous := state.continuation
	state.mu.Unlock()
	t.mayBeContinuation = previous.thread == t.Header.Pid && previous.offset == t.offset
	next := t.offset + t.size
	if !t.mayBeContinuation || next > previous.end {
		return false
	}
	isUncertain := next > previous.minimumEnd
	mayAppend := isUncertain && t.dispatcher.pages.MayBeAppendOffset(t.file.Handle, t.offset) &&
		slices.ContainsFunc(t.matches, func(s caller.Submission) bool { return isAppend(openFlags, s.Flags) })
	startsMatch := isUncertain && t.findWriteEnd(data) != 0
	if mayAppend && startsMatch && !previous.mustBeAtEnd && !t.isInsidePositionedWrite(openFlags, data) {
		state.mu.Lock()
		state.continuation = writeContinuation{}
		state.mu.Unlock()
		return false
	}
	t.mustBeAtEnd = mayAppend || previous.mustBeAtEnd
	if !startsMatch {
		t.matches = nil
	}
	return !startsMatch
}

// verifyAppendFlag returns flags, which are those of matches, if one of them has data in its
// buffer. Otherwise the request's own entry may have been overwritten, with its RWF_ flags.
// An append and a positioned write then have the same result only at the end of the file.
func (t *transfer) verifyAppendFlag(openFlags uint32, flags protocol.Flags, data []byte) (protocol.Flags, fuse.Status) {
	mayAppend := t.dispatcher.pages.MayBeAppendOffset(t.file.Handle, t.offset)
	var minimumEnd, end uint64
	if mayAppend || flags != 0 || t.mayBeSplit() {
		minimumEnd, end = t.findWriteEndRange(data)
	}
	state := &t.file.ring
	state.mu.Lock()
	previous := state.continuation
	if t.mayBeContinuation && t.offset+t.size <= previous.end {
		flags, minimumEnd, end = 0, previous.minimumEnd, max(end, previous.end)
	}
	state.continuation = writeContinuation{}
	if next := t.offset + t.size; flags == 0 && (next < end || end == 0 && t.mayBeSplit()) {
		state.continuation = writeContinuation{t.Header.Pid, next, end, minimumEnd, t.mustBeAtEnd}
	}
	state.mu.Unlock()
	switch hasAppendMode := isAppend(openFlags, 0); {
	case flags == protocol.FlagAppend && !mayAppend && (end != 0 || hasAppendMode):
		return 0, t.Refuse("an io_uring write resembles an append but has another offset, so its queue entry has been reused")
	case end != 0, hasAppendMode && flags == protocol.FlagAppend && !supportsNoAppend():
		return flags, fuse.OK
	}
	t.mustBeAtEnd = mayAppend
	return 0, fuse.OK
}

// supportsNoAppend returns false if the kernel is known to refuse RWF_NOAPPEND.
var supportsNoAppend = sync.OnceValue(func() bool {
	descriptor, err := unix.MemfdCreate("", unix.MFD_CLOEXEC)
	if err == nil {
		_, err = unix.Pwritev2(descriptor, [][]byte{{0}}, 0, unix.RWF_NOAPPEND)
		unix.Close(descriptor)
	}
	return !errors.Is(err, unix.EOPNOTSUPP)
})

// recordFailedWrite records a write that was refused, failed or was short. With O_DIRECT, io_uring
// may send the rest of one that was executed to its first offset, so the handle's later ones fail.
func (t *transfer) recordFailedWrite(openFlags uint32, wasExecuted bool) {
	if t.origin == caller.Synchronous || t.origin == caller.Uninspectable {
		return
	}
	state := &t.file.ring
	state.mu.Lock()
	defer state.mu.Unlock()
	state.failedWriter, state.continuation = t.Header.Pid, writeContinuation{}
	if wasExecuted && t.origin != caller.LinuxAIO && openFlags&unix.O_DIRECT != 0 {
		state.writeFailure = fuse.EIO
	}
}

// CheckTruncation refuses the truncation with which the kernel follows a failed asynchronous write.
func (d *Dispatcher) CheckTruncation(u *upcall.Request, target *File, size uint64) fuse.Status {
	t := d.newTransfer(u, target, caller.Truncate, size, 0)
	if t.origin == caller.Synchronous {
		return fuse.OK
	}
	if t.origin == caller.Uninspectable {
		return u.Refuse(upcall.UninspectableReason)
	}
	target.ring.mu.Lock()
	followsFailure := target.ring.failedWriter == u.Header.Pid
	target.ring.failedWriter = 0
	target.ring.mu.Unlock()
	if t.origin == caller.RingWorker {
		t.findSubmissions(0)
	}
	if followsFailure || t.origin != caller.Undetermined && len(t.matches) == 0 {
		return upcall.StatusRefused
	}
	return fuse.OK
}
