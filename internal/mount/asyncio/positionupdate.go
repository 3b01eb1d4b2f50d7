package asyncio

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Where kernel.LosesOffset is true, io_uring ends a request at the file position by storing the
// request's first offset as that position. The mount corrects this with a positionLock.
//
// Invariant: from before the reply until the correction, the mount holds f_pos_lock, so no
// lseek, read or write sees the stale position. The next io_uring request takes no lock and can start
// with it. So a request at the file position is executed at the current position, whatever its offset.
// positioncopy.go has the other calls that take no lock.

// errUpdateInProgress fails a handoff, after which no process would correct the position.
var errUpdateInProgress = errors.New("an io_uring request at the file position is in progress; repeat the upgrade")

// errSharedBuffer refuses a read that StoreInSharedBuffer could not protect.
var errSharedBuffer = errors.New("the read's buffer is a shared mapping of a remote file")

// errCachedPages refuses an update that CheckCopyPosition could not protect.
var errCachedPages = errors.New("the file is readable and has cached pages")

// errMissedStart refuses a later part whose update has ended.
var errMissedStart = errors.New("the earlier parts of the transfer have not advanced it")

// positionUpdateCount is the positionUpdates of this process.
var positionUpdateCount atomic.Int32

// positionState is the part of ringState for requests at the file position.
type positionState struct {
	// updateMu is held for the whole of a positionUpdate, and taken before ringState.mu.
	updateMu sync.Mutex
	// lastLock needs no mutex, whose holder may wait for an execve that is closing the file.
	lastLock atomic.Pointer[positionLock]

	// ringState.mu guards the rest.
	waitingUpdate   *positionUpdate // whose reply has been sent
	staleOffsets    []uint64        // the latest update's first offset, and the position at its start
	updatedPosition uint64          // which that update has set
	lostPosition    *uint64         // see tryFinish
}

// positionUpdate is one io_uring request at the file position, which may have several FUSE requests.
type positionUpdate struct {
	state       *ringState
	lock        *positionLock
	threadID    uint32
	operation   caller.Operation
	isAppend    bool
	isWritable  bool
	firstOffset uint64 // which the kernel will store
	nextOffset  uint64 // of the next FUSE request
	position    uint64 // at which that request is executed
	pendingSize int64  // by which prepareTransfer has advanced the position
	repliedAt   time.Time
}

func (s *ringState) isStaleOffset(offset uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.staleOffsets, offset)
}

// beginPositionUpdate sets update. The kernel has chosen the offset of an append, from which it would count the position.
func (t *transfer) beginPositionUpdate() fuse.Status {
	if t.file.Remote.Access&unix.R_OK != 0 && t.dispatcher.pages.HasPages(t.file.Node) {
		return t.refusePosition(errCachedPages)
	}
	if t.origin.IsLaterPart(t.offset) {
		return t.refusePosition(errMissedStart)
	}
	if t.operation == caller.Read && t.overlapsRemoteMapping(t.readSubmittedBuffer().Regions) {
		return t.refusePosition(errSharedBuffer)
	}
	isAppend := t.operation == caller.Write && t.origin.IsAppend
	state := &t.file.ring
	state.updateMu.Lock()
	lock, err := t.newPositionLock()
	if err != nil {
		state.updateMu.Unlock()
		return t.refusePosition(err)
	}
	positionUpdateCount.Add(1)
	state.lastLock.Store(lock)
	position, ok := lock.readPosition()
	update := &positionUpdate{
		state: state, lock: lock, threadID: t.Header.Pid, operation: t.operation,
		isAppend: isAppend, isWritable: t.file.Remote.Access&unix.W_OK != 0, firstOffset: t.offset, nextOffset: t.offset, position: position,
	}
	if !isAppend && state.isLost(position) {
		update.end()
		return t.failLostPosition()
	}
	isShiftable := t.offset < position && state.isStaleOffset(t.offset)
	if !ok || !isAppend && t.offset != position && !isShiftable {
		update.end()
		return t.refusePosition(errPositionInUse)
	}
	state.mu.Lock()
	state.staleOffsets, state.updatedPosition, state.lostPosition = []uint64{t.offset, position}, t.offset, nil
	state.mu.Unlock()
	t.update = update
	return fuse.OK
}

