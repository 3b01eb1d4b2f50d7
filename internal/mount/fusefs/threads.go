package fusefs

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/threadmap"
)

// maxOpenThreadCount bounds the threads whose /proc files stay open.
const maxOpenThreadCount = 1024

// maxCallGapSeconds bounds the time between two upcalls of one system call that
// must find each other's state: a later part of a split write would be written twice.
const maxCallGapSeconds = 600

// growDescriptorTable makes room for the threads' files at once. Each doubling of
// the kernel's table stalls every open in the process for an RCU grace period.
var growDescriptorTable = sync.OnceFunc(func() {
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 4*maxOpenThreadCount); err == nil {
		unix.Close(descriptor)
	}
})

// thread is what one upcall of a thread leaves for its next.
type thread struct {
	// lookupEpoch orders the thread's latest LOOKUP and the moves of dentries. It needs no lock.
	lookupEpoch atomic.Uint64

	// mu is held during each upcall, and guards the rest. Only callers outside
	// the PID namespace, who share the ID zero, would contend for it.
	mu sync.Mutex
	*caller.Thread
	keepsFiles  bool
	idleSeconds int         // guarded by its shard of threadTable.byID
	lastNode    *inode.Node // the likely node of its next upcall
	call        callIdentity
}

// getCall returns the system call to which the thread's state belongs. Either result may be zero.
func (t *thread) getCall() (caller.SystemCallID, caller.Registers) {
	return t.call.id, t.call.registers.GetRegisters()
}

// setCall restores the results of getCall after a handoff.
func (t *thread) setCall(id caller.SystemCallID, registers caller.Registers) {
	t.call = callIdentity{id: id, registers: registers.GetSystemCall()}
}

// isInSameCall reports whether the thread still has the system call ID to which its state belongs.
func (t *thread) isInSameCall() bool { return t.GetSystemCallID() == t.call.id }

// release undoes threadTable.acquire.
func (t *thread) release() {
	if !t.keepsFiles {
		t.Close()
	}
	t.mu.Unlock()
}

// threadTable has the threads that have made upcalls, each with a State that its lock guards. Its zero value is empty.
type threadTable[State any] struct {
	byID  threadmap.Map[*threadEntry[State]]
	count atomic.Int32
}

type threadEntry[State any] struct {
	thread thread
	state  State
}

// acquire returns the thread with its lock held.
func (t *threadTable[State]) acquire(id uint32) (*thread, *State) {
	growDescriptorTable()
	shard := t.byID.LockShard(id)
	found := shard.Values[id]
	if found == nil {
		found = &threadEntry[State]{thread: thread{Thread: caller.NewThread(id)}}
		if id != 0 {
			found.thread.keepsFiles = t.count.Add(1) <= maxOpenThreadCount
			shard.Values[id] = found
		}
	}
	found.thread.idleSeconds = 0
	shard.Unlock()
	found.thread.mu.Lock()
	return &found.thread, &found.state
}

// closeIdle must be called once a second. It calls discard for the threads that have made no upcall since its last
// run and are not isBusy, and forgets them unless discard returns true. After maxCallGapSeconds it forgets any thread.
// It does not inspect them, since that waits for one that is running.
func (t *threadTable[State]) closeIdle(isBusy func(id uint32, thread *thread, state *State) bool, discard func(*State) (isNeeded bool)) {
	t.visitWaiting(func(id uint32, thread *thread, state *State) {
		thread.idleSeconds++
		isExpired := thread.idleSeconds > maxCallGapSeconds
		if thread.idleSeconds < 2 || !isExpired && isBusy(id, thread, state) {
			return
		}
		isNeeded := discard(state)
		thread.Close()
		if isExpired || !isNeeded {
			delete(t.byID.GetShard(id).Values, id)
			t.count.Add(-1)
		}
	})
}

// visitWaiting calls visit, with its own and its shard's lock held, for each thread that is not in an upcall.
func (t *threadTable[State]) visitWaiting(visit func(id uint32, thread *thread, state *State)) {
	t.visitAll(func(id uint32, thread *thread, state *State) {
		if thread.mu.TryLock() {
			visit(id, thread, state)
			thread.mu.Unlock()
		}
	})
}

// visitAll calls visit for each thread, with only its shard's lock held. That is exclusive while no upcall runs.
func (t *threadTable[State]) visitAll(visit func(id uint32, thread *thread, state *State)) {
	t.byID.VisitAll(func(id uint32, entry *threadEntry[State]) { visit(id, &entry.thread, &entry.state) })
}

// GetWalkProgress returns a thread's lookupEpoch, and whether it is in an upcall or its latest one has found parent.
func (t *threadTable[State]) GetWalkProgress(id uint32, parent *inode.Node) (lookupEpoch uint64, mayBeInParent bool) {
	shard := t.byID.LockShard(id)
	defer shard.Unlock()
	found := shard.Values[id]
	if found == nil {
		return 0, false
	}
	if !found.thread.mu.TryLock() {
		return found.thread.lookupEpoch.Load(), true
	}
	defer found.thread.mu.Unlock()
	return found.thread.lookupEpoch.Load(), found.thread.lastNode == parent
}
