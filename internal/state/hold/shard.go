package hold

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A session's holds are all in one partition, so the grants and releases of one hot file
// take many locks, and move short slices. A shard has 61 entries when a volume has 8 million holds.
const partitionCount, shardBits = 32, 12

type partition [1 << shardBits]shard

func (p *partition) getShard(k key) *shard { return &p[k.inodeLow*0x9e3779b1>>(32-shardBits)] }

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
	// hasEntries lets a search of all partitions skip mu. Like every atomic it is sequentially consistent: of a
	// grant that then reads some flag, and a search that follows a store to that flag, at least one sees the other.
	hasEntries atomic.Bool
}

func joinWords(high, low uint32) uint64 { return uint64(high)<<32 | uint64(low) }

// find returns the index that the entry has or would have. slices.BinarySearchFunc would copy two entries for each step.
func (s *shard) find(k key, holder uint32) (index int, exists bool) {
	first, second := joinWords(k.inodeLow, k.inodeHighAndKind), joinWords(k.generation, holder)
	for end := len(s.entries); index < end; {
		middle := (index + end) / 2
		e := &s.entries[middle]
		if word := joinWords(e.inodeLow, e.inodeHighAndKind); word < first || word == first && joinWords(e.generation, e.holder) < second {
			index = middle + 1
		} else {
			end = middle
		}
	}
	return index, index < len(s.entries) && s.entries[index].key == k && s.entries[index].holder == holder
}

// insert grows the slice by an eighth. The doubling of append would leave a third of all memory unused.
func (s *shard) insert(index int, e entry) {
	if count := len(s.entries); count == cap(s.entries) {
		s.entries = append(slices.Grow([]entry(nil), count+count/8+2), s.entries...)
	}
	if s.entries = slices.Insert(s.entries, index, e); len(s.entries) == 1 {
		s.hasEntries.Store(true)
	}
}

// maxKeptCapacity entries are not worth a new allocation at the next grant.
const maxKeptCapacity = 8

// setEntries returns the memory of a shard that has become mostly empty.
func (s *shard) setEntries(entries []entry) {
	if s.entries = entries; cap(entries) > maxKeptCapacity && len(entries) < cap(entries)/4 {
		s.entries = append([]entry(nil), entries...)
	}
	if len(entries) == 0 {
		s.hasEntries.Store(false)
	}
}
