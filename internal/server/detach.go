package server

import (
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The detached calls of one connection may keep maxDetachedSize bytes. Beyond that, a call waits in its slot.
const (
	maxDetachedSize  = 64 << 20
	detachedCallSize = 16 << 10 // without its data
)

// getDetachedSize includes the data that the reply to a read may have.
func getDetachedSize(request *protocol.Request) int64 {
	size := detachedCallSize + len(request.Data)
	if !request.Op.IsMutation() {
		size += int(min(request.Length, protocol.MaxDataSize))
	}
	return int64(size)
}

// ReserveWait implements volume.Detacher.
func (t *task) ReserveWait(call *volume.Call) bool {
	c, size := t.connection, getDetachedSize(call.Request)
	if c.detachedSize.Add(size) > maxDetachedSize {
		c.detachedSize.Add(-size)
		return false
	}
	t.detachedSize = size
	<-c.callTokens
	return true
}

// SendNotice implements volume.Detacher.
func (t *task) SendNotice(notice *protocol.Reply) {
	c := t.connection
	c.signer.SignReply(notice)
	c.enqueueReply(notice)
	go c.stream.Flush()
}

// releaseCall returns the call token, or the share of maxDetachedSize that has replaced it.
func (t *task) releaseCall() {
	if t.detachedSize == 0 {
		<-t.connection.callTokens
	} else {
		t.connection.detachedSize.Add(-t.detachedSize)
	}
}
