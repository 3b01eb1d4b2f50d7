package transfer

import "nelmark.example/nelfs/internal/wire/protocol"

// Tail is the data of a read that has not been used yet. Its zero value is empty.
type Tail struct {
	parts []*protocol.Reply
}

// MoveTo fills output with the next bytes, and returns their count.
func (t *Tail) MoveTo(output []byte) (size int) {
	for len(t.parts) > 0 {
		part := t.parts[0]
		count := copy(output[size:], part.Data)
		size, part.Data = size+count, part.Data[count:]
		if len(part.Data) > 0 {
			break
		}
		part.Recycle()
		t.parts = t.parts[1:]
	}
	return size
}
