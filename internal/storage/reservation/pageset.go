package reservation

import (
	"iter"
	"math/bits"

	"nelmark.example/nelfs/internal/storage/tree"
)

const (
	// PageSize is the unit of a reservation: the smallest page, and the largest block of ext4 and XFS by default.
	PageSize     = 4096
	pagesPerWord = 64
)

// pageSet is a sparse bitmap of a file's pages.
type pageSet struct {
	words         map[uint64]uint64 // by the index of their first page ÷ pagesPerWord; none is zero
	size          int64             // of those pages in bytes, plus inheritedSize
	inheritedSize int64             // see Account.Inherit
	isEstimate    bool              // inheritedSize has not been limited
	quotas        []*Account        // that have reserved pages of the file too
}

// getMasks yields the word index and the bits of the pages that extents touch. They are sorted and disjoint, so no page is repeated.
func getMasks(extents ...tree.Extent) iter.Seq2[uint64, uint64] {
	return func(yield func(uint64, uint64) bool) {
		var page uint64
		for _, extent := range extents {
			page = max(page, extent.Start/PageSize)
			for endPage := (extent.End + PageSize - 1) / PageSize; page < endPage; {
				count := min(endPage-page, pagesPerWord-page%pagesPerWord)
				if !yield(page/pagesPerWord, ^uint64(0)>>(pagesPerWord-count)<<(page%pagesPerWord)) {
					return
				}
				page += count
			}
		}
	}
}

func getMaskSize(mask uint64) int64 { return int64(bits.OnesCount64(mask)) * PageSize }

// getAbsentSize returns how much add would increase the size.
func (s *pageSet) getAbsentSize(extents []tree.Extent) (size int64) {
	for index, mask := range getMasks(extents...) {
		size += getMaskSize(mask &^ s.words[index])
	}
	return size
}

func (s *pageSet) add(extents []tree.Extent) {
	if s.words == nil {
		s.words = map[uint64]uint64{}
	}
	for index, mask := range getMasks(extents...) {
		s.size += getMaskSize(mask &^ s.words[index])
		s.words[index] |= mask
	}
}

// remove returns how much it has decreased the size.
func (s *pageSet) remove(extent tree.Extent) (removedSize int64) {
	for index, mask := range getMasks(extent) {
		removedSize += getMaskSize(mask & s.words[index])
		if remaining := s.words[index] &^ mask; remaining == 0 {
			delete(s.words, index)
		} else {
			s.words[index] = remaining
		}
	}
	s.size -= removedSize
	return removedSize
}
