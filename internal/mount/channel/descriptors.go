package channel

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	atHandleFID    = 0x200 // AT_HANDLE_FID
	fuseHandleType = 0x81  // FILEID_INO64_GEN
)

// File is an O_PATH descriptor of this process for a file that the channel's thread has open.
type File struct {
	Descriptor int
	Device     uint64
	MountID    int32
}

// OpenFile opens the thread's descriptor with that number, without a request to its file system.
func (c *Channel) OpenFile(number uint32) (File, error) {
	descriptor, err := unix.Open(fmt.Sprintf("/proc/%d/fd/%d", c.threadID, number), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return File{}, err
	}
	var status unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status); err != nil {
		unix.Close(descriptor)
		return File{}, err
	}
	return File{descriptor, unix.Mkdev(status.Dev_major, status.Dev_minor), int32(status.Mnt_id)}, nil
}

// ReadNodeID returns the node ID of a file on a FUSE mount, or zero.
func (f File) ReadNodeID() uint64 {
	handle, _, err := unix.NameToHandleAt(f.Descriptor, "", unix.AT_EMPTY_PATH|atHandleFID)
	if errors.Is(err, unix.EINVAL) { // before Linux 6.5
		handle, _, err = unix.NameToHandleAt(f.Descriptor, "", unix.AT_EMPTY_PATH)
	}
	if err != nil || handle.Type() != fuseHandleType || handle.Size() < 8 {
		return 0
	}
	return uint64(binary.NativeEndian.Uint32(handle.Bytes()))<<32 | uint64(binary.NativeEndian.Uint32(handle.Bytes()[4:]))
}

// openPidfd returns a pidfd of the thread or, before Linux 6.9, of its process. It returns -1 after an error.
func openPidfd(processID int, threadID uint32) int {
	const threadFlag = unix.O_EXCL // PIDFD_THREAD
	if pidfd, err := unix.PidfdOpen(int(threadID), threadFlag); err == nil {
		return pidfd
	}
	if pidfd, err := unix.PidfdOpen(processID, 0); err == nil {
		return pidfd
	}
	return -1
}

// CanSendDescriptors returns false once the thread's sockets have proved inaccessible.
func (c *Channel) CanSendDescriptors() bool { return c.pidfd >= 0 }

// SendDescriptor writes descriptor to the thread's socket with that number, if cookie is the lower
// half of its SO_COOKIE: the number may have been reused, or belong to another descriptor table.
// The socket must be one of a socketpair, since a named peer could take the message for one from root.
func (c *Channel) SendDescriptor(number, cookie uint32, descriptor int) error {
	socket, err := unix.PidfdGetfd(c.pidfd, int(number), 0)
	if err != nil {
		unix.Close(c.pidfd)
		c.pidfd = -1
		return err
	}
	defer unix.Close(socket)
	if found, err := unix.GetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_COOKIE); err != nil || uint32(found) != cookie {
		return fmt.Errorf("descriptor %d of thread %d is not the socket with cookie %d", number, c.threadID, cookie)
	}
	peer, _ := unix.Getpeername(socket) // nil after an error
	if address, ok := peer.(*unix.SockaddrUnix); !ok || address.Name != "" && address.Name != "@" {
		return fmt.Errorf("descriptor %d of thread %d is not from socketpair", number, c.threadID)
	}
	return unix.Sendmsg(socket, nil, unix.UnixRights(descriptor), nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}
