package readdir

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"
)

const (
	// listedNameSize is the bytes of a cached name besides its text: a packedName, and the unused capacity of the slices.
	listedNameSize  = 40
	emptyWindowSize = 512
	// maxSegmentNameCount bounds what an insertion moves.
	maxSegmentNameCount = 2048
	// maxChunkNameCount bounds the slices of an unsorted segment, whose growth would copy each name five times.
	maxChunkNameCount = 512
)

// packedName is a listedName without a pointer, so the collector does not scan the cache.
type packedName struct {
	offset, inode      uint64
	textStart          uint32
	textSize, fileType uint8
	isStale            bool
}

// segment has the names of a window whose offsets are from low on, below the next segment's.
type segment struct {
	low   uint64
	names []packedName
	text  []byte
	size  int64 // of names, by getNameSize
	// Until isSorted, names is in the order of insertion and may have duplicates. So the first reply sorts only one segment.
	isSorted bool
	// fullChunks have the names and text that precede those of an unsorted segment. They count in its size.
	fullChunks []segment
}

func getNameSize(textSize int) int64 { return listedNameSize + int64(textSize) }

func (s *segment) getText(packed packedName) []byte {
	return s.text[packed.textStart:][:packed.textSize]
}

func (s *segment) packName(listed listedName) packedName {
	packed := packedName{listed.offset, listed.inode, uint32(len(s.text)), uint8(len(listed.name)), listed.fileType, listed.isStale}
	s.text = append(s.text, listed.name...)
	s.size += getNameSize(len(listed.name))
	return packed
}

// copyNames returns a sorted segment that has a range of s.names, and no other text.
func (s *segment) copyNames(low uint64, names []packedName) segment {
	copied := segment{low: low, names: slices.Clone(names), isSorted: true}
	for _, packed := range names {
		copied.size += getNameSize(int(packed.textSize))
	}
	copied.text = make([]byte, 0, copied.size-listedNameSize*int64(len(names)))
	for index, packed := range names {
		copied.names[index].textStart = uint32(len(copied.text))
		copied.text = append(copied.text, s.getText(packed)...)
	}
	return copied
}

// appendUnsorted starts a new chunk if the current one is full.
func (s *segment) appendUnsorted(listed listedName) {
	if len(s.names) == maxChunkNameCount {
		s.fullChunks = append(s.fullChunks, segment{names: s.names, text: s.text})
		s.names, s.text = make([]packedName, 0, maxChunkNameCount), make([]byte, 0, len(s.text)+len(s.text)/16)
	}
	s.names = append(s.names, s.packName(listed))
}

// sortNames returns the sorted segments that replace s. It keeps one of equal names, which is stale if any is.
func (s *segment) sortNames() []segment {
	s.names = slices.Grow(s.names, len(s.fullChunks)*maxChunkNameCount)
	for _, chunk := range s.fullChunks {
		for _, packed := range chunk.names {
			packed.textStart += uint32(len(s.text))
			s.names = append(s.names, packed)
		}
		s.text = append(s.text, chunk.text...)
	}
	compare := func(a, b packedName) int {
		if a.offset != b.offset {
			return cmp.Compare(a.offset, b.offset)
		}
		return bytes.Compare(s.getText(a), s.getText(b))
	}
	slices.SortFunc(s.names, compare)
	distinct := s.names[:0]
	for _, packed := range s.names {
		if last := len(distinct) - 1; last >= 0 && compare(distinct[last], packed) == 0 {
			distinct[last].isStale = distinct[last].isStale || packed.isStale
		} else {
			distinct = append(distinct, packed)
		}
	}
	return s.splitNames(s.low, distinct)
}

// splitNames is copyNames into segments of at most maxSegmentNameCount. Equal offsets stay in one segment.
func (s *segment) splitNames(low uint64, names []packedName) []segment {
	middle := len(names) / 2
	if len(names) <= maxSegmentNameCount || names[middle-1].offset == names[middle].offset {
		return []segment{s.copyNames(low, names)}
	}
	return append(s.splitNames(low, names[:middle]), s.splitNames(names[middle].offset, names[middle:])...)
}

// searchName needs a sorted segment.
func (s *segment) searchName(offset uint64, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.names, offset, func(packed packedName, offset uint64) int {
		if packed.offset != offset {
			return cmp.Compare(packed.offset, offset)
		}
		return cmp.Compare(string(s.getText(packed)), name)
	})
}

