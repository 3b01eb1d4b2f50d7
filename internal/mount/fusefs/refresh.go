package fusefs

import (
	"crypto/rand"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/sys/privatethread"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel uses a file's cached size and a directory's dentry without an
// upcall, and no notification sets either. A LOOKUP does, so when the server
// reports another client's change, the mount makes a system call on itself.
// See journal/kernel-state-refresh.md.

const (
	// refreshTimeout bounds how long the other client's call waits for a refresh.
	refreshTimeout = 2 * time.Second
	// Within a session, RefreshAll paces all but the first unpacedRefreshCount files by refreshInterval:
	// 4,000 clients then add 40,000 calls/s to a restarted server.
	unpacedRefreshCount = 16
	refreshInterval     = 100 * time.Millisecond
	// maxOwnCallCount bounds the threads of a volume's calls on itself. Those that
	// block wait for a lock or for the server, as a further one would.
	maxOwnCallCount = 128
	// missedResizeTime outlasts the interval between a LOOKUP's call and its OPEN.
	missedResizeTime = 3 * time.Second
)

// The results of a call on the mount itself. No program gets them.
const (
	statusNoOwnCall      = fuse.Status(unix.ENOLCK) // the volume was detached, or the kernel has forgotten the file
	statusOwnCallTimeout = fuse.Status(unix.ETIME)  // a page of the file, or the root, stays locked
)

// hiddenPrefix starts the names under which the mount's own threads look open files up.
var hiddenPrefix = rand.Text()

// refreshTable is the state of refreshes. Its zero value is empty.
type refreshTable struct {
	ownThreads sync.Map // *ownCall by thread ID
	// missedResizes has the time of each recent resize of a file that was not
	// open, by FileID. An open that is in progress may have the earlier size.
	missedResizes sync.Map
	// moveCount is the renames and rmdirs that hold directory locks in this kernel.
	moveCount atomic.Int32
	passCount atomic.Uint64 // calls of RefreshAll
	// refreshedSession is that of the last complete pass. Recalls outlive a connection, but not a session.
	refreshedSession atomic.Uint64
	hiddenDirectory  *node // nodeTable.mu guards it
}

// refreshSource is a file to refresh, a user who has access to it, and its attributes.
type refreshSource struct {
	node            *node
	user            protocol.Credentials
	observed        sizeObservation
	isSizeOnly      bool          // see confirmSizeUntil
	isAbandoned     atomic.Bool   // nobody waits for its lookup any more
	cachedLinkCount atomic.Uint32 // the kernel's, after that lookup
	needsLinkCount  bool
	activeLookup    atomic.Pointer[hiddenLookup] // during that lookup
	isAcknowledged  atomic.Bool                  // see acknowledgeBlockedRefresh
}

// hiddenAnswer is what a lookup of the hidden name gave the kernel.
type hiddenAnswer struct {
	attributes protocol.Attributes
	resetCount uint64 // of the node's sizeState
}

// ownCall is a system call of the mount on itself.
type ownCall struct {
	// source is the file that the next lookup of the hidden name finds.
	source atomic.Pointer[refreshSource]
	answer atomic.Pointer[hiddenAnswer]

	syncedFile   atomic.Pointer[node] // see syncHiddenName
	handleID     atomic.Uint64        // see identifyHandle
	watched      atomic.Pointer[node] // see lookUpWatched
	keepsWatches atomic.Bool          // see lookUpAs
}

// callOnSelf runs action with a descriptor of the mount's root, unless no path
// shows this volume any more. See privatethread.Run for what action may use.
func (fs *fileSystem) callOnSelf(action func(root int, call *ownCall)) {
	fs.ownCallTokens <- struct{}{}
	defer func() { <-fs.ownCallTokens }()
	isDone := false
	callAt := func(path string) {
		if err := privatethread.Run(func() { isDone = fs.callOnRoot(path, action) }); err != nil {
			fs.logger.Error("cannot start a thread for a call on the mount itself", "error", err)
		}
	}
	if callAt(fs.device.GetMountpoint()); isDone {
		return
	}
	mounts, _ := mounttable.Read() // without it, the volume counts as detached
	for _, moved := range mounts {
		if !isDone && moved.Device == fs.device.GetNumber() && moved.Root == "/" {
			callAt(moved.Path)
		}
	}
}

// callOnRoot is callOnSelf on a locked thread. It returns false if path is not on this volume.
func (fs *fileSystem) callOnRoot(path string, action func(root int, call *ownCall)) bool {
	root, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(root)
	var status unix.Statx_t
	if unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status) != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != fs.device.GetNumber() {
		return false
	}
	call, unregister := fs.registerOwnCall()
	defer unregister()
	action(root, call)
	return true
}

// registerOwnCall makes the requests of the calling thread, which is locked, count as the mount's own.
func (fs *fileSystem) registerOwnCall() (call *ownCall, unregister func()) {
	id, call := uint32(unix.Gettid()), new(ownCall)
	fs.nodes.refreshes.ownThreads.Store(id, call)
	return call, func() { fs.nodes.refreshes.ownThreads.Delete(id) }
}

