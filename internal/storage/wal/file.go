package wal

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	defaultRingSize = 64 << 20
	minimumRingSize = 8 * blockSize
	// A large ring takes a burst of writes that outruns the checkpoints (journal/publish.md). Each start reads all of it.
	largeRingSize         = 256 << 20
	minLargeRingFreeSpace = 512 << 30

	LogFileName = "log"
)

var checkpointFileNames = [2]string{"checkpoint.0", "checkpoint.1"}

// File is one file of a log. Every buffer address, length and offset passed to
// it is a multiple of 4 KiB. A write is durable once a later Sync has returned.
type File interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
	io.Closer
}

type directFile struct{ *os.File }

func (f directFile) Sync() error {
	if err := unix.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

// writeThrough makes data durable at offset with one system call. On a device with FUA it flushes no
// cache (iomap_dio_can_use_fua in Linux), so unlike Sync it does not cover earlier writes.
func (f directFile) writeThrough(data []byte, offset int64) error {
	size, err := unix.Pwritev2(int(f.Fd()), [][]byte{data}, offset, unix.RWF_DSYNC)
	if err == nil && size != len(data) {
		err = io.ErrShortWrite
	}
	if err != nil {
		return &fs.PathError{Op: "pwritev2", Path: f.Name(), Err: err}
	}
	return nil
}

// OpenFile opens an existing file, and is the default for Options.OpenFile.
// It bypasses the page cache, which after a failed flush can hold clean pages
// that never reached the disk.
func OpenFile(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) { // tmpfs before Linux 6.6
		file, err = os.OpenFile(path, os.O_RDWR, 0)
	}
	if err != nil {
		return nil, err
	}
	return directFile{file}, nil
}

// files holds the open files of a log. One goroutine at a time may write to the ring.
type files struct {
	ringFormat
	ring        File
	checkpoints [2]File
	opening     uint32 // of this process's writes; above that of every sector that Open found
	writeBuffer []byte // aligned; kept between writes to the ring
}

func (o *Options) openFile(name string) (File, error) {
	if o.OpenFile == nil {
		return OpenFile(filepath.Join(o.Directory, name))
	}
	return o.OpenFile(filepath.Join(o.Directory, name))
}

