package fusefs

import (
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/caller"
)

// maxOpenThreadCount bounds the threads whose /proc files stay open.
const maxOpenThreadCount = 1024

// maxCallGapSeconds bounds the time between two upcalls of one system call that
// must find each other's state: a later part of a split write would be written twice.
const maxCallGapSeconds = 600

// thread is what one upcall of a thread leaves for its next.
type thread struct {
	// mu is held during each upcall, and guards the rest. Only callers outside
	// the PID namespace, who share the ID zero, would contend for it.
	mu sync.Mutex
	*caller.Thread
	keepsFiles  bool
	idleSeconds int // guarded by threadTable.mu

	plan           plan
	prediction     prediction
	renameLookups  renameLookups
	lastDirectory  foundDirectory
	isWalkingAgain bool // see translateStatus
	lastMove       directoryMove
	splitWrite     splitWrite
	walk           walkState
}

type threadTable struct {
	mu   sync.Mutex
	byID map[uint32]*thread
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
	t.mu.Lock()
	found := t.byID[id]
	if found == nil {
		found = &thread{Thread: caller.NewThread(id)}
		if id != 0 {
			found.keepsFiles = len(t.byID) < maxOpenThreadCount
			t.byID[id] = found
		}
	}
	found.idleSeconds = 0
	t.mu.Unlock()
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
	fs.threads.visitWaiting(func(id uint32, thread *thread) {
		if thread.idleSeconds++; thread.idleSeconds < 2 {
			return
		}
		fs.discardSteps(&thread.plan)
		fs.discardRacedEntry(thread)
		thread.Close()
		if thread.idleSeconds > maxCallGapSeconds || thread.splitWrite.remaining == 0 && len(thread.prediction.unverified) == 0 {
			delete(fs.threads.byID, id)
		}
	})
}

// visitWaiting calls visit, with both locks held, for each thread that is not in an upcall.
func (t *threadTable) visitWaiting(visit func(id uint32, thread *thread)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, thread := range t.byID {
		if thread.mu.TryLock() {
			visit(id, thread)
			thread.mu.Unlock()
		}
	}
}
