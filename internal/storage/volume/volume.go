// Package volume executes calls on one exported tree, durably and at most once.
// docs/recovery.md argues why each step is safe.
//
// Lock order: a file's pages, a session slot, the admission gate, names, inodes,
// and a log reservation. The holder of a reservation takes no further lock.
package volume

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/coherence"
	"nelmark.example/nelfs/internal/storage/commit"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/orphan"
	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	tickInterval = time.Second
	sweepTicks   = 10
)

var errClosed = errors.New("the volume is closed")

// Volume is an exported tree with its log, sessions, locks and orphans.
type Volume struct {
	options   Options
	lifecycle *lifecycle.State
	startTime protocol.Timestamp
	stateLock *os.File
	tree      *tree.Tree
	store     *backing.Store
	log       *wal.Log
	watch     *treewatch.Watch
	history   history.History // constant once Open has returned

	witnesses *history.Witnesses

	sessions     *session.Table
	fileLocks    *filelock.Table
	keys         *keylock.Table
	resolver     *resolve.Resolver // nil until start
	listings     *readdir.Lister   // nil until start
	reader       *readpath.Reader  // nil until start
	executor     *fsop.Executor
	stages       *largewrite.Directory
	largeWrites  *largewrite.Manager // nil until start
	progress     *progress.Tracker
	slowLeaseEnd atomic.Int64 // until when, by ReadClock, SlowLeases applies
	orphans      *orphan.Directory
	reaper       *orphan.Reaper
	holds        *hold.Table
	recalls      *recall.Table
	clock        backing.FileClock
	view         *visibility.View // nil until start
	marker       *backing.Marker
	committer    *commit.Committer // nil until start
	marks        *deferral.MarkTable
	coherence    *coherence.Manager // nil until start
	unlogged     *deferral.UnloggedFiles
	records      *recordlog.Log
	monitor      monitor
	isServing    bool

	replicaID uint64
	primaryLease
	isProbing       atomic.Bool // see probeStalledLog
	link            *mirroring.Link
	coherenceTables *coherence.Tables
	pairing         pairingFile
	// roleMu orders snapshots with changes of role, and guards follower, which is nil on a primary.
	roleMu   sync.Mutex
	follower *follower
}

// Open recovers the volume. It can serve calls as soon as Open returns.
func Open(options Options) (*Volume, error) {
	if err := options.checkState(); err != nil {
		return nil, err
	}
	v, err := load(options, false)
	if err != nil {
		return nil, err
	}
	if v.follower != nil {
		err = fmt.Errorf("state directory %q is a standby's, which may be out of date; serve it as a mirrored volume or, to accept the loss, run `nelfs volume accept-rollback`",
			options.StateDirectory)
	} else if err = cmp.Or(v.witnesses.CheckStored(v.getHistoryEnd()), v.witnesses.CheckSuperseded()); err == nil {
		err = v.start()
	}
	if err == nil {
		return v, nil
	}
	if rollback, isRolledBack := errors.AsType[history.RollbackError](err); isRolledBack {
		err = errors.Join(err, v.markRolledBack(rollback))
	}
	_ = v.Close()
	return nil, err
}

// load recovers a replica in either role. isNewStandby gives the role of one that has no checkpoint yet.
func load(options Options, isNewStandby bool) (_ *Volume, err error) {
	options.setDefaults()
	v := &Volume{
		options: options, progress: new(progress.Tracker), coherenceTables: new(coherence.Tables), marks: new(deferral.MarkTable), unlogged: new(deferral.UnloggedFiles),
		keys: new(keylock.Table), recalls: new(recall.Table), sessions: session.NewTable(), fileLocks: filelock.NewTable(),
	}
	// Calls may be waiting for the room in the log that a failed one has reserved.
	v.lifecycle = lifecycle.NewState(func(cause error) { v.log.Fail(cause) }, options.OnStep)
	v.link = &mirroring.Link{Lifecycle: v.lifecycle, Clock: options.Clock, CheckClock: v.checkClock}
	v.marks.Reset()
	v.witnesses = &history.Witnesses{
		History: &v.history, GetDurablePosition: func() uint64 { return v.log.GetDurablePosition() },
		WitnessPath: options.WitnessPath, StateDirectory: options.StateDirectory, Lifecycle: v.lifecycle, Logger: options.Logger,
	}
	v.witnesses.Initialize()
	v.leaseEnd.Store(int64(NoLease))
	if v.replicaID = history.MakeReplicaID(); isNewStandby {
		v.follower = newFollower(v, &followerState{})
	}
	defer func() {
		if err != nil {
			_ = v.Close()
		}
	}()
	if v.stateLock, err = options.lockState(); err != nil {
		return nil, err
	}
	if err := v.pairing.load(v.stateLock, options.PairingMargin); err != nil {
		return nil, err
	}
	if v.tree, err = tree.Open(options.ExportDirectory); err != nil {
		return nil, err
	}
	if options.OnForeignChange != nil {
		if v.watch, err = treewatch.Start(options.ExportDirectory, options.Logger, options.OnForeignChange); err != nil {
			return nil, err
		}
	}
	if v.marker, err = backing.OpenMarker(options.StateDirectory); err != nil {
		return nil, err
	}
	if v.clock, err = backing.OpenFileClock(); err != nil {
		return nil, err
	}
	v.store = &backing.Store{
		ExportDirectory: options.ExportDirectory, StateDirectory: options.StateDirectory,
		Tree: v.tree, Marker: v.marker, Lifecycle: v.lifecycle, Progress: v.progress, Logger: options.Logger,
	}
	v.stages = &largewrite.Directory{Store: v.store, LogSize: options.LogSize}
	v.executor = &fsop.Executor{Store: v.store, Stages: v.stages, Unlogged: v.unlogged}
	v.records = &recordlog.Log{
		Marks: v.marks, Store: v.store, Lifecycle: v.lifecycle, Apply: v.applyToSessions,
		FlushDelay: options.FlushDelay, SyncInterval: options.SyncInterval,
	}
	v.records.Initialize()
	v.tree.SetSalt(history.GetSalt(v.replicaID)) // a checkpoint replaces both
	return v, v.recover()
}

