package fusefs

import (
	"math"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// vfs_link gives ENOENT, without an upcall, if the kernel's own link count is zero, and each removal
// subtracts one from that. The extra link of fillEntry prevents this only if the kernel applies the
// reply, but it discards one that another change has overtaken, and GETATTR and SETATTR set the true count.
//
// So if a link(2) and a removal of one file overlap, the later of the two reads the kernel's count, and
// raises it to two. Each announces itself before it looks for the other.

// linkDropTime is how long the kernel may take to act on the reply to a removal.
const linkDropTime = 200 * time.Millisecond

// maxRemovalTime stands for no limit, and leaves room to add linkTime.
const maxRemovalTime = time.Duration(math.MaxInt64 / 2)

// foundFile is the result of a system call's latest lookup of a file that is not a directory.
type foundFile struct {
	name entryName
	node *node
	// isLinkSource means that linkTable has the call, and meetsRemoval that a removal had begun before that.
	isLinkSource, meetsRemoval bool
}

// removal is a system call that has had its reply, and the removalEnd that it has set.
type removal struct {
	threadID uint32
	callID   caller.SystemCallID
	end      int64
}

// hasCallEnded is false for a system call without an ID.
func hasCallEnded(threadID uint32, callID caller.SystemCallID) bool {
	return callID != 0 && caller.NewThread(threadID).GetSystemCallID() != callID
}

// endFinishedCalls ends the extra link for the calls that have returned. It would hide the file's deletion from inotify.
func (fs *fileSystem) endFinishedCalls(file *node) {
	if monotime.IsBefore(file.linkEnd.Load()) {
		fs.links.endFinishedLinks(file)
	}
	if last := file.lastRemoval.Load(); last != nil && monotime.IsBefore(last.end) && hasCallEnded(last.threadID, last.callID) {
		file.removalEnd.CompareAndSwap(last.end, int64(monotime.Now())) // unless another removal has begun
	}
}

// recordFoundFile precedes the reply to a lookup.
func (u *upcall) recordFoundFile(name entryName, file *node) {
	u.fs.endFinishedCalls(file)
	found := &u.getState().foundFile
	*found = foundFile{name: name, node: file, isLinkSource: u.getSystemCall().IsLink()}
	if found.isLinkSource {
		u.fs.links.beginLink(u.header.Pid, u.systemCallID, file)
		found.meetsRemoval = file.removalEnd.Load() != 0 && monotime.IsBefore(file.removalEnd.Load()+int64(linkTime))
	}
}

// prepareLink follows a lookup that found nothing, which in link(2) is the last upcall before the kernel's check.
func (u *upcall) prepareLink() {
	if u.thread.state.foundFile.meetsRemoval && u.getState().foundFile.meetsRemoval {
		u.raiseLinkCount(u.getState().foundFile.node, u.node)
	}
}

// beginRemoval notes that an unlink or rename is removing name, and returns the
// function to call when it replies. The kernel runs one at a time for each file.
func (u *upcall) beginRemoval(name entryName) (end func()) {
	found, t := u.getState().foundFile, u.fs.nodes
	removed := found.node // byName has only one of a file's names
	if found.name != name {
		t.mu.Lock()
		removed = t.byName[name]
		t.mu.Unlock()
	}
	if removed == nil || removed.isDirectory {
		return func() {}
	}
	removed.removalEnd.Store(monotime.NewDeadline(maxRemovalTime))
	if monotime.IsBefore(removed.linkEnd.Load()) && u.fs.links.hasLink(removed) {
		u.raiseLinkCount(removed, u.node, name.parent)
	}
	return func() {
		last := &removal{u.header.Pid, u.systemCallID, monotime.NewDeadline(linkDropTime)}
		removed.removalEnd.Store(last.end)
		removed.lastRemoval.Store(last)
	}
}

// raiseLinkCount returns once the kernel's count outlasts a removal, or the file has no name. Its lookup
// of the hidden name needs the root's lock, so it does nothing if the caller holds that.
func (u *upcall) raiseLinkCount(file *node, lockedDirectories ...*node) {
	if slices.ContainsFunc(lockedDirectories, func(directory *node) bool { return directory.id == fusedev.RootID }) {
		return
	}
	file.size.confirmMu.Lock() // the lookup sets the size too
	defer file.size.confirmMu.Unlock()
	for start := time.Now(); time.Since(start) < refreshTimeout; {
		source, clock := &refreshSource{needsLinkCount: true, node: file, user: getCaller(u.header)}, u.fs.nodes.beginObservation(file)
		entry, status := u.fs.fetchEntry(file, source.user)
		if !status.Ok() || entry.Attributes.LinkCount == 0 {
			return
		}
		source.observed = sizeObservation{&entry.Attributes, clock}
		if status = u.fs.replaceKernelSize(source); status == statusNoOwnCall || source.cachedLinkCount.Load() > 1 || u.fs.nodes.get(file.id) == nil {
			return
		}
	}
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
