// Package lockorder makes the keylock requests of a volume, and states the order of all its locks.
//
// Lock order:
//  1. a mount, and then its sibling mounts
//  2. a file's pages
//  3. a session slot
//  4. the admission gate
//  5. names
//  6. the directory renames
//  7. inodes
//  8. a file's byte-range locks, program uses and refresh record
//  9. a log reservation
//  10. a directory's entries, whose holder takes no further lock
//
// All but 3, 4 and 9 are key locks, whose order builds with the race detector assert.
//
// Whatever a reply can show changes only under an Exclusive lock on its name, inode or pages, or a directory's
// Parent lock. Package changefeed relies on that: it takes the grant of such a lock for the change.
package lockorder

import (
	"strconv"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The classes of key locks, in the lock order.
const (
	mountClass = keylock.InodeClass - 4 + iota
	pagesClass
	nameClass
	renameClass
	inodeClass // equal to keylock.InodeClass, with which the reaper locks an orphan
	rangesClass
	useClass
	refreshClass
	entriesClass
)

func makeLock(class keylock.Class, file protocol.FileID, name string, mode keylock.Mode) keylock.Request {
	return keylock.Request{Key: keylock.Key{Class: class, Inode: file.Inode, Name: name}, Mode: mode}
}

// IsNameLock reports whether lock is from MakeNameLock.
func IsNameLock(lock keylock.Request) bool { return lock.Key.Class == nameClass }

// IsPagesLock reports whether lock is from MakePagesLock.
func IsPagesLock(lock keylock.Request) bool { return lock.Key.Class == pagesClass }

// MakeMountLock returns the lock that serializes the starts, replays and ends of one mount's sessions.
func MakeMountLock(host, mountName string) keylock.Request {
	return makeLock(mountClass, protocol.FileID{}, host+"\x00"+mountName, keylock.Exclusive)
}

// MakePagesLock returns the lock on the ownership of file's pages. Writeback and
// plain page reads, which a client must finish to drop its pages, never take it.
func MakePagesLock(file protocol.FileID) keylock.Request {
	return makeLock(pagesClass, file, "", keylock.Exclusive)
}

// MakeNameLock returns the lock on the entry name in the directory parent.
func MakeNameLock(parent protocol.FileID, name string, mode keylock.Mode) keylock.Request {
	return makeLock(nameClass, parent, name, mode)
}

// MakeRenameLock returns the lock that serializes the renames which give a directory another parent.
func MakeRenameLock(root protocol.FileID) keylock.Request {
	return makeLock(renameClass, root, "", keylock.Exclusive)
}

// MakeInodeLock returns the lock on the attributes and data of file.
func MakeInodeLock(file protocol.FileID, mode keylock.Mode) keylock.Request {
	return makeLock(inodeClass, file, "", mode)
}

// MakeEntriesLock returns the lock that a listing of directory takes in mode List, and a mutation in mode Parent
// while it changes the entries. The inode's Parent lock also covers the flush, which a listing must not interrupt.
func MakeEntriesLock(directory protocol.FileID, mode keylock.Mode) keylock.Request {
	return makeLock(entriesClass, directory, "", mode)
}

// MakeRangesLock returns the lock that serializes the changes to the byte-range locks of file.
func MakeRangesLock(file protocol.FileID) keylock.Request {
	return makeLock(rangesClass, file, "", keylock.Exclusive)
}

// MakeUseLock returns the lock that orders the log records of session's execution and writing of file.
func MakeUseLock(file protocol.FileID, session uint64) keylock.Request {
	return makeLock(useClass, file, strconv.FormatUint(session, 16), keylock.Exclusive)
}

// MakeRefreshLock returns the lock that orders the starts and ends of file's refresh record.
func MakeRefreshLock(file protocol.FileID) keylock.Request {
	return makeLock(refreshClass, file, "", keylock.Exclusive)
}
