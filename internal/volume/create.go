package volume

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/keylock"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
	"nelmark.example/nelfs/internal/tree"
)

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
		p.intent.entry = entryName{}
		p.setFile(b.child)
		return p.prepareOpen(b.child, b.checkSearch)
	case request.OpenFlags&unix.O_CREAT == 0:
		return p.call.checkAsUser(b.checkPresent)
	}
	return p.prepareNewFile(b.checkCreation)
}

// prepareOpen handles an OpCreate whose file exists: it is a truncation, or no change.
func (p *plan) prepareOpen(file *tree.File, checkSearch func() error) error {
	request := p.call.Request
	err := p.call.checkAsUser(func() error {
		if err := checkSearch(); err != nil {
			return err
		}
		if fileType := file.Attributes.GetType(); fileType != unix.S_IFREG && fileType != unix.S_IFDIR {
			return unix.ESTALE // the client's kernel walks again, and handles the file itself
		}
		return checkOpen(request, file)
	})
	if err != nil {
		return err
	}
	isTruncating := request.OpenFlags&unix.O_TRUNC != 0
	if (isTruncating || getOpenAccess(request)&unix.W_OK != 0) && p.call.isHeldByOthers(file.ID, protocol.HoldExecute) {
		return unix.ETXTBSY
	}
	if isTruncating {
		p.intent.op, p.intent.isOpen, p.intent.change.Mask = protocol.OpSetAttributes, true, protocol.ChangeSize
	} else {
		p.unchanged = &session.Result{File: file.ID, Attributes: file.Attributes, Open: p.intent.open}
	}
	return nil
}

func (p *plan) prepareNewFile(check func() error) error {
	if p.call.Account.IsFull() {
		return unix.ENFILE
	}
	p.intent.mode, p.intent.umask = p.call.Request.Mode, p.call.Request.Umask&0o777
	return p.call.checkAsUser(check)
}

func executeCreate(e *execution) error {
	return identity.RunWithUmask(e.umask, func() error {
		return unix.Mknodat(e.parent.FD, e.entry.name, unix.S_IFREG|e.mode&^unix.S_IFMT, 0)
	})
}

func prepareCreateTemporary(p *plan) error {
	directory, err := p.resolve(&p.call.Request.Target)
	if err != nil {
		return err
	}
	p.locks = p.volume.keys.LockAll(makeInodeLock(directory.ID, keylock.Parent))
	if err := directory.Stat(); err != nil {
		return err
	}
	p.intent.entry.parent = directory.ID
	return p.prepareNewFile((&binding{parent: directory}).checkCreation)
}

// executeCreateTemporary may run twice: nobody holds the first file, so it is reaped.
func executeCreateTemporary(e *execution) error {
	return identity.RunWithUmask(e.umask, func() error {
		fd, err := unix.Openat(e.parent.FD, ".", unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, e.mode&^unix.S_IFMT)
		if err == nil {
			e.target, err = e.add(e.volume.tree.AdoptFile(fd))
		}
		return err
	})
}

func prepareMakeNode(p *plan) error {
	b, err := p.lockName()
	if err != nil {
		return err
	}
	p.intent.device, p.intent.data = p.call.Request.Device, p.call.Request.Data
	return p.prepareNewFile(b.checkCreation)
}

func executeMakeNode(e *execution) error {
	return identity.RunWithUmask(e.umask, func() error {
		switch e.mode & unix.S_IFMT {
		case unix.S_IFDIR:
			return unix.Mkdirat(e.parent.FD, e.entry.name, e.mode&^unix.S_IFMT)
		case unix.S_IFLNK:
			return unix.Symlinkat(string(e.data), e.parent.FD, e.entry.name)
		}
		return unix.Mknodat(e.parent.FD, e.entry.name, e.mode, int(e.device))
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
	p.intent.entry = b.getEntryName()
	p.setFile(file)
	if err := p.call.checkAsUser(b.checkCreation); err != nil {
		return err
	}
	if file.Attributes.LinkCount == 0 {
		if request.Flags&protocol.FlagLinkable == 0 {
			return unix.ENOENT
		}
		p.intent.orphan = file.ID
	}
	return nil
}

func executeLink(e *execution) error { return e.target.Link(e.parent.FD, e.entry.name) }

// isEntryPresent relies on the name having been absent, and locked since.
func isEntryPresent(e *execution) (bool, error) {
	id, err := e.findEntry()
	return id != protocol.FileID{}, err
}

// settleCreation is isEntryPresent for a new file, except that it removes one
// that lacks the ACLs it inherits, which XFS commits after the name. Such a
// file was never synced, so no client has seen it.
func settleCreation(e *execution) (bool, error) {
	const minimalACLSize = 4 + 3*8 // one that the mode bits express in full
	if isPresent, err := isEntryPresent(e); !isPresent || e.mode&unix.S_IFMT == unix.S_IFLNK && e.op == protocol.OpMakeNode {
		return isPresent, err
	}
	inherited, err := readXattr(e.parent, defaultACLName)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	child, err := e.add(e.volume.tree.OpenChild(e.parent, e.entry.name))
	if err != nil {
		return false, err
	}
	isComplete, flags := len(inherited) <= minimalACLSize || hasXattr(child.GetPath(), accessACLName), 0
	if e.op == protocol.OpMakeNode && e.mode&unix.S_IFMT == unix.S_IFDIR {
		isComplete, flags = isComplete && hasXattr(child.GetPath(), defaultACLName), unix.AT_REMOVEDIR
	}
	if isComplete {
		return true, nil
	}
	return false, unix.Unlinkat(e.parent.FD, e.entry.name, flags)
}
