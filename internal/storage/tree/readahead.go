package tree

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/sys/bufferpool"
)

// ext4 reads a directory one block at a time, in the order of its hash. Those blocks are in the page cache of the block device, so a few
// large reads of the device replace thousands of random ones. See journal/directory-offsets.md.
const (
	maxReadAheadSize, maxReadAheadCount = 1 << 20, 16 // of one read; of running ones
	// maxReadAheadGap bytes between two extents take less time to read than a seek.
	maxReadAheadGap = 64 << 10
)

// ReadAheadDirectory brings the first size bytes of a directory, which is not open with O_PATH, into the kernel's cache. It calls
// onStep after each read, from several goroutines. It reports no error, since getdents meets any that matters.
func (t *Tree) ReadAheadDirectory(directory *File, size uint64, onStep func()) {
	if t.ext4Device == nil { // XFS reads ahead by itself
		return
	}
	var extents []Extent
	_ = directory.mapExtents(Extent{0, size}, func(mapped Extent, deviceStart uint64) {
		extents = append(extents, Extent{deviceStart, deviceStart + mapped.End - mapped.Start})
	})
	var reads errgroup.Group
	reads.SetLimit(maxReadAheadCount)
	for _, read := range planReadAhead(extents) {
		reads.Go(func() error {
			buffer := bufferpool.Get(maxReadAheadSize)
			defer buffer.Release()
			_, _ = t.ext4Device.ReadAt(buffer.Data[:read.End-read.Start], int64(read.Start))
			onStep()
			return nil
		})
	}
	_ = reads.Wait()
}

// planReadAhead sorts extents, and returns the reads that cover them.
func planReadAhead(extents []Extent) (reads []Extent) {
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.Start, b.Start) })
	for _, extent := range extents {
		for offset := extent.Start; offset < extent.End; offset = reads[len(reads)-1].End {
			if last := len(reads) - 1; last < 0 || offset > reads[last].End+maxReadAheadGap || offset >= reads[last].Start+maxReadAheadSize {
				reads = append(reads, Extent{Start: offset})
			}
			read := &reads[len(reads)-1]
			read.End = min(extent.End, read.Start+maxReadAheadSize)
		}
	}
	return reads
}
