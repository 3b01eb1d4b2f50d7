package client

import (
	"cmp"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// One core encrypts less than a fast network carries. So the data of a write that fits in one frame can precede it, in
// concurrent fragments on secondary connections. The write stays one mutation, and keeps its data: any
// retransmission has all of it. journal/large-files.md has the measurements.

const (
	// maxFragmentingRoundTrip is the further round trip that fragments are worth.
	maxFragmentingRoundTrip = 400 * time.Microsecond
	// maxFragmentingLoad calls on secondary connections keep enough cores busy.
	maxFragmentingLoad = 2
)

// sentFragments names data that the server has for a call's next transmission. Its zero value names none.
type sentFragments struct {
	connection *connection
	id, count  uint64
}

// countFragments returns less than two if write is to travel whole.
func (c *Client) countFragments(write *protocol.Request) (main *connection, count int) {
	if write.Op != protocol.OpWrite || len(write.Data) < 2*minPartSize {
		return nil, 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	main = c.connection
	if main == nil || main.features&protocol.FeatureFragments == 0 || main.minRoundTrip > cmp.Or(c.options.MaxFragmentingRoundTrip, maxFragmentingRoundTrip) || len(main.secondaries.busy) >= maxFragmentingLoad {
		return nil, 0
	}
	count = min(len(write.Data)/minPartSize, protocol.MaxFragmentCount)
	if len(main.secondaries.idle) < count {
		c.growPoolLocked(main)
	}
	return main, min(count, len(main.secondaries.idle))
}

// sendFragments precedes the registration of pending. After a failure, that travels whole, and reports the cause.
func (c *Client) sendFragments(pending *call, start callStart) {
	main, count := c.countFragments(&pending.request)
	if count < 2 {
		return
	}
	data, uid, id := pending.request.Data, pending.request.Caller.UID, rand.Uint64()|1
	var startedCount atomic.Int32
	var hasFailed atomic.Bool
	c.runInParallel(count+1, func() {
		index := int(startedCount.Add(1)) - 1
		if index == count {
			pending.copyDeferrableDataLocked() // no other goroutine uses its data yet
			return
		}
		fragment := &protocol.Request{Op: protocol.OpFragment, StageID: id, Offset: uint64(index), Data: data[len(data)*index/count : len(data)*(index+1)/count]}
		fragment.Caller.UID = uid
		fragment.MarkRepeated()
		if reply, err := c.callFrom(fragment, nil, start); err != nil || reply.Errno != 0 {
			hasFailed.Store(true)
		}
	})
	if !hasFailed.Load() {
		pending.fragments = sentFragments{main, id, uint64(count)}
	}
}

// referTo replaces the data of request by its fragments, if those were sent for main.
func (f sentFragments) referTo(request *protocol.Request, main *connection) {
	if f.connection == main {
		request.IsFragmented, request.StageID, request.Length, request.Data = true, f.id, f.count, nil
	}
}
