// Package lockorder makes the keylock requests of a volume, and states the order of all its locks.
//
// Lock order:
//  1. a mount, and then its sibling mounts
//  2. a file's pages
//  3. a session slot
//  4. the admission gate
//  5. names, in the order of keylock.Table.LockAll
//  6. the directory renames
//  7. inodes, in the order of keylock.Table.LockAll
//  8. one of a file's byte-range locks, program uses and refresh record
//  9. a log reservation, whose holder takes no further lock
//
// A lock that is neither a name nor an inode has a key with a slash or inode 0, which no directory entry has.
package lockorder

import (
	"strconv"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// MakeMountLock returns the lock that serializes the starts, replays and ends of one mount's sessions.
func MakeMountLock(host, mountName string) keylock.Request {
	return MakeNameLock(protocol.FileID{}, host+"\x00"+mountName, keylock.Exclusive)
}

// MakePagesLock returns the lock on the ownership of file's pages. Writeback and
// plain page reads, which a client must finish to drop its pages, never take it.
func MakePagesLock(file protocol.FileID) keylock.Request {
	return MakeNameLock(file, "/pages", keylock.Exclusive)
}

// MakeNameLock returns the lock on the entry name in the directory parent.
func MakeNameLock(parent protocol.FileID, name string, mode keylock.Mode) keylock.Request {
	return keylock.Request{Key: keylock.Key{Inode: parent.Inode, Name: name}, Mode: mode}
}

// MakeRenameLock returns the lock that serializes the renames which give a directory another parent.
func MakeRenameLock(root protocol.FileID) keylock.Request {
	return MakeNameLock(root, "/renames", keylock.Exclusive)
}

// MakeInodeLock returns the lock on the attributes and data of file.
func MakeInodeLock(file protocol.FileID, mode keylock.Mode) keylock.Request {
	return keylock.Request{Key: keylock.Key{Inode: file.Inode}, Mode: mode}
}

// MakeRangesLock returns the lock that serializes the changes to the byte-range locks of file.
func MakeRangesLock(file protocol.FileID) keylock.Request {
	return MakeNameLock(file, "/locks", keylock.Exclusive)
}

// MakeUseLock returns the lock that orders the log records of session's execution and writing of file.
func MakeUseLock(file protocol.FileID, session uint64) keylock.Request {
	return MakeNameLock(file, "/use/"+strconv.FormatUint(session, 16), keylock.Exclusive)
}

// MakeRefreshLock returns the lock that orders the starts and ends of file's refresh record.
func MakeRefreshLock(file protocol.FileID) keylock.Request {
	return MakeNameLock(file, "/refresh", keylock.Exclusive)
}