func (v *Volume) openOrphans() (err error) {
	if v.orphans, err = orphan.OpenDirectory(filepath.Join(v.options.StateDirectory, backing.OrphanDirectoryName)); err == nil {
		v.reaper = orphan.NewReaper(v.orphans, v.keys, v.freeOrphan)
		v.holds, v.store.Orphans, v.store.Reaper = v.reaper.Holds, v.orphans, v.reaper
	}
	return err
}

// start makes a recovered primary serve.
func (v *Volume) start() (err error) {
	// After recovery: a file that it creates again is not new.
	if v.startTime, err = v.clock.Read(); err != nil {
		return err
	}
	for _, recovered := range v.sessions.List() {
		v.holds.AddSession(recovered.ID, true)
		v.recalls.AddSession(recovered.ID, recovered.HasHadPages.Load())
	}
	v.coherenceTables.MarkInherited()
	v.marks.AwaitReplays()
	v.connectParts()
	v.committer.ReserveReplaySpace()
	v.isServing = true
	v.lifecycle.Go(v.runTicks)
	v.lifecycle.Go(v.records.RunFlusher)
	v.lifecycle.Go(v.records.RunSyncer)
	v.lifecycle.Go(v.coherence.RunSweeper)
	if v.options.WitnessPath != "" {
		v.witnesses.StartWriter(v.replicaID)
	}
	v.lifecycle.Go(func() {
		if err := v.reaper.Run(v.lifecycle.Done()); err != nil {
			_ = v.lifecycle.Fail(err)
		}
	})
	return nil
}

// Close leaves the tree complete by itself. No call may be running. Sessions stay
// in the log, so that their clients resume after a restart.
func (v *Volume) Close() (err error) {
	v.lifecycle.Stop(errClosed)
	v.lifecycle.WaitForTasks()
	v.committer.ReleaseReplaySpace()
	v.monitor.inspections.Lock()
	defer v.monitor.inspections.Unlock()
	if v.isServing && errors.Is(v.lifecycle.Err(), errClosed) {
		v.isServing = false
		v.records.ExpireMarks(math.MaxUint64)
		err = v.log.Checkpoint()
	}
	if v.log != nil {
		err = cmp.Or(err, v.log.Close())
	}
	v.unlogged.CloseAll()
	if v.marker != nil {
		v.marker.Close()
	}
	v.clock.Close()
	if v.orphans != nil {
		v.orphans.Close()
	}
	if v.tree != nil {
		v.tree.Close()
	}
	v.watch.Close()
	_ = v.stateLock.Close()
	return err
}

// EndLargeWrites prepares a planned stop. It waits until the running in-place writes are undone, which can
// outlast the other calls' timeout, so those must still be served. Later writes wait for it.
func (v *Volume) EndLargeWrites() { v.largeWrites.Suspend() }

// ResumeLargeWrites admits in-place writes again after EndLargeWrites has returned, if the stop is delayed.
func (v *Volume) ResumeLargeWrites() { v.largeWrites.Resume() }

// Done is closed once the volume has failed or is closed.
func (v *Volume) Done() <-chan struct{} { return v.lifecycle.Done() }

// Err returns why the volume stopped, or nil. A reply may be sent only if Err
// is nil after it was computed: a failed mutation unlocks a half-done step.
func (v *Volume) Err() error { return v.lifecycle.Err() }

// GetBaseID returns the file that a location starts from.
func (v *Volume) GetBaseID(location *protocol.Location) protocol.FileID {
	return v.resolver.GetBaseID(location)
}

// ReadClock returns the clock that deadlines refer to.
func (v *Volume) ReadClock() time.Duration { return v.options.Clock() }

// GetLease returns the lease for a Welcome, from which the client derives its ping interval.
// It is at most DefaultLease, since Options.GetLease may shorten the lease of a connected client.
func (v *Volume) GetLease() time.Duration { return min(v.options.getSessionLease(), DefaultLease) }

func (v *Volume) runTicks() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	previousPosition := v.log.GetDurablePosition()
	for tick := 1; ; tick++ {
		select {
		case <-v.lifecycle.Done():
			return
		case <-ticker.C:
		}
		v.tree.CloseShared()
		if v.WaitForLease() != nil { // a client cannot be heard meanwhile, so that time does not count
			return
		}
		for _, expired := range v.ageLeases(tick) {
			v.monitor.expiryCount.Add(1)
			v.options.Logger.Warn("session lease expired", "host", expired.Host, "mount", expired.MountName,
				"remedy", "none, if that host is off; otherwise restart its programs that had locks")
			v.lifecycle.Go(func() {
				_ = v.EndSession(expired) // an error has stopped the volume
				expired.Disconnect()
			})
		}
		v.probeStalledLog()
		if time.Duration(tick)*tickInterval >= v.options.ReplayTimeout {
			v.abortBlockingReplays()
		}
		position := v.log.GetDurablePosition()
		if !v.options.KeepsIdleMarks {
			v.records.ExpireMarks(previousPosition)
		}
		previousPosition = position
		if tick%sweepTicks == 0 {
			v.holds.Sweep()
			v.listings.Sweep()
			v.largeWrites.SweepStages()
		}
	}
}
