package asyncio

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/sys/privatethread"
)

// The kernel pins the buffer of a direct read, and copies the reply into those pages. If they
// belong to a shared mapping of a FUSE file, a recall, an open or an mmap of that file drops them
// although they are pinned, and the reply reaches no file. An mmap does so without any request.
//
// Invariant: a read into shared memory is answered only after its data has been stored through
// the caller's page tables. Those pages are dirty, so whatever drops them writes them back first.
// The exception is an asynchronous read without an annotation, since a store to another would corrupt it.

// storeTokens bounds the threads that such stores block in page faults.
var storeTokens = make(chan struct{}, 256)

// StoreInSharedBuffer stores data, the reply to a direct READ, in the caller's buffer if that is shared memory.
func (d *Dispatcher) StoreInSharedBuffer(source *File, in *fuse.ReadIn, data []byte) fuse.Status {
	u := d.beginUpcall(&in.InHeader)
	defer u.End()
	t := d.newTransfer(u, source, caller.Read, in.Offset, uint64(in.Size))
	findRegions := t.findSubmittedRegions
	if t.origin.Interface == caller.Synchronous {
		findRegions = t.findSharedRegions
	}
	regions := findRegions(uint64(len(data)))
	if len(regions) == 0 {
		return fuse.OK
	}
	storeTokens <- struct{}{}
	defer func() { <-storeTokens }()
	var storeErr error
	threadErr := privatethread.Run(func() { storeErr = u.Thread.Scatter(data, regions) }) // a fault is a call on the mount itself
	switch err := cmp.Or(threadErr, storeErr); {
	case err == nil, errors.Is(err, unix.ESRCH): // the caller has been killed
		return fuse.OK
	case errors.Is(err, unix.EFAULT): // as on a local disk, if a page of the buffer cannot be faulted in
		return fuse.Status(unix.EFAULT)
	default:
		d.logger.Error("failed a read, since its data cannot be stored in the caller's shared mapping", "pid", in.Pid, "error", err,
			"remedy", "permit process_vm_writev for the mount, and let no other thread store to the buffer during the read")
		return fuse.EIO
	}
}

// findSharedRegions returns the memory for the first count bytes of the reply,
// unless that is private or the request is not part of a read system call.
func (t *transfer) findSharedRegions(count uint64) []unix.RemoteIovec {
	buffer := t.Thread.ReadDestination(&t.origin.Call)
	if buffer.Size < t.size || buffer.Size == t.size && t.Thread.IsPrivateMemory(buffer.SliceRegions(0, count)) {
		return nil
	}
	start, ok := t.Thread.ReadStartOffset(&t.origin)
	if !ok || t.offset < start || t.offset-start > buffer.Size-t.size {
		return nil
	}
	regions := buffer.SliceRegions(t.offset-start, count)
	// The kernel also runs io_uring requests in a thread whose read has just ended.
	if t.Thread.IsPrivateMemory(regions) || !t.origin.IsAnnotated() && t.Thread.ReadKernelStack().ContainsAny("task_work_run") ||
		t.isCallOnOtherFile() {
		return nil
	}
	return regions
}

// findSubmittedRegions is findSharedRegions for a request of io_uring or Linux AIO. The kernel
// registers no buffer that maps a FUSE file, so a mapping at such an address is another one.
func (t *transfer) findSubmittedRegions(count uint64) []unix.RemoteIovec {
	buffer, start := t.readSubmittedBuffer(), t.offset-t.origin.StartOffset
	if t.origin.HasRegisteredBuffer || start+t.size > buffer.Size {
		return nil
	}
	if regions := buffer.SliceRegions(start, count); t.overlapsRemoteMapping(regions) {
		return regions
	}
	return nil
}

func (t *transfer) overlapsRemoteMapping(regions []unix.RemoteIovec) bool {
	return !t.Thread.IsPrivateMemory(regions) && slices.ContainsFunc(t.Thread.ListRemoteMappings(), func(m caller.Mapping) bool { return m.Overlaps(regions) })
}
