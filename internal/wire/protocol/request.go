package protocol

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/bufferpool"
	"nelmark.example/nelfs/internal/wire/codec"
)

// Request is one call. The comments on the Op constants list the fields that
// each operation uses; the others are zero, and take one byte each.
type Request struct {
	// The client package sets these four.
	Tag      uint64        // pairs the reply with this request; never zero
	Slot     uint32        // mutations: below SlotCount; calls to a cache: below CacheSlotCount
	Sequence uint64        // mutations: greater than any earlier one in Slot
	Deadline time.Duration // mutations: server clock after which it must not start
	// IsResumed: the mutation repeats one that got StatusWaiting, and has waited for WaitTime.
	IsResumed bool
	WaitTime  time.Duration
	// Attachment is not zero in a request to a cache, and zero in any other.
	Attachment uint32
	// CanceledCalls are only for an OpRelease or OpPing to a server with FeatureCaches.
	CanceledCalls []CacheCall

	Op    Op
	Flags Flags
	// NeedsNoReference: the sender of an OpLookup would release its HoldReference at once. A server may still grant it.
	NeedsNoReference bool
	// IsTimed asks a server with FeatureTiming for Reply.Timing.
	IsTimed bool
	// IsAtEnd: an OpWrite gives EOPNOTSUPP and has no effect unless Offset is the file's size.
	IsAtEnd bool
	// IsNumbered: the client replays by Deferral.Number, which shows a gap, and not by the offset.
	IsNumbered bool
	// Replayed describes an OpReplay with IsNumbered.
	Replayed *ReplayedChange
	// Caller is the calling process. A call with a Handle runs as the handle's
	// opener and needs no Groups, except that a caller who is not root never
	// writes with the privilege of an opener who was.
	Caller      Credentials
	Target      Location
	Destination *Location
	Handle      *Handle
	// LockSession, if not zero, is the session in which Handle took a lock.
	// The call gives EIO in any other session, since that lock was lost.
	LockSession uint64
	// PageSession, if not zero, is the session that owned the pages of a writeback. If that
	// has ended, the call gives EIO unless no other session has used the file's data since.
	PageSession uint64
	// ExpectedEntries describe the names in Target and Destination, in that order. A call
	// that creates, removes or renames one gives ESTALE and has no effect if it differs.
	ExpectedEntries []ExpectedEntry

	OpenFlags, Mode, Umask          uint32
	Device, Offset, Length, StageID uint64
	Change                          *AttributeChange
	Lock                            *Lock
	Holds                           []Hold
	Name                            string
	Data                            []byte

	// These are not sent.
	waitingThread uint32
	isRepeated    bool
	isOverdue     bool
	buffer        *bufferpool.Buffer // see RequestBuffer
}

// SetWaitingThread names the only thread that needs the reply. The request's timeout then counts from the start
// of that thread's system call. If the thread is killed, the client stops waiting as soon as the outcome is fixed.
func (r *Request) SetWaitingThread(id uint32) { r.waitingThread = id }

// GetWaitingThread returns zero for a request that is tied to no thread.
func (r *Request) GetWaitingThread() uint32 { return r.waitingThread }

// MarkRepeated says that the sender repeats the request after a timeout, so it has one on a hard mount too.
func (r *Request) MarkRepeated() { r.waitingThread, r.isRepeated = 0, true }

// IsRepeated reports whether MarkRepeated has been called.
func (r *Request) IsRepeated() bool { return r.isRepeated }

// MarkOverdue says that threads which have no time left may be waiting for the reply, so the request does not wait in an outage.
func (r *Request) MarkOverdue() { r.isOverdue = true }

// IsOverdue reports whether MarkOverdue has been called.
func (r *Request) IsOverdue() bool { return r.isOverdue }

// SetStorableLength says that an OpRead with FlagPageCache is for length bytes of pages to which a program may store. It
// then gives ENOSPC unless the server can reserve space for the holes that it reads, or for those in length bytes if
// Length is zero. The value travels in Device, which a server of 06d6d31 ignores in a read.
func (r *Request) SetStorableLength(length uint64) { r.Device = length }

// GetStorableLength returns zero if the read must not fail for lack of space.
func (r *Request) GetStorableLength() uint64 { return r.Device }

// ExpectedEntry is the directory that has a name, and the file of that name. A zero ID matches any, and no file too.
type ExpectedEntry struct{ Parent, Child FileID }

// maxExpectedEntryCount is for the two names of a rename.
const maxExpectedEntryCount = 2

// ReplayedChange is the operation of a deferred change, and its Deferral's fields.
type ReplayedChange struct {
	Op     Op
	Number uint64
	Time   Timestamp
}

// requestPrefix codes a Request as far as its Op, in at most MaxPrefixSize bytes.
type requestPrefix Request

// MaxPrefixSize bytes of an encoded Request include its Op.
const MaxPrefixSize = 40

// Code implements codec.Message.
func (r *requestPrefix) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.Tag)
	codec.Unsigned(c, &r.Slot)
	codec.Unsigned(c, &r.Sequence)
	codec.Signed(c, &r.Deadline)
	codec.Unsigned(c, &r.Op)
}

