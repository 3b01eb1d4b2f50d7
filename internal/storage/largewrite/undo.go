package largewrite

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	undoPrefix  = "undo-"
	undoFormat  = undoPrefix + "%x-%x-%x-%x-%x-%x-%x-%x-%x-%x-%x-%x"
	imageSuffix = "-image"
	// maxIndexGrowth bounds the blocks that a write adds to an extent tree. They stay, and count in BlockCount.
	maxIndexGrowth = 256 << 10
)

// UndoRecord has what removes an in-place write from its file. It is durable before the
// write's first byte, and until the write's outcome is. It is stored as the name of a
// hard link in the stage directory. Without an image, it needs neither an inode nor a data block.
type UndoRecord struct {
	ID                         record.RequestID
	stageID                    uint64
	File                       protocol.FileID
	offset, length             uint64
	priorSize, priorBlockCount uint64
	priorModifyTime            protocol.Timestamp
	hasImage                   bool // the link's file has an undo image
	// OnProgress, unless it is nil, precedes each read for the image. Its error ends saveUndoRecord.
	OnProgress func() error
}

// GetStageKey returns the key of u's write.
func (u *UndoRecord) GetStageKey() StageKey { return StageKey{u.ID.Session, u.stageID} }

// MakeIntent returns an intent with the file and range of u's write.
func (u *UndoRecord) MakeIntent() *record.Intent {
	return &record.Intent{Op: protocol.OpWrite, File: u.File, Offset: u.offset, Length: u.length, PriorSize: u.priorSize}
}

// getReplacedEnd returns the end of the write's range inside the prior size, or offset if there is none.
func (u *UndoRecord) getReplacedEnd() uint64 {
	return max(u.offset, min(u.offset+u.length, u.priorSize))
}

func (d *Directory) getUndoPath(u *UndoRecord) string {
	path := filepath.Join(d.getStageDirectory(), u.formatName())
	if u.hasImage {
		path += imageSuffix
	}
	return path
}

func (u *UndoRecord) formatName() string {
	return fmt.Sprintf(undoFormat, u.ID.Session, u.ID.Slot, u.ID.Sequence, u.stageID, u.File.Inode, u.File.Generation,
		u.offset, u.length, u.priorSize, u.priorBlockCount, u.priorModifyTime.Seconds, u.priorModifyTime.Nanoseconds)
}

// ParseUndoRecord returns the record that the name of a link in the stage directory describes.
func ParseUndoRecord(name string) (*UndoRecord, error) {
	u := &UndoRecord{hasImage: strings.HasSuffix(name, imageSuffix)}
	_, err := fmt.Sscanf(name, undoFormat, &u.ID.Session, &u.ID.Slot, &u.ID.Sequence, &u.stageID, &u.File.Inode, &u.File.Generation,
		&u.offset, &u.length, &u.priorSize, &u.priorBlockCount, &u.priorModifyTime.Seconds, &u.priorModifyTime.Nanoseconds)
	if err != nil {
		return nil, fmt.Errorf("parse undo record %q: %w", name, err)
	}
	return u, nil
}

// ListUndoRecords returns the records in the stage directory.
func (d *Directory) ListUndoRecords() (records []*UndoRecord, _ error) {
	entries, err := os.ReadDir(d.getStageDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // a new state directory gets it last
		return nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), undoPrefix) {
			u, err := ParseUndoRecord(entry.Name())
			if err != nil {
				return nil, err
			}
			records = append(records, u)
		}
	}
	return records, nil
}

// saveUndoRecord makes u durable, with an image if the write destroys anything of source, its file. It has
// saved nothing if it gives ENOSPC, EDQUOT or ErrReserveInUse. writer is whose free space the image may take.
func (d *Directory) saveUndoRecord(u *UndoRecord, source *tree.File, writer protocol.Credentials) error {
	protection, protectionErr := readProtection(source)
	start, err := u.findReplacedData(source, u.offset)
	if err := cmp.Or(protectionErr, err); err != nil {
		return err
	}
	if u.hasImage = protection.isAffectedByWrite() || start < u.getReplacedEnd(); !u.hasImage {
		return d.linkUndoRecord(u, d.Marker.Path)
	}
	save := func() error { return d.saveImageInNewFile(u, source, writer) }
	saveFallback := func() error { return d.saveImageInReserve(u, source) }
	// A new file that does not fit would fill the disk, and XFS frees it only in the background.
	if usage, err := d.Tree.GetUsage(); err == nil && usage.AvailableBlockCount*usage.BlockSize < u.getReplacedEnd()-start {
		save, saveFallback = saveFallback, save
	}
	if err := save(); !backing.IsDiskFull(err) {
		return err
	}
	return saveFallback()
}

