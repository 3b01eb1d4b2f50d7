package pagecache

import (
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel ignores the error of a readahead, and repeats the READ once for a copy (filemap_read_folio) and
// up to three times for a fault (filemap_fault). So does each thread that has waited for the locked page.
// After a long wait those READs fail at once, until each of their threads has entered another system call.
// A waiter looks like a new caller, so it fails only just after the server itself has reported the timeout. In an outage the waiter
// that locks the page next may be the newest, and the others cannot wait for its timeout too. So its READ only probes the server.

const (
	// MinFinalReadTime is the wait after which a second one could exceed the 30 s of a system call.
	MinFinalReadTime = 5 * time.Second
	// maxReadRepeatDelay is for a thread that makes no further system call.
	maxReadRepeatDelay = 2 * time.Second
	// maxWaiterDelay is the time from the failure of a READ to the start of one by the next thread that has waited for its pages.
	maxWaiterDelay = 500 * time.Millisecond
)

// readTimeout is a READ into the page cache that has waited for another client, and failed.
type readTimeout struct {
	failedCalls sync.Map // caller.SystemCallID by thread ID
	end         int64    // for monotime.IsBefore
	waiterEnd   int64    // the same, for a thread that is not in failedCalls
}

func newReadTimeout(threadID uint32, isFromServer bool) *readTimeout {
	t, delay := new(readTimeout), maxReadRepeatDelay
	if isFromServer {
		t.waiterEnd = monotime.NewDeadline(isize.ReplyApplyTime)
	}
	if t.addFailedCall(threadID) == 0 { // nothing shows the end of that call
		delay = isize.ReplyApplyTime
	}
	t.end = monotime.NewDeadline(delay)
	return t
}

func (t *readTimeout) addFailedCall(threadID uint32) caller.SystemCallID {
	callID := caller.NewThread(threadID).GetSystemCallID()
	t.failedCalls.Store(threadID, callID)
	return callID
}

// failsRead reports whether a READ of reader may belong to a fault or system call that the timeout has delayed.
func (t *readTimeout) failsRead(reader uint32) bool {
	if !monotime.IsBefore(t.end) {
		return false
	}
	for key, callID := range t.failedCalls.Range {
		if threadID, _ := key.(uint32); (threadID == reader || monotime.IsBefore(t.waiterEnd)) && caller.NewThread(threadID).GetSystemCallID() == callID {
			return true
		}
	}
	return false
}

// takeover is a failed READ or claim, whose waiters may be about to send their own.
type takeover struct {
	pages    pageRange // that they may have waited for
	deadline int64     // for monotime.IsBefore
}

// takeoverList is the recent takeovers of a file. Its zero value is empty.
type takeoverList struct {
	mu      sync.Mutex // a leaf
	entries []takeover
}

// expectTakeover follows a READ or a claim of pages, which other threads may have waited for.
func expectTakeover(file *inode.Node, pages pageRange, reply *protocol.Reply, status fuse.Status) {
	if status != fuse.Status(unix.ETIMEDOUT) || reply != nil {
		return
	}
	list := &getFile(file).takeovers
	list.mu.Lock()
	defer list.mu.Unlock()
	list.entries = slices.DeleteFunc(list.entries, func(t takeover) bool { return !monotime.IsBefore(t.deadline) })
	list.entries = append(list.entries, takeover{pages, monotime.NewDeadline(maxWaiterDelay)})
}

// markTakeover keeps request, which is for pages, from waiting in an outage if it may be that of such a thread.
func markTakeover(file *inode.Node, pages pageRange, request *protocol.Request) {
	list := &getFile(file).takeovers
	list.mu.Lock()
	defer list.mu.Unlock()
	if slices.ContainsFunc(list.entries, func(t takeover) bool {
		_, overlaps := t.pages.intersect(pages)
		return overlaps && monotime.IsBefore(t.deadline)
	}) {
		request.MarkOverdue()
	}
}

// waitForOtherCallsLocked waits while isBlocked, which changes only with c.signalLocked, for the READ of request. In an outage
// each new write or drop has a timeout of its own, so it returns false once the READ has no time left.
func (m *Manager) waitForOtherCallsLocked(c *filePages, request *protocol.Request, isBlocked func() bool) bool {
	for start := time.Now(); isBlocked(); {
		if (request.IsOverdue() || time.Since(start) >= client.CallTimeout) && m.client.IsInOutage() {
			return false
		}
		changed := c.getChangedLocked()
		c.mu.Unlock()
		select {
		case <-changed:
		case <-time.After(maxWaiterDelay):
		}
		c.mu.Lock()
	}
	return true
}

// readPagesOnce is readPages, but fails the READs with which the kernel repeats one that has timed out.
func (m *Manager) readPagesOnce(source *inode.Handle, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	const statusTimeout = fuse.Status(unix.ETIMEDOUT)
	lastTimeout := &getFile(source.Node).lastTimeout
	if latest := lastTimeout.Load(); latest != nil && latest.failsRead(in.Pid) {
		latest.addFailedCall(in.Pid)
		return nil, statusTimeout
	}
	start, pages := time.Now(), pageRange{in.Offset, uint64(in.Size)}
	markTakeover(source.Node, pages, request)
	reply, status := m.readPages(source, in, request, output)
	expectTakeover(source.Node, pages, reply, status)
	if status == statusTimeout && time.Since(start) >= MinFinalReadTime {
		lastTimeout.Store(newReadTimeout(in.Pid, reply != nil))
	}
	return reply, status
}