func (t *transfer) refusePosition(cause error) fuse.Status {
	return t.Refuse(fmt.Sprint("cannot advance the file position for io_uring: ", cause))
}

// resumePositionUpdate sets update if the request is the next part of one.
func (t *transfer) resumePositionUpdate() bool {
	state := &t.file.ring
	state.mu.Lock()
	defer state.mu.Unlock()
	p := state.waitingUpdate
	if p == nil || p.threadID != t.Header.Pid || p.operation != t.operation || p.nextOffset != t.offset || t.origin.IsFirstPart(t.offset) || p.isStored() {
		return false
	}
	t.update, state.waitingUpdate = p, nil
	return true
}

// getOffset returns the offset at which the request must be executed.
func (p *positionUpdate) getOffset() uint64 {
	if p.isAppend {
		return p.nextOffset
	}
	return p.position
}

// prepareTransfer advances the position beyond size bytes. It precedes a write, which could not be refused afterwards.
func (p *positionUpdate) prepareTransfer(size uint64) error {
	delta := int64(p.getOffset() + size - p.position)
	err := p.lock.advance(delta)
	if err == nil {
		p.pendingSize = delta
	}
	return err
}

// waitForStore starts to wait for the kernel's store of the position. The request has transferred the size bytes that were prepared.
func (p *positionUpdate) waitForStore(size uint64) {
	p.state.mu.Lock()
	defer p.state.mu.Unlock()
	p.position, p.nextOffset, p.pendingSize = p.getOffset()+size, p.nextOffset+size, 0
	p.state.waitingUpdate, p.state.updatedPosition, p.repliedAt = p, p.position, time.Now()
	go func() {
		for delay := 10 * time.Microsecond; !p.tryFinish(); delay = min(2*delay, 10*time.Millisecond) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // time.Sleep takes a millisecond
		}
	}()
}

// isStored is also true if the store would change nothing, as for a read at the end of the file.
func (p *positionUpdate) isStored() bool {
	position, _ := p.lock.readPosition()
	return position == p.firstOffset
}

// tryFinish corrects the position once the kernel has stored it. It returns false if it must be repeated.
//
// An empty io_uring request or splice has no FUSE request. If one starts with the stale position and stores
// that after the correction, the result looks like a seek back, so a transfer there must fail.
// Only the queue of a read-only file can rule that out, since no splice writes to it.
func (p *positionUpdate) tryFinish() bool {
	p.state.mu.Lock()
	defer p.state.mu.Unlock()
	if p.state.waitingUpdate != p {
		return true
	}
	hasLeft := p.operation == caller.Write && time.Since(p.repliedAt) > time.Millisecond && p.hasLeftRequest()
	isStored := p.isStored()
	if !hasLeft && !isStored && time.Since(p.repliedAt) < positionTimeout {
		return false
	}
	p.lock.unlock()
	if p.position != p.firstOffset && (!hasLeft && !isStored || isStored && (p.isWritable || caller.NewThread(p.threadID).MayHaveEmptyRingRead(p.lock.original))) {
		p.state.lostPosition = &p.firstOffset
	}
	p.state.waitingUpdate = nil
	p.end()
	return true
}

// hasLeftRequest shows the end of a write that the kernel has shortened by itself, and so stores no position for.
func (p *positionUpdate) hasLeftRequest() bool {
	thread := caller.NewThread(p.threadID)
	stack := thread.SampleKernelStack()
	return stack.IsComplete() && !stack.ContainsAny("io_issue_sqe", "io_wq_submit_work", "io_read", "io_write", "kiocb_done", "fuse_") &&
		bytes.Equal(stack, thread.SampleKernelStack()) // a thread that starts to run tears the sample
}

// abort ends an update whose request has transferred count bytes, and for which the kernel stores
// no position: it has failed at its start, or is a short write.
func (p *positionUpdate) abort(count uint64) {
	delta := -p.pendingSize
	if count > 0 {
		delta += int64(p.getOffset() + count - p.position)
	}
	if delta != 0 {
		_ = p.lock.advance(delta) // fails only while another thread changes the position too
	}
	p.end()
}

