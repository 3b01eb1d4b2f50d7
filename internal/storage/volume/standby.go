package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recovery"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/bufferpool"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// maxBacklogCost bounds what a standby has acknowledged and not applied, and so
	// the time that a promotion takes. A record costs 1, and so do bytesPerCost bytes.
	maxBacklogCost = 4096
	bytesPerCost   = 16 << 10
)

// Standby is a replica that serves no calls: a former primary, a copy that is
// being made, or one that follows a primary. docs/design/replication.md describes it.
// One goroutine at a time may call StartCopy, FinishCopy, Receive, Promote and Close.
type Standby struct {
	volume     *Volume
	backlog    *semaphore.Weighted
	queue      chan queuedBatch
	prefetcher *recovery.Prefetcher
	// appliedPositions holds the latest that GetAppliedPositions has not delivered. Its sender holds roleMu.
	appliedPositions chan wal.Position
	// openExportPath leads to the open export directory, wherever that is now.
	openExportPath string
	// appendOnlyMu is held while a PayloadWriter clears an append-only flag. It is taken with no other lock.
	appendOnlyMu sync.Mutex
	payloads     shippedPayloads
}

type queuedBatch struct {
	recovery.ReceivedBatch
	reservation     *wal.Reservation
	cost            int64
	waitForPrefetch func()
}

