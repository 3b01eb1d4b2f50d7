package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// fillEntry sets the reply to a request that gives the kernel the node found.
func fillEntry(out *fuse.EntryOut, found *node, entry *protocol.Entry) {
	*out = fuse.EntryOut{NodeId: found.id, Attr: convertCachedAttributes(found, entry)}
}

// convertCachedAttributes is for a reply that the kernel keeps, and that stat does not show.
func convertCachedAttributes(file *node, entry *protocol.Entry) fuse.Attr {
	attributes := convertAttributes(entry)
	if file.isLosingLink(entry) || file.mayGainLink(entry) {
		attributes.Nlink++
	}
	return attributes
}

// getBlockSize returns st_blksize, by which stdio and many tools size their
// buffers. The server's 4 KiB would cost them a round trip for each.
func getBlockSize(attributes *protocol.Attributes) uint32 {
	if attributes.GetType() == unix.S_IFREG {
		return 128 << 10
	}
	return attributes.BlockSize
}

// convertAttributes returns the attributes of entry in the form of FUSE.
func convertAttributes(entry *protocol.Entry) fuse.Attr {
	a := &entry.Attributes
	return fuse.Attr{
		Ino: entry.Node.ID.Inode, Size: a.Size, Blocks: a.BlockCount, Blksize: getBlockSize(a),
		Mode: a.Mode, Nlink: a.LinkCount, Owner: fuse.Owner{Uid: a.UID, Gid: a.GID},
		Rdev:  uint32(a.Device), // the kernel's encoding is the lower half of unix.Mkdev's
		Atime: uint64(a.AccessTime.Seconds), Atimensec: a.AccessTime.Nanoseconds,
		Mtime: uint64(a.ModifyTime.Seconds), Mtimensec: a.ModifyTime.Nanoseconds,
		Ctime: uint64(a.ChangeTime.Seconds), Ctimensec: a.ChangeTime.Nanoseconds,
	}
}

// convertStatx is convertAttributes for STATX.
func convertStatx(entry *protocol.Entry) fuse.Statx {
	convertTime := func(t protocol.Timestamp) fuse.SxTime {
		return fuse.SxTime{Sec: uint64(t.Seconds), Nsec: t.Nanoseconds}
	}
	a := &entry.Attributes
	out := fuse.Statx{
		Mask: unix.STATX_BASIC_STATS,
		Ino:  entry.Node.ID.Inode, Size: a.Size, Blocks: a.BlockCount, Blksize: getBlockSize(a),
		Mode: uint16(a.Mode), Nlink: a.LinkCount, Uid: a.UID, Gid: a.GID,
		RdevMajor: unix.Major(a.Device), RdevMinor: unix.Minor(a.Device),
		Atime: convertTime(a.AccessTime), Mtime: convertTime(a.ModifyTime),
		Ctime: convertTime(a.ChangeTime), Btime: convertTime(a.BirthTime),
	}
	if a.BirthTime != (protocol.Timestamp{}) {
		out.Mask |= unix.STATX_BTIME
	}
	return out
}

// removal is a system call that has had its reply, and the removalEnd that it has set.
type removal struct {
	threadID uint32
	callID   caller.SystemCallID
	end      int64
}

// isLosingLink reports whether the kernel may yet subtract one from the link count
// in entry, as the server already has. At zero it would refuse link(2) by itself.
func (n *node) isLosingLink(entry *protocol.Entry) bool {
	return entry.Attributes.LinkCount > 0 && monotime.IsBefore(n.removalEnd.Load())
}

// mayGainLink reports whether link(2) may yet check the kernel's link count. A
// removal must not take that to zero, since another client may have added a name.
func (n *node) mayGainLink(entry *protocol.Entry) bool {
	return entry.Attributes.LinkCount > 0 && monotime.IsBefore(n.linkEnd.Load())
}

// repeatLookup counts another lookup of name, if that still is expected's.
func (t *nodeTable) repeatLookup(name entryName, expected *node) (entry protocol.Entry, isCurrent bool) {
	t.Lock()
	defer t.Unlock()
	if isCurrent = t.byName[name] == expected; isCurrent && expected != nil {
		expected.lookupCount++
		entry = protocol.Entry{Node: expected.reference, Attributes: expected.attributes}
		if entry.Attributes.Mode == 0 {
			entry.Attributes = protocol.Attributes{Mode: unix.S_IFREG, LinkCount: 1}
		}
	}
	return entry, isCurrent
}

// repeatEntry counts a lookup of a node with its last attributes, unless the kernel has forgotten it.
func (t *nodeTable) repeatEntry(known *node, out *fuse.EntryOut) (isKnown bool) {
	t.Lock()
	defer t.Unlock()
	if t.byID[known.id] != known {
		return false
	}
	known.lookupCount++
	entry := protocol.Entry{Node: known.reference, Attributes: known.attributes}
	if entry.Attributes.Mode == 0 { // see recordResize
		entry.Attributes.Mode, entry.Attributes.LinkCount = unix.S_IFREG, 1
	}
	*out = fuse.EntryOut{NodeId: known.id, Attr: convertAttributes(&entry)}
	return true
}

// hasNewerState reports whether the kernel was told something after clock that
// a reply about name, with at most one entry, would undo. The kernel protects
// itself only from replies to requests that it sent earlier. An old size would
// truncate its page cache, dirty pages too, and an old name would move or
// detach another process's working directory.
func (t *nodeTable) hasNewerState(name entryName, entries []protocol.Entry, clock uint64) bool {
	if len(entries) > 0 && entries[0].Attributes.IsDirectory() && t.findStable(name).isConfirmedBy(&entries[0]) {
		return false
	}
	t.Lock()
	defer t.Unlock()
	var found *node
	if len(entries) > 0 {
		found = t.byFile[entries[0].Node.ID]
	}
	if named := t.byName[name]; named != nil && named != found && named.changedAt > clock {
		return true
	}
	switch {
	case found == nil || found.changedAt <= clock:
		return false
	case found.isDirectory:
		return name.name != "" && found.name != name
	default:
		// Another thread's outdated reply may have restored the attributes.
		return found.attributes != entries[0].Attributes || found.cache.GetSizeClockLocked() > clock
	}
}
