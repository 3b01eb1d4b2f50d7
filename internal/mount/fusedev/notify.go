package fusedev

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
)

// The kernel refuses a notification about a node or name that it has already
// forgotten, or of a kind that it does not have. Neither needs handling, so
// these methods return nothing.

// InvalidatePages writes back and drops a node's pages in a range, or from
// offset on if length is zero. It waits for their unanswered READ requests.
func (c *Connection) InvalidatePages(nodeID, offset, length uint64) {
	c.notifyBlocking(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: int64(offset), Length: int64(length)})
	c.waitForWriteback(nodeID)
}

// InvalidateAttributes keeps the kernel from storing the attributes of any reply
// to a request that it has already sent. The callers still get them.
func (c *Connection) InvalidateAttributes(nodeID uint64) {
	c.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: -1})
}

// HasInode is InvalidateAttributes, and reports whether the kernel has the node's inode.
func (c *Connection) HasInode(nodeID uint64) bool {
	return c.write(encodeNotification(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: nodeID, Off: -1})) == nil
}

// InvalidateEntry unhashes a name, so that its node is forgotten when its last
// user goes. It waits for the lock of the parent directory.
func (c *Connection) InvalidateEntry(parentID uint64, name string) {
	if parentID == RootID {
		parentID = fuse.FUSE_ROOT_ID
	}
	c.notifyBlocking(fuse.NOTIFY_INVAL_ENTRY, fuse.NotifyInvalEntryOut{Parent: parentID, NameLen: uint32(len(name))}, []byte(name+"\x00"))
}

// WaitForInodeLock takes and releases the lock of a node that is no directory, for which InvalidateEntry does nothing else.
func (c *Connection) WaitForInodeLock(nodeID uint64) { c.InvalidateEntry(nodeID, "x") }

// ExtendSize raises a node's cached size to size, which is not zero, and then
// waits for an unanswered READ of the last page.
//
// Only NOTIFY_STORE changes the size, which it does before it copies its data.
// The data here is one byte at address zero, so the copy fails and the page,
// which may be dirty, stays as it is.
func (c *Connection) ExtendSize(nodeID, size uint64) {
	message := encodeNotification(fuse.NOTIFY_STORE_CACHE, fuse.NotifyStoreOut{Nodeid: nodeID, Offset: size - 1, Size: 1}, byte(0))
	vector := [2]unix.Iovec{{Base: &message[0]}}
	vector[0].SetLen(len(message) - 1)
	vector[1].SetLen(1)
	_ = c.useDevice(func(descriptor int) error {
		_, errno := blocking.Syscall6(unix.SYS_WRITEV, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), uintptr(len(vector)), 0, 0, 0)
		return errno
	})
}

// CanPrune reports whether the kernel knows the notification that Prune sends.
func (c *Connection) CanPrune() bool {
	return c.write(encodeNotification(fuse.NOTIFY_PRUNE, fuse.NotifyPruneOut{})) == nil
}

// Prune makes the kernel forget those of the nodes that nothing uses, if CanPrune.
func (c *Connection) Prune(nodeIDs []uint64) {
	for batch := range slices.Chunk(nodeIDs, 4096) {
		c.notify(fuse.NOTIFY_PRUNE, fuse.NotifyPruneOut{Count: uint32(len(batch))}, batch)
	}
}

func (c *Connection) notify(code int32, parts ...any) {
	_ = c.write(encodeNotification(code, parts...))
}

// notifyBlocking is notify for a notification that may wait for a request, whose handler then needs a P.
func (c *Connection) notifyBlocking(code int32, parts ...any) {
	message := encodeNotification(code, parts...)
	_ = c.useDevice(func(descriptor int) error {
		_, errno := blocking.Syscall6(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&message[0])), uintptr(len(message)), 0, 0, 0)
		return errno
	})
}

// encodeNotification joins parts, which have fixed sizes. go-fuse defines code as negative.
func encodeNotification(code int32, parts ...any) (message []byte) {
	for _, part := range append([]any{fuse.OutHeader{Status: -code}}, parts...) {
		message, _ = binary.Append(message, binary.NativeEndian, part)
	}
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	return message
}
