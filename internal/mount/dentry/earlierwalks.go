package dentry

import (
	"math"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A LOOKUP does not say which dentry it revalidates. A walk can find an attached directory under
// a name, and reach its handler after another file has that name. A reply with that file would
// detach the directory's mounts. So before the name gets its next dentry, the mount lists every
// thread, and removes those that it observes outside that interval. If one of the rest revalidates
// the name in the same system call, it gets StatusKeepsDentry. The timeouts below only make that
// error rare. See journal/second-walk.md.

const (
	// unrelatedWalkTimeout bounds the wait for threads that are not known to walk on this mount.
	unrelatedWalkTimeout = 100 * time.Millisecond
	// epochDuringLookup is thread.LookupEpoch from MayBeEarlierWalk until EndLookup.
	epochDuringLookup = math.MaxUint64
)

// earlierWalks has the threads that may have found the dentry of directory under a former name.
type earlierWalks struct {
	directory *inode.Node
	epoch     uint64
	listedAt  time.Time
	callIDs   sync.Map // caller.SystemCallID by thread ID
}

// RecordAbsence records that the kernel is told that name does not exist, after which the caller may create it.
func (u *Upcall) RecordAbsence(name inode.EntryName) {
	t := u.tracker
	t.nodes.Lock()
	t.nodes.DisplaceLocked(name)
	wasAttached := t.isAttachedLocked(t.formerNames[name].directory)
	t.nodes.Unlock()
	if wasAttached && u.mayHoldParentLock(name.Name) {
		u.WaitForEarlierWalks(name, protocol.FileID{})
	}
}

// WaitForEarlierWalks waits for the walks that may have found an attached directory under name, before
// a reply lets file have it. file is zero if the caller may create it.
func (u *Upcall) WaitForEarlierWalks(name inode.EntryName, file protocol.FileID) {
	t := u.tracker
	t.nodes.Lock()
	former := t.formerNames[name]
	isListed := slices.ContainsFunc(t.earlierWalks[name], func(walks *earlierWalks) bool { return walks.listedAt.After(former.lostAt) })
	mustWait := t.isAttachedLocked(former.directory) && former.directory.Reference.ID != file && t.nodes.FindNameLocked(name) == nil && !isListed
	t.nodes.Unlock()
	if !mustWait {
		return
	}
	walks := &earlierWalks{directory: former.directory, epoch: t.walkEpoch.Add(1), listedAt: time.Now()}
	threadIDs := caller.ListThreads()
	for _, id := range threadIDs {
		walks.callIDs.Store(id, caller.NewThread(id).GetSystemCallID())
	}
	t.nodes.Lock()
	if t.earlierWalks == nil {
		t.earlierWalks = map[inode.EntryName][]*earlierWalks{}
	}
	t.earlierWalks[name] = append(t.earlierWalks[name], walks)
	t.nodes.Unlock()
	// Reading a stack waits while its process executes a program. The host's other
	// threads must not delay the observation of those that may be walking here.
	var walkerIDs, otherIDs []uint32
	for _, id := range threadIDs {
		if _, mayBeInParent := u.tracker.threads.GetWalkProgress(id, name.Parent); mayBeInParent {
			walkerIDs = append(walkerIDs, id)
		} else {
			otherIDs = append(otherIDs, id)
		}
	}
	var group sync.WaitGroup
	group.Go(func() { u.tracker.observeWalks(walks, walkerIDs, name.Parent) })
	group.Go(func() { u.tracker.observeWalks(walks, otherIDs, name.Parent) })
	monotime.WaitWithTimeout(group.Wait, selfcall.RefreshTimeout)
	if u.SystemCallID == 0 { // there may be callers outside the PID namespace, which /proc does not list
		time.Sleep(time.Until(walks.listedAt.Add(unrelatedWalkTimeout)))
	}
}

// observeWalks removes threads from walks until none is left that has not timed out.
func (t *Tracker) observeWalks(walks *earlierWalks, threadIDs []uint32, parent *inode.Node) {
	for start := time.Now(); len(threadIDs) > 0 && time.Since(start) < selfcall.RefreshTimeout; {
		t.device.DrainReleases() // starts a handler for each queued request
		elapsed := time.Since(start)
		threadIDs = slices.DeleteFunc(threadIDs, func(id uint32) bool {
			observed := caller.NewThread(id)
			callID, _ := walks.callIDs.Load(id)
			lookupEpoch, mayBeInParent := t.threads.GetWalkProgress(id, parent)
			if lookupEpoch >= walks.epoch || callID != observed.GetSystemCallID() || !observed.MayHoldUnvalidatedDentry() {
				walks.callIDs.Delete(id)
				return true
			}
			return !mayBeInParent && elapsed > unrelatedWalkTimeout
		})
		time.Sleep(max(time.Millisecond, elapsed/8))
	}
}

// MayBeEarlierWalk reports whether the caller may have found another dentry than that of start.known.
func (u *Upcall) MayBeEarlierWalk(start LookupStart) bool {
	lookupEpoch := u.Thread.LookupEpoch.Swap(epochDuringLookup)
	return slices.ContainsFunc(start.earlierWalks, func(walks *earlierWalks) bool {
		callID, _ := walks.callIDs.Load(u.Header.Pid)
		return lookupEpoch < walks.epoch && callID == u.SystemCallID
	}) && u.isRevalidation(true)
}

// EndLookup undoes MayBeEarlierWalk, at the end of each LOOKUP.
func (u *Upcall) EndLookup() { u.Thread.LookupEpoch.Store(u.tracker.walkEpoch.Load()) }

// listEarlierWalksLocked returns those of the attached directories that had name before known.
func (t *Tracker) listEarlierWalksLocked(name inode.EntryName, known *inode.Node) []*earlierWalks {
	return slices.DeleteFunc(slices.Clone(t.earlierWalks[name]), func(walks *earlierWalks) bool {
		return walks.directory == known || !t.isAttachedLocked(walks.directory)
	})
}

func (t *Tracker) expireEarlierWalksLocked() {
	for name, list := range t.earlierWalks {
		list = slices.DeleteFunc(list, func(walks *earlierWalks) bool { return time.Since(walks.listedAt) > formerNameTime })
		if t.earlierWalks[name] = list; len(list) == 0 {
			delete(t.earlierWalks, name)
		}
	}
}

// MayExchangeDetachMounts reports whether an exchange of name must be refused. The kernel gives the
// name to its successor without a lookup, so no request tells the earlier walks from the later ones.
func (t *Tracker) MayExchangeDetachMounts(name inode.EntryName) bool {
	if kernel.GetFeatures().KeepsDentryAfterError { // Linux 7.3 also keeps the mounts in this race
		return false
	}
	t.nodes.Lock()
	directory := t.nodes.FindNameLocked(name)
	mayBeAttached := directory != nil && directory.IsDirectory && (t.isAttachedLocked(directory) || t.dueScanCount.Load() > 0)
	t.nodes.Unlock()
	if !mayBeAttached {
		return false
	}
	attachedNodes := t.ScanAttachments()
	t.nodes.Lock()
	defer t.nodes.Unlock()
	for attached, isMountpoint := range attachedNodes {
		if isMountpoint && directory.IsAncestorLocked(attached) {
			return true
		}
	}
	return false
}
