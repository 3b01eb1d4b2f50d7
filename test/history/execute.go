package history

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/libc"
)

// setUser changes the file system identity of the calling thread only.
func setUser(user User) error {
	if err := errors.Join(unix.Setfsgid(int(user.GID)), unix.Setfsuid(int(user.UID))); err != nil {
		return fmt.Errorf("switch to user %v: %w", user, err)
	}
	return nil
}

// execute makes the system call that r describes and stores its result in r. It
// never repeats a call, not even after EINTR, which no file call may return.
func (w *Worker) execute(r *Record) (err error) {
	path, target := w.getPath(r.Partition, r.Path), w.getPath(r.Partition, r.Target)
	switch r.Call {
	case Open:
		w.descriptor, err = libc.Openat(unix.AT_FDCWD, path, r.Flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, r.Mode)
		w.opened = r
		if err != nil {
			w.opened = nil
		}
		return err
	case Close:
		w.opened = nil
		w.removeMapping()
		return unix.Close(w.descriptor)
	case Read:
		content := make([]byte, readBlockCount*blockSize)
		length, err := unix.Pread(w.descriptor, content, 0)
		r.Data = decodeBlocks(content[:max(0, length)])
		return err
	case Write, Append:
		return w.writeBlocks(r)
	case Truncate:
		return unix.Ftruncate(w.descriptor, int64(r.Offset)*blockSize)
	case Sync:
		return unix.Fsync(w.descriptor)
	case Stat:
		r.Attributes, err = w.getAttributes(r, path)
		return err
	case Access:
		return libc.Faccessat2(unix.AT_FDCWD, path, uint32(r.Flags), unix.AT_EACCESS|unix.AT_SYMLINK_NOFOLLOW)
	case List:
		r.Listed, err = countEntries(path)
		return err
	case Readlink:
		buffer := make([]byte, unix.PathMax)
		length, err := libc.Readlinkat(unix.AT_FDCWD, path, buffer)
		r.Data = string(buffer[:max(0, length)])
		return err
	case Mkdir:
		return libc.Mkdirat(unix.AT_FDCWD, path, r.Mode)
	case Symlink:
		return unix.Symlink(r.Data, path)
	case Link:
		return unix.Link(path, target)
	case Rename:
		return libc.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, target, uint(r.Flags))
	case Unlink:
		return libc.Unlinkat(unix.AT_FDCWD, path, 0)
	case Rmdir:
		return unix.Rmdir(path)
	case Chmod:
		if r.Path == Descriptor {
			return unix.Fchmod(w.descriptor, r.Mode)
		}
		return unix.Chmod(path, r.Mode)
	case Chown:
		return unix.Lchown(path, int(r.Owner.UID), int(r.Owner.GID))
	}
	return w.executeSharedFileCall(r, path)
}

func (w *Worker) writeBlocks(r *Record) (err error) {
	var length int
	content := encodeBlocks(r.Data)
	if r.Call == Append {
		length, err = unix.Write(w.descriptor, content)
	} else {
		length, err = unix.Pwrite(w.descriptor, content, int64(r.Offset)*blockSize)
	}
	if err == nil && length != len(content) {
		return fmt.Errorf("wrote %d of %d bytes", length, len(content))
	}
	return err
}

func (w *Worker) getPath(partition string, path Path) string {
	return filepath.Join(w.options.Directory, partition+"."+path.String())
}

func (w *Worker) getAttributes(r *Record, path string) (attributes Attributes, err error) {
	var stat unix.Stat_t
	if r.Path == Descriptor {
		err = libc.Fstat(w.descriptor, &stat)
	} else {
		err = libc.Fstatat(unix.AT_FDCWD, path, &stat, unix.AT_SYMLINK_NOFOLLOW)
	}
	attributes = Attributes{Inode: stat.Ino, Mode: stat.Mode, Owner: User{stat.Uid, stat.Gid}, ModifyTime: stat.Mtim.Nano(), ChangeTime: stat.Ctim.Nano()}
	if stat.Mode&unix.S_IFMT != unix.S_IFDIR {
		attributes.Links = uint64(stat.Nlink) //nolint:unconvert // 32 bits on some architectures
	}
	if stat.Mode&unix.S_IFMT == unix.S_IFREG {
		attributes.Size = stat.Size
	}
	return attributes, err
}

// countEntries returns how often the directory of path lists its last component.
func countEntries(path string) (int, error) {
	directory, err := libc.Openat(unix.AT_FDCWD, filepath.Dir(path), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(directory)
	count := 0
	for buffer := make([]byte, 4096); ; {
		length, err := unix.Getdents(directory, buffer)
		if err != nil || length == 0 {
			return count, err
		}
		_, _, names := unix.ParseDirent(buffer[:length], -1, nil)
		count += len(slices.DeleteFunc(names, func(name string) bool { return name != filepath.Base(path) }))
	}
}