func (p *positionUpdate) end() {
	p.lock.close()
	p.state.updateMu.Unlock()
	positionUpdateCount.Add(-1)
}

// readAtPosition calls read, which returns a byte count, for a request that has an update.
func (t *transfer) readAtPosition(read func(offset uint64) (int, fuse.Status)) fuse.Status {
	p := t.update
	count, status := read(p.position)
	if status.Ok() && t.dispatcher.pages.HasPages(t.file.Node) { // it has been mapped meanwhile
		status = t.refusePosition(errCachedPages)
	}
	if !status.Ok() {
		count = 0
	}
	isContinuation := p.nextOffset != p.firstOffset // which the kernel ends with a short count after an error
	if status.Ok() || isContinuation {
		err := p.prepareTransfer(uint64(count))
		if err == nil {
			p.waitForStore(uint64(count))
			return status
		}
		status = t.refusePosition(err)
	}
	if isContinuation {
		p.state.mu.Lock()
		p.state.lostPosition = &p.firstOffset
		p.state.mu.Unlock()
	}
	p.abort(0)
	return status
}

// writeAtPosition is writeFragment for a request that may have an update.
func (t *transfer) writeAtPosition(request *protocol.Request) (uint64, fuse.Status) {
	if t.update == nil {
		return t.writeFragment(request)
	}
	p, offset := t.update, t.update.getOffset()
	if offset != t.offset { // the kernel has applied RLIMIT_FSIZE to the request's offset
		limit := t.Thread.ReadFileSizeLimit()
		if offset >= limit {
			p.abort(0)
			return 0, fuse.Status(unix.EFBIG)
		}
		request.Data = request.Data[:min(t.size, limit-offset)]
	}
	if err := p.prepareTransfer(t.size); err != nil {
		p.abort(0)
		return 0, t.refusePosition(err)
	}
	request.Offset = offset
	count, status := t.writeFragment(request)
	if count > 0 && offset != t.offset { // the kernel would add the count to the request's offset
		t.dispatcher.pages.ExtendKernelSize(t.file.Node, offset+count)
	}
	if count == t.size {
		p.waitForStore(count)
	} else {
		p.abort(count)
	}
	return count, status
}

// checkPosition refuses a direct read or write at a position that may be stale. beginPositionUpdate has the check for io_uring.
func (t *transfer) checkPosition() fuse.Status {
	state := &t.file.ring
	if _, usesPosition := t.origin.Call.GetCopyDescriptor(t.operation); usesPosition {
		return t.file.CheckCopyPosition(t.Header.Pid, t.operation, t.offset, true)
	}
	if t.origin.Interface == caller.Synchronous && t.origin.Call.UsesPosition() && state.isLost(t.offset) {
		if position, _ := t.Thread.ReadPosition(int32(t.origin.Call.Arguments[0])); position == t.offset { // an append has another offset
			return t.failLostPosition()
		}
	}
	return fuse.OK
}

// isLost reports whether position may be the stale one, stored again after tryFinish has corrected it.
func (s *ringState) isLost(position uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isLostLocked(position)
}

func (s *ringState) isLostLocked(position uint64) bool {
	return s.lostPosition != nil && *s.lostPosition == position
}

// failLostPosition does not give upcall.StatusRefused, after which the caller would repeat the transfer there.
func (t *transfer) failLostPosition() fuse.Status {
	t.Refuse("the file position is back at the start of an io_uring request, which may be the kernel's mistake, so its use gives EIO")
	return fuse.EIO
}

// WaitForDuplicate keeps a positionLock from delaying the end of an open file beyond its last close.
func (f *File) WaitForDuplicate() {
	if lock := f.ring.lastLock.Load(); lock != nil {
		select {
		case <-lock.closed:
		case <-time.After(selfcall.RefreshTimeout): // a request is in progress, which keeps the file open too
		}
	}
}

// WaitForPositionUpdates waits until no positionUpdate remains. No handler may be running, so an update that remains needs a further request.
func WaitForPositionUpdates() error {
	for start := time.Now(); positionUpdateCount.Load() > 0; time.Sleep(time.Millisecond) {
		if time.Since(start) > selfcall.RefreshTimeout {
			return errUpdateInProgress
		}
	}
	return nil
}
