package volume

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A large write needs no stage. Its mutation arrives first, locks the file, saves an
// undoRecord, and writes the parts in place as they come. Only then is its intent logged.
// The lock hides the parts, and every end but a logged success undoes them.
// journal/large-writes.md has the alternatives.

const (
	// maxUnsyncedSize bounds a large write's dirty pages, for which the flushes of other calls may have to wait.
	maxUnsyncedSize = 16 << 20
	// reservePollInterval paces a write that waits for the undo reserve.
	reservePollInterval = 20 * time.Millisecond
)

type stageKey struct{ session, stageID uint64 }

// inPlaceTable has a primary's in-place writes.
type inPlaceTable struct {
	receivers sync.Map // from stageKey to *partReceiver, while parts are missing
	// running is held shared by each write, after the file's lock. No log record describes
	// an undo, so the last round of a copy of the tree holds it exclusively.
	running    sync.RWMutex
	isExcluded atomic.Bool // the running writes must give up, and start again
	isEnded    atomic.Bool // the same, until ResumeLargeWrites: the volume is about to stop
	reserveMu  sync.Mutex  // held while the undo reserve gets or loses an image
	// hasLentReserve: a replay has shrunk the undo reserve, which sweepStages restores.
	hasLentReserve atomic.Bool
}

// inPlaceWrite is a write from its undoRecord until its outcome.
type inPlaceWrite struct {
	undoRecord
	target *tree.File
}

// writeInPlace receives the data of p's write into its locked file. It gives EEXIST if the
// write needs a stage, and ESTALE if parts did not arrive. endInPlaceWrite must follow.
func (p *plan) writeInPlace(locked *tree.File) error {
	v, in := p.volume, &p.intent
	if in.Length > protocol.MaxWriteSize || in.Offset > math.MaxInt64-in.Length || in.StageID == absentStageID {
		return unix.EINVAL
	}
	w := &inPlaceWrite{
		undoRecord: undoRecord{
			id: p.call.GetRequestID(), stageID: in.StageID, file: in.File, offset: in.Offset, length: in.Length,
			priorSize: in.PriorSize, priorBlockCount: locked.Attributes.BlockCount, priorModifyTime: in.PriorModifyTime,
			onProgress: func() error { v.progress.RecordStep(); return nil },
		},
	}
	v.view.Transfers.Add(w.file)
	v.inPlace.running.RLock()
	if err := p.startInPlaceWrite(w); err != nil {
		w.target.Close()
		v.inPlace.running.RUnlock()
		v.view.Transfers.Remove(w.file)
		return err
	}
	p.inPlace, in.Mode = w, protocol.WriteInPlace
	if err := p.writeParts(); err != nil {
		return err
	}
	return v.store.SyncData(w.target)
}

// startInPlaceWrite opens w's target and saves its undo record. An error leaves no record, or has stopped the volume.
func (p *plan) startInPlaceWrite(w *inPlaceWrite) (err error) {
	v, flags := p.volume, unix.O_RDWR|unix.O_NOATIME
	if v.inPlace.isEnded.Load() {
		return unix.ESTALE
	}
	if p.intent.IsAppendOnly {
		flags |= unix.O_APPEND
	}
	if w.target, err = v.tree.OpenFile(w.file, flags); err != nil {
		return err
	}
	if err := v.view.FlushWrites(w.file, 0); err != nil { // so that priorSize holds after a crash
		return err
	}
	if err := p.waitToSaveUndoRecord(w); err != nil || !p.intent.IsAppendOnly {
		return err
	}
	// The parts come in any order, which a descriptor with O_APPEND would not allow.
	appending := w.target
	defer appending.Close()
	w.target, err = v.openUnprotected(w.file, true)
	if flagErr := tree.SetInodeFlag(appending.FD, tree.AppendOnlyFlag, true); flagErr != nil {
		return v.lifecycle.Fail(flagErr)
	} else if err != nil { // the server lacks CAP_LINUX_IMMUTABLE
		return cmp.Or(v.removeUndoRecord(&w.undoRecord), error(unix.EEXIST))
	}
	return nil
}

// waitToSaveUndoRecord waits, on a full disk, for the reaper and for the undo reserve.
func (p *plan) waitToSaveUndoRecord(w *inPlaceWrite) error {
	v := p.volume
	save := func() error { return v.saveUndoRecord(&w.undoRecord, w.target, p.getCredentials()) }
	err := save()
	if v.store.HasFreedSpace(p.call.Arrival, err) {
		err = save()
	}
	for errors.Is(err, errReserveInUse) {
		if v.lifecycle.Err() != nil || v.view.Gate.IsLate(p.call) {
			return unix.ESTALE
		}
		p.call.BeforeClientWait()
		time.Sleep(reservePollInterval)
		p.call.ResumeWork()
		err = v.saveImageInReserve(&w.undoRecord, w.target)
	}
	return err
}