// removeFile durably removes the file name, if it exists.
func (o *Options) removeFile(name string) error {
	if err := os.Remove(filepath.Join(o.Directory, name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncDirectory(o.Directory)
}

func (f *files) open(options Options) (err error) {
	if f.ring, err = options.openFile(LogFileName); err != nil {
		return err
	}
	for index, name := range checkpointFileNames {
		if f.checkpoints[index], err = options.openFile(name); err != nil {
			return err
		}
	}
	return nil
}

func (f *files) close() (err error) {
	for _, file := range []File{f.ring, f.checkpoints[0], f.checkpoints[1]} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// SelectRingSize returns the Options.Size for a file system with freeSize bytes available.
func SelectRingSize(freeSize uint64) int64 {
	if freeSize >= minLargeRingFreeSpace {
		return largeRingSize
	}
	return defaultRingSize
}

// getCheckpointInterval returns how many bytes a checkpoint must free to start without a waiter.
func (f *files) getCheckpointInterval() uint64 { return min(f.ringSize, defaultRingSize) / 2 }

// getCheckpointFileSize returns the preallocated size of a checkpoint file. A
// larger snapshot extends the file, and so needs free space.
func (f *files) getCheckpointFileSize() uint64 {
	return roundUpToBlock(f.getCheckpointInterval())
}

// writeBatch makes the concatenation of payloads durable, as the batch at position start.
func (f *files) writeBatch(payloads [][]byte, start Position) error {
	h := header{Identity: f.identity, Start: start}
	h.describePayload(payloads...)
	size := getBatchSize(headerSize + int(h.Length))
	h.End = start + size
	frame := append([][]byte{h.encode(batchMagic)}, payloads...)
	id := writeID{start, f.opening, uint32(size / blockSize)}
	if bufferSize := int(min(2*size, f.getMaxWriteSize()+blockSize)); bufferSize > len(f.writeBuffer) {
		f.writeBuffer = allocateAligned(bufferSize)
	}
	var parity [blockSize]byte
	for position := start; ; position += f.getMaxWriteSize() {
		blocks := f.writeBuffer[:min(id.getEnd()-position, f.getMaxWriteSize())]
		if frame = fillSectors(blocks, parity[:], frame); len(frame) == 0 {
			blocks = append(blocks, parity[:]...)
			f.sealSectors(blocks, position, id)
			offset := position % f.ringSize
			if direct, isDirect := f.ring.(directFile); isDirect && position == start && offset+uint64(len(blocks)) <= f.ringSize {
				return direct.writeThrough(blocks, int64(blockSize+offset)) // this write is the whole batch
			}
			return f.writeRingDurably(blocks, position)
		}
		f.sealSectors(blocks, position, id)
		if err := f.writeRing(blocks, position); err != nil {
			return err
		}
	}
}

// getMaxWriteSize bounds writeBuffer, apart from a parity block. It is at most 4 MiB.
func (f *files) getMaxWriteSize() uint64 {
	return max(roundUpToBlock(min(f.ringSize, defaultRingSize)/16), 4*blockSize)
}

// writeEndMarker requires that everything below position is durable.
func (f *files) writeEndMarker(position Position) error {
	blocks := allocateAligned(minimumWriteSize)
	f.sealSectors(blocks, position, writeID{start: position, opening: f.opening})
	return f.writeRingDurably(blocks, position)
}

// writeRingDurably flushes the device once, even if blocks wrap around the ring.
func (f *files) writeRingDurably(blocks []byte, position Position) error {
	if err := f.writeRing(blocks, position); err != nil {
		return err
	}
	return f.ring.Sync()
}

func (f *files) writeRing(blocks []byte, position Position) error {
	for len(blocks) > 0 {
		offset := position % f.ringSize
		size := min(uint64(len(blocks)), f.ringSize-offset)
		if _, err := f.ring.WriteAt(blocks[:size], int64(blockSize+offset)); err != nil {
			return err
		}
		blocks, position = blocks[size:], position+size
	}
	return nil
}

// writeCheckpoint overwrites the older of the two checkpoints.
func (f *files) writeCheckpoint(h header, snapshot []byte) error {
	h.Identity = f.identity
	return writeDurably(f.checkpoints[h.Sequence%2], makePaddedFrame(checkpointMagic, h, snapshot), 0)
}

func (f *files) writeFileHeader(ringState uint64) error {
	return writeDurably(f.ring, makePaddedFrame(logMagic, header{Identity: f.identity, End: f.ringSize, Sequence: ringState}, nil), 0)
}

func writeDurably(file File, data []byte, offset uint64) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}

// Create durably makes an empty log whose checkpoint has an empty snapshot. It
// replaces any log in options.Directory, so an interrupted Create can be repeated.
func Create(options Options) (err error) {
	size := cmp.Or(options.Size, defaultRingSize)
	if size < minimumRingSize || size%blockSize != 0 {
		return fmt.Errorf("log size %d must be a multiple of %d and at least %d", size, blockSize, minimumRingSize)
	}
	var identity [8]byte
	_, _ = rand.Read(identity[:]) // never fails
	f := files{ringFormat: ringFormat{identity: binary.LittleEndian.Uint64(identity[:]), ringSize: uint64(size)}}
	if options.OpenFile == nil {
		if err := f.allocate(options.Directory); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, f.close()) }()
	if err := f.open(options); err != nil {
		return err
	}
	if err := options.removeFile(commitFileName); err != nil {
		return err
	}
	return f.format()
}

// allocate durably creates the files and reserves their disk space.
func (f *files) allocate(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, name := range []string{LogFileName, checkpointFileNames[0], checkpointFileNames[1]} {
		size := f.getCheckpointFileSize()
		if name == LogFileName {
			size = blockSize + f.ringSize
		}
		file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		if err := errors.Join(resetFile(file, int64(size)), file.Close()); err != nil {
			return fmt.Errorf("allocate %d bytes for %s: %w", size, file.Name(), err)
		}
	}
	return errors.Join(syncDirectory(directory), syncDirectory(filepath.Dir(directory)))
}

// resetFile gives file size bytes with blocks, and voids its header. It
// keeps the blocks of a former log, which a full disk might not give back.
func resetFile(file *os.File, size int64) error {
	const statBlockSize = 512 // the unit of Stat_t.Blocks
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return err
	}
	if status.Size > size {
		if err := file.Truncate(size); err != nil {
			return err
		}
	}
	if status.Size < size || status.Blocks*statBlockSize < status.Size { // XFS needs free space even for a range that has its blocks
		if err := unix.Fallocate(int(file.Fd()), 0, 0, size); err != nil {
			return err
		}
	}
	if status.Size == 0 {
		return nil
	}
	return writeDurably(file, make([]byte, blockSize), 0)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// format writes the file header last, so that Open refuses a partial log.
func (f *files) format() error {
	for _, file := range f.checkpoints {
		if err := writeDurably(file, allocateAligned(blockSize), f.getCheckpointFileSize()-blockSize); err != nil {
			return err
		}
	}
	if err := f.writeCheckpoint(header{}, nil); err != nil {
		return err
	}
	return f.formatRing(0)
}

// formatRing fills the ring with the sectors of an end marker at position end, and then writes the file header.
// That also leaves no unwritten extent, whose first flush would wait for the file system's journal.
func (f *files) formatRing(end Position) error {
	buffer := allocateAligned(int(min(f.ringSize, 4<<20)))
	for offset := uint64(0); offset < f.ringSize; offset += uint64(len(buffer)) {
		blocks := buffer[:min(uint64(len(buffer)), f.ringSize-offset)]
		f.sealSectors(blocks, offset, writeID{start: end, opening: 1})
		if err := f.writeRing(blocks, offset); err != nil {
			return err
		}
	}
	if err := f.ring.Sync(); err != nil {
		return err
	}
	f.opening = 1
	return f.writeFileHeader(ringFormatted)
}
