package client

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// pageLeaseTime is the page lease, less the time that monitorConnection may need to notice its end.
const pageLeaseTime = protocol.PageLease - monitorInterval

// maxLateReplyCount replies that outlive the lease fail a page read, except on a hard mount. They take about CallTimeout or more.
const maxLateReplyCount = int(CallTimeout / pageLeaseTime)

// renewPageLeaseLocked notes that the server has answered a call. now is a time of bootclock.
func (c *connection) renewPageLeaseLocked(answered *call, now time.Time) {
	if now.Sub(c.confirmedAt) > pageLeaseTime {
		c.leaseExpiredAt = now
	}
	if answered.sentAt.After(c.confirmedAt) {
		c.confirmedAt = answered.sentAt
	}
}

// hasOutlivedPageLeaseLocked reports whether the lease expired between a read into the page
// cache and its reply. The server may then have let a write return without waiting for this client.
func (c *connection) hasOutlivedPageLeaseLocked(answered *call, reply *protocol.Reply) bool {
	switch {
	case reply.Granted&protocol.HoldPages == 0:
		return false
	case answered.cached.route != nil: // neither its request nor its reply has renewed the lease
		return c.leaseExpiredAt.After(answered.sentAt) || bootclock.Since(c.confirmedAt) >= pageLeaseTime
	default:
		return c.leaseExpiredAt.Sub(answered.sentAt) > pageLeaseTime
	}
}

// lateRead is the state of a page read whose reply has outlived the page lease.
type lateRead struct {
	length     uint64 // of the caller's request
	replyCount int
	// unconfirmed, unless it is nil, has the data. The request then has no length, and asks only for the page version.
	unconfirmed *protocol.Reply
}

// repeatPageReadLocked reports whether it has sent answered again or failed it, since reply may be stale.
// Otherwise reply has the data of the caller's request.
func (c *Client) repeatPageReadLocked(answered *call, reply *protocol.Reply) bool {
	late, isLate := answered.lateRead, c.connection.hasOutlivedPageLeaseLocked(answered, reply)
	isQuery := late != nil && late.unconfirmed != nil && reply.Granted&protocol.HoldPages != 0 && reply.Errno == 0
	switch {
	case isQuery && reply.Offset != late.unconfirmed.Offset:
		late.unconfirmed, answered.request.Length = nil, late.length
	case isQuery && !isLate:
		reply.Data = late.unconfirmed.Data
		return false
	case !isLate:
		return false
	case late == nil:
		late = &lateRead{length: answered.request.Length}
		answered.lateRead = late
	}
	// Fetching the data again would keep a slow link congested.
	if !isQuery && reply.Errno == 0 && reply.Offset != 0 {
		late.unconfirmed, answered.request.Length = reply, 0
	}
	c.holds.QueueRelease(reply.GrantedFile, protocol.HoldPages, 1) // the kernel gets no page from reply
	if !c.connection.reports.IsOverloaded() {
		late.replyCount++
	}
	if late.replyCount >= maxLateReplyCount && !c.IsHard() {
		c.logger.Error("page read failed, since each reply arrived after the end of the page lease", c.log.DescribeCall(&answered.request),
			"remedy", "map and execute files over a link whose round trip takes less than "+pageLeaseTime.String())
		c.finishLocked(answered, nil, unix.ETIMEDOUT)
		return true
	}
	c.resendLocked(answered)
	if late.replyCount == 2 { // the next attempt then finds the link's queue empty
		c.delayNewCallsLocked()
	}
	return true
}
