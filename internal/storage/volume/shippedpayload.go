package volume

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// On a mirrored volume an unlogged payload travels beside the log, and the standby writes it
// into its file before it has the write's records. That is safe only inside an record.ExtensionRun:
//
//   - The standby has applied all that precedes the run, so redo never repeats an earlier change.
//   - It has the file's mark, so a promotion cuts off a payload that has no outcome.
//   - Both replicas sync the file before either logs the outcome.
//
// An in-place write is shipped likewise, with its undo record instead of a mark. See journal/large-files.md.

// PayloadWriter writes payloads into a standby's files. Each is for one goroutine,
// and they may run beside Receive. An error has stopped the standby.
type PayloadWriter struct {
	standby *Standby
	// appliedPosition is in the primary's log. The durable marker has passed every record before it.
	appliedPosition wal.Position
}

// shippedPayloads is the unsynced payloads of all PayloadWriters of a standby. Separate syncs would each fill the disk's queue,
// ahead of the log's writes (journal/unlogged-payloads.md).
type shippedPayloads struct {
	// mu is held during a sync, until its failure has stopped the standby. It is taken with no other lock.
	mu          sync.Mutex
	writerCount int
	files       deferral.UnloggedFiles
}

// NewPayloadWriter returns a writer that must be closed before the standby is promoted or copied to.
func (s *Standby) NewPayloadWriter() *PayloadWriter {
	s.payloads.mu.Lock()
	defer s.payloads.mu.Unlock()
	s.payloads.writerCount++
	return &PayloadWriter{standby: s}
}

// Write leaves the payload in the page cache.
func (w *PayloadWriter) Write(payload *mirroring.Payload) error {
	v := w.standby.volume
	if err := w.waitForRecord(payload.PriorPosition); err != nil {
		return err
	}
	file, err := w.openTarget(payload.File)
	if err != nil {
		return v.lifecycle.Fail(fmt.Errorf("open %s for a payload: %w", v.store.DescribeFile(payload.File), err))
	}
	defer file.Close()
	err = v.store.RetryWithoutQuotas(func() error {
		_, err := file.WriteAt(payload.Data, payload.Offset)
		return err
	})
	if err == nil {
		err = cmp.Or(w.standby.payloads.files.Add(file, tree.Extent{Start: payload.Offset, End: payload.Offset + uint64(len(payload.Data))}), v.lifecycle.RunFailpoint("payload-written"))
	}
	if err != nil {
		return v.lifecycle.Fail(err)
	}
	return nil
}

// openTarget opens a file for writes at any offset. Only the open needs the append-only flag cleared.
// The applier is not using such a file: the primary has it locked until the payloads are durable.
func (w *PayloadWriter) openTarget(id protocol.FileID) (*tree.File, error) {
	v := w.standby.volume
	target, err := v.tree.OpenFile(id, unix.O_WRONLY)
	if !errors.Is(err, unix.EPERM) {
		return target, err
	}
	protected, err := v.tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	defer protected.Close()
	w.standby.appendOnlyMu.Lock()
	defer w.standby.appendOnlyMu.Unlock()
	if err := protected.Stat(); err != nil {
		return nil, err
	}
	err = v.store.SuspendAppendOnly(protected, func() (err error) {
		target, err = v.tree.OpenFile(id, unix.O_WRONLY)
		return err
	})
	if err != nil {
		target.Close()
		return nil, err
	}
	return target, nil
}

func (w *PayloadWriter) waitForRecord(position wal.Position) error {
	v := w.standby.volume
	if position < w.appliedPosition {
		return v.lifecycle.Err()
	}
	w.standby.waitForApplier()
	v.roleMu.Lock()
	w.appliedPosition = v.follower.ReceivedPosition
	v.roleMu.Unlock()
	if position >= w.appliedPosition {
		return v.lifecycle.Fail(errors.New("a payload has arrived before the record that precedes it"))
	}
	if err := unix.Fsync(v.store.Marker.File.FD); err != nil {
		return v.lifecycle.Fail(err)
	}
	return v.lifecycle.Err()
}

// Sync makes the payloads that all writers have written so far durable.
func (w *PayloadWriter) Sync() error {
	v, payloads := w.standby.volume, &w.standby.payloads
	payloads.mu.Lock()
	defer payloads.mu.Unlock()
	if err := payloads.files.SyncAll(v.lifecycle); err != nil {
		return v.lifecycle.Fail(err)
	}
	return v.lifecycle.Err()
}

// Close of the last writer releases the files that have not been synced.
func (w *PayloadWriter) Close() {
	payloads := &w.standby.payloads
	payloads.mu.Lock()
	defer payloads.mu.Unlock()
	if payloads.writerCount--; payloads.writerCount == 0 {
		payloads.files.CloseAll()
	}
}
