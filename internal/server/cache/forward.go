package cache

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// forwardCall has the primary execute c. That first takes back any holds that a validation has granted to it.
func (w *worker) forwardCall(c *call) {
	v := c.getVolume()
	c.answer.reset()
	v.forwardCount.Add(1)
	w.request.Kind, w.request.Forward = cachewire.KindForward, cachewire.Forward{Client: c.attachment.clientID, Call: c.request}
	stream := v.startRequest(&w.request, c.request.Op == protocol.OpRead || c.request.Op == protocol.OpReadDirectory, c)
	if stream == nil {
		c.abort(&w.replier)
		return
	}
	w.addUnflushed(stream)
}

// complete implements pendingRequest, for a forwarded call.
func (c *call) complete(w *worker, response *cachewire.Response, frame []byte) {
	if c.outdatesEntry { // without a validation, the next reads would be forwarded too
		c.getVolume().requestValidation()
	}
	w.computeFollowers(c.herd)
	switch {
	case response.Forward.IsDeclined:
		w.declineCall(c, 0)
	case len(frame) < minBulkSize:
		w.sendReply(c, &response.Forward.Reply)
	default:
		owned := new(cachewire.Response)
		c.forwardedReply = &owned.Forward.Reply
		buffer := c.forwardedReply.Allocate(len(frame))
		copy(buffer, frame)
		_ = codec.Decode(buffer, owned) // it is well-formed
		w.queueBulkReply(c)
	}
}

// abort implements pendingRequest.
func (c *call) abort(r *replier) {
	for _, follower := range c.herd.takeFollowers() {
		follower.abort(r)
	}
	r.declineCall(c, unix.ENOTCONN)
}