func (d *Directory) linkUndoRecord(u *UndoRecord, sourcePath string) error {
	link := func() error {
		return unix.Linkat(unix.AT_FDCWD, sourcePath, unix.AT_FDCWD, d.getUndoPath(u), unix.AT_SYMLINK_FOLLOW)
	}
	if err := d.Orphans.AddName(link); err != nil {
		return err
	}
	return d.syncStageDirectory("undo-saved")
}

func (d *Directory) removeUndoRecord(u *UndoRecord) error {
	if u.hasImage { // the reserve is free only once the removal is durable
		d.reserveMu.Lock()
		defer d.reserveMu.Unlock()
		image, _ := os.Open(d.getUndoPath(u)) // keeps its blocks until then; without a free descriptor, the sync fails too
		defer image.Close()
	}
	if err := os.Remove(d.getUndoPath(u)); err != nil {
		return d.Lifecycle.Fail(err)
	}
	return d.syncStageDirectory("undo-removed")
}

func (d *Directory) syncStageDirectory(step string) error {
	directory, err := os.Open(d.getStageDirectory())
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err == nil {
		err = d.Lifecycle.RunFailpoint(step)
	}
	if err != nil {
		return d.Lifecycle.Fail(err)
	}
	return nil
}

// SettleUndoRecord removes the record, and first the write unless it succeeded. An error has stopped the volume.
func (d *Directory) SettleUndoRecord(u *UndoRecord, hasSucceeded bool) error {
	if !hasSucceeded {
		if err := d.undoWrite(u); err != nil && !errors.Is(err, unix.ESTALE) { // or else it was freed
			return d.Lifecycle.Fail(fmt.Errorf("undo a write to inode %d: %w", u.File.Inode, backing.AddRedoRemedy(err)))
		}
	}
	return d.removeUndoRecord(u)
}

// openUnprotected opens a file for writes at any offset. If isAppendOnly is true it
// clears that flag, which the caller must set again and an undo record must have.
func (d *Directory) openUnprotected(id protocol.FileID, isAppendOnly bool) (*tree.File, error) {
	if isAppendOnly {
		file, err := d.Tree.OpenFile(id, unix.O_RDONLY)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := tree.SetInodeFlag(file.FD, tree.AppendOnlyFlag, false); err != nil {
			return nil, err
		}
	}
	return d.Tree.OpenFile(id, unix.O_RDWR|unix.O_NOATIME)
}

// undoWrite is idempotent, and its effect is durable when it returns.
func (d *Directory) undoWrite(u *UndoRecord) error {
	image, err := d.openImage(u)
	if err != nil {
		return err
	}
	defer image.close()
	file, err := d.openUnprotected(u.File, image.IsAppendOnly)
	if err != nil {
		return err
	}
	defer file.Close()
	var gaps []tree.Extent
	err = d.RetryWithReserve(func() (err error) {
		gaps, err = d.restoreReplacedData(u, file)
		return err
	})
	if err != nil {
		return err
	}
	if err := d.restoreGaps(u, file, gaps); err != nil {
		return err
	}
	err = d.RetryWithReserve(func() error {
		return cmp.Or(image.restorePrivileges(file), file.SetTimes(record.TimeOmitted, u.priorModifyTime))
	})
	if err == nil && image.IsAppendOnly {
		err = tree.SetInodeFlag(file.FD, tree.AppendOnlyFlag, true)
	}
	return cmp.Or(err, unix.Fsync(file.FD))
}

// restoreReplacedData writes the pages that differ from the image. It returns the rest of the replaced range, which had zeros.
func (d *Directory) restoreReplacedData(u *UndoRecord, file *tree.File) (gaps []tree.Extent, _ error) {
	image, err := d.openImage(u)
	if err != nil {
		return nil, err
	}
	defer image.close()
	end := u.getReplacedEnd()
	for offset := u.offset; offset < end; {
		saved, err := image.readExtent()
		if err != nil {
			return nil, err
		} else if len(saved.Data) == 0 {
			saved.Offset = end
		}
		if offset < saved.Offset {
			gaps = append(gaps, tree.Extent{Start: offset, End: saved.Offset})
		}
		expected := backing.Content{Writes: []backing.DataExtent{{Offset: saved.Offset, Data: saved.Data}}, Size: u.priorSize}
		damaged, err := expected.FindDamagedPages(file)
		for index := 0; err == nil && index < len(damaged); index++ {
			_, err = file.WriteAt(damaged[index].Data, damaged[index].Offset)
		}
		if err != nil {
			return nil, err
		}
		d.Progress.RecordStep()
		offset = saved.Offset + uint64(len(saved.Data))
	}
	return gaps, nil
}

