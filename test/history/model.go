package history

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"
)

// phases is the sequential specification. A system call is not atomic even on a
// local disk: the kernel resolves a path, and then acts on the file that it
// found, whatever has happened to the name since. So a call is a sequence of
// atomic phases, between which other calls may run.
var phases = map[Call][]func(*transition){
	Open:     {(*transition).resolveOrCreate, (*transition).open},
	Close:    {(*transition).close},
	Read:     {(*transition).read},
	Write:    {(*transition).touch, (*transition).write},
	Append:   {(*transition).touch, (*transition).write},
	Truncate: {(*transition).touch, (*transition).truncate},
	Sync:     {func(*transition) {}},
	Stat:     {(*transition).resolve, (*transition).stat},
	Access:   {(*transition).resolve, (*transition).access},
	List:     {(*transition).openParent, (*transition).list},
	Readlink: {(*transition).readlink},
	Mkdir:    {func(t *transition) { t.create(unix.S_IFDIR | t.Mode) }},
	Symlink:  {func(t *transition) { t.create(unix.S_IFLNK | 0o777) }},
	Link:     {(*transition).resolve, (*transition).link},
	Rename:   {(*transition).rename},
	Unlink:   {(*transition).remove},
	Rmdir:    {(*transition).remove},
	Chmod:    {(*transition).resolve, (*transition).chmod},
	Chown:    {(*transition).resolve, (*transition).chown},

	SeekEnd:     {(*transition).seekEnd},
	Tell:        {(*transition).tell},
	Lock:        {(*transition).lock},
	Unlock:      {(*transition).unlock},
	ReadLetters: {(*transition).readLetters},
	Sendfile:    {(*transition).copyLetter},
	CopyRange:   {(*transition).copyLetter},
	Load:        {(*transition).load},
	Store:       {(*transition).write},
	Install:     {(*transition).install},
	Execute:     {(*transition).resolve, (*transition).execute},
	Exit:        {(*transition).exit},
}

// getPhases omits the phases that cannot matter for record.
func getPhases(record *Record) []func(*transition) {
	all := phases[record.Call]
	switch {
	case record.Path == Descriptor && (record.Call == Stat || record.Call == Chmod || record.Call == Chown):
		return all[1:]
	case record.Errno == unix.ETXTBSY:
		// The call contends for the file until it returns; see failIfBusy.
		return append(slices.Clone(all), func(*transition) {})
	case record.Call == Rename && (record.Errno == unix.ENOTDIR || record.Errno == unix.EISDIR):
		// The client's kernel reports these from two separate lookups.
		return []func(*transition){(*transition).resolve, (*transition).compareRenameTypes}
	case record.Call == Rename && record.Errno == 0 && record.changesParent():
		return append(slices.Clone(all), (*transition).touchParents)
	}
	return all
}

// transition is one phase of one call, applied to a private copy of the state.
// A phase first names every error that applies, and changes the file system
// only if there is none. As in POSIX, the call may report any of them.
type transition struct {
	*Record
	*state
	worker *workerState
	id     fileID // for a file that the call creates

	hasError      bool // some error applies
	matchesErrno  bool // the recorded error applies
	isWrongResult bool // the call returned something that the state rules out
}

// failIf notes that errno applies if condition holds. It reports whether any
// error applies so far.
func (t *transition) failIf(condition bool, errno unix.Errno) bool {
	t.hasError = t.hasError || condition
	t.matchesErrno = t.matchesErrno || condition && errno == t.Errno
	return t.hasError
}

func (t *transition) expectResult(matches bool) {
	t.isWrongResult = t.Errno == 0 && !matches
}

// checkParent requires the permissions in mask on the directory of path. The
// directory that contains the partition permits everything.
func (t *transition) checkParent(path Path, mask uint32) {
	if parentPath, isName := path.getParent(); isName {
		parent := t.getFile(t.entries[parentPath])
		t.failIf(parent == nil, unix.ENOENT)
		t.failIf(parent != nil && !parent.permits(t.User, mask), unix.EACCES)
	}
}

// lookUp returns the file at path, which must exist.
func (t *transition) lookUp(path Path) *file {
	t.checkParent(path, unix.X_OK)
	t.failIf(t.entries[path] == 0, unix.ENOENT)
	return t.getFile(t.entries[path])
}

// getSubject returns the file that the call acts on.
func (t *transition) getSubject() *file {
	if t.Path == Descriptor {
		return t.getFile(t.worker.descriptor)
	}
	return t.getFile(t.worker.resolved)
}

