package volume

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	pageSize     = 4096
	maxBlockSize = 64 << 10 // of ext4 and XFS
	// maxParallelFileCount is the number of files that are restored or synced at a time.
	maxParallelFileCount = 16
)

var zeroBlock [maxBlockSize]byte

type extent struct {
	offset uint64
	data   []byte
}

// content is what the log says of a file's data since it was last synced. The
// journal does not order data, so the marker says nothing of it: any page of
// any of these writes may be missing or torn. Other bytes are as they were.
type content struct {
	// writes are in order. None ever reaches beyond size, where it would replace a later unlogged payload.
	writes     []extent
	size       uint64
	modifyTime protocol.Timestamp
}

type contentTable map[protocol.FileID]*content

// add takes finished changes in order.
func (t contentTable) add(change loggedChange) {
	in := change.intent
	switch {
	case in == nil:
		delete(t, change.end.FreedOrphan)
		return
	case change.end.Effects.IsSynced:
		delete(t, in.File)
		return
	case change.end.Outcome.Errno != 0:
		return
	}
	if _, changesData := in.GetFinalSize(); changesData {
		t[in.File] = cmp.Or(t[in.File], &content{})
		t[in.File].addIntent(in)
	}
	if _, modifyTime := in.GetTimes(); t[in.File] != nil && modifyTime.Nanoseconds != unix.UTIME_OMIT {
		t[in.File].modifyTime = modifyTime
	}
}

// addIntent takes successful intents in order.
func (c *content) addIntent(in *record.Intent) {
	size, changesData := in.GetFinalSize()
	if !changesData {
		return
	}
	c.size = size
	if in.Op == protocol.OpWrite {
		c.addHole(in.PriorSize, in.Offset)
		c.writes = append(c.writes, extent{in.Offset, in.Data})
		return
	}
	c.truncateWrites()
	c.addHole(in.PriorSize, size)
}

// addHole takes an extension from start that leaves a hole up to end, if that is
// larger. It zeroed the rest of the old last block, and that is data too.
func (c *content) addHole(start, end uint64) {
	if start < end {
		c.writes = append(c.writes, extent{start, zeroBlock[:min(-start%maxBlockSize, end-start)]})
	}
}

func (c *content) truncateWrites() {
	c.writes = slices.DeleteFunc(c.writes, func(write extent) bool { return write.offset >= c.size || len(write.data) == 0 })
	for index, write := range c.writes {
		c.writes[index].data = write.data[:min(uint64(len(write.data)), c.size-write.offset)]
	}
}

func (v *Volume) restoreContents(contents contentTable) error {
	return restoreFiles(v, contents, v.restoreContent)
}

// restoreFiles runs restore for each file in parallel.
func restoreFiles[T any](v *Volume, files map[protocol.FileID]T, restore func(protocol.FileID, T) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallelFileCount)
	for id, expected := range files {
		group.Go(func() error {
			if err := v.retryWithoutQuotas(func() error { return restore(id, expected) }); err != nil && !errors.Is(err, unix.ESTALE) { // or else it was freed
				return fmt.Errorf("restore the data of %s: %w", v.describeFile(id), addRedoRemedy(err))
			}
			return nil
		})
	}
	return group.Wait()
}

// restoreContent changes only what differs, so a file that lost nothing keeps its ctime.
func (v *Volume) restoreContent(id protocol.FileID, expected *content) error {
	file, err := v.tree.OpenFile(id, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	damaged, err := expected.findDamagedPages(file)
	if err := cmp.Or(err, file.Stat()); err != nil {
		return err
	}
	if len(expected.writes) > 0 && file.Attributes.Size >= expected.size && !v.tree.HasStoredSize(file, expected.size) {
		damaged = expected.writes // their writeback has failed, although zeros read back as they should
	}
	if len(damaged) == 0 && file.Attributes.Size == expected.size && file.Attributes.ModifyTime == expected.modifyTime {
		return nil
	}
	return v.suspendProtection(file, func() error { return v.repairContent(id, expected, damaged) })
}

func (v *Volume) repairContent(id protocol.FileID, expected *content, damaged []extent) error {
	writable, err := v.tree.OpenFile(id, unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer writable.Close()
	// XFS reports an earlier failure of writeback, once, from the next call that waits for any.
	_ = unix.SyncFileRange(writable.FD, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
	if err := writable.RestoreSize(expected.size); err != nil {
		return err
	}
	for _, page := range damaged {
		if _, err := writable.WriteAt(page.data, page.offset); err != nil {
			return err
		}
	}
	if err := v.lifecycle.RunFailpoint("content-restored"); err != nil {
		return err
	}
	return writable.SetTimes(record.TimeOmitted, expected.modifyTime)
}

// findDamagedPages returns the writes, in order, that repair the pages which the disk has wrong.
func (c *content) findDamagedPages(file *tree.File) (damaged []extent, err error) {
	if c.truncateWrites(); len(c.writes) == 0 {
		return nil, nil
	}
	// After a failed flush, the page cache can hold clean pages that the disk lacks.
	if err := unix.Fadvise(file.FD, 0, 0, unix.FADV_DONTNEED); err != nil {
		return nil, err
	}
	type versions struct{ actual, expected []byte }
	pages := map[uint64]versions{}
	for _, write := range c.writes {
		for offset, data := write.offset, write.data; len(data) > 0; {
			start := offset - offset%pageSize
			page, ok := pages[start]
			if !ok {
				page.expected = make([]byte, min(pageSize, c.size-start))
				count, err := file.ReadAt(page.expected, start)
				if errors.Is(err, unix.EIO) { // ext4 cannot read a page whose write failed, until it is rewritten
					return c.writes, nil
				} else if err != nil {
					return nil, err
				}
				page.actual = bytes.Clone(page.expected[:count])
				pages[start] = page
			}
			count := copy(page.expected[offset-start:], data)
			offset, data = offset+uint64(count), data[count:]
		}
	}
	for start, page := range pages {
		if !bytes.Equal(page.actual, page.expected) {
			damaged = append(damaged, extent{start, page.expected})
		}
	}
	slices.SortFunc(damaged, func(a, b extent) int { return cmp.Compare(a.offset, b.offset) })
	return damaged, nil
}
