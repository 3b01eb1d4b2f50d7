package dentry

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/selfcall"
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

// WatchWorkingDirectory watches the node of a successful ACCESS if that is for chdir or fchdir, which always send one.
func (u *Upcall) WatchWorkingDirectory() {
	if number := u.GetSystemCall().Number; number != unix.SYS_CHDIR && number != unix.SYS_FCHDIR {
		return
	}
	if credentials, status := u.ReadCredentials(); status.Ok() {
		u.tracker.watchDirectory(u.Node, &credentials)
	}
}

// watchDirectory watches a directory and its ancestors, on behalf of watcher.
func (t *Tracker) watchDirectory(directory *inode.Node, watcher *protocol.Credentials) {
	var group sync.WaitGroup
	for _, added := range t.setWatcher(directory, watcher) {
		group.Go(func() { t.holdDirectory(added, watcher) })
	}
	group.Wait()
}

// holdDirectory has the server report the moves of a directory that has a watcher.
func (t *Tracker) holdDirectory(directory *inode.Node, watcher *protocol.Credentials) {
	_, isStale := t.locateDirectory(directory, watcher)
	if isStale { // It moved before the server had the hold.
		go t.repairDentry(directory, func() {})
	}
}

// setWatcher returns those of a directory and its ancestors that have no hold yet.
func (t *Tracker) setWatcher(directory *inode.Node, watcher *protocol.Credentials) (added []*inode.Node) {
	t.nodes.Lock()
	defer t.nodes.Unlock()
	isAdded := map[*inode.Node]bool{}
	for ancestor := range directory.WalkToRootLocked {
		if ancestor.ID == fusedev.RootID {
			break
		}
		if ancestor.Watcher = watcher; ancestor.Holds == 0 && !isAdded[ancestor] {
			added, isAdded[ancestor] = append(added, ancestor), true
		}
	}
	return added
}

// locateDirectory takes the hold of a watched directory, and returns its path below the root,
// which is empty if it was removed. isStale means that the kernel has it elsewhere.
func (t *Tracker) locateDirectory(directory *inode.Node, watcher *protocol.Credentials) (location string, isStale bool) {
	reply, status := t.server.Send(&protocol.Request{
		Op: protocol.OpLocate, Caller: *watcher, Target: protocol.Location{Base: directory.Reference}, Destination: &protocol.Location{},
	})
	if reply == nil {
		return "", false
	}
	t.nodes.Lock()
	if directory.Holds == 0 && t.nodes.GetLocked(directory.ID) == directory {
		directory.Holds = inode.TakeHolds(reply, protocol.HoldReference)
	}
	t.nodes.Unlock()
	t.server.ReleaseHolds(reply)
	if !status.Ok() {
		return "", status == kernel.StatusStale
	}
	return string(reply.Data), directory.IsMovePending.Load() || t.getKnownLocation(directory) != string(reply.Data)
}

// getKnownLocation returns the path below the root that the kernel was last given, or "".
func (t *Tracker) getKnownLocation(directory *inode.Node) string {
	known, _ := t.server.FindPath(directory.Reference.ID)
	return strings.TrimPrefix(known, t.device.GetMountpoint()+"/")
}

// BeginMove records a rename or rmdir, and returns the function to call when it replies.
func (t *Tracker) BeginMove() (end func()) {
	t.moveCount.Add(1)
	return func() { t.moveCount.Add(-1) }
}

// FollowMove returns once a watched directory's dentry has moved, or if that must
// wait for a rename on this mount, which may itself be waiting for the other client.
func (t *Tracker) FollowMove(directory *inode.Node) {
	proceed := make(chan struct{})
	go func() {
		// After an exchange, one directory's lookup invalidates the other's dentry, even if that has just moved.
		t.followMu.Lock()
		t.repairDentry(directory, sync.OnceFunc(func() {
			t.followMu.Unlock()
			close(proceed)
		}))
	}()
	if t.moveCount.Load() == 0 {
		monotime.WaitWithTimeout(func() { <-proceed }, selfcall.RefreshTimeout)
	}
}

// RepairAllDentries calls repairDentry for every watched directory.
func (t *Tracker) RepairAllDentries() {
	for _, directory := range t.nodes.ListNodes(func(n *inode.Node) bool { return n.Watcher != nil }) {
		t.repairDentry(directory, func() {})
	}
}

// repairDentry moves or removes the dentry of a watched directory. It calls onAttempt after each attempt.
func (t *Tracker) repairDentry(directory *inode.Node, onAttempt func()) {
	defer onAttempt()
	t.nodes.Lock()
	watcher := directory.Watcher
	t.nodes.Unlock()
	if watcher == nil {
		return
	}
	for attempt := range maxMoveAttemptCount {
		location, isStale := t.locateDirectory(directory, watcher)
		if !isStale {
			break
		}
		if location == "" {
			if !t.evictIfUnused(directory) { // A failed lookup of the old name makes getcwd give ENOENT.
				_ = t.walkAs(watcher, t.getKnownLocation(directory), repairCall{})
			}
			return
		}
		if err := t.lookUpWatched(directory, watcher, location); !isMoveRace(err) {
			break
		} else if attempt == maxMoveAttemptCount-1 && errors.Is(err, unix.ESTALE) { // the old parent is busy
			go t.reattachWatch(directory)
		}
		onAttempt()
		time.Sleep(firstMoveBackoff << attempt)
	}
	t.watchParent(directory)
}

