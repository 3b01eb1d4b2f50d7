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
// The exception is an asynchronous read whose buffer is uncertain, since a store to another would corrupt it.

// storeTokens bounds the threads that such stores block in page faults.
var storeTokens = make(chan struct{}, 256)

// StoreInSharedBuffer stores data, the reply to a direct READ, in the caller's buffer if that is shared memory.
func (d *Dispatcher) StoreInSharedBuffer(source *File, in *fuse.ReadIn, data []byte) fuse.Status {
	u := d.beginUpcall(&in.InHeader)
	defer u.End()
	t := d.newTransfer(u, source, caller.Read, in.Offset, uint64(in.Size))
	findRegions := t.findSubmittedRegions
	if t.origin == caller.Synchronous {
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
	buffer := t.Thread.ReadDestination(&t.call)
	if buffer.Size < t.size || buffer.Size == t.size && t.Thread.IsPrivateMemory(buffer.SliceRegions(0, count)) {
		return nil
	}
	start, ok := t.Thread.ReadStartOffset(&t.call)
	if !ok || t.offset < start || t.offset-start > buffer.Size-t.size {
		return nil
	}
	regions := buffer.SliceRegions(t.offset-start, count)
	// The kernel also runs io_uring requests in a thread whose read has just ended.
	if t.Thread.IsPrivateMemory(regions) || t.Thread.ReadKernelStack().ContainsAny("task_work_run") ||
		t.Thread.IsOtherFile(int32(t.call.Arguments[0]), t.dispatcher.device.GetNumber(), t.file.Node.Reference.ID.Inode) {
		return nil
	}
	return regions
}

// findSubmittedRegions is findSharedRegions for a request of io_uring or Linux AIO. It
// returns nil unless all submissions that can be the request's have one buffer, which maps a remote
// file. A ring does not show which of its entries have completed, and a program may use them in any order.
func (t *transfer) findSubmittedRegions(count uint64) []unix.RemoteIovec {
	mappings := t.Thread.ListRemoteMappings()
	if len(mappings) == 0 {
		return nil
	}
	candidates := slices.DeleteFunc(t.listSubmissions(), func(s caller.Submission) bool { return !t.mayBePartOf(s) })
	if len(candidates) == 0 || slices.ContainsFunc(candidates, func(s caller.Submission) bool { return !s.HasCertainBuffer() || !s.HasSameTransfer(candidates[0]) }) {
		return nil
	}
	read := candidates[0]
	buffer, start := t.Thread.ReadSubmissionBuffer(read), t.offset-read.Offset
	if start+t.size > buffer.Size {
		return nil
	}
	regions := buffer.SliceRegions(start, count)
	if !slices.ContainsFunc(mappings, func(m caller.Mapping) bool { return m.Overlaps(regions) }) {
		return nil
	}
	return regions
}

// listSubmissions returns nil if an entry of a pending request is known to have been overwritten.
func (t *transfer) listSubmissions() (submissions []caller.Submission) {
	if t.origin == caller.LinuxAIO {
		return t.Thread.ReadControlBlocks(&t.call)
	}
	for _, ring := range t.Thread.ListRings() {
		queued, isIncomplete := t.Thread.ReadRing(ring)
		if isIncomplete {
			return nil
		}
		submissions = append(submissions, queued...)
	}
	return submissions
}

// mayBePartOf reports whether the READ may be one of the requests of s.
func (t *transfer) mayBePartOf(s caller.Submission) bool {
	switch start := t.offset - s.Offset; {
	case s.Operation != caller.Read:
		return false
	case isAtPosition(s):
	case s.Offset > t.offset, start != 0 && !caller.MayBeSplit(start, s.BufferCount):
		return false
	case s.HasCertainBuffer():
		if size := t.Thread.ReadSubmissionBuffer(s).Size; size < start+t.size || size > start+t.size && !caller.MayBeSplit(t.size, s.BufferCount) {
			return false
		}
	}
	return s.Descriptor < 0 || !t.Thread.IsOtherFile(s.Descriptor, t.dispatcher.device.GetNumber(), t.file.Node.Reference.ID.Inode)
}
