package fusefs

import (
	"path"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A walk can find the dentry of a watched directory just before a rename moves it. If the
// revalidation then fails, the kernel invalidates the dentry under its new name, and getcwd gives
// ENOENT at and below it until that name is looked up. This file is protectDentry for such
// a directory without mounts, for which no call may get statusKeepsDentry.

// protectMovedWatch precedes the reply to a revalidation that contradicts a watched directory.
// It returns true if it has confirmed the dentry, and left status for the caller's next request.
func (u *upcall) protectMovedWatch(directory *node, name entryName, status fuse.Status, out *fuse.EntryOut) (isAnswered bool) {
	if u.getOwnCall() != nil { // a repair must be able to invalidate a removed directory
		return false
	}
	if status == fuse.ENOENT && u.usesOnlyLastComponent(name.name) && u.confirmDentry(directory, status, out) {
		return true
	}
	go u.fs.reattachWatch(directory)
	return false
}

// usesOnlyLastComponent reports whether name ends the caller's path, and its call then makes a request
// on that file. A deferred failure further up would contradict the dentries below it.
func (u *upcall) usesOnlyLastComponent(name string) bool {
	paths := u.getPaths()
	parents, last := path.Split(strings.TrimRight(paths[0], "/"))
	return last == name && paths[1] == "" && !strings.Contains("/"+parents, "/"+name+"/") &&
		(u.hasNextRequest(name) || u.mayKeepAnswers() && u.getSystemCall().UsesTargetAttributes())
}

// reattachWatch looks a directory's current path up. The kernel invalidates the dentry when
// the caller next runs, which no request shows, so this is repeated.
func (fs *fileSystem) reattachWatch(directory *node) {
	t := fs.nodes
	if _, isRunning := t.attachments.reattachments.Swap(directory, true); isRunning {
		return
	}
	for t.attachments.reattachments.CompareAndSwap(directory, true, false) {
		for delay := firstMoveBackoff; delay < 2*time.Second; delay *= 8 {
			time.Sleep(delay)
			if watcher := t.getWatcher(directory); watcher != nil {
				if location, _ := fs.locateDirectory(directory, watcher); location != "" {
					_ = fs.lookUpAs(watcher, location) // the next attempt follows any failure
				}
			}
			if mustRestart, _ := t.attachments.reattachments.Load(directory); mustRestart == true {
				break
			}
		}
		if t.attachments.reattachments.CompareAndDelete(directory, false) {
			return
		}
	}
}