// restoreGaps gives file its prior size, and zeros in gaps. That frees preallocated
// blocks too, so it allocates them again before any call can take them.
func (d *Directory) restoreGaps(u *UndoRecord, file *tree.File, gaps []tree.Extent) error {
	var missing []tree.Extent
	hasFreed := false
	err := d.RunWithReserve(func() error {
		if !hasFreed {
			if err := cmp.Or(freeWrittenBlocks(u, file, gaps), file.Stat()); err != nil {
				return err
			}
			// Only once, since a failed allocation can add blocks to the extent tree in place of data.
			missing, hasFreed = listMissingBlocks(file, append(gaps, tree.Extent{Start: u.priorSize, End: math.MaxInt64}), u.priorBlockCount), true
		}
		return allocateHoles(file, missing)
	})
	if hasFreed && backing.IsDiskFull(err) { // another process has taken the space
		return nil
	}
	return err
}

// freeWrittenBlocks leaves out each truncation or punch that would change nothing, and goes on if one such finds no
// space. They need space to zero part of a block that another file shares, even if the write has not reached it.
func freeWrittenBlocks(u *UndoRecord, file *tree.File, gaps []tree.Extent) error {
	undoRange := func(isChanged bool, free func() error) error {
		if err := file.Stat(); err != nil || !isChanged && file.Attributes.BlockCount <= u.priorBlockCount {
			return err
		}
		if err := free(); isChanged || !backing.IsDiskFull(err) {
			return err
		}
		return nil
	}
	err := file.Stat()
	if err == nil {
		err = undoRange(file.Attributes.Size != u.priorSize, func() error { return unix.Ftruncate(file.FD, int64(u.priorSize)) })
	}
	for index := 0; err == nil && index < len(gaps); index++ {
		gap := gaps[index]
		nonzeroOffset, readErr := findNonzeroBlock(file, gap.Start, gap.End) // a page whose write failed can be unreadable
		err = undoRange(readErr != nil || nonzeroOffset < gap.End, func() error {
			return unix.Fallocate(file.FD, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(gap.Start), int64(gap.End-gap.Start))
		})
	}
	return err
}

// listMissingBlocks returns the first holes of the freed ranges that give file, whose Stat is current, blockCount blocks again.
func listMissingBlocks(file *tree.File, freed []tree.Extent, blockCount uint64) (missing []tree.Extent) {
	missingSize := (blockCount - min(blockCount, file.Attributes.BlockCount)) * backing.SectorSize
	for index := 0; index < len(freed) && missingSize > 0; index++ {
		holes, _ := file.ListHoles(freed[index]) // tmpfs has no such call
		for _, hole := range holes {
			if hole.End-hole.Start > missingSize+maxIndexGrowth {
				hole.End = hole.Start + missingSize
			}
			missing = append(missing, hole)
			if missingSize -= min(missingSize, hole.End-hole.Start); missingSize == 0 {
				break
			}
		}
	}
	return missing
}

// allocateHoles gives blocks to ranges, and returns only a lack of space.
func allocateHoles(file *tree.File, ranges []tree.Extent) error {
	for _, limits := range ranges {
		holes, _ := file.ListHoles(limits) // XFS needs free space even to allocate a range that has its blocks
		for _, hole := range holes {
			if err := unix.Fallocate(file.FD, unix.FALLOC_FL_KEEP_SIZE, int64(hole.Start), int64(hole.End-hole.Start)); backing.IsDiskFull(err) {
				return err
			}
		}
	}
	return nil
}

// IsLarge reports whether a standby saves u in the background. Both replicas must agree on that.
func (u *UndoRecord) IsLarge() bool { return u.getReplacedEnd()-u.offset > MaxUnsyncedSize }

// PrepareStandbyWrite saves u on a standby, unless isSaved is true, and then gives its file the mode that the write has left.
func (d *Directory) PrepareStandbyWrite(u *UndoRecord, mode uint32, isSaved bool) error {
	file, err := d.Tree.OpenFile(u.File, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = file.Stat(); err == nil && !isSaved {
		err = d.saveUndoRecord(u, file, protocol.Credentials{})
	}
	if err != nil {
		return err
	}
	if file.Attributes.Mode&^unix.S_IFMT == mode {
		return nil
	}
	// The parts are written with privilege, which keeps setuid bits.
	return cmp.Or(unix.Fchmod(file.FD, mode), unix.Fsync(file.FD))
}
