package fusefs

import (
	"errors"
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// upcall is one synchronous FUSE request, together with the thread that waits for it.
type upcall struct {
	header       *fuse.InHeader
	node         *inode.Node
	thread       *thread
	systemCallID caller.SystemCallID // zero if the call has none, or the request has not come from the kernel
	// credentials are set if the request came through a library channel, and not from the kernel.
	credentials *protocol.Credentials

	server *remote.Volume
	logger *slog.Logger
	owner  stateOwner

	systemCall    caller.SystemCall
	hasSystemCall bool
	paths         *[2]string
	hasState      bool
	replies       []*protocol.Reply // end releases the holds that are left in these
	replyBuffer   [2]*protocol.Reply
}

// begin initializes u for a request of thread, whose lock it takes over until end.
func (u *upcall) begin(header *fuse.InHeader, thread *thread, server *remote.Volume, logger *slog.Logger, owner stateOwner) {
	u.header, u.thread, u.server, u.logger, u.owner, u.replies = header, thread, server, logger, owner, u.replyBuffer[:0]
}

// identify sets the node and the system call of a request from the kernel.
func (u *upcall) identify(nodes *inode.Table) {
	if u.thread.lastNode == nil || u.thread.lastNode.ID != u.header.NodeId {
		u.thread.lastNode = nodes.Get(u.header.NodeId)
	}
	u.node, u.systemCallID = u.thread.lastNode, u.thread.GetSystemCallID()
}

// keepReply makes end release the holds that are left in reply.
func (u *upcall) keepReply(reply *protocol.Reply) { u.replies = append(u.replies, reply) }

// end releases the holds of the kept replies, and the thread.
func (u *upcall) end() {
	for _, reply := range u.replies {
		u.server.ReleaseHolds(reply)
	}
	u.thread.release()
}

// readCredentials adds the caller's current groups. Going on without them could
// grant access (mode 0604), so only uid 0 may, and then without capabilities: a
// caller outside the mount's PID namespace has thread ID zero.
func (u *upcall) readCredentials() (protocol.Credentials, fuse.Status) {
	if u.credentials != nil {
		return *u.credentials, fuse.OK
	}
	credentials, err := u.thread.ReadCredentials(u.header.Uid, u.header.Gid, fusedev.IsOpen(u.header), u.getSystemCall)
	if errors.Is(err, caller.ErrPersonality) {
		return credentials, fuse.ENOTSUP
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
