package fusefs

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/threadmap"
)

// maxOpenThreadCount bounds the threads whose /proc files stay open.
const maxOpenThreadCount = 1024

// maxCallGapSeconds bounds the time between two upcalls of one system call that
// must find each other's state: a later part of a split write would be written twice.
const maxCallGapSeconds = 600

// thread is what one upcall of a thread leaves for its next.
type thread struct {
	lookupEpoch atomic.Uint64 // attachmentTable.walkEpoch at the end of its latest LOOKUP, or epochDuringLookup

	// mu is held during each upcall, and guards the rest. Only callers outside
	// the PID namespace, who share the ID zero, would contend for it.
	mu sync.Mutex
	*caller.Thread
	keepsFiles  bool
	idleSeconds int    // guarded by its shard of threadTable.byID
	lastNode    *node  // the likely node of its next upcall
	stepBuffer  []step // of its latest plan, for the next to reuse

	state     systemCallState // see getState
	announced announcement
}

type threadTable struct {
	byID  threadmap.Map[*thread]
	count atomic.Int32

	channels channelTable // needs no lock
}

// growDescriptorTable makes room for the threads' files at once. Each doubling of
// the kernel's table stalls every open in the process for an RCU grace period.
var growDescriptorTable = sync.OnceFunc(func() {
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 4*maxOpenThreadCount); err == nil {
		unix.Close(descriptor)
	}
})

// acquire returns the thread with its lock held.
func (t *threadTable) acquire(id uint32) *thread {
	growDescriptorTable()
	shard := t.byID.LockShard(id)
	found := shard.Values[id]
	if found == nil {
		found = &thread{Thread: caller.NewThread(id)}
		if id != 0 {
			found.keepsFiles = t.count.Add(1) <= maxOpenThreadCount
			shard.Values[id] = found
		}
	}
	found.idleSeconds = 0
	shard.Unlock()
	found.mu.Lock()
	return found
}

func (t *threadTable) release(thread *thread) {
	if !thread.keepsFiles {
		thread.Close()
	}
	thread.mu.Unlock()
}

// closeIdleThreads runs once a second, and forgets the threads that made no upcall
// since its last run. It does not inspect them, since that waits for one that is running.
func (fs *fileSystem) closeIdleThreads() {
	fs.threads.channels.parents.closeUnused()
	fs.threads.visitWaiting(func(id uint32, thread *thread) {
		if thread.idleSeconds++; thread.idleSeconds < 2 || fs.keepsSplitRead(id, thread) {
			return
		}
		fs.discardAnswers(&thread.state)
		fs.discardAnnouncement(thread)
		thread.Close()
		if thread.idleSeconds > maxCallGapSeconds || len(thread.state.deferredFailures) == 0 &&
			thread.state.splitWrite.remaining == 0 && len(thread.state.prediction.unverified) == 0 {
			delete(fs.threads.byID.GetShard(id).Values, id)
			fs.threads.count.Add(-1)
		}
	})
}

// visitWaiting calls visit, with its own and its shard's lock held, for each thread that is not in an upcall.
func (t *threadTable) visitWaiting(visit func(id uint32, thread *thread)) {
	t.byID.VisitAll(func(id uint32, thread *thread) {
		if thread.mu.TryLock() {
			visit(id, thread)
			thread.mu.Unlock()
		}
	})
}
