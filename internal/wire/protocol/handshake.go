package protocol

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
)

// Witness is a point in a volume's history that a client has seen. A server
// whose log does not contain it is running on an empty or rolled-back disk.
type Witness struct {
	Epoch    uint64 // counts the volume's starts; zero if nothing was seen
	Nonce    uint64 // random for each start
	Position uint64 // durable log position
	Seal     uint64 // authenticates the other fields
}

// Code implements codec.Message.
func (w *Witness) Code(c *codec.Codec) {
	codec.Unsigned(c, &w.Epoch)
	codec.Unsigned(c, &w.Nonce)
	codec.Unsigned(c, &w.Position)
	codec.Unsigned(c, &w.Seal)
}

// MaxSecondaryCount is the number of secondary connections that may join a main one.
const MaxSecondaryCount = 64

// Hello is the first frame from a client. In every version, it starts with Version.
type Hello struct {
	Version   uint32
	Volume    string
	MountName string // a new Instance ends the session of its predecessor with this name
	Instance  uint64 // random for each client process
	Attempt   uint64 // counts the Instance's connections; a later one fences earlier ones
	Witness   Witness
	// HasPages: pages from an earlier connection are still being dropped, or a HoldRead is
	// yet to be reasserted. An OpReassert with FlagPageCache ends that.
	HasPages bool
	// IsSecondary: the connection joins the open one with the same Instance and Attempt.
	IsSecondary bool
	// NamespacePath, if not empty, is the path that the volume had when it was mounted.
	NamespacePath string

	// AcceptNumber is not sent: the server numbers connections as it accepts
	// them, so a dead instance's precede those of its successor.
	AcceptNumber uint64
}

// Code implements codec.Message.
func (h *Hello) Code(c *codec.Codec) {
	codec.Unsigned(c, &h.Version)
	c.String(&h.Volume, MaxNameSize)
	c.String(&h.MountName, MaxPathSize)
	codec.Unsigned(c, &h.Instance)
	codec.Unsigned(c, &h.Attempt)
	h.Witness.Code(c)
	c.Bool(&h.HasPages)
	c.Bool(&h.IsSecondary)
	c.String(&h.NamespacePath, MaxPathSize)
}

// ReplayState says what a client must do with the writes that a restart lost.
type ReplayState uint8

// The replay states.
const (
	ReplayUnnecessary ReplayState = iota // the server has them
	ReplayRequired                       // send each as an OpReplay, and then FlagComplete, before any other call
	ReplayForfeited                      // the server has stopped waiting for them
)

// MaxRetainedSize bounds the bytes that a client may have to replay.
const MaxRetainedSize = 32 << 20

// ErrPartialReplay answers the last OpReplay if exactly the writes whose OpReplay
// failed are lost, and the others are durable. After any other error, all may be lost.
const ErrPartialReplay = unix.ECANCELED

// Welcome is the first frame from a server. In every version, it starts with Refusal.
type Welcome struct {
	Refusal string // if not empty, the cause and remedy; the connection ends
	// Session identifies the reply table. If it differs from the previous
	// connection's, that session has ended and its mutations must not be resent.
	Session uint64
	Lease   time.Duration
	Clock   time.Duration // the server's clock, meaningful on this connection only
	Witness Witness
	// LostPosition is zero if the epoch of Hello.Witness is still running. Otherwise that
	// epoch's deferred writes before it are durable, and those from it on may be lost.
	LostPosition uint64
	Replay       ReplayState
}

// Code implements codec.Message.
func (w *Welcome) Code(c *codec.Codec) {
	c.String(&w.Refusal, MaxPathSize)
	codec.Unsigned(c, &w.Session)
	codec.Signed(c, &w.Lease)
	codec.Signed(c, &w.Clock)
	w.Witness.Code(c)
	codec.Unsigned(c, &w.LostPosition)
	codec.Unsigned(c, &w.Replay)
}
