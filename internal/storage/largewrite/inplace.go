package largewrite

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A large write needs no stage. Its mutation arrives first, locks the file, saves an
// UndoRecord, and writes the parts in place as they come. Only then is its intent logged.
// The lock hides the parts, and every end but a logged success undoes them.
// journal/large-writes.md has the alternatives.

// InPlaceWrite is a write from its UndoRecord until its outcome.
type InPlaceWrite struct {
	UndoRecord
	manager     *Manager
	call        *fscall.Call
	intent      *record.Intent
	credentials protocol.Credentials // with which the parts are written
	target      *tree.File
}

// BeginInPlaceWrite saves the undo record for the write in, whose file is locked. It gives EEXIST if the write needs a
// stage. Without an error, End must follow.
func (m *Manager) BeginInPlaceWrite(call *fscall.Call, in *record.Intent, locked *tree.File, credentials protocol.Credentials) (*InPlaceWrite, error) {
	if in.Length > protocol.MaxWriteSize || in.Offset > math.MaxInt64-in.Length || in.StageID == absentStageID {
		return nil, unix.EINVAL
	}
	w := &InPlaceWrite{
		UndoRecord: UndoRecord{
			ID: call.GetRequestID(), stageID: in.StageID, File: in.File, offset: in.Offset, length: in.Length,
			priorSize: in.PriorSize, priorBlockCount: locked.Attributes.BlockCount, priorModifyTime: in.PriorModifyTime,
			OnProgress: func() error { m.Progress.RecordStep(); return nil },
		},
		manager: m, call: call, intent: in, credentials: credentials,
	}
	m.View.Transfers.Add(w.File)
	m.running.RLock()
	if err := w.openTarget(); err != nil {
		w.target.Close()
		m.running.RUnlock()
		m.View.Transfers.Remove(w.File)
		return nil, err
	}
	return w, nil
}

// WriteData receives the parts into the file, and syncs it. It gives ESTALE if parts did not arrive.
func (w *InPlaceWrite) WriteData() error {
	m := w.manager
	if err := w.writeParts(); err != nil {
		return err
	}
	return m.SyncData(w.target)
}

// End keeps or undoes the write. On a stopped volume it leaves that to recovery. An error has stopped the volume.
func (w *InPlaceWrite) End(hasSucceeded bool) error {
	m := w.manager
	w.target.Close()
	defer m.View.Transfers.Remove(w.File)
	defer m.running.RUnlock()
	if err := m.Lifecycle.Err(); err != nil {
		return err
	}
	if !hasSucceeded { // a copy may have read the parts
		defer m.Link.TrackChange(w.intent, protocol.FileID{}, m.Records.GetLastPosition())
	}
	return m.Stages.SettleUndoRecord(&w.UndoRecord, hasSucceeded)
}

// openTarget opens w's target and saves its undo record. An error leaves no record, or has stopped the volume.
func (w *InPlaceWrite) openTarget() (err error) {
	m, flags := w.manager, unix.O_RDWR|unix.O_NOATIME
	if m.isEnded.Load() {
		return unix.ESTALE
	}
	if w.intent.IsAppendOnly {
		flags |= unix.O_APPEND
	}
	if w.target, err = m.Tree.OpenFile(w.File, flags); err != nil {
		return err
	}
	if err := m.View.FlushWrites(w.call, w.File, 0); err != nil { // so that priorSize holds after a crash
		return err
	}
	if err := w.waitToSaveUndoRecord(); err != nil || !w.intent.IsAppendOnly {
		return err
	}
	// The parts come in any order, which a descriptor with O_APPEND would not allow.
	appending := w.target
	defer appending.Close()
	w.target, err = m.Stages.openUnprotected(w.File, true)
	if flagErr := tree.SetInodeFlag(appending.FD, tree.AppendOnlyFlag, true); flagErr != nil {
		return m.Lifecycle.Fail(flagErr)
	} else if err != nil { // the server lacks CAP_LINUX_IMMUTABLE
		return cmp.Or(m.Stages.removeUndoRecord(&w.UndoRecord), error(unix.EEXIST))
	}
	return nil
}

// waitToSaveUndoRecord waits, on a full disk, for the reaper and for the undo reserve.
func (w *InPlaceWrite) waitToSaveUndoRecord() error {
	m := w.manager
	save := func() error { return m.Stages.saveUndoRecord(&w.UndoRecord, w.target, w.credentials) }
	err := save()
	if m.HasFreedSpace(w.call.Arrival, err) {
		err = save()
	}
	for errors.Is(err, ErrReserveInUse) {
		if m.Lifecycle.Err() != nil || m.View.Gate.IsLate(w.call) {
			return unix.ESTALE
		}
		w.call.BeforeClientWait()
		time.Sleep(ReservePollInterval)
		w.call.ResumeWork()
		err = m.Stages.saveImageInReserve(&w.UndoRecord, w.target)
	}
	return err
}

// Suspend undoes the running in-place writes, and refuses later ones until Resume. That can outlast the other calls'
// timeout, so those must still be served.
func (m *Manager) Suspend() {
	if m.Lifecycle.Err() == nil { // or else recovery undoes them
		m.isEnded.Store(true)
		m.ExcludeWrites()()
	}
}

