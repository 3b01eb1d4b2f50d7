package fusefs

import (
	"crypto/rand"
	"errors"
	"maps"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A node is attached if it is a mountpoint or the root of a bind mount, in any
// mount namespace, or an ancestor of one. FUSE announces no mount, so this file
// finds them in /proc, and keeps their dentries where the server has their directories.

const (
	// formerNameTime outlasts the interval between a walk's finding a dentry and the reply to its LOOKUP.
	formerNameTime = time.Minute
	// scansAfterHint covers a mount that follows the lookup of its target by a second.
	scansAfterHint = 2
)

// temporaryPrefix starts the name of an attached directory whose new path cannot be looked up yet.
var temporaryPrefix = ".moved-" + rand.Text()

// attachmentTable is what the mount knows of attached nodes. Its zero value is empty.
type attachmentTable struct {
	scanMu           sync.Mutex // orders the scans; taken before nodeTable.mu
	startedScanCount atomic.Uint64
	followMu         sync.Mutex   // see followMove; taken first
	vacateMu         sync.Mutex   // see vacateName; no own call takes it
	dueScanCount     atomic.Int32 // runs of watchAttachments that still scan
	temporaryNames   sync.Map     // *node by name, during moveToTemporaryName
	repairs          sync.Map     // has the *node of each running repairAttached
	reattachments    sync.Map     // by the *node of each running reattachWatch: whether it must start again

	walkEpoch atomic.Uint64 // of the latest earlierWalks

	// nodeTable.mu guards the rest.
	isMountpoint map[*node]bool // has every attached node
	formerNames  map[entryName]formerName
	earlierWalks map[entryName][]*earlierWalks
	hintedFiles  map[protocol.FileID]time.Time // when a lookup may have prepared a mount on each
	coveredFiles map[entryName]*node           // the mountpoints that are not directories, by their dentries' names
}

// formerName is a name that a directory has lost. A walk may have found its dentry before that.
type formerName struct {
	directory *node
	lostAt    time.Time
}

func (t *nodeTable) recordFormerNameLocked(moved *node, name entryName) {
	if !moved.isDirectory || name.parent == nil {
		return
	}
	if t.attachments.formerNames == nil {
		t.attachments.formerNames = map[entryName]formerName{}
	}
	t.attachments.formerNames[name] = formerName{moved, time.Now()}
}

func (t *nodeTable) isAttachedLocked(n *node) bool {
	_, isAttached := t.attachments.isMountpoint[n]
	return isAttached
}

// recordMountHint schedules scans if the caller's system call can be, or prepare, a mount.
func (u *upcall) recordMountHint() {
	call := u.getSystemCall()
	if (call.Kind == caller.KindUnknown || call.Kind == caller.KindOpenHow || call.Kind == caller.KindOpen && call.GetFlags()&unix.O_PATH != 0) &&
		u.getOwnCall() == nil && !u.getState().plan.isParentWalk {
		u.fs.nodes.attachments.dueScanCount.Store(scansAfterHint)
	}
}

// scanAttachments brings the table up to date, and returns the attached nodes.
func (fs *fileSystem) scanAttachments() map[*node]bool {
	t := fs.nodes
	earlierScanCount := t.attachments.startedScanCount.Load()
	t.attachments.scanMu.Lock()
	defer t.attachments.scanMu.Unlock()
	if t.attachments.startedScanCount.Load() != earlierScanCount { // the lookups that one outage fails share a scan
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.attachments.isMountpoint
	}
	t.attachments.startedScanCount.Add(1)
	attachments, err := mounttable.ListAllAttachments(fs.device.GetNumber())
	if err != nil {
		fs.logger.Warn("cannot list the mounts below the volume", "error", err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	isMountpoint, coveredFiles, isComplete := map[*node]bool{}, map[entryName]*node{}, err == nil
	for _, attachment := range attachments {
		chain, isFound := t.resolveLocked(attachment.Path)
		isComplete = isComplete && (isFound || !attachment.IsMountpoint)
		for index, attached := range chain {
			isMountpoint[attached] = isMountpoint[attached] || isFound && attachment.IsMountpoint && index == len(chain)-1
		}
		if last := len(chain) - 1; isFound && attachment.IsMountpoint && last >= 0 && !chain[last].isDirectory {
			parent := t.byID[fusedev.RootID]
			if last > 0 {
				parent = chain[last-1]
			}
			coveredFiles[entryName{parent, path.Base(attachment.Path)}] = chain[last]
		}
	}
	for attached, wasMountpoint := range t.attachments.isMountpoint {
		if !isComplete && t.byID[attached.id] == attached { // a dentry has moved during the scan
			isMountpoint[attached] = isMountpoint[attached] || wasMountpoint
		}
	}
	for name, covered := range t.attachments.coveredFiles {
		if !isComplete && isMountpoint[covered] {
			coveredFiles[name] = covered
		}
	}
	t.attachments.isMountpoint, t.attachments.coveredFiles = isMountpoint, coveredFiles
	return isMountpoint
}

// resolveLocked returns the nodes of a path's components, as far as they are known.
func (t *nodeTable) resolveLocked(location string) (chain []*node, isFound bool) {
	current := t.byID[fusedev.RootID]
	for component := range strings.FieldsFuncSeq(location, func(r rune) bool { return r == '/' }) {
		if current, _ = t.findDentryLocked(entryName{current, component}); current == nil {
			return chain, false
		}
		chain = append(chain, current)
	}
	return chain, true
}

// findDentryLocked returns the node that the kernel has under name, or had there a moment ago.
func (t *nodeTable) findDentryLocked(name entryName) (known *node, isFormer bool) {
	if known = t.byName[name]; known != nil {
		return known, false
	}
	if known = t.attachments.coveredFiles[name]; known != nil && t.byID[known.id] == known {
		return known, false
	}
	if known = t.attachments.formerNames[name].directory; known != nil && t.byID[known.id] == known {
		return known, true
	}
	return nil, false
}

// isCallersMountpoint reports whether a mount covers a node in the caller's namespace.
func (u *upcall) isCallersMountpoint(covered *node) (bool, error) {
	mounts, err := mounttable.ReadThread(int(u.header.Pid))
	attachments, t := mounts.ListAttachments(u.fs.device.GetNumber()), u.fs.nodes
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, attachment := range attachments {
		if chain, isFound := t.resolveLocked(attachment.Path); attachment.IsMountpoint && isFound && len(chain) > 0 && chain[len(chain)-1] == covered {
			return true, nil
		}
	}
	return false, err
}

// isCoveredForCaller is isCallersMountpoint for a file that may have no node. It is false after an error.
func (u *upcall) isCoveredForCaller(file protocol.FileID) bool {
	known, _ := u.fs.nodes.findOpenFile(file)
	if known == nil {
		return false
	}
	isCovered, _ := u.isCallersMountpoint(known)
	return isCovered
}

// watchAttachments runs once a second. A watched directory's dentry moves before
// another client's rename returns, so that no lookup finds it under the old name.
func (fs *fileSystem) watchAttachments() {
	t := fs.nodes
	t.mu.Lock()
	maps.DeleteFunc(t.attachments.formerNames, func(_ entryName, former formerName) bool {
		return t.byID[former.directory.id] == nil || time.Since(former.lostAt) > formerNameTime
	})
	t.expireEarlierWalksLocked()
	maps.DeleteFunc(t.attachments.hintedFiles, func(_ protocol.FileID, hintedAt time.Time) bool {
		return time.Since(hintedAt) > (scansAfterHint+1)*time.Second
	})
	t.mu.Unlock()
	dueScanCount := t.attachments.dueScanCount.Load()
	if dueScanCount == 0 {
		return
	}
	attachedNodes, root := fs.scanAttachments(), &protocol.Credentials{}
	t.attachments.dueScanCount.CompareAndSwap(dueScanCount, dueScanCount-1)
	for attached := range attachedNodes {
		t.mu.Lock()
		isAdded := attached.isDirectory && attached.watcher == nil
		if isAdded {
			attached.watcher = root
		}
		t.mu.Unlock()
		if isAdded {
			fs.holdDirectory(attached, root)
		}
	}
}

func (t *nodeTable) getWatcher(directory *node) *protocol.Credentials {
	t.mu.Lock()
	defer t.mu.Unlock()
	return directory.watcher
}

// vacateName moves the mounts at and below a directory that the server no longer has
// under name. It returns false if the directory was removed, which ends its own mounts.
//
// mustMove means that the caller's result depends on the move. Otherwise a lost race leaves the
// dentry to the next lookup, since the move back from a temporary name can fail: see registerDirectory.
func (fs *fileSystem) vacateName(directory *node, name entryName, user *protocol.Credentials, mustMove, isOwnCall bool) (exists bool) {
	t := fs.nodes
	if location, isStale := fs.locateDirectory(directory, user); isStale && location == "" {
		for child, childName := range t.listAttachedSubdirectories(directory) {
			fs.vacateName(child, childName, user, true, isOwnCall)
		}
		return false
	}
	isVacant := func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.byName[name] != directory
	}
	// The table shows a move at the reply to its LOOKUP, before the kernel makes it, or fails to.
	// Only the return of the mount's own lookup proves the move.
	needsTemporaryName := func() bool {
		if isOwnCall {
			return mustMove && !isVacant()
		}
		for attempt := range maxMoveAttemptCount {
			location, _ := fs.locateDirectory(directory, user)
			switch err := fs.lookUpAs(user, location); {
			case err != nil && !errors.Is(err, unix.EXDEV) && !isMoveRace(err): // EXDEV: it is a mountpoint
				return !isVacant()
			case !mustMove, !isMoveRace(err) && isVacant():
				return false
			case location == "":
				return true
			}
			time.Sleep(firstMoveBackoff << attempt)
		}
		return true
	}
	// The caller may hold a lock that the move needs.
	start := time.Now()
	monotime.WaitWithTimeout(func() {
		if !isOwnCall { // concurrent walks through the old name would undo each other's moves
			t.attachments.vacateMu.Lock()
			defer t.attachments.vacateMu.Unlock()
		}
		if time.Since(start) > refreshTimeout {
			return
		}
		fs.repairAttached(directory, user)
		if needsTemporaryName() && !strings.HasPrefix(name.name, temporaryPrefix) {
			fs.moveToTemporaryName(directory, "", &protocol.Credentials{})
		}
	}, refreshTimeout)
	return true
}

// repairAttached is repairDentry, unless that is running: its own lookups can lead here.
func (fs *fileSystem) repairAttached(directory *node, user *protocol.Credentials) {
	_, isRunning := fs.nodes.attachments.repairs.LoadOrStore(directory, nil)
	if isRunning {
		return
	}
	defer fs.nodes.attachments.repairs.Delete(directory)
	if fs.nodes.getWatcher(directory) == nil {
		fs.nodes.setWatcher(directory, user)
	}
	fs.repairDentry(directory, func() {})
}

func (t *nodeTable) listAttachedSubdirectories(parent *node) map[*node]entryName {
	t.mu.Lock()
	defer t.mu.Unlock()
	names := map[*node]entryName{}
	for attached := range t.attachments.isMountpoint {
		if attached.isDirectory && attached.name.parent == parent && !attached.isAncestorLocked(parent) {
			names[attached] = attached.name
		}
	}
	return names
}

// moveToTemporaryName moves a dentry into the directory at parentLocation, which for the
// root needs no permission. The next lookup of the real path moves the dentry there.
func (fs *fileSystem) moveToTemporaryName(directory *node, parentLocation string, user *protocol.Credentials) (hasMoved bool) {
	name := temporaryPrefix + rand.Text()
	fs.nodes.attachments.temporaryNames.Store(name, directory)
	defer fs.nodes.attachments.temporaryNames.Delete(name)
	var hasSucceeded atomic.Bool
	monotime.WaitWithTimeout(func() {
		// ESTALE: the table has the new name, but the kernel did not get the locks for the move.
		for attempt := range maxMoveAttemptCount {
			if err := fs.lookUpAs(user, path.Join(parentLocation, name)); !errors.Is(err, unix.ESTALE) {
				hasSucceeded.Store(err == nil)
				return
			}
			time.Sleep(firstMoveBackoff << attempt)
		}
	}, refreshTimeout)
	return hasSucceeded.Load()
}

// lookUpTemporary answers the lookup of moveToTemporaryName, and no other.
func (u *upcall) lookUpTemporary(name entryName, out *fuse.EntryOut) (isAnswered bool) {
	if !strings.HasPrefix(name.name, temporaryPrefix) || u.getOwnCall() == nil {
		return false
	}
	t := u.fs.nodes
	value, _ := t.attachments.temporaryNames.Load(name.name)
	directory, _ := value.(*node)
	if directory == nil {
		return false
	}
	isAnswered = t.repeatEntry(directory, out)
	if isAnswered {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.markMovePendingLocked(directory)
		t.setNameLocked(directory, name)
	}
	return isAnswered
}
