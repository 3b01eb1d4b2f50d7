package differential

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/libc"
)

// A call runs once on each side, and returns a value that must be equal on both.
type call func(p *process) (any, error)

// callNames repeats the calls that build the state which the others need.
var callNames = slices.Concat(
	[]string{"create", "mkdir", "create", "mkdir", "symlink", "open", "opendir", "pwrite", "write", "rename", "stat", "fstat", "setxattr"},
	slices.Sorted(maps.Keys(generators)))

// withoutValue adapts a call that returns only an error.
func withoutValue(run func(p *process) error) call {
	return func(p *process) (any, error) { return "", run(p) }
}

// withBuffer adapts a call that fills a buffer.
func withBuffer(size int64, run func(p *process, buffer []byte) (int, error)) call {
	return func(p *process) (any, error) {
		buffer := make([]byte, size)
		count, err := run(p, buffer)
		return fmt.Sprint(count, " ", describeData(buffer)), err
	}
}

// generateOpen replaces the descriptor in a slot.
func generateOpen(d *drawer, l location, flags int) call {
	if flags&unix.O_PATH != 0 {
		d.user = users[0] // On a mount, O_PATH of a socket needs permission.
	}
	mode, slot := d.drawMode(), choose(d, "into slot %d", 0, 1, 2)
	return withoutValue(func(p *process) error {
		fd, err := libc.Openat(l.getBase(p), l.path, flags, mode)
		if err != nil {
			return err
		}
		defer func() { p.descriptors[slot], p.openers[slot] = fd, d.user }()
		return p.closeSlot(slot)
	})
}

func (p *process) closeSlot(slot int) error {
	fd, isOpen := p.descriptors[slot]
	if !isOpen {
		return nil
	}
	delete(p.descriptors, slot)
	return unix.Close(fd)
}

