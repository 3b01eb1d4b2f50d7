package treecopy

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A file that loses its last name here is kept in the directory of detached
// files for as long as the source has it, so that a rename costs no second copy.

// detach removes entry, which may be absent, from directory.
func (c *Copier) detach(directory *tree.File, entry *Entry) error {
	if entry.ID == (protocol.FileID{}) {
		return nil
	}
	if err := cmp.Or(c.unprotectFile(directory), c.unprotect(entry.ID, entry.Protection)); err != nil {
		return err
	}
	if !entry.Attributes.IsDirectory() && entry.Attributes.LinkCount > 1 {
		return unix.Unlinkat(directory.FD, entry.Name, 0)
	}
	return unix.Renameat(directory.FD, entry.Name, unix.AT_FDCWD, c.DetachedPath+"/"+rand.Text())
}

// removeDetached removes the detached files that the source no longer has, or all of them.
func (c *Copier) removeDetached(removesAll bool) error {
	directory, err := c.tree.OpenDirectory(c.DetachedPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := c.removeEntries(directory, removesAll, true); err != nil {
		return fmt.Errorf("remove files from %q: %w", c.DetachedPath, err)
	}
	return nil
}

// removeEntries empties directory. A live file is detached instead, unless isTop, where it is already.
func (c *Copier) removeEntries(directory *tree.File, removesAll, isTop bool) error {
	var allNames []string // first, since the top directory gains names meanwhile
	err := readAllNames(directory, func(names []string) { allNames = append(allNames, names...) })
	for names := range slices.Chunk(allNames, maxNamesPerBatch) {
		var entries []Entry
		var ids []protocol.FileID
		for _, name := range names {
			entry, describeErr := c.tree.describeEntry(directory, name)
			entries, ids, err = append(entries, entry), append(ids, entry.ID), errors.Join(err, describeErr)
		}
		var isLive []bool
		if err == nil && !removesAll {
			err = c.Source.FindLive(ids, &isLive)
		}
		for index := 0; err == nil && index < len(entries); index++ {
			err = c.removeEntry(directory, entries[index].Name, index < len(isLive) && isLive[index], removesAll, isTop)
		}
	}
	return err
}

func (c *Copier) removeEntry(directory *tree.File, name string, isLive, removesAll, isTop bool) error {
	entry, err := c.tree.describeEntry(directory, name) // its link count may have fallen
	switch {
	case err != nil:
		return err
	case !entry.Attributes.IsDirectory() && entry.Attributes.LinkCount > 1, isLive && !isTop:
		return c.detach(directory, &entry)
	case isLive:
		return nil
	}
	if err := cmp.Or(c.unprotectFile(directory), c.unprotect(entry.ID, entry.Protection)); err != nil {
		return err
	}
	flags := 0
	if entry.Attributes.IsDirectory() {
		child, err := c.tree.OpenDirectory(directory.GetPath() + "/" + name)
		if err != nil {
			return err
		}
		err, flags = c.removeEntries(child, removesAll, false), unix.AT_REMOVEDIR
		if child.Close(); err != nil {
			return err
		}
	}
	delete(c.directoryTimes, entry.ID)
	delete(c.compared, entry.ID)
	c.dropped.Delete(entry.ID)
	c.tree.Aliases.Remove(entry.ID)
	return unix.Unlinkat(directory.FD, name, flags)
}
