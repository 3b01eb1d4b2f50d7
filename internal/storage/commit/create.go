package commit

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// minRedoInodeCount is the number of free inodes below which a creation syncs the
// tree. Redo may come to it before a concurrent removal that freed its inode.
const minRedoInodeCount = 1024

func prepareCreate(p *plan) error {
	request := p.call.Request
	if request.Target.Path == "" {
		file, err := p.lockTarget()
		if err != nil {
			return err
		}
		return p.prepareOpen(file, func() error { return nil })
	}
	const exclusive = unix.O_CREAT | unix.O_EXCL
	isExclusive := request.OpenFlags&exclusive == exclusive
	b, err := p.lockName(isExclusive)
	if err != nil {
		return err
	}
	switch {
	case b.child != nil && !isExclusive:
		p.intent.Entry = record.EntryName{}
		p.setFile(b.child)
		return p.prepareOpen(b.child, b.checkSearch)
	case request.OpenFlags&unix.O_CREAT == 0:
		return p.call.CheckAsUser(b.checkPresent)
	}
	// The file is made now, without a name, so that the intent has its ID.
	create := func() (err error) {
		p.created, err = p.committer.Executor.CreateUnnamed(b.parent, &p.intent)
		return err
	}
	if err = p.prepareNewFile(b.checkCreation, create); p.committer.HasFreedSpace(p.call.Arrival, err) {
		err = p.prepareNewFile(b.checkCreation, create)
	}
	if err == nil {
		p.committer.Tree.Aliases.Assign(p.created, protocol.FileID{})
		p.intent.File = p.created.ID
	}
	return err
}

// prepareOpen handles an OpCreate whose file exists: it is a truncation, or no change.
func (p *plan) prepareOpen(file *tree.File, checkSearch func() error) error {
	request := p.call.Request
	err := p.call.CheckAsUser(func() error {
		if err := checkSearch(); err != nil {
			return err
		}
		if fileType := file.Attributes.GetType(); fileType != unix.S_IFREG && fileType != unix.S_IFDIR {
			return unix.ESTALE // the client's kernel walks again, and handles the file itself
		}
		return fscall.CheckOpen(request, file)
	})
	if err != nil {
		return err
	}
	isTruncating := request.OpenFlags&unix.O_TRUNC != 0
	if isTruncating || fscall.GetOpenAccess(request)&unix.W_OK != 0 {
		err = p.committer.Recaller.CheckNotExecuted(p.call, file.ID)
	}
	if err != nil {
		return err
	}
	if isTruncating {
		p.intent.Op, p.intent.IsOpen, p.intent.Change.Mask = protocol.OpSetAttributes, true, protocol.ChangeSize
	} else {
		p.unchanged = &session.Result{File: file.ID, Attributes: file.Attributes, Open: p.intent.Open}
	}
	return nil
}

// prepareNewFile runs check and then create, if it is not nil, as the user.
func (p *plan) prepareNewFile(check, create func() error) error {
	if p.call.Account.IsFull() {
		return unix.ENFILE
	}
	usage, err := p.committer.Tree.GetUsage()
	if err != nil {
		return err
	}
	p.isShortOfInodes = usage.FileCount != 0 && usage.FreeFileCount < minRedoInodeCount
	p.intent.Mode, p.intent.Umask = p.call.Request.Mode, p.call.Request.Umask&0o777
	return p.call.RunAsUser(func(isFinal bool) error {
		if err := check(); err != nil || !isFinal || create == nil {
			return err
		}
		return p.committer.Tree.Allocate(create)
	})
}

func prepareCreateTemporary(p *plan) error {
	directory, err := p.resolve(&p.call.Request.Target)
	if err != nil {
		return err
	}
	p.locks = p.committer.Keys.LockAll(lockorder.MakeInodeLock(directory.ID, keylock.Parent))
	if err := directory.Stat(); err != nil {
		return err
	}
	if err := p.grantOwnerCapabilities(directory); err != nil {
		return err
	}
	p.intent.Entry.Parent, p.intent.Durability = directory.ID, record.DurableBySync
	return p.prepareNewFile((&binding{parent: directory}).checkCreation, nil)
}

func prepareMakeNode(p *plan) error {
	b, err := p.lockName(true)
	if err != nil {
		return err
	}
	p.intent.Device, p.intent.Data = p.call.Request.Device, p.call.Request.Data
	return p.prepareNewFile(b.checkCreation, nil)
}

// rejectExistingName fails a creation under shared locks, if its name exists. `mkdir -p` tries each ancestor, whose
// exclusive lock would delay every walk through it, and invalidate those paths in every cache. Programs
// that poll a lock file with O_EXCL would delay its removal.
func (p *plan) rejectExistingName(b *binding) error {
	c, existing := p.committer, *b
	nameLock, parentLock := lockorder.MakeNameLock(b.parent.ID, b.name, keylock.Read), lockorder.MakeInodeLock(b.parent.ID, keylock.Read)
	c.Keys.Lock(nameLock)
	defer c.Keys.Unlock(nameLock)
	existing.child, _ = c.Tree.OpenChild(b.parent, b.name) // the exclusive lookup reports any error
	defer existing.child.Close()
	if expected := p.call.Request.ExpectedEntries; existing.child == nil || len(expected) > 0 && !existing.matches(expected[0]) {
		return nil
	}
	c.Keys.Lock(parentLock)
	defer c.Keys.Unlock(parentLock)
	if err := c.View.Stat(b.parent); err != nil {
		return err
	}
	if err := p.findRelevantGroups([]*tree.File{b.parent}); err != nil {
		return err
	}
	return p.call.CheckAsUser(existing.checkCreation)
}

func prepareLink(p *plan) error {
	request := p.call.Request
	file, err := p.resolve(&request.Target)
	if err != nil {
		return err
	}
	b, err := p.resolveName(request.Destination)
	if err != nil {
		return err
	}
	if err := p.lock(file, b); err != nil {
		return err
	}
	p.intent.Entry = b.getEntryName()
	p.setFile(file)
	if err := p.call.CheckAsUser(b.checkCreation); err != nil {
		return err
	}
	if err := p.call.CheckLinkSource(file); err != nil {
		return err
	}
	if file.Attributes.LinkCount == 0 {
		if request.Flags&protocol.FlagLinkable == 0 {
			return unix.ENOENT
		}
		p.intent.Orphan = file.ID
	}
	return nil
}
