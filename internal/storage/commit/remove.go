package commit

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// checkPresent gives the errors of looking the name up as the user.
func (b *binding) checkPresent() error {
	if err := b.checkSearch(); err != nil || b.child != nil {
		return err
	}
	return unix.ENOENT
}

// checkRemoval gives the errors of removing the name, or replacing it by a file
// of the given kind. It precedes the hidden link, which would change the ctime.
func (b *binding) checkRemoval(isDirectory bool) error {
	if err := b.parent.CheckRemoval(b.name, b.child); err != nil {
		return err
	}
	switch {
	case isDirectory == b.child.Attributes.IsDirectory():
		return nil
	case isDirectory:
		return unix.ENOTDIR
	}
	return unix.EISDIR
}

// planRemoval notes that b's file loses its last name, if it does.
func (p *plan) planRemoval(b *binding) {
	switch {
	case b.child == nil:
	case b.child.Attributes.IsDirectory():
		p.intent.RemovedDirectory = b.child.ID
	case b.child.Attributes.LinkCount == 1:
		p.intent.Orphan = b.child.ID
	}
}

func prepareRemove(p *plan) error {
	b, err := p.lockName(false)
	if err != nil {
		return err
	}
	p.planRemoval(b)
	if b.child != nil && fsop.IsEncryptionKeyAbsent(*b.parent) { // redo could not find the name once the key is added
		p.intent.Durability = record.DurableBySync
	}
	return p.call.CheckAsUser(func() error {
		if err := b.checkPresent(); err != nil {
			return err
		}
		return b.checkRemoval(p.intent.Op == protocol.OpRemoveDirectory)
	})
}

func prepareRename(p *plan) error {
	request := p.call.Request
	source, err := p.resolveName(&request.Target)
	if err != nil {
		return err
	}
	destination, err := p.resolveName(request.Destination)
	if err != nil {
		return err
	}
	if err := p.lock(nil, source, destination); err != nil {
		return err
	}
	if err := p.call.CheckAsUser(func() error { return checkRename(source, destination, request.Mode) }); err != nil {
		return err
	}
	if isSameFile(source, destination) {
		p.unchanged = &session.Result{}
		return nil
	}
	in := &p.intent
	in.Source, in.Entry, in.File, in.Mode = source.getEntryName(), destination.getEntryName(), source.child.ID, request.Mode
	if request.Mode&unix.RENAME_EXCHANGE == 0 {
		p.planRemoval(destination)
	} else if source.parent.ID != destination.parent.ID && p.committer.Tree.ModifiesExchangedDirectories() {
		for index, moved := range [...]*tree.File{source.child, destination.child} {
			if moved.Attributes.IsDirectory() {
				in.MovedDirectories[index] = moved.ID
			}
		}
	}
	// Redo could not give a whiteout its ID again. On ext4 the attempt to make one
	// also changes the directory's mtime if the rename fails.
	if in.MakesWhiteout() {
		in.Durability = record.DurableBySync
	}
	return nil
}

func isSameFile(source, destination *binding) bool {
	return destination.child != nil && destination.child.ID == source.child.ID
}

// checkRename makes the checks of do_renameat2 and vfs_rename in fs/namei.c, in
// their order, but leaves those that need the directories' contents or ancestors.
func checkRename(source, destination *binding, flags uint32) error {
	isExchange := flags&unix.RENAME_EXCHANGE != 0
	if flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE|unix.RENAME_WHITEOUT) != 0 || isExchange && flags != unix.RENAME_EXCHANGE {
		return unix.EINVAL
	}
	if err := destination.checkSearch(); err != nil {
		return err
	}
	if err := source.checkPresent(); err != nil {
		return err
	}
	switch {
	case destination.child != nil && flags&unix.RENAME_NOREPLACE != 0:
		return unix.EEXIST
	case destination.child == nil && isExchange:
		return unix.ENOENT
	case isSameFile(source, destination):
		return nil
	}
	isDirectory := source.child.Attributes.IsDirectory()
	err := source.checkRemoval(isDirectory)
	switch {
	case err != nil:
	case destination.child == nil:
		err = destination.checkCreation()
	case isExchange:
		err = destination.checkRemoval(destination.child.Attributes.IsDirectory())
	default:
		err = destination.checkRemoval(isDirectory)
	}
	if source.parent.ID == destination.parent.ID {
		return err
	}
	// A directory that changes its parent has its ".." rewritten.
	if err == nil && isDirectory {
		err = source.child.CheckAccess(unix.W_OK)
	}
	if err == nil && isExchange && destination.child.Attributes.IsDirectory() {
		err = destination.child.CheckAccess(unix.W_OK)
	}
	return err
}
