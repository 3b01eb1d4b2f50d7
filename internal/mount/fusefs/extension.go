package fusefs

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

const (
	// extensionTimeout bounds the wait of ExtendSize for a page that a READ has locked.
	extensionTimeout = 100 * time.Millisecond
	// maxExtensionDelay bounds the wait of a READ for an extension whose thread is not scheduled.
	maxExtensionDelay = 2 * time.Second
)

// extension is a notification that raises the i_size of a file with pages. It begins when no page has
// padding below its size, and a READ with data beyond the old size is not answered until it is applied.
type extension struct {
	thread atomic.Pointer[caller.Thread] // nil until it runs
	done   chan struct{}
}

// extendKernelSize raises i_size, and returns false if that has not ended within extensionTimeout.
// It waits for writeback, so neither a writeback nor a truncation may call it.
func (fs *fileSystem) extendKernelSize(file *node, size uint64) bool {
	if !fs.nodes.hasPages(file) {
		fs.notifySize(file, size)
		return true
	}
	started := &extension{done: make(chan struct{})}
	for !fs.nodes.beginExtension(file, started, size) {
		fs.dropOutdatedTail(file)
	}
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer fs.nodes.endExtension(file, started)
		started.thread.Store(caller.NewThread(uint32(unix.Gettid())))
		fs.notifySize(file, size)
	}()
	return started.waitUntilDone(extensionTimeout)
}

// beginExtension returns false if a page must be dropped first.
func (t *nodeTable) beginExtension(file *node, started *extension, size uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	tail := &file.size.tail
	if tail.announceSize(size); tail.isOutdated.Load() {
		return false
	}
	tail.extensions = append(tail.extensions, started)
	return true
}

func (t *nodeTable) endExtension(file *node, ended *extension) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tail := &file.size.tail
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

// waitUntilApplied is for a READ. fuse_notify_store sets i_size and then waits
// for the last page, which that READ may have locked. Only its stack shows that.
func (e *extension) waitUntilApplied() {
	start := time.Now()
	for backoff := firstSizeBackoff; !e.waitUntilDone(backoff) && time.Since(start) < maxExtensionDelay; backoff = min(2*backoff, maxSizeBackoff) {
		if thread := e.thread.Load(); thread != nil {
			stack := thread.SampleKernelStack()
			if stack.ContainsAny("filemap_get_folio", "pagecache_get_page") || !stack.IsComplete() && time.Since(start) > extensionTimeout {
				return
			}
		}
	}
}
