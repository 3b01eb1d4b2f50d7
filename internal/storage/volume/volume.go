// Package volume executes calls on one exported tree, durably and at most once. It opens and
// closes a replica, changes its role, keeps its sessions, and gives each call to the part for it:
//
//	readpath    calls that change nothing
//	fill        the entries of caches
//	commit      mutations, which fsop applies
//	coherence   what other clients' kernels keep, and file locks
//	largewrite  the parts of large writes
//	recovery    a start after a crash, and a standby's tree
//
// No part knows a Volume, and readpath, commit and coherence know each other only through
// interfaces. Package lockorder states the lock order. docs/design/recovery.md argues why each step is safe.
package volume

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/changefeed"
	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/storage/coherence"
	"nelmark.example/nelfs/internal/storage/commit"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/fill"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/recovery"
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
	progress  *progress.Tracker
	monitor   monitor

	// A replica has these in every role.
	replicaID uint64
	stateLock *os.File
	pairing   pairingFile
	tree      *tree.Tree
	watch     *treewatch.Watch
	clock     backing.FileClock
	store     *backing.Store
	stages    *largewrite.Directory
	executor  *fsop.Executor
	log       *wal.Log
	records   *recordlog.Log
	unlogged  *deferral.UnloggedFiles
	state     *recovery.State // its History is constant while the volume serves
	replica   *recovery.Replica
	witnesses *history.Witnesses
	keys      *keylock.Table
	feed      *changefeed.Feed
	holds     *hold.Table
	recalls   *recall.Table
	link      *mirroring.Link
	journal   *changejournal.Journal

	storedVersion uint32 // the record.FormatVersion of the checkpoint that it was loaded from
	isRecovered   bool   // load has succeeded, and Close has not run

	// roleMu orders snapshots with changes of role, and guards follower, which is nil on a primary.
	roleMu   sync.Mutex
	follower *recovery.Follower

	// These are zero until start.
	isServing   bool
	startTime   protocol.Timestamp
	view        *visibility.View
	resolver    *resolve.Resolver
	listings    *readdir.Lister
	reader      *readpath.Reader
	filler      *fill.Filler
	coherence   *coherence.Manager
	largeWrites *largewrite.Manager
	committer   *commit.Committer

	// resumed is nil unless PauseTree holds new mutations back, until it is closed. pauseMu is held from a pause to its resume.
	resumed       atomic.Pointer[chan struct{}]
	pauseMu       sync.Mutex
	mutationCount atomic.Int64 // between enterTree and leaveTree

	primaryLease
	isProbing    atomic.Bool  // see probeStalledLog
	slowLeaseEnd atomic.Int64 // until when, by ReadClock, SlowLeases applies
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
		v.journal.Discard(errors.New("the volume is not mirrored"))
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
	v := newVolume(options)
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
	if !options.IsReadOnly {
		v.tree.SetUsageDirectory(int(v.stateLock.Fd()))
	}
	if options.OnForeignChange != nil {
		if v.watch, err = treewatch.Start(options.ExportDirectory, options.Logger, options.OnForeignChange); err != nil {
			return nil, err
		}
		if err := v.tree.CloneWithoutDevices(); err != nil {
			options.Logger.Warn("opens take more CPU time, since the export's mount cannot be cloned", "error", err,
				"remedy", "give the server CAP_SYS_ADMIN, and do not make that mount unbindable")
		}
	}
	if v.store.Marker, err = backing.OpenMarker(options.StateDirectory); err != nil {
		return nil, err
	}
	if v.clock, err = backing.OpenFileClock(); err != nil {
		return nil, err
	}
	v.store.Tree = v.tree
	if isNewStandby {
		v.follower = recovery.NewFollower(v.replica, &recovery.FollowerState{})
	}
	v.tree.SetSalt(history.GetSalt(v.replicaID)) // a checkpoint replaces both
	if err := removeOutdatedJournal(getDescriptorPath(v.stateLock)); err != nil {
		return nil, err
	}
	if err := v.openJournal(); err != nil {
		return nil, err
	}
	if err := cmp.Or(v.recover(), v.tree.Aliases.Err()); err != nil {
		return nil, err
	}
	v.tree.Aliases.SetErrorHandler(func(err error) { _ = v.lifecycle.Fail(err) })
	if options.IsReadOnly {
		v.store.Orphans.ReleaseReserve()
	}
	if v.journal.IsEnabled() {
		v.lifecycle.Go(v.runJournalSaver)
	}
	v.isRecovered = true
	return v, nil
}

// start makes a recovered primary serve.
func (v *Volume) start() (err error) {
	v.lockAndNoteProgress()
	// After recovery: a file that it creates again is not new.
	if v.startTime, err = v.clock.Read(); err != nil {
		return err
	}
	for _, recovered := range v.state.Sessions.List() {
		v.holds.AddSession(recovered.ID, true)
		v.recalls.AddSession(recovered.ID, recovered.HasHadPages.Load())
	}
	v.state.Uses.MarkInherited()
	v.state.Marks.AwaitReplays()
	v.connectParts()
	v.committer.ReserveReplaySpace()
	v.coherence.OpenSpaceAccount()
	v.isServing = true
	v.lifecycle.Go(v.runTicks)
	v.lifecycle.Go(v.records.RunFlusher)
	v.lifecycle.Go(v.records.RunSyncer)
	v.lifecycle.Go(v.records.RunPayloadSyncer)
	v.lifecycle.Go(v.coherence.RunSweeper)
	if v.options.WitnessPath != "" {
		v.witnesses.StartWriter(v.replicaID)
	}
	v.lifecycle.Go(func() {
		if err := v.store.Reaper.Run(v.lifecycle.Done()); err != nil {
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
	if v.coherence != nil { // a standby has none
		v.coherence.CloseSpaceAccount()
	}
	v.monitor.inspections.Lock()
	defer v.monitor.inspections.Unlock()
	if v.isServing && errors.Is(v.lifecycle.Err(), errClosed) {
		v.isServing = false
		if err = v.records.AppendPendingOutcome(math.MaxUint64); err == nil {
			v.records.ExpireMarks(math.MaxUint64)
			err = v.log.Checkpoint()
		}
	}
	if v.log != nil {
		err = cmp.Or(err, v.log.Close())
	}
	if v.isRecovered {
		v.isRecovered = false
		_ = v.journal.Close() // after a failure, the next start takes the stop for a crash
	}
	v.unlogged.CloseAll()
	v.filler.Close()
	if v.store.Marker != nil {
		v.store.Marker.Close()
	}
	v.clock.Close()
	if v.store.Orphans != nil {
		v.store.Orphans.Close()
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
	previousPosition := v.records.GetCoveredPosition()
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
		position := v.records.GetCoveredPosition()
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
