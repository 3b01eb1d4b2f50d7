package dentry

import (
	"path"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
)

// A walk can find the dentry of a watched directory just before a rename moves it. If the
// revalidation then fails, the kernel invalidates the dentry under its new name, and getcwd gives
// ENOENT at and below it until that name is looked up. This file is ProtectDentry for such
// a directory without mounts, for which no program may get StatusKeepsDentry.

// protectMovedWatch may replace the reply to a revalidation that contradicts a watched directory.
// If it keeps the dentry for a program, it leaves status for that caller's next request.
func (u *Upcall) protectMovedWatch(directory *inode.Node, name inode.EntryName, status fuse.Status, out *fuse.EntryOut) (_ fuse.Status, isAnswered bool) {
	if u.IsOwnCall() { // a repair must be able to invalidate a removed or replaced directory
		if call := u.findRepairCall(); status == fuse.ENOENT && call != nil && call.keepsWatches {
			return StatusKeepsDentry, true
		}
		return status, false
	}
	if status == fuse.ENOENT && u.usesOnlyLastComponent(name.Name) && u.confirmDentry(directory, status, out) {
		return fuse.OK, true
	}
	go u.tracker.reattachWatch(directory)
	return status, false
}

// usesOnlyLastComponent reports whether name ends the caller's path, and its call then makes a request
// on that file. A deferred failure further up would contradict the dentries below it.
func (u *Upcall) usesOnlyLastComponent(name string) bool {
	paths := u.GetPaths()
	parents, last := path.Split(strings.TrimRight(paths[0], "/"))
	call := u.GetSystemCall()
	return last == name && paths[1] == "" && !strings.Contains("/"+parents, "/"+name+"/") &&
		(u.hasNextRequest(name) || u.MayKeepAnswers() && (call.UsesTargetAttributes() || call.Number == unix.SYS_STATFS))
}

// reattachWatch looks a directory's current path up. The kernel invalidates the dentry when
// the caller next runs, which no request shows, so this is repeated.
func (t *Tracker) reattachWatch(directory *inode.Node) {
	if _, isRunning := t.reattachments.Swap(directory, true); isRunning {
		return
	}
	for t.reattachments.CompareAndSwap(directory, true, false) {
		for delay := firstMoveBackoff; delay < 2*time.Second; delay *= 8 {
			time.Sleep(delay)
			if watcher := t.getWatcher(directory); watcher != nil {
				if location, isStale := t.locateDirectory(directory, watcher); isStale {
					t.repairDentry(directory, func() {})
				} else if location != "" && isMoveRace(t.lookUpWatched(directory, watcher, location)) && delay > time.Second {
					t.reattachments.Store(directory, true) // the last attempt has itself raced with a rename
				}
			}
			if mustRestart, _ := t.reattachments.Load(directory); mustRestart == true {
				break
			}
		}
		if t.reattachments.CompareAndDelete(directory, false) {
			return
		}
	}
}
