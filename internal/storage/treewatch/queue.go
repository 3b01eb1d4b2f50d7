package treewatch

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/sys/sharedcall"
	"nelmark.example/nelfs/internal/sys/spin"
)

const (
	eventMask = unix.FAN_CREATE | unix.FAN_DELETE | unix.FAN_MOVE | unix.FAN_ATTRIB | unix.FAN_MODIFY | unix.FAN_ONDIR
	// drainInterval keeps the server's own events below the kernel's limit of 16,384 while no call drains them.
	drainInterval = 20 * time.Millisecond
	// maxReadCount bounds a drain while events keep arriving.
	maxReadCount = 32
	bufferSize   = 64 << 10
	maxEventSize = 256
	// handleOffset is where struct file_handle starts in struct fanotify_event_info_fid.
	handleOffset = 12
)

// eventQueue is a fanotify group for one whole file system. Its volumes share
// it, because each group adds to the cost of every change that the server makes.
type eventQueue struct {
	fd     int
	device uint64
	// isDraining is set from before an event leaves the kernel until it has been handled.
	isDraining, isClosed atomic.Bool
	// drainCount grows, under mu, before a drain reads its first event. finishedCount follows it once that drain has ended.
	drainCount, finishedCount atomic.Uint64
	gate                      sharedcall.Gate // entered before mu

	mu                spin.Mutex
	watches           []*Watch
	buffer            []byte
	closeWatcherCount int
}

var (
	queuesMu       sync.Mutex
	queuesByDevice = map[uint64]*eventQueue{}
)

func subscribe(w *Watch) (*eventQueue, error) {
	var root unix.Stat_t
	if err := unix.Fstat(w.rootFD, &root); err != nil {
		return nil, fmt.Errorf("fstat: %w", err)
	}
	queuesMu.Lock()
	defer queuesMu.Unlock()
	q := queuesByDevice[root.Dev]
	if q == nil {
		fd, err := unix.FanotifyInit(unix.FAN_REPORT_DIR_FID|unix.FAN_REPORT_FID|unix.FAN_NONBLOCK|unix.FAN_CLOEXEC, 0)
		if err != nil {
			return nil, fmt.Errorf("fanotify_init: %w", err)
		}
		if err := unix.FanotifyMark(fd, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, eventMask, w.rootFD, ""); err != nil {
			unix.Close(fd)
			return nil, fmt.Errorf("fanotify_mark: %w", err)
		}
		q = &eventQueue{fd: fd, device: root.Dev, buffer: make([]byte, bufferSize)}
		queuesByDevice[q.device] = q
		go q.drainUntilClosed()
	}
	q.drain() // changes from before the Watch are not its concern
	q.mu.Lock()
	defer q.mu.Unlock()
	q.watches = append(q.watches, w)
	return q, nil
}

func (q *eventQueue) unsubscribe(w *Watch) {
	queuesMu.Lock()
	defer queuesMu.Unlock()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.watches = slices.DeleteFunc(q.watches, func(other *Watch) bool { return other == w })
	if len(q.watches) == 0 {
		delete(queuesByDevice, q.device)
		q.isClosed.Store(true)
	}
}

// drainUntilClosed uses poll(2), because Go's poller would wake for each of the server's own changes.
func (q *eventQueue) drainUntilClosed() {
	defer unix.Close(q.fd)
	for !q.isClosed.Load() {
		if q.waitForEvent(time.Second) {
			q.drain()
			time.Sleep(drainInterval)
		}
	}
}

// waitForEvent returns false only if the queue stayed empty.
func (q *eventQueue) waitForEvent(timeout time.Duration) bool {
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(q.fd), Events: unix.POLLIN}}, int(timeout.Milliseconds()))
	return readyCount != 0 || err != nil
}