// OpenStandby recovers a replica in any state. A disk without state gets an incomplete one.
func OpenStandby(options Options) (*Standby, error) {
	if err := initialize(options, true); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := options.checkLayout(); err != nil {
		return nil, err
	}
	v, err := load(options, false)
	if err != nil {
		return nil, err
	}
	s := newStandby(v)
	marker := filepath.Join(options.StateDirectory, backing.RollbackMarkerName)
	rollbackErr := v.witnesses.CheckStored(v.getHistoryEnd())
	if rollbackErr != nil {
		v.options.Logger.Warn("this replica is stale", "error", rollbackErr, "remedy", "none, if the other replica serves; otherwise see `nelfs status`")
	}
	if _, err := os.Stat(marker); err == nil || rollbackErr != nil { // only a catch-up can make it current
		v.journal.Discard(errors.New("the disk has gone back in time"))
		if err := cmp.Or(s.markIncomplete(&v.state.History), v.lifecycle.Err()); err != nil {
			return nil, errors.Join(err, s.Close())
		}
		if err := os.RemoveAll(marker); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

func newStandby(v *Volume) *Standby {
	s := &Standby{volume: v, backlog: semaphore.NewWeighted(maxBacklogCost), queue: make(chan queuedBatch, maxBacklogCost)}
	s.appliedPositions, s.prefetcher = make(chan wal.Position, 1), recovery.NewPrefetcher(v.tree)
	root, _ := v.tree.OpenFile(v.tree.Root, unix.O_PATH) // it borrows the tree's descriptor
	s.openExportPath = root.GetPath()
	go s.runApplier()
	return s
}

// GetReplicaID is as for a Volume.
func (s *Standby) GetReplicaID() uint64 { return s.volume.replicaID }

// Done is closed once the replica has failed or is closed.
func (s *Standby) Done() <-chan struct{} { return s.volume.Done() }

// Err returns why the replica stopped, or nil.
func (s *Standby) Err() error { return s.volume.lifecycle.Err() }

// ReadClock is as for a Volume.
func (s *Standby) ReadClock() time.Duration { return s.volume.ReadClock() }

// GetTree is as for a Volume.
func (s *Standby) GetTree() *treecopy.Tree { return s.volume.GetTree() }

// NotePairing is as for a Volume.
func (s *Standby) NotePairing(pairing Pairing) { s.volume.NotePairing(pairing) }

// GetClockFloor is as for a Volume.
func (s *Standby) GetClockFloor() ClockFloor { return s.volume.GetClockFloor() }

// CanServe reports whether the copy is complete and its history contains floor, which may be zero.
func (s *Standby) CanServe(floor protocol.Witness) bool {
	v := s.volume
	if s.waitForApplier(); v.lifecycle.Err() != nil {
		return false
	}
	v.roleMu.Lock()
	defer v.roleMu.Unlock()
	end, isComplete := v.getHistoryEnd()
	if !isComplete || v.follower != nil && v.follower.ApplyErr != nil {
		return false
	}
	_, isContained := v.state.History.FindLostPosition(floor, end)
	return isContained || floor.Epoch == 0
}

// getHistoryEnd returns the position that the last epoch has reached here. The caller holds roleMu, or has just loaded the replica.
func (v *Volume) getHistoryEnd() (position uint64, isComplete bool) {
	if v.follower != nil {
		return v.follower.ReceivedPosition, v.follower.IsComplete
	}
	return v.log.GetDurablePosition(), true
}

// Receive logs the next part of the primary's log, which is applied in the
// background. If flushes is true, all parts are durable when it returns.
func (s *Standby) Receive(ctx context.Context, batch *record.ShippedBatch, flushes bool) error {
	v := s.volume
	cost := int64(len(batch.Payload) / bytesPerCost)
	if err := batch.ForEachRecord(func(wal.Position, []byte) error { cost++; return nil }); err != nil {
		return err
	}
	cost = min(max(cost, 1), maxBacklogCost)
	if err := s.backlog.Acquire(ctx, cost); err != nil {
		return err
	}
	buffer := bufferpool.Get(len(batch.Payload) + record.MaxOutcomeSize)
	defer buffer.Release()
	data := codec.Append(buffer.Data, &record.Record{Shipped: batch})
	reservation, err := v.log.Reserve(len(data), 1)
	if err != nil {
		s.backlog.Release(cost)
		return v.lifecycle.Fail(err)
	}
	received := recovery.ReceivedBatch{ShippedBatch: batch, Position: reservation.Append(data)}
	received.DecodeRecords()
	waitForPrefetch := s.prefetcher.Start(&received)
	if flushes {
		err = v.records.Flush(received.Position)
	}
	s.queue <- queuedBatch{received, reservation, cost, waitForPrefetch}
	return err
}

// Flush makes the parts that Receive has logged durable. It may run beside Receive.
func (s *Standby) Flush() error { return s.volume.records.Flush(math.MaxUint64) }

// runApplier also checkpoints, which bounds the data that a promotion must sync.
func (s *Standby) runApplier() {
	v := s.volume
	var checkpoint *time.Timer
	isDue := make(chan struct{}, 1)
	for first := range s.queue {
		queued, batches := s.takeQueued(first)
		v.checkClock()
		if v.roleMu.Lock(); v.lifecycle.Err() == nil {
			if err := v.follower.ApplyBatches(batches); err != nil {
				_ = v.lifecycle.Fail(err)
			}
			v.checkClock()
		}
		v.roleMu.Unlock()
		for _, next := range queued {
			next.waitForPrefetch() // its descriptors must not keep the space of a file that a later batch frees
			next.reservation.Release()
			s.backlog.Release(next.cost)
		}
		select {
		case isDue <- struct{}{}:
			checkpoint = time.AfterFunc(v.options.SyncInterval, func() {
				_ = v.log.Checkpoint() // a failure goes to OnFailure
				<-isDue
			})
		default:
		}
	}
	if checkpoint != nil {
		checkpoint.Stop()
	}
}

// takeQueued returns first and the batches that are waiting behind it, whose changes can then be applied together.
func (s *Standby) takeQueued(first queuedBatch) (queued []queuedBatch, batches []recovery.ReceivedBatch) {
	const maxCost = maxBacklogCost / 8
	queued, batches = append(queued, first), append(batches, first.ReceivedBatch)
	for cost := first.cost; cost < maxCost && len(s.queue) > 0; {
		next := <-s.queue
		queued, batches, cost = append(queued, next), append(batches, next.ReceivedBatch), cost+next.cost
	}
	return queued, batches
}

// GetAppliedPositions delivers the position, in the primary's log, of the latest record that the tree has.
func (s *Standby) GetAppliedPositions() <-chan wal.Position { return s.appliedPositions }

func (s *Standby) replaceAppliedPosition(position wal.Position) {
	select {
	case <-s.appliedPositions:
	default:
	}
	s.appliedPositions <- position
}

func (s *Standby) waitForApplier() {
	_ = s.backlog.Acquire(context.Background(), maxBacklogCost)
	s.backlog.Release(maxBacklogCost)
}

// Settle returns once the tree has every change whose outcome was received.
func (s *Standby) Settle() error {
	v := s.volume
	s.waitForApplier()
	v.roleMu.Lock()
	defer v.roleMu.Unlock()
	if v.follower == nil {
		return nil
	}
	return cmp.Or(v.lifecycle.Err(), v.follower.RestoreDirectoryTimes())
}

// Promote consumes s, and returns the volume as Open would. The caller must know
// that the replica is in sync, and that no other answers calls any longer.
func (s *Standby) Promote() (*Volume, error) {
	v := s.volume
	s.waitForApplier()
	close(s.queue)
	err := s.finishFollowing()
	if err == nil {
		err = v.start()
	}
	if err != nil {
		_ = v.Close()
		return nil, fmt.Errorf("promote the standby: %w", err)
	}
	return v, nil
}

func (s *Standby) finishFollowing() error {
	v := s.volume
	v.checkClock()
	v.roleMu.Lock()
	f, err := v.follower, v.lifecycle.Err()
	switch {
	case err != nil || f == nil:
	case !f.IsComplete:
		err = errors.New("its copy is incomplete")
	default:
		if err = cmp.Or(v.journalUnfinishedChanges(), f.Finish()); err != nil {
			err = v.lifecycle.Fail(err)
			break
		}
		v.follower = nil
		v.state.History.StartEpoch(v.tree.Root, f.ReceivedPosition, f.ReceivedPosition) // a mirrored volume has no pending outcomes
	}
	v.roleMu.Unlock()
	if err != nil || f == nil {
		return err
	}
	return f.End()
}

// Close leaves the tree complete by itself, but for the changes that have no outcome yet.
func (s *Standby) Close() (err error) {
	s.waitForApplier()
	if close(s.queue); s.Err() == nil {
		err = s.Checkpoint()
	}
	return cmp.Or(err, s.volume.Close())
}

// Checkpoint makes the tree and its file IDs durable.
func (s *Standby) Checkpoint() error { return s.volume.log.Checkpoint() }

// GetWitness returns a point that the primary had made durable, or zero.
func (s *Standby) GetWitness() (witness protocol.Witness) {
	v := s.volume
	v.roleMu.Lock()
	defer v.roleMu.Unlock()
	if v.follower != nil && v.follower.IsComplete {
		witness = v.state.History.MakeWitness(v.follower.ConfirmedPosition)
	}
	return witness
}

// StartCopy makes the replica incomplete, and returns the Copier that completes
// its tree from a primary. The primary must have recorded that it is not in sync.
func (s *Standby) StartCopy(primary *Identity, options treecopy.Options) (*treecopy.Copier, error) {
	v := s.volume
	var adopted history.History
	if err := codec.Decode(primary.History, &adopted); err != nil {
		return nil, err
	}
	if own := v.tree.GetFileSystemType(); own != primary.FileSystemType {
		return nil, fmt.Errorf("export directory %q is on %s, and the primary's on %s; use the same type, since their limits differ",
			v.options.ExportDirectory, mounttable.FormatType(own), mounttable.FormatType(primary.FileSystemType))
	}
	if primary.HasNanoseconds && !v.tree.HasNanoseconds() {
		return nil, fmt.Errorf("export directory %q is on a file system with 128-byte inodes, which would drop the nanoseconds of the primary's times; format it with mkfs.ext4 -I 256",
			v.options.ExportDirectory)
	}
	if v.checkClock(); s.CheckDirectories() != nil || v.lifecycle.Err() != nil {
		return nil, v.lifecycle.Err()
	}
	if err := s.checkDisposable(&adopted); err != nil {
		return nil, err
	}
	if err := s.markIncomplete(&adopted); err != nil {
		return nil, err
	}
	if err := cmp.Or(v.witnesses.RemoveContradicting(&adopted), v.stages.ClearStages()); err != nil {
		return nil, err
	}
	options.DetachedPath = filepath.Join(v.options.StateDirectory, backing.DetachedDirectoryName)
	options.OnStep = func(step string) error {
		v.checkClock()
		return cmp.Or(v.lifecycle.Err(), v.lifecycle.RunFailpoint(step))
	}
	options.RetryWithoutQuotas = v.store.RetryWithoutQuotas
	options.SourceTime, options.OwnTime = v.getPairedTimes(primary)
	return treecopy.NewCopier(v.GetTree(), options)
}

// checkDisposable returns an error if a copy from a primary with the adopted history could remove the only copy of a file.
func (s *Standby) checkDisposable(adopted *history.History) error {
	v := s.volume
	v.roleMu.Lock()
	isFormerPrimary := v.follower == nil
	v.roleMu.Unlock()
	var content string
	switch {
	case !adopted.HasSameSecret(&v.state.History):
		content = "are not a copy of this volume's history"
	case isFormerPrimary && adopted.WasForcedSince(&v.state.History):
		content = "may be missing on the primary, which was forced"
	default:
		return nil
	}
	directory, err := os.Open(s.openExportPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	if _, err := directory.Readdirnames(1); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("export directory %q has files that %s; move them elsewhere, with state directory %q, since the copy would remove them",
		v.options.ExportDirectory, content, v.options.StateDirectory)
}

// MarkForced durably notes that this replica is about to serve without proof that it is in sync.
func (s *Standby) MarkForced() error {
	v := s.volume
	v.roleMu.Lock()
	v.state.History.MarkForced()
	v.roleMu.Unlock()
	v.journal.Discard(errors.New("the replica was forced"))
	return cmp.Or(s.Checkpoint(), s.Checkpoint()) // the log falls back to the older one
}

func (s *Standby) markIncomplete(adopted *history.History) error {
	return s.setState(&recovery.SharedState{History: *adopted}, recovery.FollowerState{}, 2)
}

// FinishCopy takes the state of the paused primary that the tree is now equal to.
// Receive may follow at once. The copy counts after the next Checkpoint.
func (s *Standby) FinishCopy(pause *PausedState) error {
	var state recovery.SharedState
	if err := cmp.Or(codec.Decode(pause.State, &state), s.volume.store.Orphans.Load()); err != nil {
		return err
	}
	return s.setState(&state, recovery.FollowerState{
		IsComplete: true, AppliedPosition: s.volume.log.GetDurablePosition(), ReceivedPosition: pause.Position, ConfirmedPosition: pause.Position,
	}, 0)
}

func (s *Standby) setState(shared *recovery.SharedState, state recovery.FollowerState, checkpointCount int) error {
	v := s.volume
	s.waitForApplier()
	err := v.records.Flush(math.MaxUint64)
	if v.roleMu.Lock(); err == nil {
		err = v.state.SetSharedState(shared)
		v.witnesses.ForgetWitness()
	}
	if err == nil {
		v.tree.AssignRoot(v.state.History.GetRoot())
		v.follower = recovery.NewFollower(v.replica, &state)
		s.replaceAppliedPosition(0) // an earlier one may be of another primary's log
		err = v.follower.Start(s.replaceAppliedPosition, v.journal.AddIntent)
	}
	if err != nil {
		err = v.lifecycle.Fail(err)
	}
	v.roleMu.Unlock()
	for ; err == nil && checkpointCount > 0; checkpointCount-- {
		err = s.Checkpoint()
	}
	return err
}
