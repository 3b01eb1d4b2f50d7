package largewrite

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// An undo image has what an in-place write destroys: a gob stream of one fileProtection,
// the replaced blocks that are not zeros as savedExtents in ascending order, and an empty
// savedExtent. It is written to a file without a name, or to the reserve if the disk is
// full, and the undo record is then a hard link to that file.

// undoReserveName is a preallocated file in the state directory. It is in use while it has a second link.
const undoReserveName = "undo-reserve"

var ErrReserveInUse = errors.New("another write uses the undo reserve")

// fileProtection has the attributes that a write removes, or must suspend.
type fileProtection struct {
	Mode         uint32
	Capabilities []byte
	IsAppendOnly bool
}

type savedExtent struct {
	Offset uint64
	Data   []byte
}

func readProtection(file *tree.File) (fileProtection, error) {
	capabilities, err := file.ReadXattr(backing.CapabilitiesName)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		err = nil
	}
	err = cmp.Or(err, file.Stat())
	return fileProtection{file.Attributes.Mode &^ unix.S_IFMT, capabilities, file.IsAppendOnly}, err
}

func (p *fileProtection) isAffectedByWrite() bool {
	return p.IsAppendOnly || len(p.Capabilities) > 0 || p.Mode&(unix.S_ISUID|unix.S_ISGID) != 0
}

// restorePrivileges first syncs the file, so that no crash leaves privileges on the undone data.
func (p *fileProtection) restorePrivileges(file *tree.File) error {
	if !p.isAffectedByWrite() {
		return nil
	}
	if err := unix.Fsync(file.FD); err != nil {
		return err
	}
	err := unix.Fchmod(file.FD, p.Mode)
	if err == nil && len(p.Capabilities) > 0 {
		err = unix.Fsetxattr(file.FD, backing.CapabilitiesName, p.Capabilities, 0)
	}
	return err
}

