package inode

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// FillEntry sets the reply to a request that gives the kernel the node found.
func FillEntry(out *fuse.EntryOut, found *Node, entry *protocol.Entry) {
	*out = fuse.EntryOut{NodeId: found.ID, Attr: ConvertCachedAttributes(found, entry)}
}

// ConvertCachedAttributes is ConvertAttributes with an extra link during a removal or a link(2). It is
// for a reply that the kernel keeps, and that stat does not show.
func ConvertCachedAttributes(file *Node, entry *protocol.Entry) fuse.Attr {
	attributes := ConvertAttributes(entry)
	if file.IsLosingLink(entry) || file.MayGainLink(entry) {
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

// ConvertAttributes returns the attributes of entry in the form of FUSE.
func ConvertAttributes(entry *protocol.Entry) fuse.Attr {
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

// ConvertStatx is ConvertAttributes for STATX.
func ConvertStatx(entry *protocol.Entry) fuse.Statx {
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

// Removal is a system call that has had its reply, and the RemovalEnd that it has set.
type Removal struct {
	ThreadID uint32
	CallID   caller.SystemCallID
	End      int64
}

// IsLosingLink reports whether the kernel may yet subtract one from the link count
// in entry, as the server already has. At zero it would refuse link(2) by itself.
func (n *Node) IsLosingLink(entry *protocol.Entry) bool {
	return entry.Attributes.LinkCount > 0 && monotime.IsBefore(n.RemovalEnd.Load())
}

// MayGainLink reports whether link(2) may yet check the kernel's link count. A
// removal must not take that to zero, since another client may have added a name.
func (n *Node) MayGainLink(entry *protocol.Entry) bool {
	return entry.Attributes.LinkCount > 0 && monotime.IsBefore(n.LinkEnd.Load())
}

// RepeatLookup counts another lookup of name, if that still is expected's.
func (t *Table) RepeatLookup(name EntryName, expected *Node) (entry protocol.Entry, isCurrent bool) {
	t.Lock()
	defer t.Unlock()
	if isCurrent = t.byName[name] == expected; isCurrent && expected != nil {
		expected.LookupCount++
		entry = protocol.Entry{Node: expected.Reference, Attributes: expected.Attributes}
		if entry.Attributes.Mode == 0 {
			entry.Attributes = protocol.Attributes{Mode: unix.S_IFREG, LinkCount: 1}
		}
	}
	return entry, isCurrent
}

// RepeatEntry counts a lookup of a node with its last attributes, unless the kernel has forgotten it.
func (t *Table) RepeatEntry(known *Node, out *fuse.EntryOut) (isKnown bool) {
	t.Lock()
	defer t.Unlock()
	if t.byID[known.ID] != known {
		return false
	}
	known.LookupCount++
	entry := protocol.Entry{Node: known.Reference, Attributes: known.Attributes}
	if entry.Attributes.Mode == 0 { // see recordResize
		entry.Attributes.Mode, entry.Attributes.LinkCount = unix.S_IFREG, 1
	}
	*out = fuse.EntryOut{NodeId: known.ID, Attr: ConvertAttributes(&entry)}
	return true
}

// HasNewerState reports whether the kernel was told something after clock that
// a reply about name, with at most one entry, would undo. The kernel protects
// itself only from replies to requests that it sent earlier. An old size would
// truncate its page cache, dirty pages too, and an old name would move or
// detach another process's working directory.
func (t *Table) HasNewerState(name EntryName, entries []protocol.Entry, clock uint64) bool {
	if len(entries) > 0 && entries[0].Attributes.IsDirectory() && t.FindStable(name).IsConfirmedBy(&entries[0]) {
		return false
	}
	t.Lock()
	defer t.Unlock()
	var found *Node
	if len(entries) > 0 {
		found = t.byFile[entries[0].Node.ID]
	}
	if named := t.byName[name]; named != nil && named != found && named.ChangedAt > clock {
		return true
	}
	switch {
	case found == nil || found.ChangedAt <= clock:
		return false
	case found.IsDirectory:
		return name.Name != "" && found.Name != name
	default:
		// Another thread's outdated reply may have restored the attributes.
		return found.Attributes != entries[0].Attributes || found.Cache.GetSizeClockLocked() > clock
	}
}
