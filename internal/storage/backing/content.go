package backing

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
	PageSize     = 4096
	MaxBlockSize = 64 << 10 // of ext4 and XFS
	// MaxParallelFileCount is the number of files that are restored or synced at a time.
	MaxParallelFileCount = 16
)

// ZeroBlock has the largest block of zeros.
var ZeroBlock [MaxBlockSize]byte

// DataExtent is data at an offset in a file.
type DataExtent struct {
	Offset uint64
	Data   []byte
}

// Content is what the log says of a file's data since it was last synced. The
// journal does not order data, so the marker says nothing of it: any page of
// any of these writes may be missing or torn. Other bytes are as they were.
type Content struct {
	// Writes are in order. None ever reaches beyond Size, where it would replace a later unlogged payload.
	Writes     []DataExtent
	Size       uint64
	ModifyTime protocol.Timestamp
}

// AddIntent adds the effect of a successful intent. It takes them in the order of the log.
func (c *Content) AddIntent(in *record.Intent) {
	size, changesData := in.GetFinalSize()
	if !changesData {
		return
	}
	c.Size = size
	if in.Op == protocol.OpWrite {
		c.addHole(in.PriorSize, in.Offset)
		c.Writes = append(c.Writes, DataExtent{in.Offset, in.Data})
		return
	}
	c.truncateWrites()
	c.addHole(in.PriorSize, size)
}

// addHole adds an extension from start that leaves a hole up to end, if that is larger. It
// zeroed the rest of the old last block, and that is data too.
func (c *Content) addHole(start, end uint64) {
	if start < end {
		c.Writes = append(c.Writes, DataExtent{start, ZeroBlock[:min(-start%MaxBlockSize, end-start)]})
	}
}

func (c *Content) truncateWrites() {
	c.Writes = slices.DeleteFunc(c.Writes, func(write DataExtent) bool { return write.Offset >= c.Size || len(write.Data) == 0 })
	for index, write := range c.Writes {
		c.Writes[index].Data = write.Data[:min(uint64(len(write.Data)), c.Size-write.Offset)]
	}
}

// RestoreFiles runs restore for each file in parallel.
func RestoreFiles[T any](s *Store, files map[protocol.FileID]T, restore func(protocol.FileID, T) error) error {
	var group errgroup.Group
	group.SetLimit(MaxParallelFileCount)
	for id, expected := range files {
		group.Go(func() error {
			if err := s.RetryWithoutQuotas(func() error { return restore(id, expected) }); err != nil && !errors.Is(err, unix.ESTALE) { // or else it was freed
				return fmt.Errorf("restore the data of %s: %w", s.DescribeFile(id), AddRedoRemedy(err))
			}
			return nil
		})
	}
	return group.Wait()
}

// RestoreContent makes the data, size and mtime of the file id equal to expected. It changes only what differs, so a
// file that lost nothing keeps its ctime.
func (s *Store) RestoreContent(id protocol.FileID, expected *Content) error {
	file, err := s.Tree.OpenFile(id, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	damaged, err := expected.FindDamagedPages(file)
	if err := cmp.Or(err, file.Stat()); err != nil {
		return err
	}
	if len(expected.Writes) > 0 && file.Attributes.Size >= expected.Size && !s.Tree.HasStoredSize(file, expected.Size) {
		damaged = expected.Writes // their writeback has failed, although zeros read back as they should
	}
	if len(damaged) == 0 && file.Attributes.Size == expected.Size && file.Attributes.ModifyTime == expected.ModifyTime {
		return nil
	}
	return s.suspendProtection(file, func() error { return s.repairContent(id, expected, damaged) })
}

func (s *Store) repairContent(id protocol.FileID, expected *Content, damaged []DataExtent) error {
	writable, err := s.Tree.OpenFile(id, unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer writable.Close()
	// XFS reports an earlier failure of writeback, once, from the next call that waits for any.
	_ = unix.SyncFileRange(writable.FD, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
	if err := writable.RestoreSize(expected.Size); err != nil {
		return err
	}
	for _, page := range damaged {
		if _, err := writable.WriteAt(page.Data, page.Offset); err != nil {
			return err
		}
	}
	if err := s.Lifecycle.RunFailpoint("content-restored"); err != nil {
		return err
	}
	return writable.SetTimes(record.TimeOmitted, expected.ModifyTime)
}

// FindDamagedPages returns the writes, in order, that repair the pages which the disk has wrong.
func (c *Content) FindDamagedPages(file *tree.File) (damaged []DataExtent, err error) {
	if c.truncateWrites(); len(c.Writes) == 0 {
		return nil, nil
	}
	// After a failed flush, the page cache can hold clean pages that the disk lacks.
	if err := unix.Fadvise(file.FD, 0, 0, unix.FADV_DONTNEED); err != nil {
		return nil, err
	}
	type versions struct{ actual, expected []byte }
	pages := map[uint64]versions{}
	for _, write := range c.Writes {
		for offset, data := write.Offset, write.Data; len(data) > 0; {
			start := offset - offset%PageSize
			page, ok := pages[start]
			if !ok {
				page.expected = make([]byte, min(PageSize, c.Size-start))
				count, err := file.ReadAt(page.expected, start)
				if errors.Is(err, unix.EIO) { // ext4 cannot read a page whose write failed, until it is rewritten
					return c.Writes, nil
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
			damaged = append(damaged, DataExtent{start, page.expected})
		}
	}
	slices.SortFunc(damaged, func(a, b DataExtent) int { return cmp.Compare(a.Offset, b.Offset) })
	return damaged, nil
}
