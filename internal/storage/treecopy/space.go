package treecopy

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The disk may be full of files that the source has removed or shrunk, and that the
// copy has not reached yet. So a task that finds no space is postponed: the end of the
// round frees what the round has detached. If that is not enough, a sweep of this tree
// leaves no file with more space than it has on the source.

const (
	// Of the consecutive rounds that lack space, every sweepInterval-th starts a sweep.
	sweepInterval    = 2
	maxShortageCount = 3 * sweepInterval
	// excessSectorCount, plus a sixteenth, is what a file's metadata may take beyond the source's.
	excessSectorCount = 16
)

// noteShortage reports whether err is a lack of space, after which the caller postpones its work. c.mu is held.
func (c *Copier) noteShortage(err error) bool {
	if !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EDQUOT) {
		return false
	}
	c.shortage = err
	return true
}

// reviewShortage ends a round.
func (c *Copier) reviewShortage() error {
	if c.shortage == nil {
		c.shortageCount = 0
		return nil
	}
	shortage := c.shortage
	if c.shortage, c.shortageCount = nil, c.shortageCount+1; c.shortageCount >= maxShortageCount {
		return fmt.Errorf("%w; the standby needs as much space as the primary uses", shortage)
	}
	if c.shortageCount%sweepInterval != 0 {
		return nil
	}
	c.pushSweep(OrphanDirectory)
	c.pushSweep(c.tree.Root)
	detached, err := c.tree.OpenDirectory(c.DetachedPath)
	if err == nil {
		c.pushSweep(detached.ID)
		detached.Close()
	}
	return ignoreGone(err)
}

func (c *Copier) pushSweep(directory protocol.FileID) {
	c.sweep.push(func(_ context.Context, q *queue) error {
		return listAll(c.tree, directory, func(entries []Entry) error {
			for _, entry := range entries {
				if entry.Attributes.IsDirectory() {
					c.pushSweep(entry.ID)
				} else {
					q.push(func(context.Context, *queue) error { return c.sweepEntry(directory, &entry) })
				}
			}
			return nil
		})
	})
}

// sweepEntry removes a name of a file that the source lacks, or empties a file that is larger here.
func (c *Copier) sweepEntry(directoryID protocol.FileID, entry *Entry) error {
	var content Content
	if err := c.Source.Read(&ReadRequest{File: entry.ID}, &content); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if content.IsGone {
		directory, err := c.tree.open(directoryID, unix.O_PATH)
		if err != nil {
			return err
		}
		defer directory.Close()
		c.touched[directoryID] = true
		return c.removeEntry(directory, entry.Name, false, false, false)
	}
	sectorCount := content.Attributes.BlockCount
	if entry.Attributes.GetType() != unix.S_IFREG || entry.Attributes.BlockCount <= sectorCount+sectorCount/16+excessSectorCount {
		return nil
	}
	file, err := c.openForUpdate(entry.ID)
	if err != nil {
		return err
	}
	defer file.Close()
	return c.emptyFile(file)
}
