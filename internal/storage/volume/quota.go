package volume

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Quotas is what a volume needs of the limits that the cluster map gives it. Its methods run for each mutation.
type Quotas interface {
	// PrepareUser returns once the file system has the limits of uid.
	PrepareUser(uid uint32)
	// HasProjects reports whether a directory has a quota.
	HasProjects() bool
}

// BeginUnloggedChange precedes a change of attributes that this process makes on both replicas, outside any call. After end,
// nothing older is answered from memory or a cache. Unless that isComplete, the catch-up after this replica's next start scans.
func (v *Volume) BeginUnloggedChange() (end func(isComplete bool), _ error) {
	if err := errors.Join(v.store.AddNoteWithReserve(backing.UnloggedChangeName), v.stateLock.Sync()); err != nil {
		return nil, err
	}
	return func(isComplete bool) {
		if v.watch.CountOwnChange(); isComplete {
			_ = os.Remove(filepath.Join(v.options.StateDirectory, backing.UnloggedChangeName)) // A leftover costs one scan.
		}
	}, nil
}

// removeOutdatedJournal removes the journal of changes if it lacks one that BeginUnloggedChange has announced.
func removeOutdatedJournal(stateDirectory string) error {
	note := filepath.Join(stateDirectory, backing.UnloggedChangeName)
	if _, err := os.Lstat(note); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err := changejournal.Remove(stateDirectory); err != nil {
		return err
	}
	return os.Remove(note)
}

// convertQuotaError returns EDQUOT for the ENOSPC with which XFS refuses a call in a project that is at its limit.
func (v *Volume) convertQuotaError(request *protocol.Request, errno unix.Errno) unix.Errno {
	if errno != unix.ENOSPC || v.options.Quotas == nil || !v.options.Quotas.HasProjects() || v.tree.GetFileSystemType() != unix.XFS_SUPER_MAGIC {
		return errno
	}
	const minFreeFileCount = 1024
	size := max(min(request.Length, 1<<60), uint64(len(request.Data)))
	// A large write also saves the data that it replaces, outside the project.
	if usage, err := v.tree.GetUsage(); err != nil || usage.FreeFileCount < minFreeFileCount || usage.AvailableBlockCount*usage.BlockSize < 2*size+backing.MinRedoSpace {
		return errno
	}
	return unix.EDQUOT
}
