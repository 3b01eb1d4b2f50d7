package pagecache

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
)

const (
	// extensionTimeout bounds the wait of ExtendSize for a page that a READ has locked.
	extensionTimeout = 100 * time.Millisecond
	// maxExtensionDelay bounds the wait for an extension whose thread is not scheduled.
	maxExtensionDelay = 2 * time.Second
	// maxUndelayedExtensionCount is the threads that may wait for one file's pages before each further one waits extensionTimeout.
	maxUndelayedExtensionCount = 32
)

// extension is a notification that raises the i_size of a file with pages. It begins when no page has
// padding below its size, and a READ with data beyond the old size is not answered until it is applied.
type extension struct {
	thread       atomic.Pointer[caller.Thread] // nil until it runs
	done         chan struct{}
	earlierCount int // of the file's extensions that were in progress at its start
}

// ExtendKernelSize raises i_size, and returns false if that is not known to have taken effect. It does not wait
// for a READ of the last page, which may be waiting for a write, and that write for a refresh. It does
// wait for writeback, so neither a writeback nor a truncation may call it.
func (m *Manager) ExtendKernelSize(file *inode.Node, size uint64) bool {
	if !m.HasPages(file) {
		m.notifySize(file, size)
		return true
	}
	started := &extension{done: make(chan struct{})}
	for !m.beginExtension(file, started, size) {
		m.DropOutdatedTail(file)
	}
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer m.endExtension(file, started)
		started.thread.Store(caller.NewThread(uint32(unix.Gettid())))
		m.notifySize(file, size)
	}()
	if started.earlierCount >= maxUndelayedExtensionCount {
		started.waitUntilDone(extensionTimeout)
	}
	return started.waitUntilApplied()
}

// beginExtension returns false if a page must be dropped first.
func (m *Manager) beginExtension(file *inode.Node, started *extension, size uint64) bool {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	tail := &getSize(file).tail
	if tail.announceSize(size); tail.isOutdated.Load() {
		return false
	}
	started.earlierCount, tail.extensions = len(tail.extensions), append(tail.extensions, started)
	return true
}

func (m *Manager) endExtension(file *inode.Node, ended *extension) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	tail := &getSize(file).tail
	tail.extensions = slices.DeleteFunc(tail.extensions, func(other *extension) bool { return other == ended })
	close(ended.done)
}

func (e *extension) waitUntilDone(timeout time.Duration) (isDone bool) {
	select {
	case <-e.done:
		return true
	case <-time.After(timeout):
		return false
	}
}

// waitUntilApplied returns false after a timeout. fuse_notify_store sets i_size and then
// waits for the last page, which a READ may have locked. Only its stack shows that.
func (e *extension) waitUntilApplied() (isApplied bool) {
	start := time.Now()
	for backoff := firstSizeBackoff; !e.waitUntilDone(backoff); backoff = min(2*backoff, maxSizeBackoff) {
		timeout := maxExtensionDelay
		if thread := e.thread.Load(); thread != nil {
			stack := thread.SampleKernelStack()
			if stack.ContainsAny("filemap_get_folio", "pagecache_get_page") {
				return true
			} else if !stack.IsComplete() {
				timeout = extensionTimeout
			}
		}
		if time.Since(start) > timeout {
			return false
		}
	}
	return true
}
