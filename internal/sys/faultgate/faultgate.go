// Package faultgate blocks a system call at its first access to a page, through userfaultfd.
// The call keeps the kernel locks that it has taken, and SIGKILL still ends it.
package faultgate

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of linux/userfaultfd.h.
const (
	apiVersion      = 0xaa
	ioctlAPI        = 0xc018aa3f
	ioctlRegister   = 0xc020aa00
	ioctlUnregister = 0x8010aa01
	modeMissing     = 1
	messageSize     = 32
)

// Gate is a page of zeros on which every access blocks until Open. It is not safe for concurrent use.
type Gate struct {
	descriptor int
	page       []byte
}

// New returns a gate that blocks. It needs CAP_SYS_PTRACE.
func New() (*Gate, error) {
	descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|unix.O_NONBLOCK, 0, 0)
	if errno != 0 {
		return nil, os.NewSyscallError("userfaultfd", errno)
	}
	page, err := unix.Mmap(-1, 0, unix.Getpagesize(), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		unix.Close(int(descriptor))
		return nil, os.NewSyscallError("mmap", err)
	}
	g := &Gate{int(descriptor), page}
	if err = g.control(ioctlAPI, [4]uint64{apiVersion}); err == nil {
		err = g.control(ioctlRegister, [4]uint64{uint64(g.GetAddress()), uint64(len(page)), modeMissing})
	}
	if err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

func (g *Gate) control(request uintptr, argument [4]uint64) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(g.descriptor), request, uintptr(unsafe.Pointer(&argument))); errno != 0 {
		return os.NewSyscallError("ioctl on a userfaultfd", errno)
	}
	return nil
}

// GetAddress returns the address of the page, which is valid until Close.
func (g *Gate) GetAddress() uintptr { return uintptr(unsafe.Pointer(&g.page[0])) }

// WaitForFault reports whether an access has blocked. A signal can end the wait before timeout.
func (g *Gate) WaitForFault(timeout time.Duration) bool {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(g.descriptor), Events: unix.POLLIN}}, int(timeout.Milliseconds())) // the read shows the result
	count, _ := unix.Read(g.descriptor, make([]byte, messageSize))
	return count == messageSize
}

// Open lets the blocked access and all later ones proceed.
func (g *Gate) Open() {
	if g.descriptor < 0 {
		return
	}
	// The close has the same effect, but only once no other descriptor table has a copy.
	_ = g.control(ioctlUnregister, [4]uint64{uint64(g.GetAddress()), uint64(len(g.page))})
	unix.Close(g.descriptor)
	g.descriptor = -1
}

// Close frees the page, to which no access may follow.
func (g *Gate) Close() {
	g.Open()
	_ = unix.Munmap(g.page) // fails only for an invalid range
}
