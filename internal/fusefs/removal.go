package fusefs

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/caller"
	"nelmark.example/nelfs/internal/client"
	"nelmark.example/nelfs/internal/protocol"
)

// foundDirectory is the result of a lookup.
type foundDirectory struct {
	directory  *node
	systemCall caller.SystemCall
}

// translateStatus handles the server's ESTALE for a directory that is gone. If
// this system call has just found it by name, the name may now belong to another,
// and ESTALE makes the kernel walk again, once. Otherwise it is a descriptor's or
// a working directory, and the answer is ENOENT as on a local disk.
func (u *upcall) translateStatus(request *protocol.Request, status fuse.Status) fuse.Status {
	isStale := status == statusStale && u.node.isDirectory
	if request.Target.Path == "" {
		t := u.thread
		u.hasLostDirectory = isStale && t.lastDirectory == (foundDirectory{u.node, *u.getSystemCall()})
		if t.isWalkingAgain = u.hasLostDirectory && !t.isWalkingAgain; t.isWalkingAgain {
			return statusStale
		}
		t.lastDirectory = foundDirectory{}
	}
	if isStale {
		return fuse.ENOENT
	}
	return status
}

// isRemovedDirectory interprets the status of a call on the upcall's node itself.
func (u *upcall) isRemovedDirectory(status fuse.Status) bool {
	return status == fuse.ENOENT && u.node.isDirectory
}

// changeLostDirectory answers a change to a directory that was removed after its
// lookup in the second walk too. A local disk would change the removed directory,
// so only the permission matters.
func (u *upcall) changeLostDirectory(change *protocol.AttributeChange, out *fuse.AttrOut) fuse.Status {
	const unchanged = math.MaxUint32
	credentials, status := u.readCredentials()
	entry := &protocol.Entry{Node: u.node.reference, Attributes: u.fs.nodes.getAttributes(u.node)}
	owner, group := entry.Attributes.UID, entry.Attributes.GID
	isPermitted := credentials.UID == owner
	if change.Mask == protocol.ChangeOwner {
		isPermitted = isPermitted && (change.UID == unchanged || change.UID == owner) &&
			slices.Contains(append(credentials.Groups, credentials.GID, group, unchanged), change.GID)
	}
	if !isPermitted && credentials.UID != 0 {
		return cmp.Or(status, fuse.EPERM)
	}
	entry.Attributes.LinkCount = 0
	out.Attr = convertAttributes(entry)
	return status
}

// linkDropTime is how long the kernel may take to act on the reply to a removal.
const linkDropTime = 200 * time.Millisecond

var processStart = time.Now()

// beginRemoval notes that an unlink or rename is removing name, and returns the
// function to call when it replies. The kernel runs one at a time for each file.
func (t *nodeTable) beginRemoval(name entryName) (end func()) {
	t.mu.Lock()
	removed := t.byName[name]
	t.mu.Unlock()
	if removed == nil || removed.isDirectory {
		return func() {}
	}
	removed.removalEnd.Store(math.MaxInt64)
	return func() { removed.removalEnd.Store(int64(time.Since(processStart) + linkDropTime)) }
}

// isLosingLink reports whether the kernel may yet subtract one from the link count
// in entry, as the server already has. At zero it would refuse link(2) by itself.
func (n *node) isLosingLink(entry *protocol.Entry) bool {
	return entry.Attributes.LinkCount > 0 && isBefore(n.removalEnd.Load())
}

// beginLink notes that link(2) has looked the node up. It may then wait for a lock
// for as long as a call lasts, and can fail without another upcall.
func (n *node) beginLink() { n.linkEnd.Store(int64(time.Since(processStart) + client.CallTimeout)) }

// mayGainLink reports whether link(2) may yet check the kernel's link count. A
// removal must not take that to zero, since another client may have added a name.
func (n *node) mayGainLink(entry *protocol.Entry) bool {
	return entry.Attributes.LinkCount > 0 && isBefore(n.linkEnd.Load())
}

func isBefore(end int64) bool { return end != 0 && int64(time.Since(processStart)) < end }
