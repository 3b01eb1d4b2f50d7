package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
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
	if err := f.readFileHeader(); err != nil {
		return err
	}
	if err := f.openCommitFile(l.options); err != nil {
		return err
	}
	// The last block comes first, so that a wrong ringSize cannot allocate more than the file's size.
	if _, err := readBlocks(f.ring, logFileName, f.ringSize, blockSize); err != nil {
		return err
	}
	// On the heap, the copy of a ring that is mostly unused would stay resident until a garbage collection.
	data, err := unix.Mmap(-1, 0, int(f.ringSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("allocate %d bytes to read %s: %w", f.ringSize, logFileName, err)
	}
	defer func() { _ = unix.Munmap(data) }() // fails only for invalid arguments
	var (
		ring   = ringImage{data: data, identity: f.identity}
		newest checkpoint
		group  errgroup.Group
	)
	group.Go(func() error { return readFull(f.ring, logFileName, blockSize, data) })
	group.Go(func() (err error) {
		newest, err = f.readCheckpoint()
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	records, end, err := ring.decodeRecords(newest.Start, newest.End)
	if err != nil {
		return fmt.Errorf("%w%s", err, newest.fallbackNote)
	}
	if block := ring.repairBatch(end, newest.Start+f.ringSize); block != nil {
		if records, end, err = ring.decodeRecords(newest.Start, newest.End); err != nil {
			return err
		}
		// The sync below precedes the end marker, which replaces the parity block.
		if _, err := f.ring.WriteAt(append(allocateAligned(blockSize)[:0], block.data...), int64(blockSize+block.position%f.ringSize)); err != nil {
			return err
		}
	}
	if err := f.checkCommitRecord(ring, end); err != nil {
		return fmt.Errorf("%w%s", err, newest.fallbackNote)
	}

	// A process that was killed may have left its last writes in a volatile cache.
	if err := errors.Join(f.ring.Sync(), f.checkpoints[newest.Sequence%2].Sync()); err != nil {
		return err
	}
	if err := f.writeEndMarker(end); err != nil {
		return err
	}
	if err := f.writeCommitRecord(end); err != nil {
		return err
	}
	l.head, l.batchStart, l.sequence = newest.Start, end, newest.Sequence
	l.durable.Store(end)

	if err := restore(newest.snapshot); err != nil {
		return err
	}
	for _, r := range records {
		if err := replay(r.position, r.data); err != nil {
			return err
		}
	}
	return nil
}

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

func (f *files) readFileHeader() error {
	block, err := readBlocks(f.ring, logFileName, 0, blockSize)
	if err != nil {
		return err
	}
	h, ok := decodeHeader(block, logMagic)
	switch {
	case ok && h.Version != formatVersion:
		return fmt.Errorf("log has format version %d, and this program reads version %d; run the version of nelfs that wrote it", h.Version, formatVersion)
	case !ok || h.End < minimumRingSize || h.End%blockSize != 0:
		return newCorruptionError("the file header of %s is damaged", logFileName)
	}
	f.identity, f.ringSize = h.Identity, h.End
	return nil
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

// ringImage is a copy of the ring in memory.
type ringImage struct {
	data     []byte
	identity uint64
}

// decodeRecords returns the records from position start to the end of the log,
// and that end, which must be at least durable. The records do not refer to r.data.
func (r ringImage) decodeRecords(start, durable Position) (records []record, end Position, err error) {
	size := uint64(len(r.data))
	for end = start; ; {
		h, ok := r.decodeBatchHeader(end % size)
		if !ok || h.Start != end || h.Length == 0 {
			break
		}
		if h.End <= h.Start || h.End%blockSize != 0 || h.End-start > size-blockSize {
			return nil, 0, newCorruptionError("the batch from position %d to %d does not fit in a ring that starts at %d", h.Start, h.End, start)
		}
		payload, ok := h.getPayload(r.getRange(h.Start, h.End))
		if !ok {
			break
		}
		if records, err = appendRecords(records, h.Start+headerSize, slices.Clone(payload)); err != nil {
			return nil, 0, err
		}
		end = h.End
	}
	for offset := uint64(0); offset < size; offset += blockSize {
		if h, ok := r.decodeBatchHeader(offset); ok {
			durable = max(durable, h.Start)
		}
	}
	if end < durable {
		return nil, 0, r.newDamagedBatchError(end, durable)
	}
	return records, end, nil
}

func (r ringImage) newDamagedBatchError(start, durable Position) error {
	return newCorruptionError("the batch at position %d (offset %d of %s) is damaged or overwritten, although the log was durable up to position %d",
		start, blockSize+start%uint64(len(r.data)), logFileName, durable)
}

func (r ringImage) decodeBatchHeader(offset uint64) (header, bool) {
	h, ok := decodeHeader(r.data[offset:], batchMagic)
	return h, ok && h.Identity == r.identity && h.Start%uint64(len(r.data)) == offset
}

// getRange copies only a range that wraps around.
func (r ringImage) getRange(start, end Position) []byte {
	first := r.data[start%uint64(len(r.data)):]
	if end-start <= uint64(len(first)) {
		return first[:end-start]
	}
	return slices.Concat(first, r.data[:end-start-uint64(len(first))])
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
