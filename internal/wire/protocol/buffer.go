package protocol

import "sync"

const (
	minPooledSize = 64 << 10
	maxPooledSize = MaxDataSize + 4096 // a frame with the largest read
)

// buffers saves zeroing and collecting large buffers, and keeps them in the CPU's cache.
var buffers = sync.Pool{New: func() any { return new([maxPooledSize]byte) }}

// Allocate returns size bytes, not zeroed, that belong to the reply. It may be called once.
func (r *Reply) Allocate(size int) []byte {
	if size < minPooledSize || size > maxPooledSize {
		return make([]byte, size)
	}
	r.buffer = buffers.Get().(*[maxPooledSize]byte)
	return r.buffer[:size:size]
}

// Recycle ends the use of Data, in copies of the reply too. Calling it is optional.
func (r *Reply) Recycle() {
	if r.buffer != nil {
		buffers.Put(r.buffer)
		r.buffer, r.Data = nil, nil
	}
}
