package localsocket

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrOtherNamespace is the error for a peer in a container, or outside this process's.
var ErrOtherNamespace = errors.New("the peer is in another mount, user or PID namespace")

// CheckNamespaces returns nil if the process that connected is in this process's
// mount and user namespaces. A uid and capabilities mean nothing without that.
func (c Connection) CheckNamespaces() error { return c.inspectClient(c.compareNamespaces) }

// CheckAdministrator is CheckNamespaces for a process that must also have uid 0 and CAP_SYS_ADMIN.
func (c Connection) CheckAdministrator() error {
	return c.inspectClient(c.checkPrivilege, c.compareNamespaces)
}

// SharesNamespaces reports whether the process that listens is in this process's mount and user namespaces.
func (c Connection) SharesNamespaces() bool { return c.compareNamespaces() == nil }

func (c Connection) compareNamespaces() error {
	if c.Peer.Pid == 0 {
		return ErrOtherNamespace
	}
	for _, name := range []string{"mnt", "user"} {
		own, ownErr := os.Readlink("/proc/self/ns/" + name)
		peer, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", c.Peer.Pid, name))
		switch {
		case name == "user" && errors.Is(ownErr, os.ErrNotExist): // the kernel has no user namespaces
		case err != nil:
			return fmt.Errorf("inspect the peer, which needs CAP_SYS_PTRACE: %w", err)
		case peer != own:
			return ErrOtherNamespace
		}
	}
	return nil
}

// checkPrivilege needs no privilege itself.
func (c Connection) checkPrivilege() error {
	if c.Peer.Pid == 0 { // capget would describe this thread
		return ErrOtherNamespace
	}
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: c.Peer.Pid}, &sets[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	if c.Peer.Uid != 0 || sets[0].Permitted&(1<<unix.CAP_SYS_ADMIN) == 0 {
		return fmt.Errorf("process %d with uid %d is not root with CAP_SYS_ADMIN", c.Peer.Pid, c.Peer.Uid)
	}
	return nil
}

// inspectClient runs checks that find the client by its process ID. The client
// may have exited and left the socket to a child, and its ID to a stranger. So
// the process that had the ID during the checks must itself be connected.
func (c Connection) inspectClient(checks ...func() error) error {
	if c.Peer.Pid == 0 {
		return ErrOtherNamespace
	}
	process, err := unix.PidfdOpen(int(c.Peer.Pid), 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(process)
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	directory := fmt.Sprintf("/proc/%d/fd/", c.Peer.Pid)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	isConnected := slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		target, _ := os.Readlink(directory + entry.Name()) // empty if it was just closed
		number, _ := strconv.Atoi(entry.Name())
		return strings.HasPrefix(target, "socket:") && readPeerName(process, number) == c.LocalAddr().String()
	})
	if !isConnected {
		return fmt.Errorf("process %d has no connection to %s, or inspecting it needs CAP_SYS_PTRACE", c.Peer.Pid, c.LocalAddr())
	}
	return nil
}

// readPeerName returns the address that a Unix socket of another process is connected to, or "".
func readPeerName(process, descriptor int) string {
	socket, err := unix.PidfdGetfd(process, descriptor, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(socket)
	address, _ := unix.Getpeername(socket) // nil if it is not connected
	if address, ok := address.(*unix.SockaddrUnix); ok {
		return address.Name
	}
	return ""
}
