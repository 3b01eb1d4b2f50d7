// Package metrics counts calls on the call path, without a lock, an allocation
// or a cache line that two CPUs write, and shows them to watchers while there
// are any. Package admin exports the counts.
package metrics

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

var processStart = time.Now()

// ReadClock returns the monotonic time since the process started. It costs half as much as time.Now.
func ReadClock() time.Duration { return time.Since(processStart) }

// Class groups the operations whose latencies are comparable.
type Class uint8

// The classes. Control calls and lock waits have none.
const (
	ClassMetadata Class = iota
	ClassRead
	ClassWrite
	ClassMutation
	ClassCount
)

func (c Class) String() string { return [...]string{"metadata", "read", "write", "mutation"}[c] }

// Classify returns ClassCount for an operation that has no class.
func Classify(op protocol.Op) Class {
	switch {
	case op.IsControl(), op == protocol.OpWaitLock:
		return ClassCount
	case op == protocol.OpRead:
		return ClassRead
	case op == protocol.OpWrite, op == protocol.OpStage, op == protocol.OpSync, op == protocol.OpReplay:
		return ClassWrite
	case op.IsMutation():
		return ClassMutation
	}
	return ClassMetadata
}

// Larger operations and errnos are counted in the last element, which bounds the labels.
const (
	opCount    = 96
	errnoCount = 136
	shardCount = 256
)

// shard is the counts of one CPU.
type shard struct {
	_                     cpu.CacheLinePad
	durations             [ClassCount]Histogram
	readSize, writtenSize atomic.Uint64
	calls, immediateCalls [opCount]atomic.Uint64
	errors                [errnoCount]atomic.Uint64
	_                     cpu.CacheLinePad
}

// shardIndexes gives each scheduler processor an index of its own, since a
// sync.Pool returns what the same processor last put. Two that get the same
// index only share a cache line.
var shardIndexes = sync.Pool{New: func() any { return uint8(lastShardIndex.Add(1) % shardCount) }}

var lastShardIndex atomic.Uint32

// Call is a finished call. Its references are valid only during the watcher's run.
type Call struct {
	Request  protocol.Request
	Errno    unix.Errno
	Size     uint64 // bytes read or written
	Duration time.Duration
	Timing   *protocol.Timing // or nil
}

// Monitor counts calls. Source says where each came from. The zero value is ready.
type Monitor[Source any] struct {
	shards   [shardCount]atomic.Pointer[shard] // each allocated at its first use
	watchers atomic.Pointer[[]*func(Source, Call)]
	mu       sync.Mutex // serializes changes to watchers
}

// Record counts a call that began when ReadClock returned start, and returns its duration.
func (m *Monitor[Source]) Record(source Source, request *protocol.Request, reply *protocol.Reply, start time.Duration) time.Duration {
	duration, errno, size := ReadClock()-start, reply.Errno, uint64(0)
	counts := m.getShard()
	counts.calls[min(request.Op, opCount-1)].Add(1)
	if class := Classify(request.Op); class != ClassCount {
		counts.durations[class].Record(duration)
	}
	switch {
	case reply.Status == protocol.StatusSymlink: // not an error: the caller follows the link
		errno = 0
	case errno != 0:
		counts.errors[min(errno, errnoCount-1)].Add(1)
	case request.Op == protocol.OpRead:
		size = uint64(len(reply.Data))
		if request.Mode == 0 { // Count is then the size of a client's read in parts
			size += reply.Count
		}
		counts.readSize.Add(size)
	case request.Op == protocol.OpWrite:
		size = reply.Count
		counts.writtenSize.Add(size)
	}
	if watchers := m.watchers.Load(); watchers != nil {
		for _, watcher := range *watchers {
			(*watcher)(source, Call{*request, errno, size, duration, reply.Timing})
		}
	}
	return duration
}

// CountImmediate notes that an event loop has answered a call itself. Record counts that call too.
func (m *Monitor[Source]) CountImmediate(op protocol.Op) {
	m.getShard().immediateCalls[min(op, opCount-1)].Add(1)
}

func (m *Monitor[Source]) getShard() *shard {
	index := shardIndexes.Get()
	shardIndexes.Put(index)
	pointer := &m.shards[index.(uint8)]
	if pointer.Load() == nil {
		pointer.CompareAndSwap(nil, new(shard))
	}
	return pointer.Load()
}

// Watch passes every call to watcher, on the call's goroutine, so watcher must
// not block. It may still be running when stop returns.
func (m *Monitor[Source]) Watch(watcher func(Source, Call)) (stop func()) {
	m.changeWatchers(func(watchers []*func(Source, Call)) []*func(Source, Call) { return append(watchers, &watcher) })
	return func() {
		m.changeWatchers(func(watchers []*func(Source, Call)) []*func(Source, Call) {
			return slices.DeleteFunc(watchers, func(other *func(Source, Call)) bool { return other == &watcher })
		})
	}
}

func (m *Monitor[Source]) changeWatchers(change func([]*func(Source, Call)) []*func(Source, Call)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var watchers []*func(Source, Call)
	if current := m.watchers.Load(); current != nil {
		watchers = slices.Clone(*current)
	}
	if watchers = change(watchers); len(watchers) > 0 {
		m.watchers.Store(&watchers)
	} else {
		m.watchers.Store(nil)
	}
}

// Counts is the sum of a Monitor's shards.
type Counts struct {
	Calls, ImmediateCalls [opCount]uint64    // by protocol.Op
	Errors                [errnoCount]uint64 // by unix.Errno
	Durations             [ClassCount]Distribution
	ReadSize, WrittenSize uint64
}

// ReadCounts returns the counts since the Monitor was created.
func (m *Monitor[Source]) ReadCounts() *Counts {
	sum := new(Counts)
	for index := range m.shards {
		counts := m.shards[index].Load()
		if counts == nil {
			continue
		}
		for op := range sum.Calls {
			sum.ImmediateCalls[op] += counts.immediateCalls[op].Load() // first, since it is counted last
			sum.Calls[op] += counts.calls[op].Load()
		}
		for errno := range sum.Errors {
			sum.Errors[errno] += counts.errors[errno].Load()
		}
		for class := range sum.Durations {
			sum.Durations[class].Add(&counts.durations[class])
		}
		sum.ReadSize += counts.readSize.Load()
		sum.WrittenSize += counts.writtenSize.Load()
	}
	return sum
}
