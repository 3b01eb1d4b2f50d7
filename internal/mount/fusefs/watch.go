package fusefs

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// getcwd and ".." read dentries. So the mount watches working directories,
// directories that stay open or have a running program, and their ancestors: it holds a reference to each,
// and when another client moves one, it looks the new path up, which moves the dentry.

const (
	maxMoveAttemptCount = 10
	firstMoveBackoff    = 2 * time.Millisecond
	// programWatchDelay spares the short programs of a build a round trip, and their directories' renames a recall.
	programWatchDelay = 2 * time.Second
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
	isAdded := map[*node]bool{}
	for ancestor := range directory.walkToRootLocked {
		if ancestor.id == fusedev.RootID {
			break
		}
		if ancestor.watcher = watcher; ancestor.holds == 0 && !isAdded[ancestor] {
			added, isAdded[ancestor] = append(added, ancestor), true
		}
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
		return "", status == kernel.StatusStale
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
		monotime.WaitWithTimeout(func() { <-proceed }, refreshTimeout)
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
			_ = fs.walkAs(watcher, fs.getKnownLocation(directory), false, nil)
			return
		}
		if err := fs.lookUpWatched(directory, watcher, location); !isMoveRace(err) {
			break
		} else if attempt == maxMoveAttemptCount-1 && errors.Is(err, unix.ESTALE) { // the old parent is busy
			go fs.reattachWatch(directory)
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

// lookUpAs looks a path below the root up with a user's permissions. If a rename has
// outdated that path, it gives statusKeepsDentry, and leaves watched directories valid.
func (fs *fileSystem) lookUpAs(user *protocol.Credentials, location string) error {
	return fs.walkAs(user, location, true, nil)
}

// lookUpWatched is lookUpAs for the path of a watched directory, which user may be unable to search.
func (fs *fileSystem) lookUpWatched(directory *node, user *protocol.Credentials, location string) error {
	return fs.walkAs(user, location, true, directory)
}

// findWatchedAncestor follows a lookup of name that has given EACCES. For lookUpWatched, the server
// reports the entry even so, if the user can reach it from the watched directory through "..".
func (u *upcall) findWatchedAncestor(name string) (*protocol.Reply, fuse.Status) {
	call := u.getOwnCall()
	if call == nil || call.watched.Load() == nil {
		return nil, fuse.EACCES
	}
	user, status := u.readCredentials()
	if !status.Ok() {
		return nil, status
	}
	reply, status := u.fs.send(&protocol.Request{
		Op: protocol.OpLocate, Caller: user, Name: name,
		Target: protocol.Location{Base: call.watched.Load().reference}, Destination: &protocol.Location{Base: u.node.reference},
	})
	if reply != nil {
		u.replies = append(u.replies, reply)
	}
	if !status.Ok() || len(reply.Entries) == 0 {
		return nil, fuse.EACCES
	}
	return reply, fuse.OK
}

func (fs *fileSystem) walkAs(user *protocol.Credentials, location string, keepsWatches bool, watched *node) (err error) {
	fs.callOnSelf(func(root int, call *ownCall) {
		call.watched.Store(watched)
		call.keepsWatches.Store(keepsWatches)
		err = identity.RunAs(*user, func() error {
			descriptor, err := openDirectory(root, location)
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			return unix.Fstat(descriptor, new(unix.Stat_t)) // see confirmMove
		})
	})
	return err
}

// openDirectory returns an O_PATH descriptor. location may exceed PATH_MAX.
func openDirectory(base int, location string) (int, error) {
	if len(location) >= unix.PathMax {
		split := strings.LastIndexByte(location[:unix.PathMax], '/')
		ancestor, err := openDirectory(base, location[:max(split, 0)])
		if err != nil {
			return -1, err
		}
		defer unix.Close(ancestor)
		return openDirectory(ancestor, location[split+1:])
	}
	return unix.Openat2(base, location, &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV})
}

// watchOpenDirectories runs once a second. Watching each directory from its open
// would double the round trips of a program that scans a tree.
func (fs *fileSystem) watchOpenDirectories() {
	isUnwatched := func(n *node) bool {
		return n.isDirectory && len(n.handles) > 0 && n.watcher == nil && n.id != fusedev.RootID
	}
	for _, directory := range fs.nodes.listNodes(isUnwatched) {
		if _, open := fs.nodes.findOpenFile(directory.reference.ID); open != nil && open.remote != nil {
			fs.watchDirectory(directory, open.getWatcher())
		}
	}
}

func (h *handle) getWatcher() *protocol.Credentials {
	if h.remote.Opener.IsAnonymous() { // see getOpener
		return new(h.getOpener())
	}
	return &h.remote.Opener
}

// scheduleProgramWatch watches the directory of a program that is still running after programWatchDelay, for /proc/PID/exe.
// It also watches the directory of the file's latest name, to which a rename may have moved it.
func (fs *fileSystem) scheduleProgramWatch(handleID uint64) {
	time.AfterFunc(programWatchDelay, func() {
		open := fs.handles.get(handleID)
		if open == nil {
			return
		}
		if first := open.programDirectory; first != nil && fs.nodes.get(first.id) == first {
			fs.watchDirectory(first, open.getWatcher())
		}
		fs.watchDirectory(fs.nodes.findKnownParent(open.node), open.getWatcher())
	})
}

// findKnownParent returns the directory of a node's latest name, or nil if the kernel has forgotten that.
func (t *nodeTable) findKnownParent(child *node) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[child.name.parent.getID()]
}

// scheduleInheritedProgramWatches replaces the timers of a predecessor.
func (fs *fileSystem) scheduleInheritedProgramWatches() {
	fs.handles.mu.Lock()
	handles := slices.Collect(maps.Values(fs.handles.byID))
	fs.handles.mu.Unlock()
	for _, open := range handles {
		if open.holds&protocol.HoldExecute != 0 {
			fs.scheduleProgramWatch(open.id)
		}
	}
}
