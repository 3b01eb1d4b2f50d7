package protocol

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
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
	// StatusProgress answers no call, and has tag zero. The server is reading the
	// client's requests, and the volume last made progress when Clock showed Offset.
	// Count is the total time, in nanoseconds, for which the server has been overloaded.
	StatusProgress
	// StatusWaiting precedes the reply to a call that waits for another client, and frees
	// its slot. A mutation will not be executed under this sequence number. Count is zero or CreditedWait.
	StatusWaiting
	// StatusRecalling is StatusExecuted for a mutation that may return only after an OpAwaitRecalls.
	StatusRecalling
	// StatusUnauthentic: a node or handle of the request was not issued to this host in the volume's
	// current history, as after a restore. Errno is ESTALE, but the file may well exist; since version 2.
	StatusUnauthentic
	// StatusDeclined: a cache does not answer the call, and the mount cancels it and asks the primary.
	// Errno is ENOTCONN if the attachment is unknown or has ended, and zero otherwise.
	StatusDeclined
)

// CreditedWait is the Count of a StatusWaiting whose wait the server ends without the other
// client. While the server makes progress, such a wait does not count toward the call's timeout.
const CreditedWait = 1

// Deferral describes a change that was acknowledged before its flush.
type Deferral struct {
	Position uint64    // it is durable once Reply.Position is beyond this
	Time     Timestamp // the mtime that it set
	Number   uint64    // consecutive among the file's changes; zero unless the request has IsNumbered
}

// codeDeferral extends what version 1 has as an optional part.
func (r *Reply) codeDeferral(c *codec.Codec) {
	const absent, unnumbered, numbered = 0, 1, 2
	var kind uint8
	if r.Deferral != nil && r.Deferral.Number != 0 {
		kind = numbered
	} else if r.Deferral != nil {
		kind = unnumbered
	}
	codec.Unsigned(c, &kind)
	if kind == absent {
		return
	}
	if c.IsDecoding() {
		r.Deferral = new(Deferral)
	}
	codec.Unsigned(c, &r.Deferral.Position)
	r.Deferral.Time.Code(c)
	if kind == numbered {
		codec.Unsigned(c, &r.Deferral.Number)
	}
}

// Reply is the result of one call or, if Tag is zero, carries a Recall or StatusProgress.
type Reply struct {
	Tag   uint64
	Clock time.Duration // the server's clock
	// Position and Seal update the connection's Witness.
	Position, Seal uint64
	// AllowsSecondary: the client may open a secondary connection or, on one, keep it; since version 2.
	AllowsSecondary bool
	// RecallCount, on a secondary connection or from a cache, is the recalls on the main connection that precede this reply.
	RecallCount uint64
	// Caches is only for a main connection with FeatureCaches. Any frame may have it, also one with tag zero and nothing else.
	Caches *CacheList
	// IsPopular, from a cache: the file of this open or read is so much in demand that one cache's link might
	// not carry its chunks. The mount then reads it from its own caches, so that every cache keeps it.
	IsPopular bool
	// Timing is only for a request with IsTimed.
	Timing *Timing

	Status Status
	Errno  unix.Errno
	// Entries has one element for each component of Target.Path that was
	// found, after a failure too. An empty path yields the base's entry. After a
	// mutation that returns Entries, the last is the new or changed file.
	Entries []Entry
	// FollowedTargets is only for a request with SetSymlinkLimit; see symlink.go.
	FollowedTargets [][]byte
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

	buffer          *[maxPooledSize]byte // see Allocate
	isRetransmitted bool
}

// MarkRetransmitted notes, on the client, that the request was sent more than once.
func (r *Reply) MarkRetransmitted() { r.isRetransmitted = true }

// IsRetransmitted reports whether Entries may be those of an earlier execution.
func (r *Reply) IsRetransmitted() bool { return r.isRetransmitted }

// GetLastEntry returns the last element of Entries, which must not be empty.
func (r *Reply) GetLastEntry() *Entry { return &r.Entries[len(r.Entries)-1] }

// Code implements codec.Message.
func (r *Reply) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.Tag)
	codec.Signed(c, &r.Clock)
	codec.Unsigned(c, &r.Position)
	codec.Unsigned(c, &r.Seal)
	r.codeStatus(c)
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
	r.codeDeferral(c)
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

// codeStatus has AllowsSecondary, IsPopular and the presence of FollowedTargets, RecallCount, Caches and Timing as flags, which leaves every other reply as in version 1.
func (r *Reply) codeStatus(c *codec.Codec) {
	const cachesFlag, recallCountFlag, secondaryFlag, popularFlag, targetsFlag, timingFlag uint32 = 1 << 4, 1 << 5, 1 << 6, 1 << 7, 1 << 8, 1 << 9
	status := uint32(r.Status) | selectFlag(r.Caches != nil, cachesFlag) | selectFlag(r.RecallCount != 0, recallCountFlag) |
		selectFlag(r.AllowsSecondary, secondaryFlag) | selectFlag(r.IsPopular, popularFlag) | selectFlag(len(r.FollowedTargets) > 0, targetsFlag) |
		selectFlag(r.Timing != nil, timingFlag)
	coded := status
	if codec.Unsigned(c, &coded); coded != status {
		r.Status, r.AllowsSecondary, r.IsPopular = Status(coded%cachesFlag), coded&secondaryFlag != 0, coded&popularFlag != 0
	}
	if coded&targetsFlag != 0 {
		for index := range codec.List(c, &r.FollowedTargets, MaxFollowCount) {
			c.Bytes(&r.FollowedTargets[index], MaxPathSize)
		}
	}
	if coded&recallCountFlag != 0 {
		codec.Unsigned(c, &r.RecallCount)
	}
	if coded&cachesFlag != 0 {
		if c.IsDecoding() {
			r.Caches = new(CacheList)
		}
		r.Caches.Code(c)
	}
	if coded&timingFlag != 0 {
		if c.IsDecoding() {
			r.Timing = new(Timing)
		}
		r.Timing.Code(c)
	}
}

// selectFlag returns flag if isSet, and otherwise zero.
func selectFlag[T ~uint8 | ~uint32](isSet bool, flag T) T {
	if isSet {
		return flag
	}
	return 0
}

// GetError returns Errno as an error, or nil if it is zero.
func (r *Reply) GetError() error {
	if r.Errno != 0 {
		return r.Errno
	}
	return nil
}