var generators = map[string]func(d *drawer) call{
	"open":    func(d *drawer) call { return generateOpen(d, d.drawLocation(unix.S_IFREG, 0), d.drawOpenFlags()) },
	"opendir": func(d *drawer) call { return generateOpen(d, d.drawLocation(unix.S_IFDIR, 0), unix.O_DIRECTORY) },
	"create": func(d *drawer) call {
		return generateOpen(d, d.drawLocation(unix.S_IFREG, 70), d.drawOpenFlags()|unix.O_CREAT)
	},
	"tmpfile": func(d *drawer) call {
		return generateOpen(d, d.drawLocation(unix.S_IFDIR, 0), d.drawOpenFlags()|unix.O_TMPFILE)
	},
	"close": func(d *drawer) call {
		slot := d.drawSlot()
		return withoutValue(func(p *process) error { return p.closeSlot(slot) })
	},
	"umask": func(d *drawer) call {
		mask := choose(d, "%#o", 0, 0o002, 0o022, 0o077)
		return func(*process) (any, error) { return unix.Umask(mask), nil }
	},

	"mkdir": func(d *drawer) call {
		l, mode := d.drawNew(), d.drawMode()
		return withoutValue(func(p *process) error { return libc.Mkdirat(l.getBase(p), l.path, mode) })
	},
	"mknod": func(d *drawer) call {
		l, mode := d.drawNew(), d.drawMode()|choose[uint32](d, "type %#o", unix.S_IFREG, unix.S_IFREG, unix.S_IFSOCK)
		return withoutValue(func(p *process) error { return unix.Mknodat(l.getBase(p), l.path, mode, 0) })
	},
	"symlink": func(d *drawer) call {
		target, l := record(d, "target %s", d.drawRelativePath()), d.drawNew()
		return withoutValue(func(p *process) error { return unix.Symlinkat(target, l.getBase(p), l.path) })
	},
	"link": func(d *drawer) call {
		source, l, flags := d.drawExisting(), d.drawNew(), choose(d, "flags %#x", 0, unix.AT_SYMLINK_FOLLOW)
		return withoutValue(func(p *process) error {
			return unix.Linkat(source.getBase(p), source.path, l.getBase(p), l.path, flags)
		})
	},
	"link descriptor": func(d *drawer) call {
		slot, l := d.drawSlot(), d.drawNew()
		return withoutValue(func(p *process) error {
			p.refreshAttributes(slot)
			return unix.Linkat(unix.AT_FDCWD, p.getDescriptorPath(slot), l.getBase(p), l.path, unix.AT_SYMLINK_FOLLOW)
		})
	},
	"unlink": func(d *drawer) call {
		l := d.drawExisting()
		return withoutValue(func(p *process) error { return libc.Unlinkat(l.getBase(p), l.path, 0) })
	},
	"rmdir": func(d *drawer) call {
		l := d.drawLocation(unix.S_IFDIR, 0)
		return withoutValue(func(p *process) error { return libc.Unlinkat(l.getBase(p), l.path, unix.AT_REMOVEDIR) })
	},
	"rename": func(d *drawer) call {
		d.isPathOnly = true // After a remote rename, the kernel has old ancestors for a descriptor.
		source, l, flags := d.drawExisting(), d.drawLocation(0, 50), choose[uint](d, "flags %d", 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
		return withoutValue(func(p *process) error {
			return libc.Renameat2(source.getBase(p), source.path, l.getBase(p), l.path, flags)
		})
	},

	"stat": func(d *drawer) call {
		l, flags := d.drawExisting(), d.drawFollowFlag()
		return func(p *process) (any, error) { return p.describePath(l.getBase(p), l.path, flags) }
	},
	"fstat": func(d *drawer) call {
		slot := d.drawSlotIf(isNotRemovedDirectory)
		return func(p *process) (any, error) { return p.describePath(p.descriptors[slot], "", unix.AT_EMPTY_PATH) }
	},
	"access": func(d *drawer) call {
		l, mask := d.drawExisting(), record(d, "mask %d", uint32(d.drawIndex(8)))
		return withoutValue(func(p *process) error { return libc.Faccessat2(l.getBase(p), l.path, mask, 0) })
	},
	"readlink": func(d *drawer) call {
		l := d.drawLocation(unix.S_IFLNK, 0)
		return withBuffer(100, func(p *process, buffer []byte) (int, error) { return libc.Readlinkat(l.getBase(p), l.path, buffer) })
	},
	"getdents": func(d *drawer) call {
		slot := d.drawSlotIf(isDirectory)
		return func(p *process) (any, error) {
			_, seekError := unix.Seek(p.descriptors[slot], 0, unix.SEEK_SET)
			data, err := readToEnd(p.descriptors[slot], make([]byte, 64), unix.Getdents)
			_, _, names := unix.ParseDirent(data, -1, nil)
			slices.Sort(names)
			return names, errors.Join(seekError, err)
		}
	},

	"chmod": func(d *drawer) call {
		l, mode := d.drawExisting(), d.drawMode()
		return withoutValue(func(p *process) error { return unix.Fchmodat(l.getBase(p), l.path, mode, 0) })
	},
	"fchmod": func(d *drawer) call {
		slot, mode := d.drawSlotIf(isNotRemovedDirectory), d.drawMode()
		return withoutValue(func(p *process) error { return unix.Fchmod(p.descriptors[slot], mode) })
	},
	"chown": func(d *drawer) call {
		l, uid, gid, flags := d.drawExisting(), d.drawUID(), d.drawGID(), d.drawFollowFlag()
		return withoutValue(func(p *process) error { return unix.Fchownat(l.getBase(p), l.path, uid, gid, flags) })
	},
	"fchown": func(d *drawer) call {
		slot, uid, gid := d.drawSlotIf(isNotRemovedDirectory), d.drawUID(), d.drawGID()
		return withoutValue(func(p *process) error { return unix.Fchown(p.descriptors[slot], uid, gid) })
	},
	"utimens": func(d *drawer) call {
		l, times, flags := d.drawExisting(), d.drawTimes(), d.drawFollowFlag()
		return withoutValue(func(p *process) error { return unix.UtimesNanoAt(l.getBase(p), l.path, times, flags) })
	},
	"futimens": func(d *drawer) call {
		slot, times := d.drawSlotIf(isNotRemovedDirectory), d.drawTimes()
		return withoutValue(func(p *process) error { return unix.UtimesNanoAt(p.descriptors[slot], "", times, unix.AT_EMPTY_PATH) })
	},

	"setxattr": func(d *drawer) call {
		l, name, flags := d.drawExisting(), d.drawXattrName(), choose(d, "flags %d", 0, 0, unix.XATTR_CREATE, unix.XATTR_REPLACE)
		value := d.drawData()
		return withoutValue(func(p *process) error { return unix.Lsetxattr(l.getPath(p), name, value[:len(value)%300], flags) })
	},
	"set ACL": func(d *drawer) call {
		l, name := d.drawExisting(), choose(d, "%s", "system.posix_acl_access", "system.posix_acl_default")
		value := []byte{2, 0, 0, 0}
		// The tags are owner, named user, group, named group, mask and others.
		for index, id := range []uint32{^uint32(0), 2002, ^uint32(0), 3004, ^uint32(0), ^uint32(0)} {
			value = append(value, 1<<index, 0, choose[byte](d, "%d", 7, 7, 6, 5, 0), 0)
			value = binary.LittleEndian.AppendUint32(value, id)
		}
		return withoutValue(func(p *process) error { return unix.Setxattr(l.getPath(p), name, value, 0) })
	},
	"getxattr": func(d *drawer) call {
		l, name := d.drawXattr()
		size := d.drawSize()
		return withBuffer(size, func(p *process, buffer []byte) (int, error) { return unix.Lgetxattr(l.getPath(p), name, buffer) })
	},
	"listxattr": func(d *drawer) call {
		l, size := d.drawExisting(), d.drawSize()
		return func(p *process) (any, error) {
			buffer := make([]byte, size)
			count, err := unix.Llistxattr(l.getPath(p), buffer)
			return fmt.Sprint(count, splitNames(buffer)), err
		}
	},
	"removexattr": func(d *drawer) call {
		l, name := d.drawXattr()
		return withoutValue(func(p *process) error { return unix.Lremovexattr(l.getPath(p), name) })
	},

	"read": func(d *drawer) call {
		slot, size := d.drawSlot(), d.drawSize()
		return withBuffer(size, func(p *process, buffer []byte) (int, error) { return unix.Read(p.descriptors[slot], buffer) })
	},
	"pread": func(d *drawer) call {
		slot, size, offset := d.drawSlot(), d.drawSize(), d.drawSize()
		return withBuffer(size, func(p *process, buffer []byte) (int, error) { return unix.Pread(p.descriptors[slot], buffer, offset) })
	},
	"write": func(d *drawer) call {
		slot, data := d.drawSlotToWrite(), d.drawData()
		return func(p *process) (any, error) {
			if flags, _ := unix.FcntlInt(uintptr(p.descriptors[slot]), unix.F_GETFL, 0); flags&unix.O_APPEND != 0 {
				p.refreshSize(slot) // For the file offset. pwrite appends without it.
			}
			return unix.Write(p.descriptors[slot], data)
		}
	},
	"pwrite": func(d *drawer) call {
		slot, data, offset := d.drawSlotToWrite(), d.drawData(), d.drawSize()
		return func(p *process) (any, error) { return unix.Pwrite(p.descriptors[slot], data, offset) }
	},
	"lseek": func(d *drawer) call {
		slot, offset := d.drawSlotIf(isRegular), d.drawSize()
		whence := choose(d, "whence %d", unix.SEEK_SET, unix.SEEK_CUR, unix.SEEK_END, unix.SEEK_DATA, unix.SEEK_HOLE)
		return func(p *process) (any, error) { return unix.Seek(p.descriptors[slot], offset, whence) }
	},
	"truncate": func(d *drawer) call {
		l, size := d.drawLocation(unix.S_IFREG, 0), d.drawSize()
		return withoutValue(func(p *process) error { return unix.Truncate(l.getPath(p), size) })
	},
	"ftruncate": func(d *drawer) call {
		slot, size := d.drawSlotToWrite(), d.drawSize()
		return withoutValue(func(p *process) error { return unix.Ftruncate(p.descriptors[slot], size) })
	},
	"fallocate": func(d *drawer) call {
		const keepSize = unix.FALLOC_FL_KEEP_SIZE
		slot, offset, length := d.drawSlotToWrite(), d.drawSize(), d.drawSize()
		mode := choose[uint32](d, "mode %#x", 0, keepSize, unix.FALLOC_FL_PUNCH_HOLE|keepSize, unix.FALLOC_FL_ZERO_RANGE, unix.FALLOC_FL_ZERO_RANGE|keepSize)
		return withoutValue(func(p *process) error { return unix.Fallocate(p.descriptors[slot], mode, offset, length) })
	},
	"fsync": func(d *drawer) call {
		slot := d.drawSlot()
		return withoutValue(func(p *process) error { return unix.Fsync(p.descriptors[slot]) })
	},
	"copy_file_range": func(d *drawer) call {
		source, sourceOffset, destination, offset, length := d.drawSlot(), d.drawSize(), d.drawSlotToWrite(), d.drawSize(), d.drawSize()
		return func(p *process) (any, error) {
			p.refreshSize(source)
			defer p.settleAtime(source)
			return unix.CopyFileRange(p.descriptors[source], new(sourceOffset), p.descriptors[destination], new(offset), int(length), 0)
		}
	},
	"mmap": func(d *drawer) call {
		slot, offset, data := d.drawSlotIf(isPlainRegular), d.drawSize(), d.drawData()
		return func(p *process) (any, error) {
			defer p.settleAtime(slot)
			return swapThroughMapping(p.descriptors[slot], int(offset), data)
		}
	},

	"flock": func(d *drawer) call {
		slot, operation := d.drawSlotIf(isRegular), choose(d, "operation %d", unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN)
		return withoutValue(func(p *process) error { return unix.Flock(p.descriptors[slot], operation|unix.LOCK_NB) })
	},
	"set lock": func(d *drawer) call {
		slot, command, lock := d.drawSlotIf(isRegular), choose(d, "command %d", unix.F_SETLK, unix.F_OFD_SETLK), d.drawLock()
		return withoutValue(func(p *process) error { return unix.FcntlFlock(uintptr(p.descriptors[slot]), command, new(lock)) })
	},
	"test lock": func(d *drawer) call {
		slot, command, lock := d.drawSlotIf(isRegular), choose(d, "command %d", unix.F_GETLK, unix.F_OFD_GETLK), d.drawLock()
		lock.Type %= unix.F_UNLCK
		return func(p *process) (any, error) {
			conflict := lock
			err := unix.FcntlFlock(uintptr(p.descriptors[slot]), command, &conflict)
			return conflict.Type != unix.F_UNLCK, err // Which of several conflicts is reported is unspecified.
		}
	},
}

func (p *process) describePath(directory int, path string, flags int) (any, error) {
	status, err := getStatus(directory, path, flags)
	if err != nil {
		return nil, err
	}
	return p.describeFile(&status), nil
}

// refreshAttributes precedes the calls that use the kernel's cached owner or mode. See
// docs/reference/local-disk-differences.md.
func (p *process) refreshAttributes(slot int) { _ = unix.Fstat(p.descriptors[slot], new(unix.Stat_t)) }

// refreshSize precedes the calls that use the kernel's cached size, which misses
// the changes that are made before a mount has reconnected.
func (p *process) refreshSize(slot int) {
	if p.hasSeenCrash {
		p.refreshAttributes(slot)
	}
}

// settleAtime reads the file as root. Whether mmap and copy_file_range update the
// atime, and before or after the mtime, differs even between ext4 and XFS.
func (p *process) settleAtime(slot int) {
	dirpair.WaitForClockTick()
	if dirpair.SetUser(users[0]) == nil {
		fd, _ := unix.Open(p.getDescriptorPath(slot), unix.O_RDONLY, 0) // A failure shows in the atime.
		_, _ = unix.Read(fd, make([]byte, 1))
		unix.Close(fd)
	}
}

// swapThroughMapping stores data at offset byte by byte, up to the first SIGBUS,
// and describes the bytes that were there.
func swapThroughMapping(fd, offset int, data []byte) (description string, err error) {
	memory, err := unix.Mmap(fd, 0, offset+len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return "", err
	}
	// Whether a store beyond the end stays in the last page is unspecified.
	var status unix.Stat_t
	if unix.Fstat(fd, &status) == nil && offset < int(status.Size)+unix.Getpagesize() {
		data = data[:min(len(data), max(0, int(status.Size)-offset))]
	}
	var previous []byte
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		description, err = fmt.Sprint(describeData(previous), " SIGBUS=", recover() != nil), unix.Munmap(memory)
	}()
	for index, value := range data {
		previous = append(previous, memory[offset+index])
		memory[offset+index] = value
	}
	return "", nil
}
