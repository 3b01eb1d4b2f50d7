package pagecache

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel takes SEEK_END, append offsets and the end of sendfile from its
// cached i_size, and discards the size in any reply that another of its requests
// overlaps. So the mount tracks the range in which i_size lies, and an open, a
// lock, a seek, a stat and a recall each confirm it: they end only when i_size
// is a size that the file has had during that call.
// See journal/kernel-state-refresh.md.

const (
	firstSizeBackoff = 100 * time.Microsecond
	maxSizeBackoff   = 20 * time.Millisecond
	// A confirmation fails after both of these, since one attempt on an overloaded server can exceed any time.
	confirmTimeout         = 25 * time.Second
	minConfirmAttemptCount = 20
)

// sizeState is what the mount knows of a node's i_size. Its zero value means a size of zero.
//
// Lock order: confirmMu, then the node table's lock.
type sizeState struct {
	confirmMu            sync.Mutex // held during one attempt to confirm
	isRefreshScheduled   atomic.Bool
	isTruncating         atomic.Bool // a SETATTR of the size is in progress
	recallCount          atomic.Uint64
	isTruncationRecalled atomic.Bool // since the start of the latest refresh for a recall
	// lastWriter is the thread of the latest write, until it is known that the kernel has applied that write's end.
	lastWriter atomic.Uint32
	reset      atomic.Pointer[sizeReset] // the latest
	// exclusiveReset is the latest reply to a SETATTR or LINK, until it is known to be applied.
	exclusiveReset atomic.Pointer[sizeReset]
	replacement    atomic.Pointer[refreshSource] // during replaceKernelSize
	lastChange     atomic.Pointer[refreshSource] // the latest confirmation that may have changed i_size, whose lookup can outlast it

	// The node table's lock guards the rest.
	minimum, maximum uint64
	recalled         recalledSize
	tail             tailState
	appendOffsets    appendOffsets
	// resetCount counts the replies that can lower i_size.
	resetCount uint64
	// confirmedAt is inode.Table.clock at the latest confirmation or own truncation.
	// An earlier observation of another size may be outdated.
	confirmedAt uint64
	// modifyTime is the mtime at the latest confirmation.
	modifyTime protocol.Timestamp
	// permissions are those of the latest reply. A notification makes the kernel discard
	// that reply, so after a change of them the next confirmation must replace all attributes.
	permissions         permissions
	hasPermissionChange bool
	// observedAt is inode.Table.clock at the latest observation under confirmMu, and
	// maxWriteEnd the highest end of this mount's writes since then, if there are any.
	observedAt, maxWriteEnd uint64
	lastWriteAt             uint64 // inode.Table.clock
	lastWriteTime           time.Duration
	pendingTruncationCount  int // of handles with HasPendingTruncation
}

// permissions are the cached attributes by which the kernel permits execve and linkat.
type permissions struct{ mode, uid, gid, linkCount uint32 }

func getPermissions(a *protocol.Attributes) permissions {
	return permissions{a.Mode, a.UID, a.GID, a.LinkCount}
}

// sizeObservation is a file's attributes from a request that began at inode.Table.clock.
type sizeObservation struct {
	attributes *protocol.Attributes // nil if the server has not been asked
	clock      uint64
}

// initialize records the attributes with which the kernel creates its inode.
func (s *sizeState) initialize(attributes *protocol.Attributes) {
	s.minimum, s.maximum, s.modifyTime, s.permissions = attributes.Size, attributes.Size, attributes.ModifyTime, getPermissions(attributes)
	s.appendOffsets.setRange(attributes.Size, attributes.Size)
}

// recordReply records attributes that the kernel may take or discard.
func (s *sizeState) recordReply(attributes *protocol.Attributes) {
	size := attributes.Size
	if s.permissions != getPermissions(attributes) {
		s.permissions, s.hasPermissionChange = getPermissions(attributes), true
	}
	s.tail.announceSize(size)
	if size < s.maximum {
		s.resetCount++
	}
	s.minimum, s.maximum = min(s.minimum, size), max(s.maximum, size)
}

// getLimit returns the observed size, or the end of a write of this mount that may have followed it.
func (s *sizeState) getLimit(observed sizeObservation) uint64 {
	if s.lastWriteAt > observed.clock && observed.clock == s.observedAt {
		return max(observed.attributes.Size, s.maxWriteEnd)
	}
	return observed.attributes.Size
}

// isOutdated reports whether giving the kernel getLimit(observed) could undo a later size.
func (s *sizeState) isOutdated(observed sizeObservation) bool {
	return s.confirmedAt > observed.clock || s.lastWriteAt > observed.clock && observed.clock != s.observedAt
}