// getOwnCall returns nil unless the caller is the mount itself.
func (u *upcall) getOwnCall() *ownCall { return u.fs.findOwnCall(u.header.Pid) }

func (fs *fileSystem) findOwnCall(threadID uint32) *ownCall {
	value, _ := fs.nodes.refreshes.ownThreads.Load(threadID)
	call, _ := value.(*ownCall)
	return call
}

// RefreshFiles implements client.Refresher.
func (fs *fileSystem) RefreshFiles(files []protocol.FileID) {
	for _, file := range files {
		fs.nodes.refreshes.missedResizes.Store(file, time.Now()) // first, so that an open sees this or is seen
		switch changed, open := fs.nodes.findOpenFile(file); {
		case changed == nil:
		case changed.isDirectory:
			fs.followMove(changed)
		case open != nil:
			fs.nodes.refreshes.missedResizes.Delete(file)
			changed.size.recallCount.Add(1)
			fs.refreshRecalledFile(changed)
		}
	}
}

// RefreshAll implements client.Refresher. A later call ends an earlier one.
func (fs *fileSystem) RefreshAll() {
	pass, session := fs.nodes.refreshes.passCount.Add(1), fs.client.GetSession()
	isPaced := session == fs.nodes.refreshes.refreshedSession.Load()
	for _, directory := range fs.nodes.listNodes(func(n *node) bool { return n.watcher != nil }) {
		fs.repairDentry(directory, func() {})
	}
	for index, file := range fs.nodes.listNodes(func(n *node) bool { return !n.isDirectory && len(n.handles) > 0 }) {
		if isPaced && index >= unpacedRefreshCount {
			time.Sleep(refreshInterval)
		}
		if fs.nodes.refreshes.passCount.Load() != pass {
			return
		}
		fs.refreshIfOpen(file)
	}
	fs.nodes.refreshes.refreshedSession.Store(session)
}

// takeMissedResize follows addHandle, and reports whether a recall for file came before it.
func (fs *fileSystem) takeMissedResize(file *node) bool {
	_, isMissed := fs.nodes.refreshes.missedResizes.LoadAndDelete(file.reference.ID)
	return isMissed
}

func (fs *fileSystem) forgetMissedResizes() {
	for file, value := range fs.nodes.refreshes.missedResizes.Range {
		if missedAt, _ := value.(time.Time); time.Since(missedAt) > missedResizeTime {
			fs.nodes.refreshes.missedResizes.CompareAndDelete(file, value)
		}
	}
}

func (fs *fileSystem) refreshIfOpen(file *node) {
	if current, open := fs.nodes.findOpenFile(file.reference.ID); open != nil {
		fs.refreshOpenFile(current)
	}
}

// refreshOpenFile gives the kernel an open file's current size. It does not wait for
// this mount's own change of that file, which may itself be waiting for the other
// client, but refreshes once more afterwards.
func (fs *fileSystem) refreshOpenFile(file *node) {
	file.size.waitForReset()
	start := time.Now()
	isResizing := func() bool { return file.size.isTruncating.Load() || file.isAllocating.Load() }
	mayBeUndone := isResizing() || file.activeWriteCount.Load() > 0 || file.size.hasRecentReset()
	status := fuse.OK
	if isApplied := fs.applyRecalledSize(file); !isApplied {
		for opener := range fs.nodes.listOpeners(file) {
			status = fs.confirmSizeUntil(file, protocol.Credentials{UID: opener.Uid, GID: opener.Gid}, sizeObservation{}, true, func() bool {
				return isResizing() || time.Since(start) > refreshTimeout
			})
			if status != fuse.EACCES { // the server has removed that user, but perhaps not the others
				break
			}
		}
	}
	if mayBeUndone || status == fuse.EAGAIN || status == statusOwnCallTimeout || status == fuse.Status(unix.ETIMEDOUT) {
		fs.scheduleRefresh(file)
	}
}

// listOpeners returns the users who have file open.
func (t *nodeTable) listOpeners(file *node) map[fuse.Owner]struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	openers := map[fuse.Owner]struct{}{}
	for open := range file.handles {
		opener := open.getOpener()
		openers[fuse.Owner{Uid: opener.UID, Gid: opener.GID}] = struct{}{}
	}
	return openers
}

// scheduleRefresh refreshes file after replyApplyTime.
func (fs *fileSystem) scheduleRefresh(file *node) { fs.scheduleRefreshAfter(file, replyApplyTime) }

// scheduleRefreshAfter refreshes file after delay. A file has at most one such timer.
func (fs *fileSystem) scheduleRefreshAfter(file *node, delay time.Duration) {
	wasScheduled := file.size.isRefreshScheduled.Swap(true)
	if !wasScheduled {
		time.AfterFunc(delay, func() {
			file.size.isRefreshScheduled.Store(false)
			fs.refreshIfOpen(file)
		})
	}
}

