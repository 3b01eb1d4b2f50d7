// Package calllog writes a session's log lines about calls that have failed, each with its path, cause and remedy.
// It has no lock: its user serializes all calls.
package calllog

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Session is what the lines say about the client.
type Session interface {
	IsConnectedLocked() bool
	// FindLocalPathLocked returns the path of a file that is in use.
	FindLocalPathLocked(file protocol.FileID) (path string, isKnown bool)
}

// Log belongs to one session.
type Log struct {
	logger    *slog.Logger
	volume    string
	session   Session
	server    string // address of the latest dial that named one
	dialError error  // of the latest dial

	nextRefusalLog, nextWaitLog, nextLossLog time.Time
	refusalCount                             int // since the last line about a refusal
}

// New returns the log of session, which is with volume.
func New(logger *slog.Logger, volume string, session Session) *Log {
	return &Log{logger: logger, volume: volume, session: session}
}

// RecordDial takes the results of a dial for the main connection.
func (l *Log) RecordDial(socket net.Conn, err error) {
	if l.dialError = err; err == nil {
		l.server = fmt.Sprint(socket.RemoteAddr())
	} else if cause, ok := errors.AsType[*net.OpError](err); ok && cause.Addr != nil {
		l.server = cause.Addr.String()
	}
}

// GetServer returns the address of the latest dial that named one.
func (l *Log) GetServer() string { return l.server }

// FindPath returns the local path of location or, if that is unknown, one that starts at an inode number.
func (l *Log) FindPath(location *protocol.Location) string {
	if base, isKnown := l.session.FindLocalPathLocked(location.Base.ID); isKnown {
		return path.Join(base, location.Path)
	}
	return path.Join(fmt.Sprintf("%s:<inode %d>", l.volume, location.Base.ID.Inode), location.Path)
}

// DescribeCall returns the operation, paths, user and server of a call.
func (l *Log) DescribeCall(request *protocol.Request) slog.Attr {
	attributes := []any{"op", request.Op.String(), "path", metrics.EscapeName(l.FindPath(&request.Target))}
	if request.Destination != nil {
		attributes = append(attributes, "destination", metrics.EscapeName(l.FindPath(request.Destination)))
	}
	return slog.Group("call", append(attributes, "uid", request.Caller.UID, "server", l.server)...)
}

// explainTimeout returns the cause and remedy of a timeout.
func (l *Log) explainTimeout() slog.Attr {
	if !l.session.IsConnectedLocked() {
		return slog.Group("", "cause", "no connection to the server", "dial_error", l.dialError,
			"remedy", "run `nelfs doctor` on this host, and `nelfs status`")
	}
	return slog.Group("", "cause", "the server is connected but does not answer", "remedy", "check the server's disk and load with `nelfs status` and `nelfs top`")
}

// LogRefusal logs, at most once a second, a call that an outage failed without sending it.
func (l *Log) LogRefusal(request *protocol.Request) {
	if l.refusalCount++; time.Now().After(l.nextRefusalLog) {
		l.logger.Error("call failed at once, since it has no time left and an earlier one is still unanswered", l.DescribeCall(request),
			"outcome", "not applied", "failed_call_count", l.refusalCount)
		l.nextRefusalLog, l.refusalCount = time.Now().Add(time.Second), 0
	}
}

// LogHardWait logs, at most once a minute, a call that only a hard mount keeps waiting.
func (l *Log) LogHardWait(request *protocol.Request, waitTime time.Duration) {
	if now := time.Now(); now.After(l.nextWaitLog) {
		l.nextWaitLog = now.Add(time.Minute)
		l.logger.Warn("call is still waiting, since the mount is hard", l.DescribeCall(request), "wait_time", waitTime.Round(time.Second),
			"is_connected", l.session.IsConnectedLocked(), "remedy", "run `nelfs doctor` on this host, and `nelfs status`; to fail the waiting calls, remount with -o remount,soft")
	}
}

// LogUnexecuted logs a call that timed out, and that the server never executes.
func (l *Log) LogUnexecuted(request *protocol.Request) {
	l.logger.Error("call timed out before the server executed it", l.DescribeCall(request), "outcome", "not applied", l.explainTimeout())
}

// LogAbandoned logs a call whose caller has given up, and whose outcome is still open. It returns the
// description for LogOutcome, since the kernel may forget a path before its call is settled.
func (l *Log) LogAbandoned(request *protocol.Request) (description slog.Attr) {
	description = l.DescribeCall(request)
	l.logger.Error("call timed out", description, l.explainTimeout())
	return description
}

// LogOutcome logs what became of an abandoned mutation. reply may be nil.
func (l *Log) LogOutcome(description slog.Attr, reply *protocol.Reply) {
	outcome := []any{"outcome", "applied"}
	switch {
	case reply == nil:
		outcome = []any{"outcome", "unknown", "cause", "the session ended before the server answered", "remedy", "inspect the file"}
	case reply.Status == protocol.StatusLate:
		outcome = []any{"outcome", "not applied"}
	case reply.Errno != 0:
		outcome = []any{"outcome", "not applied", "error", reply.Errno}
	}
	l.logger.Warn("timed-out call settled", description, slog.Group("", outcome...))
}

// LogLostPages logs a failed writeback, at most once a second.
func (l *Log) LogLostPages(write *protocol.Request, cause unix.Errno) {
	if now := time.Now(); now.After(l.nextLossLog) {
		l.nextLossLog = now.Add(time.Second)
		l.logger.Error("stores to a shared mapping are lost, since the server refused them, or another client used the file after this session had ended", "error", cause,
			"path", metrics.EscapeName(l.FindPath(&write.Target)), "uid", write.Caller.UID, "remedy", "write the file again")
	}
}

// LogLostWrite logs an acknowledged write that could not be replayed.
func (l *Log) LogLostWrite(write *protocol.Request) {
	l.logger.Error("the server restarted without writes that were not yet synced; the descriptor gives EIO", "inode", write.Target.Base.ID.Inode,
		"path", metrics.EscapeName(l.FindPath(&write.Target)), "uid", write.Caller.UID, "remedy", "write the file again")
}
