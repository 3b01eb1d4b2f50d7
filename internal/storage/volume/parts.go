package volume

import (
	"nelmark.example/nelfs/internal/storage/coherence"
	"nelmark.example/nelfs/internal/storage/commit"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/visibility"
)

// connectParts makes the parts that execute calls. It follows recovery, which replaces the tables that they use.
func (v *Volume) connectParts() {
	v.view = &visibility.View{Keys: v.keys, Tree: v.tree, Orphans: v.orphans, Marks: v.marks, Lifecycle: v.lifecycle, FlushLog: v.records.Flush}
	v.view.Initialize(v.options.Clock)
	v.resolver = &resolve.Resolver{Tree: v.tree, Keys: v.keys, Watch: v.watch, View: v.view}
	v.coherence = &coherence.Manager{
		Tables: v.coherenceTables, Sessions: v.sessions, Holds: v.holds, Recalls: v.recalls, FileLocks: v.fileLocks, Keys: v.keys, Tree: v.tree,
		View: v.view, Resolver: v.resolver, Records: v.records, Lifecycle: v.lifecycle, Logger: v.options.Logger, StartTime: v.startTime,
	}
	v.listings = readdir.NewLister(v.tree, v.watch, [16]byte(v.history.DeriveKey("directory offsets")), v.options.ListingCapacity)
	v.reader = &readpath.Reader{
		Tree: v.tree, Keys: v.keys, Watch: v.watch, Listings: v.listings, View: v.view, Resolver: v.resolver, Coherence: v.coherence,
		Lifecycle: v.lifecycle, Progress: v.progress, Logger: v.options.Logger, StartTime: v.startTime,
	}
	v.largeWrites = &largewrite.Manager{Store: v.store, Stages: v.stages, Keys: v.keys, Marks: v.marks, View: v.view, Resolver: v.resolver, Records: v.records, Link: v.link}
	v.committer = &commit.Committer{
		Store: v.store, Keys: v.keys, View: v.view, Resolver: v.resolver, Listings: v.listings, Recaller: v.coherence,
		Log: v.log, Records: v.records, Marks: v.marks, Unlogged: v.unlogged, Link: v.link,
		Executor: v.executor, Stages: v.stages, LargeWrites: v.largeWrites,
		Clock: v.clock, EpochNonce: v.history.GetEpochNonce(), ReplayTimeout: v.options.ReplayTimeout,
	}
}
