package upcall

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

// Thread is what one upcall of a thread leaves for its next.
type Thread struct {
	// LookupEpoch orders the thread's latest LOOKUP and the moves of dentries. It needs no lock.
	LookupEpoch atomic.Uint64

	// mu is held during each upcall, and guards the rest. Only callers outside
	// the PID namespace, who share the ID zero, would contend for it.
	mu sync.Mutex
	*caller.Thread
	keepsFiles  bool
	idleSeconds int         // guarded by its shard of ThreadTable.byID
	LastNode    *inode.Node // the likely node of its next upcall
	call        callIdentity
	skipCount   caller.SkipCount // from before the end of its latest upcall
}

// GetCall returns the system call to which the thread's state belongs. Either result may be zero.
func (t *Thread) GetCall() (caller.SystemCallID, caller.Registers) {
	return t.call.id, t.call.registers.GetRegisters()
}

// SetCall restores the results of GetCall after a handoff.
func (t *Thread) SetCall(id caller.SystemCallID, registers caller.Registers) {
	t.call = callIdentity{id: id, registers: registers.GetSystemCall()}
}

// IsInSameCall reports whether the thread still has the system call ID to which its state belongs.
func (t *Thread) IsInSameCall() bool { return t.GetSystemCallID() == t.call.id }

// Release undoes ThreadTable.acquire.
func (t *Thread) Release() {
	if !t.keepsFiles {
		t.Close()
	}
	t.mu.Unlock()
}

// ThreadTable has the threads that have made upcalls, each with a State that its lock guards. Its zero value is empty.
type ThreadTable[State any] struct {
	byID  threadmap.Map[*threadEntry[State]]
	count atomic.Int32
}

type threadEntry[State any] struct {
	thread Thread
	state  State
}

// Acquire returns the thread with its lock held.
func (t *ThreadTable[State]) Acquire(id uint32) (*Thread, *State) {
	growDescriptorTable()
	shard := t.byID.LockShard(id)
	found := shard.Values[id]
	if found == nil {
		found = &threadEntry[State]{thread: Thread{Thread: caller.NewThread(id)}}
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

// CloseIdle must be called once a second. It calls discard for the threads that have made no upcall since its last
// run and are not isBusy, and forgets them unless discard returns true. After maxCallGapSeconds it forgets any thread.
// It does not inspect them, since that waits for one that is running.
func (t *ThreadTable[State]) CloseIdle(isBusy func(id uint32, thread *Thread, state *State) bool, discard func(*State) (isNeeded bool)) {
	t.VisitWaiting(func(id uint32, thread *Thread, state *State) {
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

// VisitWaiting calls visit, with its own and its shard's lock held, for each thread that is not in an upcall.
func (t *ThreadTable[State]) VisitWaiting(visit func(id uint32, thread *Thread, state *State)) {
	t.VisitAll(func(id uint32, thread *Thread, state *State) {
		if thread.mu.TryLock() {
			visit(id, thread, state)
			thread.mu.Unlock()
		}
	})
}

// VisitAll calls visit for each thread, with only its shard's lock held. That is exclusive while no upcall runs.
func (t *ThreadTable[State]) VisitAll(visit func(id uint32, thread *Thread, state *State)) {
	t.byID.VisitAll(func(id uint32, entry *threadEntry[State]) { visit(id, &entry.thread, &entry.state) })
}

// GetWalkProgress returns a thread's LookupEpoch, and whether it is in an upcall or its latest one has found parent.
func (t *ThreadTable[State]) GetWalkProgress(id uint32, parent *inode.Node) (lookupEpoch uint64, mayBeInParent bool) {
	shard := t.byID.LockShard(id)
	defer shard.Unlock()
	found := shard.Values[id]
	if found == nil {
		return 0, false
	}
	if !found.thread.mu.TryLock() {
		return found.thread.LookupEpoch.Load(), true
	}
	defer found.thread.mu.Unlock()
	return found.thread.LookupEpoch.Load(), found.thread.LastNode == parent
}
