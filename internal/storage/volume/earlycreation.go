package volume

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/metrics"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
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

// beginEarlyCreation returns nil if p's intent, at position, must be durable before its execution.
func (v *Volume) beginEarlyCreation(p *plan, position wal.Position) *earlyCreation {
	in := &p.intent
	if fileType := in.Mode & unix.S_IFMT; in.Op != protocol.OpMakeNode || fileType != unix.S_IFDIR && fileType != unix.S_IFLNK {
		return nil
	}
	// Recovery could not remove the file, or would need its inode before it does.
	parent := p.FindFile(in.Entry.Parent)
	if parent.IsAppendOnly || p.isShortOfInodes {
		return nil
	}
	slotIndex, isAcquired := v.creationSlots.acquireSlot()
	if !isAcquired {
		return nil
	}
	if !v.view.Stamps.BeginHiddenChange(parent, func() error { return v.records.Flush(position) }) {
		v.creationSlots[slotIndex].Store(0)
		return nil
	}
	creation := &earlyCreation{parent, slotIndex}
	note := backing.CreationNote{EpochNonce: v.history.getEpochNonce(), Position: position, Entry: in.Entry, ParentModifyTime: parent.Attributes.ModifyTime}
	if unix.Fsetxattr(v.marker.File.FD, backing.GetCreationNoteName(slotIndex), codec.Append(nil, &note), 0) != nil { // on a full disk
		v.endEarlyCreation(creation)
		return nil
	}
	return creation
}

// endEarlyCreation takes nil too. It must not follow a failure of the volume, whose recovery needs the note.
func (v *Volume) endEarlyCreation(creation *earlyCreation) {
	if creation != nil {
		v.view.Stamps.EndHiddenChange(creation.parent)
		v.creationSlots[creation.slotIndex].Store(0)
	}
}

// undoEarlyCreations removes the files whose intents the log lacks. It needs the aliases.
func (v *Volume) undoEarlyCreations() error {
	for slotIndex := range backing.MaxEarlyCreationCount {
		data, err := v.marker.File.ReadXattr(backing.GetCreationNoteName(slotIndex))
		if err != nil && !errors.Is(err, unix.ENODATA) && !errors.Is(err, unix.EOPNOTSUPP) {
			return fmt.Errorf("read an xattr of %q: %w", v.marker.Path, err)
		}
		var note backing.CreationNote
		if codec.Decode(data, &note) != nil || note.EpochNonce != v.history.getEpochNonce() || note.Position < v.log.GetDurablePosition() {
			continue
		}
		if err := v.undoCreation(&note); err != nil && !errors.Is(err, unix.ESTALE) {
			return fmt.Errorf("remove %q, which was never logged, from inode %d: %w", note.Entry.Name, note.Entry.Parent.Inode, err)
		}
	}
	return nil
}

// undoCreation relies on the name having been absent, and locked until the crash.
func (v *Volume) undoCreation(note *backing.CreationNote) error {
	parent, err := v.tree.OpenFile(note.Entry.Parent, unix.O_PATH)
	if err != nil {
		return err
	}
	defer parent.Close()
	if err := removeEmptyNode(parent, note.Entry.Name); err != nil {
		return err
	}
	if err := v.lifecycle.RunFailpoint("creation-undone"); err != nil {
		return err
	}
	return parent.SetTimes(record.TimeOmitted, note.ParentModifyTime) // a logged stamp replaces it later
}

// removeEmptyNode keeps anything but a symlink or an empty directory: another process has made that.
func removeEmptyNode(parent *tree.File, name string) error {
	node := tree.File{FD: parent.FD, Path: name}
	err := node.Stat()
	if err == nil && node.Attributes.IsDirectory() {
		err = unix.Unlinkat(parent.FD, name, unix.AT_REMOVEDIR)
	} else if err == nil && node.Attributes.GetType() == unix.S_IFLNK {
		err = unix.Unlinkat(parent.FD, name, 0)
	}
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTEMPTY) {
		return nil
	}
	return err
}
