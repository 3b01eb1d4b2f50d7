package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

// A log of format version 1 is only read, and then migrated. Its batches are stored without sector trailers,
// so damage to the last one looks like a torn write. The commit record, a header in a file of its own, tells
// the two apart: its End is that of the last durable batch. A log of the first release has no such file.

const (
	commitFileName = "commit"
	commitMagic    = "NCMT"
)

// version1Ring is the image of a ring of format version 1.
type version1Ring struct{ ringImage }

// decodeBatches is as for a ringImage. It repairs only the image, since nothing overwrites a parity block before
// the migration. So the repair precedes the comparison with durable, which a torn checkpoint of the migration raises.
func (r version1Ring) decodeBatches(options Options, start, durable Position) (contents ringContents, err error) {
	for contents.end = start; ; {
		h, payload, ok := r.decodeBatch(contents.end)
		if !ok && r.repairBatch(contents.end, start+r.ringSize) {
			h, payload, ok = r.decodeBatch(contents.end)
		}
		if !ok {
			break
		}
		if h.End-start > r.ringSize-blockSize {
			return contents, newOversizedBatchError(h.Start, h.End, start)
		}
		if contents.records, err = appendRecords(contents.records, h.Start+headerSize, slices.Clone(payload)); err != nil {
			return contents, err
		}
		contents.end = h.End
	}
	for offset := uint64(0); offset < r.ringSize; offset += blockSize {
		if h, ok := r.decodeBatchHeader(offset); ok {
			durable = max(durable, h.Start)
		}
	}
	if contents.end < durable {
		return contents, r.newDamagedBatchError(contents.end, durable)
	}
	return contents, r.checkCommitRecord(options, contents.end)
}

// decodeBatch returns the batch at start, if it is intact and has records.
func (r version1Ring) decodeBatch(start Position) (_ header, payload []byte, ok bool) {
	h, ok := r.decodeBatchHeader(start % r.ringSize)
	if !ok || h.Start != start || h.Length == 0 || h.End <= start || h.End%blockSize != 0 || h.End-start > r.ringSize {
		return h, nil, false
	}
	payload, ok = h.getPayload(r.getRange(h.Start, h.End))
	return h, payload, ok
}

func (r version1Ring) decodeBatchHeader(offset uint64) (header, bool) {
	h, ok := decodeHeader(r.data[offset:], batchMagic)
	return h, ok && h.Identity == r.identity && h.Start%r.ringSize == offset
}

// checkCommitRecord returns ErrCorrupt unless the valid batches, which reach end, include all that were reported as durable.
func (r version1Ring) checkCommitRecord(options Options, end Position) error {
	file, err := options.openFile(commitFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	block := allocateAligned(blockSize)
	count, err := file.ReadAt(block, 0)
	if count == 0 && errors.Is(err, io.EOF) { // an Options.OpenFile has just created it
		return nil
	} else if err != nil && count == 0 {
		return err
	}
	switch h, ok := decodeHeader(block, commitMagic); {
	case !ok && !r.isLastBatchEnd(end):
		return newCorruptionError("%s is damaged, and so is the batch at position %d of %s, which may have been durable", commitFileName, end, LogFileName)
	case ok && h.Identity == r.identity && end < h.End: // the first release leaves the file when it replaces the log
		return fmt.Errorf("%w (deleting the file %s drops only that batch, with its acknowledged calls)", r.newDamagedBatchError(end, h.End), commitFileName)
	}
	return nil
}

// isLastBatchEnd reports whether no batch was written at end: that block is still an end
// marker, which is a batch header without records, or the parity block of the batch before it.
func (r version1Ring) isLastBatchEnd(end Position) bool {
	if h, ok := r.decodeBatchHeader(end % r.ringSize); ok && h.Start == end {
		return h.Length == 0
	}
	for position := end; position > 0 && end-position < r.ringSize-blockSize; {
		position -= blockSize
		if h, ok := r.decodeBatchHeader(position % r.ringSize); ok && h.Start == position && h.End == end {
			return bytes.Equal(r.computeParity(r.getRange(position, end), position), r.getRange(end, end+blockSize))
		}
	}
	return false
}
