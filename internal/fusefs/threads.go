package fusefs

import (
	"sync"

	"nelmark.example/nelfs/internal/caller"
)

// maxOpenThreadCount bounds the threads whose /proc files stay open.
const maxOpenThreadCount = 1024

// thread is what one upcall of a thread leaves for its next.
type thread struct {
	// mu is held during each upcall, and guards the rest. Only callers outside
	// the PID namespace, who share the ID zero, would contend for it.
	mu sync.Mutex
	*caller.Thread
	keepsFiles bool
	wasUsed    bool // since the last closeIdleThreads; guarded by threadTable.mu

	plan           plan
	prediction     prediction
	renameLookups  renameLookups
	lastDirectory  foundDirectory
	isWalkingAgain bool // see translateStatus
	lastMove       directoryMove
	splitWrite     splitWrite
}

type threadTable struct {
	mu   sync.Mutex
	byID map[uint32]*thread
}

// acquire returns the thread with its lock held.
func (t *threadTable) acquire(id uint32) *thread {
	t.mu.Lock()
	found := t.byID[id]
	if found == nil {
		found = &thread{Thread: caller.NewThread(id)}
		if id != 0 {
			found.keepsFiles = len(t.byID) < maxOpenThreadCount
			t.byID[id] = found
		}
	}
	found.wasUsed = true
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

// closeIdleThreads forgets the threads that made no upcall since its last run.
func (fs *fileSystem) closeIdleThreads() {
	fs.threads.visitWaiting(func(id uint32, thread *thread) {
		if thread.wasUsed {
			thread.wasUsed = false
		} else if !thread.isInSplitWrite() && !thread.isInPredictedCall() {
			fs.discardSteps(&thread.plan)
			thread.Close()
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
