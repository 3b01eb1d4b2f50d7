package tree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// File is an open descriptor, often O_PATH, and the ID of its inode. Its
// methods use the calling thread's credentials.
type File struct {
	FD           int
	ID, KernelID protocol.FileID // they differ if the file has an Alias

	// Path, if not empty, leads from the directory FD to the file. Only Stat,
	// CheckAccess and GetPath work then.
	Path       string
	isBorrowed bool              // FD belongs to another
	shared     *sharedDescriptor // owns FD, unless it is nil

	// Set by Stat.
	Attributes                protocol.Attributes
	IsAppendOnly, IsImmutable bool
	isEncrypted               bool
}

// Close closes the descriptor. A nil File is allowed.
func (f *File) Close() {
	switch {
	case f == nil || f.isBorrowed:
	case f.shared != nil:
		f.shared.release()
	default:
		_ = unix.Close(f.FD)
	}
}

// CloseLinked is Close for a file that is known to have a name, so that the system call cannot wait for the journal.
func (f *File) CloseLinked() {
	if f.isBorrowed || f.shared != nil {
		f.Close()
	} else {
		_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(f.FD), 0, 0)
	}
}

// Duplicate returns a File that stays open after f is closed.
func (f *File) Duplicate() (*File, error) {
	if f.shared != nil {
		f.shared.referenceCount.Add(1)
		return &File{FD: f.FD, ID: f.ID, KernelID: f.KernelID, shared: f.shared}, nil
	}
	fd, err := unix.FcntlInt(uintptr(f.FD), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return &File{FD: fd, ID: f.ID, KernelID: f.KernelID}, nil
}

// GetPath returns a path that resolves to this inode, even if it is a symlink
// or has no name, for system calls that refuse O_PATH descriptors.
func (f *File) GetPath() string {
	path := "/proc/self/fd/" + strconv.Itoa(f.FD)
	if f.Path != "" {
		path += "/" + f.Path
	}
	return path
}

var emptyPath byte

// terminatePath is unix.BytePtrFromString, without an allocation for the empty path.
func terminatePath(path string) (*byte, error) {
	if path == "" {
		return &emptyPath, nil
	}
	return unix.BytePtrFromString(path)
}

// Stat reads the file's attributes.
func (f *File) Stat() error {
	path, err := terminatePath(f.Path)
	if err != nil {
		return err
	}
	var status unix.Statx_t
	const flags, mask = unix.AT_EMPTY_PATH | unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT, unix.STATX_BASIC_STATS | unix.STATX_BTIME
	var errno unix.Errno
	if f.Path == "" { // the inode is in memory, and a thread that is preempted in an ordinary system call loses its P
		_, _, errno = unix.RawSyscall6(unix.SYS_STATX, uintptr(f.FD), uintptr(unsafe.Pointer(path)), flags, mask, uintptr(unsafe.Pointer(&status)), 0)
	} else {
		_, _, errno = unix.Syscall6(unix.SYS_STATX, uintptr(f.FD), uintptr(unsafe.Pointer(path)), flags, mask, uintptr(unsafe.Pointer(&status)), 0)
	}
	if errno != 0 {
		return errno
	}
	convert := func(t unix.StatxTimestamp) protocol.Timestamp {
		return protocol.Timestamp{Seconds: t.Sec, Nanoseconds: t.Nsec}
	}
	f.IsAppendOnly = status.Attributes&unix.STATX_ATTR_APPEND != 0
	f.IsImmutable = status.Attributes&unix.STATX_ATTR_IMMUTABLE != 0
	f.isEncrypted = status.Attributes&unix.STATX_ATTR_ENCRYPTED != 0
	f.Attributes = protocol.Attributes{
		Mode: uint32(status.Mode), LinkCount: status.Nlink, UID: status.Uid, GID: status.Gid, BlockSize: status.Blksize,
		Device: unix.Mkdev(status.Rdev_major, status.Rdev_minor), Size: status.Size, BlockCount: status.Blocks,
		AccessTime: convert(status.Atime), ModifyTime: convert(status.Mtime),
		ChangeTime: convert(status.Ctime), BirthTime: convert(status.Btime),
	}
	return nil
}

// CheckEncryptionKey gives ENOKEY if the directory f uses fscrypt and its key has not been added.
// Every name in it then gives ENOENT, and only a creation reports the cause.
func (f *File) CheckEncryptionKey() error {
	if err := f.Stat(); err != nil || !f.isEncrypted {
		return err
	}
	fd, err := unix.Openat(f.FD, ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		return unix.Close(fd)
	} else if errors.Is(err, unix.ENOKEY) {
		return err
	}
	return nil // the key precedes the allocation of an inode (fscrypt_prepare_new_inode)
}

// Inode flags, from include/uapi/linux/fs.h.
const (
	ImmutableFlag      = 0x10       // FS_IMMUTABLE_FL
	AppendOnlyFlag     = 0x20       // FS_APPEND_FL
	ProjectInheritFlag = 0x20000000 // FS_PROJINHERIT_FL
)

// SetInodeFlag sets or clears one flag, like chattr. fd is not O_PATH.
func SetInodeFlag(fd int, flag uint32, isSet bool) error {
	flags, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	if errors.Is(err, unix.ENOTTY) && !isSet { // tmpfs before Linux 6.0
		return nil
	}
	if err != nil || (flags&flag != 0) == isSet {
		return err
	}
	return unix.IoctlSetPointerInt(fd, unix.FS_IOC_SETFLAGS, int(flags^flag))
}

// CheckAccess asks the kernel whether the thread's effective IDs have the access in mask.
func (f *File) CheckAccess(mask uint32) error {
	path, err := terminatePath(f.Path)
	if err != nil {
		return err
	}
	if _, _, errno := unix.Syscall6(unix.SYS_FACCESSAT2, uintptr(f.FD), uintptr(unsafe.Pointer(path)), uintptr(mask),
		unix.AT_EACCESS|unix.AT_EMPTY_PATH|unix.AT_SYMLINK_NOFOLLOW, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// CheckRemoval asks the kernel whether the thread may remove child, which is
// this directory's entry name, and removes nothing: it attempts the removal of
// the wrong file type, which may_delete in fs/namei.c refuses only after its
// permission, sticky bit and immutability checks. The caller has locked name.
func (f *File) CheckRemoval(name string, child *File) error {
	flags, expected := unix.AT_REMOVEDIR, unix.ENOTDIR
	if child.Attributes.IsDirectory() {
		flags, expected = 0, unix.EISDIR
	}
	if err := unix.Unlinkat(f.FD, name, flags); !errors.Is(err, expected) {
		return err
	}
	return nil
}

// SetTimes is utimensat. Either time may be UTIME_NOW or UTIME_OMIT.
func (f *File) SetTimes(accessTime, modifyTime protocol.Timestamp) error {
	return unix.UtimesNanoAt(f.FD, "", []unix.Timespec{
		{Sec: accessTime.Seconds, Nsec: int64(accessTime.Nanoseconds)}, {Sec: modifyTime.Seconds, Nsec: int64(modifyTime.Nanoseconds)},
	}, unix.AT_EMPTY_PATH)
}

// Link gives the file a new name in directory.
func (f *File) Link(directoryFD int, name string) error {
	return unix.Linkat(unix.AT_FDCWD, f.GetPath(), directoryFD, name, unix.AT_SYMLINK_FOLLOW)
}

// LinkWithPrivilege is Link without the walk through /proc. The thread must have CAP_DAC_READ_SEARCH.
func (f *File) LinkWithPrivilege(directoryFD int, name string) error {
	return unix.Linkat(f.FD, "", directoryFD, name, unix.AT_EMPTY_PATH)
}

// ReadLink returns a symlink's target.
func (f *File) ReadLink() ([]byte, error) { return f.readLinkInto(make([]byte, unix.PathMax)) }

func (f *File) readLinkInto(buffer []byte) ([]byte, error) {
	size, _, errno := unix.Syscall6(unix.SYS_READLINKAT, uintptr(f.FD), uintptr(unsafe.Pointer(&emptyPath)), uintptr(unsafe.Pointer(&buffer[0])), unix.PathMax, 0, 0)
	if errno != 0 {
		return nil, errno
	}
	markRecent(getTargetID(f.ID))
	return buffer[:size], nil
}

// ReadAt fills buffer, and returns fewer bytes only at the end of the file.
func (f *File) ReadAt(buffer []byte, offset uint64) (int, error) {
	return transfer(unix.Pread, f.FD, buffer, offset)
}

// WriteAt writes data, and returns fewer bytes only with an error.
func (f *File) WriteAt(data []byte, offset uint64) (int, error) {
	return transfer(unix.Pwrite, f.FD, data, offset)
}

func transfer(call func(int, []byte, int64) (int, error), fd int, buffer []byte, offset uint64) (int, error) {
	total := 0
	for total < len(buffer) {
		count, err := call(fd, buffer[total:], int64(offset)+int64(total))
		if err != nil || count == 0 {
			return total, err
		}
		total += count
	}
	return total, nil
}

// ReadDirectory returns the entries from offset that fit in size bytes of
// getdents records. Offsets are the file system's own, so they survive changes
// to the directory and restarts.
func (f *File) ReadDirectory(offset, size uint64) ([]protocol.DirectoryEntry, error) {
	listing, err := f.AppendDirectoryEntries(nil, offset, make([]byte, size))
	for index := range listing {
		listing[index].Name = strings.Clone(listing[index].Name)
	}
	return listing, err
}

// AppendDirectoryEntries is ReadDirectory into records and listing. The names are valid only until records changes.
func (f *File) AppendDirectoryEntries(listing []protocol.DirectoryEntry, offset uint64, records []byte) ([]protocol.DirectoryEntry, error) {
	if _, err := unix.Seek(f.FD, int64(offset), unix.SEEK_SET); err != nil {
		return nil, err
	}
	count, err := unix.Getdents(f.FD, records)
	if err != nil {
		return nil, err
	}
	var layout unix.Dirent
	order := binary.NativeEndian
	for records = records[:count]; len(records) > 0; {
		length := order.Uint16(records[unsafe.Offsetof(layout.Reclen):])
		name, _, _ := bytes.Cut(records[unsafe.Offsetof(layout.Name):length], []byte{0})
		listing = append(listing, protocol.DirectoryEntry{
			Name:       unsafe.String(unsafe.SliceData(name), len(name)),
			Inode:      order.Uint64(records[unsafe.Offsetof(layout.Ino):]),
			Type:       records[unsafe.Offsetof(layout.Type)],
			NextOffset: order.Uint64(records[unsafe.Offsetof(layout.Off):]),
		})
		records = records[length:]
	}
	return listing, nil
}
