package volume

import (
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
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// newVolume makes the parts that a replica has in every role. load opens their files.
func newVolume(options Options) *Volume {
	v := &Volume{
		options: options, progress: new(progress.Tracker), replicaID: history.MakeReplicaID(), state: recovery.NewState(),
		unlogged: new(deferral.UnloggedFiles), keys: new(keylock.Table), recalls: new(recall.Table), journal: new(changejournal.Journal),
	}
	v.feed = new(changefeed.Feed)
	v.keys.OnChangeLock = v.feed.ObserveLock
	// Calls may be waiting for the room in the log that a failed one has reserved.
	v.lifecycle = lifecycle.NewState(func(cause error) { v.log.Fail(cause) }, options.OnStep)
	v.store = &backing.Store{
		ExportDirectory: options.ExportDirectory, StateDirectory: options.StateDirectory,
		Lifecycle: v.lifecycle, Progress: v.progress, Logger: options.Logger,
	}
	v.stages = &largewrite.Directory{Store: v.store, LogSize: options.getLogOptions().Size}
	v.executor = &fsop.Executor{Store: v.store, Stages: v.stages, Unlogged: v.unlogged}
	v.records = &recordlog.Log{
		Marks: v.state.Marks, Store: v.store, Lifecycle: v.lifecycle, Apply: v.state.ApplyToSessions, SyncFiles: v.syncUnloggedFiles,
		FlushDelay: options.FlushDelay, SyncInterval: options.SyncInterval,
	}
	v.records.Initialize()
	v.replica = &recovery.Replica{Store: v.store, State: v.state, Stages: v.stages, Executor: v.executor, OnProgress: options.OnRecoveryStep}
	v.witnesses = &history.Witnesses{
		History: &v.state.History, GetCoveredPosition: v.records.GetCoveredPosition,
		WitnessPath: options.WitnessPath, StateDirectory: options.StateDirectory, Lifecycle: v.lifecycle, Logger: options.Logger,
	}
	v.witnesses.Initialize()
	v.link = &mirroring.Link{Lifecycle: v.lifecycle, Clock: options.Clock, CheckClock: v.checkClock, Journal: v.journal}
	v.leaseEnd.Store(int64(NoLease))
	return v
}

// connectParts makes the parts that execute calls. It follows recovery, which replaces the tables that they use.
func (v *Volume) connectParts() {
	v.view = &visibility.View{Keys: v.keys, Tree: v.tree, Orphans: v.store.Orphans, Marks: v.state.Marks, Lifecycle: v.lifecycle, FlushLog: v.records.Flush, IsLogDurable: v.records.IsDurable}
	v.view.Initialize(v.options.Clock)
	v.resolver = &resolve.Resolver{Tree: v.tree, Keys: v.keys, Watch: v.watch, View: v.view}
	v.coherence = &coherence.Manager{
		Uses: v.state.Uses, Sessions: v.state.Sessions, Holds: v.holds, Recalls: v.recalls, FileLocks: v.state.FileLocks, Keys: v.keys, Tree: v.tree,
		View: v.view, Resolver: v.resolver, Records: v.records, Lifecycle: v.lifecycle, Logger: v.options.Logger, StartTime: v.startTime,
	}
	v.listings = readdir.NewLister(v.tree, v.watch, v.progress, [16]byte(v.state.History.DeriveKey("directory offsets")), v.options.ListingCapacity)
	v.reader = &readpath.Reader{
		Tree: v.tree, Keys: v.keys, Watch: v.watch, Feed: v.feed, Listings: v.listings, View: v.view, Resolver: v.resolver, Coherence: v.coherence,
		Lifecycle: v.lifecycle, Progress: v.progress, Logger: v.options.Logger, StartTime: v.startTime,
	}
	v.filler = &fill.Filler{Reader: v.reader, Pages: v.coherence}
	v.filler.Initialize()
	v.largeWrites = &largewrite.Manager{
		Store: v.store, Stages: v.stages, Keys: v.keys, Marks: v.state.Marks, View: v.view, Resolver: v.resolver, Records: v.records, Link: v.link,
		FreeSpeculativeSpace: v.coherence.FreeSpeculativeSpace,
	}
	v.committer = &commit.Committer{
		Store: v.store, Keys: v.keys, View: v.view, Resolver: v.resolver, Listings: v.listings, Recaller: v.coherence,
		Log: v.log, Records: v.records, Marks: v.state.Marks, Link: v.link,
		Executor: v.executor, Stages: v.stages, LargeWrites: v.largeWrites,
		ReadClock: v.readFileClock, EpochNonce: v.state.History.GetEpochNonce(), ReplayTimeout: v.options.ReplayTimeout,
	}
}

func (v *Volume) readFileClock() (protocol.Timestamp, error) {
	if v.options.ReadFileClock != nil {
		return v.options.ReadFileClock()
	}
	return v.clock.Read()
}
