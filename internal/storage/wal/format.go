// Package wal is a write-ahead log of opaque records, with group commit and
// checkpoints.
//
// # Files
//
// A log is three preallocated files, read and written in 4 KiB blocks:
//
//	log            | file header | ring of Size bytes ...........................|
//	checkpoint.0   | header | snapshot | padding |     even sequence numbers
//	checkpoint.1   | header | snapshot | padding |     odd sequence numbers
//
// A Position is an offset into an unbounded stream of batches, and the ring
// holds position p at offset p mod Size. A batch is what one flush writes. It
// starts and ends on a block boundary, so no write touches a block that holds a
// durable record. Its frame is
//
//	| header | length | record | length | record | ... | padding |
//	^ Start  ^ position of the first record
//
// The frame is stored in 512-byte sectors, each with a checksum and the ID of
// its write; see sector.go. A record's position counts only bytes of the frame.
// The write ends with a parity block, which the next batch overwrites.
//
// All kinds of header have one layout (little-endian):
//
//	0       4         8          16      24    32         40       48        52       56
//	| magic | version | identity | start | end | sequence | length | payload | header |
//	|       |         |          |       |     |          |        | CRC32C  | CRC32C |
//
// The identity is random and seeds every checksum.
//
// # Torn write or damage
//
// Formatting makes every sector of the ring valid, and a power loss leaves each
// sector of a write either old or new. So a torn batch contains a valid sector of
// an older write, and a damaged one contains invalid sectors instead. Open drops
// the first. It repairs the second from its parity block, or returns ErrCorrupt.
//
// A batch is written only after its predecessor is durable, so a crash can tear
// only the last one. The log is also corrupt if its batches end before the start
// of any write in the ring, or before the End of a checkpoint.
//
// Open and Close write an end marker after the last batch: two blocks without
// records, which the next batch overwrites. It supersedes a torn batch, and it
// proves that the batch before it was durable.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"unsafe"
)

const (
	formatVersion = 2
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

// header starts the log file, each batch and each checkpoint.
type header struct {
	Magic    [4]byte
	Version  uint32
	Identity uint64
	// Start and End are, for the log file, 0 and the ring size; for a batch, its
	// extent; for a checkpoint, the first batch to replay and a durable position.
	Start, End      Position
	Sequence        uint64 // of a checkpoint; for the log file, ringFormatted or ringUnformatted
	Length          uint64 // of the payload, without padding
	PayloadChecksum uint32
	HeaderChecksum  uint32
}

func getChecksumSeed(identity uint64) uint32 { return uint32(identity) ^ uint32(identity>>32) }

func computeChecksum(identity uint64, data []byte) uint32 {
	return crc32.Update(getChecksumSeed(identity), castagnoli, data)
}

// describePayload sets the fields for the concatenation of parts.
func (h *header) describePayload(parts ...[]byte) {
	h.Length, h.PayloadChecksum = 0, getChecksumSeed(h.Identity)
	for _, part := range parts {
		h.Length, h.PayloadChecksum = h.Length+uint64(len(part)), crc32.Update(h.PayloadChecksum, castagnoli, part)
	}
}

// encode follows describePayload.
func (h header) encode(magic string) []byte {
	h.Magic, h.Version = [4]byte([]byte(magic)), formatVersion
	data := make([]byte, headerSize)
	_, _ = binary.Encode(data, binary.LittleEndian, &h) // fails only on a short buffer
	binary.LittleEndian.PutUint32(data[headerSize-4:], computeChecksum(h.Identity, data[:headerSize-4]))
	return data
}

// makePaddedFrame returns a sealed frame in whole, aligned blocks.
func makePaddedFrame(magic string, h header, payload []byte) []byte {
	frame := allocateAligned(headerSize + len(payload))
	copy(frame[headerSize:], payload)
	h.describePayload(payload)
	copy(frame, h.encode(magic))
	return frame[:cap(frame)]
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
