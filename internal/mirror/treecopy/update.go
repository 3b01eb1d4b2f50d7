package treecopy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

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
		content, err := c.updateFile(id, data)
		if err != nil {
			return fmt.Errorf("copy inode %d: %w", id.Inode, err)
		}
		if content.Attributes.GetType() == unix.S_IFREG {
			end := min(data.End, content.Attributes.Size)
			c.Progress.ByteCount.Add(min(content.NextOffset, end) - min(data.Offset, end))
			if content.NextOffset < end {
				c.pushUpdate(q, id, Range{content.NextOffset, data.End})
			}
		}
		return c.OnStep("file-copied")
	})
}

// updateFile returns an empty Content if either tree lacks the file.
func (c *Copier) updateFile(id protocol.FileID, data Range) (content Content, _ error) {
	lock := keylock.Request{Key: keylock.Key{Inode: id.Inode}, Mode: keylock.Exclusive}
	c.fileLocks.Lock(lock)
	defer c.fileLocks.Unlock(lock)
	file, err := c.tree.openWithAttributes(id, unix.O_RDWR)
	if err != nil {
		return content, ignoreGone(err)
	}
	defer file.Close()
	request := ReadRequest{File: id, Offset: data.Offset, End: data.End}
	if request.Digests, err = computeDigests(file, data); err != nil {
		return content, err
	}
	if err := c.Source.Read(&request, &content); err != nil || content.IsGone {
		return Content{}, err
	}
	if file.Attributes.GetType() == unix.S_IFREG {
		if err := updateData(file, &content); err != nil {
			return content, err
		}
	}
	if content.Attributes.IsDirectory() {
		c.mu.Lock()
		if _, isVisited := c.directoryTimes[id]; isVisited {
			c.directoryTimes[id], c.touched[id] = content.Attributes.ModifyTime, true
		}
		c.mu.Unlock()
	}
	return content, updateAttributes(file, &content)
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
		case extent.Offset < ownSize:
			err = unix.Fallocate(file.FD, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(extent.Offset), int64(extent.Length))
		}
	}
	return err
}

// updateAttributes changes only what differs, so that an equal file keeps its
// ctime. Each step may undo what a later one sets, and none an earlier one.
func updateAttributes(file *tree.File, content *Content) error {
	own, expected := &file.Attributes, &content.Attributes
	if own.UID != expected.UID || own.GID != expected.GID {
		if err := unix.Fchownat(file.FD, "", int(expected.UID), int(expected.GID), unix.AT_EMPTY_PATH); err != nil {
			return err
		}
	}
	if err := cmp.Or(updateXattrs(file, content.Xattrs), file.Stat()); err != nil {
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
	return file.SetTimes(expected.AccessTime, expected.ModifyTime)
}

func updateXattrs(file *tree.File, expected map[string][]byte) error {
	own, err := readXattrs(file)
	for name := range own {
		if _, ok := expected[name]; !ok {
			err = errors.Join(err, unix.Removexattr(file.GetPath(), name))
		}
	}
	for name, value := range expected {
		if ownValue, ok := own[name]; !ok || !bytes.Equal(ownValue, value) {
			if setErr := unix.Setxattr(file.GetPath(), name, value, 0); setErr != nil {
				err = errors.Join(err, fmt.Errorf("set extended attribute %q: %w", name, setErr))
			}
		}
	}
	return err
}
