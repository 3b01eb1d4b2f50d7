package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	undoPrefix  = "undo-"
	undoFormat  = undoPrefix + "%x-%x-%x-%x-%x-%x-%x-%x-%x-%x-%x-%x"
	imageSuffix = "-image"
	sectorSize  = 512 // the unit of Attributes.BlockCount
)

// undoRecord has what removes an in-place write from its file. It is durable before the
// write's first byte, and until the write's outcome is. It is stored as the name of a
// hard link in the stage directory. Without an image, it needs neither an inode nor a data block.
type undoRecord struct {
	id                         record.RequestID
	stageID                    uint64
	file                       protocol.FileID
	offset, length             uint64
	priorSize, priorBlockCount uint64
	priorModifyTime            protocol.Timestamp
	hasImage                   bool // the link's file has an undo image
}

// getReplacedEnd returns the end of the write's range inside the prior size, or offset if there is none.
func (u *undoRecord) getReplacedEnd() uint64 {
	return max(u.offset, min(u.offset+u.length, u.priorSize))
}

func (v *Volume) getUndoPath(u *undoRecord) string {
	path := filepath.Join(v.getStageDirectory(), u.formatName())
	if u.hasImage {
		path += imageSuffix
	}
	return path
}

func (u *undoRecord) formatName() string {
	return fmt.Sprintf(undoFormat, u.id.Session, u.id.Slot, u.id.Sequence, u.stageID, u.file.Inode, u.file.Generation,
		u.offset, u.length, u.priorSize, u.priorBlockCount, u.priorModifyTime.Seconds, u.priorModifyTime.Nanoseconds)
}

func parseUndoRecord(name string) (*undoRecord, error) {
	u := &undoRecord{hasImage: strings.HasSuffix(name, imageSuffix)}
	_, err := fmt.Sscanf(name, undoFormat, &u.id.Session, &u.id.Slot, &u.id.Sequence, &u.stageID, &u.file.Inode, &u.file.Generation,
		&u.offset, &u.length, &u.priorSize, &u.priorBlockCount, &u.priorModifyTime.Seconds, &u.priorModifyTime.Nanoseconds)
	if err != nil {
		return nil, fmt.Errorf("parse undo record %q: %w", name, err)
	}
	return u, nil
}

func (v *Volume) listUndoRecords() (records []*undoRecord, _ error) {
	entries, err := os.ReadDir(v.getStageDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // a new state directory gets it last
		return nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), undoPrefix) {
			u, err := parseUndoRecord(entry.Name())
			if err != nil {
				return nil, err
			}
			records = append(records, u)
		}
	}
	return records, nil
}

// saveUndoRecord makes u durable, with an image if the write destroys anything of source, its file. It has
// saved nothing if it gives ENOSPC, EDQUOT or errReserveInUse. writer is whose free space the image may take.
func (v *Volume) saveUndoRecord(u *undoRecord, source *tree.File, writer protocol.Credentials) error {
	protection, protectionErr := readProtection(source)
	start, err := findNonzeroBlock(source, u.offset, u.getReplacedEnd())
	if err := cmp.Or(protectionErr, err); err != nil {
		return err
	}
	if u.hasImage = protection.isAffectedByWrite() || start < u.getReplacedEnd(); !u.hasImage {
		return v.linkUndoRecord(u, v.marker.path)
	}
	save := func() error { return v.saveImageInNewFile(u, source, writer) }
	saveFallback := func() error { return v.saveImageInReserve(u, source) }
	// A new file that does not fit would fill the disk, and XFS frees it only in the background.
	if usage, err := v.tree.GetUsage(); err == nil && usage.AvailableBlockCount*usage.BlockSize < u.getReplacedEnd()-start {
		save, saveFallback = saveFallback, save
	}
	if err := save(); !isDiskFull(err) {
		return err
	}
	return saveFallback()
}

func isDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func (v *Volume) linkUndoRecord(u *undoRecord, sourcePath string) error {
	if err := unix.Linkat(unix.AT_FDCWD, sourcePath, unix.AT_FDCWD, v.getUndoPath(u), unix.AT_SYMLINK_FOLLOW); err != nil {
		return err
	}
	return v.syncStageDirectory("undo-saved")
}

func (v *Volume) removeUndoRecord(u *undoRecord) error {
	if u.hasImage { // the reserve is free only once the removal is durable
		v.inPlace.reserveMu.Lock()
		defer v.inPlace.reserveMu.Unlock()
		image, _ := os.Open(v.getUndoPath(u)) // keeps its blocks until then; without a free descriptor, the sync fails too
		defer image.Close()
	}
	if err := os.Remove(v.getUndoPath(u)); err != nil {
		return v.fail(err)
	}
	return v.syncStageDirectory("undo-removed")
}

