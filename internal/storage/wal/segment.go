package wal

import (
	"encoding/binary"

	"nelmark.example/nelfs/internal/sys/bufferpool"
)

// A batch in memory is a list of segments, so that no append moves earlier records. A large record is copied into a
// segment of its own before the log's mutex is taken. With one buffer that grew under that mutex, its page faults
// took over a third of a burst's duration; see journal/publish.md.

const (
	// minSeparateSize is the size from which a record gets a segment of its own.
	minSeparateSize = 32 << 10
	// A segment for other records is as large as the batch so far, within these limits.
	minSegmentSize, maxSegmentSize = 16 << 10, 256 << 10
)

// openBatch is the records that no flush has taken. Its zero value is empty.
type openBatch struct {
	segments    []*bufferpool.Buffer // each has whole records in its Data
	payloadSize int
	shippedSize int // the bytes of the payload that Options.MirrorEarly has got
}

func appendRecord(payload, record []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(payload, uint32(len(record))), record...)
}

// prepareSegment returns a segment with record, or nil if record is small.
func prepareSegment(record []byte) *bufferpool.Buffer {
	if len(record) < minSeparateSize {
		return nil
	}
	segment := bufferpool.Get(lengthSize + len(record))
	segment.Data = appendRecord(segment.Data, record)
	return segment
}

func (b *openBatch) isEmpty() bool { return b.payloadSize == 0 }

// getFrameSize includes the header, unless b is empty.
func (b *openBatch) getFrameSize() int {
	if b.isEmpty() {
		return 0
	}
	return headerSize + b.payloadSize
}

// addRecord returns the offset of record in the frame. prepared is its result of prepareSegment.
func (b *openBatch) addRecord(record []byte, prepared *bufferpool.Buffer) (offset uint64) {
	size := lengthSize + len(record)
	if prepared != nil {
		b.segments = append(b.segments, prepared)
	} else {
		if count := len(b.segments); count == 0 || len(b.segments[count-1].Data)+size > cap(b.segments[count-1].Data) {
			b.segments = append(b.segments, bufferpool.Get(max(min(b.payloadSize, maxSegmentSize), minSegmentSize, size)))
		}
		last := b.segments[len(b.segments)-1]
		last.Data = appendRecord(last.Data, record)
	}
	b.payloadSize += size
	return uint64(headerSize + b.payloadSize - size)
}

// takeUnshipped returns the records that no earlier call has, in at least one part, and retains each. b is
// at position start, and is not empty. Later appends do not change the bytes of a part.
func (b *openBatch) takeUnshipped(start Position) (parts []Batch) {
	end := start + headerSize
	shippedEnd := end + uint64(b.shippedSize)
	for index, segment := range b.segments {
		part := Batch{Start: end, End: end + uint64(len(segment.Data)), Payload: segment.Data, buffer: segment}
		if end = part.End; end > shippedEnd || index == len(b.segments)-1 {
			part.Retain()
			parts = append(parts, part.GetSuffix(shippedEnd))
		}
	}
	b.shippedSize = b.payloadSize
	return parts
}

// listPayloads returns the data of the segments.
func (b *openBatch) listPayloads() [][]byte {
	payloads := make([][]byte, len(b.segments))
	for index, segment := range b.segments {
		payloads[index] = segment.Data
	}
	return payloads
}

// release ends the use of b.
func (b *openBatch) release() {
	for _, segment := range b.segments {
		segment.Release()
	}
}
