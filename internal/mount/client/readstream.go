package client

import "nelmark.example/nelfs/internal/wire/protocol"

// minStreamedSize is the size from which a read's first parts are used while the others arrive.
// That needs the server's lock from the start, which costs a round trip.
const minStreamedSize = 4 << 20

// ReadTail is the data of a read that has not been used yet. Its zero value is empty.
type ReadTail struct {
	parts []*protocol.Reply

	// These are set instead of parts while the read is streaming.
	read     *largeRead
	usedSize uint64
}

// startStream fetches the parts in the background, and then calls onEnd.
func (r *largeRead) startStream(onEnd func()) ReadTail {
	r.arrivals, r.ended = make([]chan partResult, (r.expectedSize-1)/r.partSize), make(chan struct{})
	for index := range r.arrivals {
		r.arrivals[index] = make(chan partResult, 1)
	}
	go func() {
		defer close(r.ended)
		r.fetchLockedParts()
		onEnd()
	}()
	return ReadTail{read: r}
}

// MoveTo fills output with the next bytes, and returns their count.
func (t *ReadTail) MoveTo(output []byte) (size int, _ error) {
	for t.read != nil && size < len(output) {
		data := t.read.waitForData(t.usedSize)
		count := copy(output[size:], data)
		size, t.usedSize = size+count, t.usedSize+uint64(count)
		if count > 0 {
			continue
		}
		if err := t.endStream(); err != nil {
			return 0, err
		}
	}
	for data := t.take(len(output) - size); len(data) > 0; data = t.take(len(output) - size) {
		size += copy(output[size:], data)
	}
	return size, nil
}

// take returns up to limit bytes of parts, which are valid until the next call.
func (t *ReadTail) take(limit int) []byte {
	for len(t.parts) > 0 && len(t.parts[0].Data) == 0 {
		t.parts[0].Recycle()
		t.parts = t.parts[1:]
	}
	if len(t.parts) == 0 {
		return nil
	}
	part := t.parts[0]
	data := part.Data[:min(limit, len(part.Data))]
	part.Data = part.Data[len(data):]
	return data
}

// waitForData returns the rest of the part at offset, or nothing if that is
// the last one or does not continue the others. Offsets must not decrease.
func (r *largeRead) waitForData(offset uint64) []byte {
	index := offset / r.partSize
	if index == uint64(len(r.arrivals)) {
		return nil
	}
	if index == uint64(len(r.streamedParts)) {
		select {
		case part := <-r.arrivals[index]:
			if r.isLast(part) || index > 0 && part.reply.Count != r.streamedParts[0].Count {
				return nil
			}
			r.streamedParts = append(r.streamedParts, part.reply)
		case <-r.ended:
			return nil
		}
	}
	return r.streamedParts[index].Data[offset%r.partSize:]
}

// endStream replaces the stream with its unused parts. If a restart or a long pause has ended
// the lock, it repeats the read. The used bytes may then predate a write that the others show, as
// on ext4: an error would reach the program as a short count, which it may take for the file's end.
func (t *ReadTail) endStream() error {
	streamed, usedSize := t.read, int(t.usedSize)
	<-streamed.ended
	reply, tail, err := streamed.joinParts()
	if reply == nil && err == nil {
		streamed.arrivals = nil
		reply, tail, err = streamed.fetchAtomically(1)
	}
	*t = tail
	if err != nil {
		return err
	}
	for used := t.take(usedSize); len(used) > 0; used = t.take(usedSize) {
		usedSize -= len(used)
	}
	return reply.GetError()
}

// Cancel makes a streaming read request no further part.
func (t *ReadTail) Cancel() {
	if t.read != nil {
		t.read.isCanceled.Store(true)
	}
}