// Resume admits in-place writes again after Suspend has returned.
func (m *Manager) Resume() { m.isEnded.Store(false) }

// writeParts takes the parts from the client, or from the buffer that an earlier attempt has filled.
func (w *InPlaceWrite) writeParts() (err error) {
	m := w.manager
	var backgroundSync errgroup.Group // of the first half of MaxUnsyncedSize, while the second arrives
	backgroundSync.SetLimit(1)
	defer func() {
		w.call.ResumeWork()
		err = cmp.Or(backgroundSync.Wait(), err)
	}()
	partCount := 0
	write := func(offset uint64, data []byte) error {
		partCount++
		return w.writePart(offset, data, partCount, &backgroundSync)
	}
	buffer := w.call.ClientWait.WriteBuffer
	if buffer == nil {
		return m.receiveParts(w.call, w.File, w.length, func(part *protocol.Request, receivedSize uint64, networkTime time.Duration) error {
			if m.View.MustYieldLock(w.File, networkTime, receivedSize, w.length) {
				if err := w.yieldWriteLock(); err != nil {
					return err
				}
			}
			return write(part.Offset, part.Data)
		})
	} else if uint64(len(buffer)) != w.length { // a writeback's length depends on the file's size
		return unix.ESTALE
	}
	for offset := uint64(0); err == nil && offset < w.length; offset += protocol.MaxDataSize {
		err = write(offset, buffer[offset:min(offset+protocol.MaxDataSize, w.length)])
	}
	return err
}

// writePart writes the partCount-th part to arrive.
func (w *InPlaceWrite) writePart(offset uint64, data []byte, partCount int, backgroundSync *errgroup.Group) error {
	m := w.manager
	w.call.ResumeWork()
	defer w.call.EndWork()
	if m.isExcluded.Load() || m.isEnded.Load() || m.View.Gate.IsLate(w.call) {
		return unix.ESTALE
	}
	write := func() error {
		_, err := w.target.WriteAt(data, w.offset+offset)
		return err
	}
	err := m.RunAllocating(w.credentials, write)
	if m.HasFreedSpace(w.call.Arrival, err) {
		err = m.RunAllocating(w.credentials, write)
	}
	if err != nil {
		return err
	}
	// The disk then works while the next parts arrive. The sync reports any error.
	_ = unix.SyncFileRange(w.target.FD, int64(w.offset+offset), int64(len(data)), unix.SYNC_FILE_RANGE_WRITE)
	m.FreeSpeculativeSpace()
	m.Progress.RecordStep()
	if err := m.Lifecycle.RunFailpoint("part-written"); err != nil {
		return m.Lifecycle.Fail(err)
	}
	if size := uint64(partCount) * protocol.MaxDataSize; size%(MaxUnsyncedSize/2) == 0 && size < w.length {
		backgroundSync.Go(func() error { return m.SyncData(w.target) })
	}
	return nil
}

// Ship gives the standby the write as payloads. They follow a stage part that has
// the request's whole ID, and as data the UndoRecord and the mode that the write has left.
func (w *InPlaceWrite) Ship(mirror mirroring.Mirror) error {
	m := w.manager
	if err := w.target.Stat(); err != nil {
		return err
	}
	header := fmt.Appendf(nil, "%s %o", w.formatName(), w.target.Attributes.Mode&^unix.S_IFMT)
	var headerPosition wal.Position
	err := m.Records.Append(&record.Record{ID: w.ID, StagePart: &record.StagePart{StageID: w.stageID, Data: header}}, func(position wal.Position) error {
		headerPosition = position
		return m.Records.WAL.Flush(position)
	})
	if err == nil && w.IsLarge() {
		mirror.WaitForUndoRecord(headerPosition, m.Progress.RecordStep)
	}
	for offset := uint64(0); err == nil && offset < w.length; offset += protocol.MaxDataSize {
		data := make([]byte, min(protocol.MaxDataSize, w.length-offset))
		if _, err = w.target.ReadAt(data, w.offset+offset); err == nil {
			mirror.ShipPayload(mirroring.Payload{File: w.File, Offset: w.offset + offset, Data: data, PriorPosition: headerPosition})
			m.Progress.RecordStep()
		}
	}
	if err != nil {
		return err
	}
	return m.Records.SyncPayloads() // the intent follows all of its data
}

// ExcludeWrites ends the running writes, and holds later ones back until readmit is called.
func (m *Manager) ExcludeWrites() (readmit func()) {
	m.isExcluded.Store(true)
	m.running.Lock()
	m.isExcluded.Store(false)
	return m.running.Unlock
}

// IsRefusedByStop reports whether err may come from Suspend. Such a write is answered as late, so that
// its client repeats it without using up an attempt, after the last of which it would need space for a stage.
func (m *Manager) IsRefusedByStop(request *protocol.Request, err error) bool {
	return m.isEnded.Load() && request.Op == protocol.OpWrite && request.Mode == protocol.WriteInPlace && errors.Is(err, unix.ESTALE)
}
