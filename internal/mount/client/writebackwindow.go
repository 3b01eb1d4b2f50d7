package client

import (
	"sync"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// writebackWindow limits one file's unanswered writeback to what the link carries in about StallTime. More would
// delay every other request, and the server's progress reports would pause as they do in an outage (maxFrameGap).
type writebackWindow struct {
	mu             sync.Mutex
	released       sync.Cond
	size, usedSize int
}

const minWindowSize, maxWindowSize = protocol.MaxDataSize, maxParallelWritebackCount * protocol.MaxDataSize

func newWritebackWindow() *writebackWindow {
	w := &writebackWindow{size: minWindowSize}
	w.released.L = &w.mu
	return w
}

// acquireSpace precedes a write of at most minWindowSize bytes, and release follows it.
func (w *writebackWindow) acquireSpace(size int) (release func()) {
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
		if latency := time.Since(start); latency < StallTime {
			w.size = min(w.size+size, maxWindowSize)
		} else if latency > maxFrameGap*2/3 {
			w.size = max(w.size-size, minWindowSize)
		}
		w.released.Signal()
	}
}
