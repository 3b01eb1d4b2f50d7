package wal

import (
	"encoding/binary"
	"errors"
	"time"

	"nelmark.example/nelfs/internal/sys/bufferpool"
)

// ErrPauseTimeout is the result of a Pause that some reservation outlasted.
var ErrPauseTimeout = errors.New("a reservation was not released in time")

// Batch is a part of a log: whole records, as one flush writes them or fewer.
type Batch struct {
	Start   Position // of the first record
	End     Position // above all of its records, and at most the position of the next
	Payload []byte

	buffer *bufferpool.Buffer // that has Payload, or nil
}

// Retain keeps the Payload of b, and of its suffixes and prefixes, valid until Release.
func (b Batch) Retain() { b.buffer.Retain() }

// Release ends one Retain.
func (b Batch) Release() { b.buffer.Release() }

// ForEachRecord calls visit for the records in order, until it fails.
func (b Batch) ForEachRecord(visit func(position Position, record []byte) error) error {
	records, err := appendRecords(nil, b.Start, b.Payload)
	for index := 0; err == nil && index < len(records); index++ {
		err = visit(records[index].position, records[index].data)
	}
	return err
}

// GetSuffix returns the records from position on, which must not be inside a record.
func (b Batch) GetSuffix(position Position) Batch {
	start := max(position, b.Start)
	return Batch{Start: start, End: b.End, Payload: b.Payload[min(start-b.Start, uint64(len(b.Payload))):], buffer: b.buffer}
}

// GetPrefix returns the first records: at least one if there is any, and no more than fit in size bytes.
func (b Batch) GetPrefix(size int) Batch {
	length := 0
	for len(b.Payload) > size && length+lengthSize <= len(b.Payload) {
		end := length + lengthSize + int(binary.LittleEndian.Uint32(b.Payload[length:]))
		if end > size && length > 0 {
			return Batch{Start: b.Start, End: b.Start + uint64(length), Payload: b.Payload[:length], buffer: b.buffer}
		}
		length = end
	}
	return b
}

// ShipEarly passes the record at position and all earlier ones to Options.MirrorEarly, and does not
// make them durable. It leaves that to another call that is about to pass them on, and may return before that one has.
func (l *Log) ShipEarly(position Position) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	mustShip := func() bool { return l.err == nil && !l.batch.isEmpty() && !l.hasOpenFlushLocked() }
	if l.hasShipWaiter || !mustShip() || position < l.batchStart+uint64(headerSize+l.batch.shippedSize) {
		return l.err
	}
	for l.hasShipWaiter = true; l.flushing && l.err == nil; { // later callers rely on this one
		l.changed.Wait()
	}
	if l.hasShipWaiter = false; !mustShip() {
		return l.err
	}
	parts := l.batch.takeUnshipped(l.batchStart)
	l.flushing = true
	l.mutex.Unlock()
	l.shipParts(parts)
	l.mutex.Lock()
	l.flushing = false
	l.changed.Broadcast()
	return l.err
}

// shipParts passes the results of takeUnshipped to Options.MirrorEarly, and releases them.
func (l *Log) shipParts(parts []Batch) {
	for _, part := range parts {
		l.options.MirrorEarly(part)
		part.Release()
	}
}

// Pause grants no reservation until resume is called, waits for the release of
// the others, and flushes. The log then ends at its durable position.
func (l *Log) Pause(timeout time.Duration) (resume func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pauseCount++
	l.notifyReleaseWaitLocked()
	resumeLocked := func() {
		l.pauseCount--
		l.makeRoomLocked()
	}
	hasTimedOut := false
	timer := time.AfterFunc(timeout, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		hasTimedOut = true
		l.changed.Broadcast()
	})
	defer timer.Stop()
	for l.pins.Len() > 0 && l.err == nil && !hasTimedOut {
		l.changed.Wait()
	}
	if err = ErrPauseTimeout; l.pins.Len() == 0 || l.err != nil {
		err = l.flushAllLocked()
	}
	if err != nil {
		resumeLocked()
		return nil, err
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		resumeLocked()
	}, nil
}
