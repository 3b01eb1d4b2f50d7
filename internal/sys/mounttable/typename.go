package mounttable

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

var typeNames = map[int64]string{
	unix.EXT4_SUPER_MAGIC: "ext4", unix.XFS_SUPER_MAGIC: "XFS", unix.BTRFS_SUPER_MAGIC: "btrfs", zfsMagic: "ZFS",
	unix.F2FS_SUPER_MAGIC: "F2FS", unix.BCACHEFS_SUPER_MAGIC: "bcachefs", unix.TMPFS_MAGIC: "tmpfs", unix.OVERLAYFS_SUPER_MAGIC: "overlayfs",
	unix.NFS_SUPER_MAGIC: "NFS", unix.SMB2_SUPER_MAGIC: "SMB", unix.CEPH_SUPER_MAGIC: "CephFS", unix.FUSE_SUPER_MAGIC: "FUSE",
	unix.MSDOS_SUPER_MAGIC: "FAT", unix.EXFAT_SUPER_MAGIC: "exFAT", unix.PROC_SUPER_MAGIC: "procfs",
}

// FormatType returns the name of the file system whose statfs has the given f_type.
func FormatType(magic int64) string {
	if name, isKnown := typeNames[magic]; isKnown {
		return name
	}
	return fmt.Sprintf("a file system of type %#x", magic)
}
