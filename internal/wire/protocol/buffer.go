package protocol

import (
	"sync"

	"nelmark.example/nelfs/internal/sys/bufferpool"
	"nelmark.example/nelfs/internal/wire/codec"
)

const (
	minPooledSize = 64 << 10
	maxPooledSize = MaxDataSize + 4096 // a frame with the largest read
)

// buffers saves zeroing and collecting large buffers, and keeps them in the CPU's cache.
var buffers = sync.Pool{New: func() any { return new([maxPooledSize]byte) }}

func allocate(size int, owner **[maxPooledSize]byte) []byte {
	if size < minPooledSize || size > maxPooledSize {
		return make([]byte, size)
	}
	*owner = buffers.Get().(*[maxPooledSize]byte)
	return (*owner)[:size:size]
}

// Allocate returns size bytes, not zeroed, that belong to the reply. It may be called once.
func (r *Reply) Allocate(size int) []byte { return allocate(size, &r.buffer) }

// Recycle ends the use of Data, in copies of the reply too. Calling it is optional.
func (r *Reply) Recycle() {
	if r.buffer != nil {
		buffers.Put(r.buffer)
		r.buffer, r.Data = nil, nil
	}
}

// RequestBuffer is the memory of a request's frame while that arrives. It belongs to no Request until then.
type RequestBuffer struct{ pooled *bufferpool.Buffer }

// Allocate returns size bytes for a request whose encoding starts with prefix. Only writes and their
// parts are pooled: a server may keep the data of another mutation after its reply.
func (b *RequestBuffer) Allocate(size int, prefix []byte) []byte {
	if size >= minPooledSize {
		var request requestPrefix
		_ = codec.Decode(prefix, &request) // it has trailing bytes; decoding the frame reports any other error
		if request.Op == OpStage || request.Op == OpWrite {
			b.pooled = bufferpool.Get(size)
			return b.pooled.Data[:size:size]
		}
	}
	return make([]byte, size)
}

// MoveTo gives the memory to the request that is decoded from it.
func (b *RequestBuffer) MoveTo(request *Request) { request.buffer, b.pooled = b.pooled, nil }

// Recycle is Reply.Recycle for a request.
func (r *Request) Recycle() {
	if r.buffer != nil {
		r.buffer.Release()
		r.buffer, r.Data = nil, nil
	}
}

// KeepData makes Recycle leave Data to the garbage collector.
func (r *Request) KeepData() { r.buffer = nil }