// findNonzeroBlock returns the start of the first block from offset to end that is not all zeros, or end.
func findNonzeroBlock(file *tree.File, offset, end uint64) (uint64, error) {
	var buffer [backing.MaxBlockSize]byte
	for offset < end {
		next, err := unix.Seek(file.FD, int64(offset), unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || err == nil && uint64(next) >= end {
			break
		} else if err != nil {
			return 0, err
		}
		offset = uint64(next)
		block := buffer[:min(backing.MaxBlockSize-offset%backing.MaxBlockSize, end-offset)]
		count, err := file.ReadAt(block, offset)
		if err != nil || !bytes.Equal(block[:count], backing.ZeroBlock[:count]) {
			return offset, err
		}
		offset += uint64(len(block))
	}
	return end, nil
}

// findReplacedData is findNonzeroBlock for the rest of the replaced range, with a call of OnProgress for each MaxUnsyncedSize bytes.
func (u *UndoRecord) findReplacedData(source *tree.File, offset uint64) (start uint64, err error) {
	for end := u.getReplacedEnd(); ; offset = start {
		if u.OnProgress != nil {
			if err := u.OnProgress(); err != nil {
				return 0, err
			}
		}
		stepEnd := min(offset-offset%backing.MaxBlockSize+MaxUnsyncedSize, end)
		if start, err = findNonzeroBlock(source, offset, stepEnd); err != nil || start < stepEnd || stepEnd == end {
			return start, err
		}
	}
}

// imageWriter writes an undo image of at most capacity bytes.
type imageWriter struct {
	stages         *Directory
	file           *tree.File
	credentials    protocol.Credentials // which decide on the file system's reserved blocks
	size, capacity uint64
}

func (w *imageWriter) Write(data []byte) (count int, err error) {
	if uint64(len(data)) > w.capacity-w.size {
		return 0, unix.ENOSPC
	}
	err = w.stages.RunAllocating(w.credentials, func() (err error) {
		count, err = w.file.WriteAt(data, w.size)
		return err
	})
	if err == nil && w.size/MaxUnsyncedSize < (w.size+uint64(count))/MaxUnsyncedSize {
		err = w.stages.SyncData(w.file)
	}
	w.size += uint64(count)
	return count, err
}

// saveImage writes the image of u's write to source, and then saves u as a link to it.
func (w *imageWriter) saveImage(u *UndoRecord, source *tree.File) error {
	encoder, buffer, end := gob.NewEncoder(w), make([]byte, protocol.MaxDataSize), u.getReplacedEnd()
	protection, err := readProtection(source)
	if err := cmp.Or(err, encoder.Encode(protection)); err != nil {
		return err
	}
	for offset := u.offset; ; {
		start, err := u.findReplacedData(source, offset)
		if err != nil {
			return err
		}
		data := buffer[:min(protocol.MaxDataSize-start%backing.MaxBlockSize, end-start)]
		if _, err := source.ReadAt(data, start); err != nil {
			return err
		}
		data = bytes.TrimRight(data, "\x00")
		if err := encoder.Encode(savedExtent{start, data}); err != nil {
			return err
		}
		if len(data) == 0 {
			break
		}
		offset = start + uint64(len(data))
	}
	if err := w.stages.SyncData(w.file); err != nil {
		return err
	}
	return w.stages.linkUndoRecord(u, w.file.GetPath())
}

// saveImageInNewFile saves u with its image in a new file, which needs free space for the replaced data.
func (d *Directory) saveImageInNewFile(u *UndoRecord, source *tree.File, writer protocol.Credentials) error {
	fd, err := unix.Open(d.getStageDirectory(), unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	image := imageWriter{stages: d, file: &tree.File{FD: fd}, credentials: writer, capacity: 2 * protocol.MaxWriteSize}
	defer image.file.Close()
	return image.saveImage(u, source)
}

// saveImageInReserve gives ENOSPC if the image exceeds the reserve.
func (d *Directory) saveImageInReserve(u *UndoRecord, source *tree.File) error {
	if !d.reserveMu.TryLock() {
		return ErrReserveInUse
	}
	defer d.reserveMu.Unlock()
	reserve, err := d.openUndoReserve()
	if err != nil {
		return err
	}
	defer reserve.Close()
	if reserve.Attributes.LinkCount > 1 {
		return ErrReserveInUse
	}
	image := imageWriter{stages: d, file: reserve, capacity: reserve.Attributes.Size}
	return image.saveImage(u, source)
}

func (d *Directory) openUndoReserve() (*tree.File, error) {
	fd, err := unix.Open(filepath.Join(d.StateDirectory, undoReserveName), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, err
	}
	reserve := &tree.File{FD: fd}
	if err := reserve.Stat(); err != nil {
		reserve.Close()
		return nil, err
	}
	return reserve, nil
}

// AllocateUndoReserve gives the reserve the log's size, unless that would take half of the free space.
func (d *Directory) AllocateUndoReserve() {
	size := cmp.Or(d.LogSize, backing.DefaultUndoReserveSize)
	if usage, err := d.Tree.GetUsage(); err != nil || usage.AvailableBlockCount*usage.BlockSize < backing.MinRedoSpace+2*uint64(size) {
		return
	}
	if reserve, err := d.openUndoReserve(); err == nil {
		defer reserve.Close()
		_ = unix.Fallocate(reserve.FD, 0, 0, size) // without it, an overwrite needs free space
	}
}

// ReleaseUndoReserve frees the reserve, unless it has an image, and returns the freed size.
func (d *Directory) ReleaseUndoReserve() uint64 {
	reserve, err := d.openUndoReserve()
	if err != nil {
		return 0
	}
	defer reserve.Close()
	if reserve.Attributes.LinkCount > 1 || unix.Ftruncate(reserve.FD, 0) != nil {
		return 0
	}
	return reserve.Attributes.Size
}

// GetIdleUndoReserveSize returns the size of the undo reserve, or zero while the reserve has an image.
func (d *Directory) GetIdleUndoReserveSize() uint64 {
	var status unix.Stat_t
	if unix.Stat(filepath.Join(d.StateDirectory, undoReserveName), &status) != nil || status.Nlink > 1 {
		return 0
	}
	return uint64(status.Size)
}

// ShrinkUndoReserve durably frees up to size bytes of an idle reserve, and reports whether it freed any.
func (d *Directory) ShrinkUndoReserve(size uint64) bool {
	if !d.reserveMu.TryLock() { // its holder may be waiting for the caller's use of the space
		return false
	}
	defer d.reserveMu.Unlock()
	idleSize := d.GetIdleUndoReserveSize()
	reserve, err := d.openUndoReserve()
	if err != nil {
		return false
	}
	defer reserve.Close()
	d.hasLentReserve.Store(true)
	return idleSize > 0 && unix.Ftruncate(reserve.FD, int64(idleSize-min(idleSize, size))) == nil && d.SyncData(reserve) == nil
}

// RefillUndoReserve gives the reserve size bytes, or as many as are free.
func (d *Directory) RefillUndoReserve(size uint64) {
	if size == 0 {
		return
	}
	if reserve, err := d.openUndoReserve(); err == nil {
		defer reserve.Close()
		tree.GrowFile(reserve.FD, int64(size))
	}
}

// imageReader reads an undo image. The zero value is the image of a write that destroys nothing.
type imageReader struct {
	fileProtection
	file    *os.File
	decoder *gob.Decoder
}

func (d *Directory) openImage(u *UndoRecord) (image imageReader, err error) {
	if !u.hasImage {
		return image, nil
	}
	if image.file, err = os.Open(d.getUndoPath(u)); err != nil {
		return image, err
	}
	image.decoder = gob.NewDecoder(image.file)
	if err = image.decoder.Decode(&image.fileProtection); err != nil {
		image.close()
	}
	return image, err
}

// readExtent returns an extent without data at the end.
func (r *imageReader) readExtent() (next savedExtent, err error) {
	if r.decoder != nil {
		err = r.decoder.Decode(&next)
	}
	return next, err
}

func (r *imageReader) close() { _ = r.file.Close() } // it was only read, or is nil

// isUndoReserveLent reports whether a replay has shrunk the reserve.
func (d *Directory) isUndoReserveLent() bool { return d.hasLentReserve.Load() }
