// Package wal is a write-ahead log of opaque records, with group commit and
// checkpoints.
//
// # Files
//
// A log is four preallocated files, read and written in 4 KiB blocks:
//
//	log            | file header | ring of Size bytes ...........................|
//	checkpoint.0   | header | snapshot | padding |     even sequence numbers
//	checkpoint.1   | header | snapshot | padding |     odd sequence numbers
//	commit         | header | padding |                the end of the last durable batch
//
// A Position is an offset into an unbounded stream of batches, and the ring
// holds position p at offset p mod Size. A batch is what one flush writes. It
// starts and ends on a block boundary, so no write touches a block that holds a
// durable record:
//
//	| header | length | record | length | record | ... | padding |
//	^ Start  ^ position of the first record                      ^ End
//
// All kinds of header have one layout (little-endian):
//
//	0       4         8          16      24    32         40       48        52       56
//	| magic | version | identity | start | end | sequence | length | payload | header |
//	|       |         |          |       |     |          |        | CRC32C  | CRC32C |
//
// The identity is random and salts both checksums. The authors of records never
// see it, so record bytes cannot pass as a header. A batch from an earlier lap
// of the ring has the wrong Start.
//
// # Torn tail or corruption
//
// A batch is written only after its predecessor is durable, so a crash can tear
// only the last one. Open follows the batches from the checkpoint's Start to the
// first invalid one. That one was once durable, and the log is corrupt, if any
// header in the ring has a higher Start or any checkpoint has a higher End.
// Otherwise its parity block may restore it. Failing that, it is a torn tail
// unless the commit record has a higher End.
//
// Open and Close write an end marker after the last batch: a header without
// records, which the next batch overwrites. It erases the header of a torn
// batch, which later torn writes could otherwise complete, and it proves that
// the batch before it was durable.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"unsafe"
)

const (
	formatVersion = 1
	blockSize     = 4096
	headerSize    = 56
	lengthSize    = 4

	logMagic        = "NLOG"
	batchMagic      = "NBAT"
	checkpointMagic = "NCKP"
)

// ErrCorrupt reports damage that a crash cannot explain.
var ErrCorrupt = errors.New("log is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func newCorruptionError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

// header starts the log file, each batch, each checkpoint and the commit file.
type header struct {
	Magic    [4]byte
	Version  uint32
	Identity uint64
	// Start and End are, for the log file, 0 and the ring size; for a batch, its
	// extent; for a checkpoint, the first batch to replay and a durable position.
	// A commit record has only End.
	Start, End      Position
	Sequence        uint64 // checkpoints only
	Length          uint64 // of the payload, without padding
	PayloadChecksum uint32
	HeaderChecksum  uint32
}

func computeChecksum(identity uint64, data []byte) uint32 {
	return crc32.Update(uint32(identity)^uint32(identity>>32), castagnoli, data)
}

// sealFrame completes frame, which is room for a header followed by the
// payload, and returns it padded to whole blocks within its capacity.
func sealFrame(frame []byte, magic string, h header) []byte {
	h.Magic, h.Version = [4]byte([]byte(magic)), formatVersion
	h.Length = uint64(len(frame) - headerSize)
	h.PayloadChecksum = computeChecksum(h.Identity, frame[headerSize:])
	_, _ = binary.Encode(frame, binary.LittleEndian, &h) // fails only on a short buffer
	binary.LittleEndian.PutUint32(frame[headerSize-4:], computeChecksum(h.Identity, frame[:headerSize-4]))
	padded := frame[:roundUpToBlock(len(frame))]
	clear(padded[len(frame):])
	return padded
}

// decodeHeader returns the header that starts block, if it is intact and has
// the given magic.
func decodeHeader(block []byte, magic string) (header, bool) {
	if string(block[:len(magic)]) != magic {
		return header{}, false
	}
	var h header
	_, err := binary.Decode(block, binary.LittleEndian, &h)
	return h, err == nil && h.HeaderChecksum == computeChecksum(h.Identity, block[:headerSize-4])
}

// getPayload returns the payload of the frame that h starts, if it is intact.
func (h header) getPayload(frame []byte) ([]byte, bool) {
	if h.Length > uint64(len(frame)-headerSize) {
		return nil, false
	}
	payload := frame[headerSize:][:h.Length]
	return payload, computeChecksum(h.Identity, payload) == h.PayloadChecksum
}

func roundUpToBlock[T int | uint64](size T) T {
	return (size + blockSize - 1) / blockSize * blockSize
}

// allocateAligned returns size zero bytes whose address and capacity are
// multiples of blockSize, as O_DIRECT requires.
func allocateAligned(size int) []byte {
	capacity := roundUpToBlock(size)
	buffer := make([]byte, capacity+blockSize)
	offset := int(-uintptr(unsafe.Pointer(&buffer[0])) % blockSize)
	return buffer[offset : offset+size : offset+capacity]
}
