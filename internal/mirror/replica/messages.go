// Package replica keeps a standby's copy of a volume in step with its primary:
// the catch-up, the shipping of the log, and the primary's lease. It decides
// nothing about roles. docs/design/replication.md has the argument.
//
// The standby opens every connection. The log and its acknowledgments travel on
// a log stream, and all else as calls through net/rpc. Each message is idempotent
// and names its attachment, so it can be repeated on a new connection.
package replica

import (
	"time"

	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/mirror/health"
	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// version covers these messages.
const version = 1

const (
	// LeaseDuration is how long a standby promises not to take over after it has heard its primary.
	LeaseDuration = 2 * time.Second
	// primaryLease is what the primary counts on. The rest allows for clock rates that differ by 10%.
	primaryLease  = LeaseDuration * 85 / 100
	renewInterval = 200 * time.Millisecond
	// copySilenceTimeout is long, since nothing waits for a replica that is catching up.
	copySilenceTimeout = 15 * time.Second
)

// JoinRequest starts an attachment, and ends any earlier one.
type JoinRequest struct {
	Version   int
	ReplicaID uint64
	Witness   protocol.Witness
	// FormatVersion is the latest whose records the standby can read.
	FormatVersion int
	Has32BitTimes bool // in the standby's file system
	HasJournal    bool // the standby keeps a changejournal.Journal
	Health        health.Report
}

// JoinReply also proves that the replica is not in the in-sync set.
type JoinReply struct {
	Token                          uint64 // names the attachment
	Primary                        volume.Identity
	TotalFileCount, TotalByteCount uint64 // used on the primary's file system
	PayloadQueueCount              uint64
	AwaitsApplication              bool   // always true; a standby refuses a primary that does not set it
	HasLogStream                   bool   // false from a primary that offers only Fetch and ReportApplied
	HasJournal                     bool   // the primary offers ListSegments
	EpochNonce                     uint64 // of its log
	IsSuccessor                    bool   // the replica is to replace another standby, by HoldPause and Swap instead of Attach
}

// Request is an argument in an attachment.
type Request[T any] struct {
	Token    uint64
	Argument T
}

// Renewal travels both ways: a standby grants a lease by returning the primary's last one.
type Renewal struct {
	PrimaryClock time.Duration // the lease counts from here
	PrimaryTime  time.Time
	PrimaryFloor volume.ClockFloor
	IsPaired     bool                   // the standby is in sync, and no batch is overdue
	Baseline     changejournal.Baseline // the latest that the sender has stored

	// The standby adds these.
	StandbyFloor volume.ClockFloor
	IsReady      bool // its copy is complete and durable
	Health       health.Report
}

// RoundRequest asks for the changes since the previous round.
type RoundRequest struct {
	Number        uint64
	MutationLimit rate.Limit
	IsStalled     bool // a limit has applied for stallTimeout
	Pauses        bool // hold mutations back until Attach, the next round, or a timeout
	PreparesPause bool // hold large writes back while a pause could not copy them, even if Pauses is false
}

// Part is some records of the primary's log. In the answer to a Fetch, its Batch is zero if there is nothing new.
type Part struct {
	Batch  record.ShippedBatch
	IsLast bool // of what the primary is flushing
}

// getPart returns the records of p from position on: at least one if there is any, and no more than fit in size bytes.
func (p Part) getPart(position wal.Position, size int) Part {
	end := p.Batch.End
	p.Batch.Batch = p.Batch.GetSuffix(position).GetPrefix(size)
	p.IsLast = p.IsLast && p.Batch.End == end
	return p
}

// A log stream is a connection that the standby starts with logStreamMarker, with which no message of net/rpc
// starts, and an acknowledgment. The primary sends logFrames from the acknowledged position on, and the standby more acknowledgments.
const (
	logStreamMarker     = 0
	maxFramePayloadSize = protocol.MaxDataSize
)

// logFrame is a Part, or some bytes of one whose only record exceeds maxFramePayloadSize.
type logFrame struct {
	Part
	isContinued bool // the next frame has more of the payload
}

// Code implements codec.Message.
func (f *logFrame) Code(c *codec.Codec) {
	c.Bool(&f.IsLast)
	c.Bool(&f.isContinued)
	f.Batch.Code(c)
}

// acknowledgment is the standby's progress in the primary's log.
type acknowledgment struct {
	token            uint64
	receivedPosition wal.Position // the End of the latest Part
	flushedPosition  wal.Position // the End of the latest batch that the standby's log durably has
	appliedPosition  wal.Position // the standby's tree has the records up to it
}

// Code implements codec.Message.
func (a *acknowledgment) Code(c *codec.Codec) {
	for _, field := range [...]*uint64{&a.token, &a.receivedPosition, &a.flushedPosition, &a.appliedPosition} {
		codec.Unsigned(c, field)
	}
}
