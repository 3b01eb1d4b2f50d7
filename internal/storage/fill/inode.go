package fill

import (
	"bytes"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/changefeed"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/cachewire"
)

const (
	// unversionedLifetime outlasts the tick of the clock in which a file has no page version.
	unversionedLifetime = 20 * time.Millisecond
	recentWriteLifetime = 10 * time.Second
)

// RecentWriteAge is the time after a write in which its writeback can change st_blocks. It is a variable for tests.
var RecentWriteAge = 2 * time.Minute

// fillInode returns an Inode that is not usable after any error.
func (f *Filler) fillInode(file *tree.File) cachewire.Inode {
	inode := cachewire.Inode{ID: file.ID, Lifetime: EntryLifetime}
	if f.describeInode(file, &inode) != nil {
		return cachewire.Inode{ID: file.ID}
	}
	return inode
}

func (f *Filler) describeInode(file *tree.File, inode *cachewire.Inode) error {
	clock, hasPendingRead := f.ReadVersionClock(), f.Feed.HasPendingRead(file.ID)
	lock, err := f.lockFile(file, keylock.List) // which also excludes the changes of a directory's entries
	isQuiescent := err == nil && !hasPendingRead
	if err != nil {
		if lock, err = f.lockFile(file, keylock.Read); err != nil {
			return err
		}
	}
	defer f.Keys.Unlock(lock)
	attributes := &file.Attributes
	if attributes.IsDirectory() && !f.Tree.HasUniqueSpellings(file) || !attributes.IsDirectory() && !isQuiescent {
		return errRefused
	}
	inode.Attributes, inode.HasContents = *attributes, attributes.IsDirectory() && isQuiescent
	if err := readPermissions(file, inode); err != nil {
		return err
	}
	validity := f.Tree.GetAccessTimeValidity(attributes) - changefeed.AccessTimeMargin
	if inode.IsReadable = isQuiescent && validity > 0; inode.IsReadable {
		inode.Lifetime = min(inode.Lifetime, validity)
	}
	switch attributes.GetType() {
	case unix.S_IFLNK:
		if inode.IsReadable {
			inode.Target, err = f.Feed.ReadLink(f.Tree, file)
			inode.Target = bytes.Clone(inode.Target) // a shared result must not keep the buffer
		}
	case unix.S_IFREG:
		if inode.PageVersion = f.GetPageVersion(attributes, clock); inode.PageVersion == 0 && inode.IsReadable {
			inode.IsReadable, inode.Lifetime = false, unversionedLifetime
		} else if time.Since(time.Unix(attributes.ChangeTime.Seconds, 0)) < RecentWriteAge {
			inode.Lifetime = min(inode.Lifetime, recentWriteLifetime)
		}
	}
	if err == nil && inode.Lifetime == EntryLifetime && isQuiescent && f.rechecks.addFill(inode) {
		if inode.Lifetime = RecheckedLifetime; inode.IsReadable {
			inode.Lifetime = min(inode.Lifetime, validity)
		}
	}
	return err
}

// readPermissions sets ACL and PermittedAccess. No mode or ACL denies root anything that it grants to another user.
func readPermissions(file *tree.File, inode *cachewire.Inode) (err error) {
	for _, bit := range [...]uint32{unix.R_OK, unix.X_OK} {
		if file.CheckAccess(bit) == nil {
			inode.PermittedAccess |= bit
		}
	}
	if inode.ACL, err = file.ReadXattr(record.AccessACLName); errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	}
	return err
}
