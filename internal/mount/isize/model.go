// Package isize models a file's size in the kernel (i_size), which no request shows. It records the
// replies and notifications that may have changed it, and decides what gives the kernel a current size.
// Package pagecache executes those decisions: this one sends nothing to the kernel or the server.
//
// Invariants:
//   - i_size is between Model.minimum and maximum.
//   - i_size is at least appendOffsets.minimum.
//   - Every size is announced before it can reach the kernel, so that no padding of a short READ is exposed.
//
// Lock order: the lock of inode.Table guards a Model. A method takes it, unless its name ends with Locked.
package isize

import (
	"math"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Model is what the mount knows of a node's i_size. A new one has a size of zero.
type Model struct {
	nodes *inode.Table
	node  *inode.Node

	IsTruncating atomic.Bool // a SETATTR of the size is in progress
	// LastWriter is the thread of the latest write, until it is known that the kernel has applied that write's end.
	LastWriter atomic.Uint32
	reset      atomic.Pointer[Reset] // the latest

	// The node table's lock guards the rest.
	minimum, maximum uint64
	hasPages         bool
	recalled         RecalledSize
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
	// observedAt is inode.Table.clock at the latest observation of a confirmation, and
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

// Observation is a file's attributes from a request that began at inode.Table.clock.
type Observation struct {
	Attributes *protocol.Attributes // nil if the server has not been asked
	Clock      uint64
}

// Attach makes the zero value s the model of node, which belongs to nodes.
func (s *Model) Attach(nodes *inode.Table, node *inode.Node) { s.nodes, s.node = nodes, node }

// MarkPagedLocked records that the kernel may have pages of the file from now on.
func (s *Model) MarkPagedLocked() { s.hasPages = true }

// InitializeLocked records the attributes with which the kernel creates its inode.
func (s *Model) InitializeLocked(attributes *protocol.Attributes) {
	s.minimum, s.maximum, s.modifyTime, s.permissions = attributes.Size, attributes.Size, attributes.ModifyTime, getPermissions(attributes)
	s.appendOffsets.setRange(attributes.Size, attributes.Size)
}

// RecordReplyLocked records attributes that the kernel may take or discard, from an upcall that began at clock.
func (s *Model) RecordReplyLocked(attributes *protocol.Attributes, clock uint64) {
	size := attributes.Size
	if s.permissions != getPermissions(attributes) {
		s.permissions, s.hasPermissionChange = getPermissions(attributes), true
	}
	s.tail.announceSize(size)
	if size < s.maximum {
		s.resetCount++
	}
	s.minimum, s.maximum = min(s.minimum, size), max(s.maximum, size)
	s.appendOffsets.recordReply(size, clock)
}

// GetClockLocked returns the table's clock at the latest write or confirmation.
func (s *Model) GetClockLocked() uint64 { return max(s.lastWriteAt, s.confirmedAt) }

// GetMaximumLocked returns the highest size that the kernel may have.
func (s *Model) GetMaximumLocked() uint64 { return s.maximum }

// GetKnownAttributesLocked returns the permissions of the latest reply, with the lowest possible size. They are zero after a handoff.
func (s *Model) GetKnownAttributesLocked() protocol.Attributes {
	known := s.permissions
	return protocol.Attributes{Mode: known.mode, UID: known.uid, GID: known.gid, LinkCount: known.linkCount, Size: s.minimum}
}

// GetLimitLocked returns the observed size, or the end of a write of this mount that may have followed it.
func (s *Model) GetLimitLocked(observed Observation) uint64 {
	if s.lastWriteAt > observed.Clock && observed.Clock == s.observedAt {
		return max(observed.Attributes.Size, s.maxWriteEnd)
	}
	return observed.Attributes.Size
}

// IsOutdatedLocked reports whether giving the kernel GetLimitLocked(observed) could undo a later size.
func (s *Model) IsOutdatedLocked(observed Observation) bool {
	return s.confirmedAt > observed.Clock || s.lastWriteAt > observed.Clock && observed.Clock != s.observedAt
}

// MayHaveUnappliedWriteLocked reports whether minimum counts a write whose thread may not have run since its reply.
// A write to a file that hasPages also waits for READs before its reply, and a reply that overtook it would zero data.
func (s *Model) MayHaveUnappliedWriteLocked(hasPages bool) bool {
	maxAge := ReplyApplyTime
	if hasPages {
		maxAge = maxReplyApplyTime
	}
	return s.LastWriter.Load() != 0 && monotime.Now()-s.lastWriteTime < maxAge
}

func (s *Model) markUnknown() {
	s.resetCount++
	s.minimum, s.maximum = 0, math.MaxUint64
	s.tail.announceSize(math.MaxUint64)
}

// RecordResize records a reply from which the kernel may derive a new size. writeEnd
// is where a write ended. Zero means that the size is unknown.
func (s *Model) RecordResize(writeEnd uint64) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	s.nodes.MarkChangedLocked(s.node)
	s.node.Attributes = protocol.Attributes{}
	if writeEnd == 0 {
		s.markUnknown()
		s.confirmedAt, s.maxWriteEnd = s.nodes.GetClock(), 0
		return
	}
	s.tail.announceSize(writeEnd)
	if s.lastWriteAt <= s.observedAt {
		s.maxWriteEnd = 0
	}
	s.maxWriteEnd, s.lastWriteAt, s.lastWriteTime = max(s.maxWriteEnd, writeEnd), s.nodes.GetClock(), monotime.Now()
	s.maximum = max(s.maximum, writeEnd)
	if s.pendingTruncationCount == 0 {
		s.minimum = max(s.minimum, writeEnd)
	}
}

// RecordDataChange records a change that leaves i_size as it is.
func (s *Model) RecordDataChange() {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	s.nodes.MarkChangedLocked(s.node)
	s.node.Attributes = protocol.Attributes{}
}

// RecordWithheldSize records that the kernel does not get a size which the table may already have recorded.
func (s *Model) RecordWithheldSize() {
	s.RecordResize(0)
	s.nodes.Lock()
	defer s.nodes.Unlock()
	s.appendOffsets.includeSize(0)
}

// RecordPendingTruncation records an open with O_TRUNC. The kernel zeroes its size once more at
// the end of that system call (handle_truncate), even after another thread's write.
func (s *Model) RecordPendingTruncation(opened *inode.Handle, reset *Reset) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	opened.HasPendingTruncation.Store(true)
	s.pendingTruncationCount++
	s.resetCount++
	s.minimum, s.maximum = 0, 0
	s.appendOffsets.addTruncatingOpen(truncatingOpen{opened, reset}, s.nodes.AdvanceClockLocked())
}

