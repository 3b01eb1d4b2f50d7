package client

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// callFrom makes one request of a call whose timeout counts from start. While it
// waits for another client, it has neither a slot nor a read token.
func (c *Client) callFrom(request *protocol.Request, writer *Writer, start expiry.Start) (*protocol.Reply, error) {
	if err := c.announcePages(request, start); err != nil {
		return nil, err
	}
	for {
		pending := &call{request: *request, writer: writer, done: make(chan struct{})}
		reply, err := c.transmitCall(pending, start)
		if err == nil || errors.Is(err, unix.ECONNRESET) {
			start = c.resumeCredit(pending, start)
		}
		switch {
		case errors.Is(err, unix.ECONNRESET): // it was detached, so it has not been executed
		case err != nil:
			c.recallFailedCall(pending, nil)
			return nil, err
		case reply.Status == protocol.StatusLate:
			resumed := *request
			resumed.IsResumed = true
			resumed.WaitTime += time.Since(pending.detachedAt)
			request = &resumed
		case reply.Status == protocol.StatusRecalling:
			completed, err := c.awaitRecalls(&pending.request, reply, start)
			if err != nil || completed.Errno != 0 {
				c.recallFailedCall(pending, reply)
			}
			return completed, err
		case c.mustRepeatAfterTimeout(request, reply):
			if err := c.waitToRepeat(request, reply, start); err != nil {
				return nil, err
			}
		case request.Op == protocol.OpRead && request.Flags&protocol.FlagPageCache != 0 && reply.Errno == 0:
			if err := c.checkProgramVersion(request, start); err != nil {
				return nil, err
			}
			return reply, nil
		default:
			if reply.Errno == unix.ETIMEDOUT {
				c.recallFailedCall(pending, reply)
			}
			return reply, nil
		}
	}
}

// detachLocked handles StatusWaiting. The server never executes a detached
// mutation under its sequence number, so the call is not retransmitted.
func (c *Client) detachLocked(pending *call, notice *protocol.Reply) {
	if pending != nil && !pending.isBound {
		pending.ticket.Release()
		pending.isBound, pending.detachedAt = true, time.Now()
		if pending.timeout == nil {
			return
		}
		pending.timeout.IsDetached = true
		if notice.Count != protocol.CreditedWait { // the server's progress does not shorten a wait for another client
			pending.timeout.SuspendCreditLocked()
		}
	}
}

// resumeCredit returns the start for the request that follows finished.
func (c *Client) resumeCredit(finished *call, start expiry.Start) expiry.Start {
	if finished.detachedAt.IsZero() || finished.timeout.Start.Progress != nil { // its credit was not suspended
		return start
	}
	return expiry.Start{Time: finished.timeout.Start.Time, Progress: c.timeouts.GetProgress()}
}

// awaitRecalls completes the reply to a mutation that other clients may not see yet.
func (c *Client) awaitRecalls(mutation *protocol.Request, reply *protocol.Reply, start expiry.Start) (*protocol.Reply, error) {
	request := &protocol.Request{Op: protocol.OpAwaitRecalls, Caller: protocol.Credentials{UID: mutation.Caller.UID}, Target: mutation.Target, Offset: mutation.Sequence}
	request.SetWaitingThread(mutation.GetWaitingThread())
	if isRepeated(mutation) {
		request.MarkRepeated()
	}
	end, err := c.callFrom(request, nil, start)
	if err != nil {
		c.Release(reply.GrantedFile, reply.Granted)
		return nil, err
	}
	reply.Status = protocol.StatusExecuted
	if end.Errno != 0 {
		reply.Errno, reply.Handle = end.Errno, nil
	}
	return reply, nil
}
