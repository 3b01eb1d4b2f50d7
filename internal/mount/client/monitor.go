package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Monitor counts the calls of several Clients together. The zero value is ready.
type Monitor struct {
	metrics.Monitor[*Client]
	// FailureCount is the calls that got no result from their server.
	FailureCount atomic.Uint64
	clients      sync.Map // the keys are the open Clients
}

// PathFinder is a Kernel that knows the local paths of the files in use.
// FindPath runs under the Client's lock, so it must not block or use the Client.
type PathFinder interface {
	FindPath(file protocol.FileID) (path string, isKnown bool)
}

// diagnostics is what log lines say about a Client. Client.mu guards it.
type diagnostics struct {
	server         string // address of the latest dial that named one
	dialError      error  // of the latest dial
	nextRefusalLog time.Time
	nextWaitLog    time.Time
	refusalCount   int                 // since the last line about a refusal
	abandoned      map[*call]slog.Attr // descriptions, since the kernel may forget a path before its call is settled
}

func (c *Client) startMonitoring() {
	c.diagnostics.abandoned = map[*call]slog.Attr{}
	dial := c.options.Dial
	c.options.Dial = func(ctx context.Context) (net.Conn, error) {
		socket, err := dial(ctx)
		if rpc.IsSecondaryDial(ctx) {
			return socket, err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.diagnostics.dialError = err; err == nil {
			c.diagnostics.server = fmt.Sprint(socket.RemoteAddr())
		} else if cause, ok := errors.AsType[*net.OpError](err); ok && cause.Addr != nil {
			c.diagnostics.server = cause.Addr.String()
		}
		return socket, err
	}
	if monitor := c.options.Monitor; monitor != nil {
		monitor.clients.Store(c, nil)
		context.AfterFunc(c.ctx, func() { monitor.clients.Delete(c) })
	}
}

// recordCall counts a call that began when metrics.ReadClock returned start. The caller does not hold c.mu.
func (c *Client) recordCall(request *protocol.Request, reply *protocol.Reply, err error, start time.Duration) {
	monitor := c.options.Monitor
	if monitor == nil {
		return
	}
	if err != nil {
		monitor.FailureCount.Add(1)
		errno, _ := errors.AsType[unix.Errno](err)
		reply = &protocol.Reply{Errno: errno}
	}
	monitor.Record(c, request, reply, start)
}

// logRefusal logs, at most once a second, a call that an outage failed without sending it.
func (c *Client) logRefusal(request *protocol.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	state := &c.diagnostics
	if state.refusalCount++; time.Now().After(state.nextRefusalLog) {
		c.logger.Error("call failed at once, since it has no time left and an earlier one is still unanswered", c.describeCallLocked(request),
			"outcome", "not applied", "failed_call_count", state.refusalCount)
		state.nextRefusalLog, state.refusalCount = time.Now().Add(time.Second), 0
	}
}

// logHardWaitLocked logs, at most once a minute, a call that only a hard mount keeps waiting.
func (c *Client) logHardWaitLocked(request *protocol.Request, waitTime time.Duration) {
	if now := time.Now(); now.After(c.diagnostics.nextWaitLog) {
		c.diagnostics.nextWaitLog = now.Add(time.Minute)
		c.logger.Warn("call is still waiting, since the mount is hard", c.describeCallLocked(request), "wait_time", waitTime.Round(time.Second),
			"is_connected", c.connection != nil, "remedy", "run `nelfs doctor` on this host, and `nelfs status`; to fail the waiting calls, remount with -o remount,soft")
	}
}

// logUnexecuted logs a call that timed out, and that the server never executes.
func (c *Client) logUnexecuted(request *protocol.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.logUnexecutedLocked(request)
}

func (c *Client) logUnexecutedLocked(request *protocol.Request) {
	c.logger.Error("call timed out before the server executed it", c.describeCallLocked(request), "outcome", "not applied", c.explainTimeoutLocked())
}

// logAbandonedLocked logs a call whose caller has given up, and whose outcome is still open.
func (c *Client) logAbandonedLocked(pending *call) {
	description := c.describeCallLocked(&pending.request)
	c.diagnostics.abandoned[pending] = description
	c.logger.Error("call timed out", description, c.explainTimeoutLocked())
}

// logOutcomeLocked logs what became of an abandoned mutation.
func (c *Client) logOutcomeLocked(pending *call) {
	description, isKnown := c.diagnostics.abandoned[pending]
	if !isKnown { // it timed out in the process before an upgrade
		description = c.describeCallLocked(&pending.request)
	}
	delete(c.diagnostics.abandoned, pending)
	if !pending.request.Op.IsMutation() {
		return
	}
	outcome := []any{"outcome", "applied"}
	switch reply := pending.reply; {
	case reply == nil:
		outcome = []any{"outcome", "unknown", "cause", "the session ended before the server answered", "remedy", "inspect the file"}
	case reply.Status == protocol.StatusLate:
		outcome = []any{"outcome", "not applied"}
	case reply.Errno != 0:
		outcome = []any{"outcome", "not applied", "error", reply.Errno}
	}
	c.logger.Warn("timed-out call settled", description, slog.Group("", outcome...))
}

// describeCallLocked returns the operation, paths, user and server of a call.
func (c *Client) describeCallLocked(request *protocol.Request) slog.Attr {
	attributes := []any{"op", request.Op.String(), "path", metrics.EscapeName(c.findPathLocked(&request.Target))}
	if request.Destination != nil {
		attributes = append(attributes, "destination", metrics.EscapeName(c.findPathLocked(request.Destination)))
	}
	return slog.Group("call", append(attributes, "uid", request.Caller.UID, "server", c.diagnostics.server)...)
}

// explainTimeoutLocked returns the cause and remedy of a timeout.
func (c *Client) explainTimeoutLocked() slog.Attr {
	if c.connection == nil {
		return slog.Group("", "cause", "no connection to the server", "dial_error", c.diagnostics.dialError,
			"remedy", "run `nelfs doctor` on this host, and `nelfs status`")
	}
	return slog.Group("", "cause", "the server is connected but does not answer", "remedy", "check the server's disk and load with `nelfs status` and `nelfs top`")
}

// FindPath returns the local path of location or, if that is unknown, one that starts at an inode number.
func (c *Client) FindPath(location *protocol.Location) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findPathLocked(location)
}

func (c *Client) findPathLocked(location *protocol.Location) string {
	if finder, ok := c.kernel.(PathFinder); ok {
		if base, isKnown := finder.FindPath(location.Base.ID); isKnown {
			return path.Join(base, location.Path)
		}
	}
	return path.Join(fmt.Sprintf("%s:<inode %d>", c.options.Volume, location.Base.ID.Inode), location.Path)
}
