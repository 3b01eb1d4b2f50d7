package client

import (
	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// pageLeaseTime is the page lease, less the time that monitorConnection may need to notice its end.
const pageLeaseTime = protocol.PageLease - monitorInterval

// renewPageLeaseLocked notes that the server has answered a call.
func (c *connection) renewPageLeaseLocked(answered *call) {
	if now := bootclock.Now(); now.Sub(c.confirmedAt) > pageLeaseTime {
		c.leaseExpiredAt = now
	}
	if answered.sentAt.After(c.confirmedAt) {
		c.confirmedAt = answered.sentAt
	}
}

// hasOutlivedPageLeaseLocked reports whether the lease expired between a read into the page
// cache and its reply. The server may then have let a write return without waiting for this client.
func (c *connection) hasOutlivedPageLeaseLocked(answered *call, reply *protocol.Reply) bool {
	return reply.Granted&protocol.HoldPages != 0 && c.leaseExpiredAt.Sub(answered.sentAt) > pageLeaseTime
}

// resendReadLocked discards the reply to a read, and repeats it.
func (c *Client) resendReadLocked(pending *call) {
	delete(c.calls, pending.request.Tag)
	c.registerLocked(pending)
	c.connection.enqueueLocked(pending)
	go c.connection.stream.Flush()
}
