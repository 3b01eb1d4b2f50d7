package isize

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

const (
	// ExtensionTimeout bounds the wait of ExtendSize for a page that a READ has locked, if no stack shows that wait.
	ExtensionTimeout = 100 * time.Millisecond
	// maxExtensionDelay bounds the wait for an extension whose thread is not scheduled.
	maxExtensionDelay = 2 * time.Second
	// maxUndelayedExtensionCount is the threads that may wait for one file's pages before each further one waits ExtensionTimeout.
	maxUndelayedExtensionCount = 32
)

var canReadKernelStacks = sync.OnceValue(caller.CanReadKernelStacks)

// Extension is a notification that raises the i_size of a file with pages. It begins when no page has
// padding below its size, and a READ with data beyond the old size is not answered until it is applied.
type Extension struct {
	thread       atomic.Pointer[caller.Thread] // nil until it runs
	done         chan struct{}
	earlierCount int // of the file's extensions that were in progress at its start
}

// BeginExtension returns nil if ClearOutdatedTail must drop a page first. The caller must call extend on the result.
func (s *Model) BeginExtension(size uint64) *Extension {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	tail := &s.tail
	if tail.announceSize(size); tail.isOutdated.Load() {
		return nil
	}
	started := &Extension{done: make(chan struct{}), earlierCount: len(tail.extensions)}
	tail.extensions = append(tail.extensions, started)
	return started
}

// Extend runs notify, which sends the notification of started, on a thread of its own. It reports whether the kernel has applied that.
func (s *Model) Extend(started *Extension, notify func()) (isApplied bool) {
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer s.endExtension(started)
		started.thread.Store(caller.NewThread(uint32(unix.Gettid())))
		notify()
	}()
	if started.earlierCount >= maxUndelayedExtensionCount {
		started.waitUntilDone(ExtensionTimeout)
	}
	return started.WaitUntilApplied()
}

func (s *Model) endExtension(ended *Extension) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	tail := &s.tail
	tail.extensions = slices.DeleteFunc(tail.extensions, func(other *Extension) bool { return other == ended })
	close(ended.done)
}

func (e *Extension) waitUntilDone(timeout time.Duration) (isDone bool) {
	select {
	case <-e.done:
		return true
	case <-time.After(timeout):
		return false
	}
}

// WaitUntilApplied returns false after a timeout. fuse_notify_store sets i_size and then
// waits for the last page, which a READ may have locked. Only its stack shows that.
//
// After a timeout a reply may overtake the notification, and make the kernel zero data. So the
// timeout counts only the requested waits, and no time in which this process was not scheduled.
func (e *Extension) WaitUntilApplied() (isApplied bool) {
	var waitTime time.Duration
	for backoff := FirstBackoff; !e.waitUntilDone(backoff); backoff = min(2*backoff, MaxBackoff) {
		timeout := maxExtensionDelay
		if thread := e.thread.Load(); thread != nil {
			if !canReadKernelStacks() {
				timeout = ExtensionTimeout
			} else if thread.SampleKernelStack().ContainsAny("filemap_get_folio", "pagecache_get_page") {
				return true
			}
		}
		if waitTime += backoff; waitTime > timeout {
			return false
		}
	}
	return true
}
