package wal

import (
	"errors"
	"math"
	"time"
)

// ErrPauseTimeout is the result of a Pause that some reservation outlasted.
var ErrPauseTimeout = errors.New("a reservation was not released in time")

// Batch is a part of a log: whole records, as one flush writes them or fewer.
type Batch struct {
	Start   Position // of the first record
	End     Position // above all of its records, and at most the position of the next
	Payload []byte
}

// ForEachRecord calls visit for the records in order, until it fails.
func (b Batch) ForEachRecord(visit func(position Position, record []byte) error) error {
	records, err := appendRecords(nil, b.Start, b.Payload)
	for index := 0; err == nil && index < len(records); index++ {
		err = visit(records[index].position, records[index].data)
	}
	return err
}

// GetPart returns the records from position on: at least one, and no more than fit in size bytes.
func (b Batch) GetPart(position Position, size int) (part Batch, err error) {
	part = Batch{Start: max(position, b.Start), End: b.End}
	part.Payload = b.Payload[min(part.Start-b.Start, uint64(len(b.Payload))):]
	if len(part.Payload) <= size {
		return part, nil
	}
	length := 0
	err = part.ForEachRecord(func(position Position, record []byte) error {
		if end := int(position-part.Start) + lengthSize + len(record); end <= size || length == 0 {
			length = end
		}
		return nil
	})
	if length < len(part.Payload) {
		part.Payload, part.End = part.Payload[:length], part.Start+uint64(length)
	}
	return part, err
}

// Pause grants no reservation until resume is called, waits for the release of
// the others, and flushes. The log then ends at its durable position.
func (l *Log) Pause(timeout time.Duration) (resume func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pauseCount++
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
		err = l.flushLocked(math.MaxUint64)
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