// mayHaveUnappliedWrite reports whether minimum counts a write whose thread may not have run since its reply.
// A write to a file that HasPages also waits for READs before its reply, and a reply that overtook it would zero data.
func (s *sizeState) mayHaveUnappliedWrite(hasPages bool) bool {
	maxAge := ReplyApplyTime
	if hasPages {
		maxAge = maxReplyApplyTime
	}
	return s.lastWriter.Load() != 0 && monotime.Now()-s.lastWriteTime < maxAge
}

func (s *sizeState) markUnknown() {
	s.resetCount++
	s.minimum, s.maximum = 0, math.MaxUint64
	s.tail.announceSize(math.MaxUint64)
}

// RecordResize records a reply from which the kernel may derive a new size. writeEnd
// is where a write ended. Zero means that the size is unknown.
func (m *Manager) RecordResize(resized *inode.Node, writeEnd uint64) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	m.nodes.MarkChangedLocked(resized)
	resized.Attributes = protocol.Attributes{}
	s := getSize(resized)
	if writeEnd == 0 {
		s.markUnknown()
		s.confirmedAt, s.maxWriteEnd = m.nodes.GetClock(), 0
		return
	}
	s.tail.announceSize(writeEnd)
	if s.lastWriteAt <= s.observedAt {
		s.maxWriteEnd = 0
	}
	s.maxWriteEnd, s.lastWriteAt, s.lastWriteTime = max(s.maxWriteEnd, writeEnd), m.nodes.GetClock(), monotime.Now()
	s.maximum = max(s.maximum, writeEnd)
	if s.pendingTruncationCount == 0 {
		s.minimum = max(s.minimum, writeEnd)
	}
}

// recordDataChange records a change that leaves i_size as it is.
func (m *Manager) recordDataChange(changed *inode.Node) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	m.nodes.MarkChangedLocked(changed)
	changed.Attributes = protocol.Attributes{}
}

// recordPendingTruncation records an open with O_TRUNC. The kernel zeroes its size once more at
// the end of that system call (handle_truncate), even after another thread's write.
func (m *Manager) recordPendingTruncation(opened *inode.Handle, reset *sizeReset) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	opened.HasPendingTruncation.Store(true)
	s := getSize(opened.Node)
	s.pendingTruncationCount++
	s.resetCount++
	s.minimum, s.maximum = 0, 0
	s.appendOffsets.addTruncatingOpen(truncatingOpen{opened, reset}, m.nodes.AdvanceClockLocked())
}

// EndPendingTruncation records a use of a handle, which shows that its open has returned.
func (m *Manager) EndPendingTruncation(used *inode.Handle) {
	wasPending := used.HasPendingTruncation.Swap(false)
	if wasPending {
		m.nodes.Lock()
		defer m.nodes.Unlock()
		getSize(used.Node).pendingTruncationCount--
	}
}

// isSizeKnown reports whether the kernel can have only one size.
func (m *Manager) isSizeKnown(file *inode.Node) bool {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	return getSize(file).minimum == getSize(file).maximum
}

// sizeAction is what gives the kernel an observed size.
type sizeAction int

const (
	keepSize sizeAction = iota
	// discardReplies: the file has returned to this size, and a reply in flight may have another.
	discardReplies
	extendSize
	replaceSize
	observeAgain
)

// chooseSizeAction also returns the state's resetCount, for recordConfirmation.
func (m *Manager) chooseSizeAction(file *inode.Node, observed sizeObservation) (sizeAction, uint64) {
	if observed.attributes == nil {
		return observeAgain, 0
	}
	m.nodes.Lock()
	defer m.nodes.Unlock()
	s, size := getSize(file), observed.attributes.Size
	limit := s.getLimit(observed)
	s.tail.announceSize(size)
	switch isCurrent := size <= s.minimum && s.maximum <= limit; {
	case isCurrent && !s.hasPermissionChange && size > 0 && s.mayHaveUnappliedWrite(getFile(file).pages != nil):
		return extendSize, s.resetCount
	case isCurrent && s.modifyTime == observed.attributes.ModifyTime:
		return keepSize, s.resetCount
	case isCurrent && !s.hasPermissionChange:
		return discardReplies, s.resetCount
	case s.isOutdated(observed):
		return observeAgain, s.resetCount
	case s.maximum <= limit && !s.hasPermissionChange:
		s.maximum = max(s.maximum, size) // now, so that a smaller reply during the extension counts as a reset
		return extendSize, s.resetCount
	default:
		return replaceSize, s.resetCount
	}
}

