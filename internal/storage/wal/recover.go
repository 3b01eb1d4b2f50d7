package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Open recovers a log. It makes what it read durable, passes the newest intact
// checkpoint's snapshot to restore, and passes the records from that
// checkpoint's start to replay, in order. The snapshot may already reflect some
// of them. A record is valid only during its callback.
//
// Replayed records are not pinned: the first Reserve may start a checkpoint,
// whose snapshot must reflect all of them. If the newest checkpoint is damaged,
// Open uses the previous one, so state that no record describes is safe only
// after two checkpoints.
//
// The first checkpoint or Reserve migrates a log of format version 1.
func Open(options Options, restore func(snapshot []byte) error, replay func(position Position, record []byte) error) (*Log, error) {
	l := &Log{options: options}
	l.changed.L = &l.mutex
	if err := l.recover(restore, replay); err != nil {
		return nil, errors.Join(err, l.files.close())
	}
	return l, nil
}

func (l *Log) recover(restore func([]byte) error, replay func(Position, []byte) error) error {
	f := &l.files
	if err := f.open(l.options); errors.Is(err, fs.ErrNotExist) {
		return newCorruptionError("a file is missing: %v", err)
	} else if err != nil {
		return err
	}
	fileHeader, err := f.readFileHeader()
	if err != nil {
		return err
	}
	l.needsMigration = fileHeader.Version == 1
	// The last block comes first, so that a wrong ringSize cannot allocate more than the file's size.
	if _, err := readBlocks(f.ring, LogFileName, f.ringSize, blockSize); err != nil {
		return err
	}
	if fileHeader.Sequence == ringUnformatted {
		newest, err := f.readCheckpoint()
		if err != nil {
			return err
		}
		if err := f.replaceRing(l.options, newest.Start); err != nil {
			return err
		}
	}
	// On the heap, the copy of a ring that is mostly unused would stay resident until a garbage collection.
	data, err := unix.Mmap(-1, 0, int(f.ringSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("allocate %d bytes to read %s: %w", f.ringSize, LogFileName, err)
	}
	defer func() { _ = unix.Munmap(data) }() // fails only for invalid arguments
	var (
		ring   = ringImage{f.ringFormat, data}
		newest checkpoint
		group  errgroup.Group
	)
	group.Go(func() error { return readFull(f.ring, LogFileName, blockSize, data) })
	group.Go(func() (err error) {
		newest, err = f.readCheckpoint()
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	contents, err := l.decodeRing(ring, newest)
	if err != nil {
		return fmt.Errorf("%w%s", err, newest.fallbackNote)
	}
	// Before the ring changes, so that the file cannot outlast the batch that it names.
	if err := l.options.removeFile(getDiscardFileName(contents.end)); err != nil {
		return err
	}
	// The sync below precedes the end marker, which replaces the parity block.
	for _, position := range contents.repairedBlocks {
		if err := f.writeRing(ring.getRange(position, position+blockSize), position); err != nil {
			return err
		}
	}

	// A process that was killed may have left its last writes in a volatile cache.
	if err := errors.Join(f.ring.Sync(), f.checkpoints[newest.Sequence%2].Sync()); err != nil {
		return err
	}
	if !l.needsMigration {
		f.opening = contents.lastOpening + 1
		if err := f.writeEndMarker(contents.end); err != nil {
			return err
		}
	}
	l.head, l.batchStart, l.sequence = newest.Start, contents.end, newest.Sequence
	l.durable.Store(contents.end)

	if err := restore(newest.snapshot); err != nil {
		return err
	}
	for _, r := range contents.records {
		if err := replay(r.position, r.data); err != nil {
			return err
		}
	}
	return nil
}

// decodeRing returns contents with isDamagedAtEnd only if the operator has asked to discard that batch.
func (l *Log) decodeRing(ring ringImage, newest checkpoint) (ringContents, error) {
	if l.needsMigration {
		return version1Ring{ring}.decodeBatches(l.options, newest.Start, newest.End)
	}
	contents, err := ring.decodeBatches(newest.Start, newest.End)
	if err != nil || !contents.isDamagedAtEnd {
		return contents, err
	}
	name := getDiscardFileName(contents.end)
	if _, err = os.Stat(filepath.Join(l.options.Directory, name)); errors.Is(err, fs.ErrNotExist) {
		err = newCorruptionError("the last batch, at position %d (offset %d of %s), is damaged and may have been durable (creating the file %s drops only that batch, with its acknowledged calls)",
			contents.end, blockSize+contents.end%ring.ringSize, LogFileName, name)
	}
	return contents, err
}

// getDiscardFileName returns the file that permits one Open to drop a damaged last batch at position start.
func getDiscardFileName(start Position) string { return fmt.Sprint("discard-batch-", start) }

// readBlocks reports a short file as corruption. It reads the last block first,
// so that a wrong length cannot allocate more than the file's size.
func readBlocks(file File, name string, offset, length uint64) ([]byte, error) {
	if offset > math.MaxInt64 || length > math.MaxInt64-offset {
		return nil, newCorruptionError("%s cannot hold %d bytes", name, length)
	}
	if length > blockSize {
		if _, err := readBlocks(file, name, offset+length-blockSize, blockSize); err != nil {
			return nil, err
		}
	}
	data := allocateAligned(int(length))
	return data, readFull(file, name, offset, data)
}

// readFull fills data, and reports a short file as corruption.
func readFull(file File, name string, offset uint64, data []byte) error {
	count, err := file.ReadAt(data, int64(offset))
	switch {
	case count == len(data):
		return nil
	case errors.Is(err, io.EOF) || count%blockSize != 0: // XFS gives EINVAL after an unaligned end of file
		return newCorruptionError("%s is truncated: it must have at least %d bytes", name, offset+uint64(len(data)))
	default:
		return err
	}
}

// readFileHeader also sets f.ringFormat.
func (f *files) readFileHeader() (header, error) {
	block, err := readBlocks(f.ring, LogFileName, 0, blockSize)
	if err != nil {
		return header{}, err
	}
	h, ok := decodeHeader(block, logMagic)
	switch {
	case ok && h.Version != 1 && h.Version != formatVersion:
		return h, fmt.Errorf("log has format version %d, and this program reads versions 1 to %d; run the version of nelfs that wrote it", h.Version, formatVersion)
	case !ok || h.End < minimumRingSize || h.End%blockSize != 0 || h.Version == 1 && h.Sequence != ringFormatted:
		return h, newCorruptionError("the file header of %s is damaged", LogFileName)
	}
	f.ringFormat = ringFormat{h.Identity, h.End}
	return h, nil
}

type checkpoint struct {
	header
	snapshot     []byte
	fallbackNote string // for error messages: set if the other checkpoint is damaged
}

// readCheckpoint returns the newest intact checkpoint. Its End is the highest
// of both headers, because even a torn checkpoint was written after its flush.
func (f *files) readCheckpoint() (checkpoint, error) {
	var headers []header
	for index, file := range f.checkpoints {
		name := checkpointFileNames[index]
		if _, err := readBlocks(file, name, f.getCheckpointFileSize()-blockSize, blockSize); err != nil {
			return checkpoint{}, err
		}
		block, err := readBlocks(file, name, 0, blockSize)
		if err != nil {
			return checkpoint{}, err
		}
		h, ok := decodeHeader(block, checkpointMagic)
		if ok && h.Identity == f.identity && h.Sequence%2 == uint64(index) && h.Start%blockSize == 0 && h.Length < math.MaxInt64 {
			headers = append(headers, h)
		}
	}
	slices.SortFunc(headers, func(a, b header) int { return cmp.Compare(b.Sequence, a.Sequence) })
	for rank, h := range headers {
		frame, err := readBlocks(f.checkpoints[h.Sequence%2], checkpointFileNames[h.Sequence%2], 0, roundUpToBlock(headerSize+h.Length))
		if errors.Is(err, ErrCorrupt) { // a crash while the file grew
			continue
		} else if err != nil {
			return checkpoint{}, err
		}
		if snapshot, ok := h.getPayload(frame); ok {
			h.End = headers[0].End
			result := checkpoint{header: h, snapshot: snapshot}
			if rank > 0 || len(headers) == 1 {
				result.fallbackNote = fmt.Sprintf(" (%s is damaged or unused, so replay started from %s)",
					checkpointFileNames[1-h.Sequence%2], checkpointFileNames[h.Sequence%2])
			}
			return result, nil
		}
	}
	return checkpoint{}, newCorruptionError("%s and %s are both damaged, or belong to another log", checkpointFileNames[0], checkpointFileNames[1])
}

type record struct {
	position Position
	data     []byte
}

// appendRecords splits the payload of a batch, which starts at position.
func appendRecords(records []record, position Position, payload []byte) ([]record, error) {
	for len(payload) > 0 {
		if len(payload) < lengthSize || int(binary.LittleEndian.Uint32(payload)) > len(payload)-lengthSize {
			return nil, newCorruptionError("the record at position %d extends beyond its batch", position)
		}
		size := lengthSize + int(binary.LittleEndian.Uint32(payload))
		records = append(records, record{position, payload[lengthSize:size:size]})
		position, payload = position+uint64(size), payload[size:]
	}
	return records, nil
}
