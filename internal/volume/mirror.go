package volume

import (
	"bytes"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/treecopy"
	"nelmark.example/nelfs/internal/wal"
)

// NoLease is the lease end of a volume that no other replica can take over.
const NoLease time.Duration = math.MaxInt64

// MaxShippedSize is the limit for the payload of a ShippedBatch. Any one record is smaller.
const MaxShippedSize = wal.MaxRecordSize - 4096

// ShippedBatch is a part of a primary's log.
type ShippedBatch struct {
	wal.Batch
	ConfirmedPosition wal.Position // the primary's durable position when it was sent
}

func (b *ShippedBatch) code(c *codec.Codec) {
	for _, field := range [...]*uint64{&b.Start, &b.End, &b.ConfirmedPosition} {
		codec.Unsigned(c, field)
	}
	c.Bytes(&b.Payload, MaxShippedSize)
}

// Mirror takes a primary's log to its standby.
type Mirror interface {
	// Ship is called for one batch at a time. wait returns once the standby has
	// flushed it, or can no longer be promoted; an error stops the volume.
	Ship(batch *ShippedBatch) (wait func() error)
}

// mirroring is a primary's side of replication.
type mirroring struct {
	// mirror is set only while the log is paused, so it is constant for the holder of a reservation, or becomes nil.
	mirror  atomic.Pointer[Mirror]
	tracker atomic.Pointer[ChangeTracker]

	leaseEnd     atomic.Int64 // a time of Options.Clock, or NoLease
	leaseMu      sync.Mutex
	leaseChanged chan struct{} // closed and replaced under leaseMu
}

// Identity describes a primary to a replica that is about to copy it.
type Identity struct {
	ReplicaID      uint64
	FileSystemType int64
	History        []byte
}

// GetIdentity returns the volume's Identity, which includes its secret.
func (v *Volume) GetIdentity() Identity {
	return Identity{v.replicaID, v.tree.GetFileSystemType(), codec.Append(nil, &v.history)}
}

// GetReplicaID returns a random number that names the state directory. A replaced disk has another.
func (v *Volume) GetReplicaID() uint64 { return v.replicaID }

// GetTree returns the export and the orphans, for a copy or a comparison.
func (v *Volume) GetTree() *treecopy.Tree {
	return &treecopy.Tree{Tree: v.tree, OrphanPath: filepath.Join(v.options.StateDirectory, orphanDirectoryName)}
}

// Fail stops the volume at once, and returns why it has stopped.
func (v *Volume) Fail(cause error) error { return v.fail(cause) }

// CheckStandby stops the volume if server has seen a point in its history that the disk lacks.
func (v *Volume) CheckStandby(server string, seen protocol.Witness) error {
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
func (v *Volume) Pause(timeout time.Duration) (resume func(Mirror), _ error) {
	resumeLog, err := v.log.Pause(timeout)
	return func(mirror Mirror) {
		if mirror != nil {
			v.mirror.Store(&mirror)
		}
		resumeLog()
	}, err
}

// GetPausedState may be called only during a pause.
func (v *Volume) GetPausedState() PausedState {
	state := v.getSharedState()
	return PausedState{codec.Append(nil, &state), v.log.GetDurablePosition()}
}

// RemoveMirror stops shipping the log.
func (v *Volume) RemoveMirror() { v.mirror.Store(nil) }

func (v *Volume) shipBatch(batch wal.Batch) (wait func() error) {
	mirror := v.mirror.Load()
	if mirror == nil {
		return nil
	}
	batch.Payload = bytes.Clone(batch.Payload)
	return (*mirror).Ship(&ShippedBatch{batch, v.log.GetDurablePosition()})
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
	for !v.hasLease() && v.Err() == nil {
		v.leaseMu.Lock()
		if v.leaseChanged == nil {
			v.leaseChanged = make(chan struct{})
		}
		changed := v.leaseChanged
		if v.leaseMu.Unlock(); !v.hasLease() {
			v.waitFor(changed, nil)
		}
	}
	return v.Err()
}

func (v *Volume) hasLease() bool {
	end := time.Duration(v.leaseEnd.Load())
	return end == NoLease || v.options.Clock() < end
}

// reserveIntent returns the intent's encoding, and room for it and its outcome.
// A standby needs every payload in the log.
func (v *Volume) reserveIntent(id requestID, in *intent) (data []byte, reservation *wal.Reservation, err error) {
	for {
		mirror := v.mirror.Load()
		in.isUnlogged = mirror == nil && in.isDeferrable() && len(in.data) >= minUnloggedSize
		if mirror != nil && in.stageID != 0 {
			if err := v.logStage(id, in); err != nil {
				return nil, nil, err
			}
		}
		data = codec.Append(make([]byte, 0, 512), &record{id: id, intent: in})
		if reservation, err = v.log.Reserve(len(data)+maxOutcomeSize, 2); err != nil {
			return nil, nil, err
		}
		if current := v.mirror.Load(); current == nil || current == mirror {
			return data, reservation, nil
		}
		reservation.Release()
	}
}

// logStage copies a stage into the log. If the stage is incomplete, the write will fail.
func (v *Volume) logStage(id requestID, in *intent) (err error) {
	payload, mapErr := v.mapStage(id.session, in.stageID, in.length)
	if mapErr != nil {
		in.stageID = absentStageID // not even if a late part completes it
		return nil
	}
	defer func() { _ = unix.Munmap(payload) }()
	for offset := 0; err == nil && offset < len(payload); offset += protocol.MaxDataSize {
		part := stagePart{in.stageID, uint64(offset), payload[offset:min(offset+protocol.MaxDataSize, len(payload))]}
		err = v.logRecord(&record{id: requestID{session: id.session}, stagePart: &part}, v.log.Flush)
	}
	return err
}
