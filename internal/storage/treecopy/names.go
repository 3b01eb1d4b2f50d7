package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// pushScan makes a whole directory equal to the source's. It ignores any other file.
func (c *Copier) pushScan(q *queue, id protocol.FileID) {
	q.push(func(_ context.Context, q *queue) error {
		directory, err := c.tree.open(id, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME)
		if errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
			return nil
		} else if err != nil {
			return ignoreGone(err)
		}
		defer directory.Close()
		unlisted := map[string]bool{}
		err = readAllNames(directory, func(names []string) {
			for _, name := range names {
				unlisted[name] = true
			}
		})
		c.pushListing(q, ListRequest{Directory: id}, unlisted)
		return err
	})
}

// pushNames makes some names of a directory equal to the source's. It sorts them, so that
// a simulated run is reproducible: an orphan's name, and so its hash, includes a random generation.
func (c *Copier) pushNames(q *queue, directory protocol.FileID, names map[string]bool) {
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(names)), maxNamesPerBatch) {
		c.pushListing(q, ListRequest{Directory: directory, Names: batch}, nil)
	}
}

// pushListing copies the entries that request gives, and continues a scan. At
// the scan's end it looks up the names that are only here, which are unlisted.
func (c *Copier) pushListing(q *queue, request ListRequest, unlisted map[string]bool) {
	q.push(func(ctx context.Context, q *queue) error {
		c.mu.Lock()
		isVisited := c.isVisitedLocked(request.Directory)
		if c.mu.Unlock(); !isVisited {
			return nil
		}
		directory, err := c.tree.open(request.Directory, unix.O_PATH)
		if err != nil {
			return ignoreGone(err)
		}
		defer directory.Close()
		var listing Listing
		if err := c.Source.List(&request, &listing); err != nil {
			return err
		}
		for _, entry := range listing.Entries {
			delete(unlisted, entry.Name)
		}
		if listing.NextOffset != 0 {
			c.pushListing(q, ListRequest{Directory: request.Directory, Offset: listing.NextOffset}, unlisted)
		} else {
			c.pushNames(q, request.Directory, unlisted)
		}
		for _, entry := range listing.Entries {
			if err := c.copyOrPostponeEntry(q, request.Directory, directory, &entry); err != nil {
				return err
			}
		}
		return q.limiter.WaitN(ctx, min(len(listing.Entries)*entryCost, maxReadSize))
	})
}

// copyOrPostponeEntry leaves a name for the next round if other names have to change first.
func (c *Copier) copyOrPostponeEntry(q *queue, directoryID protocol.FileID, directory *tree.File, entry *Entry) error {
	// The disk is read without the lock. A name that is equal then needs no more, and any other finds warm caches.
	present, describeErr := c.tree.describeEntry(directory, entry.Name)
	isEqual := describeErr == nil && present.ID == entry.ID
	if isEqual && entry.ID == (protocol.FileID{}) {
		return nil
	}
	isEqual = isEqual && c.tree.Aliases.IsBound(tree.Alias{ID: entry.ID, KernelID: present.kernelID}) && !mustRecreate(&present, entry)
	c.mu.Lock()
	defer c.mu.Unlock()
	if isEqual {
		c.visit(q, entry, &present.Attributes, present.Settings)
		return nil
	}
	cause := c.RetryWithoutQuotas(func() error { return c.copyEntry(q, directoryID, directory, entry) })
	if cause == nil {
		return nil
	}
	err := fmt.Errorf("copy %q in the directory with inode %d: %w", entry.Name, directoryID.Inode, cause)
	switch {
	case errors.Is(cause, errCycle), c.noteShortage(err):
	// These pass once a name or a file that the source no longer has is removed.
	case errors.Is(cause, errDuplicateInode), errors.Is(cause, unix.EMLINK):
		if !c.mayRetry(directoryID, entry) {
			return err
		}
	default:
		return err
	}
	c.postponed.AddName(directoryID, entry.Name)
	return nil
}

