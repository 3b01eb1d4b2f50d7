package wal

import (
	"crypto/subtle"
	"math"
	"slices"
)

// ringImage is a copy of the ring in memory.
type ringImage struct {
	ringFormat
	data []byte
}

// getRange copies only a range that wraps around.
func (r ringImage) getRange(start, end Position) []byte {
	first := r.data[start%r.ringSize:]
	if end-start <= uint64(len(first)) {
		return first[:end-start]
	}
	return slices.Concat(first, r.data[:end-start-uint64(len(first))])
}

func (r ringImage) getSectorData(position Position) []byte {
	return r.getRange(position, position+sectorDataSize)
}

func (r ringImage) getWriteID(position Position) writeID {
	return r.decodeWriteID(r.getRange(position, position+sectorSize), position)
}

func (r ringImage) newDamagedBatchError(start, durable Position) error {
	return newCorruptionError("the batch at position %d (offset %d of %s) is damaged or overwritten, although the log was durable up to position %d",
		start, blockSize+start%r.ringSize, LogFileName, durable)
}

func newOversizedBatchError(start, end, ringStart Position) error {
	return newCorruptionError("the batch from position %d to %d does not fit in a ring that starts at %d", start, end, ringStart)
}

// ringContents is what the ring holds from a checkpoint's start on.
type ringContents struct {
	records []record // they do not refer to the ringImage
	end     Position
	// isDamagedAtEnd is true if a batch at end may have been durable, and cannot be repaired. No later write exists.
	isDamagedAtEnd bool
	repairedBlocks []Position // they are correct in the ringImage, and damaged on the disk
	lastOpening    uint32
}

// batchState classifies the newest write at a position.
type batchState int

const (
	batchAbsent   batchState = iota // no write of a batch has completed there
	batchComplete                   // every sector of its data is present, or was repaired
	batchDamaged
)

// decodeBatches follows the batches from start to the end of the log, which must be at least durable.
func (r ringImage) decodeBatches(start, durable Position) (ringContents, error) {
	contents := ringContents{end: start}
	for position := uint64(0); position < r.ringSize; position += sectorSize {
		id := r.getWriteID(position)
		durable, contents.lastOpening = max(durable, id.start), max(contents.lastOpening, id.opening)
	}
	if contents.lastOpening == math.MaxUint32 {
		return contents, newCorruptionError("a sector of %s has opening %d, which has no successor", LogFileName, contents.lastOpening)
	}
	for {
		id, state := r.findBatch(contents.end)
		if state == batchComplete {
			if id.getEnd()-start > r.ringSize-minimumWriteSize {
				return contents, newOversizedBatchError(id.start, id.getEnd(), start)
			}
			state = r.checkBatch(id, &contents.repairedBlocks)
		}
		if state != batchComplete {
			if contents.end < durable {
				return contents, r.newDamagedBatchError(contents.end, durable)
			}
			contents.isDamagedAtEnd = state == batchDamaged
			// The end marker replaces its own blocks. Until then, an older sector in the parity block would make a repaired batch look torn.
			r.resealInvalidSectors(contents.end+minimumWriteSize, start+r.ringSize, &contents.repairedBlocks)
			return contents, nil
		}
		var err error
		if contents.records, err = r.appendBatchRecords(contents.records, id); err != nil {
			return contents, err
		}
		contents.end = id.getEnd()
	}
}

// resealInvalidSectors gives each invalid sector from position start to end the oldest writeID, in r.data, and appends
// its block to repairedBlocks. A later torn write that does not reach such a sector would otherwise count as damaged.
func (r ringImage) resealInvalidSectors(start, end Position, repairedBlocks *[]Position) {
	var blocks []Position
	for position := start; position < end; position += sectorSize {
		if !r.getWriteID(position).isValid() {
			r.sealSectors(r.getRange(position, position+sectorSize), position, writeID{opening: 1})
			blocks = append(blocks, position-position%blockSize)
		}
	}
	*repairedBlocks = append(*repairedBlocks, slices.Compact(blocks)...)
}

// findBatch returns the newest write at start, and batchComplete if that is a batch, which checkBatch must then examine.
//
// It reads only the sectors that every write at start covers. A sector beyond them may remain from a
// torn batch that an earlier Open dropped, and says nothing about a shorter batch that replaced that one.
func (r ringImage) findBatch(start Position) (writeID, batchState) {
	var newest writeID
	state := batchDamaged
	for position := start; position < start+minimumWriteSize; position += sectorSize {
		if id := r.getWriteID(position); id.isValid() && id.start <= start {
			if state = batchAbsent; id.compare(newest) > 0 {
				newest = id
			}
		}
	}
	if newest.start == start && newest.blockCount > 0 {
		state = batchComplete
	}
	return newest, state
}

// checkBatch classifies the batch that id names. If it repairs sectors in r.data, it appends their blocks to repairedBlocks.
func (r ringImage) checkBatch(id writeID, repairedBlocks *[]Position) batchState {
	var missingSectors []Position
	isTorn := false
	for position := id.start; position < id.getEnd()+blockSize; position += sectorSize {
		if found := r.getWriteID(position); found != id {
			// Damage makes a sector invalid. Only a write that never completed leaves an older valid one.
			isTorn = isTorn || found.isValid() && found.compare(id) < 0
			if position < id.getEnd() {
				missingSectors = append(missingSectors, position)
			}
		}
	}
	if isTorn && len(missingSectors) > 0 {
		return batchAbsent
	}
	var blocks []Position
	for _, position := range missingSectors {
		if !r.repairSector(id, position) {
			return batchDamaged
		}
		blocks = append(blocks, position-position%blockSize)
	}
	*repairedBlocks = append(*repairedBlocks, slices.Compact(blocks)...)
	return batchComplete
}

// repairSector computes the sector at position from the sectors with the same index
// in the other blocks of the batch and in its parity block. It fails if one of those is missing too.
func (r ringImage) repairSector(id writeID, position Position) bool {
	sector := make([]byte, sectorSize)
	for other := id.start + position%blockSize; other < id.getEnd()+blockSize; other += blockSize {
		if other != position {
			if r.getWriteID(other) != id {
				return false
			}
			subtle.XORBytes(sector, sector, r.getSectorData(other))
		}
	}
	r.sealSectors(sector, position, id)
	copy(r.getRange(position, position+sectorSize), sector)
	return true
}

// appendBatchRecords requires a complete batch.
func (r ringImage) appendBatchRecords(records []record, id writeID) ([]record, error) {
	frame := make([]byte, 0, int(id.blockCount)*blockDataSize)
	for position := id.start; position < id.getEnd(); position += sectorSize {
		frame = append(frame, r.getSectorData(position)...)
	}
	if h, ok := decodeHeader(frame, batchMagic); ok && h.Identity == r.identity && h.Start == id.start && h.End == id.getEnd() {
		if payload, ok := h.getPayload(frame); ok {
			return appendRecords(records, id.start+headerSize, payload)
		}
	}
	return nil, newCorruptionError("the batch at position %d has valid sectors, but a wrong header or checksum", id.start)
}
