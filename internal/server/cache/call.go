package cache

import (
	"sync"
	"time"

	"nelmark.example/nelfs/internal/server/cache/store"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// call is one request of a mount, from its arrival until its reply.
type call struct {
	connection *mountConnection
	attachment *attachment
	arrival    time.Duration // by metrics.ReadClock
	frame      []byte
	request    protocol.Request // borrows from frame and handle
	handle     protocol.Handle
	// These count what it has waited for.
	fillCount, leaderWaitCount int
	mayFillData                bool  // in its latest computation
	herd                       *herd // that it leads, or nil

	answer answer
	// These are from the validation.
	recallCount, dataVersion uint64
	// forwardedReply is set while a large reply of the primary is in the connection's bulk queue.
	forwardedReply *protocol.Reply
	// outdatesEntry: the primary's execution of the call will invalidate an entry, by updating an atime.
	outdatesEntry bool
}

// answer is a computed reply, as the entries that it consists of and depends on.
type answer struct {
	account *store.Entry[store.Account] // nil if the call is squashed
	uid     uint32                      // that the call claims
	opener  protocol.Credentials        // whom the call runs as; may borrow from groups
	groups  []uint32

	names    []*store.Entry[store.Name]
	inodes   []*store.Entry[store.Inode] // the base, and then each component that was found
	symlinks protocol.SymlinkExpander
	blobs    []*store.Blob // pinned: the listing, or the blocks of the data

	outcome   outcome
	holds     protocol.HoldSet
	size      int // of the data or listing
	isPopular bool
}

// outcome is how the walk of a call has ended.
type outcome uint8

const (
	outcomeFound   outcome = iota // at the target
	outcomeAbsent                 // at a directory that lacks the next name
	outcomeSymlink                // at a symlink that the mount follows
)

func (a *answer) getLastInode() *store.Inode { return &a.inodes[len(a.inodes)-1].Value }

// isCurrent reports whether no change that the store has applied affects the answer.
func (a *answer) isCurrent() bool {
	for _, name := range a.names {
		if !name.IsValid() {
			return false
		}
	}
	for _, inode := range a.inodes {
		if !inode.IsValid() {
			return false
		}
	}
	return a.outcome != outcomeFound || a.getLastInode().HasCurrentContents()
}

func (a *answer) reset() {
	for _, blob := range a.blobs {
		blob.Unpin()
	}
	clear(a.names)
	clear(a.inodes)
	clear(a.blobs)
	*a = answer{groups: a.groups[:0], names: a.names[:0], inodes: a.inodes[:0], symlinks: a.symlinks, blobs: a.blobs[:0]}
}

var calls = sync.Pool{New: func() any { return new(call) }}

// newCall returns an empty call, which the caller must free or pass on.
func (m *mountConnection) newCall() *call {
	c, _ := calls.Get().(*call)
	c.connection, c.arrival = m, metrics.ReadClock()
	m.callCount.Add(1)
	return c
}

// decodeFrame sets the request from a copy of frame.
func (c *call) decodeFrame(decoder *codec.Codec, frame []byte) error {
	c.frame = append(c.frame[:0], frame...)
	c.handle = protocol.Handle{Opener: protocol.Credentials{Groups: c.handle.Opener.Groups[:0]}}
	c.request = protocol.Request{Caller: protocol.Credentials{Groups: c.request.Caller.Groups[:0]}, Handle: &c.handle}
	return decoder.DecodeBorrowed(c.frame, &c.request)
}

// free ends all use of c.
func (c *call) free() {
	c.connection.callCount.Add(-1)
	c.answer.reset()
	c.connection, c.attachment, c.fillCount, c.forwardedReply, c.outdatesEntry = nil, nil, 0, nil, false
	c.leaderWaitCount, c.herd = 0, nil
	if len(c.frame) <= maxCallSize {
		calls.Put(c)
	}
}

func (c *call) getVolume() *volume { return c.attachment.volume }
