// Package transfer makes the reads and writes that need several requests.
//
// Invariant: each is atomic. The parts of a read have one version, and those of a write are committed by one mutation.
package transfer

import (
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxAttemptCount bounds the repetitions of a write, and those of a read that has taken expiry.CallTimeout.
const maxAttemptCount = 3

// Session carries a Reader's requests.
type Session interface {
	// SendPart makes one request with a timeout of its own, and does not count it as a call.
	SendPart(request *protocol.Request) (*protocol.Reply, error)
	// RecordCall counts a call that began when metrics.ReadClock returned start.
	RecordCall(request *protocol.Request, reply *protocol.Reply, err error, start time.Duration)
	// MayUseCache reports whether a cache may get request.
	MayUseCache(request *protocol.Request) bool
	// CountReads returns the running calls that are no mutations.
	CountReads() int
}

// Reader makes the large reads of one session. It is safe for concurrent use.
type Reader struct {
	session  Session
	timeouts *expiry.Tracker
	mayPoll  bool
	window   readWindow
}

// NewReader returns the reader of session. Its threads poll only if hasSecondaries: on one connection, the parts wait for each other anyway.
func NewReader(session Session, timeouts *expiry.Tracker, hasSecondaries bool) *Reader {
	return &Reader{session: session, timeouts: timeouts, mayPoll: hasSecondaries, window: readWindow{size: initialReadWindow}}
}
