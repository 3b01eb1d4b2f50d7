package dentry

import (
	"path"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// If a LOOKUP contradicts a dentry, the kernel invalidates that for all users,
// which breaks getcwd there and detaches every mount below it. ENOENT, ESTALE and
// another file always contradict it; without kernel.Features.KeepsDentryAfterError so does
// any error but ENOMEM and EINTR.
//
// For a dentry that is in use, the mount therefore confirms the entry and fails the
// system call's next request instead. If there may be no next request, it gives
// StatusKeepsDentry. See journal/old-kernels.md.

// StatusKeepsDentry fails a lookup and keeps the dentry. Programs would repeat the call for ever after EINTR.
const StatusKeepsDentry = fuse.Status(unix.ENOMEM)

// LookupStart is what the mount knew of a name when the handler of its LOOKUP began.
type LookupStart struct {
	Name     inode.EntryName
	known    *inode.Node
	isFormer bool

	earlierWalks []*earlierWalks
}

// BeginLookup returns the argument for ProtectDentry and MayBeEarlierWalk.
func (t *Tracker) BeginLookup(name inode.EntryName) LookupStart {
	if stable := t.nodes.FindStable(name); stable != nil {
		return LookupStart{Name: name, known: stable.Node}
	}
	t.nodes.Lock()
	defer t.nodes.Unlock()
	known, isFormer := t.findDentryLocked(name)
	return LookupStart{name, known, isFormer, t.listEarlierWalksLocked(name, known)}
}

// findRevalidatedLocked returns the node whose dentry a LOOKUP is for, if it is for any. A directory
// that has moved meanwhile takes precedence, since the walk had found it before its successor had a dentry.
func (t *Tracker) findRevalidatedLocked(start LookupStart) (known *inode.Node, isFormer bool) {
	if start.known != nil && t.nodes.GetLocked(start.known.ID) == start.known && t.formerNames[start.Name].directory == start.known {
		return start.known, start.isFormer
	}
	return t.findDentryLocked(start.Name)
}

// findTornNameLocked returns an attached directory, and its former name, whose revalidation may
// show as torn. Linux 6.1 and 6.12 read a LOOKUP's parent and name length first, and the name's bytes
// when the mount receives it. After a move in between, those are the start of the new name.
func (t *Tracker) findTornNameLocked(torn inode.EntryName) (*inode.Node, inode.EntryName) {
	prefix, _, _ := strings.Cut(torn.Name, "\x00")
	for attached := range t.isMountpoint {
		if !strings.HasPrefix(attached.Name.Name, prefix) && !strings.HasPrefix(temporaryPrefix, prefix) {
			continue
		}
		for name, former := range t.formerNames {
			if former.directory == attached && name.Parent == torn.Parent && len(torn.Name) <= len(name.Name)+1 { // the length includes the NUL
				return attached, name
			}
		}
	}
	return nil, torn
}

// isLaterName reports whether the caller has found the dentry of directory before that moved
// to name. Linux 6.1 and 6.12 revalidate a dentry's current name, and not the path's component.
func (u *Upcall) isLaterName(directory *inode.Node, name inode.EntryName) bool {
	if strings.HasPrefix(name.Name, temporaryPrefix) {
		return true
	}
	paths, t := u.GetPaths(), u.tracker
	components := strings.Split(paths[0]+"/"+paths[1], "/")
	if slices.Contains(components, name.Name) {
		return false
	}
	t.nodes.Lock()
	defer t.nodes.Unlock()
	for earlier, former := range t.formerNames {
		if former.directory == directory && slices.Contains(components, earlier.Name) {
			return true
		}
	}
	return false
}

// ProtectDentry checks the reply to a lookup that has status and, if that is OK,
// found file. If the reply would invalidate a dentry in use, it makes another.
func (u *Upcall) ProtectDentry(start LookupStart, file protocol.Node, status fuse.Status, out *fuse.EntryOut) (_ fuse.Status, isAnswered bool) {
	if status.Ok() {
		u.ClearStaleFailure(file)
	}
	isNameChanged := status.Ok() || status == fuse.ENOENT && u.GetDeferredFailure(u.Node.Reference).Ok()
	if !status.Ok() && status != fuse.ENOENT && status != kernel.StatusStale && kernel.GetFeatures().KeepsDentryAfterError {
		return status, false
	}
	t, name := u.tracker, start.Name
	t.nodes.Lock()
	known, isFormer := t.findRevalidatedLocked(start)
	if known == nil {
		known, name = t.findTornNameLocked(name)
		isFormer = true
	}
	wasAttached := t.isAttachedLocked(known)
	t.nodes.Unlock()
	if known == nil || status.Ok() && known.Reference.ID == file.ID || !u.isRevalidation(!isFormer) {
		return status, false
	}
	// A directory can become a mountpoint through any descriptor, and so without a hint.
	if known.IsDirectory || wasAttached || t.dueScanCount.Load() > 0 {
		u.tracker.ScanAttachments()
	}
	t.nodes.Lock()
	isMountpoint, isAttached := t.isMountpoint[known]
	isWatched := known.IsDirectory && known.Watcher != nil
	isInUse := known.IsDirectory && (known.Watcher != nil || len(known.Handles) > 0)
	t.nodes.Unlock()
	isKept := isAttached || isInUse && !isNameChanged
	if isKept && isNameChanged {
		isKept = u.followAttached(known, name, status.Ok())
	}
	if !isKept {
		if isWatched && !isAttached && name == start.Name {
			return u.protectMovedWatch(known, name, status, out)
		}
		return status, false
	}

	// The server's error for a name that the caller has not asked for says nothing about the caller's.
	if status.Ok() || name != start.Name || u.isLaterName(known, name) {
		status = u.RequestSecondWalk()
	}
	isCovered, err := u.tracker.isThreadsMountpoint(u.Header.Pid, known)
	// The mount of a renamed file stays under the old name: see coveredfiles.go.
	isUnmount := isNameChanged && isCovered && !known.IsDirectory && u.GetSystemCall().Number == unix.SYS_UMOUNT2
	if !isUnmount && (isMountpoint || isCovered || err != nil || !u.hasNextRequest(name.Name) || !known.IsDirectory) {
		return StatusKeepsDentry, true
	}
	return fuse.OK, u.confirmDentry(known, status, out)
}

// confirmDentry answers a revalidation with known, and makes the system call's requests on it fail
// with status. It returns false if the kernel has forgotten known.
func (u *Upcall) confirmDentry(known *inode.Node, status fuse.Status, out *fuse.EntryOut) bool {
	u.DeferFailure(known.Reference, status)
	u.tracker.device.InvalidateAttributes(known.ID) // those of the entry may be out of date
	return u.tracker.nodes.RepeatEntry(known, out)
}

// followAttached handles an attached node that has lost name, and returns whether it still exists.
func (u *Upcall) followAttached(attached *inode.Node, name inode.EntryName, isReplaced bool) (exists bool) {
	user, _ := u.ReadCredentials() // the lookup has read them already
	if attached.IsDirectory {
		return u.tracker.vacateName(attached, name, &user, isReplaced, u.IsOwnCall())
	}
	reply, status := u.tracker.server.SendForThread(u.Header.Pid, &protocol.Request{Op: protocol.OpLookup, Caller: user, Target: protocol.Location{Base: attached.Reference}})
	if !status.Ok() {
		return status != kernel.StatusStale
	}
	u.tracker.server.ReleaseHolds(reply)
	return reply.GetLastEntry().Attributes.LinkCount > 0
}

// isRevalidation reports whether the caller's LOOKUP is for an existing dentry. The
// request does not say so. The result is assumed if the kernel shows no stacks.
func (u *Upcall) isRevalidation(assumed bool) bool {
	stack := u.Thread.ReadKernelStack()
	return stack.ContainsAny("fuse_dentry_revalidate") || assumed && !stack.ContainsAny("fuse_lookup")
}

// hasNextRequest reports whether the caller's system call, once it has found the directory
// name, makes a request on it before it succeeds. The registers alone exclude the calls that
// would gain access otherwise; one whose path is rewritten learns only that name exists.
func (u *Upcall) hasNextRequest(name string) bool {
	call, isLast := u.GetSystemCall(), false
	for _, argument := range u.GetPaths() {
		if slices.Contains(strings.Split(strings.TrimLeft(argument, "./"), "/"), "..") {
			return false
		}
		isLast = isLast || path.Base(path.Clean(argument)) == name
	}
	flags := call.GetFlags()
	switch {
	case !u.MayKeepAnswers(), call.Number == unix.SYS_STATFS, call.Number == unix.SYS_INOTIFY_ADD_WATCH:
		return false
	case call.Kind == caller.KindStat:
		return flags&unix.AT_STATX_DONT_SYNC == 0 && call.GetMask()&unix.STATX_BASIC_STATS != 0
	case call.Kind == caller.KindOpen:
		return flags&unix.O_PATH == 0 && (!isLast || flags&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) == unix.O_RDONLY)
	case call.Kind == caller.KindAccess, call.Kind == caller.KindChangeOwner, call.Kind == caller.KindGetXattr:
		return true
	default:
		return !isLast && slices.Contains([]caller.Kind{caller.KindExecute, caller.KindReadLink, caller.KindRename, caller.KindOtherPath}, call.Kind)
	}
}

// ConfirmStableDirectory counts a lookup that got reply, and returns its node.
// It returns nil if the lookup needs the checks of lookUp.
func (u *Upcall) ConfirmStableDirectory(name inode.EntryName, reply *protocol.Reply) *inode.Node {
	entry, call := reply.GetLastEntry(), u.GetSystemCall()
	if !entry.Attributes.IsDirectory() || reply.Granted != 0 || u.MayHaveDeferredFailure() ||
		!call.HasOrdinaryWalk() || call.Kind == caller.KindRename {
		return nil
	}
	stable := u.tracker.nodes.FindStable(name)
	if !stable.IsConfirmedBy(entry) || (stable.HasMoved || !stable.Node.IsUsed.Load()) && (u.MayBeLastWalk() || u.mayHoldParentLock(name.Name)) {
		return nil
	}
	if !stable.CountLookup() {
		return nil
	}
	if stable.HasMoved { // see RegisterDirectory
		u.getState().movedDirectory = stable.Node
	}
	return stable.Node
}
