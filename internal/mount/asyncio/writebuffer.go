package asyncio

import "sync"

// maxPooledWriteSize keeps an idle mount from holding on to the memory of a very large write.
const maxPooledWriteSize = 64 << 20

// writeBuffers saves the page faults and the zeroing of a new buffer, which take longer than filling it.
var writeBuffers sync.Pool

// allocateWriteBuffer returns size bytes, not zeroed.
func allocateWriteBuffer(size uint64) (buffer []byte, recycle func()) {
	if size > maxPooledWriteSize {
		return make([]byte, size), func() {}
	}
	pooled, _ := writeBuffers.Get().(*[]byte)
	if pooled == nil || uint64(len(*pooled)) < size {
		pooled = new(make([]byte, size))
	}
	return (*pooled)[:size], func() { writeBuffers.Put(pooled) }
}
