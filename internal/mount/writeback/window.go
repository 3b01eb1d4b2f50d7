package writeback

import (
	"sync"
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// window limits one file's unanswered writeback to what the link carries in about expiry.StallTime. More would
// delay every other request, and the server's progress reports would pause as they do in an outage (expiry.MaxFrameGap).
type window struct {
	mu             sync.Mutex
	released       sync.Cond
	size, usedSize int
}

const minWindowSize, maxWindowSize = protocol.MaxDataSize, MaxParallelWritebackCount * protocol.MaxDataSize

func newWindow() *window {
	w := &window{size: minWindowSize}
	w.released.L = &w.mu
	return w
}

// acquireSpace precedes a write of at most minWindowSize bytes, and release follows it.
func (w *window) acquireSpace(size int) (release func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.usedSize+size > w.size {
		w.released.Wait()
	}
	w.usedSize += size
	start := time.Now()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.usedSize -= size
		if latency := time.Since(start); latency < expiry.StallTime {
			w.size = min(w.size+size, maxWindowSize)
		} else if latency > expiry.MaxFrameGap*2/3 {
			w.size = max(w.size-size, minWindowSize)
		}
		w.released.Signal()
	}
}