func (v *Volume) syncStageDirectory(step string) error {
	directory, err := os.Open(v.getStageDirectory())
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err == nil {
		err = v.step(step)
	}
	if err != nil {
		return v.fail(err)
	}
	return nil
}

// settleUndoRecord removes the record, and first the write unless it succeeded. An error has stopped the volume.
func (v *Volume) settleUndoRecord(u *undoRecord, hasSucceeded bool) error {
	if !hasSucceeded {
		if err := v.undoWrite(u); err != nil && !errors.Is(err, unix.ESTALE) { // or else it was freed
			return v.fail(fmt.Errorf("undo a write to inode %d: %w", u.file.Inode, err))
		}
	}
	return v.removeUndoRecord(u)
}

// settleUndoRecords undoes each in-place write that failed or has no intent. An intent follows all of its data.
func (r *redo) settleUndoRecords() error {
	v := r.volume
	records, err := v.listUndoRecords()
	for _, u := range records {
		_, isUnfinished := r.unfinished[u.id]
		hasSucceeded := isUnfinished || slices.ContainsFunc(r.finished, func(change loggedChange) bool {
			return change.id == u.id && change.end.Outcome != nil && change.end.Outcome.Errno == 0
		})
		if err := v.settleUndoRecord(u, hasSucceeded); err != nil {
			return err
		}
	}
	return err
}

// openUnprotected opens a file for writes at any offset. If isAppendOnly is true it
// clears that flag, which the caller must set again and an undo record must have.
func (v *Volume) openUnprotected(id protocol.FileID, isAppendOnly bool) (*tree.File, error) {
	if isAppendOnly {
		file, err := v.tree.OpenFile(id, unix.O_RDONLY)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if err := tree.SetInodeFlag(file.FD, tree.AppendOnlyFlag, false); err != nil {
			return nil, err
		}
	}
	return v.tree.OpenFile(id, unix.O_RDWR|unix.O_NOATIME)
}

// undoWrite is idempotent, and its effect is durable when it returns.
func (v *Volume) undoWrite(u *undoRecord) error {
	image, err := v.openImage(u)
	if err != nil {
		return err
	}
	defer image.close()
	file, err := v.openUnprotected(u.file, image.IsAppendOnly)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := v.restoreReplacedData(u, file, &image); err != nil {
		return err
	}
	err = cmp.Or(image.restorePrivileges(file), file.SetTimes(record.TimeOmitted, u.priorModifyTime))
	if err == nil && image.IsAppendOnly {
		err = tree.SetInodeFlag(file.FD, tree.AppendOnlyFlag, true)
	}
	return cmp.Or(err, unix.Fsync(file.FD))
}

// restoreReplacedData needs no free space: it writes only pages that differ from the image, which have blocks.
func (v *Volume) restoreReplacedData(u *undoRecord, file *tree.File, image *imageReader) error {
	if err := unix.Ftruncate(file.FD, int64(u.priorSize)); err != nil {
		return err
	}
	end := u.getReplacedEnd()
	var freed []record.ByteRange
	for offset := u.offset; offset < end; {
		saved, err := image.readExtent()
		if err != nil {
			return err
		} else if len(saved.Data) == 0 {
			saved.Offset = end
		}
		if offset < saved.Offset {
			freed = append(freed, record.ByteRange{Start: offset, End: saved.Offset})
			if err := unix.Fallocate(file.FD, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(saved.Offset-offset)); err != nil {
				return err
			}
		}
		expected := content{writes: []extent{{saved.Offset, saved.Data}}, size: u.priorSize}
		damaged, err := expected.findDamagedPages(file)
		for index := 0; err == nil && index < len(damaged); index++ {
			_, err = file.WriteAt(damaged[index].data, damaged[index].offset)
		}
		if err != nil {
			return err
		}
		v.noteProgress()
		offset = saved.Offset + uint64(len(saved.Data))
	}
	return restoreAllocation(file, append(freed, record.ByteRange{Start: u.priorSize, End: math.MaxInt64}), u.priorBlockCount)
}

// restoreAllocation allocates the freed ranges, in order, until file has blockCount blocks again.
// A range may still have its blocks: a few zeros between two saved extents count as one.
func restoreAllocation(file *tree.File, freed []record.ByteRange, blockCount uint64) error {
	for _, r := range freed {
		if err := file.Stat(); err != nil || file.Attributes.BlockCount >= blockCount {
			return err
		}
		length := min(r.End-r.Start, (blockCount-file.Attributes.BlockCount)*sectorSize)
		_ = unix.Fallocate(file.FD, unix.FALLOC_FL_KEEP_SIZE, int64(r.Start), int64(length)) // another file may have taken the space
	}
	return nil
}
