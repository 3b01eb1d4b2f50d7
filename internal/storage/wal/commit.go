package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Nothing in the ring proves that its last batch was durable, so damage to that batch would pass
// as a torn write. The commit record, a header in a file of its own, has the end of that batch.
// Invariant: it is written after the batch is durable, and is durable before any Flush reports the batch.

const (
	commitFileName = "commit"
	commitMagic    = "NCMT"
)

func (f *files) makeCommitRecord(end Position) []byte {
	return sealFrame(allocateAligned(headerSize), commitMagic, header{Identity: f.identity, End: end})
}

// openCommitFile gives a log of the first release that file. If the disk is too full
// for that, the log runs without commit records until it is opened again.
func (f *files) openCommitFile(options Options) (err error) {
	if f.commit, err = options.openFile(commitFileName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.createCommitFile(options.Directory); errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return nil
	} else if err != nil {
		return err
	}
	f.commit, err = options.openFile(commitFileName)
	return err
}

// createCommitFile renames a complete file into place, since a crash must not leave one that looks damaged.
func (f *files) createCommitFile(directory string) error {
	path := filepath.Join(directory, commitFileName)
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(writeDurably(file, f.makeCommitRecord(0), 0), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(directory)
}

// writeCommitRecord requires that everything below end is durable.
func (f *files) writeCommitRecord(end Position) error {
	if f.commit == nil {
		return nil
	}
	return writeDurably(f.commit, f.makeCommitRecord(end), 0)
}

// checkCommitRecord returns ErrCorrupt unless the valid batches of ring, which reach end, include all that were reported as durable.
func (f *files) checkCommitRecord(ring ringImage, end Position) error {
	if f.commit == nil {
		return nil
	}
	block := allocateAligned(blockSize)
	count, err := f.commit.ReadAt(block, 0)
	if count == 0 && errors.Is(err, io.EOF) { // an Options.OpenFile has just created it
		return nil
	} else if err != nil && count == 0 {
		return err
	}
	switch h, ok := decodeHeader(block, commitMagic); {
	case !ok && !ring.isLastBatchEnd(end):
		return newCorruptionError("%s is damaged, and so is the batch at position %d of %s, which may have been durable", commitFileName, end, logFileName)
	case ok && h.Identity == f.identity && end < h.End: // the first release leaves the file when it replaces the log
		return fmt.Errorf("%w (deleting the file %s drops only that batch, with its acknowledged calls)", ring.newDamagedBatchError(end, h.End), commitFileName)
	}
	return nil
}

// isLastBatchEnd reports whether no batch was written at end: that block
// is still an end marker, or the parity block of the batch before it.
func (r ringImage) isLastBatchEnd(end Position) bool {
	size := uint64(len(r.data))
	if h, ok := r.decodeBatchHeader(end % size); ok && h.Start == end {
		return h.Length == 0
	}
	for position := end; position > 0 && end-position < size-blockSize; {
		position -= blockSize
		if h, ok := r.decodeBatchHeader(position % size); ok && h.Start == position && h.End == end {
			parity := make([]byte, blockSize)
			computeParity(parity, r.getRange(position, end), r.identity, position)
			return bytes.Equal(parity, r.getRange(end, end+blockSize))
		}
	}
	return false
}
