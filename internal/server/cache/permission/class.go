// Package permission has this server's kernel check a user's access to files that are on another server.
// It keeps one empty proxy inode on a private tmpfs for each distinct type, mode, owner, group and ACL.
//
// Invariants:
//   - It stores the inputs of checks, and never a verdict.
//   - A proxy inode is complete before its Class exists, and never changes. Its name is never reused,
//     so a check of a removed one fails.
package permission

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// DefaultClassCount classes take about 64 MB of kernel memory.
const DefaultClassCount = 1 << 16

// maxTotalACLSize bounds the ACLs of all classes. One can have 64 KiB.
const maxTotalACLSize = 32 << 20

// inputs are what generic_permission in fs/namei.c reads of an inode for a read, search or execution.
type inputs struct {
	mode, uid, gid uint32
	acl            string
}

// Class is the files that give every user the same verdict.
type Class struct {
	inputs    inputs
	name      string // of the proxy inode
	isRemoved atomic.Bool
}

// IsRemoved reports whether the class has made room for another. Every check of it then fails.
func (c *Class) IsRemoved() bool { return c.isRemoved.Load() }

// Table has the proxy inodes. It is safe for concurrent use.
type Table struct {
	rootFD        int // of a mount that is in no namespace
	maxClassCount int

	mu           sync.Mutex
	classes      map[inputs]*Class
	lastNumber   uint64
	totalACLSize int
}

// NewTable returns a Table that keeps at most maxClassCount classes. It needs CAP_SYS_ADMIN.
func NewTable(maxClassCount int) (*Table, error) {
	contextFD, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen(tmpfs)", err)
	}
	defer unix.Close(contextFD)
	if err := errors.Join(unix.FsconfigSetString(contextFD, "mode", "0711"), unix.FsconfigCreate(contextFD)); err != nil {
		return nil, os.NewSyscallError("fsconfig(tmpfs)", err)
	}
	rootFD, err := unix.Fsmount(contextFD, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NOATIME)
	if err != nil {
		return nil, os.NewSyscallError("fsmount(tmpfs)", err)
	}
	return &Table{rootFD: rootFD, maxClassCount: maxClassCount, classes: map[inputs]*Class{}}, nil
}

// Close frees the proxy inodes. No other use of the table or its checkers may overlap or follow it.
func (t *Table) Close() { unix.Close(t.rootFD) }

// FindClass returns the class of a file with attributes and the access ACL acl, which may be empty.
// The class is nil for a file that is neither a directory nor regular.
func (t *Table) FindClass(attributes *protocol.Attributes, acl []byte) (*Class, error) {
	if !attributes.IsDirectory() && attributes.GetType() != unix.S_IFREG {
		return nil, nil
	}
	key := inputs{attributes.Mode & (unix.S_IFMT | 0o777), attributes.UID, attributes.GID, string(acl)}
	t.mu.Lock()
	defer t.mu.Unlock()
	if class := t.classes[key]; class != nil {
		return class, nil
	}
	for _, random := range t.classes {
		if len(t.classes) < t.maxClassCount && t.totalACLSize+len(acl) <= maxTotalACLSize {
			break
		}
		t.removeClassLocked(random)
	}
	t.lastNumber, t.totalACLSize = t.lastNumber+1, t.totalACLSize+len(acl)
	class := &Class{inputs: key, name: strconv.FormatUint(t.lastNumber, 36)}
	if err := t.createProxy(class); err != nil {
		t.removeClassLocked(class)
		return nil, fmt.Errorf("create a proxy inode with mode %#o, uid %d, gid %d and an ACL of %d bytes: %w", key.mode, key.uid, key.gid, len(acl), err)
	}
	t.classes[key] = class
	return class, nil
}

func (c *Class) isDirectory() bool { return c.inputs.mode&unix.S_IFMT == unix.S_IFDIR }

func (t *Table) removeClassLocked(class *Class) {
	class.isRemoved.Store(true)
	delete(t.classes, class.inputs)
	t.totalACLSize -= len(class.inputs.acl)
	flags := 0
	if class.isDirectory() {
		flags = unix.AT_REMOVEDIR
	}
	_ = unix.Unlinkat(t.rootFD, class.name, flags) // fails only if its creation has
}

func (t *Table) createProxy(class *Class) (err error) {
	if class.isDirectory() {
		err = unix.Mkdirat(t.rootFD, class.name, 0)
	} else {
		err = unix.Mknodat(t.rootFD, class.name, unix.S_IFREG, 0)
	}
	if err != nil {
		return err
	}
	fd, err := unix.Openat(t.rootFD, class.name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	expected := &class.inputs
	err = errors.Join(unix.Fchown(fd, int(expected.uid), int(expected.gid)), unix.Fchmod(fd, expected.mode&0o777))
	if expected.acl != "" {
		err = errors.Join(err, unix.Fsetxattr(fd, record.AccessACLName, []byte(expected.acl), 0))
	}
	var actual unix.Stat_t
	if err := errors.Join(err, unix.Fstat(fd, &actual)); err != nil {
		return err
	}
	if actual.Mode != expected.mode || actual.Uid != expected.uid || actual.Gid != expected.gid { // an ACL sets the mode too
		return fmt.Errorf("the result has mode %#o, uid %d and gid %d", actual.Mode, actual.Uid, actual.Gid)
	}
	return nil
}
