package treecopy

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// pushUpdate makes a file's attributes, and a range of its data, equal to the source's.
func (c *Copier) pushUpdate(q *queue, id protocol.FileID, data Range) {
	q.push(func(ctx context.Context, q *queue) error {
		if data.End != EndOfFile {
			if err := q.limiter.WaitN(ctx, int(min(data.End-data.Offset, maxReadSize))); err != nil {
				return err
			}
		}
		content, err := c.updateFile(ctx, ReadRequest{File: id, Offset: data.Offset, End: data.End})
		if err != nil {
			return c.postponeUpdate(id, err, func() { c.postponed.AddFile(id, data) })
		}
		if content.Attributes.GetType() == unix.S_IFREG {
			end := min(data.End, content.Attributes.Size)
			size := min(content.NextOffset, end) - min(data.Offset, end)
			if c.Progress.ByteCount.Add(size); data.End == EndOfFile { // its size was not known before
				if err := q.limiter.WaitN(ctx, int(min(size, maxReadSize))); err != nil {
					return err
				}
			}
			if content.NextOffset < end {
				c.pushUpdate(q, id, Range{content.NextOffset, data.End})
			}
		}
		return c.OnStep("file-copied")
	})
}

// pushAllocation is pushUpdate for a range whose data has not changed.
func (c *Copier) pushAllocation(q *queue, id protocol.FileID, allocated Range) {
	q.push(func(ctx context.Context, _ *queue) error {
		if _, err := c.updateFile(ctx, ReadRequest{File: id, Offset: allocated.Offset, End: allocated.End, OmitsData: true}); err != nil {
			return c.postponeUpdate(id, err, func() { c.postponed.AddAllocation(id, allocated) })
		}
		return nil
	})
}

// postponeUpdate calls postpone if err is a lack of space, and otherwise returns it.
func (c *Copier) postponeUpdate(id protocol.FileID, err error, postpone func()) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err = fmt.Errorf("copy inode %d: %w", id.Inode, err); !c.noteShortage(err) {
		return err
	}
	postpone()
	return nil
}

func (c *Copier) openForUpdate(id protocol.FileID) (*tree.File, error) {
	return c.tree.openWithAttributes(id, unix.O_RDWR, func(file *tree.File) error { return c.unprotect(id, getProtection(file)) })
}

// updateFile returns an empty Content if either tree lacks the file.
func (c *Copier) updateFile(ctx context.Context, request ReadRequest) (content Content, _ error) {
	id := request.File
	lock := keylock.Request{Key: keylock.Key{Inode: id.Inode}, Mode: keylock.Exclusive}
	c.fileLocks.Lock(lock)
	defer c.fileLocks.Unlock(lock)
	file, err := c.openForUpdate(id)
	if err != nil {
		return content, ignoreGone(err)
	}
	defer file.Close()
	if err := c.dropCachedData(file); err != nil {
		return content, err
	}
	if !request.OmitsData {
		request.Digests, err = computeDigests(file, Range{request.Offset, request.End})
	}
	if errors.Is(err, unix.EIO) { // ext4 cannot read a block whose allocation failed at writeback
		c.mu.Lock()
		defer c.mu.Unlock()
		return content, c.emptyFile(file)
	} else if err != nil {
		return content, err
	}
	if err := c.Source.Read(&request, &content); err != nil || content.IsGone {
		return Content{}, err
	}
	c.expectProtection(id, content.Protection)
	if err := c.updateSettings(ctx, file, content.Settings); err != nil {
		return content, err
	}
	if content.Attributes.IsDirectory() {
		c.mu.Lock()
		if c.isVisitedLocked(id) {
			c.directoryTimes[id], c.touched[id] = content.Attributes.ModifyTime, true
		}
		c.mu.Unlock()
	}
	return content, c.RetryWithoutQuotas(func() error { return c.tree.applyContent(file, &content) })
}

// applyContent can be repeated after an error. It must not take Copier.mu, which precedes the lock of RetryWithoutQuotas.
func (t *Tree) applyContent(file *tree.File, content *Content) error {
	if file.Attributes.GetType() == unix.S_IFREG {
		if err := updateData(file, content); err != nil {
			return err
		}
		if err := t.updateAllocation(file, content.Allocated); err != nil {
			return err
		}
	}
	return t.updateAttributes(file, content)
}

