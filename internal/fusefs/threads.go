package fusefs

import (
	"sync"

	"nelmark.example/nelfs/internal/caller"
)

// maxOpenThreadCount bounds the threads whose two /proc files stay open.
const maxOpenThreadCount = 1024

// thread is what one upcall of a thread leaves for its next.
type thread struct {
	// mu is held during each upcall, and guards the rest. Only callers outside
	// the PID namespace, who share the ID zero, would contend for it.
	mu sync.Mutex
	*caller.Thread
	keepsFiles bool
	wasUsed    bool // since the last closeIdleThreads; guarded by threadTable.mu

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
func (t *threadTable) closeIdleThreads() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, thread := range t.byID {
		if !thread.mu.TryLock() {
			continue
		}
		if thread.wasUsed {
			thread.wasUsed = false
		} else if !thread.isInSplitWrite() {
			thread.Close()
			delete(t.byID, id)
		}
		thread.mu.Unlock()
	}
}
