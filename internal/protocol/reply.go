package protocol

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/codec"
)

// Status says whether the server executed a request.
type Status uint8

// The statuses of a Reply.
const (
	// StatusExecuted: Errno is the result of the call.
	StatusExecuted Status = iota
	// StatusSymlink: the walk of Target stopped at the symlink that ends
	// Entries, whose target is Data. Nothing was executed; Errno is ELOOP.
	StatusSymlink
	// StatusLate: the mutation was not executed, and never will be under this
	// sequence number, because its deadline or its connection had ended.
	StatusLate
)

// Deferral describes a write that was acknowledged before its flush.
type Deferral struct {
	Position uint64    // it is durable once Reply.Position is beyond this
	Time     Timestamp // the mtime that it set
}

// Reply is the result of one call or, if Tag is zero, carries a Recall.
type Reply struct {
	Tag   uint64
	Clock time.Duration // the server's clock
	// Position and Seal update the connection's Witness.
	Position, Seal uint64

	Status Status
	Errno  unix.Errno
	// Entries has one element for each component of Target.Path that was
	// found, after a failure too. An empty path yields the base's entry. After a
	// mutation that returns Entries, the last is the new or changed file.
	Entries []Entry
	// Granted are the holds on GrantedFile that came with this reply: a
	// HoldReference if Entries ends in a file other than a directory or the
	// base, and those that an open or read implies.
	Granted     HoldSet
	GrantedFile FileID

	Handle        *Handle
	Offset, Count uint64
	Deferral      *Deferral
	Usage         *Usage
	Lock          *Lock
	Recall        *Recall
	Listing       []DirectoryEntry // empty at the end of the directory
	Data          []byte

	buffer *[maxPooledSize]byte // see Allocate
}

// GetLastEntry returns the last element of Entries, which must not be empty.
func (r *Reply) GetLastEntry() *Entry { return &r.Entries[len(r.Entries)-1] }

// Code implements codec.Message.
func (r *Reply) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.Tag)
	codec.Signed(c, &r.Clock)
	codec.Unsigned(c, &r.Position)
	codec.Unsigned(c, &r.Seal)
	codec.Unsigned(c, &r.Status)
	codec.Unsigned(c, &r.Errno)
	for index := range codec.List(c, &r.Entries, MaxPathSize/2+1) {
		r.Entries[index].Code(c)
	}
	codec.Unsigned(c, &r.Granted)
	r.GrantedFile.Code(c)
	if codec.Optional(c, &r.Handle) {
		r.Handle.Code(c)
	}
	codec.Unsigned(c, &r.Offset)
	codec.Unsigned(c, &r.Count)
	if codec.Optional(c, &r.Deferral) {
		codec.Unsigned(c, &r.Deferral.Position)
		r.Deferral.Time.Code(c)
	}
	if codec.Optional(c, &r.Usage) {
		r.Usage.Code(c)
	}
	if codec.Optional(c, &r.Lock) {
		r.Lock.Code(c)
	}
	if codec.Optional(c, &r.Recall) {
		r.Recall.Code(c)
	}
	for index := range codec.List(c, &r.Listing, MaxDataSize/24) {
		r.Listing[index].Code(c)
	}
	c.Bytes(&r.Data, MaxDataSize) // last: rpc.Conn.EnqueueReply sends it separately
}

// GetError returns Errno as an error, or nil if it is zero.
func (r *Reply) GetError() error {
	if r.Errno != 0 {
		return r.Errno
	}
	return nil
}