// evictIfUnused reports whether it has made the kernel drop a directory's inode, which no program can then be using.
// That saves a walk from the root and a scan of all mount namespaces.
func (t *Tracker) evictIfUnused(directory *inode.Node) bool {
	if !kernel.GetFeatures().HasPrune || !t.device.HasInode(directory.ID) { // a LOOKUP may be about to create it
		return false
	}
	t.device.Prune([]uint64{directory.ID})
	return !t.device.HasInode(directory.ID)
}

// isMoveRace reports whether a further lookUpAs may succeed. ESTALE: the kernel only tries the locks that moving a dentry needs.
func isMoveRace(err error) bool {
	return errors.Is(err, unix.ESTALE) || errors.Is(err, unix.ENOENT) || errors.Is(err, unix.Errno(StatusKeepsDentry))
}

// watchParent watches the ancestors of a watched directory, which a move may have changed.
func (t *Tracker) watchParent(directory *inode.Node) {
	t.nodes.Lock()
	parent, watcher := directory.Name.Parent, directory.Watcher
	t.nodes.Unlock()
	if watcher != nil {
		t.watchDirectory(parent, watcher)
	}
}

// WatchNewAncestors watches the ancestors of a watched directory that this mount has renamed to name.
func (t *Tracker) WatchNewAncestors(name inode.EntryName) {
	if moved := t.nodes.FindName(name); moved != nil {
		t.watchParent(moved)
	}
}

// lookUpAs looks a path below the root up with a user's permissions. If a rename has
// outdated that path, it gives StatusKeepsDentry, and leaves watched directories valid.
func (t *Tracker) lookUpAs(user *protocol.Credentials, location string) error {
	return t.walkAs(user, location, repairCall{keepsWatches: true})
}

// lookUpWatched is lookUpAs for the path of a watched directory, which user may be unable to search.
func (t *Tracker) lookUpWatched(directory *inode.Node, user *protocol.Credentials, location string) error {
	return t.walkAs(user, location, repairCall{keepsWatches: true, watched: directory})
}

// FindWatchedAncestor repeats a lookup of name that has given EACCES. For lookUpWatched, the server
// reports the entry even so, if the user can reach it from the watched directory through "..".
func (u *Upcall) FindWatchedAncestor(name string) (*protocol.Reply, fuse.Status) {
	call := u.findRepairCall()
	if call == nil || call.watched == nil {
		return nil, fuse.EACCES
	}
	user, status := u.ReadCredentials()
	if !status.Ok() {
		return nil, status
	}
	reply, status := u.tracker.server.SendForThread(u.Header.Pid, &protocol.Request{
		Op: protocol.OpLocate, Caller: user, Name: name,
		Target: protocol.Location{Base: call.watched.Reference}, Destination: &protocol.Location{Base: u.Node.Reference},
	})
	if reply != nil {
		u.KeepReply(reply)
	}
	if !status.Ok() || len(reply.Entries) == 0 {
		return nil, fuse.EACCES
	}
	return reply, fuse.OK
}

// repairCall is the state of a path walk of the mount on itself.
type repairCall struct {
	keepsWatches bool        // see lookUpAs
	watched      *inode.Node // see lookUpWatched
}

// findRepairCall returns nil unless the caller is the thread of walkAs.
func (u *Upcall) findRepairCall() *repairCall {
	return selfcall.FindState[repairCall](u.tracker.ownCalls, u.Header.Pid)
}

// walkAs opens the directory at location with the permissions of user.
func (t *Tracker) walkAs(user *protocol.Credentials, location string, call repairCall) (err error) {
	t.ownCalls.RunAtRoot(&call, func(root int) {
		err = identity.RunAs(*user, func() error {
			descriptor, err := openDirectory(root, location)
			if err != nil {
				return err
			}
			defer unix.Close(descriptor)
			return unix.Fstat(descriptor, new(unix.Stat_t)) // see ConfirmMove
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

// WatchOpenDirectories watches the open directories, and must be called once a second. Watching each directory from its open
// would double the round trips of a program that scans a tree.
func (t *Tracker) WatchOpenDirectories() {
	isUnwatched := func(n *inode.Node) bool {
		return n.IsDirectory && len(n.Handles) > 0 && n.Watcher == nil && n.ID != fusedev.RootID
	}
	for _, directory := range t.nodes.ListNodes(isUnwatched) {
		if _, open := t.nodes.FindOpenFile(directory.Reference.ID); open != nil && open.Remote != nil {
			t.watchDirectory(directory, getWatchingUser(open))
		}
	}
}

// getWatchingUser returns the user on whose behalf the directory of h is watched.
func getWatchingUser(h *inode.Handle) *protocol.Credentials {
	if h.Remote.Opener.IsAnonymous() { // see GetOpener
		return new(h.GetOpener())
	}
	return &h.Remote.Opener
}

// ScheduleProgramWatch watches the directory of a program that is still running after programWatchDelay, for /proc/PID/exe.
// It also watches the directory of the file's latest name, to which a rename may have moved it.
func (t *Tracker) ScheduleProgramWatch(open *inode.Handle) {
	time.AfterFunc(programWatchDelay, func() {
		if !t.nodes.HasHandle(open.Node, func(other *inode.Handle) bool { return other == open }) {
			return
		}
		if first := open.ProgramDirectory; first != nil && t.nodes.Get(first.ID) == first {
			t.watchDirectory(first, getWatchingUser(open))
		}
		t.watchDirectory(t.nodes.FindKnownParent(open.Node), getWatchingUser(open))
	})
}
