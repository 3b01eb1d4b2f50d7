package pagecache

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel uses a file's cached size and a directory's dentry without an
// upcall, and no notification sets either. A LOOKUP does, so when the server
// reports another client's change, the mount makes a system call on itself.
// See journal/kernel-state-refresh.md.

const (
	// Within a session, RefreshAllFiles paces all but the first unpacedRefreshCount files by refreshInterval:
	// 4,000 clients then add 40,000 calls/s to a restarted server.
	unpacedRefreshCount = 16
	refreshInterval     = 100 * time.Millisecond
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

// refreshSource is a file to refresh, a user who has access to it, and its attributes.
type refreshSource struct {
	node            *inode.Node
	user            protocol.Credentials
	observed        isize.Observation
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
	attempt    isize.Attempt
}

// hiddenCall is the state of a system call of the mount on a hidden name, or on a program's descriptor.
type hiddenCall struct {
	// source is the file that the next lookup of the hidden name finds.
	source atomic.Pointer[refreshSource]
	answer atomic.Pointer[hiddenAnswer]

	syncedFile atomic.Pointer[inode.Node] // see syncHiddenName
}

// findHiddenCall returns nil unless the mount itself makes u, with a hiddenCall.
func (m *Manager) findHiddenCall(u *upcall.Request) *hiddenCall {
	return selfcall.FindState[hiddenCall](m.ownCalls, u.Header.Pid)
}

// RefreshFile gives the kernel the size of a file that another client has changed. For a directory, it returns the node instead.
func (m *Manager) RefreshFile(file protocol.FileID) (directory *inode.Node) {
	_, hasEarlierResize := m.missedResizes.Swap(file, time.Now()) // first, so that an open sees this or is seen
	switch changed, open := m.nodes.FindOpenFile(file); {
	case changed == nil:
	case changed.IsDirectory:
		return changed
	case open != nil:
		if hasEarlierResize { // whose call has returned, so opens must wait until this refresh has ended
			defer m.missedResizes.Delete(file)
		} else {
			m.missedResizes.Delete(file)
		}
		getFile(changed).recallCount.Add(1)
		m.refreshRecalledFile(changed)
	}
	return nil
}

// RefreshAllFiles calls refreshDirectories, and then refreshes every open file. A later call ends an earlier one.
func (m *Manager) RefreshAllFiles(refreshDirectories func()) {
	pass, session := m.passCount.Add(1), m.client.GetSession()
	isPaced := session == m.refreshedSession.Load()
	refreshDirectories()
	for index, file := range m.nodes.ListNodes(func(n *inode.Node) bool { return !n.IsDirectory && len(n.Handles) > 0 }) {
		if isPaced && index >= unpacedRefreshCount {
			time.Sleep(refreshInterval)
		}
		if m.passCount.Load() != pass {
			return
		}
		m.refreshIfOpen(file)
	}
	m.refreshedSession.Store(session)
}

// findMissedResize returns the entry of missedResizes for file, or nil. The caller must have added its handle.
func (m *Manager) findMissedResize(file *inode.Node) any {
	missedAt, _ := m.missedResizes.Load(file.Reference.ID)
	return missedAt
}

// ForgetMissedResizes expires missedResizes. It must be called once a second.
func (m *Manager) ForgetMissedResizes() {
	for file, value := range m.missedResizes.Range {
		if missedAt, _ := value.(time.Time); time.Since(missedAt) > missedResizeTime {
			m.missedResizes.CompareAndDelete(file, value)
		}
	}
}

func (m *Manager) refreshIfOpen(file *inode.Node) {
	if current, open := m.nodes.FindOpenFile(file.Reference.ID); open != nil {
		m.refreshOpenFile(current)
	}
}

// refreshOpenFile gives the kernel an open file's current size. It does not wait for
// this mount's own change of that file, which may itself be waiting for the other
// client, but refreshes once more afterwards.
func (m *Manager) refreshOpenFile(file *inode.Node) {
	getSize(file).WaitForReset()
	start := time.Now()
	isResizing := func() bool { return getSize(file).IsTruncating.Load() || getFile(file).isAllocating.Load() }
	mayBeUndone := isResizing() || getFile(file).activeWriteCount.Load() > 0 || getSize(file).HasRecentReset()
	status := fuse.OK
	if isApplied := m.applyRecalledSize(file); !isApplied {
		for opener := range m.nodes.ListOpeners(file) {
			status = m.confirmSizeUntil(file, protocol.Credentials{UID: opener.Uid, GID: opener.Gid}, isize.Observation{}, true, func() bool {
				return isResizing() || time.Since(start) > selfcall.RefreshTimeout
			})
			if status != fuse.EACCES { // the server has removed that user, but perhaps not the others
				break
			}
		}
	}
	if mayBeUndone || status == fuse.EAGAIN || status == statusOwnCallTimeout || status == fuse.Status(unix.ETIMEDOUT) {
		m.scheduleRefresh(file)
	}
}

// scheduleRefresh refreshes file after ReplyApplyTime.
func (m *Manager) scheduleRefresh(file *inode.Node) {
	m.scheduleRefreshAfter(file, isize.ReplyApplyTime)
}

// scheduleRefreshAfter refreshes file after delay. A file has at most one such timer.
func (m *Manager) scheduleRefreshAfter(file *inode.Node, delay time.Duration) {
	wasScheduled := getFile(file).isRefreshScheduled.Swap(true)
	if !wasScheduled {
		time.AfterFunc(delay, func() {
			getFile(file).isRefreshScheduled.Store(false)
			m.refreshIfOpen(file)
		})
	}
}

// replaceKernelSize sets i_size to any value, or returns EAGAIN if the kernel discards it.
// The timeout ends the wait for a locked page, or for the root's lock if the kernel has evicted the hidden directory.
func (m *Manager) replaceKernelSize(source *refreshSource) fuse.Status {
	getFile(source.node).replacement.Store(source)
	defer getFile(source.node).replacement.CompareAndSwap(source, nil)
	defer source.isAbandoned.Store(true)
	result := make(chan fuse.Status, 1)
	go func() {
		status, hasPath := statusNoOwnCall, false
		call := new(hiddenCall)
		m.ownCalls.RunAtRoot(call, func(root int) { status, hasPath = m.statHiddenName(root, call, source), true })
		if !hasPath && source.isSizeOnly { // any other confirmation has a reply that carries the size
			status = m.statDetachedFile(source)
		}
		result <- status
	}()
	for start := time.Now(); time.Since(start) < selfcall.RefreshTimeout; {
		select {
		case status := <-result:
			return status
		case <-time.After(blockedRefreshPollInterval):
		}
		if m.confirmBlockedRefresh(source) {
			return fuse.OK
		}
	}
	return statusOwnCallTimeout
}

// statHiddenName looks a file up under a hidden name, since it may have no other that the user can reach.
func (m *Manager) statHiddenName(root int, call *hiddenCall, source *refreshSource) fuse.Status {
	name := getHiddenName()
	status, isAnswered := m.applySource(call, source, func(cached *unix.Statx_t) error {
		return unix.Statx(root, name, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, cached)
	})
	if isAnswered {
		removeHiddenName(root, name)
	}
	return status
}

// applySource runs stat, whose request answerFromSource answers, and which returns the kernel's attributes after that.
func (m *Manager) applySource(call *hiddenCall, source *refreshSource, stat func(cached *unix.Statx_t) error) (_ fuse.Status, isAnswered bool) {
	var cached unix.Statx_t
	call.source.Store(source)
	source.activeLookup.Store(&hiddenLookup{call, caller.NewThread(uint32(unix.Gettid()))})
	err := stat(&cached)
	source.activeLookup.Store(nil)
	answer := call.answer.Load() // nil after a success if stat has reached another node of the file
	if err != nil && m.nodes.Get(source.node.ID) == nil || err == nil && answer == nil {
		return statusNoOwnCall, false
	} else if err != nil {
		return fuse.EAGAIN, false
	}
	source.cachedLinkCount.Store(cached.Nlink)
	isConfirmed := cached.Size == answer.attributes.Size && !source.isAbandoned.Load() &&
		getSize(source.node).RecordConfirmation(&answer.attributes, answer.attempt, true)
	call.source.Store(nil)
	if !isConfirmed {
		return fuse.EAGAIN, true
	}
	return fuse.OK, true
}

// LookUpHidden answers the lookups of statHiddenName and syncHiddenName, and no other.
func (m *Manager) LookUpHidden(u *upcall.Request, name inode.EntryName, out *fuse.EntryOut) (status fuse.Status, isAnswered bool) {
	if !strings.HasPrefix(name.Name, hiddenPrefix) {
		return fuse.OK, false
	}
	call := m.findHiddenCall(u)
	if call != nil && name.Name == hiddenPrefix {
		m.nodes.RegisterHiddenDirectory(out)
		return fuse.OK, true
	}
	if call != nil && call.syncedFile.Load() != nil {
		return m.lookUpSyncedFile(call.syncedFile.Load(), out), true
	}
	if call == nil || call.source.Load() == nil {
		return fuse.ENOENT, true
	}
	return m.answerFromSource(call, func(file *inode.Node, entry *protocol.Entry) {
		file.LookupCount++
		inode.FillEntry(out, file, entry)
	}), true
}

// answerFromSource calls fillLocked, with the node table's lock held, unless the attributes of call.source are outdated.
func (m *Manager) answerFromSource(call *hiddenCall, fillLocked func(*inode.Node, *protocol.Entry)) fuse.Status {
	source, nodes := call.source.Load(), m.nodes
	file, mayRaise := source.node, false
	defer func() {
		if mayRaise { // the write will raise i_size by itself, without zeroing a page
			m.device.InvalidateAttributes(file.ID)
		}
	}()
	nodes.Lock()
	defer nodes.Unlock()
	if nodes.GetLocked(file.ID) == nil || source.isAbandoned.Load() || getSize(file).IsOutdatedLocked(source.observed) {
		return fuse.ENOENT
	}
	entry := &protocol.Entry{Node: file.Reference, Attributes: *source.observed.Attributes}
	entry.Attributes.Size = getSize(file).GetLimitLocked(source.observed)
	mayRaise = getFile(file).pages != nil && entry.Attributes.Size > source.observed.Attributes.Size
	nodes.SetAttributesLocked(file, &entry.Attributes, nodes.GetClock())
	call.answer.Store(&hiddenAnswer{entry.Attributes, getSize(file).BeginAttemptLocked()})
	fillLocked(file, entry)
	return fuse.OK
}

// RefreshLinkCount gives the kernel the attributes of file until its link count is above one, or the file has no name.
func (m *Manager) RefreshLinkCount(file *inode.Node, user protocol.Credentials) {
	getFile(file).confirmMu.Lock() // the lookup sets the size too
	defer getFile(file).confirmMu.Unlock()
	for start := time.Now(); time.Since(start) < selfcall.RefreshTimeout; {
		source, clock := &refreshSource{needsLinkCount: true, node: file, user: user}, getSize(file).BeginObservation()
		entry, status := m.fetchEntry(file, source.user)
		if !status.Ok() || entry.Attributes.LinkCount == 0 {
			return
		}
		source.observed = isize.Observation{Attributes: &entry.Attributes, Clock: clock}
		if status = m.replaceKernelSize(source); status == statusNoOwnCall || source.cachedLinkCount.Load() > 1 || m.nodes.Get(file.ID) == nil {
			return
		}
	}
}
