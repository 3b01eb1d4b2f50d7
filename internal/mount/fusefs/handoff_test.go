package fusefs

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusedev"
)

const (
	handoffFragmentSize = 1 << 20
	handoffHandleID     = 1
)

// importIntoNewTables returns an unmounted file system with state, which has one handle.
func importIntoNewTables(state TableState) *fileSystem {
	fs := &fileSystem{nodes: newNodeTable("root"), handles: handleTable{byID: map[uint64]*handle{}}, locks: newLockTable()}
	fs.importTables(&state, []*client.Writer{nil})
	return fs
}

// admitFragment decides on a READ that matches no submission, as if this thread were an io_uring worker.
func admitFragment(fs *fileSystem, index uint64) fuse.Status {
	id, offset := uint32(unix.Gettid()), index*handoffFragmentSize
	u := &upcall{fs: fs, header: &fuse.InHeader{Caller: fuse.Caller{Pid: id}}, thread: &thread{Thread: caller.NewThread(id)}}
	defer u.thread.Close()
	t := transfer{upcall: u, handle: fs.handles.get(handoffHandleID), operation: caller.Read, offset: offset, size: handoffFragmentSize, origin: caller.RingWorker}
	_, status := t.admitRead(retryKey{thread: id, size: handoffFragmentSize, offset: offset})
	return status
}

func TestSplitRingReadAcrossHandoffs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		upgraded := importIntoNewTables(TableState{Handles: []HandleState{{ID: handoffHandleID, Node: fusedev.RootID}}})
		require.Equal(t, fuse.OK, admitFragment(upgraded, 1), "after the first release")

		state, _ := upgraded.exportTables()
		successor := importIntoNewTables(state)
		require.Equal(t, fuse.OK, admitFragment(successor, 2), "after this version")
		require.Equal(t, fuse.EAGAIN, admitFragment(successor, 9), "no read continues at this offset")

		time.Sleep(untrackedReadTimeout)
		require.Equal(t, fuse.EAGAIN, admitFragment(upgraded, 9), "after untrackedReadTimeout")
	})
}
