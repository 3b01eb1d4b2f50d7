// Package record defines the entries of a volume's log, their encoding, and what follows
// from an entry alone. It does no I/O. docs/design/recovery.md describes their use.
package record

import (
	"fmt"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// FormatVersion covers the checkpoint and the records after it. Every start
// writes a checkpoint, so a log has no record of a later version. The encoding
// of each version from OldestFormatVersion on is valid in the next.
const FormatVersion = 5

// PendingOutcomeVersion is the first FormatVersion in which a write can be acknowledged before its outcome is appended.
const PendingOutcomeVersion = 5

// OldestFormatVersion is that of the first release.
const OldestFormatVersion = 3

// MaxOutcomeSize bounds the encoding of a record that has only an ID and an outcome.
const MaxOutcomeSize = 576

// RequestID names a mutation.
type RequestID struct {
	Session  uint64
	Slot     uint32
	Sequence uint64
}

// Record is one entry of the log. The parts that are present give its meaning:
//
//	Intent               a mutation is about to be executed
//	Outcome and Effects  it has been executed; mark is its change to the file's mark
//	Outcome and Lock     a file lock changed
//	SessionStart         a session began
//	IsSessionEnd         the session ID.Session ended
//	HasPages             that session began to cache pages
//	ForfeitedEpoch       that session did not replay its writes in time
//	Use                  a client's use of a file started or ended
//	FreedOrphan          a hidden link was removed
//	SyncedPosition       the tree is durable up to that record
//	MarksExpireBefore    the marks last used before that position ended
//	StagePart            a part of a stage, for the standby
//	Shipped              on a standby: a part of the primary's log
type Record struct {
	ID           RequestID
	Intent       *Intent
	Outcome      *session.Result
	Effects      *Effects
	Mark         *Mark
	Lock         *filelock.Held
	Use          *Use
	SessionStart *session.Identity
	IsSessionEnd bool
	HasPages     bool
	FreedOrphan  protocol.FileID
	StagePart    *StagePart
	Shipped      *ShippedBatch

	ForfeitedEpoch, SyncedPosition, MarksExpireBefore uint64
}

// Code implements codec.Message.
func (r *Record) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.ID.Session)
	codec.Unsigned(c, &r.ID.Slot)
	codec.Unsigned(c, &r.ID.Sequence)
	if codec.Optional(c, &r.Intent) {
		r.Intent.Code(c)
	}
	if codec.Optional(c, &r.Outcome) {
		r.Outcome.Code(c)
	}
	if codec.Optional(c, &r.Effects) {
		r.Effects.Code(c)
	}
	if codec.Optional(c, &r.Mark) {
		r.Mark.Code(c)
	}
	r.codeLockOrUse(c)
	if codec.Optional(c, &r.SessionStart) {
		r.SessionStart.Code(c)
	}
	c.Bool(&r.IsSessionEnd)
	c.Bool(&r.HasPages)
	r.FreedOrphan.Code(c)
	for _, field := range [...]*uint64{&r.ForfeitedEpoch, &r.SyncedPosition, &r.MarksExpireBefore} {
		codec.Unsigned(c, field)
	}
	if codec.Optional(c, &r.StagePart) {
		r.StagePart.Code(c)
	}
	if codec.Optional(c, &r.Shipped) {
		r.Shipped.Code(c)
	}
}

// Decode returns a record that refers to data.
func Decode(position wal.Position, data []byte) (*Record, error) {
	r := new(Record)
	if err := codec.Decode(data, r); err != nil || r.ID.Slot >= protocol.SlotCount || r.Effects != nil && r.Outcome == nil {
		return nil, fmt.Errorf("%w: the record at position %d is invalid", wal.ErrCorrupt, position)
	}
	return r, nil
}

// Effects is what redo needs of an execution beyond its reply.
type Effects struct {
	IsSynced bool // the intent's file is durable, data included
	// Of a synced file, whose kernel may have chosen them.
	Mode       uint32
	ModifyTime protocol.Timestamp

	NewFile tree.Alias // zero if there is none
	Stamps  [4]DirectoryStamp
}

// Code implements codec.Message.
func (e *Effects) Code(c *codec.Codec) {
	if c.Bool(&e.IsSynced); e.IsSynced {
		codec.Unsigned(c, &e.Mode)
		e.ModifyTime.Code(c)
	}
	e.NewFile.Code(c)
	for index := range e.Stamps {
		stamp := &e.Stamps[index]
		if stamp.Directory.Code(c); stamp.Directory != (protocol.FileID{}) {
			stamp.ModifyTime.Code(c)
		}
	}
}

// ChangesMarks reports whether r sets or removes any mark.
func (r *Record) ChangesMarks() bool {
	return r.Mark != nil || r.MarksExpireBefore != 0 || r.IsSessionEnd || r.ForfeitedEpoch != 0
}

// DirectoryStamp is the mtime that a change gave a directory.
type DirectoryStamp struct {
	Directory  protocol.FileID // zero if there is none
	ModifyTime protocol.Timestamp
}

// IsUndoRecord reports whether r starts an in-place write; see shipInPlaceWrite.
func (r *Record) IsUndoRecord() bool { return r.StagePart != nil && r.ID.Sequence != 0 }

// MaxShippedSize is the limit for the payload of a ShippedBatch. Any one record is smaller.
const MaxShippedSize = wal.MaxRecordSize - 4096

// ShippedBatch is a part of a primary's log.
type ShippedBatch struct {
	wal.Batch
	ConfirmedPosition wal.Position // the primary's durable position when it was sent
}

// Code implements codec.Message.
func (b *ShippedBatch) Code(c *codec.Codec) {
	for _, field := range [...]*uint64{&b.Start, &b.End, &b.ConfirmedPosition} {
		codec.Unsigned(c, field)
	}
	c.Bytes(&b.Payload, MaxShippedSize)
}

// StagePart is a part of a large write, for the standby.
type StagePart struct {
	StageID, Offset uint64
	Data            []byte
}

// Code implements codec.Message.
func (p *StagePart) Code(c *codec.Codec) {
	codec.Unsigned(c, &p.StageID)
	codec.Unsigned(c, &p.Offset)
	c.Bytes(&p.Data, protocol.MaxDataSize)
}
