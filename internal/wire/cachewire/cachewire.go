// Package cachewire defines the messages between a cache and the primary of one volume. It has no I/O.
// docs/design/caches.md explains the design.
//
// # Links
//
// A cache opens one or more links (ALPN name pki.ProtocolCacheLink, role server), each framed by package rpc. After
// the primary search it sends Hello and gets Welcome. After that it sends Requests and gets Responses. Links with the same host and Hello.Instance
// share their clients, and end with the first. The cache then discards all that it has of the volume, and picks a new Instance.
//
// The primary answers each Request that has an ID, in any order. It executes the validations of one link in order.
// An empty validation is the heartbeat. The cache sends one at least every HeartbeatInterval, on any link.
//
// # A call
//
//  1. The cache attaches the mount's connection, once, as a client.
//  2. It computes the reply from its entries, and requests a Fill for each that it lacks.
//  3. It sends a Validation with one Check for each computed reply.
//  4. The primary looks for foreign changes, checks the accounts and grants the holds. It then reads the
//     change feed, and waits for its lease. The calls take effect at that read of the feed.
//  5. The cache applies the changes. It sends each reply whose Verdict is valid and whose entries have all survived.
//
// At any step the cache may forward the call instead. It forwards every call that would fail, except with the ENOENT of an
// absent name or with StatusSymlink, and every call that needs W_OK or has FlagExecute, FlagExclusive or O_NOATIME.
//
// # Invariants
//
//  1. A reply is validated by a request that was sent after its call had arrived.
//  2. The primary appends a key to the feed before its change executes, lists holders, or is admitted.
//  3. A fill reads the feed's position, then checks that no change of its key is running, and then reads the file.
//  4. A change invalidates the entries of its key that were filled at or before its position, those that are still in
//     flight too. A reply depends on entry objects, not on their keys. Eviction and expiry invalidate an entry.
//  5. A validation grants holds before it reads the feed. So either a mutation sees the hold, or the reply is not sent.
//  6. A restart or failover ends the links. A foreign change or an overflow of the feed gives KeyAll.
//  7. Attributes, IDs, offsets, data versions and page versions are the primary's, verbatim.
//  8. A cache stores the inputs of permission checks, never a verdict.
//
// # Holds
//
// The primary remembers the holds of each call by its slot and tag, as protocol.CacheCall describes. A Forward of the call, or a
// further Check with holds, first takes those back. So the cache may forward a call after its validation.
package cachewire

import (
	"time"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Limits. A decoder refuses anything larger.
const (
	// MaxCheckCount is the number of calls in one Validation.
	MaxCheckCount = 2048
	// MaxChangeCount is the number of changes in one ValidationResult.
	MaxChangeCount = 4096
	// MaxACLSize is XATTR_SIZE_MAX.
	MaxACLSize = 64 << 10
	// MaxPathInodeCount is the number of components that one FillPath reads.
	MaxPathInodeCount = 16
)

// The primary ends the links of a cache that has sent nothing for SilenceTimeout.
const (
	HeartbeatInterval = time.Second
	SilenceTimeout    = 30 * time.Second
)

// Hello is the first frame of a link. The ALPN name has the version.
type Hello struct {
	Volume   string
	Instance uint64 // random; equal in the links that share clients and entries
	// IsFirst: no link with this Instance has been opened. Any other link is refused once that one has ended.
	IsFirst bool
}

// Code implements codec.Message.
func (h *Hello) Code(c *codec.Codec) {
	c.String(&h.Volume, protocol.MaxNameSize)
	codec.Unsigned(c, &h.Instance)
	c.Bool(&h.IsFirst)
}

// Welcome answers a Hello. A server that is not the volume's primary refuses.
type Welcome struct {
	Refusal string          // if not empty, the cause and remedy; the link ends
	Root    protocol.FileID // what a zero Node stands for
	Cursor  uint64          // for the first Validation; that of the link with IsFirst counts
}

// Code implements codec.Message.
func (w *Welcome) Code(c *codec.Codec) {
	c.String(&w.Refusal, protocol.MaxPathSize)
	w.Root.Code(c)
	codec.Unsigned(c, &w.Cursor)
}

// Kind selects the one part of a Request or Response that is sent.
type Kind uint8

// The kinds. A Response has the Kind of its Request.
const (
	KindAttach   Kind = iota + 1 // Request.Attach: Response.Client
	KindDetach                   // Client; no ID. From a cache: it has no further use for the client. From a primary: the main connection has ended
	KindForward                  // Request.Forward: Response.Forward
	KindFill                     // Request.Fill: Response.Fill
	KindValidate                 // Request.Validation: Response.Validation
	KindReport                   // Request.Report; no ID
)

// Request is a frame from a cache.
type Request struct {
	Kind Kind
	ID   uint64 // chosen by the cache, and repeated in the Response

	Attach     Attach
	Client     ClientID
	Forward    Forward
	Fill       Fill
	Validation Validation
	Report     Report
}

// Code implements codec.Message.
func (r *Request) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.Kind)
	codec.Unsigned(c, &r.ID)
	switch r.Kind {
	case KindAttach:
		r.Attach.Code(c)
	case KindDetach:
		codec.Unsigned(c, &r.Client)
	case KindForward:
		r.Forward.Code(c)
	case KindFill:
		r.Fill.Code(c)
	case KindValidate:
		r.Validation.Code(c)
	case KindReport:
		r.Report.Code(c)
	}
}

// Response is a frame from a primary.
type Response struct {
	Kind Kind
	ID   uint64

	Client     Client // only its ID, for KindDetach
	Forward    ForwardResult
	Fill       FillResult
	Validation ValidationResult
}

// Code implements codec.Message.
func (r *Response) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.Kind)
	codec.Unsigned(c, &r.ID)
	switch r.Kind {
	case KindAttach, KindDetach:
		r.Client.Code(c)
	case KindForward:
		r.Forward.Code(c)
	case KindFill:
		r.Fill.Code(c)
	case KindValidate:
		r.Validation.Code(c)
	case KindReport:
	}
}

// Report has a cache's counters for the volume since the Hello of its Instance. It sends one every HeartbeatInterval.
type Report struct {
	HitCount     uint64 // replies that it has computed and sent
	ForwardCount uint64
	FillCount    uint64
	HitSize      uint64 // bytes of Data in the replies of HitCount
	MemorySize   uint64 // of its entries now
}

// Code implements codec.Message.
func (r *Report) Code(c *codec.Codec) {
	for _, field := range [...]*uint64{&r.HitCount, &r.ForwardCount, &r.FillCount, &r.HitSize, &r.MemorySize} {
		codec.Unsigned(c, field)
	}
}