func (t *transition) resolve() {
	if found := t.lookUp(t.Path); !t.hasError {
		t.worker.resolved, t.worker.access = found.id, t.getProgramAccess()
	}
}

func (t *transition) create(mode uint32) {
	t.checkParent(t.Path, unix.W_OK|unix.X_OK)
	if !t.failIf(t.entries[t.Path] != 0, unix.EEXIST) {
		t.addFile(file{id: t.id, mode: mode, owner: t.User, data: t.Data})
		t.setEntry(t.Path, t.id)
	}
}

func (t *transition) resolveOrCreate() {
	if t.Flags&unix.O_CREAT != 0 && (t.Flags&unix.O_EXCL != 0 || t.entries[t.Path] == 0) {
		t.create(unix.S_IFREG | t.Mode)
	}
	t.resolve()
}

func (t *transition) open() {
	subject := t.getSubject()
	if subject.id != t.id { // The creator may open a file of any mode.
		mask := uint32(unix.R_OK)
		if t.Flags&unix.O_RDWR != 0 {
			mask |= unix.W_OK
			t.failIfBusy(func(other workerState) bool { return other.program == subject.id })
			t.failIf(subject.hasType(unix.S_IFDIR), unix.EISDIR)
		}
		t.failIf(subject.hasType(unix.S_IFLNK), unix.ELOOP)
		if t.failIf(!subject.permits(t.User, mask), unix.EACCES) {
			return
		}
		if t.Flags&unix.O_TRUNC != 0 {
			subject.resize(0)
		}
	}
	if t.Errno == 0 {
		t.worker.descriptor, t.worker.isWritable = subject.id, t.Flags&unix.O_RDWR != 0
	}
}

func (t *transition) close() {
	t.unlock()
	t.worker.descriptor, t.worker.isWritable = 0, false
}

func (t *transition) read() {
	if subject := t.getSubject(); !t.failIf(subject.hasType(unix.S_IFDIR), unix.EISDIR) {
		t.expectResult(t.Data == subject.data[:min(len(subject.data), readBlockCount)])
	}
}

// touch is a phase of its own, because the kernel updates the mtime before the size.
func (t *transition) touch() { t.getSubject().modifyTime, t.getSubject().changeTime = 0, 0 }

func (t *transition) write() {
	subject, offset := t.getSubject(), t.Offset
	if t.Call == Append {
		offset = len(subject.data)
	}
	if offset+len(t.Data) > len(subject.data) {
		t.worker.isExtending, t.worker.priorBlockCount = true, len(subject.data)
	}
	t.worker.writeEnd = offset + len(t.Data)
	subject.resize(max(len(subject.data), offset+len(t.Data)))
	subject.data = subject.data[:offset] + t.Data + subject.data[offset+len(t.Data):]
	if t.worker.hasLock {
		t.worker.appendEnd = len(subject.data)
	}
}

func (t *transition) truncate() { t.getSubject().resize(t.Offset) }

func (t *transition) stat() {
	subject := t.getSubject()
	subject.inode = cmp.Or(subject.inode, t.Attributes.Inode)
	subject.modifyTime = cmp.Or(subject.modifyTime, t.Attributes.ModifyTime)
	if t.Path != DirectoryX && t.Path != DirectoryY { // see checkDirectoryTimes
		subject.changeTime = cmp.Or(subject.changeTime, t.Attributes.ChangeTime)
	}
	sharesInode := subject.linkCount > 0 && slices.ContainsFunc(t.files, func(other file) bool {
		return other.id != subject.id && other.linkCount > 0 && other.inode == subject.inode
	})
	expected := subject.getAttributes()
	if expected.ChangeTime == 0 || t.isOnRemovedDirectory() {
		expected.ChangeTime = t.Attributes.ChangeTime
	}
	if t.isOnRemovedDirectory() {
		expected.Mode, expected.Owner = unix.S_IFDIR|t.Attributes.Mode&0o777, t.Attributes.Owner
		expected.ModifyTime = t.Attributes.ModifyTime
	}
	t.expectResult(t.Attributes == expected && !sharesInode)
}

// isOnRemovedDirectory selects the calls for which the model allows more than a
// local disk does. The server cannot keep a removed directory, so its descriptor
// shows the attributes that the mount saw last, and cannot change them.
func (t *transition) isOnRemovedDirectory() bool {
	subject := t.getSubject()
	return t.Path == Descriptor && subject.hasType(unix.S_IFDIR) && subject.linkCount == 0
}

func (t *transition) access() {
	t.failIf(!t.getSubject().permits(t.User, uint32(t.Flags)), unix.EACCES)
}

func (t *transition) openParent() { t.checkParent(t.Path, unix.R_OK) }

