package fusedev

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel cannot unregister an io_uring entry, and a process that exits with
// one submitted can fail a request with ECANCELED. But an entry that is not
// submitted is only a pair of addresses, which the kernel uses in whichever
// process commits it. So the predecessor collects every entry, with a kick if it
// gets no request, and the successor maps them at the same addresses. Meanwhile
// requests wait in the kernel's backlog.

// RingState is the io_uring half of a State.
type RingState struct {
	LastKickID uint64
	Entries    []EntryState
}

// EntryState is one entry, with a request or with a reply to commit.
type EntryState struct {
	CPU             int
	Address         uintptr
	Header, Payload []byte
	HasReply        bool
}

// entryBase starts a range of addresses that neither the kernel nor, but for a
// chance of about one in a million, the Go runtime picks in a new process.
const entryBase = 1 << 45

var entrySize = os.Getpagesize() + MaxDataSize

// usedEntrySpace is the number of bytes from entryBase on that have had entries.
var usedEntrySpace atomic.Uintptr

// mapEntryMemory maps an entry at exactly address, or anywhere if that is zero.
func mapEntryMemory(address uintptr) ([]byte, error) {
	flags := unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE
	if address == 0 {
		address = entryBase + usedEntrySpace.Add(uintptr(entrySize)) - uintptr(entrySize)
	} else {
		flags |= unix.MAP_FIXED_NOREPLACE
	}
	start, err := unix.MmapPtr(-1, 0, unsafe.Add(nil, address), uintptr(entrySize), unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return unsafe.Slice((*byte)(start), entrySize), nil
}

// collection is a queue's state during a pause. queue.mu guards it.
type collection struct {
	commands  map[*entry]uint32 // withheld from the kernel
	isOffline bool              // the CPU gets neither requests nor kicks
}

// withhold keeps a command from the kernel during a pause, and then returns true.
func (q *queue) withhold(e *entry, command uint32) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.collection != nil {
		q.collection.commands[e] = command
	}
	return q.collection != nil
}

func (e *entry) isParked() bool {
	g := &e.queue.rings.connection.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.parked[e.getInHeader()] != nil
}

// collectEntries kicks the entries that the kernel has, and reports whether there were none.
func (r *ringSet) collectEntries() (isComplete bool) {
	isComplete = true
	for _, q := range r.queues {
		q.mu.Lock()
		if q.collection == nil {
			q.collection = &collection{commands: map[*entry]uint32{}}
		}
		collected := q.collection
		if !collected.isOffline && slices.ContainsFunc(q.entries, func(e *entry) bool { return collected.commands[e] == 0 && !e.isParked() }) {
			isComplete = false
			q.processor.post(func() {
				isOnline := q.processor.pinThread()
				q.kickEntries(makeKickID())
				q.mu.Lock()
				defer q.mu.Unlock()
				collected.isOffline = !isOnline
			})
		}
		q.mu.Unlock()
	}
	return isComplete
}

// releaseEntries undoes collectEntries.
func (r *ringSet) releaseEntries() {
	for _, q := range r.queues {
		q.mu.Lock()
		commands := q.collection.commands
		q.collection = nil
		q.mu.Unlock()
		q.processor.post(func() {
			for e, command := range commands {
				q.processor.submit(e, command)
			}
			q.processor.ring.Submit()
			q.kickEntries(makeKickID()) // for an entry that is new
		})
	}
}

var getOwnWatchList = sync.OnceValue(func() *os.File {
	descriptor, _ := openWatchList() // canUseRings has opened it
	return os.NewFile(uintptr(descriptor), "inotify")
})

// getWatchList returns the inotify instance that keeps the probe file, or nil.
func (r *ringSet) getWatchList() *os.File {
	if r.inheritedWatchList == nil && r.queues != nil {
		return getOwnWatchList()
	}
	return r.inheritedWatchList
}

func (r *ringSet) export() *RingState {
	if r.queues == nil {
		return nil
	}
	state := &RingState{LastKickID: lastKickID.Load()}
	for _, q := range r.queues {
		q.mu.Lock()
		for _, e := range q.entries {
			if hasReply := q.collection.commands[e] == commitCommand; hasReply || e.isParked() {
				state.Entries = append(state.Entries, EntryState{
					CPU: q.processor.cpu, Address: uintptr(unsafe.Pointer(e.header)), HasReply: hasReply,
					Header: bytes.Clone(e.memory[:unsafe.Offsetof(e.header.vector)]), Payload: bytes.Clone(e.payload[:e.header.payloadSize]),
				})
			}
		}
		q.mu.Unlock()
	}
	return state
}

// adopt maps the entries of state, which may be nil. start gives them to the dispatchers.
func (r *ringSet) adopt(state *RingState, watchList int) (start func(), err error) {
	if state == nil {
		return func() {}, nil
	}
	if err := r.createQueues(); err != nil {
		return nil, err
	}
	r.inheritedWatchList = os.NewFile(uintptr(watchList), "inotify")
	lastKickID.Store(max(lastKickID.Load(), state.LastKickID+1<<32)) // the predecessor may send a few more
	entries := make([]*entry, len(state.Entries))
	for index, inherited := range state.Entries {
		q := r.queues[inherited.CPU]
		e, err := newEntry(q, inherited.Address)
		if err != nil {
			return nil, fmt.Errorf("address %#x: %w; try again", inherited.Address, err)
		}
		if end := inherited.Address - entryBase + uintptr(entrySize); end < entryBase {
			usedEntrySpace.Store(max(usedEntrySpace.Load(), end))
		}
		copy(e.memory, inherited.Header)
		copy(e.payload, inherited.Payload)
		entries[index], q.entries = e, append(q.entries, e)
	}
	return func() {
		r.isActive.Store(true)
		r.entryCount.Add(len(entries))
		r.fillEmptyQueues()
		for index, e := range entries {
			if p := e.queue.processor; state.Entries[index].HasReply {
				p.commitLater(e)
			} else {
				p.post(func() { p.dispatch(e, 0) })
			}
		}
	}, nil
}
