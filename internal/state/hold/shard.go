package hold

import (
	"cmp"
	"math/bits"
	"slices"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// shardBits gives a shard 122 entries when a volume has 8 million holds.
const shardBits = 16

// key and entry have no pointers and 4-byte alignment: an entry takes 24 bytes.
type key struct {
	inodeLow, inodeHighAndKind, generation uint32
}

func makeKey(file protocol.FileID, kind protocol.HoldSet) key {
	// Inode numbers have at most 56 bits, and the flag in the top bit.
	high := uint32(file.Inode >> 32)
	return key{uint32(file.Inode), high ^ uint32(bits.TrailingZeros8(uint8(kind)))<<28, uint32(file.Generation ^ file.Generation>>32)}
}

type entry struct {
	key
	holder  uint32 // holder.index, which is never zero
	account uint32 // Account.number
	count   uint32
}

// shard is a sorted slice, because maps took 37 to 151 bytes for each hold,
// depending on how many sessions share a file (journal/handle-restart.md).
type shard struct {
	mu      spin.Mutex
	entries []entry // sorted by key, then by holder
}

// find returns the index that the entry has or would have.
func (s *shard) find(k key, holder uint32) (index int, exists bool) {
	return slices.BinarySearchFunc(s.entries, entry{key: k, holder: holder}, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.inodeLow, b.inodeLow), cmp.Compare(a.inodeHighAndKind, b.inodeHighAndKind),
			cmp.Compare(a.generation, b.generation), cmp.Compare(a.holder, b.holder))
	})
}

// insert grows the slice by an eighth. The doubling of append would leave a third of all memory unused.
func (s *shard) insert(index int, e entry) {
	if count := len(s.entries); count == cap(s.entries) {
		s.entries = append(slices.Grow([]entry(nil), count+count/8+2), s.entries...)
	}
	s.entries = slices.Insert(s.entries, index, e)
}

// setEntries returns the memory of a shard that has become mostly empty.
func (s *shard) setEntries(entries []entry) {
	if s.entries = entries; len(entries) < cap(entries)/4 {
		s.entries = append([]entry(nil), entries...)
	}
}