// endInPlaceWrite keeps or undoes p's in-place write, if it has one. On a stopped
// volume it leaves that to recovery. An error has stopped the volume.
func (p *plan) endInPlaceWrite(hasSucceeded bool) error {
	v, w := p.volume, p.inPlace
	if w == nil {
		return nil
	}
	p.inPlace = nil
	w.target.Close()
	defer v.view.Transfers.Remove(w.file)
	defer v.inPlace.running.RUnlock()
	if err := v.lifecycle.Err(); err != nil {
		return err
	}
	if !hasSucceeded { // a copy may have read the parts
		defer v.link.TrackChange(&p.intent, protocol.FileID{})
	}
	return v.settleUndoRecord(&w.undoRecord, hasSucceeded)
}

// excludeWrites ends the running writes, and holds later ones back until readmit is called.
func (t *inPlaceTable) excludeWrites() (readmit func()) {
	t.isExcluded.Store(true)
	t.running.Lock()
	t.isExcluded.Store(false)
	return t.running.Unlock
}

// EndLargeWrites precedes a planned stop. It waits until the running in-place writes are undone, which can
// outlast the other calls' timeout, so those must still be served. Later writes wait for it.
func (v *Volume) EndLargeWrites() {
	if v.lifecycle.Err() == nil { // or else recovery undoes them
		v.inPlace.isEnded.Store(true)
		v.inPlace.excludeWrites()()
	}
}

// ResumeLargeWrites admits in-place writes again after EndLargeWrites has returned, if the stop is delayed.
func (v *Volume) ResumeLargeWrites() { v.inPlace.isEnded.Store(false) }

// isRefusedByStop reports whether err may come from EndLargeWrites. Such a write is answered as late, so that
// its client repeats it without using up an attempt, after the last of which it would need space for a stage.
func (t *inPlaceTable) isRefusedByStop(request *protocol.Request, err error) bool {
	return t.isEnded.Load() && request.Op == protocol.OpWrite && request.Mode == protocol.WriteInPlace && errors.Is(err, unix.ESTALE)
}

// writeParts takes the parts from the client, or from the buffer that an earlier attempt has filled.
func (p *plan) writeParts() (err error) {
	v, w := p.volume, p.inPlace
	var backgroundSync errgroup.Group // of the first half of maxUnsyncedSize, while the second arrives
	backgroundSync.SetLimit(1)
	defer func() {
		p.call.ResumeWork()
		err = cmp.Or(backgroundSync.Wait(), err)
	}()
	partCount := 0
	write := func(offset uint64, data []byte) error {
		partCount++
		return p.writePart(offset, data, partCount, &backgroundSync)
	}
	buffer := p.call.ClientWait.WriteBuffer
	if buffer == nil {
		return v.receiveParts(p.call, w.file, w.length, func(part *protocol.Request, receivedSize uint64, networkTime time.Duration) error {
			if v.view.MustYieldLock(w.file, networkTime, receivedSize, w.length) {
				if err := p.yieldWriteLock(); err != nil {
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
func (p *plan) writePart(offset uint64, data []byte, partCount int, backgroundSync *errgroup.Group) error {
	v, w := p.volume, p.inPlace
	p.call.ResumeWork()
	defer p.call.EndWork()
	if v.inPlace.isExcluded.Load() || v.inPlace.isEnded.Load() || v.view.Gate.IsLate(p.call) {
		return unix.ESTALE
	}
	write := func() error {
		_, err := w.target.WriteAt(data, w.offset+offset)
		return err
	}
	err := v.store.RunAllocating(p.getCredentials(), write)
	if v.store.HasFreedSpace(p.call.Arrival, err) {
		err = v.store.RunAllocating(p.getCredentials(), write)
	}
	if err != nil {
		return err
	}
	v.progress.RecordStep()
	if err := v.lifecycle.RunFailpoint("part-written"); err != nil {
		return v.lifecycle.Fail(err)
	}
	if size := uint64(partCount) * protocol.MaxDataSize; size%(maxUnsyncedSize/2) == 0 && size < w.length {
		backgroundSync.Go(func() error { return v.store.SyncData(w.target) })
	}
	return nil
}

// shipInPlaceWrite gives the standby the write as payloads. They follow a stage part that has
// the request's whole ID, and as data the undoRecord and the mode that the write has left.
func (v *Volume) shipInPlaceWrite(w *inPlaceWrite, mirror mirroring.Mirror) error {
	if err := w.target.Stat(); err != nil {
		return err
	}
	header := fmt.Appendf(nil, "%s %o", w.formatName(), w.target.Attributes.Mode&^unix.S_IFMT)
	var headerPosition wal.Position
	err := v.records.Append(&record.Record{ID: w.id, StagePart: &record.StagePart{StageID: w.stageID, Data: header}}, func(position wal.Position) error {
		headerPosition = position
		return v.log.Flush(position)
	})
	if err == nil && w.isLarge() {
		mirror.WaitForUndoRecord(headerPosition, v.progress.RecordStep)
	}
	for offset := uint64(0); err == nil && offset < w.length; offset += protocol.MaxDataSize {
		data := make([]byte, min(protocol.MaxDataSize, w.length-offset))
		if _, err = w.target.ReadAt(data, w.offset+offset); err == nil {
			mirror.ShipPayload(mirroring.Payload{File: w.file, Offset: w.offset + offset, Data: data, PriorPosition: headerPosition})
			v.progress.RecordStep()
		}
	}
	return err
}