// Code implements codec.Message.
func (r *Request) Code(c *codec.Codec) {
	(*requestPrefix)(r).Code(c)
	r.codeFlags(c)
	if r.IsResumed {
		codec.Signed(c, &r.WaitTime)
	}
	if r.IsNumbered && codec.Optional(c, &r.Replayed) {
		codec.Unsigned(c, &r.Replayed.Op)
		codec.Unsigned(c, &r.Replayed.Number)
		r.Replayed.Time.Code(c)
	}
	r.Caller.Code(c)
	r.Target.Code(c)
	if codec.Optional(c, &r.Destination) {
		r.Destination.Code(c)
	}
	if codec.Optional(c, &r.Handle) {
		r.Handle.Code(c)
	}
	for _, field := range [...]*uint32{&r.OpenFlags, &r.Mode, &r.Umask} {
		codec.Unsigned(c, field)
	}
	for _, field := range [...]*uint64{&r.LockSession, &r.Device, &r.Offset, &r.Length, &r.StageID} {
		codec.Unsigned(c, field)
	}
	if codec.Optional(c, &r.Change) {
		r.Change.Code(c)
	}
	if codec.Optional(c, &r.Lock) {
		r.Lock.Code(c)
	}
	for index := range codec.List(c, &r.Holds, MaxHoldsPerCall) {
		r.Holds[index].Code(c)
	}
	c.String(&r.Name, MaxNameSize)
	c.Bytes(&r.Data, MaxDataSize)
}

// codeFlags has the Boolean fields, and the presence of the optional ones, as further flags, which leaves every
// other request as in version 1. A server ignores a flag that it does not know, unless a field follows.
func (r *Request) codeFlags(c *codec.Codec) {
	const (
		resumedFlag uint32 = 1 << (8 + iota)
		atEndFlag
		numberedFlag
		pageSessionFlag
		expectedFlag // the last that release 06d6d31 knows; it refuses any above the sixteenth bit
		attachmentFlag
		noReferenceFlag
		canceledFlag
		timedFlag
	)
	flags := uint32(r.Flags) | selectFlag(r.IsResumed, resumedFlag) | selectFlag(r.IsAtEnd, atEndFlag) | selectFlag(r.IsNumbered, numberedFlag) |
		selectFlag(r.PageSession != 0, pageSessionFlag) | selectFlag(len(r.ExpectedEntries) > 0, expectedFlag) |
		selectFlag(r.Attachment != 0, attachmentFlag) | selectFlag(r.NeedsNoReference, noReferenceFlag) | selectFlag(len(r.CanceledCalls) > 0, canceledFlag) |
		selectFlag(r.IsTimed, timedFlag)
	coded := flags
	if codec.Unsigned(c, &coded); coded != flags {
		r.Flags, r.IsResumed, r.IsAtEnd = Flags(coded), coded&resumedFlag != 0, coded&atEndFlag != 0
		r.IsNumbered, r.NeedsNoReference, r.IsTimed = coded&numberedFlag != 0, coded&noReferenceFlag != 0, coded&timedFlag != 0
	}
	if coded&attachmentFlag != 0 {
		codec.Unsigned(c, &r.Attachment)
	}
	if coded&canceledFlag != 0 {
		for index := range codec.List(c, &r.CanceledCalls, CacheSlotCount) {
			r.CanceledCalls[index].Code(c)
		}
	}
	if coded&pageSessionFlag != 0 {
		codec.Unsigned(c, &r.PageSession)
	}
	if coded&expectedFlag != 0 {
		for index := range codec.List(c, &r.ExpectedEntries, maxExpectedEntryCount) {
			r.ExpectedEntries[index].Parent.Code(c)
			r.ExpectedEntries[index].Child.Code(c)
		}
	}
}

// EstimateSize returns an upper bound for the encoded request.
func (r *Request) EstimateSize() int {
	const fixedSize = 384
	size := fixedSize + len(r.Data) + len(r.Name) + len(r.Target.Path) + 4*len(r.Caller.Groups) +
		int(unsafe.Sizeof(Hold{}))*len(r.Holds) + int(unsafe.Sizeof(CacheCall{}))*len(r.CanceledCalls)
	if r.Destination != nil {
		size += len(r.Destination.Path)
	}
	if r.Handle != nil {
		size += 4 * len(r.Handle.Opener.Groups)
	}
	return size
}

// CheckLimits returns the error for a request that the server's decoder would
// refuse by ending the connection, or zero.
func (r *Request) CheckLimits() unix.Errno {
	switch {
	case len(r.Target.Path) > MaxPathSize, r.Destination != nil && len(r.Destination.Path) > MaxPathSize:
		return unix.ENAMETOOLONG
	case len(r.Name) > MaxNameSize:
		return unix.ERANGE
	case len(r.Data) > MaxDataSize, len(r.Holds) > MaxHoldsPerCall, len(r.Caller.Groups) > MaxGroupCount,
		r.Handle != nil && len(r.Handle.Opener.Groups) > MaxGroupCount:
		return unix.E2BIG
	}
	return 0
}
