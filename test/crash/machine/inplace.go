package machine

import (
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// SetInPlace turns a large write into one whose data Send transmits in parts, after the mutation.
func (c *Client) SetInPlace(write *protocol.Request) *protocol.Request {
	write.Mode, write.StageID, write.Length = protocol.WriteInPlace, c.lastTag, uint64(len(write.Data))
	return write
}

// inPlaceUpload sends the parts of an in-place write, one at a time. The zero value sends nothing.
type inPlaceUpload struct {
	write      protocol.Request
	partTag    uint64
	nextOffset int
}

func (u *inPlaceUpload) sendPart(c *Client, offset, size int) {
	if offset == len(u.write.Data) {
		return
	}
	c.lastTag++
	u.partTag, u.nextOffset = c.lastTag, min(offset+size, len(u.write.Data))
	part := u.write
	part.Op, part.Tag, part.Offset, part.Data = protocol.OpStage, u.partTag, uint64(offset), part.Data[offset:u.nextOffset]
	c.stream.Enqueue(&part)
	go c.stream.Flush() // the server may be blocked in sending the mutation's reply
}

func (u *inPlaceUpload) acceptReply(c *Client, reply *protocol.Reply) {
	switch {
	case u.partTag == 0 || reply.Tag != u.partTag:
	case reply.Errno == 0:
		u.sendPart(c, u.nextOffset, protocol.MaxDataSize)
	default: // the mutation is not waiting for parts yet
		time.Sleep(time.Millisecond)
		u.sendPart(c, 0, 0)
	}
}
