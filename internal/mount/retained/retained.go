// Package retained keeps the writes that a server has acknowledged before their flush, and the losses that programs
// have yet to learn of. It does no I/O and has no lock: its user serializes all calls except NewWriter.
//
// Invariant: an acknowledged write is in the table until it is durable, or its loss is recorded.
package retained

import (
	"cmp"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Table belongs to a session. Its zero value is empty.
type Table struct {
	writes    []Write // in the order of their positions
	size      int
	losses    map[protocol.FileID]*Loss
	lossCount atomic.Uint64
}

// Writer is the state of one open file.
type Writer struct {
	SeenLoss      uint64 // the latest Loss.Number that predates it or that it has reported
	HasFailed     bool
	HasLostWrites bool // it has failed because of a restart, which also ended its running writes
	retainedCount int
}

// Write is an acknowledged change, as the OpReplay that repeats it.
type Write struct {
	Writer   *Writer
	Request  protocol.Request
	Position uint64 // it is durable once the log is beyond this
}

// Loss is the latest loss of a file's writes. As with the kernel's writeback errors, fsync
// reports it once on each descriptor that was open, and on a later one if none has.
type Loss struct {
	File       protocol.FileID
	Number     uint64
	IsReported bool
	// MustFailClose: the writes were stores to a mapping, which belong to no Writer, and nothing has reported them.
	MustFailClose bool
	Errno         unix.Errno // zero stands for EIO
}

// NewWriter returns a Writer that no earlier loss concerns.
func (t *Table) NewWriter() Writer { return Writer{SeenLoss: t.lossCount.Load()} }

// HasWrites reports whether a write of w is not known to be durable.
func (w *Writer) HasWrites() bool { return w.retainedCount > 0 }

// IsEmpty reports whether every acknowledged write is durable.
func (t *Table) IsEmpty() bool { return len(t.writes) == 0 }

// GetSize returns the bytes that wait to become durable.
func (t *Table) GetSize() int { return t.size }

// HasRoom reports whether size further bytes can be retained. Otherwise their write must wait for its flush.
func (t *Table) HasRoom(size int) bool { return t.size+size <= protocol.MaxRetainedSize }

// Retain keeps write, whose memory it takes over, and which reply has acknowledged with a Deferral.
func (t *Table) Retain(writer *Writer, write *protocol.Request, reply *protocol.Reply) {
	deferral := reply.Deferral
	t.Add(Write{writer, protocol.Request{
		Op: protocol.OpReplay, Sequence: write.Sequence, Caller: write.Caller, Target: write.Target, Handle: write.Handle, Offset: reply.Offset,
		Data: write.Data, IsNumbered: true, Replayed: &protocol.ReplayedChange{Op: write.Op, Number: deferral.Number, Time: deferral.Time},
	}, deferral.Position})
}

// Add inserts write by its position.
func (t *Table) Add(write Write) {
	index, _ := slices.BinarySearchFunc(t.writes, write.Position, func(other Write, position uint64) int { return cmp.Compare(other.Position, position) })
	t.writes = slices.Insert(t.writes, index, write)
	t.size += len(write.Request.Data)
	write.Writer.retainedCount++
}

// Discard forgets the writes before position.
func (t *Table) Discard(position uint64) {
	for len(t.writes) > 0 && t.writes[0].Position < position {
		t.size -= len(t.writes[0].Request.Data)
		t.writes[0].Writer.retainedCount--
		t.writes[0], t.writes = Write{}, t.writes[1:]
	}
}

// ListWrites returns a copy of the writes, in order.
func (t *Table) ListWrites() []Write { return slices.Clone(t.writes) }

// FailWrite records that write is lost, and reports whether it is the first such write of its Writer.
func (t *Table) FailWrite(write *Write) (isFirst bool) {
	if write.Writer.HasLostWrites {
		return false
	}
	write.Writer.HasFailed, write.Writer.HasLostWrites = true, true
	t.setLoss(Loss{File: write.Request.Target.Base.ID, Number: t.lossCount.Add(1)})
	return true
}

// RecordPageLoss makes the next fsync and close of file report cause.
func (t *Table) RecordPageLoss(file protocol.FileID, cause unix.Errno) {
	t.setLoss(Loss{File: file, Number: t.lossCount.Add(1), Errno: cause, MustFailClose: true})
}

func (t *Table) setLoss(loss Loss) {
	if t.losses == nil {
		t.losses = map[protocol.FileID]*Loss{}
	}
	t.losses[loss.File] = &loss
}

// ReportLossToSync returns the error for an fsync of file through writer, or nil.
func (t *Table) ReportLossToSync(writer *Writer, file protocol.FileID) error {
	loss := t.losses[file]
	if loss == nil || loss.IsReported && loss.Number <= writer.SeenLoss {
		return nil
	}
	loss.IsReported, loss.MustFailClose, writer.SeenLoss = true, false, max(writer.SeenLoss, loss.Number)
	return cmp.Or(loss.Errno, unix.EIO)
}

// ReportLossToClose returns the error for a close of file after a loss of its pages, or nil.
func (t *Table) ReportLossToClose(file protocol.FileID) error {
	loss := t.losses[file]
	if loss == nil || !loss.MustFailClose {
		return nil
	}
	loss.MustFailClose = false
	return loss.Errno
}

// ExportLosses returns the losses, and the number of the latest.
func (t *Table) ExportLosses() (losses []Loss, lossCount uint64) {
	for _, loss := range t.losses {
		losses = append(losses, *loss)
	}
	return losses, t.lossCount.Load()
}

// ImportLosses restores the results of ExportLosses.
func (t *Table) ImportLosses(losses []Loss, lossCount uint64) {
	t.lossCount.Store(lossCount)
	for _, loss := range losses {
		t.setLoss(loss)
	}
}
