package protocol

import "fmt"

// Op is the operation of a Request. The values are stored in the log.
type Op uint8

// Calls that manage the connection. They have no Target.
const (
	OpPing     Op = iota + 1 // renews the lease and reads the server's clock; Deadline extends that of each earlier mutation
	OpReassert               // adds Holds; FlagPageCache: earlier connections' pages are gone; FlagComplete ends the reassertion, and exchanges Features
	OpRelease                // removes Holds, and those of CanceledCalls; Offset acknowledges a Recall
	OpCancel                 // ends the OpWaitLock whose tag is Offset
	OpGoodbye                // ends the session
	OpAttach                 // to a cache only; see cache.go
	OpDetach                 // to a cache only
)

// Calls that change nothing. A retransmission executes them again. Those marked
// with Handle require one, and an empty Target.Path.
const (
	OpLookup        Op = iota + 16 // Entries; with an empty path, fstat
	OpAccess                       // Mode is the access mask
	OpOpen                         // OpenFlags, FlagExecute: Entries, Handle
	OpReadLink                     // Data
	OpRead                         // Handle, Offset, Length, FlagPageCache, SetStorableLength: Data
	OpReadDirectory                // Handle, Offset, Length in bytes of getdents: Listing
	OpSeek                         // Handle, Offset, Mode is SEEK_DATA or SEEK_HOLE: Offset
	OpGetUsage                     // Usage
	OpGetXattr                     // Name: Data
	OpListXattrs                   // Data
	OpTestLock                     // Handle, Lock: Lock, absent if nothing conflicts
	OpWaitLock                     // Handle, Lock: returns when OpLock may succeed, or EDEADLK
	OpStage                        // Handle, StageID, Offset, Data: part of a large write
	OpSync                         // returns once the file's deferred changes are durable
	OpReplay                       // a lost change with Replayed, or FlagComplete
	OpLocate                       // Destination: Data is the directory's path below Destination.Base; grants a HoldReference. With Name: Entries has that path's first component instead
	OpAwaitRecalls                 // returns once the recalls of the mutation whose sequence number is Offset have ended
)

// Mutations. Each has a slot, a sequence number and a deadline.
const (
	OpCreate          Op = iota + 48 // open with O_CREAT or O_TRUNC; OpenFlags, Mode, Umask: Entries, Handle
	OpCreateTemporary                // O_TMPFILE in the directory Target; otherwise as OpCreate
	OpMakeNode                       // mkdir, mknod or symlink by the type in Mode; Umask, Device, Data: Entries
	OpLink                           // Target gains the name Destination; FlagLinkable: Entries
	OpUnlink                         //
	OpRemoveDirectory                //
	OpRename                         // Target moves to Destination; Mode has the RENAME_ flags
	OpSetAttributes                  // Change, and Handle for ftruncate: Entries
	OpWrite                          // Handle, Offset or FlagAppend, IsAtEnd, Data or StageID and Length: Offset, Count
	OpAllocate                       // Handle, Mode, Offset, Length
	OpSetXattr                       // Name, Data, Mode has the XATTR_ flags
	OpRemoveXattr                    // Name
	OpLock                           // Handle, Lock; never waits: Count is the session, or EAGAIN
)

var operationNames = map[Op]string{
	OpPing: "ping", OpReassert: "reassert", OpRelease: "release", OpCancel: "cancel", OpGoodbye: "goodbye",
	OpAttach: "attach", OpDetach: "detach",
	OpLookup: "lookup", OpAccess: "access", OpOpen: "open", OpReadLink: "readlink", OpRead: "read",
	OpReadDirectory: "readdir", OpSeek: "lseek", OpGetUsage: "statfs", OpGetXattr: "getxattr",
	OpListXattrs: "listxattr", OpTestLock: "testlock", OpWaitLock: "waitlock", OpStage: "stage",
	OpSync: "sync", OpReplay: "replay", OpLocate: "locate", OpAwaitRecalls: "awaitrecalls",
	OpCreate: "create", OpCreateTemporary: "tmpfile", OpMakeNode: "mknod", OpLink: "link", OpUnlink: "unlink",
	OpRemoveDirectory: "rmdir", OpRename: "rename", OpSetAttributes: "setattr", OpWrite: "write",
	OpAllocate: "fallocate", OpSetXattr: "setxattr", OpRemoveXattr: "removexattr", OpLock: "lock",
}

// IsControl reports whether op manages the connection and touches no file.
func (op Op) IsControl() bool { return op < OpLookup }

// IsMutation reports whether op must take effect at most once.
func (op Op) IsMutation() bool { return op >= OpCreate }

// IsDeferrable reports whether a server may acknowledge op before it is durable.
func (op Op) IsDeferrable() bool {
	return op == OpWrite
}

// TakesHandle reports whether a request for op may have a Handle.
func (op Op) TakesHandle() bool {
	switch op {
	case OpRead, OpReadDirectory, OpSeek, OpTestLock, OpWaitLock, OpStage, OpReplay, OpSetAttributes, OpWrite, OpAllocate, OpLock:
		return true
	default:
		return false
	}
}

func (op Op) String() string {
	if name, ok := operationNames[op]; ok {
		return name
	}
	return fmt.Sprintf("op%d", uint8(op))
}

// Flags modify an operation.
type Flags uint8

// The flags of a Request.
const (
	FlagFollow    Flags = 1 << iota // a symlink in the last component gives StatusSymlink too
	FlagExecute                     // the open is for exec: X_OK is checked instead of R_OK
	FlagAppend                      // the server chooses the offset
	FlagPageCache                   // the data enters the page cache, or is written back from it
	FlagLinkable                    // Target came from OpCreateTemporary and never had a name
	FlagComplete                    // this OpReassert or OpReplay is the last; with FlagPageCache, see FlagExclusive
	// FlagExclusive, with FlagPageCache: the pages may be dirtied, so other clients lose theirs first.
	// FlagComplete asks only for their stores. With FlagExclusive it recalls those, and without it gives EAGAIN if there may be any.
	// With FlagExclusive, Reply.Count is the number of the last recall that precedes the read; since version 2.
	FlagExclusive
	FlagDeferrable // the client retains the changes to this file that are acknowledged before their flush
)
