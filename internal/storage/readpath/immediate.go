package readpath

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// TryRead is for event loops, and gives the reply that the locking methods would, except that those read no continuation. See journal/event-loops.md.
//
//   - It completes, or declines without effect. It waits for no disk, log, client or key, and allocates nothing.
//   - The kernel decides each call, with exactly the user's credentials, and with the claimed ones too if those differ.
//   - It locks no name or inode. Its result counts only if their versions were current from before it read them
//     until after it published its holds. So a mutation either outdates the result, or sees those holds.

// MaxImmediateDataSize bounds the data of a reply from TryRead.
const MaxImmediateDataSize = 32 << 10

// Workspace is the memory and kernel objects of one caller of TryRead, for any volume. Each reply uses it until the next call.
type Workspace struct {
	// OnStep, unless it is nil, lets a test change the volume between the steps of TryRead.
	OnStep func(step string)

	mayBlock    bool
	checker     *identity.Checker
	base        tree.File
	directories resolve.PathStorage
	entries     []protocol.Entry
	versions    []keylock.Version
	handle      protocol.Handle
	symlinks    symlinkWalk
	data        []byte
	searchPath  []byte

	joinedEntries []protocol.Entry // see tryReadContinuation

	// The latest refresh in this batch; watch is nil if there was none.
	watch          *treewatch.Watch
	generation     uint64
	isWatchCurrent bool
}

// NewWorkspace takes ownership of checker. With mayBlock, TryRead starts no goroutine, and may wait to close a removed file.
func NewWorkspace(checker *identity.Checker, mayBlock bool) *Workspace {
	return &Workspace{checker: checker, mayBlock: mayBlock, entries: make([]protocol.Entry, 0, len(resolve.PathStorage{})+1)}
}

// Close releases the checker.
func (w *Workspace) Close() { w.checker.Close() }

// BeginBatch follows the arrival of every call until the next BeginBatch. Those share one check for foreign changes.
func (w *Workspace) BeginBatch() { w.watch = nil }

func (w *Workspace) refreshWatch(watch *treewatch.Watch) (generation uint64, isCurrent bool) {
	if w.watch != watch || watch == nil {
		w.watch = watch
		w.generation, w.isWatchCurrent = watch.TryRefresh()
	}
	return w.generation, w.isWatchCurrent
}

func (w *Workspace) getDataBuffer() []byte {
	if w.data == nil {
		w.data = make([]byte, MaxImmediateDataSize)
	}
	return w.data
}

func (w *Workspace) reportStep(step string) {
	if w.OnStep != nil {
		w.OnStep(step)
	}
}

// openPath also gives EAGAIN for a cached path, if any file system is mounted or unmounted meanwhile.
func (w *Workspace) openPath(user *protocol.Credentials, base *tree.File, path string) (int, unix.Errno) {
	fd, errno := w.checker.OpenPath(user, base.FD, path)
	if errno == unix.EAGAIN {
		w.reportStep("path-uncached")
	}
	return fd, errno
}

// IsImmediate reports whether TryRead may complete request.
func IsImmediate(request *protocol.Request) bool {
	if request.Flags&^(protocol.FlagFollow|protocol.FlagDeferrable) != 0 || request.Caller.OwnerCapabilities != 0 {
		return false
	}
	switch request.Op { //nolint:exhaustive // No other is.
	case protocol.OpLookup, protocol.OpAccess, protocol.OpReadLink:
		return true
	case protocol.OpOpen:
		return request.OpenFlags&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) == unix.O_RDONLY
	case protocol.OpRead:
		return request.Mode == 0 || request.Mode == protocol.ReadPart && request.StageID == 0
	}
	return false
}

// TryRead executes an IsImmediate call as user, and fills all of its reply. If it returns false,
// the caller discards the reply, and may pass call.SearchedDirectory on to the locking methods.
func (r *Reader) TryRead(w *Workspace, call *fscall.Call, user *fscall.User) bool {
	if r.View.Gate.MayHaveOverdue() {
		return false
	}
	if user.HasShrunk && call.Request.Handle != nil { // the open must be checked again
		return false
	}
	switch {
	case !r.tryReadSegment(w, call, user):
		return false
	case call.Reply.Status == protocol.StatusSymlink:
		return r.tryReadAfterSymlink(w, call, user)
	}
	r.tryReadContinuation(w, call, user)
	return true
}

// tryReadSegment is TryRead up to the first symlink.
func (r *Reader) tryReadSegment(w *Workspace, call *fscall.Call, user *fscall.User) bool {
	request, flags := call.Request, unix.O_PATH
	if request.Op == protocol.OpRead {
		if call.RequireHandle(readAccess) != nil { // only a handle shows that the file is no device or FIFO
			return false
		}
		flags = getReadFlags(request)
	}
	base := &w.base
	var isOpen bool
	*base, isOpen = r.Tree.TryOpenShared(r.Resolver.GetBaseID(&request.Target), flags)
	switch {
	case !isOpen:
		return false
	case request.Op == protocol.OpRead:
		return w.finishAttempt(base, r.tryReadData(w, call, base))
	case request.Target.Path == "":
		call.Reply.Entries = w.entries[:0]
		return w.finishAttempt(base, r.tryInspect(w, call, user, base, nil))
	}
	return w.finishAttempt(base, r.tryLookUp(w, call, user, base))
}

