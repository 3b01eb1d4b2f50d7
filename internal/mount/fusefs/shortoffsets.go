package fusefs

import (
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// shortOffsets numbers the offsets of an open directory that a 32-bit process lists. The server's
// have 63 bits, which telldir would truncate, and for which readdir gives EOVERFLOW without
// large file support. Its zero value passes offsets through.
type shortOffsets struct {
	mu      sync.Mutex
	offsets []uint64          // the server's, by number; the first is zero
	numbers map[uint64]uint64 // the inverse
}

// detectShortOffsets enables shortOffsets if a 32-bit process lists directory from the start.
func (fs *fileSystem) detectShortOffsets(directory *openHandle, header *fuse.InHeader) {
	u := fs.beginUpcall(header)
	defer u.End()
	if transfer := u.Thread.ReadTransfer(0, u.GetSystemCall); transfer.Call.IsCompat() {
		directory.shortOffsets.add([]uint64{0})
	}
}

// add numbers those of offsets that have no number.
func (s *shortOffsets) add(offsets []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, offset := range offsets {
		s.addLocked(offset)
	}
}

func (s *shortOffsets) addLocked(offset uint64) (number uint64) {
	number, exists := s.numbers[offset]
	if !exists {
		if s.numbers == nil {
			s.numbers = map[uint64]uint64{}
		}
		number = uint64(len(s.offsets))
		s.offsets, s.numbers[offset] = append(s.offsets, offset), number
	}
	return number
}

// shorten returns the kernel's form of a server's offset.
func (s *shortOffsets) shorten(offset uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.offsets == nil {
		return offset
	}
	return s.addLocked(offset)
}

// expand is the inverse of shorten.
func (s *shortOffsets) expand(number uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if number < uint64(len(s.offsets)) {
		return s.offsets[number]
	}
	return number
}

func (s *shortOffsets) export() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.offsets)
}