// mayRetry reports false for an entry that keeps failing while the source stands still. c.mu is held.
func (c *Copier) mayRetry(directory protocol.FileID, entry *Entry) bool {
	if c.lastRoundFailures == nil {
		return true
	}
	key := entryKey{directory, entry.Name, entry.ID}
	c.lastRoundFailures[key]++
	return c.lastRoundFailures[key] <= maxRetryCount
}

// copyEntry makes a name refer to the file that it has in the source. c.mu is held.
func (c *Copier) copyEntry(q *queue, directoryID protocol.FileID, directory *tree.File, entry *Entry) error {
	present, err := c.tree.describeEntry(directory, entry.Name)
	if err == nil && mustRecreate(&present, entry) {
		present, err = Entry{}, c.removeEntry(directory, entry.Name, false, true, true)
	}
	if err != nil {
		return err
	}
	if present.ID != entry.ID {
		c.touched[directoryID] = true
		if err := c.detach(directory, &present); err != nil || entry.ID == (protocol.FileID{}) {
			return err
		}
		if present.Attributes, present.Settings, err = c.attach(directory, entry); err != nil {
			return err
		}
		if err := c.OnStep("entry-copied"); err != nil {
			return err
		}
	} else if alias := (tree.Alias{ID: entry.ID, KernelID: present.kernelID}); entry.ID != (protocol.FileID{}) && !c.tree.Aliases.IsBound(alias) {
		if err := c.bindAlias(alias); err != nil {
			return err
		}
		present.Attributes = protocol.Attributes{} // no copy could open it
	}
	if entry.ID != (protocol.FileID{}) {
		c.visit(q, entry, &present.Attributes, present.Settings)
	}
	return nil
}

// visit schedules the work on a file that has its name here. own is zero for a new file.
func (c *Copier) visit(q *queue, entry *Entry, own *protocol.Attributes, ownSettings Settings) {
	source, isNew := &entry.Attributes, own.Mode == 0
	if _, isVisited := c.directoryTimes[entry.ID]; !isNew && (isVisited || c.compared[entry.ID]) {
		return
	}
	c.Progress.FileCount.Add(1)
	if source.IsDirectory() { // a move may have changed its mtime
		c.directoryTimes[entry.ID], c.touched[entry.ID] = source.ModifyTime, true
	}
	if c.isIncremental && !isNew {
		return
	}
	data := Range{End: EndOfFile}
	if source.IsDirectory() {
		c.pushScan(q, entry.ID)
	}
	if source.GetType() == unix.S_IFREG {
		data.End = source.Size // anything beyond it is a later change
	}
	if source.ChangeTime.Compare(c.SourceTime) < 0 && own.ChangeTime.Compare(c.OwnTime) < 0 &&
		own.Mode == source.Mode && own.UID == source.UID && own.GID == source.GID &&
		(source.IsDirectory() || own.Size == source.Size && own.ModifyTime == source.ModifyTime) {
		c.Progress.ByteCount.Add(source.Size)
		if entry.Settings.differsFrom(ownSettings) { // 06d6d31 did not copy them
			c.pushUpdate(q, entry.ID, Range{})
		}
		return
	}
	if source.Size > maxReadSize && !source.IsDirectory() {
		c.compared[entry.ID] = true
	}
	c.pushUpdate(q, entry.ID, data)
}

// errCycle: the directory is still an ancestor of its new parent, which has yet to move.
var errCycle = errors.New("the move would make a cycle")

// attach gives the entry's file its name, which is absent. It returns the file's
// earlier attributes and settings, which are zero if it had to be created.
func (c *Copier) attach(directory *tree.File, entry *Entry) (own protocol.Attributes, settings Settings, _ error) {
	if err := c.unprotectFile(directory); err != nil {
		return own, settings, err
	}
	file, err := c.tree.OpenFile(entry.ID, unix.O_PATH)
	if errors.Is(err, unix.ESTALE) {
		return own, settings, c.create(directory, entry)
	} else if err != nil {
		return own, settings, err
	}
	defer file.Close()
	switch err := c.unprotectFile(file); {
	case err != nil:
		return own, settings, err
	case file.Attributes.LinkCount == 0: // removed by this copy or an earlier one
		return own, settings, c.create(directory, entry)
	}
	if alias := (tree.Alias{ID: file.ID, KernelID: file.KernelID}); !c.tree.Aliases.IsBound(alias) {
		if err := c.bindAlias(alias); err != nil {
			return own, settings, err
		}
	}
	if settings, err = reopenAndReadSettings(file); err != nil {
		return own, settings, err
	}
	return file.Attributes, settings, c.addName(directory, func() error {
		if file.Attributes.IsDirectory() {
			return c.moveDirectory(file, directory, entry.Name)
		}
		return file.Link(directory.FD, entry.Name)
	})
}

