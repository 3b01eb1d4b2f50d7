package caller

import (
	"maps"

	"golang.org/x/sys/unix"
)

// Later architectures have only the *at forms of these calls.
func init() {
	maps.Copy(signatures, map[uint64]signature{
		unix.SYS_STAT:      {kind: KindStat, path: 1, impliedMask: unix.STATX_BASIC_STATS},
		unix.SYS_LSTAT:     {kind: KindStat, path: 1, impliedMask: unix.STATX_BASIC_STATS, impliedFlags: unix.AT_SYMLINK_NOFOLLOW},
		unix.SYS_ACCESS:    {kind: KindAccess, path: 1, mask: 2},
		unix.SYS_OPEN:      {kind: KindOpen, path: 1, flags: 2},
		unix.SYS_CREAT:     {kind: KindOpen, path: 1, impliedFlags: unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC},
		unix.SYS_READLINK:  {kind: KindReadLink, path: 1},
		unix.SYS_RENAME:    {kind: KindRename, path: 1, secondPath: 2},
		unix.SYS_CHOWN:     {kind: KindChangeOwner, path: 1},
		unix.SYS_LCHOWN:    {kind: KindChangeOwner, path: 1},
		unix.SYS_MKDIR:     {kind: KindOtherPath, path: 1},
		unix.SYS_MKNOD:     {kind: KindOtherPath, path: 1},
		unix.SYS_SYMLINK:   {kind: KindOtherPath, path: 2},
		unix.SYS_LINK:      {kind: KindOtherPath, path: 1, secondPath: 2},
		unix.SYS_UNLINK:    {kind: KindOtherPath, path: 1},
		unix.SYS_RMDIR:     {kind: KindOtherPath, path: 1},
		unix.SYS_CHMOD:     {kind: KindOtherPath, path: 1, usesTargetAttributes: true},
		unix.SYS_UTIME:     {kind: KindOtherPath, path: 1, usesTargetAttributes: true},
		unix.SYS_UTIMES:    {kind: KindOtherPath, path: 1, usesTargetAttributes: true},
		unix.SYS_FUTIMESAT: {kind: KindOtherPath, path: 2, usesTargetAttributes: true},
	})
}