// emptyFile frees a file's data, which the next round copies again. c.mu is held.
func (c *Copier) emptyFile(file *tree.File) error {
	c.postponed.AddFile(file.ID, Range{End: EndOfFile})
	return unix.Ftruncate(file.FD, 0)
}

// dropCachedData precedes any use of a file's data. A writeback that failed before this
// copy began has left clean pages that the disk lacks, and whose digests would match.
// The tree was synced since, so no such page is dirty; a later failure fails a checkpoint.
func (c *Copier) dropCachedData(file *tree.File) error {
	if file.Attributes.GetType() != unix.S_IFREG || file.Attributes.Size == 0 {
		return nil
	}
	if file.Attributes.Size > maxReadSize { // a smaller file is cheap to drop again, and costs no memory here
		if _, isDropped := c.dropped.LoadOrStore(file.ID, true); isDropped {
			return nil
		}
	}
	return unix.Fadvise(file.FD, 0, 0, unix.FADV_DONTNEED)
}

// computeDigests returns none for a range that has no data here.
func computeDigests(file *tree.File, data Range) (digests []Digest, _ error) {
	end := min(data.End, file.Attributes.Size, data.Offset+maxReadSize)
	if file.Attributes.GetType() != unix.S_IFREG || data.Offset >= end {
		return nil, nil
	}
	if offset, err := findData(file, data.Offset, end); err != nil || offset == end {
		return nil, err
	}
	blocks, err := readBlocks(file, data.Offset, end)
	for _, block := range blocks {
		digests = append(digests, sha256.Sum256(block))
	}
	return digests, err
}

func updateData(file *tree.File, content *Content) (err error) {
	ownSize := file.Attributes.Size
	if ownSize != content.Attributes.Size {
		err = unix.Ftruncate(file.FD, int64(content.Attributes.Size))
	}
	for _, extent := range content.Extents {
		switch {
		case err != nil:
		case extent.Data != nil:
			_, err = file.WriteAt(extent.Data, extent.Offset)
		case extent.Offset >= ownSize:
		case extent.Length >= blockSize || !isHole(file, Range{extent.Offset, extent.Offset + extent.Length}):
			err = unix.Fallocate(file.FD, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(extent.Offset), int64(extent.Length))
		}
	}
	return err
}

func isHole(file *tree.File, data Range) bool {
	offset, err := findData(file, data.Offset, data.End)
	return err == nil && offset == data.End
}

// updateAttributes changes only what differs, so that an equal file keeps its
// ctime. Each step may undo what a later one sets, and none an earlier one.
func (t *Tree) updateAttributes(file *tree.File, content *Content) error {
	own, expected := &file.Attributes, &content.Attributes
	if own.UID != expected.UID || own.GID != expected.GID {
		if err := unix.Fchownat(file.FD, "", int(expected.UID), int(expected.GID), unix.AT_EMPTY_PATH); err != nil {
			return err
		}
	}
	if err := cmp.Or(t.updateXattrs(file, content), file.Stat()); err != nil {
		return err
	}
	if own.Mode != expected.Mode && own.GetType() != unix.S_IFLNK {
		if err := unix.Chmod(file.GetPath(), expected.Mode&^unix.S_IFMT); err != nil {
			return err
		}
	}
	if own.ModifyTime == expected.ModifyTime {
		return nil
	}
	return t.copyTimes(file, expected.AccessTime, expected.ModifyTime)
}

// copyTimes gives an error for a modifyTime that the kernel would clamp.
func (t *Tree) copyTimes(file *tree.File, accessTime, modifyTime protocol.Timestamp) error {
	if modifyTime.Seconds >= math.MaxInt32 && modifyTime != (protocol.Timestamp{Seconds: math.MaxInt32}) && t.Has32BitTimes() {
		return errors.New("its mtime is after January 2038, and the standby's XFS lacks bigtime; " +
			"run `xfs_admin -O bigtime=1` on that disk, or `touch` what `find -newermt @2147483647` lists on a mount")
	}
	return file.SetTimes(accessTime, modifyTime)
}
