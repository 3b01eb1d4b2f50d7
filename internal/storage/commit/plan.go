package commit

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// plan is a mutation before its intent is logged. Once prepared, it holds
// exclusive locks on every name and inode that will change, and Parent locks on
// their directories, so its checks stay true until the outcome.
type plan struct {
	fsop.FileSet
	committer           *Committer
	call                *fscall.Call
	locks, entriesLocks []keylock.Request
	intent              record.Intent
	created             *tree.File // the file of an OpCreate, which has no name yet
	inPlace             *largewrite.InPlaceWrite
	// hasSideEffects: redo could not repeat a change to the data of the intent's
	// file, which is append-only or would lose a mode bit.
	hasSideEffects    bool
	isShortOfInodes   bool // see minRedoInodeCount
	changes           ChangeSet
	changesGroups     bool                     // see resolve.DirectoryCache.BeginGroupChange
	unchanged         *session.Result          // set if the call succeeds with no change
	unlogged          *recordlog.UnloggedWrite // set once a write whose payload the log lacks is admitted
	unflushedPosition uint64                   // see flushAfterUnlock
}

// binding is a locked name and the file that it refers to.
type binding struct {
	parent    *tree.File
	name      string
	child     *tree.File // nil if the name is absent
	lookupErr error      // other than ENOENT; reported after the search permission
}

func (b *binding) getEntryName() record.EntryName {
	return record.EntryName{Parent: b.parent.ID, Name: b.name}
}

func (b *binding) matches(expected protocol.ExpectedEntry) bool {
	var none protocol.FileID
	return (expected.Parent == none || expected.Parent == b.parent.ID) && (expected.Child == none || b.child != nil && expected.Child == b.child.ID)
}

// checkSearch gives the errors of looking the name up as the user, except an absent name.
func (b *binding) checkSearch() error {
	if !b.parent.Attributes.IsDirectory() {
		return unix.ENOTDIR
	}
	if err := b.parent.CheckAccess(unix.X_OK); err != nil {
		return err
	}
	if b.parent.Attributes.LinkCount == 0 {
		return unix.ENOENT
	}
	return b.lookupErr
}

// checkCreation gives the errors of adding the name as the user.
func (b *binding) checkCreation() error {
	if err := b.checkSearch(); err != nil {
		return err
	}
	if b.child != nil {
		return unix.EEXIST
	}
	return b.parent.CheckAccess(unix.W_OK | unix.X_OK)
}

// takeFiles passes the descriptors to the execution, except those that would keep a removed directory's inode allocated.
func (p *plan) takeFiles() fsop.FileSet {
	files := p.FileSet[:0]
	for _, file := range p.FileSet {
		if file.ID == p.intent.RemovedDirectory {
			file.Close()
		} else {
			files = append(files, file)
		}
	}
	p.FileSet = nil
	return files
}

func (p *plan) unlock() {
	p.committer.Resolver.Directories.ExpireAttributes(p.locks)
	if p.changesGroups {
		p.committer.Resolver.Directories.EndGroupChange()
	}
	p.committer.Keys.Unlock(p.entriesLocks...)
	p.committer.Keys.Unlock(p.locks...)
}

// getCredentials returns whom the intent runs as. A caller who inherited root's
// descriptor writes without root's privilege, so that setuid bits are cleared.
func (p *plan) getCredentials() protocol.Credentials {
	granted, caller := p.call.User.Granted, p.call.Request.Caller
	if p.call.Request.Handle != nil && granted.UID == 0 && caller.UID != 0 {
		return protocol.Credentials{UID: caller.UID, GID: caller.GID}
	}
	granted.OwnerCapabilities = p.call.OwnerCapabilities
	return fscall.SelectGroups(granted, p.call.RelevantGroups)
}

// resolve walks to a file as the user. It must precede every lock.
func (p *plan) resolve(location *protocol.Location) (*tree.File, error) {
	base, err := p.Add(p.committer.Resolver.OpenBase(location, unix.O_PATH))
	if err != nil || location.Path == "" {
		return base, err
	}
	var target *tree.File
	err = p.call.RunAsUser(func(isFinal bool) error {
		return p.committer.Resolver.Walk(p.call, base, location.Path, func(file *tree.File, isLast bool) error {
			if !isLast || !isFinal {
				return nil
			}
			var err error
			target, err = p.Add(file.Duplicate())
			return err
		})
	})
	return target, err
}

// resolveName resolves all but the last component. It must precede every lock.
func (p *plan) resolveName(location *protocol.Location) (*binding, error) {
	if location == nil {
		return nil, unix.EINVAL
	}
	separator := strings.LastIndexByte(location.Path, '/')
	name := location.Path[separator+1:]
	if separator == 0 || resolve.CheckName(name) != nil {
		return nil, unix.EINVAL
	}
	parent, err := p.resolve(&protocol.Location{Base: location.Base, Path: location.Path[:max(separator, 0)]})
	return &binding{parent: parent, name: name}, err
}

