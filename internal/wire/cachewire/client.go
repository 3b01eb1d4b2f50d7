package cachewire

import (
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// ClientID names a mount's main connection, on all links of one cache. It is not zero, and is never reused.
type ClientID uint64

// Attach asks for the main connection that has these values in its Hello. The cache has authenticated Host.
type Attach struct {
	Host, MountName   string
	Instance, Attempt uint64
}

// Code implements codec.Message.
func (a *Attach) Code(c *codec.Codec) {
	c.String(&a.Host, protocol.MaxPathSize)
	c.String(&a.MountName, protocol.MaxPathSize)
	codec.Unsigned(c, &a.Instance)
	codec.Unsigned(c, &a.Attempt)
}

// Client is an attached main connection. Each Attach gives a new one. It ends with that connection, which
// the primary announces with KindDetach on the link of the Attach, after the Response to that.
type Client struct {
	ID         ClientID // zero if the connection has ended, or has yet to exchange protocol.FeatureCaches
	Session    uint64
	IsRootHost bool   // its root user is not squashed
	HostKey    []byte // for auth.NewSigner
}

// Code implements codec.Message.
func (l *Client) Code(c *codec.Codec) {
	codec.Unsigned(c, &l.ID)
	codec.Unsigned(c, &l.Session)
	c.Bool(&l.IsRootHost)
	c.Bytes(&l.HostKey, protocol.MaxNameSize)
}

// Forward has the primary execute a mount's call, as on a secondary connection. Unlike there, the call renews no lease, and never gives StatusWaiting.
type Forward struct {
	Client ClientID
	Call   protocol.Request // as the mount has sent it
}

// Code implements codec.Message.
func (f *Forward) Code(c *codec.Codec) {
	codec.Unsigned(c, &f.Client)
	f.Call.Code(c)
}

// ForwardResult is for the cache to pass on.
type ForwardResult struct {
	// IsDeclined: the call has no Reply, and the mount must cancel it and use its main connection. It is not
	// IsCacheable, its tag is cancelled, its client has ended, or the primary has too many calls.
	IsDeclined bool
	Reply      protocol.Reply // complete: it is signed, and has the clock, witness and RecallCount
}

// Code implements codec.Message.
func (f *ForwardResult) Code(c *codec.Codec) {
	if c.Bool(&f.IsDeclined); !f.IsDeclined {
		f.Reply.Code(c)
	}
}
