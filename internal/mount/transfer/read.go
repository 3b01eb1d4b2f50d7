package transfer

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// One core encrypts or decrypts less than a fast network carries, so a large read travels
// in concurrent parts. On a congested link it travels in consecutive ones, which fit in the
// read window. It is atomic since they must all have one version.
// journal/large-files.md has the measurements behind the constants.

const (
	// minPartSize is the size from which concurrent parts are faster than one call.
	minPartSize = 128 << 10
	// MaxParallelPartCount bounds the concurrent parts of one read.
	MaxParallelPartCount = 4
	partAlignment        = 4096
	// maxSplittingLoad running reads keep enough cores busy. More parts would only take the read tokens of other calls.
	maxSplittingLoad = 16
	// minLockedReadSize is the size from which repeating a read costs more than the round trips of a lock.
	minLockedReadSize = 4 << 20
)

// ReadParts makes an OpRead whose Length may exceed one frame, and of which the file
// probably has expectedSize bytes. The reply's Data is in head, and the rest is in the tail.
// It returns no byte before it has all, since a restart or a long pause can make it start again.
func (reader *Reader) ReadParts(request *protocol.Request, expectedSize uint64, head []byte) (*protocol.Reply, Tail, error) {
	startTime := metrics.ReadClock()
	read := &largeRead{reader: reader, startTime: time.Now(), request: *request, head: head}
	read.request.Mode = protocol.ReadPart
	read.expectedSize = min(expectedSize, request.Length-1) + 1 // one more byte shows the end of the file
	read.chooseParts()
	reader.window.readCount.Add(1)
	defer reader.window.readCount.Add(-1)
	defer read.record(startTime)
	if read.usesCaches = reader.session.MayUseCache(request); expectedSize < minLockedReadSize || read.usesCaches { // only the primary can lock
		return read.fetchAtomically(0)
	}
	return read.fetchAtomically(1)
}

// chooseParts sets parallelCount and partSize, which apply unless the read window is smaller.
func (r *largeRead) chooseParts() {
	r.parallelCount = MaxParallelPartCount
	if r.reader.session.CountReads() >= maxSplittingLoad {
		r.parallelCount = 1
	}
	r.partSize = min(max(divideUp(r.expectedSize, r.parallelCount*partAlignment)*partAlignment, minPartSize), protocol.MaxDataSize)
}

// fetchAtomically repeats the read until its parts have one version. Only attempt zero risks a mismatch.
func (r *largeRead) fetchAtomically(attempt int) (*protocol.Reply, Tail, error) {
	for ; ; attempt++ {
		switch {
		case attempt == 0:
			r.fetchParts()
		case r.request.Length <= protocol.MaxDataSize:
			r.parts = []partResult{r.fetchPart(0, r.request.Length)}
		case attempt > maxAttemptCount && r.reader.timeouts.HasWaitExpired(r.startTime, expiry.CallTimeout):
			r.parts = []partResult{{err: unix.ETIMEDOUT}}
		default:
			r.fetchLockedParts()
		}
		reply, tail, err := r.joinParts()
		if reply != nil || err != nil {
			return reply, tail, err
		}
	}
}

// record counts the parts as one call, whose size is in Count.
func (r *largeRead) record(startTime time.Duration) {
	request, total := r.request, partResult{reply: new(protocol.Reply)}
	request.Mode = 0
	for _, part := range r.parts {
		total.reply.Count += part.size
		if part.hasFailed() {
			total = part
		} else if timing := part.reply.Timing; timing != nil && (total.reply.Timing == nil || timing.GetTotal() > total.reply.Timing.GetTotal()) {
			total.reply.Timing = timing // the parts run in parallel
		}
		if part.isLast() {
			break
		}
	}
	r.reader.session.RecordCall(&request, total.reply, total.err, startTime)
}

