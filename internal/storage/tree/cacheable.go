package tree

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// GetAccessTimeValidity returns for how long no read updates the atime of a file that keeps
// its attributes. It is not positive if the next read may. See relatime_need_update in Linux.
func (t *Tree) GetAccessTimeValidity(a *protocol.Attributes) time.Duration {
	switch flags := t.mountFlags.Load(); {
	case flags&unix.ST_NOATIME != 0, flags&unix.ST_NODIRATIME != 0 && a.IsDirectory():
		return math.MaxInt64
	case flags&unix.ST_RELATIME == 0, a.AccessTime.Compare(a.ModifyTime) <= 0, a.AccessTime.Compare(a.ChangeTime) <= 0:
		return 0
	}
	const maxAgeSeconds, maxValiditySeconds = 24 * 60 * 60, 1 << 32
	return time.Duration(min(max(a.AccessTime.Seconds-time.Now().Unix(), -maxAgeSeconds), maxValiditySeconds)+maxAgeSeconds-1) * time.Second
}

// RefreshMount follows a change of the mount table. It returns a text that changes with
// the flags of the export's mount, and with the set of mountpoints inside the export.
func (t *Tree) RefreshMount() (description string, _ error) {
	var status unix.Statfs_t
	if err := unix.Fstatfs(t.rootFD, &status); err != nil {
		return "", err
	}
	t.mountFlags.Store(status.Flags)
	export, linkErr := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", t.rootFD))
	mounts, tableErr := mounttable.Read()
	var parts []string
	for _, mount := range mounts {
		if mount.ID == t.mountID {
			parts = append(parts, mount.Options...)
		} else if path, err := filepath.Rel(export, mount.Path); mount.ParentID == t.mountID && err == nil && filepath.IsLocal(path) {
			parts = append(parts, "/"+path)
		}
	}
	return fmt.Sprintf("%x %q", status.Flags, parts), errors.Join(linkErr, tableErr)
}

// caseFoldFlag is FS_CASEFOLD_FL.
const caseFoldFlag = 0x40000000

// IsEncrypted reports whether f, whose attributes are current, uses fscrypt.
func (f *File) IsEncrypted() bool { return f.isEncrypted }

// HasUniqueSpellings reports whether the names in directory are known to be case-sensitive.
func (t *Tree) HasUniqueSpellings(directory *File) bool {
	opened, err := t.OpenFile(directory.ID, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return false
	}
	defer opened.Close()
	flags, err := unix.IoctlGetUint32(opened.FD, unix.FS_IOC_GETFLAGS)
	return (err == nil || errors.Is(err, unix.ENOTTY)) && flags&caseFoldFlag == 0 // tmpfs has flags since Linux 6.0
}

// ListInodeNumbers returns the values that FileID.Inode may have for the file of handle, which need not exist any longer.
func (t *Tree) ListInodeNumbers(handle unix.FileHandle) []uint64 {
	encoded := kernelHandle{kind: handle.Type()}
	encoded.size = uint32(copy(encoded.words[:], handle.Bytes()))
	kernelID, err := t.decodeHandle(&encoded)
	if err != nil {
		return nil
	}
	if alias := t.Aliases.find(aliasKey{true, kernelID.Inode}); alias != (Alias{}) {
		return []uint64{kernelID.Inode, alias.ID.Inode}
	}
	return []uint64{kernelID.Inode}
}
