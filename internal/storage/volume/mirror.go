package volume

import (
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// NoLease is the lease end of a volume that no other replica can take over.
const NoLease time.Duration = math.MaxInt64

// primaryLease is how long no other replica can take over.
type primaryLease struct {
	leaseEnd     atomic.Int64 // a time of Options.Clock, or NoLease
	leaseMu      sync.Mutex
	leaseChanged chan struct{} // closed and replaced under leaseMu
}

// Identity describes a primary to a replica that is about to copy it.
type Identity struct {
	ReplicaID      uint64
	FileSystemType int64
	History        []byte
	ClockEra       uint64 // of its ClockFloor
	HasNanoseconds bool   // in its files' times
}

// GetIdentity returns the volume's Identity, which includes its secret.
func (v *Volume) GetIdentity() Identity {
	return Identity{v.replicaID, v.tree.GetFileSystemType(), codec.Append(nil, &v.state.History), v.GetClockFloor().Era, v.tree.HasNanoseconds()}
}

// GetEpochNonce names the log that the volume's positions refer to.
func (v *Volume) GetEpochNonce() uint64 { return v.state.History.GetEpochNonce() }

// GetReplicaID returns a random number that names the state directory. A replaced disk has another.
func (v *Volume) GetReplicaID() uint64 { return v.replicaID }

// GetTree returns the export and the orphans, for a copy or a comparison.
func (v *Volume) GetTree() *treecopy.Tree {
	return &treecopy.Tree{Tree: v.tree, Feed: v.feed, OrphanPath: filepath.Join(v.options.StateDirectory, backing.OrphanDirectoryName)}
}

// TrackChanges starts a ChangeTracker.
func (v *Volume) TrackChanges() *mirroring.ChangeTracker { return v.link.TrackChanges() }

// Fail stops the volume at once, and returns why it has stopped.
func (v *Volume) Fail(cause error) error { return v.lifecycle.Fail(cause) }

// CheckStandby stops the volume if server has seen a point in its history that the disk lacks.
// After a force it only refuses server, whose copy has the discarded calls.
func (v *Volume) CheckStandby(server string, seen protocol.Witness) error {
	if v.isDiscardedByForce(seen) {
		return fmt.Errorf("the replica on %s has calls that its primary, which was forced, lacks; move its export and state directories elsewhere, since the copy would remove files", server)
	}
	_, err := v.checkWitness(server, seen)
	return err
}

// PausedState is a primary's memory state at Position, where its log ends.
type PausedState struct {
	State    []byte
	Position wal.Position
}

// Pause waits up to timeout for the running mutations, and holds later ones back
// until resume is called. resume sets the Mirror, unless its argument is nil.
func (v *Volume) Pause(timeout time.Duration) (resume func(mirroring.Mirror), _ error) {
	readmitWrites := func() {}
	if v.link.IsTracking() {
		readmitWrites = v.largeWrites.ExcludeWrites()
	}
	resumeLog, err := v.log.Pause(timeout)
	if err != nil {
		readmitWrites()
		return nil, err
	}
	return func(mirror mirroring.Mirror) {
		if mirror != nil {
			v.link.Mirror.Store(&mirror)
		}
		resumeLog()
		readmitWrites()
	}, nil
}

// GetPausedState returns the state in memory and the end of the log. It may be called only during a pause.
func (v *Volume) GetPausedState() PausedState {
	state := v.state.GetSharedState()
	return PausedState{codec.Append(nil, &state), v.log.GetDurablePosition()}
}

// Set32BitTimes sets whether later calls clamp the times that they set, as XFS without bigtime does.
func (v *Volume) Set32BitTimes(has32BitTimes bool) { v.link.Has32BitTimes.Store(has32BitTimes) }

// RemoveMirror stops shipping the log.
func (v *Volume) RemoveMirror() { v.link.Mirror.Store(nil) }

func (v *Volume) shipBatch(batch wal.Batch) (wait func() error) {
	mirror := v.link.Mirror.Load()
	if mirror == nil {
		return nil
	}
	return (*mirror).Ship(v.makeShippedBatch(batch))
}

func (v *Volume) shipEarly(part wal.Batch) {
	if mirror := v.link.Mirror.Load(); mirror != nil {
		(*mirror).ShipEarly(v.makeShippedBatch(part))
	}
}

func (v *Volume) makeShippedBatch(batch wal.Batch) *record.ShippedBatch {
	return &record.ShippedBatch{Batch: batch, ConfirmedPosition: v.log.GetDurablePosition()}
}

// waitForStandbyTree waits until the standby's tree has every change up to position, before the reply to a mutation or its
// retransmission. A backup can freeze the standby's file system at any time, and copies its tree without its log.
// Unless the mutation isDeferred, both logs already have what recovery needs of it. The caller holds no lock.
func (v *Volume) waitForStandbyTree(position wal.Position, isDeferred bool) error {
	mirror := v.link.Mirror.Load()
	if mirror == nil {
		return nil
	}
	ship := v.log.ShipEarly
	if isDeferred || !(*mirror).AcceptsEarlyParts() {
		ship = v.records.Flush
	}
	if err := ship(position); err != nil {
		return v.lifecycle.Fail(err)
	}
	(*mirror).WaitUntilApplied(position)
	return v.lifecycle.Err()
}

// minProbedStallTime exceeds the age that the progress time of a busy volume has at a tick.
const minProbedStallTime = 3 * tickInterval / 2

// probeStalledLog runs at each tick, and logs an empty record while a mirrored volume makes no progress.
// A primary stops only if a log write hangs, and a call can block on the disk before it has made one.
func (v *Volume) probeStalledLog() {
	if v.link.Mirror.Load() == nil {
		return
	}
	if now := v.ReadClock(); now-v.progress.ReadProgressTime(now) >= minProbedStallTime && v.isProbing.CompareAndSwap(false, true) {
		v.lifecycle.Go(func() {
			defer v.isProbing.Store(false)
			_ = v.records.Append(new(record.Record), v.log.Flush) // an error has stopped the volume
		})
	}
}

// SetLeaseEnd says until when, by ReadClock, no other replica can take over.
func (v *Volume) SetLeaseEnd(end time.Duration) {
	v.leaseMu.Lock()
	defer v.leaseMu.Unlock()
	if v.leaseEnd.Store(int64(end)); v.leaseChanged != nil {
		close(v.leaseChanged)
		v.leaseChanged = nil
	}
}

// WaitForLease returns nil once a reply that was computed before the call may be
// sent: the volume has not stopped, and no other replica has taken over.
func (v *Volume) WaitForLease() error {
	for !v.HasLease() && v.lifecycle.Err() == nil {
		v.leaseMu.Lock()
		if v.leaseChanged == nil {
			v.leaseChanged = make(chan struct{})
		}
		changed := v.leaseChanged
		if v.leaseMu.Unlock(); !v.HasLease() {
			v.lifecycle.WaitForSignal(changed, nil)
		}
	}
	return v.lifecycle.Err()
}

// HasLease reports whether WaitForLease would return at once.
func (v *Volume) HasLease() bool {
	end := time.Duration(v.leaseEnd.Load())
	return end == NoLease || v.options.Clock() < end
}

// syncUnloggedFiles makes the payloads that the log lacks durable on both replicas.
func (v *Volume) syncUnloggedFiles() error {
	mirror := v.link.Mirror.Load()
	if mirror == nil {
		return v.unlogged.SyncAll(v.lifecycle)
	}
	waitForStandby := (*mirror).SyncPayloads()
	if err := v.unlogged.SyncAll(v.lifecycle); err != nil {
		return err
	}
	return waitForStandby()
}
