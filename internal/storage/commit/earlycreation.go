package commit

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// The ID of a directory or symlink is known only once it has its name. An early
// creation makes it before its intent is durable, so that one flush covers the
// intent and the outcome. Its name stays locked until then, and visibility.DirectoryStamps hides
// its effect on the parent, so no call sees it. Recovery removes it if the log
// lacks the intent. See journal/early-creation.md.

// creationSlots has, for each note, the start of its running creation by metrics.ReadClock, or zero.
type creationSlots [backing.MaxEarlyCreationCount]atomic.Int64

func (s *creationSlots) acquireSlot() (index int, isAcquired bool) {
	for index := range s {
		if s[index].CompareAndSwap(0, int64(metrics.ReadClock())) {
			return index, true
		}
	}
	return 0, false
}

// getOldestAge returns how long the oldest running creation has taken, or zero.
func (s *creationSlots) getOldestAge() (age time.Duration) {
	for index := range s {
		if start := s[index].Load(); start != 0 {
			age = max(age, metrics.ReadClock()-time.Duration(start))
		}
	}
	return age
}

// earlyCreation lasts from before its system call until its outcome is durable.
type earlyCreation struct {
	parent    *tree.File
	slotIndex int
}

// mayUndoCreation returns false if recovery could not remove a file from p's directory, or would need its inode before it does.
func (p *plan) mayUndoCreation() bool {
	parent := p.FindFile(p.intent.Entry.Parent)
	return parent != nil && !parent.IsAppendOnly && !p.isShortOfInodes
}

// beginEarlyCreation saves the note for p's intent, at position, and hides its change to the directory. It returns
// nil if no slot is free, another change is running in that directory, or the disk is full.
func (c *Committer) beginEarlyCreation(p *plan, position wal.Position) *earlyCreation {
	in := &p.intent
	parent := p.FindFile(in.Entry.Parent)
	slotIndex, isAcquired := c.creationSlots.acquireSlot()
	if !isAcquired {
		return nil
	}
	if !c.View.Stamps.BeginHiddenChange(parent, func() error { return c.Records.Flush(position) }) {
		c.creationSlots[slotIndex].Store(0)
		return nil
	}
	creation := &earlyCreation{parent, slotIndex}
	note := backing.CreationNote{EpochNonce: c.EpochNonce, Position: position, Entry: in.Entry, ParentModifyTime: parent.Attributes.ModifyTime}
	if unix.Fsetxattr(c.Marker.File.FD, backing.GetCreationNoteName(slotIndex), codec.Append(nil, &note), 0) != nil { // on a full disk
		c.endEarlyCreation(creation)
		return nil
	}
	return creation
}

// endEarlyCreation makes creation, which may be nil, visible, and frees its slot. It must not follow a failure of the
// volume, whose recovery needs the note.
func (c *Committer) endEarlyCreation(creation *earlyCreation) {
	if creation != nil {
		c.View.Stamps.EndHiddenChange(creation.parent)
		c.creationSlots[creation.slotIndex].Store(0)
	}
}

// GetOldestCreationAge returns how long the oldest running early creation has taken, or zero.
func (c *Committer) GetOldestCreationAge() time.Duration { return c.creationSlots.getOldestAge() }