// create makes an empty file that only root can use until its update.
func (c *Copier) create(directory *tree.File, entry *Entry) (err error) {
	if err := c.freeIDKey(entry.ID); err != nil {
		return err
	}
	switch fileType := entry.Attributes.GetType(); fileType {
	case unix.S_IFDIR:
		err = unix.Mkdirat(directory.FD, entry.Name, 0o700)
	case unix.S_IFLNK:
		err = c.createSpecialFile(directory, entry.Settings, func() error {
			return c.addName(directory, func() error { return unix.Symlinkat(string(entry.LinkTarget), directory.FD, entry.Name) })
		})
	case unix.S_IFREG:
		err = unix.Mknodat(directory.FD, entry.Name, fileType|0o600, 0)
	default:
		err = c.createSpecialFile(directory, entry.Settings, func() error {
			return unix.Mknodat(directory.FD, entry.Name, fileType|0o600, int(entry.Attributes.Device))
		})
	}
	if err != nil {
		return err
	}
	file, err := c.tree.OpenChild(directory, entry.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	c.tree.Aliases.BindCopy(tree.Alias{ID: entry.ID, KernelID: file.KernelID})
	return nil
}

// bindAlias repairs an alias of which a crash has left one direction.
func (c *Copier) bindAlias(alias tree.Alias) error {
	err := c.freeIDKey(alias.ID)
	if err == nil {
		c.tree.Aliases.BindCopy(alias)
	}
	return err
}

var errDuplicateInode = errors.New("two other files have its inode number, so one of them was created directly in the export; replace it with a copy that is made through a mount")

// freeIDKey makes room for an alias of id. It never drops that of a file which exists here: the
// source may well have that file, and no change would make the copy read it again.
func (c *Copier) freeIDKey(id protocol.FileID) error {
	otherCount := 0
	for _, other := range c.tree.Aliases.ListIDs(id.Inode) {
		if other == id {
			return nil
		}
		file, err := c.tree.OpenFile(other, unix.O_PATH)
		if err == nil {
			err = file.Stat()
			file.Close()
		}
		switch {
		case ignoreGone(err) != nil:
			return err
		case err != nil || file.Attributes.LinkCount == 0:
			c.tree.Aliases.Remove(other)
		default:
			otherCount++
		}
	}
	if otherCount == tree.MaxIDsPerInode {
		return errDuplicateInode
	}
	return nil
}

func (c *Copier) moveDirectory(moved, destination *tree.File, name string) error {
	parent, err := c.tree.OpenChild(moved, "..")
	if err != nil {
		return err
	}
	defer parent.Close()
	oldName, err := c.findName(parent, moved)
	if err := cmp.Or(err, c.unprotectFile(parent)); err != nil {
		return err
	}
	c.touched[parent.ID], c.touched[moved.ID] = true, true
	if err := unix.Renameat(parent.FD, oldName, destination.FD, name); !errors.Is(err, unix.EINVAL) {
		return err
	}
	return errCycle
}

// findName returns the name of a directory in its parent.
func (c *Copier) findName(parent, child *tree.File) (string, error) {
	directory, err := c.tree.OpenDirectory(parent.GetPath())
	if err != nil {
		return "", err
	}
	defer directory.Close()
	for offset := uint64(0); ; {
		entries, err := directory.ReadDirectory(offset, listingSize)
		if err != nil || len(entries) == 0 {
			return "", errors.Join(err, fmt.Errorf("inode %d is not in its parent", child.KernelID.Inode))
		}
		for _, entry := range entries {
			if offset = entry.NextOffset; entry.Inode == child.KernelID.Inode {
				return entry.Name, nil
			}
		}
	}
}