// chooseExtension reports whether extendSize can take the place of replaceSize, if permissions do not matter.
func (m *Manager) chooseExtension(file *inode.Node, observed sizeObservation) bool {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	s, size := getSize(file), observed.attributes.Size
	if size == 0 || s.maximum > s.getLimit(observed) {
		return false
	}
	s.maximum = max(s.maximum, size)
	return true
}

// recordConfirmation records that i_size was at least attributes.Size, or equal to
// it if isExact. It returns false if a reply since resetCount may have undone that.
func (m *Manager) recordConfirmation(file *inode.Node, attributes *protocol.Attributes, resetCount uint64, isExact bool) bool {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	s, size := getSize(file), attributes.Size
	s.maximum = max(s.maximum, size)
	m.nodes.MarkChangedLocked(file) // for HasNewerState
	s.confirmedAt = m.nodes.GetClock()
	if s.resetCount != resetCount {
		return false
	}
	s.modifyTime = attributes.ModifyTime
	if s.pendingTruncationCount == 0 && !s.isResetPending() {
		s.minimum = max(s.minimum, size)
	}
	mayApplyWrite := s.maxWriteEnd > size && monotime.Now()-s.lastWriteTime < ReplyApplyTime
	if isExact && !mayApplyWrite && file.Attributes == *attributes {
		s.maximum = size
	}
	if file.Attributes.Mode != 0 && file.Attributes.Size < size {
		file.Attributes = *attributes
	}
	return true
}

// confirmSize returns once the kernel has the observed size or a later one. user has access to the file.
func (m *Manager) confirmSize(file *inode.Node, user protocol.Credentials, observed sizeObservation) fuse.Status {
	start, failedCount := time.Now(), 0
	status := m.confirmSizeUntil(file, user, observed, false, func() bool {
		if !getSize(file).isTruncating.Load() { // the truncation has its own timeout
			failedCount++
		}
		return failedCount > minConfirmAttemptCount && m.client.HasWaitExpired(start, confirmTimeout)
	})
	if status == fuse.EAGAIN {
		return fuse.Status(unix.ETIMEDOUT)
	}
	return status
}

// confirmSizeUntil is confirmSize, but returns EAGAIN if shouldStop after a failed attempt.
// isSizeOnly leaves a change of permissions to the next stat, since that needs a call on the mount itself.
func (m *Manager) confirmSizeUntil(file *inode.Node, user protocol.Credentials, observed sizeObservation, isSizeOnly bool, shouldStop func() bool) fuse.Status {
	for backoff := firstSizeBackoff; ; backoff = min(2*backoff, maxSizeBackoff) {
		status := m.tryConfirmSize(&refreshSource{node: file, user: user, observed: observed, isSizeOnly: isSizeOnly})
		if status != fuse.EAGAIN || shouldStop() {
			return status
		}
		time.Sleep(backoff)
		observed = sizeObservation{}
	}
}

// ConfirmCurrentSize is confirmSize for a size that it fetches.
func (m *Manager) ConfirmCurrentSize(file *inode.Node, user protocol.Credentials) fuse.Status {
	return m.confirmSize(file, user, sizeObservation{})
}

// ConfirmSizeOnce makes one attempt of ConfirmCurrentSize, for the size alone. EAGAIN means that a further one may succeed.
func (m *Manager) ConfirmSizeOnce(file *inode.Node, user protocol.Credentials) fuse.Status {
	return m.tryConfirmSize(&refreshSource{node: file, user: user, isSizeOnly: true})
}

// tryConfirmSize returns EAGAIN if another request of the kernel has interfered.
func (m *Manager) tryConfirmSize(source *refreshSource) fuse.Status {
	file := source.node
	getSize(file).confirmMu.Lock()
	defer getSize(file).confirmMu.Unlock()
	action, resetCount := m.chooseSizeAction(file, source.observed)
	if action == observeAgain {
		clock := m.beginObservation(file)
		entry, status := m.fetchEntry(file, source.user)
		if !status.Ok() {
			return status
		}
		source.observed = sizeObservation{&entry.Attributes, clock}
		action, resetCount = m.chooseSizeAction(file, source.observed)
	}
	if action == replaceSize && source.isSizeOnly && m.chooseExtension(file, source.observed) {
		action = extendSize
	}
	m.DropOutdatedTail(file)
	if action != keepSize && action != discardReplies && !m.mayChangeSize(file) {
		return fuse.EAGAIN
	}
	if action == extendSize || action == replaceSize {
		getSize(file).lastChange.Store(source)
	}
	switch action {
	case keepSize:
		return fuse.OK
	case observeAgain:
		m.ensureMinimumSize(file, source.observed)
		return fuse.EAGAIN
	case discardReplies:
		m.device.InvalidateAttributes(file.ID)
	case extendSize:
		isExtended := m.ExtendKernelSize(file, source.observed.attributes.Size)
		if !isExtended {
			return m.replaceKernelSize(source)
		}
	case replaceSize:
		m.extendBeforeReply(file, source.observed.attributes.Size)
		status := m.replaceKernelSize(source)
		if !status.Ok() {
			m.ensureMinimumSize(file, source.observed)
		}
		return status
	}
	isConfirmed := m.recordConfirmation(file, source.observed.attributes, resetCount, false)
	if !isConfirmed {
		return fuse.EAGAIN
	}
	return fuse.OK
}