// listingWindow has every name of a directory whose offset is from that of its first segment on, below high.
type listingWindow struct {
	segments     []segment // in order, and at least one
	high         uint64
	initialWidth uint64    // the offsets of each segment of a new window
	size         int64     // bytes of names
	cursor       uint64    // where the latest read began, or high if it reached the end
	usedAt       time.Time // of the latest read, or else the end of the scan
	isRead       bool
	scanTime     time.Duration
}

// newWindow returns an empty window. segmentCount would cover all offsets.
func newWindow(low, high, segmentCount uint64) *listingWindow {
	w := &listingWindow{high: high, cursor: low, initialWidth: endOffset/segmentCount + 1}
	for ; low < high; low += w.initialWidth {
		w.segments = append(w.segments, segment{low: low})
	}
	return w
}

func (w *listingWindow) getLow() uint64 { return w.segments[0].low }

func (w *listingWindow) contains(offset uint64) bool { return w.getLow() <= offset && offset < w.high }

// findSegment returns the index for an offset that the window contains.
func (w *listingWindow) findSegment(offset uint64) int {
	// During a scan all segments have initialWidth, which spares the search and its mispredicted branches.
	if index := (offset - w.getLow()) / w.initialWidth; index+1 < uint64(len(w.segments)) && w.segments[index].low <= offset && offset < w.segments[index+1].low {
		return int(index)
	}
	return sort.Search(len(w.segments), func(index int) bool { return w.segments[index].low > offset }) - 1
}

// put adds or replaces a name, and returns how much the window has grown. It ignores one outside the range.
func (w *listingWindow) put(listed listedName) (growth int64) {
	if !w.contains(listed.offset) {
		return 0
	}
	segmentIndex := w.findSegment(listed.offset)
	if s := &w.segments[segmentIndex]; !s.isSorted {
		s.appendUnsorted(listed)
	} else if index, isFound := s.searchName(listed.offset, listed.name); isFound {
		packed := &s.names[index]
		packed.inode, packed.fileType, packed.isStale = listed.inode, listed.fileType, listed.isStale
		return 0
	} else if s.names = slices.Insert(s.names, index, s.packName(listed)); len(s.names) > maxSegmentNameCount {
		w.segments = slices.Replace(w.segments, segmentIndex, segmentIndex+1, s.splitNames(s.low, s.names)...)
	}
	growth = getNameSize(len(listed.name))
	w.size += growth
	return growth
}

// remove takes a name that listNames has given.
func (w *listingWindow) remove(listed listedName) {
	segmentIndex := w.findSegment(listed.offset)
	s := &w.segments[segmentIndex]
	index, _ := s.searchName(listed.offset, listed.name)
	s.names = slices.Delete(s.names, index, index+1)
	s.size -= getNameSize(len(listed.name))
	w.size -= getNameSize(len(listed.name))
	if len(s.names) == 0 && segmentIndex > 0 {
		w.segments = slices.Delete(w.segments, segmentIndex, segmentIndex+1)
	} else if int64(len(s.text)) > s.size { // most of it is unused
		*s = s.copyNames(s.low, s.names)
	}
}

func (w *listingWindow) sortSegment(index int) {
	sorted := w.segments[index].sortNames()
	w.size -= w.segments[index].size
	for _, s := range sorted {
		w.size += s.size
	}
	w.segments = slices.Replace(w.segments, index, index+1, sorted...)
}

// listNames passes the names from offset on to visit, in order, until it returns false. visit must not change the window.
func (w *listingWindow) listNames(offset uint64, visit func(listedName) bool) {
	for segmentIndex := w.findSegment(offset); segmentIndex < len(w.segments); segmentIndex++ {
		if !w.segments[segmentIndex].isSorted {
			w.sortSegment(segmentIndex)
		}
		s := &w.segments[segmentIndex]
		first, _ := s.searchName(offset, "")
		for _, packed := range s.names[first:] {
			if !visit(listedName{packed.offset, packed.inode, string(s.getText(packed)), packed.fileType, packed.isStale}) {
				return
			}
		}
	}
}

// shrink narrows the range to the segments that will be read next: first it drops those before the cursor.
func (w *listingWindow) shrink(size int64) {
	for w.size > size && len(w.segments) > 1 {
		dropped := &w.segments[0]
		if w.segments[1].low <= w.cursor {
			w.segments = w.segments[1:]
		} else {
			last := len(w.segments) - 1
			dropped, w.high, w.segments = &w.segments[last], w.segments[last].low, w.segments[:last]
		}
		w.size -= dropped.size
		*dropped = segment{}
	}
}
