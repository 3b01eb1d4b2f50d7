package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// One core encrypts or decrypts less than a fast network carries, so a large read travels
// in concurrent parts. It is atomic since they must all have one data version.
// journal/large-files.md has the measurements behind the constants.

const (
	// MinSplitReadSize is the size from which ReadParts is faster than Call.
	MinSplitReadSize     = 2 * minPartSize
	minPartSize          = 128 << 10
	maxParallelPartCount = 4
	partAlignment        = 4096
	// maxSplittingLoad running reads keep enough cores busy. More parts would only take the read tokens of other calls.
	maxSplittingLoad = 16
	// minLockedReadSize is the size from which repeating a read costs more than the round trips of a lock.
	minLockedReadSize = 4 << 20
)

// ReadParts is Call for an OpRead whose Length may exceed one frame, and of which the file
// probably has expectedSize bytes. The reply's Data is in head, and the rest is in the tail.
// It returns no byte before it has all, since a restart or a long pause can make it start again.
func (c *Client) ReadParts(request *protocol.Request, expectedSize uint64, head []byte) (*protocol.Reply, ReadTail, error) {
	startTime := metrics.ReadClock()
	read := &largeRead{client: c, startTime: time.Now(), request: *request, head: head}
	read.request.Mode = protocol.ReadPart
	read.expectedSize = min(expectedSize, request.Length-1) + 1 // one more byte shows the end of the file
	read.chooseParts()
	defer read.record(startTime)
	if expectedSize < minLockedReadSize {
		return read.fetchAtomically(0)
	}
	return read.fetchAtomically(1)
}

// chooseParts sets parallelCount and partSize.
func (r *largeRead) chooseParts() {
	r.parallelCount = maxParallelPartCount
	if len(r.client.readTokens)+len(r.client.partTokens) >= maxSplittingLoad {
		r.parallelCount = 1
	}
	r.partSize = min(max(divideUp(r.expectedSize, r.parallelCount*partAlignment)*partAlignment, minPartSize), protocol.MaxDataSize)
}

// fetchAtomically repeats the read until its parts have one version. Only attempt zero risks a mismatch.
func (r *largeRead) fetchAtomically(attempt int) (*protocol.Reply, ReadTail, error) {
	for ; ; attempt++ {
		switch {
		case attempt == 0:
			r.fetchParts()
		case r.request.Length <= protocol.MaxDataSize:
			r.partSize = r.request.Length
			r.fetchParts()
		case attempt > maxStageAttemptCount && r.client.HasWaitExpired(r.startTime, CallTimeout):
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
		}
		if r.isLast(part) {
			break
		}
	}
	r.client.recordCall(&request, total.reply, total.err, startTime)
}

func divideUp(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

// largeRead is one ReadParts.
type largeRead struct {
	client                 *Client
	startTime              time.Time
	request                protocol.Request
	head                   []byte
	expectedSize, partSize uint64
	parallelCount          uint64
	// parts is the result of the latest attempt. It is complete up to its first failed or short element.
	parts []partResult
}

type partResult struct {
	reply *protocol.Reply
	err   error
	size  uint64 // of the data
}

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
	result.reply, result.err = r.client.callFrom(request, nil, r.client.newCallStart())
	return result
}

func (r *largeRead) fetchParts() {
	r.parts = make([]partResult, divideUp(r.request.Length, r.partSize))
	expectedCount := divideUp(r.expectedSize, r.partSize)
	hasEnded := r.fetchRange(0, expectedCount)
	if !hasEnded {
		r.fetchRange(expectedCount, uint64(len(r.parts)))
	}
}

// fetchRange stops early, and returns true, after a part that failed or was short.
func (r *largeRead) fetchRange(firstIndex, endIndex uint64) bool {
	var takenCount atomic.Uint64
	var hasEnded atomic.Bool
	fetchRemaining := func() {
		for !hasEnded.Load() {
			index := firstIndex + takenCount.Add(1) - 1
			if index >= endIndex {
				return
			}
			r.parts[index] = r.fetchPart(index * r.partSize)
			if r.isLast(r.parts[index]) {
				hasEnded.Store(true)
			}
		}
	}
	r.client.runInParallel(int(min(endIndex-firstIndex, r.parallelCount)), fetchRemaining)
	return hasEnded.Load()
}

func (r *largeRead) isLast(part partResult) bool {
	return part.size != r.partSize
}

// fetchPart also copies the part's share of head, while that is in this CPU's cache.
func (r *largeRead) fetchPart(offset uint64) partResult {
	request := r.request
	if time.Since(r.startTime) > killCheckInterval && r.client.isKilled(&request) {
		return partResult{err: unix.EINTR}
	}
	request.Offset, request.Length = request.Offset+offset, min(r.partSize, request.Length-offset)
	result := r.send(&request)
	if !result.hasFailed() {
		result.size = uint64(len(result.reply.Data))
		copy(r.head[min(offset, uint64(len(r.head))):], result.reply.Data)
	}
	return result
}

// joinParts returns neither a reply nor an error if the file has changed between the parts.
func (r *largeRead) joinParts() (*protocol.Reply, ReadTail, error) {
	var tail ReadTail
	joined, headSize := new(protocol.Reply), 0
	for index, part := range r.parts {
		switch {
		case part.hasFailed():
			return part.reply, ReadTail{}, part.err
		case index == 0:
			joined.Offset = part.reply.Offset
		case part.reply.Count != r.parts[0].reply.Count:
			return nil, ReadTail{}, nil
		case part.reply.Offset != joined.Offset: // the page version
			joined.Offset = 0
		}
		copiedSize := min(len(part.reply.Data), len(r.head)-headSize)
		headSize, part.reply.Data = headSize+copiedSize, part.reply.Data[copiedSize:]
		tail.parts = append(tail.parts, part.reply)
		if r.isLast(part) {
			break
		}
	}
	tail.MoveTo(nil) // recycles the parts that are in head
	joined.Data = r.head[:headSize]
	return joined, tail, nil
}