// outcome is that of an attempt.
type outcome uint8

const (
	completed outcome = iota
	declined
	outdated // declined, since a mutation has overlapped it
)

// finishAttempt closes file, and reports whether the attempt has completed. After an overlapping removal,
// file may have the last reference to its inode, whose release waits for the journal.
func (w *Workspace) finishAttempt(file *tree.File, result outcome) bool {
	switch {
	case result == completed:
		file.CloseLinked()
	case result == outdated && !w.mayBlock:
		go new(*file).Close()
	default:
		file.Close()
	}
	return result == completed
}

// namedPath is a path whose last name is about to be looked up.
type namedPath struct {
	resolve.KnownPath
	nameVersion keylock.Version
	// For a user with dropped IDs, these keep the permissions of the directories equal in both lookups.
	directoryVersions []keylock.Version
}

// isCurrent reports whether the path has led to the same file since nameVersion. A nil path has no names.
func (p *namedPath) isCurrent() bool {
	return p == nil || p.nameVersion.IsCurrent() && p.IsCurrent() &&
		!slices.ContainsFunc(p.directoryVersions, func(directory keylock.Version) bool { return !directory.IsCurrent() })
}

func (r *Reader) tryLookUp(w *Workspace, call *fscall.Call, user *fscall.User, base *tree.File) outcome {
	path, generation, isWatchCurrent := call.Request.Target.Path, uint64(0), true
	if strings.Contains(path, "/") {
		generation, isWatchCurrent = w.refreshWatch(r.Watch)
	}
	known, isKnown := r.Resolver.TryFindKnownPath(base, path, generation, &w.directories, w.entries[:0])
	if !isWatchCurrent || !isKnown {
		return declined
	}
	path = known.GetPathToLast() // a longer one ends there, unless that is a directory which the cache lacks
	p := namedPath{KnownPath: known, nameVersion: r.Keys.GetVersion(lockorder.MakeNameLock(known.Last.Parent, known.Last.Name, keylock.Read).Key)}
	if user.Claimed != nil && !r.maySearchAsClaimed(w, user, &p, path) {
		return declined
	}
	w.reportStep("path-known")
	fd, errno := w.openPath(&user.Granted, base, path)
	if errno == unix.EAGAIN {
		w.checkSearch(call, user, &p)
		return declined
	}
	w.reportStep("path-opened")
	call.Reply.Entries = p.Entries
	if errno != 0 {
		if call.Reply.Errno = errno; errno == unix.ENOENT && p.isCurrent() {
			return completed
		}
		return declined
	}
	file, isIdentified := r.Tree.TryAdoptFile(fd)
	result := outdated // which is safe to assume
	if isIdentified {
		result = r.tryInspect(w, call, user, &file, &p)
	}
	w.finishAttempt(&file, result)
	return min(result, declined)
}

// maySearchAsClaimed precedes the lookup with the granted IDs. A call must pass with both sets, since a group can deny access.
func (r *Reader) maySearchAsClaimed(w *Workspace, user *fscall.User, p *namedPath, path string) bool {
	w.versions = append(w.versions[:0], r.getInodeVersion(p.Base.ID))
	for index := range p.Entries {
		w.versions = append(w.versions, r.getInodeVersion(p.Entries[index].Node.ID))
	}
	p.directoryVersions = w.versions
	fd, errno := w.openPath(user.Claimed, p.Base, path)
	if errno != 0 {
		return errno == unix.ENOENT
	}
	return w.closeAtPath(fd, p)
}

func (r *Reader) getInodeVersion(file protocol.FileID) keylock.Version {
	return r.Keys.GetVersion(lockorder.MakeInodeLock(file, keylock.Read).Key)
}

// isSettled reports whether file has neither deferred writes nor stores that a client has yet to write back.
func (r *Reader) isSettled(file *tree.File) bool {
	return r.View.IsDurable(file.ID) && !r.Coherence.HasPageOwner(file.ID)
}

