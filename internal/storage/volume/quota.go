package volume

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Quotas is what a volume needs of the limits that the cluster map gives it. Its methods run for each mutation.
type Quotas interface {
	// PrepareUser returns once the file system has the limits of uid.
	PrepareUser(uid uint32)
	// HasProjects reports whether a directory has a quota.
	HasProjects() bool
}

// NoteUnloggedChange follows a change of attributes that this process has made outside a call. Nothing is then answered from memory or a cache.
func (v *Volume) NoteUnloggedChange() { v.watch.CountOwnChange() }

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
