package volume

import (
	"cmp"
	"errors"
	"fmt"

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
	written deferral.UnloggedFiles
	// appliedPosition is in the primary's log. The durable marker has passed every record before it.
	appliedPosition wal.Position
}

// NewPayloadWriter returns a writer that must be closed before the standby is promoted or copied to.
func (s *Standby) NewPayloadWriter() *PayloadWriter { return &PayloadWriter{standby: s} }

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
		err = cmp.Or(w.written.Add(file, tree.Extent{Start: payload.Offset, End: payload.Offset + uint64(len(payload.Data))}), v.lifecycle.RunFailpoint("payload-written"))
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

// Sync makes this writer's payloads durable.
func (w *PayloadWriter) Sync() error {
	v := w.standby.volume
	if err := w.written.SyncAll(v.lifecycle); err != nil {
		return v.lifecycle.Fail(err)
	}
	return v.lifecycle.Err()
}

// Close releases the files that have not been synced.
func (w *PayloadWriter) Close() {
	w.written.CloseAll()
}
