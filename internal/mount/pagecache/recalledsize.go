package pagecache

import (
	"math"
	"time"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// NoteRecalledSize implements recalls.Refresher.
func (m *Manager) NoteRecalledSize(file protocol.FileID, size uint64) {
	t := m.nodes
	t.Lock()
	defer t.Unlock()
	if recalled := t.FindFileLocked(file); recalled != nil {
		if size == protocol.TruncatedSize {
			size = 0
			getFile(recalled).isTruncationRecalled.Store(true)
		}
		getSize(recalled).RecordRecallLocked(size)
	}
}

// applyRecalledSize returns false if the mount must ask the server for the size.
func (m *Manager) applyRecalledSize(file *inode.Node) (isApplied bool) {
	getFile(file).confirmMu.Lock()
	defer getFile(file).confirmMu.Unlock()
	attributes, attempt := getSize(file).TakeRecalledSize()
	if attributes == nil {
		return false
	}
	m.DropOutdatedTail(file)
	return m.mayChangeSize(file) && m.ExtendKernelSize(file, attributes.Size) && getSize(file).RecordConfirmation(attributes, attempt, false)
}

// refreshRecalledFile is refreshOpenFile for a recall. Another confirmation may hold confirmMu while it waits for a
// page, whose READ waits for a write, and that write for this recall. So after a delay the size is raised without confirmMu.
func (m *Manager) refreshRecalledFile(file *inode.Node) {
	// The next recall is queued behind this one, and the server waits 3 s for both.
	const bypassDelay, maxRaisedWait = 100 * time.Millisecond, time.Second
	if getFile(file).isTruncationRecalled.Swap(false) {
		m.waitForOwnWrite(file)
	}
	recalled := getSize(file).GetRecalledSize()
	mayRaise := recalled.Size != 0 && monotime.Now()-recalled.ReceivedAt <= missedResizeTime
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
	mayRaise := getFile(file).activeWriteCount.Load() > 0 || getSize(file).MayHaveUnappliedWriteLocked(false)
	m.nodes.Unlock()
	if mayRaise && !getSize(file).IsTruncating.Load() {
		monotime.WaitWithTimeout(func() { m.device.WaitForInodeLock(file.ID) }, isize.ReplyApplyTime)
	}
}

// raiseAsWrite raises i_size and records that like a write of this mount, which confirmations
// in progress allow for. isCurrent is false if i_size may be above the file's size.
func (m *Manager) raiseAsWrite(file *inode.Node, recalled isize.RecalledSize) (isRaised, isCurrent bool) {
	s := getSize(file)
	if s.IsTruncating.Load() || s.IsResetPending() || !m.mayChangeSize(file) {
		return false, false
	}
	isSuperseded, isCurrent := s.CheckRecalledSize(recalled)
	if isSuperseded {
		return false, false
	}
	s.LastWriter.Store(math.MaxUint32) // no thread's, so that no stat takes the raise as applied
	getSize(file).RecordResize(recalled.Size)
	isRaised = m.ExtendKernelSize(file, recalled.Size)
	m.scheduleRefresh(file)
	return isRaised, isCurrent
}
