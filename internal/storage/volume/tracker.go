package volume

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/mirror/treecopy"
	"nelmark.example/nelfs/internal/storage/orphan"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// ChangeTracker collects what changes in a primary while a replica copies it.
// A change is added after it is made, and before its reservation is released.
type ChangeTracker struct {
	volume  *Volume
	limiter *rate.Limiter

	mu      sync.Mutex
	changes treecopy.Changes
}

// TrackChanges replaces any earlier ChangeTracker.
func (v *Volume) TrackChanges() *ChangeTracker {
	t := &ChangeTracker{volume: v, limiter: rate.NewLimiter(rate.Inf, 1)}
	v.tracker.Store(t)
	return t
}

// Stop ends the tracking, and the limit on mutations.
func (t *ChangeTracker) Stop() { t.volume.tracker.CompareAndSwap(t, nil) }

// LimitMutations slows the volume's mutations, for a copy that cannot keep up with them.
func (t *ChangeTracker) LimitMutations(perSecond rate.Limit) { t.limiter.SetLimit(perSecond) }

// Take returns the changes since the last call.
func (t *ChangeTracker) Take() (changes treecopy.Changes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	changes, t.changes = t.changes, changes
	return changes
}

// waitForCopy precedes a mutation's locks.
func (v *Volume) waitForCopy() {
	if t := v.tracker.Load(); t != nil {
		_ = t.limiter.Wait(context.Background()) // fails only for a context
	}
}

// trackChange takes an intent that has been executed, even if it failed.
func (v *Volume) trackChange(in *record.Intent, created protocol.FileID) {
	t := v.tracker.Load()
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	c := &t.changes
	c.Count++
	for _, name := range [...]record.EntryName{in.Entry, in.Source} {
		if name.Name != "" {
			c.AddName(name.Parent, name.Name)
		}
	}
	if in.Orphan != (protocol.FileID{}) {
		c.AddName(treecopy.OrphanDirectory, orphan.FormatName(in.Orphan))
	}
	for _, directory := range in.MovedDirectories {
		c.AddFile(directory, treecopy.Range{})
	}
	c.AddFile(created, treecopy.Range{}) // the copy may have read a new directory before its mtime was set
	var data treecopy.Range
	switch { // from the old end on, since a hole must replace whatever the copy has there
	case in.Op == protocol.OpWrite, in.Op == protocol.OpAllocate:
		start := min(in.Offset, treecopy.EndOfFile)
		data = treecopy.Range{Offset: min(start, in.PriorSize), End: start + min(in.Length, treecopy.EndOfFile-start)}
		if in.Op == protocol.OpAllocate && in.Mode&^unix.FALLOC_FL_KEEP_SIZE == 0 { // it changes no existing data
			c.AddAllocation(in.File, treecopy.Range{Offset: start, End: data.End})
			data = treecopy.Range{Offset: in.PriorSize, End: max(data.End, in.PriorSize)}
		}
	case in.Change.Mask == protocol.ChangeSize:
		data = treecopy.Range{Offset: min(in.Change.Size, in.PriorSize), End: treecopy.EndOfFile}
	}
	c.AddFile(in.File, data)
}
