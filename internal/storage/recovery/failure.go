package recovery

import (
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Invariant: an acknowledged outcome is final. Redo repeats it or fails, and the volume then
// does not serve. An intent without an outcome may have been acknowledged as a success, so
// redo stores an error for it only if the live call must have got the same.

// isFinalFailure reports whether redo may store callErr for an intent that may have been acknowledged.
func (replica *Replica) isFinalFailure(in *record.Intent, callErr error) bool {
	switch errno := fscall.GetErrno(callErr); errno {
	case unix.ESTALE: // the reaper has freed the file after the reply; any other removal follows the outcome in the log
		return in.Entry.Parent == protocol.FileID{}
	case unix.ENOSPC: // ext4 also gives it at the limits of one inode's xattrs and of one directory's index
		usage, err := replica.Tree.GetUsage()
		_, changesData := in.GetFinalSize()
		return err == nil && replica.Tree.GetFileSystemType() == unix.EXT4_SUPER_MAGIC && (!changesData || in.Op == protocol.OpCreate) &&
			usage.AvailableBlockCount*usage.BlockSize >= backing.MinRedoSpace/2 && (usage.FreeFileCount > 0 || !in.IsCreation())
	default:
		return fsop.IsDeterministic(errno)
	}
}

// describeFailure adds the call and the remedy to the error of a redo.
func (replica *Replica) describeFailure(in *record.Intent, err error) error {
	return backing.AddRedoRemedy(replica.describeChange(in, err))
}

// describeChange adds the call and its file to err. in is nil if the change is not a call.
func (replica *Replica) describeChange(in *record.Intent, err error) error {
	if in == nil {
		return err
	}
	name := replica.DescribeFile(in.File)
	if in.Entry.Parent != (protocol.FileID{}) {
		name = fmt.Sprintf("%q in %s", in.Entry.Name, replica.DescribeFile(in.Entry.Parent))
	}
	return fmt.Errorf("%v of %s by uid %d and gid %d: %w", in.Op, name, in.Credentials.UID, in.Credentials.GID, err)
}
