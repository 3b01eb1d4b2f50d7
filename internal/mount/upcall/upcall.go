// Package upcall identifies the caller of a FUSE request: its thread, its credentials and its system call.
//
// Invariant: what an upcall leaves in its thread's state reaches only the later upcalls of the
// same system call. Request.SyncState alone decides whether that call has ended.
//
// Lock order: a Thread is locked from ThreadTable.Acquire until Request.End, before any other
// lock of the mount. The holder of a shard of the table only tries a Thread's lock.
package upcall

import (
	"errors"
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Request is one synchronous FUSE request, together with the thread that waits for it.
type Request struct {
	Header       *fuse.InHeader
	Node         *inode.Node
	Thread       *Thread
	SystemCallID caller.SystemCallID // zero if the call has none

	server *remote.Volume
	logger *slog.Logger
	owner  StateOwner

	systemCall    caller.SystemCall
	hasSystemCall bool
	paths         *[2]string
	hasState      bool
	replies       []*protocol.Reply // end releases the holds that are left in these
	replyBuffer   [2]*protocol.Reply
}

// Begin initializes u for a request of thread, whose lock it takes over until end.
func (u *Request) Begin(header *fuse.InHeader, thread *Thread, server *remote.Volume, logger *slog.Logger, owner StateOwner) {
	u.Header, u.Thread, u.server, u.logger, u.owner, u.replies = header, thread, server, logger, owner, u.replyBuffer[:0]
}

// Identify sets the node and the system call of a request from the kernel, for the file system whose st_dev is device.
func (u *Request) Identify(nodes *inode.Table, device uint64) {
	if u.Thread.LastNode == nil || u.Thread.LastNode.ID != u.Header.NodeId {
		u.Thread.LastNode = nodes.Get(u.Header.NodeId)
	}
	u.Node, u.SystemCallID = u.Thread.LastNode, u.Thread.GetSystemCallID()
	if isNew := u.Thread.BeginRequest(annotation.NewRequest(u.Header, device)); isNew {
		u.detectSkippedRun()
	}
}

// KeepReply makes end release the holds that are left in reply.
func (u *Request) KeepReply(reply *protocol.Reply) { u.replies = append(u.replies, reply) }

// End releases the holds of the kept replies, and the thread.
func (u *Request) End() {
	for _, reply := range u.replies {
		u.server.ReleaseHolds(reply)
	}
	u.Thread.EndRequest()
	u.Thread.Release()
}

// ReadCredentials adds the caller's current groups. Going on without them could
// grant access (mode 0604), so only uid 0 may, and then without capabilities: a
// caller outside the mount's PID namespace has thread ID zero.
func (u *Request) ReadCredentials() (protocol.Credentials, fuse.Status) {
	credentials, err := u.Thread.ReadCredentials(u.Header.Uid, u.Header.Gid, fusedev.IsOpen(u.Header), u.GetSystemCall)
	if errors.Is(err, caller.ErrUnknownRingCredentials) {
		return credentials, u.Refuse(err.Error() + "; see `nelfs doctor`")
	}
	if caller.IsShortage(err) {
		u.logger.Error("failed a call, since its caller's groups cannot be read", "uid", credentials.UID, "error", err,
			"remedy", "raise the mount's LimitNOFILE or fs.file-max, or free memory")
		return credentials, fuse.Status(unix.ENFILE)
	}
	if err != nil && credentials.UID == 0 {
		credentials.MissingCapabilities = protocol.FileCapabilities
	} else if err != nil {
		u.logger.Warn("refused a caller whose groups are unknown", "uid", credentials.UID, "error", err,
			"remedy", "run the mount in its callers' PID namespace or an ancestor, with /proc mounted")
		return credentials, fuse.EACCES
	}
	return credentials, fuse.OK
}