// ensureMinimumSize raises i_size after a failed attempt to set it exactly, which the
// kernel never discards. Writeback ends at i_size, so a size that is too low loses stores. The caller holds confirmMu.
func (m *Manager) ensureMinimumSize(file *inode.Node, observed sizeObservation) {
	resetCount, isNeeded := m.beginMinimumSize(file, observed)
	if isNeeded && m.ExtendKernelSize(file, observed.attributes.Size) {
		m.recordConfirmation(file, observed.attributes, resetCount, false)
	}
}

// beginMinimumSize reports whether i_size may be below the observed size, and nothing has lowered it deliberately since.
func (m *Manager) beginMinimumSize(file *inode.Node, observed sizeObservation) (resetCount uint64, isNeeded bool) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	s, size := getSize(file), observed.attributes.Size
	if size <= s.minimum || observed.clock != s.observedAt || s.isTruncating.Load() || s.appendOffsets.truncatedAt > observed.clock {
		return 0, false
	}
	s.maximum = max(s.maximum, size)
	return s.resetCount, true
}

// beginObservation returns the clock for a sizeObservation. The caller holds confirmMu.
func (m *Manager) beginObservation(file *inode.Node) uint64 {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	getSize(file).observedAt = m.nodes.GetClock()
	return m.nodes.GetClock()
}

// fetchEntry asks the server for the current attributes of file.
func (m *Manager) fetchEntry(file *inode.Node, user protocol.Credentials) (*protocol.Entry, fuse.Status) {
	reply, status := m.server.Send(&protocol.Request{Op: protocol.OpLookup, Caller: user, Target: protocol.Location{Base: file.Reference}})
	if !status.Ok() {
		return nil, status
	}
	return reply.GetLastEntry(), fuse.OK
}

// ConfirmReplySize is confirmSize for a system call whose own reply carries the size.
// That reply is the only means if the mount cannot make a call on itself. attributes are from
// a request that began at clock, or nil if the server must be asked.
func (m *Manager) ConfirmReplySize(u *upcall.Request, attributes *protocol.Attributes, clock uint64) fuse.Status {
	getSize(u.Node).lastWriter.CompareAndSwap(u.Header.Pid, 0)
	status := m.confirmSize(u.Node, inode.GetCaller(u.Header), sizeObservation{attributes, clock})
	if status == statusNoOwnCall || status == statusOwnCallTimeout {
		return fuse.OK
	}
	return status
}

// ConfirmLockedSize gives the kernel the current size after the grant of a lock. Its only error is that of an unknown outcome.
func (m *Manager) ConfirmLockedSize(locker *inode.Handle) fuse.Status {
	status := statusOwnCallTimeout
	for start := time.Now(); status == statusOwnCallTimeout && !m.client.HasWaitExpired(start, confirmTimeout); {
		status = m.ConfirmCurrentSize(locker.Node, locker.GetOpener())
	}
	if status.Ok() || status == statusNoOwnCall {
		return fuse.OK
	}
	return fuse.Status(unix.ETIMEDOUT)
}

// ConfirmOpenedSize gives the kernel the current size for an open without O_TRUNC, whose upcall
// began at clock. The handle must have been added.
func (m *Manager) ConfirmOpenedSize(u *upcall.Request, reply *protocol.Reply, clock uint64) fuse.Status {
	defer m.recordOpenedSize(u.Node)
	switch missedAt := m.findMissedResize(u.Node); {
	case missedAt != nil:
		status := m.ConfirmReplySize(u, nil, 0)
		if status.Ok() {
			m.missedResizes.CompareAndDelete(u.Node.Reference.ID, missedAt) // unless a later resize has replaced it
		}
		return status
	case len(reply.Entries) > 0:
		return m.ConfirmReplySize(u, &reply.GetLastEntry().Attributes, clock)
	case m.isSizeKnown(u.Node): // it was forwarded, and its LOOKUP had the same reply
		return fuse.OK
	default:
		return m.ConfirmReplySize(u, nil, 0)
	}
}
