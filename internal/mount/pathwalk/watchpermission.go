package pathwalk

import (
	"path"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// An inotify or fanotify watch needs read permission, for which the kernel sends
// no upcall. So the mount checks it at the target's lookup. A watch on a descriptor
// makes no lookup either, so a caller gets no descriptor of a directory that it may
// neither read nor search. See journal/caller-privileges.md.

// AuthorizeWatch checks an entry that the caller's system call may watch, now or through its result.
func (u *Upcall) AuthorizeWatch(purpose caller.WalkPurpose, name string, entry *protocol.Entry) fuse.Status {
	if entry.Attributes.GetType() == unix.S_IFLNK || u.IsOwnCall() {
		return fuse.OK
	}
	status, isDirectory := fuse.OK, entry.Attributes.IsDirectory()
	switch {
	case purpose == caller.PurposeWatch && (!isDirectory || u.isWatchTarget(name)):
		status = u.checkAccess(entry, unix.R_OK)
	case purpose == caller.PurposeWatch, purpose == caller.PurposeReference && isDirectory && !u.canGainAccess(entry):
		status = u.checkSearchOrRead(entry)
	}
	if status == fuse.EACCES && u.isCoveredForCaller(entry.Node.ID) { // the walk ends on the covering mount
		return fuse.OK
	}
	return status
}

// isWatchTarget reports whether the caller's watch ends at the directory name.
func (u *Upcall) isWatchTarget(name string) bool {
	watched := path.Clean(u.Thread.ReadWatchedPath(u.GetSystemCall())) // shows the target of "name/."
	return u.getState().followedLinks.isOnlyLast(name, watched) || u.Thread.ReadComponentPosition(false) == caller.LastComponent
}

// isOnlyLast reports whether name is the last component of a clean path, and no other.
func (l followedLinks) isOnlyLast(name, walked string) bool {
	for count := 0; count < maxFollowCount && path.Base(walked) != name && l[path.Base(walked)] != ""; count++ {
		walked = path.Clean(l[path.Base(walked)])
	}
	components := strings.Split(walked, "/")
	return slices.Index(components, name) == len(components)-1
}

// canGainAccess reports whether the caller could chmod a file, or become its owner.
// A container runtime binds users' private directories even where root is squashed.
func (u *Upcall) canGainAccess(entry *protocol.Entry) bool {
	if u.Header.Uid != 0 {
		return u.Header.Uid == entry.Attributes.UID
	}
	credentials, status := u.ReadCredentials()
	return status.Ok() && (credentials.MissingCapabilities == 0 || entry.Attributes.UID == 0)
}

func (u *Upcall) checkSearchOrRead(directory *protocol.Entry) fuse.Status {
	if steps := u.getState().plan.steps; len(steps) > 0 {
		if next := &steps[0]; next.key.base == directory.Node.ID && next.key.path != "" && remote.GetStatus(&next.reply).Ok() {
			return fuse.OK // the server has searched it for this system call
		}
	}
	status := u.checkAccess(directory, unix.X_OK)
	if status == fuse.EACCES {
		return u.checkAccess(directory, unix.R_OK)
	}
	return status
}
