package fscall

import (
	"sync/atomic"

	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Connection has the session, holds and recall state of one client connection.
type Connection struct {
	Session *session.Session
	Account *hold.Account
	Recalls *recall.Client
	// LostPosition and Replay are for the Welcome.
	LostPosition uint64
	Replay       protocol.ReplayState
	Attempt      uint64
	// FailedReplays are the files for which an OpReplay of this connection has failed. The mount's lock guards it.
	FailedReplays []protocol.FileID
	// ReadPeriod is the latest period of volume.TakeReaderCount in which the connection has counted.
	ReadPeriod atomic.Uint32
}

// IsCurrent reports whether no later connection has replaced this one in its session.
func (c *Connection) IsCurrent() bool { return c.Session.IsCurrent(c.Attempt) }
