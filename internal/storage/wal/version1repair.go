package wal

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// In format version 1, the block after the last batch is its parity block: the XOR of its blocks and of a mask.

func (r version1Ring) getParityMask(start Position) []byte {
	mask := sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, r.identity), start))
	return mask[:]
}

// computeParity returns the XOR of the mask and all blocks.
func (r version1Ring) computeParity(blocks []byte, start Position) []byte {
	parity := make([]byte, blockSize)
	copy(parity, r.getParityMask(start))
	for block := range slices.Chunk(blocks, blockSize) {
		subtle.XORBytes(parity, parity, block)
	}
	return parity
}

// repairBatch looks at the invalid batch at start, whose parity block ends by limit. If
// one block makes it valid, repairBatch corrects that in r.data and returns true.
func (r version1Ring) repairBatch(start, limit Position) bool {
	h, isHeaderIntact := r.decodeBatchHeader(start % r.ringSize)
	if isHeaderIntact = isHeaderIntact && h.Start == start; !isHeaderIntact {
		h = r.restoreHeader(start, limit)
	}
	if h.Length == 0 || h.End >= limit || h.Length > limit-start || h.End != start+roundUpToBlock(headerSize+h.Length) {
		return false
	}
	frame := slices.Clone(r.getRange(start, h.End+blockSize))
	difference, offset := r.computeParity(frame, start), 0
	if isHeaderIntact {
		offset = findDamagedBlock(h, frame, difference)
	}
	block := frame[offset:][:blockSize]
	subtle.XORBytes(block, block, difference)
	if restored, ok := decodeHeader(frame, batchMagic); !ok || restored != h {
		return false
	}
	if _, ok := h.getPayload(frame[:h.End-start]); !ok {
		return false
	}
	position := start + uint64(offset)
	copy(r.getRange(position, position+blockSize), block)
	return true
}

// restoreHeader tries each block after start as the parity block. It returns the zero header if none is.
func (r version1Ring) restoreHeader(start, limit Position) header {
	candidate := make([]byte, headerSize)
	copy(candidate, r.getParityMask(start))
	for position := start + blockSize; position < limit; position += blockSize {
		subtle.XORBytes(candidate, candidate, r.getRange(position, position+headerSize))
		if h, ok := decodeHeader(candidate, batchMagic); ok && h.Identity == r.identity && h.Start == start && h.End == position {
			return h
		}
	}
	return header{}
}

// findDamagedBlock returns the offset in frame of the block for which difference corrects the payload's checksum, or zero.
// A CRC is linear: the change is the unseeded CRC of difference and as many zeros as there are bytes after it.
func findDamagedBlock(h header, frame, difference []byte) int {
	update := func(state uint32, data []byte) uint32 { return ^crc32.Update(^state, castagnoli, data) }
	size := headerSize + int(h.Length)
	expected := computeChecksum(h.Identity, frame[headerSize:size]) ^ h.PayloadChecksum
	lastOffset, zeros := (size-1)/blockSize*blockSize, make([]byte, blockSize)
	if update(0, difference[:size-lastOffset]) == expected {
		return lastOffset
	}
	change := update(update(0, difference), zeros[:size-lastOffset])
	for offset := lastOffset - blockSize; offset > 0; offset -= blockSize {
		if change == expected {
			return offset
		}
		change = update(change, zeros)
	}
	return 0
}
