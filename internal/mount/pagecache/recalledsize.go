package pagecache

import (
	"math"
	"time"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// recalledSize is a size from the server's latest refresh of a file. It is no
// older than the changes which that refresh is for, or than any lower size in an earlier reply.
type recalledSize struct {
	size       uint64 // zero if there is none
	clock      uint64 // inode.Table.clock at its arrival
	receivedAt time.Duration
}

// maxRecalledSizeAge is far below the time after which a refresh can have been missed.
const maxRecalledSizeAge = 100 * time.Millisecond

// NoteRecalledSize implements client.Refresher.
func (m *Manager) NoteRecalledSize(file protocol.FileID, size uint64) {
	t := m.nodes
	t.Lock()
	defer t.Unlock()
	if recalled := t.FindFileLocked(file); recalled != nil {
		if size == protocol.TruncatedSize {
			size = 0
			getSize(recalled).isTruncationRecalled.Store(true)
		}
		getSize(recalled).recalled = recalledSize{size, t.GetClock(), monotime.Now()}
	}
}

// takeRecalledSize returns the file's attributes with its recalled size, or nil unless raising i_size to that is a refresh.
func (m *Manager) takeRecalledSize(file *inode.Node) (attributes *protocol.Attributes, resetCount uint64) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	s := getSize(file)
	recalled := s.recalled
	s.recalled = recalledSize{}
	if recalled.size == 0 || s.maximum > recalled.size || s.confirmedAt > recalled.clock || monotime.Now()-recalled.receivedAt > maxRecalledSizeAge {
		return nil, 0
	}
	s.tail.announceSize(recalled.size)
	s.maximum = recalled.size
	attributes = new(file.Attributes)
	attributes.Size = recalled.size
	return attributes, s.resetCount
}

// applyRecalledSize returns false if the mount must ask the server for the size.
func (m *Manager) applyRecalledSize(file *inode.Node) (isApplied bool) {
	getSize(file).confirmMu.Lock()
	defer getSize(file).confirmMu.Unlock()
	attributes, resetCount := m.takeRecalledSize(file)
	if attributes == nil {
		return false
	}
	m.DropOutdatedTail(file)
	return m.mayChangeSize(file) && m.ExtendKernelSize(file, attributes.Size) && m.recordConfirmation(file, attributes, resetCount, false)
}

// refreshRecalledFile is refreshOpenFile for a recall. Another confirmation may hold confirmMu while it waits for a
// page, whose READ waits for a write, and that write for this recall. So after a delay the size is raised without confirmMu.
func (m *Manager) refreshRecalledFile(file *inode.Node) {
	// The next recall is queued behind this one, and the server waits 3 s for both.
	const bypassDelay, maxRaisedWait = 100 * time.Millisecond, time.Second
	if getSize(file).isTruncationRecalled.Swap(false) {
		m.waitForOwnWrite(file)
	}
	m.nodes.Lock()
	recalled := getSize(file).recalled
	m.nodes.Unlock()
	mayRaise := recalled.size != 0 && monotime.Now()-recalled.receivedAt <= missedResizeTime
	if !mayRaise && !m.HasPages(file) {
		m.refreshOpenFile(file)
		return
	}
	clock, done := m.startRefresh(file)
	for start, lastRaise, isRaised, isCurrent := time.Now(), time.Now(), false, false; !isRaised || !isCurrent && time.Since(start) < maxRaisedWait; {
		select {
		case <-done:
			return
		case <-time.After(blockedRefreshPollInterval):
		}
		if m.acknowledgeBlockedRefresh(file, clock) {
			return
		}
		if mayRaise && !isRaised && time.Since(lastRaise) >= bypassDelay {
			isRaised, isCurrent = m.raiseAsWrite(file, recalled)
			lastRaise = time.Now()
		}
	}
}

// waitForOwnWrite waits for this mount's write before the refresh for another client's truncation.
// The kernel raises i_size to the end
// of a write after its reply, although the truncation may have followed that write, and then releases the inode lock.
// The wait is short, since the write may be waiting for a third client's write, and that for this recall.
func (m *Manager) waitForOwnWrite(file *inode.Node) {
	m.nodes.Lock()
	mayRaise := getFile(file).activeWriteCount.Load() > 0 || getSize(file).mayHaveUnappliedWrite(false)
	m.nodes.Unlock()
	if mayRaise && !getSize(file).isTruncating.Load() {
		monotime.WaitWithTimeout(func() { m.device.WaitForInodeLock(file.ID) }, ReplyApplyTime)
	}
}

// raiseAsWrite raises i_size and records that like a write of this mount, which confirmations
// in progress allow for. isCurrent is false if i_size may be above the file's size.
func (m *Manager) raiseAsWrite(file *inode.Node, recalled recalledSize) (isRaised, isCurrent bool) {
	s := getSize(file)
	if s.isTruncating.Load() || s.isResetPending() || !m.mayChangeSize(file) {
		return false, false
	}
	m.nodes.Lock()
	isSuperseded := s.appendOffsets.truncatedAt > recalled.clock || s.recalled.size != 0 && s.recalled.size < recalled.size
	isCurrent = s.maximum <= recalled.size
	m.nodes.Unlock()
	if isSuperseded {
		return false, false
	}
	s.lastWriter.Store(math.MaxUint32) // no thread's, so that no stat takes the raise as applied
	m.RecordResize(file, recalled.size)
	isRaised = m.ExtendKernelSize(file, recalled.size)
	m.scheduleRefresh(file)
	return isRaised, isCurrent
}
