package asyncio

import (
	"bytes"
	"cmp"
	"slices"

	"nelmark.example/nelfs/internal/mount/caller"
)

// findAppendBuffer reports whether data is known to be a whole append, or the start of
// wholeBuffer, which it sets. The queue keeps completed entries, and a program may reuse a
// vector once it is submitted, so all the matches that start with data must agree.
func (t *transfer) findAppendBuffer(data []byte) bool {
	if len(t.matches) == 0 {
		return !caller.MayBeSplit(t.size, caller.MaxVectorLength)
	} else if !t.mayBeSplit() {
		return true
	}
	var candidates []caller.Submission
	scratch := make([]byte, len(data))
	for _, submission := range t.matches {
		buffer := t.Thread.ReadSubmissionBuffer(submission)
		isKnown := len(candidates) > 0 && slices.Equal(buffer.Regions, t.wholeBuffer.Regions)
		canStart := buffer.Size == t.size || buffer.Size > t.size && caller.MayBeSplit(t.size, submission.BufferCount)
		if !canStart || !isKnown && !bytes.Equal(t.Thread.Gather(scratch, buffer.Regions...), data) {
			continue
		}
		isSplit := max(buffer.Size, t.wholeBuffer.Size) > t.size
		if len(candidates) > 0 && isSplit && (!isKnown || slices.ContainsFunc(candidates, submission.MayOverwriteVector)) {
			return false
		}
		candidates, t.wholeBuffer = append(candidates, submission), buffer
	}
	return len(candidates) > 0
}

// hasMixedAppendFlags reports whether matches has both an append and a positioned write.
func (t *transfer) hasMixedAppendFlags(openFlags uint32) bool {
	return slices.ContainsFunc(t.matches, func(s caller.Submission) bool {
		return isAppend(openFlags, s.Flags) != isAppend(openFlags, t.matches[0].Flags)
	})
}

// dropDisprovedMatches removes the appends if the offset cannot be the file's size, and the matches whose
// buffer does not start with data, unless none would remain. A vector may have been reused, so it disproves nothing.
func (t *transfer) dropDisprovedMatches(openFlags uint32, data []byte) {
	mayAppend, scratch := t.dispatcher.pages.MayBeAppendOffset(t.file.Handle, t.offset), make([]byte, len(data))
	remaining := slices.DeleteFunc(slices.Clone(t.matches), func(s caller.Submission) bool {
		return !mayAppend && isAppend(openFlags, s.Flags) ||
			s.Size != 0 && !bytes.Equal(t.Thread.Gather(scratch, t.Thread.ReadSubmissionBuffer(s).Regions...), data)
	})
	if len(remaining) > 0 {
		t.matches = remaining
	}
}

// findWriteEnd returns the highest offset at which a match that starts with data ends, or zero if there is none.
func (t *transfer) findWriteEnd(data []byte) uint64 {
	_, end := t.findWriteEndRange(data)
	return end
}

// findWriteEndRange is findWriteEnd with the lowest such offset too, which is zero if a pending entry has been overwritten.
func (t *transfer) findWriteEndRange(data []byte) (minimumEnd, maximumEnd uint64) {
	var scratch []byte
	for _, submission := range t.matches {
		buffer := t.Thread.ReadSubmissionBuffer(submission)
		end := t.offset + buffer.Size
		if minimumEnd <= end && end <= maximumEnd {
			continue
		}
		scratch = slices.Grow(scratch, len(data))
		if bytes.Equal(t.Thread.Gather(scratch[:len(data)], buffer.Regions...), data) {
			minimumEnd, maximumEnd = min(cmp.Or(minimumEnd, end), end), max(maximumEnd, end)
		}
	}
	if t.hasIncompleteRing {
		minimumEnd = 0
	}
	return minimumEnd, maximumEnd
}

// enclosingTransfer is a submission with an explicit offset whose range contains a request, and starts before it.
type enclosingTransfer struct {
	caller.Submission
	buffer caller.Buffer
}

func (t *transfer) listEnclosingTransfers() (transfers []enclosingTransfer) {
	for _, ring := range t.Thread.ListRings() {
		submissions, _ := t.Thread.ReadRing(ring)
		for _, s := range submissions {
			if s.Operation != t.operation || s.Offset >= t.offset || !caller.MayBeSplit(t.offset-s.Offset, s.BufferCount) {
				continue
			}
			buffer := t.Thread.ReadSubmissionBuffer(s)
			if s.Offset+buffer.Size >= t.offset+t.size && !t.Thread.IsOtherFile(s.Descriptor, t.dispatcher.device.GetNumber(), t.file.Node.Reference.ID.Inode) {
				transfers = append(transfers, enclosingTransfer{s, buffer})
			}
		}
	}
	return transfers
}

// isInsidePositionedWrite reports whether an enclosingTransfer that is no append has data at t.offset.
func (t *transfer) isInsidePositionedWrite(openFlags uint32, data []byte) bool {
	scratch := make([]byte, len(data))
	return slices.ContainsFunc(t.listEnclosingTransfers(), func(write enclosingTransfer) bool {
		return !isAppend(openFlags, write.Flags) && bytes.Equal(t.Thread.Gather(scratch, write.buffer.SliceRegions(t.offset-write.Offset, t.size)...), data)
	})
}