// list lets a scan omit or repeat only a name that is absent at some instant.
func (t *transition) list() { t.expectResult((t.Listed == 1) == (t.entries[t.Path] != 0)) }

// readlink needs one phase, because a symlink's target never changes.
func (t *transition) readlink() {
	if found := t.lookUp(t.Path); !t.failIf(found != nil && !found.hasType(unix.S_IFLNK), unix.EINVAL) {
		t.expectResult(t.Data == found.data)
	}
}

func (t *transition) link() {
	subject := t.getSubject()
	t.checkParent(t.Target, unix.W_OK|unix.X_OK)
	t.failIf(subject.linkCount == 0, unix.ENOENT)
	t.failIf(subject.hasType(unix.S_IFDIR), unix.EPERM)
	if !t.failIf(t.entries[t.Target] != 0, unix.EEXIST) {
		t.setEntry(t.Target, subject.id)
	}
}

func (t *transition) rename() {
	source, target := t.lookUp(t.Path), t.getFile(t.entries[t.Target])
	isExchange := t.Flags == unix.RENAME_EXCHANGE
	t.checkParent(t.Target, unix.X_OK)
	t.failIf(target == nil && isExchange, unix.ENOENT)
	t.failIf(target != nil && t.Flags == unix.RENAME_NOREPLACE, unix.EEXIST)
	if source == nil || source == target { // Two links to one file both stay.
		return
	}
	t.checkParent(t.Path, unix.W_OK)
	t.checkParent(t.Target, unix.W_OK)
	t.checkReparenting(source)
	if isExchange {
		t.checkReparenting(target)
	}
	t.checkTypes(source, target)
	if t.hasError {
		return
	}
	t.setEntry(t.Target, source.id)
	t.setEntry(t.Path, 0)
	if isExchange {
		t.setEntry(t.Path, target.id)
	}
}

func (r *Record) changesParent() bool {
	sourceParent, _ := r.Path.getParent()
	targetParent, _ := r.Target.getParent()
	return sourceParent != targetParent
}

// touchParents is a phase of its own, because a rename updates one directory's mtime after the other's.
func (t *transition) touchParents() {
	t.getFile(t.entries[DirectoryX]).modifyTime, t.getFile(t.entries[DirectoryY]).modifyTime = 0, 0
}

// checkReparenting requires write permission on a directory whose ".." changes.
func (t *transition) checkReparenting(moved *file) {
	if t.changesParent() && moved.hasType(unix.S_IFDIR) && !t.failIf(!moved.permits(t.User, unix.W_OK), unix.EACCES) {
		moved.modifyTime = 0 // XFS updates it.
	}
}

func (t *transition) checkTypes(source, target *file) {
	if target != nil && t.Flags != unix.RENAME_EXCHANGE {
		t.failIf(source.hasType(unix.S_IFDIR) && !target.hasType(unix.S_IFDIR), unix.ENOTDIR)
		t.failIf(!source.hasType(unix.S_IFDIR) && target.hasType(unix.S_IFDIR), unix.EISDIR)
	}
}

func (t *transition) compareRenameTypes() {
	t.checkTypes(t.getSubject(), t.getFile(t.entries[t.Target]))
}

func (t *transition) remove() {
	found := t.lookUp(t.Path)
	t.checkParent(t.Path, unix.W_OK)
	t.failIf(t.Call == Unlink && found.hasType(unix.S_IFDIR), unix.EISDIR)
	if !t.failIf(t.Call == Rmdir && found != nil && !found.hasType(unix.S_IFDIR), unix.ENOTDIR) {
		t.setEntry(t.Path, 0)
	}
}

func (t *transition) chmod() {
	subject := t.getSubject()
	t.failIf(t.isOnRemovedDirectory() && t.Errno == unix.ENOENT, unix.ENOENT)
	t.failIf(subject.hasType(unix.S_IFLNK), unix.ENOENT) // chmod follows it, and its target is absent.
	if !t.failIf(t.User.UID != 0 && t.User.UID != subject.owner.UID, unix.EPERM) {
		subject.mode, subject.changeTime = subject.mode&unix.S_IFMT|t.Mode, 0
	}
}

func (t *transition) chown() {
	subject := t.getSubject()
	changesOnlyOwnGroup := t.User.UID == subject.owner.UID && t.Owner.UID == t.User.UID &&
		(t.Owner.GID == t.User.GID || t.Owner.GID == subject.owner.GID)
	if !t.failIf(t.User.UID != 0 && !changesOnlyOwnGroup, unix.EPERM) {
		subject.owner, subject.changeTime = t.Owner, 0
	}
}
