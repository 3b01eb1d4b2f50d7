package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// recallBarrier delays the replies through which a program can learn of another
// client's change, until the kernel has handled the overdue recalls. Otherwise the
// program's next load from a mapping, sendfile or getcwd could miss that change.
//
// It omits the requests that a recall may itself wait for: writeback, a truncation, those with
// the root's or a renamed directory's lock, and the mount's own. Page reads use waitForOverdueRecalls.
type recallBarrier struct{ *fileSystem }

// WaitForRecalls returns the status of a request that has been handled, or ETIMEDOUT.
func (b recallBarrier) WaitForRecalls(header *fuse.InHeader, status fuse.Status) fuse.Status {
	if status == fuse.Status(unix.ETIMEDOUT) || status == fuse.EINTR || !b.client.HasOverdueRecalls() {
		return status
	}
	if b.ownCalls.IsOwnThread(header.Pid) {
		return status
	}
	var file protocol.FileID // a directory's calls use its ID, which no recall changes
	if used := b.nodes.Get(header.NodeId); !used.IsDirectory {
		file = used.Reference.ID
	}
	if err := b.client.WaitForOverdueRecalls(file); err != nil && status.Ok() {
		return fuse.ToStatus(err)
	}
	return status
}

// waitForUnlocksAndRecalls is WaitForRecalls for writes, large reads and locks, after which remote.Volume flushes no
// unlock. A reply that needed no call must not wait for unlocks, which in an outage no signal could end.
func (b recallBarrier) waitForUnlocksAndRecalls(header *fuse.InHeader, status fuse.Status) fuse.Status {
	if status.Ok() {
		b.locks.FlushUnlocks()
	}
	return b.WaitForRecalls(header, status)
}

// waitAfterWrite is WaitForRecalls for a request that has written count bytes through
// the handle with handleID. An error then hides those bytes, so it fails the handle.
func (b recallBarrier) waitAfterWrite(header *fuse.InHeader, handleID uint64, count uint32, status fuse.Status) fuse.Status {
	if status = b.waitForUnlocksAndRecalls(header, status); count > 0 && !status.Ok() {
		b.handles.get(handleID).Writer.RecordUnknownOutcome()
	}
	return status
}

// The methods below copy the header first, since the reply may overwrite it.

func (b recallBarrier) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	header := *in
	status := b.fileSystem.Lookup(cancel, in, name, out)
	if header.NodeId == fusedev.RootID {
		return status
	}
	return b.WaitForRecalls(&header, status)
}

func (b recallBarrier) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	header := in.InHeader
	return b.WaitForRecalls(&header, b.fileSystem.GetAttr(cancel, in, out))
}

func (b recallBarrier) Statx(cancel <-chan struct{}, in *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	header := in.InHeader
	return b.WaitForRecalls(&header, b.fileSystem.Statx(cancel, in, out))
}

func (b recallBarrier) Access(cancel <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	header := in.InHeader
	return b.WaitForRecalls(&header, b.fileSystem.Access(cancel, in))
}

// GetXAttr also answers the preload library.
func (b recallBarrier) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, value []byte) (uint32, fuse.Status) {
	header := *in
	size, status := b.fileSystem.GetXAttr(cancel, in, name, value)
	return size, b.WaitForRecalls(&header, status)
}

func (b recallBarrier) ListXAttr(cancel <-chan struct{}, in *fuse.InHeader, names []byte) (uint32, fuse.Status) {
	header := *in
	size, status := b.fileSystem.ListXAttr(cancel, in, names)
	return size, b.WaitForRecalls(&header, status)
}

func (b recallBarrier) Readlink(cancel <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	header := *in
	target, status := b.fileSystem.Readlink(cancel, in)
	return target, b.WaitForRecalls(&header, status)
}

func (b recallBarrier) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	header := in.InHeader
	return b.WaitForRecalls(&header, b.fileSystem.ReadDir(cancel, in, out))
}

func (b recallBarrier) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	header, isTruncating := in.InHeader, in.Flags&unix.O_TRUNC != 0
	openStatus := b.fileSystem.Open(cancel, in, out)
	if isTruncating {
		return openStatus
	}
	status := b.WaitForRecalls(&header, openStatus)
	if status != openStatus {
		b.removeHandle(out.Fh)
	}
	return status
}

func (b recallBarrier) Read(cancel <-chan struct{}, in *fuse.ReadIn, output []byte) (fuse.ReadResult, fuse.Status) {
	header, isDirect := in.InHeader, in.ReadFlags&fuse.READ_LOCKOWNER != 0
	result, status := b.fileSystem.Read(cancel, in, output)
	if isDirect {
		status = b.waitForUnlocksAndRecalls(&header, status)
	}
	return result, status
}

func (b recallBarrier) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	header, handleID, isDirect := in.InHeader, in.Fh, in.WriteFlags&fuse.WRITE_CACHE == 0
	count, status := b.fileSystem.Write(cancel, in, data)
	if isDirect {
		status = b.waitAfterWrite(&header, handleID, count, status)
	}
	return count, status
}

func (b recallBarrier) CopyFileRange(cancel <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	header, handleID := in.InHeader, in.FhOut
	count, status := b.fileSystem.CopyFileRange(cancel, in)
	return count, b.waitAfterWrite(&header, handleID, count, status)
}

func (b recallBarrier) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	header := in.InHeader
	return b.WaitForRecalls(&header, b.fileSystem.Lseek(cancel, in, out))
}

func (b recallBarrier) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	header := in.InHeader
	return b.WaitForRecalls(&header, b.fileSystem.GetLk(cancel, in, out))
}

func (b recallBarrier) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	header := in.InHeader
	return b.waitForUnlocksAndRecalls(&header, b.fileSystem.SetLk(cancel, in))
}

func (b recallBarrier) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	header := in.InHeader
	return b.waitForUnlocksAndRecalls(&header, b.fileSystem.SetLkw(cancel, in))
}
