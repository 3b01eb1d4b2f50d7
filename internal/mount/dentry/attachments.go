package dentry

import (
	"crypto/rand"
	"errors"
	"maps"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/selfcall"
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

// formerName is a name that a directory has lost. A walk may have found its dentry before that.
type formerName struct {
	directory *inode.Node
	lostAt    time.Time
}

// RecordFormerNameLocked implements inode.NameObserver.
func (t *Tracker) RecordFormerNameLocked(moved *inode.Node, name inode.EntryName) {
	if !moved.IsDirectory || name.Parent == nil {
		return
	}
	if t.formerNames == nil {
		t.formerNames = map[inode.EntryName]formerName{}
	}
	t.formerNames[name] = formerName{moved, time.Now()}
}

// IsContestedLocked implements inode.NameObserver.
func (t *Tracker) IsContestedLocked(name inode.EntryName) bool {
	return t.isAttachedLocked(t.formerNames[name].directory) || t.earlierWalks[name] != nil
}

func (t *Tracker) isAttachedLocked(n *inode.Node) bool {
	_, isAttached := t.isMountpoint[n]
	return isAttached
}

// RecordMountHint schedules scans if the caller's system call can be, or prepare, a mount.
func (u *Upcall) RecordMountHint() {
	call := u.GetSystemCall()
	if (call.Kind == caller.KindUnknown || call.Kind == caller.KindOpenHow || call.Kind == caller.KindOpen && call.GetFlags()&unix.O_PATH != 0) &&
		!u.IsOwnCall() {
		u.tracker.dueScanCount.Store(scansAfterHint)
	}
}

// ScanAttachments brings the table up to date, and returns the attached nodes.
func (t *Tracker) ScanAttachments() map[*inode.Node]bool {
	earlierScanCount := t.startedScanCount.Load()
	t.scanMu.Lock()
	defer t.scanMu.Unlock()
	if t.startedScanCount.Load() != earlierScanCount { // the lookups that one outage fails share a scan
		t.nodes.Lock()
		defer t.nodes.Unlock()
		return t.isMountpoint
	}
	t.startedScanCount.Add(1)
	attachments, err := mounttable.ListAllAttachments(t.device.GetNumber())
	if err != nil {
		t.logger.Warn("cannot list the mounts below the volume", "error", err)
	}
	t.nodes.Lock()
	defer t.nodes.Unlock()
	isMountpoint, coveredFiles, isComplete := map[*inode.Node]bool{}, map[inode.EntryName]*inode.Node{}, err == nil
	for _, attachment := range attachments {
		chain, isFound := t.resolveLocked(attachment.Path)
		isComplete = isComplete && (isFound || !attachment.IsMountpoint)
		for index, attached := range chain {
			isMountpoint[attached] = isMountpoint[attached] || isFound && attachment.IsMountpoint && index == len(chain)-1
		}
		if last := len(chain) - 1; isFound && attachment.IsMountpoint && last >= 0 && !chain[last].IsDirectory {
			parent := t.nodes.GetLocked(fusedev.RootID)
			if last > 0 {
				parent = chain[last-1]
			}
			coveredFiles[inode.EntryName{Parent: parent, Name: path.Base(attachment.Path)}] = chain[last]
		}
	}
	for attached, wasMountpoint := range t.isMountpoint {
		if !isComplete && t.nodes.GetLocked(attached.ID) == attached { // a dentry has moved during the scan
			isMountpoint[attached] = isMountpoint[attached] || wasMountpoint
		}
	}
	for name, covered := range t.coveredFiles {
		if !isComplete && isMountpoint[covered] {
			coveredFiles[name] = covered
		}
	}
	t.isMountpoint, t.coveredFiles = isMountpoint, coveredFiles
	return isMountpoint
}

// resolveLocked returns the nodes of a path's components, as far as they are known.
func (t *Tracker) resolveLocked(location string) (chain []*inode.Node, isFound bool) {
	current := t.nodes.GetLocked(fusedev.RootID)
	for component := range strings.FieldsFuncSeq(location, func(r rune) bool { return r == '/' }) {
		if current, _ = t.findDentryLocked(inode.EntryName{Parent: current, Name: component}); current == nil {
			return chain, false
		}
		chain = append(chain, current)
	}
	return chain, true
}

// findDentryLocked returns the node that the kernel has under name, or had there a moment ago.
func (t *Tracker) findDentryLocked(name inode.EntryName) (known *inode.Node, isFormer bool) {
	if known = t.nodes.FindNameLocked(name); known != nil {
		return known, false
	}
	if known = t.coveredFiles[name]; known != nil && t.nodes.GetLocked(known.ID) == known {
		return known, false
	}
	if known = t.formerNames[name].directory; known != nil && t.nodes.GetLocked(known.ID) == known {
		return known, true
	}
	return nil, false
}

// isThreadsMountpoint reports whether a mount covers a node in the mount namespace of ThreadID.
func (t *Tracker) isThreadsMountpoint(threadID uint32, covered *inode.Node) (bool, error) {
	mounts, err := mounttable.ReadThread(int(threadID))
	attachments := mounts.ListAttachments(t.device.GetNumber())
	t.nodes.Lock()
	defer t.nodes.Unlock()
	for _, attachment := range attachments {
		if chain, isFound := t.resolveLocked(attachment.Path); attachment.IsMountpoint && isFound && len(chain) > 0 && chain[len(chain)-1] == covered {
			return true, nil
		}
	}
	return false, err
}

// IsCovered is isThreadsMountpoint for a file that may have no node. It is false after an error.
func (t *Tracker) IsCovered(threadID uint32, file protocol.FileID) bool {
	known, _ := t.nodes.FindOpenFile(file)
	if known == nil {
		return false
	}
	isCovered, _ := t.isThreadsMountpoint(threadID, known)
	return isCovered
}

// WatchAttachments expires the former names, and watches the attached directories if a scan is due. It must be called
// once a second. A watched directory's dentry moves before
// another client's rename returns, so that no lookup finds it under the old name.
func (t *Tracker) WatchAttachments() {
	t.nodes.Lock()
	maps.DeleteFunc(t.formerNames, func(_ inode.EntryName, former formerName) bool {
		return t.nodes.GetLocked(former.directory.ID) == nil || time.Since(former.lostAt) > formerNameTime
	})
	t.expireEarlierWalksLocked()
	maps.DeleteFunc(t.hintedFiles, func(_ protocol.FileID, hintedAt time.Time) bool {
		return time.Since(hintedAt) > (scansAfterHint+1)*time.Second
	})
	t.nodes.Unlock()
	dueScanCount := t.dueScanCount.Load()
	if dueScanCount == 0 {
		return
	}
	attachedNodes, root := t.ScanAttachments(), &protocol.Credentials{}
	t.dueScanCount.CompareAndSwap(dueScanCount, dueScanCount-1)
	for attached := range attachedNodes {
		t.nodes.Lock()
		isAdded := attached.IsDirectory && attached.Watcher == nil
		if isAdded {
			attached.Watcher = root
		}
		t.nodes.Unlock()
		if isAdded {
			t.holdDirectory(attached, root)
		}
	}
}

func (t *Tracker) getWatcher(directory *inode.Node) *protocol.Credentials {
	t.nodes.Lock()
	defer t.nodes.Unlock()
	return directory.Watcher
}

// vacateName moves the mounts at and below a directory that the server no longer has
// under name. It returns false if the directory was removed, which ends its own mounts.
//
// mustMove means that the caller's result depends on the move. Otherwise a lost race leaves the
// dentry to the next lookup, since the move back from a temporary name can fail: see RegisterDirectory.
func (t *Tracker) vacateName(directory *inode.Node, name inode.EntryName, user *protocol.Credentials, mustMove, isOwnCall bool) (exists bool) {
	if location, isStale := t.locateDirectory(directory, user); isStale && location == "" {
		for child, childName := range t.listAttachedSubdirectories(directory) {
			t.vacateName(child, childName, user, true, isOwnCall)
		}
		return false
	}
	isVacant := func() bool {
		t.nodes.Lock()
		defer t.nodes.Unlock()
		return t.nodes.FindNameLocked(name) != directory
	}
	// The table shows a move at the reply to its LOOKUP, before the kernel makes it, or fails to.
	// Only the return of the mount's own lookup proves the move.
	needsTemporaryName := func() bool {
		if isOwnCall {
			return mustMove && !isVacant()
		}
		for attempt := range maxMoveAttemptCount {
			location, _ := t.locateDirectory(directory, user)
			switch err := t.lookUpAs(user, location); {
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
			t.vacateMu.Lock()
			defer t.vacateMu.Unlock()
		}
		if time.Since(start) > selfcall.RefreshTimeout {
			return
		}
		t.repairAttached(directory, user)
		if needsTemporaryName() && !strings.HasPrefix(name.Name, temporaryPrefix) {
			t.moveToTemporaryName(directory, "", &protocol.Credentials{})
		}
	}, selfcall.RefreshTimeout)
	return true
}

// repairAttached is repairDentry, unless that is running: its own lookups can lead here.
func (t *Tracker) repairAttached(directory *inode.Node, user *protocol.Credentials) {
	_, isRunning := t.repairs.LoadOrStore(directory, nil)
	if isRunning {
		return
	}
	defer t.repairs.Delete(directory)
	if t.getWatcher(directory) == nil {
		t.setWatcher(directory, user)
	}
	t.repairDentry(directory, func() {})
}

func (t *Tracker) listAttachedSubdirectories(parent *inode.Node) map[*inode.Node]inode.EntryName {
	t.nodes.Lock()
	defer t.nodes.Unlock()
	names := map[*inode.Node]inode.EntryName{}
	for attached := range t.isMountpoint {
		if attached.IsDirectory && attached.Name.Parent == parent && !attached.IsAncestorLocked(parent) {
			names[attached] = attached.Name
		}
	}
	return names
}

// moveToTemporaryName moves a dentry into the directory at parentLocation, which for the
// root needs no permission. The next lookup of the real path moves the dentry there.
func (t *Tracker) moveToTemporaryName(directory *inode.Node, parentLocation string, user *protocol.Credentials) (hasMoved bool) {
	name := temporaryPrefix + rand.Text()
	t.temporaryNames.Store(name, directory)
	defer t.temporaryNames.Delete(name)
	var hasSucceeded atomic.Bool
	monotime.WaitWithTimeout(func() {
		// ESTALE: the table has the new name, but the kernel did not get the locks for the move.
		for attempt := range maxMoveAttemptCount {
			if err := t.lookUpAs(user, path.Join(parentLocation, name)); !errors.Is(err, unix.ESTALE) {
				hasSucceeded.Store(err == nil)
				return
			}
			time.Sleep(firstMoveBackoff << attempt)
		}
	}, selfcall.RefreshTimeout)
	return hasSucceeded.Load()
}

// LookUpTemporary answers the lookup of moveToTemporaryName, and no other.
func (u *Upcall) LookUpTemporary(name inode.EntryName, out *fuse.EntryOut) (isAnswered bool) {
	if !strings.HasPrefix(name.Name, temporaryPrefix) || !u.IsOwnCall() {
		return false
	}
	t := u.tracker
	value, _ := t.temporaryNames.Load(name.Name)
	directory, _ := value.(*inode.Node)
	if directory == nil {
		return false
	}
	isAnswered = t.nodes.RepeatEntry(directory, out)
	if isAnswered {
		t.nodes.Lock()
		defer t.nodes.Unlock()
		t.nodes.MarkMovePendingLocked(directory)
		t.nodes.SetNameLocked(directory, name)
	}
	return isAnswered
}
