package fusefs

import (
	"log/slog"
	"path"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// remoteClient is the part of client.Client that a remoteVolume uses.
type remoteClient interface {
	Call(request *protocol.Request) (*protocol.Reply, error)
	Release(file protocol.FileID, kinds protocol.HoldSet)
}

// remoteVolume sends the requests of one mounted volume.
type remoteVolume struct {
	client     remoteClient
	device     *kernel.Device
	nodes      *inode.Table
	logger     *slog.Logger
	root       subdirectory
	afterReply func()
}

// newRemoteVolume returns the volume of client, with rootPath as its root unless that is empty.
// afterReply is called before send returns a reply, except for locks and for the page cache.
func newRemoteVolume(client remoteClient, device *kernel.Device, nodes *inode.Table, logger *slog.Logger, rootPath string, afterReply func()) *remoteVolume {
	return &remoteVolume{client: client, device: device, nodes: nodes, logger: logger, root: subdirectory{path: rootPath}, afterReply: afterReply}
}

// send makes one call. The reply is nil if the outcome is unknown.
func (v *remoteVolume) send(request *protocol.Request) (*protocol.Reply, fuse.Status) {
	return convertResult(v.call(request))
}

// convertResult returns the status for the kernel of a call with those results.
func convertResult(reply *protocol.Reply, err error) (*protocol.Reply, fuse.Status) {
	if err != nil {
		return nil, fuse.ToStatus(err)
	}
	return reply, getStatus(reply)
}

// getStatus returns the errno of reply for the kernel.
func getStatus(reply *protocol.Reply) fuse.Status {
	if reply.Errno == unix.ENOSYS { // the kernel would stop asking, and permit every access(2)
		return fuse.ENOTSUP
	}
	return fuse.Status(reply.Errno)
}

// releaseHolds releases the holds of reply that nothing has taken over.
func (v *remoteVolume) releaseHolds(reply *protocol.Reply) {
	if kinds := inode.TakeHolds(reply, ^protocol.HoldPages); kinds != 0 {
		v.client.Release(reply.GrantedFile, kinds)
	}
}

// findMountedPath returns the absolute path of file, from the names that the kernel was last given.
func (v *remoteVolume) findMountedPath(file protocol.FileID) (string, bool) {
	if root := v.root.reference.Load(); file == (protocol.FileID{}) || root != nil && root.ID == file {
		return v.device.GetMountpoint(), true
	}
	relative, isFound := v.nodes.FindPath(file)
	if !isFound {
		return "", false
	}
	return path.Join(v.device.GetMountpoint(), relative), true
}

// getRoot returns the reference of the subdirectory, or nil if there is none or it is not known yet.
func (v *remoteVolume) getRoot() *protocol.Node { return v.root.reference.Load() }

// setRoot restores the result of getRoot after a handoff.
func (v *remoteVolume) setRoot(root *protocol.Node) { v.root.reference.Store(root) }
