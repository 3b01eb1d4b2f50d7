package fusefs

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

// The kernel uses a file's cached size and a directory's dentry without an
// upcall, and no notification sets either. A LOOKUP does, so when the server
// reports another client's change, the mount makes a system call on itself.
// See journal/kernel-state-refresh.md.

const (
	// refreshTimeout bounds how long the other client's call waits for a refresh.
	refreshTimeout      = 2 * time.Second
	maxSizeAttemptCount = 3
	firstSizeBackoff    = 250 * time.Microsecond
	// These outlast a truncation that waits for a silent client.
	maxConfirmAttemptCount = 15
	confirmTimeout         = 10 * time.Second
	// refreshInterval paces RefreshAll: 4,000 clients add 40,000 calls/s to a restarted server.
	refreshInterval = 100 * time.Millisecond
	// missedResizeTime outlasts the interval between a LOOKUP's call and its OPEN.
	missedResizeTime = 2 * stepTimeout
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
}

// refreshSource is a file to refresh, and a user who has access to it.
type refreshSource struct {
	node *node
	user protocol.Credentials
}

// knownSize is a size, or nothing.
type knownSize struct {
	size    uint64
	isKnown bool
}

// ownCall is a system call of the mount on itself.
type ownCall struct {
	// source is the file that the next lookup of the hidden name finds.
	source atomic.Pointer[refreshSource]
	size   atomic.Uint64 // what that lookup gave the kernel
}

// callOnSelf runs action with a descriptor of the mount's root, unless the
// mountpoint no longer shows this volume.
func (fs *fileSystem) callOnSelf(action func(root int, call *ownCall)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	root, err := unix.Open(fs.device.GetMountpoint(), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(root)
	var status unix.Statx_t
	if unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status) != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) != fs.deviceNumber.Load() {
		return
	}
	id, call := uint32(unix.Gettid()), new(ownCall)
	fs.nodes.refreshes.ownThreads.Store(id, call)
	defer fs.nodes.refreshes.ownThreads.Delete(id)
	action(root, call)
}

// getOwnCall returns nil unless the caller is the mount itself.
func (u *upcall) getOwnCall() *ownCall {
	value, _ := u.fs.nodes.refreshes.ownThreads.Load(u.header.Pid)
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
			waitWithTimeout(func() { fs.refreshAttributes(open) }, refreshTimeout)
		default: // Its FORGET spares the other client further recalls.
			fs.device.Prune([]uint64{changed.id})
		}
	}
}

// RefreshAll implements client.Refresher. A later call ends an earlier one.
func (fs *fileSystem) RefreshAll() {
	pass := fs.nodes.refreshes.passCount.Add(1)
	for _, directory := range fs.nodes.listNodes(func(n *node) bool { return n.watcher != nil }) {
		fs.repairDentry(directory, func() {})
	}
	for _, file := range fs.nodes.listNodes(func(n *node) bool { return !n.isDirectory && len(n.handles) > 0 }) {
		if time.Sleep(refreshInterval); fs.nodes.refreshes.passCount.Load() != pass {
			return
		}
		if _, open := fs.nodes.findOpenFile(file.reference.ID); open != nil {
			fs.refreshAttributes(open)
		}
	}
}

// refreshIfResizeMissed follows an open.
func (fs *fileSystem) refreshIfResizeMissed(open *handle) {
	if _, isMissed := fs.nodes.refreshes.missedResizes.LoadAndDelete(open.node.reference.ID); isMissed && !open.node.isDirectory {
		go fs.refreshAttributes(open) // CREATE may hold the lock of the root
	}
}

func (fs *fileSystem) forgetMissedResizes() {
	for file, value := range fs.nodes.refreshes.missedResizes.Range {
		if missedAt, _ := value.(time.Time); time.Since(missedAt) > missedResizeTime {
			fs.nodes.refreshes.missedResizes.CompareAndDelete(file, value)
		}
	}
}

// refreshAttributes gives the kernel an open file's current attributes.
func (fs *fileSystem) refreshAttributes(open *handle) {
	fs.refreshNode(&refreshSource{open.node, open.getOpener()}, maxSizeAttemptCount)
}

// confirmSize precedes the reply to a stat. During its own truncation or allocation,
// Linux 7.3 shows its cached size in place of the reply's. One may begin at any
// time, so the cached size must be one that the file has had during this stat.
func (u *upcall) confirmSize(size uint64) {
	u.fs.nodes.mu.Lock()
	isConfirmed := u.node.kernelSize == knownSize{size, true}
	u.fs.nodes.mu.Unlock()
	isWriting := u.node.activeWriteCount.Load() > 0 && !u.node.isAllocating.Load() // with the lock that those need
	if !isConfirmed && !isWriting {
		source := &refreshSource{u.node, getCaller(u.header)}
		waitWithTimeout(func() { u.fs.refreshNode(source, maxConfirmAttemptCount) }, confirmTimeout)
	}
}

// refreshNode looks a file up under a hidden name, since it may have no other that the user can reach.
func (fs *fileSystem) refreshNode(source *refreshSource, maxAttemptCount int) {
	fs.callOnSelf(func(root int, call *ownCall) {
		name := fmt.Sprint(hiddenPrefix, unix.Gettid())
		var status unix.Statx_t
		lookUp := func(source *refreshSource) error {
			call.source.Store(source)
			return unix.Statx(root, name, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
		}
		// The kernel discards a reply that one of its own changes overlaps.
		for attempt := 0; attempt < maxAttemptCount && lookUp(source) == nil; attempt++ {
			if status.Size == call.size.Load() {
				fs.nodes.confirmKernelSize(source.node, status.Size)
				break
			}
			time.Sleep(firstSizeBackoff << attempt)
		}
		_ = lookUp(nil) // ENOENT removes the dentry, which would keep the inode
	})
}

// confirmKernelSize notes that the kernel had size, unless it has been told another since.
func (t *nodeTable) confirmKernelSize(file *node, size uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if file.attributes.Mode != 0 && file.attributes.Size == size && (size == 0 || file.emptyingCount == 0) { // see recordResize
		file.kernelSize = knownSize{size, true}
	}
}

// lookUpHidden answers the lookups of refreshNode, and no other.
func (u *upcall) lookUpHidden(name entryName, out *fuse.EntryOut) (status fuse.Status, isAnswered bool) {
	if !strings.HasPrefix(name.name, hiddenPrefix) {
		return fuse.OK, false
	}
	call := u.getOwnCall()
	if call == nil || call.source.Load() == nil {
		return fuse.ENOENT, true
	}
	source, nodes := call.source.Load(), u.fs.nodes
	reply, status := u.fs.send(&protocol.Request{Op: protocol.OpLookup, Caller: source.user, Target: protocol.Location{Base: source.node.reference}})
	nodes.mu.Lock()
	defer nodes.mu.Unlock()
	if !status.Ok() || nodes.byID[source.node.id] == nil {
		return fuse.ENOENT, true
	}
	entry := reply.GetLastEntry()
	source.node.lookupCount++
	nodes.setAttributesLocked(source.node, &entry.Attributes)
	call.size.Store(entry.Attributes.Size)
	fillEntry(out, source.node, entry)
	return fuse.OK, true
}
