package fusefs

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/server/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// getcwd and ".." read dentries. So the mount watches working directories,
// directories that stay open, and their ancestors: it holds a reference to each,
// and when another client moves one, it looks the new path up, which moves the dentry.

const (
	maxMoveAttemptCount = 10
	firstMoveBackoff    = 2 * time.Millisecond
)

// watchWorkingDirectory follows a successful ACCESS, which chdir and fchdir always send.
func (u *upcall) watchWorkingDirectory() {
	if number := u.getSystemCall().Number; number != unix.SYS_CHDIR && number != unix.SYS_FCHDIR {
		return
	}
	if credentials, status := u.readCredentials(); status.Ok() {
		u.fs.watchDirectory(u.node, &credentials)
	}
}

// watchDirectory watches a directory and its ancestors, on behalf of watcher.
func (fs *fileSystem) watchDirectory(directory *node, watcher *protocol.Credentials) {
	var group sync.WaitGroup
	for _, added := range fs.nodes.setWatcher(directory, watcher) {
		group.Go(func() { fs.holdDirectory(added, watcher) })
	}
	group.Wait()
}

// holdDirectory has the server report the moves of a directory that has a watcher.
func (fs *fileSystem) holdDirectory(directory *node, watcher *protocol.Credentials) {
	_, isStale := fs.locateDirectory(directory, watcher)
	if isStale { // It moved before the server had the hold.
		go fs.repairDentry(directory, func() {})
	}
}

// setWatcher returns those of a directory and its ancestors that have no hold yet.
func (t *nodeTable) setWatcher(directory *node, watcher *protocol.Credentials) (added []*node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Pending moves can leave a loop in the recorded names, hence the bound.
	for depth := 0; directory != nil && directory.id != fusedev.RootID && depth < protocol.MaxPathSize/2; depth++ {
		if directory.watcher = watcher; directory.holds == 0 && !slices.Contains(added, directory) {
			added = append(added, directory)
		}
		directory = directory.name.parent
	}
	return added
}

// locateDirectory takes the hold of a watched directory, and returns its path below the root,
// which is empty if it was removed. isStale means that the kernel has it elsewhere.
func (fs *fileSystem) locateDirectory(directory *node, watcher *protocol.Credentials) (location string, isStale bool) {
	reply, status := fs.send(&protocol.Request{
		Op: protocol.OpLocate, Caller: *watcher, Target: protocol.Location{Base: directory.reference}, Destination: &protocol.Location{},
	})
	if reply == nil {
		return "", false
	}
	fs.nodes.mu.Lock()
	if directory.holds == 0 && fs.nodes.byID[directory.id] == directory {
		directory.holds = takeHolds(reply, protocol.HoldReference)
	}
	fs.nodes.mu.Unlock()
	fs.releaseHolds(reply)
	if !status.Ok() {
		return "", status == statusStale
	}
	return string(reply.Data), directory.isMovePending.Load() || fs.getKnownLocation(directory) != string(reply.Data)
}

// getKnownLocation returns the path below the root that the kernel was last given, or "".
func (fs *fileSystem) getKnownLocation(directory *node) string {
	known, _ := fs.FindPath(directory.reference.ID)
	return strings.TrimPrefix(known, fs.device.GetMountpoint()+"/")
}

// beginMove notes a rename or rmdir, and returns the function to call when it replies.
func (fs *fileSystem) beginMove() (end func()) {
	fs.nodes.refreshes.moveCount.Add(1)
	return func() { fs.nodes.refreshes.moveCount.Add(-1) }
}

// followMove returns once a watched directory's dentry has moved, or if that must
// wait for a rename on this mount, which may itself be waiting for the other client.
func (fs *fileSystem) followMove(directory *node) {
	proceed := make(chan struct{})
	go func() {
		// After an exchange, one directory's lookup invalidates the other's dentry, even if that has just moved.
		fs.nodes.attachments.followMu.Lock()
		fs.repairDentry(directory, sync.OnceFunc(func() {
			fs.nodes.attachments.followMu.Unlock()
			close(proceed)
		}))
	}()
	if fs.nodes.refreshes.moveCount.Load() == 0 {
		waitWithTimeout(func() { <-proceed }, refreshTimeout)
	}
}

// repairDentry moves or removes the dentry of a watched directory. It calls onAttempt after each attempt.
func (fs *fileSystem) repairDentry(directory *node, onAttempt func()) {
	defer onAttempt()
	fs.nodes.mu.Lock()
	watcher := directory.watcher
	fs.nodes.mu.Unlock()
	if watcher == nil {
		return
	}
	for attempt := range maxMoveAttemptCount {
		location, isStale := fs.locateDirectory(directory, watcher)
		if !isStale {
			break
		}
		if location == "" { // A failed lookup of the old name makes getcwd give ENOENT.
			_ = fs.lookUpAs(watcher, fs.getKnownLocation(directory))
			return
		}
		if err := fs.lookUpAs(watcher, location); !isMoveRace(err) {
			break
		}
		onAttempt()
		time.Sleep(firstMoveBackoff << attempt)
	}
	fs.watchParent(directory)
}

// isMoveRace reports whether a further lookUpAs may succeed. ESTALE: the kernel only tries the locks that moving a dentry needs.
func isMoveRace(err error) bool {
	return errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.Errno(statusKeepsDentry))
}

// watchParent follows a move of a directory, which may have given it new ancestors.
func (fs *fileSystem) watchParent(directory *node) {
	fs.nodes.mu.Lock()
	parent, watcher := directory.name.parent, directory.watcher
	fs.nodes.mu.Unlock()
	if watcher != nil {
		fs.watchDirectory(parent, watcher)
	}
}

// watchNewAncestors follows this mount's own rename to name.
func (fs *fileSystem) watchNewAncestors(name entryName) {
	fs.nodes.mu.Lock()
	moved := fs.nodes.byName[name]
	fs.nodes.mu.Unlock()
	if moved != nil {
		fs.watchParent(moved)
	}
}

// lookUpAs looks a path below the root up with a user's permissions.
func (fs *fileSystem) lookUpAs(user *protocol.Credentials, location string) (err error) {
	fs.callOnSelf(func(root int, _ *ownCall) {
		err = identity.RunAs(*user, func() error {
			how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV}
			descriptor, err := unix.Openat2(root, location, how)
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			return unix.Fstat(descriptor, new(unix.Stat_t)) // see confirmMove
		})
	})
	return err
}

// watchOpenDirectories runs once a second. Watching each directory from its open
// would double the round trips of a program that scans a tree.
func (fs *fileSystem) watchOpenDirectories() {
	isUnwatched := func(n *node) bool {
		return n.isDirectory && len(n.handles) > 0 && n.watcher == nil && n.id != fusedev.RootID
	}
	for _, directory := range fs.nodes.listNodes(isUnwatched) {
		if _, open := fs.nodes.findOpenFile(directory.reference.ID); open != nil && open.remote != nil {
			fs.watchDirectory(directory, &open.remote.Opener)
		}
	}
}
