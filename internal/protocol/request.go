package protocol

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/codec"
)

// Request is one call. The comments on the Op constants list the fields that
// each operation uses; the others are zero, and take one byte each.
type Request struct {
	// The client package sets these four.
	Tag      uint64        // pairs the reply with this request; never zero
	Slot     uint32        // mutations: below SlotCount
	Sequence uint64        // mutations: greater than any earlier one in Slot
	Deadline time.Duration // mutations: server clock after which it must not start

	Op    Op
	Flags Flags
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

	OpenFlags, Mode, Umask          uint32
	Device, Offset, Length, StageID uint64
	Change                          *AttributeChange
	Lock                            *Lock
	Holds                           []Hold
	Name                            string
	Data                            []byte
}

// Code implements codec.Message.
func (r *Request) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.Tag)
	codec.Unsigned(c, &r.Slot)
	codec.Unsigned(c, &r.Sequence)
	codec.Signed(c, &r.Deadline)
	codec.Unsigned(c, &r.Op)
	codec.Unsigned(c, &r.Flags)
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
