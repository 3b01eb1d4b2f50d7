// Package remote builds a mount's requests, sends them, and converts their results for the kernel.
//
// Invariants: the zero reference stands for the mount's root, which may be a subdirectory of the
// volume. Each hold in a reply is either taken over, with inode.TakeHolds, or released, with ReleaseHolds.
// The package has no lock.
package remote

import (
	"log/slog"
	"path"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Client is the part of client.Client that a Volume uses.
type Client interface {
	IsHard() bool
	Call(request *protocol.Request) (*protocol.Reply, error)
	Release(file protocol.FileID, kinds protocol.HoldSet)
}

// Volume sends the requests of one mounted volume.
type Volume struct {
	client     Client
	device     *kernel.Device
	nodes      *inode.Table
	logger     *slog.Logger
	root       subdirectory
	afterReply func()
}

// NewVolume returns the volume of client, with rootPath as its root unless that is empty.
// afterReply is called before send returns a reply, except for locks and for the page cache.
func NewVolume(client Client, device *kernel.Device, nodes *inode.Table, logger *slog.Logger, rootPath string, afterReply func()) *Volume {
	return &Volume{client: client, device: device, nodes: nodes, logger: logger, root: subdirectory{path: rootPath}, afterReply: afterReply}
}

// Send makes one call. The reply is nil if the outcome is unknown.
func (v *Volume) Send(request *protocol.Request) (*protocol.Reply, fuse.Status) {
	if request.Caller.OwnerCapabilities != 0 { // with which no cache or event loop would answer
		plain := *request
		plain.Caller.OwnerCapabilities = 0
		reply, err := v.call(&plain)
		if err != nil || reply.Errno != unix.EACCES {
			return ConvertResult(reply, err)
		}
		v.ReleaseHolds(reply)
	}
	return ConvertResult(v.call(request))
}

// SendForThread is Send for a request that only the thread with threadID waits for.
func (v *Volume) SendForThread(threadID uint32, request *protocol.Request) (*protocol.Reply, fuse.Status) {
	request.SetWaitingThread(threadID)
	return v.Send(request)
}

// IsHard reports whether calls wait for as long as the server is away.
func (v *Volume) IsHard() bool { return v.client.IsHard() }

// ConvertResult returns the status for the kernel of a call with those results.
func ConvertResult(reply *protocol.Reply, err error) (*protocol.Reply, fuse.Status) {
	if err != nil {
		return nil, fuse.ToStatus(err)
	}
	return reply, GetStatus(reply)
}

// GetStatus returns the errno of reply for the kernel.
func GetStatus(reply *protocol.Reply) fuse.Status {
	if reply.Errno == unix.ENOSYS { // the kernel would stop asking, and permit every access(2)
		return fuse.ENOTSUP
	}
	return fuse.Status(reply.Errno)
}

// ReleaseHolds releases the holds of reply that nothing has taken over.
func (v *Volume) ReleaseHolds(reply *protocol.Reply) {
	if kinds := inode.TakeHolds(reply, ^protocol.HoldPages); kinds != 0 {
		v.client.Release(reply.GrantedFile, kinds)
	}
}

// FindPath returns the absolute path of file, from the names that the kernel was last given.
func (v *Volume) FindPath(file protocol.FileID) (string, bool) {
	if root := v.root.reference.Load(); file == (protocol.FileID{}) || root != nil && root.ID == file {
		return v.device.GetMountpoint(), true
	}
	relative, isFound := v.nodes.FindPath(file)
	if !isFound {
		return "", false
	}
	return path.Join(v.device.GetMountpoint(), relative), true
}

// GetRoot returns the reference of the subdirectory, or nil if there is none or it is not known yet.
func (v *Volume) GetRoot() *protocol.Node { return v.root.reference.Load() }

// SetRoot restores the result of GetRoot after a handoff.
func (v *Volume) SetRoot(root *protocol.Node) { v.root.reference.Store(root) }
