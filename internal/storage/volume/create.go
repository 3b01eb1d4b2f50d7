package volume

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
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
	b, err := p.lockName()
	if err != nil {
		return err
	}
	const exclusive = unix.O_CREAT | unix.O_EXCL
	switch {
	case b.child != nil && request.OpenFlags&exclusive != exclusive:
		p.intent.Entry = record.EntryName{}
		p.setFile(b.child)
		return p.prepareOpen(b.child, b.checkSearch)
	case request.OpenFlags&unix.O_CREAT == 0:
		return p.call.CheckAsUser(b.checkPresent)
	}
	// The file is made now, without a name, so that the intent has its ID.
	create := func() (err error) {
		p.created, err = p.volume.createUnnamed(b.parent, &p.intent)
		return err
	}
	if err = p.prepareNewFile(b.checkCreation, create); p.volume.store.HasFreedSpace(p.call.Arrival, err) {
		err = p.prepareNewFile(b.checkCreation, create)
	}
	if err == nil {
		p.volume.tree.Aliases.Assign(p.created, protocol.FileID{})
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
		err = p.volume.coherence.CheckNotExecuted(p.call, file.ID)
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
	usage, err := p.volume.tree.GetUsage()
	if err != nil {
		return err
	}
	p.isShortOfInodes = usage.FileCount != 0 && usage.FreeFileCount < minRedoInodeCount
	p.intent.Mode, p.intent.Umask = p.call.Request.Mode, p.call.Request.Umask&0o777
	return p.call.RunAsUser(func(isFinal bool) error {
		if err := check(); err != nil || !isFinal || create == nil {
			return err
		}
		return p.volume.tree.Allocate(create)
	})
}

func (v *Volume) createUnnamed(directory *tree.File, in *record.Intent) (file *tree.File, err error) {
	err = identity.RunWithUmask(in.Umask, func() error {
		file, err = v.tree.CreateUnnamed(directory, in.Mode)
		return err
	})
	return file, err
}

func executeCreate(e *execution) error {
	if e.target == nil { // in recovery
		if err := executeCreateTemporary(e); err != nil {
			return err
		}
	}
	return executeLink(e)
}

func prepareCreateTemporary(p *plan) error {
	directory, err := p.resolve(&p.call.Request.Target)
	if err != nil {
		return err
	}
	p.locks = p.volume.keys.LockAll(lockorder.MakeInodeLock(directory.ID, keylock.Parent))
	if err := directory.Stat(); err != nil {
		return err
	}
	p.intent.Entry.Parent, p.intent.Durability = directory.ID, record.DurableBySync
	return p.prepareNewFile((&binding{parent: directory}).checkCreation, nil)
}

// executeCreateTemporary may run twice: nobody holds the first file, so it is reaped.
func executeCreateTemporary(e *execution) (err error) {
	e.target, err = e.add(e.volume.createUnnamed(e.parent, e.Intent))
	return err
}

func prepareMakeNode(p *plan) error {
	b, err := p.lockName()
	if err != nil {
		return err
	}
	p.intent.Device, p.intent.Data = p.call.Request.Device, p.call.Request.Data
	return p.prepareNewFile(b.checkCreation, nil)
}

func executeMakeNode(e *execution) error {
	return identity.RunWithUmask(e.Umask, func() error {
		switch e.Mode & unix.S_IFMT {
		case unix.S_IFDIR:
			return unix.Mkdirat(e.parent.FD, e.Entry.Name, e.Mode&^unix.S_IFMT)
		case unix.S_IFLNK:
			return unix.Symlinkat(string(e.Data), e.parent.FD, e.Entry.Name)
		}
		return unix.Mknodat(e.parent.FD, e.Entry.Name, e.Mode, int(e.Device))
	})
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

func executeLink(e *execution) error { return e.target.Link(e.parent.FD, e.Entry.Name) }

// isEntryPresent relies on the name having been absent, and locked since.
func isEntryPresent(e *execution) (bool, error) {
	id, err := e.findEntry()
	return id != protocol.FileID{}, err
}

// settleCreation is isEntryPresent for OpMakeNode, except that it removes a file that lacks
// its security label or the ACLs it inherits, which XFS commits after the name. No later
// change to that file can have reached the disk.
func settleCreation(e *execution) (bool, error) {
	if isPresent, err := isEntryPresent(e); !isPresent {
		return false, err
	}
	child, err := e.add(e.volume.tree.OpenChild(e.parent, e.Entry.Name))
	if err != nil {
		return false, err
	}
	expectedNames, err := listInitialXattrs(e.parent, e.Mode&unix.S_IFMT)
	isComplete := true
	for index := 0; err == nil && isComplete && index < len(expectedNames); index++ {
		isComplete, err = hasXattr(child.GetPath(), expectedNames[index])
	}
	if err != nil || isComplete {
		return true, err
	}
	flags := 0
	if e.Mode&unix.S_IFMT == unix.S_IFDIR {
		flags = unix.AT_REMOVEDIR
	}
	if err := e.parent.Stat(); err != nil {
		return false, err
	}
	unlink := func() error { return unix.Unlinkat(e.parent.FD, e.Entry.Name, flags) }
	return false, e.volume.store.RetryWithoutQuotas(func() error { return e.volume.store.SuspendAppendOnly(e.parent, unlink) })
}

// listInitialXattrs returns the names of the xattrs that a new file in parent gets.
func listInitialXattrs(parent *tree.File, fileType uint32) (names []string, _ error) {
	const minimalACLSize = 4 + 3*8 // one that the mode bits express in full
	for _, label := range [...]string{"security.selinux", "security.SMACK64"} {
		if hasLabel, err := hasXattr(parent.GetPath(), label); err != nil {
			return nil, err
		} else if hasLabel {
			names = append(names, label)
		}
	}
	inherited, err := parent.ReadXattr(defaultACLName)
	if fileType == unix.S_IFLNK || errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return names, nil
	}
	if len(inherited) > minimalACLSize {
		names = append(names, record.AccessACLName)
	}
	if fileType == unix.S_IFDIR {
		names = append(names, defaultACLName)
	}
	return names, err
}
