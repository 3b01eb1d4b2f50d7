package tree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From fs/xfs/libxfs/xfs_fs.h.
const (
	xfsListAttributesByHandle = 0x4058587a // XFS_IOC_ATTRLIST_BY_HANDLE
	xfsRootNamespace          = 0x2        // XFS_IOC_ATTR_ROOT
	xfsSecureNamespace        = 0x8        // XFS_IOC_ATTR_SECURE
	xfsMaxListSize            = 64 << 10
)

// xfsHandle is struct xfs_handle.
type xfsHandle struct {
	_          uint64 // ha_fsid, which the kernel ignores
	length, _  uint16
	generation uint32
	inode      uint64
}

// xfsListRequest is struct xfs_fsop_attrlist_handlereq.
type xfsListRequest struct {
	_                     [3]uint64
	handle                *xfsHandle
	handleSize            uint32
	_                     [2]uint64
	_                     [4]uint32 // the cursor, which each call advances
	namespace, bufferSize uint32
	buffer                *[xfsMaxListSize]byte
}

// xfsACLNames maps the names under which XFS stores ACLs to those that listxattr adds.
var xfsACLNames = map[string]string{"trusted.SGI_ACL_FILE": "system.posix_acl_access", "trusted.SGI_ACL_DEFAULT": "system.posix_acl_default"}

// ListXattrNames returns the names of all of file's extended attributes, even if
// they exceed the 64 KiB at which listxattr gives E2BIG. It requires privilege.
func (t *Tree) ListXattrNames(file *File) (names []string, _ error) {
	list, err := file.ListXattrs()
	if !errors.Is(err, unix.E2BIG) || t.fileSystemType != unix.XFS_SUPER_MAGIC {
		return strings.FieldsFunc(string(list), func(r rune) bool { return r == 0 }), err
	}
	for _, namespace := range []struct {
		flag   uint32
		prefix string
	}{{0, "user."}, {xfsRootNamespace, "trusted."}, {xfsSecureNamespace, "security."}} {
		err := t.visitXFSXattrs(file, namespace.flag, func(name string) {
			if names = append(names, namespace.prefix+name); xfsACLNames[namespace.prefix+name] != "" {
				names = append(names, xfsACLNames[namespace.prefix+name])
			}
		})
		if err != nil {
			return nil, fmt.Errorf("list over 64 KiB of extended attribute names, which needs CAP_SYS_ADMIN: %w", err)
		}
	}
	return names, nil
}

func (t *Tree) visitXFSXattrs(file *File, namespace uint32, visit func(name string)) error {
	handle := &xfsHandle{generation: uint32(file.KernelID.Generation ^ t.salt), inode: file.KernelID.Inode}
	handle.length = uint16(unsafe.Sizeof(*handle) - unsafe.Offsetof(handle.length) - unsafe.Sizeof(handle.length))
	buffer, order := new([xfsMaxListSize]byte), binary.NativeEndian
	request := xfsListRequest{handle: handle, handleSize: uint32(unsafe.Sizeof(*handle)), namespace: namespace, bufferSize: xfsMaxListSize, buffer: buffer}
	// The buffer is a struct xfs_attrlist: a count, a flag, and the offset of each value size and name.
	for hasMore := true; hasMore; hasMore = order.Uint32(buffer[4:]) != 0 {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(t.rootFD), xfsListAttributesByHandle, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return errno
		}
		for index := range order.Uint32(buffer[:]) {
			name, _, _ := bytes.Cut(buffer[order.Uint32(buffer[8+4*index:])+4:], []byte{0})
			visit(string(name))
		}
	}
	return nil
}
