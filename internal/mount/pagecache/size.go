package pagecache

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel takes SEEK_END, append offsets and the end of sendfile from its
// cached i_size, and discards the size in any reply that another of its requests
// overlaps. So the mount tracks the range in which i_size lies, and an open, a
// lock, a seek, a stat and a recall each confirm it: they end only when i_size
// is a size that the file has had during that call.
// See journal/kernel-state-refresh.md.

const (
	// A confirmation fails after both of these, since one attempt on an overloaded server can exceed any time.
	confirmTimeout         = 25 * time.Second
	minConfirmAttemptCount = 20
)

// confirmSize returns once the kernel has the observed size or a later one. user has access to the file.
func (m *Manager) confirmSize(file *inode.Node, user protocol.Credentials, observed isize.Observation) fuse.Status {
	start, failedCount := time.Now(), 0
	status := m.confirmSizeUntil(file, user, observed, false, func() bool {
		if !getSize(file).IsTruncating.Load() { // the truncation has its own timeout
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
func (m *Manager) confirmSizeUntil(file *inode.Node, user protocol.Credentials, observed isize.Observation, isSizeOnly bool, shouldStop func() bool) fuse.Status {
	for backoff := isize.FirstBackoff; ; backoff = min(2*backoff, isize.MaxBackoff) {
		status := m.tryConfirmSize(&refreshSource{node: file, user: user, observed: observed, isSizeOnly: isSizeOnly})
		if status != fuse.EAGAIN || shouldStop() {
			return status
		}
		time.Sleep(backoff)
		observed = isize.Observation{}
	}
}

// ConfirmCurrentSize is confirmSize for a size that it fetches.
func (m *Manager) ConfirmCurrentSize(file *inode.Node, user protocol.Credentials) fuse.Status {
	return m.confirmSize(file, user, isize.Observation{})
}

// ConfirmSizeOnce makes, for tests, one attempt of ConfirmCurrentSize, for the size alone. EAGAIN means that a further one may succeed.
func (m *Manager) ConfirmSizeOnce(file *inode.Node, user protocol.Credentials) fuse.Status {
	return m.tryConfirmSize(&refreshSource{node: file, user: user, isSizeOnly: true})
}

// tryConfirmSize returns EAGAIN if another request of the kernel has interfered.
func (m *Manager) tryConfirmSize(source *refreshSource) fuse.Status {
	file := source.node
	getFile(file).confirmMu.Lock()
	defer getFile(file).confirmMu.Unlock()
	action, attempt := getSize(file).ChooseAction(source.observed)
	if action == isize.ObserveAgain {
		clock := getSize(file).BeginObservation()
		entry, status := m.fetchEntry(file, source.user)
		if !status.Ok() {
			return status
		}
		source.observed = isize.Observation{Attributes: &entry.Attributes, Clock: clock}
		action, attempt = getSize(file).ChooseAction(source.observed)
	}
	if action == isize.ReplaceSize && source.isSizeOnly && getSize(file).ChooseExtension(source.observed) {
		action = isize.ExtendSize
	}
	m.DropOutdatedTail(file)
	if action != isize.KeepSize && action != isize.DiscardReplies && !m.mayChangeSize(file) {
		return fuse.EAGAIN
	}
	if action == isize.ExtendSize || action == isize.ReplaceSize {
		getFile(file).lastChange.Store(source)
	}
	switch action {
	case isize.KeepSize:
		return fuse.OK
	case isize.ObserveAgain:
		m.ensureMinimumSize(file, source.observed)
		return fuse.EAGAIN
	case isize.DiscardReplies:
		m.device.InvalidateAttributes(file.ID)
	case isize.ExtendSize:
		isExtended := m.ExtendKernelSize(file, source.observed.Attributes.Size)
		if !isExtended {
			return m.replaceKernelSize(source)
		}
	case isize.ReplaceSize:
		m.extendBeforeReply(file, source.observed.Attributes.Size)
		status := m.replaceKernelSize(source)
		if !status.Ok() {
			m.ensureMinimumSize(file, source.observed)
		}
		return status
	}
	isConfirmed := getSize(file).RecordConfirmation(source.observed.Attributes, attempt, false)
	if !isConfirmed {
		return fuse.EAGAIN
	}
	return fuse.OK
}

// ensureMinimumSize raises i_size after a failed attempt to set it exactly, which the
// kernel never discards. Writeback ends at i_size, so a size that is too low loses stores. The caller holds confirmMu.
func (m *Manager) ensureMinimumSize(file *inode.Node, observed isize.Observation) {
	attempt, isNeeded := getSize(file).BeginMinimumSize(observed)
	if isNeeded && m.ExtendKernelSize(file, observed.Attributes.Size) {
		getSize(file).RecordConfirmation(observed.Attributes, attempt, false)
	}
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
	getSize(u.Node).LastWriter.CompareAndSwap(u.Header.Pid, 0)
	status := m.confirmSize(u.Node, inode.GetCaller(u.Header), isize.Observation{Attributes: attributes, Clock: clock})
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
	defer getSize(u.Node).RecordOpenedSize()
	switch missedAt := m.findMissedResize(u.Node); {
	case missedAt != nil:
		status := m.ConfirmReplySize(u, nil, 0)
		if status.Ok() {
			m.missedResizes.CompareAndDelete(u.Node.Reference.ID, missedAt) // unless a later resize has replaced it
		}
		return status
	case len(reply.Entries) > 0:
		return m.ConfirmReplySize(u, &reply.GetLastEntry().Attributes, clock)
	case getSize(u.Node).IsKnown(): // it was forwarded, and its LOOKUP had the same reply
		return fuse.OK
	default:
		return m.ConfirmReplySize(u, nil, 0)
	}
}

// RecordResize calls that method of the file's isize.Model.
func (m *Manager) RecordResize(file *inode.Node, writeEnd uint64) {
	getSize(file).RecordResize(writeEnd)
}

// RecordExtension calls that method of the file's isize.Model.
func (m *Manager) RecordExtension(file *inode.Node, end uint64) {
	getSize(file).RecordExtension(end)
}

// EstimateReadSize calls that method of the file's isize.Model.
func (m *Manager) EstimateReadSize(file *inode.Node, request *protocol.Request) uint64 {
	return getSize(file).EstimateReadSize(request)
}

// EndPendingTruncation calls that method of the file's isize.Model.
func (m *Manager) EndPendingTruncation(used *inode.Handle) {
	getSize(used.Node).EndPendingTruncation(used)
}
