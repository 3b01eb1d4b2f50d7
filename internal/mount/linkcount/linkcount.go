// Package linkcount keeps the kernel's cached link count above zero while a link(2) may check it.
//
// vfs_link gives ENOENT, without an upcall, if the kernel's own link count is zero, and each removal
// subtracts one from that. The extra link of inode.FillEntry prevents this only if the kernel applies the
// reply, but it discards one that another change has overtaken, and GETATTR and SETATTR set the true count.
//
// So if a link(2) and a removal of one file overlap, the later of the two reads the kernel's count, and
// raises it to two. Each announces itself before it looks for the other.
//
// Lock order: Table.mu is held with no other lock but the caller's upcall.Thread.
package linkcount

import (
	"math"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/sys/monotime"
)

// linkDropTime is how long the kernel may take to act on the reply to a removal.
const linkDropTime = 200 * time.Millisecond

// maxRemovalTime stands for no limit, and leaves room to add linkTime.
const maxRemovalTime = time.Duration(math.MaxInt64 / 2)

// CallState is the result of a system call's latest lookup of a file that is not a directory.
type CallState struct {
	name inode.EntryName
	node *inode.Node
	// isLinkSource means that Table has the call, and overlapsRemoval that a removal had begun before that.
	isLinkSource, overlapsRemoval bool
}

// Upcall is an upcall that may belong to a link(2) or to a removal.
type Upcall struct {
	*upcall.Request
	table *Table
	state *CallState
}

// Bind returns the Upcall for request, whose thread has state.
func (t *Table) Bind(request *upcall.Request, state *CallState) Upcall {
	return Upcall{request, t, state}
}

// getState returns the state of the caller's system call.
func (u *Upcall) getState() *CallState {
	u.SyncState()
	return u.state
}

// EndEarlierLink calls EndLink if the thread's previous system call, which has ended, was a link(2).
func (u *Upcall) EndEarlierLink() {
	if u.state.isLinkSource {
		u.table.EndLink(u.Header.Pid)
	}
}

// hasCallEnded is false for a system call without an ID.
func hasCallEnded(threadID uint32, callID caller.SystemCallID) bool {
	return callID != 0 && caller.NewThread(threadID).GetSystemCallID() != callID
}

// endFinishedCalls ends the extra link for the calls that have returned. It would hide the file's deletion from inotify.
func (t *Table) endFinishedCalls(file *inode.Node) {
	if monotime.IsBefore(file.LinkEnd.Load()) {
		t.endFinishedLinks(file)
	}
	if last := file.LastRemoval.Load(); last != nil && monotime.IsBefore(last.End) && hasCallEnded(last.ThreadID, last.CallID) {
		file.RemovalEnd.CompareAndSwap(last.End, int64(monotime.Now())) // unless another removal has begun
	}
}

// RecordFoundFile records that a lookup of name gives file, which is no directory, and whether that is for link(2).
func (u *Upcall) RecordFoundFile(name inode.EntryName, file *inode.Node) {
	u.table.endFinishedCalls(file)
	found := u.getState()
	*found = CallState{name: name, node: file, isLinkSource: u.GetSystemCall().IsLink()}
	if found.isLinkSource {
		u.table.beginLink(u.Header.Pid, u.SystemCallID, file)
		found.overlapsRemoval = file.RemovalEnd.Load() != 0 && monotime.IsBefore(file.RemovalEnd.Load()+int64(linkTime))
	}
}

// PrepareLink raises the link count of a source that is being removed. It is for a lookup that found
// nothing, which in link(2) is the last upcall before the kernel's check.
func (u *Upcall) PrepareLink() {
	if u.state.overlapsRemoval && u.getState().overlapsRemoval {
		u.raiseLinkCount(u.getState().node, u.Node)
	}
}

// BeginRemoval records that an unlink or rename is removing name, and returns the
// function to call when it replies. The kernel runs one at a time for each file.
func (u *Upcall) BeginRemoval(name inode.EntryName) (end func()) {
	found := *u.getState()
	removed := found.node // byName has only one of a file's names
	if found.name != name {
		removed = u.table.nodes.FindName(name)
	}
	if removed == nil || removed.IsDirectory {
		return func() {}
	}
	removed.RemovalEnd.Store(monotime.NewDeadline(maxRemovalTime))
	if monotime.IsBefore(removed.LinkEnd.Load()) && u.table.HasLink(removed) {
		u.raiseLinkCount(removed, u.Node, name.Parent)
	}
	return func() {
		last := &inode.Removal{ThreadID: u.Header.Pid, CallID: u.SystemCallID, End: monotime.NewDeadline(linkDropTime)}
		removed.RemovalEnd.Store(last.End)
		removed.LastRemoval.Store(last)
	}
}

// raiseLinkCount returns once the kernel's count outlasts a removal, or the file has no name. Its lookup
// of the hidden name needs the root's lock, so it does nothing if the caller holds that.
func (u *Upcall) raiseLinkCount(file *inode.Node, lockedDirectories ...*inode.Node) {
	if slices.ContainsFunc(lockedDirectories, func(directory *inode.Node) bool { return directory.ID == fusedev.RootID }) {
		return
	}
	u.table.pages.RefreshLinkCount(file, inode.GetCaller(u.Header))
}
