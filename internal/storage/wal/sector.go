package wal

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A sector is the unit that a device writes atomically. Each sector of the ring is
//
//	0      492     500       504           508      512
//	| data | start | opening | block count | CRC32C |
//
// The CRC is seeded with the identity and the sector's index in the ring, so
// a sector of another log, or one that was written to the wrong index, is invalid.
const (
	sectorSize      = 512
	sectorDataSize  = sectorSize - 20
	sectorsPerBlock = blockSize / sectorSize
	blockDataSize   = sectorsPerBlock * sectorDataSize

	// minimumWriteSize is the size of an end marker, and of the smallest batch with its parity block.
	minimumWriteSize = 2 * blockSize
)

// writeID names one write to the ring. Every sector of that write stores it, the parity block's too.
// The zero value stands for an invalid sector.
type writeID struct {
	start Position
	// opening counts the calls of Open, from 1 at formatting. It distinguishes a torn batch from its successor at the same start.
	opening uint32
	// blockCount excludes the parity block. It is 0 for an end marker.
	blockCount uint32
}

func (id writeID) isValid() bool { return id.opening != 0 }

// compare orders writes by time: start never decreases, and at one start an opening writes an end marker before a batch.
func (id writeID) compare(other writeID) int {
	return cmp.Or(cmp.Compare(id.start, other.start), cmp.Compare(id.opening, other.opening), cmp.Compare(id.blockCount, other.blockCount))
}

func (id writeID) getEnd() Position { return id.start + uint64(id.blockCount)*blockSize }

// getBatchSize returns the size in the ring, without the parity block, of a batch whose header and records have frameSize bytes.
func getBatchSize(frameSize int) uint64 {
	return uint64((frameSize + blockDataSize - 1) / blockDataSize * blockSize)
}

// ringFormat has the fields of the file header.
type ringFormat struct {
	identity uint64
	ringSize uint64
}

func (f ringFormat) computeSectorChecksum(sector []byte, position Position) uint32 {
	return crc32.Update(getChecksumSeed(f.identity)^uint32(position%f.ringSize/sectorSize), castagnoli, sector[:sectorSize-4])
}

// sealSectors writes the trailer of each sector of sectors, the first of which is stored at position.
func (f ringFormat) sealSectors(sectors []byte, position Position, id writeID) {
	for sector := range slices.Chunk(sectors, sectorSize) {
		trailer := sector[sectorDataSize:]
		binary.LittleEndian.PutUint64(trailer, id.start)
		binary.LittleEndian.PutUint32(trailer[8:], id.opening)
		binary.LittleEndian.PutUint32(trailer[12:], id.blockCount)
		binary.LittleEndian.PutUint32(trailer[16:], f.computeSectorChecksum(sector, position))
		position += sectorSize
	}
}

// decodeWriteID returns the zero writeID if the sector that is stored at position is invalid.
func (f ringFormat) decodeWriteID(sector []byte, position Position) writeID {
	trailer := sector[sectorDataSize:]
	id := writeID{binary.LittleEndian.Uint64(trailer), binary.LittleEndian.Uint32(trailer[8:]), binary.LittleEndian.Uint32(trailer[12:])}
	if !id.isValid() || id.start%blockSize != 0 || binary.LittleEndian.Uint32(trailer[16:]) != f.computeSectorChecksum(sector, position) {
		return writeID{}
	}
	return id
}

// fillSectors moves the start of frame into the data of blocks, and XORs each block into parity. It consumes the parts of frame, and returns the rest.
func fillSectors(blocks, parity []byte, frame [][]byte) [][]byte {
	for block := range slices.Chunk(blocks, blockSize) {
		for sector := range slices.Chunk(block, sectorSize) {
			data := sector[:sectorDataSize]
			for len(frame) > 0 && len(frame[0]) <= len(data) {
				data, frame = data[copy(data, frame[0]):], frame[1:]
			}
			if len(frame) > 0 {
				frame[0] = frame[0][copy(data, frame[0]):]
			} else {
				clear(data)
			}
		}
		subtle.XORBytes(parity, parity, block) // sealSectors replaces the trailers
	}
	return frame
}