func divideUp(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

// largeRead is one ReadParts.
type largeRead struct {
	reader                 *Reader
	startTime              time.Time
	request                protocol.Request
	head                   []byte
	expectedSize, partSize uint64
	parallelCount          uint64
	usesCaches             bool

	// mu guards the fields below during fetchParts.
	mu sync.Mutex
	// parts is the result of the latest attempt. It is complete up to its first failed or short element.
	parts         []partResult
	requestedSize uint64 // of parts
	hasEnded      bool   // a part has failed or was short
}

type partResult struct {
	reply *protocol.Reply
	err   error
	size  uint64 // of the data
	// isFull: the part has all the data that it asked for.
	isFull bool
}

func (p partResult) isLast() bool { return !p.isFull }

func (p partResult) hasFailed() bool { return p.err != nil || p.reply.Errno != 0 }

// fetchLockedParts keeps writers from changing the version between the parts.
func (r *largeRead) fetchLockedParts() {
	r.request.StageID = rand.Uint64() | 1
	lock := r.request
	lock.Mode = protocol.BeginLockedRead
	result := r.send(&lock)
	if result.hasFailed() {
		r.parts = []partResult{result}
		return
	}
	r.fetchParts()
	lock.Mode, lock.Length = protocol.EndLockedRead, 0
	r.send(&lock) // after a failure the lock expires
}

// send gives each request a timeout of its own, since the whole read may take any time.
func (r *largeRead) send(request *protocol.Request) (result partResult) {
	result.reply, result.err = r.reader.session.SendPart(request)
	return result
}

func (r *largeRead) fetchParts() {
	r.parts, r.requestedSize, r.hasEnded = nil, 0, false
	r.fetchUntil(r.expectedSize)
	r.fetchUntil(r.request.Length)
}

// fetchUntil returns once the parts cover the first endSize bytes, or one has failed or was short.
func (r *largeRead) fetchUntil(endSize uint64) {
	for !r.hasEnded && r.requestedSize < endSize {
		partSize, parallelCount := r.fitPartsInWindow()
		runInParallel(int(min(divideUp(endSize-r.requestedSize, partSize), parallelCount)), r.reader.mayPoll, func() {
			for r.fetchNextPart(partSize, endSize) {
				if size, count := r.fitPartsInWindow(); size != partSize || count != parallelCount {
					return
				}
			}
		})
	}
}

func (r *largeRead) fitPartsInWindow() (partSize, parallelCount uint64) {
	windowSize := r.reader.GetReadWindow()
	partSize = min(r.partSize, windowSize)
	return partSize, min(r.parallelCount, windowSize/partSize)
}

// fetchNextPart returns false if no part was left to fetch.
func (r *largeRead) fetchNextPart(partSize, endSize uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hasEnded || r.requestedSize >= endSize {
		return false
	}
	index, offset := len(r.parts), r.requestedSize
	alignedLength := r.partSize - offset%r.partSize // later parts stay aligned
	if r.usesCaches {                               // so that no cache needs another's chunk
		alignedLength = protocol.CacheChunkSize - (r.request.Offset+offset)%protocol.CacheChunkSize
	}
	length := min(partSize, alignedLength, r.request.Length-offset)
	r.parts, r.requestedSize = append(r.parts, partResult{}), offset+length
	r.mu.Unlock()
	part := r.fetchPart(offset, length)
	if part.size > 0 && partSize < r.partSize && offset+part.size > uint64(len(r.head)) { // a pooled buffer is many times its size
		data := bytes.Clone(part.reply.Data)
		part.reply.Recycle()
		part.reply.Data = data
	}
	r.mu.Lock()
	r.parts[index], r.hasEnded = part, r.hasEnded || part.isLast()
	return true
}

// fetchPart also copies the part's share of head, while that is in this CPU's cache.
func (r *largeRead) fetchPart(offset, length uint64) partResult {
	request := r.request
	if time.Since(r.startTime) > expiry.KillCheckInterval && r.reader.timeouts.IsThreadKilled(&request) {
		return partResult{err: unix.EINTR}
	}
	request.Offset, request.Length = request.Offset+offset, length
	result := r.send(&request)
	if !result.hasFailed() {
		result.size = uint64(len(result.reply.Data))
		result.isFull = result.size == length
		copy(r.head[min(offset, uint64(len(r.head))):], result.reply.Data)
	}
	return result
}

// joinParts returns neither a reply nor an error if the file has changed between the parts.
func (r *largeRead) joinParts() (*protocol.Reply, Tail, error) {
	var tail Tail
	joined, headSize, hasOneDataVersion := new(protocol.Reply), 0, true
	for index, part := range r.parts {
		switch {
		case part.hasFailed():
			return part.reply, Tail{}, part.err
		case index == 0:
			joined.Offset = part.reply.Offset
		case part.reply.Offset != joined.Offset: // the page version
			joined.Offset = 0
		}
		// Mutations of other files also change the data version, which is likely during a slow read.
		if hasOneDataVersion = hasOneDataVersion && part.reply.Count == r.parts[0].reply.Count; !hasOneDataVersion && joined.Offset == 0 {
			return nil, Tail{}, nil
		}
		copiedSize := min(len(part.reply.Data), len(r.head)-headSize)
		headSize, part.reply.Data = headSize+copiedSize, part.reply.Data[copiedSize:]
		tail.parts = append(tail.parts, part.reply)
		if part.isLast() {
			break
		}
	}
	tail.MoveTo(nil) // recycles the parts that are in head
	joined.Data = r.head[:headSize]
	return joined, tail, nil
}