// drain returns once every event that was queued before it has had its effect.
func (q *eventQueue) drain() {
	drainCount, hasEvents := q.drainCount.Load(), q.waitForEvent(0)
	if !hasEvents && !q.isDraining.Load() {
		return
	}
	if !q.gate.Enter(func() bool { return q.finishedCount.Load() > drainCount }) { // a whole later drain has ended
		return
	}
	defer q.gate.Leave()
	q.mu.Lock()
	defer q.mu.Unlock()
	defer q.finishedCount.Store(q.drainCount.Add(1))
	q.isDraining.Store(true)
	defer q.isDraining.Store(false)
	q.readEventsLocked()
}

// tryDrain is drain while all events are the server's own. Otherwise it returns false, and a goroutine handles them.
func (q *eventQueue) tryDrain() bool {
	hasEvents := q.waitForEvent(0)
	if !hasEvents && !q.isDraining.Load() {
		return true
	}
	if !q.mu.TryLock() {
		return false
	}
	endDrain := func() {
		q.isDraining.Store(false)
		q.mu.Unlock()
	}
	if !hasEvents {
		endDrain()
		return true
	}
	q.isDraining.Store(true)
	size, err := unix.Read(q.fd, q.buffer)
	events := q.buffer[:max(size, 0)]
	if errors.Is(err, unix.EAGAIN) || err == nil && size < bufferSize-maxEventSize && areOwnEvents(events) {
		endDrain()
		return true
	}
	go q.finishDrain(events)
	return false
}

// finishDrain takes over mu from tryDrain.
func (q *eventQueue) finishDrain(events []byte) {
	defer q.mu.Unlock()
	defer q.isDraining.Store(false)
	q.handleEventsLocked(events)
	q.readEventsLocked()
}

func (q *eventQueue) readEventsLocked() {
	for range maxReadCount {
		size, err := unix.Read(q.fd, q.buffer)
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		if err != nil {
			break
		}
		q.handleEventsLocked(q.buffer[:size])
		if size < bufferSize-maxEventSize {
			return
		}
	}
	q.assumeChangesLocked()
}

func (q *eventQueue) assumeChangesLocked() {
	for _, w := range q.watches {
		w.countChange()
	}
}

var ownPID = int32(unix.Getpid())

// cutEvent returns the header and the information records of the first of events, which are aligned to only 4 bytes.
func cutEvent(events []byte) (event unix.FanotifyEventMetadata, record, rest []byte) {
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&event)), unsafe.Sizeof(event)), events)
	return event, events[event.Metadata_len:event.Event_len], events[event.Event_len:]
}

func areOwnEvents(events []byte) bool {
	for len(events) > 0 {
		event, record, rest := cutEvent(events)
		if events = rest; event.Pid != ownPID || len(record) == 0 {
			return false
		}
	}
	return true
}

func (q *eventQueue) handleEventsLocked(events []byte) {
	for len(events) > 0 {
		event, record, rest := cutEvent(events)
		switch events = rest; {
		case len(record) == 0: // FAN_Q_OVERFLOW
			q.assumeChangesLocked()
		case event.Pid != ownPID:
			directory, file := parseRecords(record)
			for _, w := range q.watches {
				identity.RunAsRoot(func() {
					if event.Mask&^closeMask == 0 {
						w.handleClose(cmp.Or(file, directory))
					} else {
						w.handleEvent(event.Pid, directory, file)
					}
				})
			}
		}
	}
}

// parseRecords returns nil for the directory of a change to a link count, and for the file of a change to a directory.
func parseRecords(records []byte) (directory, file *unix.FileHandle) {
	order := binary.NativeEndian
	for ; len(records) > 0; records = records[order.Uint16(records[2:]):] { // struct fanotify_event_info_header
		encoded := records[handleOffset:]
		handle := unix.NewFileHandle(int32(order.Uint32(encoded[4:])), encoded[8:8+order.Uint32(encoded)])
		if records[0] == unix.FAN_EVENT_INFO_TYPE_DFID {
			directory = &handle
		} else {
			file = &handle
		}
	}
	return directory, file
}