// tryInspect completes a lookup, access, open or readlink of file, which was found at path, or is the base if that is nil.
func (r *Reader) tryInspect(w *Workspace, call *fscall.Call, user *fscall.User, file *tree.File, path *namedPath) outcome {
	version, reply := r.getInodeVersion(file.ID), &call.Reply
	isUsable := r.isSettled(file) && r.View.TryStat(file) && file.Attributes.LinkCount > 0
	isLink, isLast := file.Attributes.GetType() == unix.S_IFLNK, path == nil || path.IsComplete()
	w.reportStep("type-known")
	switch {
	case !isUsable:
	case isLink && path != nil && (!isLast || call.Request.Flags&protocol.FlagFollow != 0):
		reply.Data, isUsable = r.Tree.TryReadLink(file, w.getDataBuffer())
		call.SetError(fscall.ErrSymlink)
	case !isLast:
		isUsable = false
	case call.Request.Op == protocol.OpReadLink && isLink:
		reply.Data, isUsable = r.Tree.TryReadLink(file, w.getDataBuffer())
	case call.Request.Op == protocol.OpReadLink:
		reply.Errno = unix.EINVAL
	case !r.proveReadAccess(w, call.Request, user, file, path):
		reply.Errno, isUsable = checkTarget(call.Request, user, file)
	}
	var holds protocol.HoldSet
	if path != nil && !file.Attributes.IsDirectory() {
		holds, isUsable = protocol.HoldReference, isUsable && !call.Account.IsFull()
	}
	if call.Request.Op == protocol.OpOpen && reply.Errno == 0 {
		w.handle, reply.Handle = protocol.Handle{Access: unix.R_OK, Opener: user.Granted}, &w.handle
		holds |= fscall.GetReadHolds(unix.R_OK, file.Attributes.IsDirectory())
	}
	w.reportStep("inspected")
	isGranted := isUsable && call.Account.TryGrant(file.ID, holds)
	w.reportStep("granted")
	if !version.IsCurrent() || !path.isCurrent() {
		if isGranted {
			call.Account.UndoGrant(file.ID, holds)
		}
		return outdated
	}
	if !isGranted {
		return declined
	}
	w.reportStep("validated")
	if reply.Entries = append(reply.Entries, fscall.MakeEntry(file.ID, file.Attributes)); holds != 0 {
		reply.Granted, reply.GrantedFile = holds, file.ID
	}
	return completed
}

// proveReadAccess reports whether request needs only read access to a regular file, and the user has opened
// its path for reading. That spares the most common check a switch of the thread's credentials.
func (r *Reader) proveReadAccess(w *Workspace, request *protocol.Request, user *fscall.User, file *tree.File, path *namedPath) bool {
	needsReading := request.Op == protocol.OpOpen && request.OpenFlags&unix.O_DIRECTORY == 0 || request.Op == protocol.OpAccess && request.Mode == unix.R_OK
	if !needsReading || path == nil || file.Attributes.GetType() != unix.S_IFREG {
		return false
	}
	base, isOpen := r.Tree.TryOpenWithoutDevices(path.Base)
	if !isOpen {
		return false
	}
	defer base.Close()
	canOpen := func(credentials *protocol.Credentials) bool {
		fd, isOpen := w.checker.TryOpenForReading(credentials, base.FD, request.Target.Path)
		return isOpen && w.closeAtPath(fd, path)
	}
	return (user.Claimed == nil || canOpen(user.Claimed)) && canOpen(&user.Granted)
}

// closeAtPath closes a descriptor that was opened at path, and reports whether that is current.
func (w *Workspace) closeAtPath(fd int, path *namedPath) bool {
	result := outdated
	if path.isCurrent() {
		result = completed
	}
	return w.finishAttempt(&tree.File{FD: fd}, result)
}

// checkTarget returns the kernel's verdict on an access or open. It leaves every errno except EACCES to the locking methods.
func checkTarget(request *protocol.Request, user *fscall.User, file *tree.File) (_ unix.Errno, isDecided bool) {
	if request.Op == protocol.OpLookup {
		return 0, true
	}
	check := func() error {
		if request.Op == protocol.OpOpen {
			return fscall.CheckOpen(request, file)
		}
		return file.CheckAccess(request.Mode)
	}
	if user.Claimed != nil && identity.RunCheck(user.Claimed, check) != nil {
		return 0, false
	}
	err := identity.RunCheck(&user.Granted, check)
	if errors.Is(err, unix.EACCES) {
		return unix.EACCES, true
	}
	return 0, err == nil
}

func (r *Reader) tryReadData(w *Workspace, call *fscall.Call, file *tree.File) outcome {
	request, version := call.Request, r.getInodeVersion(file.ID)
	isUsable := request.Length <= protocol.MaxDataSize && r.isSettled(file) &&
		file.Stat() == nil && file.Attributes.GetType() == unix.S_IFREG && file.Attributes.LinkCount > 0
	fileSize := file.Attributes.Size
	size := min(request.Length, fileSize-min(fileSize, request.Offset))
	if isUsable = isUsable && size <= MaxImmediateDataSize; isUsable {
		if call.Reply.Data = w.getDataBuffer()[:size]; request.Mode == protocol.ReadPart {
			call.Reply.Count = r.GetDataVersion(file.ID)
		}
		w.reportStep("size-known")
		isUsable = r.Tree.TryReadAt(file, getReadFlags(request), call.Reply.Data, request.Offset)
	}
	switch {
	case !version.IsCurrent():
		return outdated
	case !isUsable:
		return declined
	}
	return completed
}
