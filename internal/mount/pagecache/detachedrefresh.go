package pagecache

import (
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// After a lazy unmount no path leads to the hidden directory. A program's descriptor still leads to
// its file, and the kernel applies the reply to a GETATTR in the same steps as that to a LOOKUP.

// statDetachedFile is statHiddenName for a volume without a path.
func (m *Manager) statDetachedFile(source *refreshSource) fuse.Status {
	found, isFound := m.findAnyDescriptor(source.node)
	if !isFound {
		return statusNoOwnCall
	}
	status := statusNoOwnCall
	_ = m.ownCalls.RunUnregistered(func() { status = m.statProgramDescriptor(found, source) }) // status shows a failure
	return status
}

// statProgramDescriptor returns EAGAIN if found is no longer a descriptor of the file.
func (m *Manager) statProgramDescriptor(found programDescriptor, source *refreshSource) fuse.Status {
	reference, err := unix.Open(fmt.Sprintf("/proc/%d/fd/%d", found.threadID, found.number), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fuse.EAGAIN
	}
	defer unix.Close(reference)
	if !m.ownCalls.IsDescriptorOf(reference, source.node) {
		return fuse.EAGAIN
	}
	call := new(hiddenCall)
	defer m.ownCalls.RegisterThread(call)()
	status, _ := m.applySource(call, source, func(cached *unix.Statx_t) error {
		if err := unix.Statx(reference, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, cached); err != nil {
			return err
		}
		// That result is the reply, even if the kernel has discarded it.
		return unix.Statx(reference, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, cached)
	})
	return status
}

// AnswerDetachedStat answers the GETATTR of statProgramDescriptor, and no other.
func (m *Manager) AnswerDetachedStat(u *upcall.Request, out *fuse.AttrOut) (status fuse.Status, isAnswered bool) {
	call := m.findHiddenCall(u)
	if call == nil || call.source.Load() == nil || call.source.Load().node != u.Node {
		return fuse.OK, false
	}
	return m.answerFromSource(call, func(file *inode.Node, entry *protocol.Entry) { out.Attr = inode.ConvertCachedAttributes(file, entry) }), true
}
