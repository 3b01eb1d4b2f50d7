package wal

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// Damage to the last batch looks like a torn write, although the batch may have been acknowledged. So the
// write of a batch includes a parity block after it, which the next batch overwrites. It restores any one block.

// getParityMask returns what the parity block is XORed with. Authors of records cannot
// compute it, so neither a parity block nor what is restored from one can be a forged header.
func getParityMask(identity uint64, start Position) []byte {
	mask := sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, identity), start))
	return mask[:]
}

// computeParity sets parity to the XOR of the mask and all blocks.
func computeParity(parity, blocks []byte, identity uint64, start Position) {
	clear(parity)
	copy(parity, getParityMask(identity, start))
	for block := range slices.Chunk(blocks, blockSize) {
		subtle.XORBytes(parity, parity, block)
	}
}

// appendParity returns a sealed batch with its parity block.
func appendParity(frame []byte, identity uint64, start Position) []byte {
	size := len(frame)
	if cap(frame) < size+blockSize {
		frame = append(allocateAligned(size + blockSize)[:0], frame...)
	}
	frame = frame[:size+blockSize]
	computeParity(frame[size:], frame[:size], identity, start)
	return frame
}

// repairedBlock is a block of the ring that Open must write back.
type repairedBlock struct {
	position Position
	data     []byte
}

// repairBatch looks at the invalid batch at start, whose parity block ends by limit. If
// one block makes it valid, repairBatch corrects that in r.data and returns it.
func (r ringImage) repairBatch(start, limit Position) *repairedBlock {
	h, isHeaderIntact := r.decodeBatchHeader(start % uint64(len(r.data)))
	if isHeaderIntact = isHeaderIntact && h.Start == start; !isHeaderIntact {
		h = r.restoreHeader(start, limit)
	}
	if h.Length == 0 || h.End >= limit || h.Length > limit-start || h.End != start+roundUpToBlock(headerSize+h.Length) {
		return nil
	}
	frame, difference := slices.Clone(r.getRange(start, h.End+blockSize)), make([]byte, blockSize)
	computeParity(difference, frame, r.identity, start)
	offset := 0
	if isHeaderIntact {
		offset = findDamagedBlock(h, frame, difference)
	}
	block := frame[offset:][:blockSize]
	subtle.XORBytes(block, block, difference)
	if restored, ok := decodeHeader(frame, batchMagic); !ok || restored != h {
		return nil
	}
	if _, ok := h.getPayload(frame); !ok {
		return nil
	}
	position := start + uint64(offset)
	copy(r.getRange(position, position+blockSize), block)
	return &repairedBlock{position, block}
}

// restoreHeader tries each block after start as the parity block. It returns the zero header if none is.
func (r ringImage) restoreHeader(start, limit Position) header {
	candidate := make([]byte, headerSize)
	copy(candidate, getParityMask(r.identity, start))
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
