package fusedev

import (
	"encoding/binary"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel refuses a notification about a node or name that it has already
// forgotten, or of a kind that it does not have. Neither needs handling, so
// these methods return nothing.

// InvalidateInode writes back and drops a node's pages, and expires its
// attributes. It waits for the node's unanswered READ and WRITE requests.
func (c *Connection) InvalidateInode(nodeID uint64) {
	c.notify(fuse.NOTIFY_INVAL_INODE, fuse.NotifyInvalInodeOut{Ino: nodeID})
}

// InvalidateEntry unhashes a name, so that its node is forgotten when its last
// user goes. It waits for the lock of the parent directory.
func (c *Connection) InvalidateEntry(parentID uint64, name string) {
	if parentID == RootID {
		parentID = fuse.FUSE_ROOT_ID
	}
	c.notify(fuse.NOTIFY_INVAL_ENTRY, fuse.NotifyInvalEntryOut{Parent: parentID, NameLen: uint32(len(name))}, []byte(name+"\x00"))
}

// Store copies data into a node's page cache, and extends its cached size to cover it.
func (c *Connection) Store(nodeID, offset uint64, data []byte) {
	c.notify(fuse.NOTIFY_STORE_CACHE, fuse.NotifyStoreOut{Nodeid: nodeID, Offset: offset, Size: uint32(len(data))}, data)
}

// Prune makes the kernel forget those of the nodes that nothing uses. It has no
// effect before Linux 6.18.
func (c *Connection) Prune(nodeIDs []uint64) {
	for batch := range slices.Chunk(nodeIDs, 4096) {
		c.notify(fuse.NOTIFY_PRUNE, fuse.NotifyPruneOut{Count: uint32(len(batch))}, batch)
	}
}

// notify sends parts, which have fixed sizes. go-fuse defines code as negative.
func (c *Connection) notify(code int32, parts ...any) {
	var message []byte
	for _, part := range append([]any{fuse.OutHeader{Status: -code}}, parts...) {
		message, _ = binary.Append(message, binary.NativeEndian, part)
	}
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	_ = c.write(message)
}