// EndPendingTruncation records a use of a handle, which shows that its open has returned.
func (s *Model) EndPendingTruncation(used *inode.Handle) {
	if wasPending := used.HasPendingTruncation.Swap(false); wasPending {
		s.nodes.Lock()
		defer s.nodes.Unlock()
		s.pendingTruncationCount--
	}
}

// IsKnown reports whether the kernel can have only one size.
func (s *Model) IsKnown() bool {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	return s.minimum == s.maximum
}

// EstimateReadSize returns how many bytes request gets, by the largest size that the kernel may have.
func (s *Model) EstimateReadSize(request *protocol.Request) uint64 {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	return min(request.Length, s.maximum-min(s.maximum, request.Offset))
}

// PrepareRaise records that a notification will raise i_size to size, and reports whether that may change it.
func (s *Model) PrepareRaise(size uint64) (mayRaise bool) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	mayRaise = size > s.minimum || s.MayHaveUnappliedWriteLocked(true)
	s.maximum = max(s.maximum, size)
	return mayRaise
}

// ClassifyLookup reports whether the kernel must discard the attributes of a registered lookup, which could
// resize an open file with pages, and whether it may discard them without missing a change of permissions.
func (s *Model) ClassifyLookup() (mustDiscard, mayDiscard bool) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	// Without an upper bound every lookup would be discarded, and link(2) would never see a new owner.
	mayResize := (s.minimum != s.maximum || s.MayHaveUnappliedWriteLocked(!s.hasPermissionChange)) && (s.maximum != math.MaxUint64 || !s.hasPermissionChange)
	return mayResize && s.hasPages && len(s.node.Handles) > 0, s.hasPages && !s.hasPermissionChange
}
