package fusefs

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/mount/caller"
)

// The first release exports nothing about io_uring, so after its handoff a request may be a later
// part of a transfer whose start this process has not seen. Only the caller's queue shows that.

// enclosingTransfer is a submission with an explicit offset whose range contains a request, and starts before it.
type enclosingTransfer struct {
	caller.Submission
	buffer caller.Buffer
}

func (t *transfer) listEnclosingTransfers() (transfers []enclosingTransfer) {
	for _, ring := range t.thread.ListRings() {
		submissions, _ := t.thread.ReadRing(ring)
		for _, s := range submissions {
			if s.Operation != t.operation || s.Offset >= t.offset || !caller.MayBeSplit(t.offset-s.Offset, s.BufferCount) {
				continue
			}
			buffer := t.thread.ReadSubmissionBuffer(s)
			if s.Offset+buffer.Size >= t.offset+t.size && !t.thread.IsOtherFile(s.Descriptor, t.fs.deviceNumber.Load(), t.handle.node.reference.ID.Inode) {
				transfers = append(transfers, enclosingTransfer{s, buffer})
			}
		}
	}
	return transfers
}

// restoreContinuation sets the writeContinuation that the previous part would have left, unless data is the start of a match.
// Its end is zero if no submission has data at t.offset. A refusal then still keeps io_uring from repeating the rest.
func (t *transfer) restoreContinuation(openFlags uint32, data []byte) {
	state := &t.handle.ring
	state.mu.Lock()
	previous := state.continuation
	state.mu.Unlock()
	isKnown := previous.thread == t.header.Pid && previous.offset == t.offset
	if !t.mayContinueUntrackedWrite() || t.followsUntrackedAppend() || isKnown || t.offset == 0 || t.findWriteEnd(data) != 0 {
		return
	}
	restored := t.findContinuation(openFlags, data)
	state.mu.Lock()
	state.continuation = restored
	state.mu.Unlock()
}

// findContinuation returns the writeContinuation of the positioned writes that have data at t.offset, after their start.
func (t *transfer) findContinuation(openFlags uint32, data []byte) writeContinuation {
	found, scratch := writeContinuation{thread: t.header.Pid, offset: t.offset}, make([]byte, len(data))
	for _, write := range slices.DeleteFunc(t.listEnclosingTransfers(), func(e enclosingTransfer) bool { return isAppend(openFlags, e.Flags) }) {
		if bytes.Equal(t.thread.Gather(scratch, write.buffer.SliceRegions(t.offset-write.Offset, t.size)...), data) {
			end := write.Offset + write.buffer.Size
			found.minimumEnd, found.end = min(cmp.Or(found.minimumEnd, end), end), max(found.end, end)
		}
	}
	return found
}

// continuesUntrackedAttempt reports whether a submitter's READ is a later part of a nonblocking attempt, which the first
// release serves. After EAGAIN, io_uring would fill the rest of the buffer from the submission's first offset.
func (t *transfer) continuesUntrackedAttempt() bool {
	return len(t.matches) == 0 && time.Now().Before(t.handle.ring.untrackedReadEnd) && len(t.listEnclosingTransfers()) > 0
}
