package tree

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/diskquota"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// GetEnforcedQuotas returns the flags of the quota types whose limits apply, or zero if it cannot tell.
func (t *Tree) GetEnforcedQuotas() uint32 { return diskquota.GetEnforced(t.rootFD) }

// SetQuotaEnforcement turns the limits of the quota types in flags on or off, for the whole file system. Accounting continues.
func (t *Tree) SetQuotaEnforcement(flags uint32, isEnforced bool) error {
	return diskquota.SetEnforced(t.rootFD, flags, isEnforced)
}

// Quota names the limits of one user, group or project.
type Quota struct {
	Kind diskquota.Kind
	ID   uint32
}

// ListQuotas returns the enforced quotas that the blocks of file count against. It has attributes, and is not O_PATH.
func (t *Tree) ListQuotas(file *File) (quotas []Quota) {
	var flags uint32
	_ = t.Allocate(func() error { // a call may have suspended them
		flags = t.GetEnforcedQuotas()
		return nil
	})
	if flags == 0 {
		return nil
	}
	settings, _ := file.ReadSettings() // a failed disk fails the caller's other system calls
	for _, quota := range []Quota{{diskquota.User, file.Attributes.UID}, {diskquota.Group, file.Attributes.GID}, {diskquota.Project, settings.ProjectID}} {
		if flags&quota.Kind.GetEnforcementFlag() != 0 && quota.ID != 0 { // on XFS, the limits of ID 0 are the others' default
			quotas = append(quotas, quota)
		}
	}
	return quotas
}

// GetQuotaSpace returns the bytes that quota still allows, or math.MaxUint64 if it has no limit or cannot be read.
func (t *Tree) GetQuotaSpace(quota Quota) uint64 {
	entry, _ := diskquota.Read(t.rootFD, quota.Kind, quota.ID) // zeros after an error
	return entry.GetAvailableSize()
}

// SetUsageDirectory makes GetUsage describe the file system of fd, which is the tree's. The export
// directory shows only its project's limit, if it has one. No other call may be running.
func (t *Tree) SetUsageDirectory(fd int) { t.usageFD = fd }

// GetUsage returns the file system's capacity.
func (t *Tree) GetUsage() (*protocol.Usage, error) { return readUsage(t.usageFD) }

// GetVisibleUsage returns what statfs gives a program for file, which has attributes: the limit of a directory's
// project, or else the capacity. The kernel looks at no other file's project, so those get the export directory's.
func (t *Tree) GetVisibleUsage(file *File) (*protocol.Usage, error) {
	if file.Attributes.IsDirectory() && file.Path == "" {
		return readUsage(file.FD)
	}
	return readUsage(t.rootFD)
}

func readUsage(fd int) (*protocol.Usage, error) {
	var status unix.Statfs_t
	if err := unix.Fstatfs(fd, &status); err != nil {
		return nil, err
	}
	return &protocol.Usage{
		BlockSize: uint64(status.Frsize), BlockCount: status.Blocks, FreeBlockCount: status.Bfree,
		AvailableBlockCount: status.Bavail, FileCount: status.Files, FreeFileCount: status.Ffree,
	}, nil
}
