package remote

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// checkTimeout is how long a new mount waits to learn whether its subdirectory exists.
const checkTimeout = 500 * time.Millisecond

// subdirectory is the directory of a volume that a mount shows as its root. The
// root node keeps the zero reference, and each request that has it gets this
// directory's instead. So a mount needs no server until its first call.
type subdirectory struct {
	path      string // empty for the volume's root
	reference atomic.Pointer[protocol.Node]
}

// call is Call for a request whose zero references stand for the mount's root. Its
// ESTALE means that a file is gone, so a reference from before a restore gives EIO.
func (v *Volume) call(request *protocol.Request) (*protocol.Reply, error) {
	root := v.root.reference.Load()
	reply, err := v.callAtRoot(request)
	if isUnauthentic(reply) && root != nil && v.forgetUnauthenticRoot(root) {
		reply, err = v.callAtRoot(request)
	}
	if isUnauthentic(reply) {
		reply.Errno = unix.EIO
	}
	if err == nil && request.Op != protocol.OpLock && request.Flags&protocol.FlagPageCache == 0 {
		v.afterReply()
	}
	return reply, err
}

func isUnauthentic(reply *protocol.Reply) bool {
	return reply != nil && reply.Status == protocol.StatusUnauthentic
}

// forgetUnauthenticRoot makes findRoot look the subdirectory up again if root is from before a restore, and reports that.
func (v *Volume) forgetUnauthenticRoot(root *protocol.Node) bool {
	reply, _ := v.client.Call(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: *root}})
	if !isUnauthentic(reply) {
		return false
	}
	if v.root.reference.CompareAndSwap(root, nil) {
		v.logger.Warn("the volume has been restored; looking the mounted subdirectory up again", "subdirectory", v.root.path)
	}
	return true
}

func (v *Volume) callAtRoot(request *protocol.Request) (*protocol.Reply, error) {
	isAtRoot := func(location *protocol.Location) bool { return location != nil && location.Base == protocol.Node{} }
	if v.root.path == "" || !isAtRoot(&request.Target) && !isAtRoot(request.Destination) {
		return v.client.Call(request)
	}
	root, errno, err := v.findRoot(request.GetWaitingThread())
	// Without a root, stat shows a removed directory: the automounter expires no mount
	// on which it fails. A listing fails, though, and does not come out empty.
	if errno != 0 && request.Op == protocol.OpLookup && request.Target.Path == "" {
		errno = unix.ENOENT
		v.nodes.SetAttributes(v.nodes.Get(fusedev.RootID), &protocol.Attributes{Mode: unix.S_IFDIR})
	} else if errno == unix.ENOENT && request.Target.Path == "" {
		errno = unix.ENOTDIR
	}
	if root == nil {
		return &protocol.Reply{Errno: errno}, err
	}
	moved := *request
	if isAtRoot(&moved.Target) {
		moved.Target.Base = *root
	}
	if isAtRoot(moved.Destination) {
		moved.Destination = &protocol.Location{Base: *root, Path: moved.Destination.Path}
	}
	return v.client.Call(&moved)
}

// findRoot looks the subdirectory up as root, until that has succeeded once in the volume's history.
// Like a bind mount, the mount then follows that directory and not its name.
func (v *Volume) findRoot(threadID uint32) (*protocol.Node, unix.Errno, error) {
	if root := v.root.reference.Load(); root != nil {
		return root, 0, nil
	}
	request := NewRequest(protocol.OpLookup, v.root.path)
	request.SetWaitingThread(threadID)
	reply, err := v.client.Call(request)
	if err != nil {
		return nil, 0, err
	}
	v.ReleaseHolds(reply)
	switch {
	case reply.Errno != 0:
		return nil, reply.Errno, nil
	case reply.Status == protocol.StatusSymlink || !reply.GetLastEntry().Attributes.IsDirectory():
		return nil, unix.ENOTDIR, nil
	}
	entry := reply.GetLastEntry()
	if v.root.reference.CompareAndSwap(nil, &entry.Node) {
		v.nodes.SetAttributes(v.nodes.Get(fusedev.RootID), &entry.Attributes) // they outlast its removal
	}
	return cmp.Or(v.root.reference.Load(), &entry.Node), 0, nil
}

// CheckRoot returns an error if the server promptly refuses the subdirectory. A later refusal is logged.
func (v *Volume) CheckRoot() error {
	if v.root.path == "" {
		return nil
	}
	result := make(chan error)
	go func() {
		var refusal error
		if _, errno, _ := v.findRoot(0); errno != 0 {
			refusal = fmt.Errorf("subdirectory %q: %w; it must be a directory, with no symbolic link in its path, "+
				"and this host's root user, who may be squashed to nobody, needs search permission on its parents", v.root.path, errno)
		}
		select {
		case result <- refusal:
		case <-time.After(checkTimeout):
			if refusal != nil {
				v.logger.Error("calls on this mount fail", "error", refusal)
			}
		}
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(checkTimeout):
		return nil
	}
}