// lock locks the bindings' names, looks them up, and then locks and stats their
// parents, their children and file, which may be nil.
func (p *plan) lock(file *tree.File, bindings ...*binding) error {
	c := p.committer
	var names, inodes []keylock.Request
	for _, b := range bindings {
		names = append(names, lockorder.MakeNameLock(b.parent.ID, b.name, keylock.Exclusive))
	}
	p.locks = c.Keys.LockAll(names...)
	var files []*tree.File
	addInode := func(file *tree.File, mode keylock.Mode) {
		if file != nil {
			files, inodes = append(files, file), append(inodes, lockorder.MakeInodeLock(file.ID, mode))
		}
	}
	addInode(file, keylock.Exclusive)
	for index, b := range bindings {
		c.Resolver.Directories.RemoveName(b.getEntryName())
		if b.child, b.lookupErr = p.Add(c.Tree.OpenChild(b.parent, b.name)); errors.Is(b.lookupErr, unix.ENOENT) {
			b.lookupErr = nil
		}
		if expected := p.call.Request.ExpectedEntries; index < len(expected) && !b.matches(expected[index]) {
			return unix.ESTALE
		}
		addInode(b.parent, keylock.Parent)
		addInode(b.child, keylock.Exclusive)
	}
	if movesDirectory(bindings) {
		// Whether such renames form a cycle depends on their order, which redo must repeat.
		p.locks = append(p.locks, c.Keys.LockAll(lockorder.MakeRenameLock(c.Tree.Root))...)
	}
	for _, file := range files {
		c.View.Transfers.PrepareToLock(p.call, file.ID)
		if id := file.ID; c.View.IsAwaitingReplay(p.call, id) {
			return p.call.Postpone(func() error { return c.View.WaitForReplay(p.call, id) })
		}
	}
	p.locks = append(p.locks, c.Keys.LockAll(inodes...)...)
	for _, locked := range files {
		var flushErr error
		if !deferral.MayShareFlush(p.call.Request) {
			flushErr = c.View.FlushWrites(p.call, locked.ID, p.call.Session.ID)
		}
		stat := c.View.Stat
		if !slices.Contains(p.locks, lockorder.MakeInodeLock(locked.ID, keylock.Exclusive)) {
			stat = (*tree.File).Stat // no reply shows a parent, and its stamp has a mutex that all its changes take
		}
		if err := cmp.Or(flushErr, stat(locked)); err != nil {
			return err
		}
	}
	if err := p.findRelevantGroups(files); err != nil {
		return err
	}
	return p.grantOwnerCapabilities(file, bindings...)
}

// lockEntries excludes the listings of the directories whose entries the intent changes, until unlock. It follows the intent's flush.
func (p *plan) lockEntries() {
	for _, name := range [...]record.EntryName{p.intent.Entry, p.intent.Source} {
		if name.Name != "" {
			p.entriesLocks = append(p.entriesLocks, lockorder.MakeEntriesLock(name.Parent, keylock.Parent))
		}
	}
	p.entriesLocks = p.committer.Keys.LockAll(p.entriesLocks...)
}

func movesDirectory(bindings []*binding) bool {
	return len(bindings) == 2 && bindings[0].parent.ID != bindings[1].parent.ID && slices.ContainsFunc(bindings, func(b *binding) bool {
		return b.child != nil && b.child.Stat() == nil && b.child.Attributes.IsDirectory()
	})
}

// lockName resolves and locks the name that the call creates or removes. If mustBeAbsent is true, it may fail as checkCreation does.
func (p *plan) lockName(mustBeAbsent bool) (*binding, error) {
	b, err := p.resolveName(&p.call.Request.Target)
	if err == nil && mustBeAbsent && p.call.Request.Caller.OwnerCapabilities == 0 {
		err = p.rejectExistingName(b)
	}
	if err != nil {
		return nil, err
	}
	p.intent.Entry = b.getEntryName()
	return b, p.lock(nil, b)
}

// lockTarget resolves and locks the existing file that the call changes.
func (p *plan) lockTarget() (*tree.File, error) {
	file, err := p.resolve(&p.call.Request.Target)
	if err == nil {
		err = p.lock(file)
	}
	if err == nil && p.committer.View.IsRemoved(file) { // neither redo nor a standby could change it
		err = unix.ESTALE
	}
	if err == nil {
		p.setFile(file)
	}
	return file, err
}

// lockOpenTarget is lockTarget for a call on a handle that was opened for writing.
func (p *plan) lockOpenTarget() (*tree.File, error) {
	if err := p.call.RequireHandle(unix.W_OK); err != nil {
		return nil, err
	}
	file, err := p.lockTarget()
	if err != nil {
		return nil, err
	}
	p.intent.IsOpen = true
	return file, p.committer.Recaller.CheckWriter(p.call, file)
}

func (p *plan) setFile(file *tree.File) {
	in := &p.intent
	in.File, in.PriorSize, in.IsAppendOnly = file.ID, file.Attributes.Size, file.IsAppendOnly
	in.PriorModifyTime = file.Attributes.ModifyTime
	change := p.call.Request.Change
	if file.Attributes.IsDirectory() && (change == nil || change.Mask == protocol.ChangeOwner) {
		p.changesGroups = true
		p.committer.Resolver.Directories.BeginGroupChange()
	}
	p.hasSideEffects = file.IsAppendOnly || file.Attributes.Mode&(unix.S_ISUID|unix.S_ISGID) != 0
	if m, _ := p.committer.Marks.Find(file.ID); m.Session == 0 && fscall.ChangesData(p.call.Request) { // a marked file has no capabilities
		hasCapabilities, err := fsop.HasXattr(file.GetPath(), backing.CapabilitiesName)
		p.hasSideEffects = p.hasSideEffects || hasCapabilities || err != nil
	}
}

// findRelevantGroups limits the rest of the call to the groups of its locked files.
func (p *plan) findRelevantGroups(files []*tree.File) (err error) {
	request := p.call.Request
	p.call.LockedFiles = files
	if !fscall.HasManyGroups(&request.Caller) && (request.Handle == nil || !fscall.HasManyGroups(&request.Handle.Opener)) {
		return nil
	}
	var groups []uint32
	if request.Change != nil {
		groups = append(groups, request.Change.GID) // chown asks for the new group
	}
	for _, file := range files {
		if groups, err = fscall.AppendFileGroups(groups, file); err != nil {
			return err
		}
	}
	p.call.RelevantGroups = groups
	return nil
}