// replaceKernelSize sets i_size to any value, or returns EAGAIN if the kernel discards it.
// The timeout ends the wait for a locked page, or for the root's lock if the kernel has evicted the hidden directory.
func (fs *fileSystem) replaceKernelSize(source *refreshSource) fuse.Status {
	source.node.size.replacement.Store(source)
	defer source.node.size.replacement.CompareAndSwap(source, nil)
	defer source.isAbandoned.Store(true)
	result := make(chan fuse.Status, 1)
	go func() {
		status, hasPath := statusNoOwnCall, false
		fs.callOnSelf(func(root int, call *ownCall) { status, hasPath = fs.statHiddenName(root, call, source), true })
		if !hasPath && source.isSizeOnly { // any other confirmation has a reply that carries the size
			status = fs.statDetachedFile(source)
		}
		result <- status
	}()
	for start := time.Now(); time.Since(start) < refreshTimeout; {
		select {
		case status := <-result:
			return status
		case <-time.After(blockedRefreshPollInterval):
		}
		if fs.confirmBlockedRefresh(source) {
			return fuse.OK
		}
	}
	return statusOwnCallTimeout
}

// statHiddenName looks a file up under a hidden name, since it may have no other that the user can reach.
func (fs *fileSystem) statHiddenName(root int, call *ownCall, source *refreshSource) fuse.Status {
	name := getHiddenName()
	status, isAnswered := fs.applySource(call, source, func(cached *unix.Statx_t) error {
		return unix.Statx(root, name, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, cached)
	})
	if isAnswered {
		removeHiddenName(root, name)
	}
	return status
}

// applySource runs stat, whose request answerFromSource answers, and which returns the kernel's attributes after that.
func (fs *fileSystem) applySource(call *ownCall, source *refreshSource, stat func(cached *unix.Statx_t) error) (_ fuse.Status, isAnswered bool) {
	var cached unix.Statx_t
	call.source.Store(source)
	source.activeLookup.Store(&hiddenLookup{call, caller.NewThread(uint32(unix.Gettid()))})
	err := stat(&cached)
	source.activeLookup.Store(nil)
	answer := call.answer.Load() // nil after a success if stat has reached another node of the file
	if err != nil && fs.nodes.get(source.node.id) == nil || err == nil && answer == nil {
		return statusNoOwnCall, false
	} else if err != nil {
		return fuse.EAGAIN, false
	}
	source.cachedLinkCount.Store(cached.Nlink)
	isConfirmed := cached.Size == answer.attributes.Size && !source.isAbandoned.Load() &&
		fs.nodes.recordConfirmation(source.node, &answer.attributes, answer.resetCount, true)
	call.source.Store(nil)
	if !isConfirmed {
		return fuse.EAGAIN, true
	}
	return fuse.OK, true
}

// lookUpHidden answers the lookups of statHiddenName and syncHiddenName, and no other.
func (u *upcall) lookUpHidden(name entryName, out *fuse.EntryOut) (status fuse.Status, isAnswered bool) {
	if !strings.HasPrefix(name.name, hiddenPrefix) {
		return fuse.OK, false
	}
	call := u.getOwnCall()
	if call != nil && name.name == hiddenPrefix {
		u.fs.nodes.registerHiddenDirectory(out)
		return fuse.OK, true
	}
	if call != nil && call.syncedFile.Load() != nil {
		return u.fs.lookUpSyncedFile(call.syncedFile.Load(), out), true
	}
	if call == nil || call.source.Load() == nil {
		return fuse.ENOENT, true
	}
	return u.fs.answerFromSource(call, func(file *node, entry *protocol.Entry) {
		file.lookupCount++
		fillEntry(out, file, entry)
	}), true
}

// answerFromSource calls fillLocked, with nodeTable.mu held, unless the attributes of call.source are outdated.
func (fs *fileSystem) answerFromSource(call *ownCall, fillLocked func(*node, *protocol.Entry)) fuse.Status {
	source, nodes := call.source.Load(), fs.nodes
	file, mayRaise := source.node, false
	defer func() {
		if mayRaise { // the write will raise i_size by itself, without zeroing a page
			fs.device.InvalidateAttributes(file.id)
		}
	}()
	nodes.mu.Lock()
	defer nodes.mu.Unlock()
	if nodes.byID[file.id] == nil || source.isAbandoned.Load() || file.size.isOutdated(source.observed) {
		return fuse.ENOENT
	}
	entry := &protocol.Entry{Node: file.reference, Attributes: *source.observed.attributes}
	entry.Attributes.Size = file.size.getLimit(source.observed)
	mayRaise = file.pages != nil && entry.Attributes.Size > source.observed.attributes.Size
	nodes.setAttributesLocked(file, &entry.Attributes, nodes.clock.Load())
	call.answer.Store(&hiddenAnswer{entry.Attributes, file.size.resetCount})
	fillLocked(file, entry)
	return fuse.OK
}
