package transfer

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A connection delivers its frames in order, so the data of reads delays every later frame: the replies that renew
// the page lease, recalls, progress reports and other calls. The read window therefore bounds the bytes that a
// session requests at a time to what its share of the link delivers within targetLinkDelay. It only selects the size
// and number of the parts of each read. No read waits for another, which may itself be waiting for a client or
// a disk. See journal/read-window.md.

const (
	// targetLinkDelay leaves the page lease, which must span two consecutive round trips, a margin of half its time.
	targetLinkDelay = (protocol.PageLease - expiry.TickInterval) / 4
	// initialReadWindow applies until replies have shown the link's rate, and again after readWindowLifetime without one.
	initialReadWindow  = minPartSize
	readWindowLifetime = time.Second
	// minReadWindow is about what the processing of a request costs a server, in bytes sent.
	minReadWindow = 16 << 10
	// maxReadWindowGrowth in each round trip lets an idle session read protocol.MaxDataSize in two.
	maxReadWindowGrowth = 8
	// For congestionMemory after a delay above congestionDelay, the window grows by only a congestedGrowthDivisor-th
	// in each round trip. On a congested link a small reply may arrive in one burst, which says nothing about a larger one.
	congestionDelay        = targetLinkDelay / 2
	congestionMemory       = 10 * time.Second
	congestedGrowthDivisor = 16
)

// readWindow belongs to a session, since congestion outlasts a connection.
type readWindow struct {
	mu          spin.Mutex // guards the next three fields; no lock is taken under it
	size        uint64
	updatedAt   time.Time
	congestedAt time.Time // the latest delay above congestionDelay
	// receivedSize is the data of all replies so far.
	receivedSize atomic.Uint64
	// readCount is the ReadParts in progress, which share the window equally.
	readCount atomic.Int64
}

func (w *readWindow) getSize(now time.Time) uint64 {
	if now.Sub(w.updatedAt) > readWindowLifetime {
		return min(w.size, initialReadWindow)
	}
	return w.size
}

func (w *readWindow) isCongested(now time.Time) bool {
	return now.Sub(w.congestedAt) < congestionMemory
}

// update takes a reply's data size and delay, and the bytes that have arrived since its request was sent, its own included.
func (w *readWindow) update(dataSize, deliveredSize uint64, delay time.Duration, now time.Time) {
	current := w.getSize(now)
	size := uint64(float64(deliveredSize) * min(maxReadWindowGrowth, float64(targetLinkDelay)/float64(max(delay, 1))))
	if w.isCongested(now) {
		size = min(size, current+dataSize/congestedGrowthDivisor)
	}
	// A small read without delay is no evidence against a larger window, until that is about to expire.
	isRenewal := size >= initialReadWindow && now.Sub(w.updatedAt) > readWindowLifetime/2
	if size >= current || delay > targetLinkDelay || isRenewal {
		w.size, w.updatedAt = max(size, minReadWindow), now
	}
}

// GetReceivedSize returns the data of all replies so far.
func (reader *Reader) GetReceivedSize() uint64 { return reader.window.receivedSize.Load() }

// NoteReply adapts the window to the reply to request, which has spent delay in the link's
// queues. earlierReceivedSize is the result of GetReceivedSize when request was sent.
func (reader *Reader) NoteReply(request *protocol.Request, reply *protocol.Reply, earlierReceivedSize uint64, delay time.Duration, now time.Time) {
	w, hasData := &reader.window, request.Op == protocol.OpRead && len(reply.Data) > 0
	if !hasData && delay <= congestionDelay {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if delay > congestionDelay {
		w.congestedAt = now
	}
	if size := uint64(len(reply.Data)); hasData {
		w.update(size, w.receivedSize.Add(size)-earlierReceivedSize, delay, now)
	}
}

// GetReadWindow returns the bytes that one read may request at a time. The caller must not request more in advance.
func (reader *Reader) GetReadWindow() uint64 {
	reader.window.mu.Lock()
	defer reader.window.mu.Unlock()
	share := reader.window.getSize(time.Now()) / uint64(max(1, reader.window.readCount.Load()))
	return max(minReadWindow, share-share%partAlignment)
}

// ShouldSplitRead reports whether a read of size bytes needs ReadParts, for speed or to fit in the read window.
func (reader *Reader) ShouldSplitRead(size uint64) bool {
	if size <= minReadWindow {
		return false
	}
	reader.window.mu.Lock()
	defer reader.window.mu.Unlock()
	return size >= 2*minPartSize || size > reader.window.getSize(time.Now())
}
