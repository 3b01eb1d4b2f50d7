package server

import (
	"bytes"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxFragmentedWriteCount bounds a client's memory. A further write evicts the oldest, which is usually one that was abandoned.
const maxFragmentedWriteCount = 4

// fragmentTable has the OpFragments of a main connection and its secondary ones, until their writes arrive. No volume sees them.
type fragmentTable struct {
	mu     sync.Mutex
	writes []*fragmentedWrite // oldest first
}

type fragmentedWrite struct {
	id        uint64
	size      int
	fragments [protocol.MaxFragmentCount]*protocol.Request
}

func (c *connection) getFragments() *fragmentTable {
	if c.isSecondary() {
		return &c.main.fragments
	}
	return &c.fragments
}

func (t *fragmentTable) findLocked(id uint64) int {
	return slices.IndexFunc(t.writes, func(write *fragmentedWrite) bool { return write.id == id })
}

// add keeps fragment, unless it returns an errno.
func (t *fragmentTable) add(fragment *protocol.Request) unix.Errno {
	t.mu.Lock()
	defer t.mu.Unlock()
	index := t.findLocked(fragment.StageID)
	if index < 0 {
		t.writes = append(slices.Delete(t.writes, 0, max(0, len(t.writes)+1-maxFragmentedWriteCount)), &fragmentedWrite{id: fragment.StageID})
		index = len(t.writes) - 1
	}
	write := t.writes[index]
	if fragment.Offset >= protocol.MaxFragmentCount || write.fragments[fragment.Offset] != nil || write.size+len(fragment.Data) > protocol.MaxDataSize {
		return unix.EINVAL
	}
	write.fragments[fragment.Offset], write.size = fragment, write.size+len(fragment.Data)
	return 0
}

// take removes the fragments with id, and returns their data. It returns false unless exactly the first count have arrived.
func (t *fragmentTable) take(id, count uint64) (data []byte, isComplete bool) {
	t.mu.Lock()
	var write fragmentedWrite
	if index := t.findLocked(id); index >= 0 {
		write = *t.writes[index]
		t.writes = slices.Delete(t.writes, index, index+1)
	}
	t.mu.Unlock()
	var parts [protocol.MaxFragmentCount][]byte
	isComplete = count > 0 && count <= protocol.MaxFragmentCount
	for index, fragment := range write.fragments {
		if isComplete = isComplete && (fragment != nil) == (uint64(index) < count); fragment != nil {
			parts[index] = fragment.Data
			defer fragment.Recycle()
		}
	}
	// The log and the standby may refer to a write's data after its reply, so that is never pooled.
	return bytes.Join(parts[:], nil), isComplete
}

// keepFragment executes an OpFragment.
func (c *connection) keepFragment(call *volume.Call) {
	fragment := *call.Request
	*call.Request = protocol.Request{Op: fragment.Op, Caller: fragment.Caller, StageID: fragment.StageID, Offset: fragment.Offset} // the write may recycle the data at any time
	call.Reply.Errno = c.getFragments().add(&fragment)
	c.sendReply(call)
}

// joinFragments makes a write with IsFragmented an ordinary one. It returns false if a fragment is missing.
func (c *connection) joinFragments(write *protocol.Request) (isComplete bool) {
	write.Data, isComplete = c.getFragments().take(write.StageID, write.Length)
	write.IsFragmented, write.StageID, write.Length = false, 0, 0
	return isComplete
}
