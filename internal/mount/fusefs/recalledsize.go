package fusefs

import (
	"math"
	"time"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// recalledSize is a size from the server's latest refresh of a file. It is no
// older than the changes which that refresh is for, or than any lower size in an earlier reply.
type recalledSize struct {
	size       uint64 // zero if there is none
	clock      uint64 // nodeTable.clock at its arrival
	receivedAt time.Duration
}

// maxRecalledSizeAge is far below the time after which a refresh can have been missed.
const maxRecalledSizeAge = 100 * time.Millisecond

// NoteRecalledSize implements client.Refresher.
func (fs *fileSystem) NoteRecalledSize(file protocol.FileID, size uint64) {
	t := fs.nodes
	t.mu.Lock()
	defer t.mu.Unlock()
	if recalled := t.byFile[file]; recalled != nil {
		if size == protocol.TruncatedSize {
			size = 0
			recalled.size.isTruncationRecalled.Store(true)
		}
		recalled.size.recalled = recalledSize{size, t.clock.Load(), monotime.Now()}
	}
}

// takeRecalledSize returns the file's attributes with its recalled size, or nil unless raising i_size to that is a refresh.
func (t *nodeTable) takeRecalledSize(file *node) (attributes *protocol.Attributes, resetCount uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := &file.size
	recalled := s.recalled
	s.recalled = recalledSize{}
	if recalled.size == 0 || s.maximum > recalled.size || s.confirmedAt > recalled.clock || monotime.Now()-recalled.receivedAt > maxRecalledSizeAge {
		return nil, 0
	}
	s.tail.announceSize(recalled.size)
	s.maximum = recalled.size
	attributes = new(file.attributes)
	attributes.Size = recalled.size
	return attributes, s.resetCount
}

// applyRecalledSize returns false if the mount must ask the server for the size.
func (fs *fileSystem) applyRecalledSize(file *node) (isApplied bool) {
	file.size.confirmMu.Lock()
	defer file.size.confirmMu.Unlock()
	attributes, resetCount := fs.nodes.takeRecalledSize(file)
	if attributes == nil {
		return false
	}
	fs.dropOutdatedTail(file)
	return fs.mayChangeSize(file) && fs.extendKernelSize(file, attributes.Size) && fs.nodes.recordConfirmation(file, attributes, resetCount, false)
}

// refreshRecalledFile is refreshOpenFile for a recall. Another confirmation may hold confirmMu while it waits for a
// page, whose READ waits for a write, and that write for this recall. So after a delay the size is raised without confirmMu.
func (fs *fileSystem) refreshRecalledFile(file *node) {
	// The next recall is queued behind this one, and the server waits 3 s for both.
	const bypassDelay, maxRaisedWait = 100 * time.Millisecond, time.Second
	if file.size.isTruncationRecalled.Swap(false) {
		fs.waitForOwnWrite(file)
	}
	fs.nodes.mu.Lock()
	recalled := file.size.recalled
	fs.nodes.mu.Unlock()
	mayRaise := recalled.size != 0 && monotime.Now()-recalled.receivedAt <= missedResizeTime
	if !mayRaise && !fs.nodes.hasPages(file) {
		fs.refreshOpenFile(file)
		return
	}
	clock, done := fs.startRefresh(file)
	for start, lastRaise, isRaised, isCurrent := time.Now(), time.Now(), false, false; !isRaised || !isCurrent && time.Since(start) < maxRaisedWait; {
		select {
		case <-done:
			return
		case <-time.After(blockedRefreshPollInterval):
		}
		if fs.acknowledgeBlockedRefresh(file, clock) {
			return
		}
		if mayRaise && !isRaised && time.Since(lastRaise) >= bypassDelay {
			isRaised, isCurrent = fs.raiseAsWrite(file, recalled)
			lastRaise = time.Now()
		}
	}
}

// waitForOwnWrite precedes the refresh for another client's truncation. The kernel raises i_size to the end
// of a write after its reply, although the truncation may have followed that write, and then releases the inode lock.
// The wait is short, since the write may be waiting for a third client's write, and that for this recall.
func (fs *fileSystem) waitForOwnWrite(file *node) {
	fs.nodes.mu.Lock()
	mayRaise := file.activeWriteCount.Load() > 0 || file.size.mayHaveUnappliedWrite(false)
	fs.nodes.mu.Unlock()
	if mayRaise && !file.size.isTruncating.Load() {
		monotime.WaitWithTimeout(func() { fs.device.WaitForInodeLock(file.id) }, replyApplyTime)
	}
}

// raiseAsWrite raises i_size and records that like a write of this mount, which confirmations
// in progress allow for. isCurrent is false if i_size may be above the file's size.
func (fs *fileSystem) raiseAsWrite(file *node, recalled recalledSize) (isRaised, isCurrent bool) {
	s := &file.size
	if s.isTruncating.Load() || s.isResetPending() || !fs.mayChangeSize(file) {
		return false, false
	}
	fs.nodes.mu.Lock()
	isSuperseded := s.appendOffsets.truncatedAt > recalled.clock || s.recalled.size != 0 && s.recalled.size < recalled.size
	isCurrent = s.maximum <= recalled.size
	fs.nodes.mu.Unlock()
	if isSuperseded {
		return false, false
	}
	s.lastWriter.Store(math.MaxUint32) // no thread's, so that no stat takes the raise as applied
	fs.nodes.recordResize(file, recalled.size)
	isRaised = fs.extendKernelSize(file, recalled.size)
	fs.scheduleRefresh(file)
	return isRaised, isCurrent
}
