package fusefs

import (
	"cmp"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

// The kernel pins the buffer of a direct read, and copies the reply into those pages. If they
// belong to a shared mapping of a FUSE file, a recall, an open or an mmap of that file drops them
// although they are pinned, and the reply reaches no file. An mmap does so without any request.
//
// Invariant: a read into shared memory is answered only after its data has been stored through
// the caller's page tables. Those pages are dirty, so whatever drops them writes them back first.

// storeTokens bounds the threads that such stores block in page faults.
var storeTokens = make(chan struct{}, 256)

// storeInSharedBuffer precedes a direct READ's reply, which has data.
func (fs *fileSystem) storeInSharedBuffer(source *handle, in *fuse.ReadIn, data []byte) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.end()
	t := u.newTransfer(source, caller.Read, in.Offset, uint64(in.Size))
	regions := t.findSharedRegions(uint64(len(data)))
	if len(regions) == 0 {
		return fuse.OK
	}
	storeTokens <- struct{}{}
	defer func() { <-storeTokens }()
	var storeErr error
	threadErr := runWithoutDescriptors(func() { storeErr = u.thread.Scatter(data, regions) }) // a fault is a call on the mount itself
	switch err := cmp.Or(threadErr, storeErr); {
	case err == nil, errors.Is(err, unix.ESRCH): // the caller has been killed
		return fuse.OK
	case errors.Is(err, unix.EFAULT): // as on a local disk, if a page of the buffer cannot be faulted in
		return fuse.Status(unix.EFAULT)
	default:
		fs.logger.Error("failed a read, since its data cannot be stored in the caller's shared mapping", "pid", in.Pid, "error", err,
			"remedy", "permit process_vm_writev for the mount, and let no other thread store to the buffer during the read")
		return fuse.EIO
	}
}

// findSharedRegions returns the memory for the first count bytes of the reply,
// unless that is private or the request is not part of a read system call.
func (t *transfer) findSharedRegions(count uint64) []unix.RemoteIovec {
	buffer := t.thread.ReadDestination(&t.call)
	if t.origin != caller.Synchronous || buffer.Size < t.size || buffer.Size == t.size && t.thread.IsPrivateMemory(buffer.SliceRegions(0, count)) {
		return nil
	}
	start, ok := t.thread.ReadStartOffset(&t.call)
	if !ok || t.offset < start || t.offset-start > buffer.Size-t.size {
		return nil
	}
	regions := buffer.SliceRegions(t.offset-start, count)
	// The kernel also runs io_uring requests in a thread whose read has just ended.
	if t.thread.IsPrivateMemory(regions) || t.thread.ReadKernelStack().ContainsAny("task_work_run") ||
		t.thread.IsOtherFile(int32(t.call.Arguments[0]), t.fs.deviceNumber.Load(), t.handle.node.reference.ID.Inode) {
		return nil
	}
	return regions
}
