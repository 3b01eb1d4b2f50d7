package protocol

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
)

// A mount process has at most one connection to each cache server, for all of its volumes. It has no
// Hello or Welcome: the mount sends Requests and the cache sends Replies, in any order. A Tag is unique
// on the connection, and unrelated to the tags of any main connection.
//
// Request.Attachment names the main connection for which a call is made. The mount chooses that number,
// and never uses one again on the same connection.
//
//	OpAttach  Data is the main connection's Hello, with the Witness of its Welcome. The cache answers once it
//	          can serve the attachment. After a failure, Errno is not zero and Data is the cause.
//	OpDetach  The cache forgets the attachment, and need not answer its calls. It has no reply.
//	OpPing    The heartbeat. The cache answers at once, without the primary. Count is the nanoseconds for which
//	          it has waited for a validation by the attachment's primary, or zero.
//	A call    One for which IsCacheable is true. The reply is the primary's, or has StatusDeclined. It never
//	          has StatusWaiting or a Recall.
//
// In every reply, Clock is the cache's own monotonic clock when it queued the frame, and Position and Seal
// are ignored. RecallCount is the main connection's, read after the call was validated or executed.
// In the reply to a ReadPart, Count and Offset are the primary's data version and page version of
// that data, without FlagPageCache too, so that parts from different servers can be compared.

const (
	// MaxCacheCount bounds a CacheList.
	MaxCacheCount = 256
	// CacheSlotCount bounds Request.Slot in a call to a cache. See CacheCall.
	CacheSlotCount = 512
	// MaxAttachmentCount bounds the attachments of one connection to a cache.
	MaxAttachmentCount = 4096
	// CacheChunkSize is the unit in which a file's data is spread over caches. A read goes to the cache of its first byte.
	CacheChunkSize = MaxDataSize
)

// CacheList is the primary's advertisement of the servers that cache its volume. It is empty while the volume
// is not hot. It replaces the previous one, and a new main connection starts with an empty one.
type CacheList struct {
	Servers []string // their names in the cluster map
}

// Code implements codec.Message.
func (l *CacheList) Code(c *codec.Codec) {
	for index := range codec.List(c, &l.Servers, MaxCacheCount) {
		c.String(&l.Servers[index], MaxNameSize)
	}
}

// CacheCall identifies a call that a mount has sent to a cache, by its Slot and Tag. It lets the mount return
// the holds of a reply that it does not get or does not use.
//
// For each main connection and slot, the primary keeps the highest tag that it has seen, and the holds granted with it:
//
//   - A grant for a lower tag, or for a canceled one, is refused.
//   - A further grant for the same tag replaces the first, whose holds are released.
//   - A grant for a higher tag leaves the previous holds to the mount.
//   - A cancellation releases the tag's holds, if it has any, and makes it the highest.
//
// The tags of a slot increase. The mount uses a slot again only once it has accepted the reply, or the
// primary has answered the cancellation. It prefers low slots, so the primary's table can grow on demand.
type CacheCall struct {
	Slot uint32
	Tag  uint64
}

// Code implements codec.Message.
func (call *CacheCall) Code(c *codec.Codec) {
	codec.Unsigned(c, &call.Slot)
	codec.Unsigned(c, &call.Tag)
}

// IsCacheable reports whether a mount may send r to a cache, which declines any other call.
func (r *Request) IsCacheable() bool {
	if r.LockSession != 0 || r.Caller.OwnerCapabilities != 0 {
		return false
	}
	switch r.Op {
	case OpLookup:
		return r.Flags&FlagPageCache == 0
	case OpAccess:
		return r.Mode&unix.W_OK == 0
	case OpReadLink, OpReadDirectory:
		return true
	case OpOpen:
		return r.OpenFlags&(unix.O_ACCMODE|unix.O_NOATIME) == unix.O_RDONLY && r.Flags&FlagExecute == 0
	case OpRead:
		isUnlocked := r.StageID == 0 && r.Mode != BeginLockedRead && r.Mode != EndLockedRead
		isReadOnly := r.Handle != nil && r.Handle.Access&unix.W_OK == 0 && r.GetStorableLength() == 0
		return isUnlocked && isReadOnly && r.Flags&FlagExclusive == 0 // FlagComplete holds for all that a cache keeps
	default:
		return false
	}
}
