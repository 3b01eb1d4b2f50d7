// Package localsocket finds the abstract Unix sockets of this host's mount
// processes. Any process of the network namespace can create or connect to a
// socket with such a name, uid 0 of a container too. So both ends check the
// other's uid, capabilities and namespaces.
package localsocket

import (
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// GetPrefix returns how the names of a service's sockets for mountpoint start.
func GetPrefix(service, mountpoint string) string {
	hash := sha256.Sum256([]byte(mountpoint))
	return fmt.Sprintf("%s%x/", service, hash[:8])
}

// Connection is a Unix socket and the process at its other end.
type Connection struct {
	net.Conn
	Peer *unix.Ucred
}

// Identify reads the credentials of the socket's peer.
func Identify(socket net.Conn) (connection Connection, _ error) {
	connection.Conn = socket
	raw, err := socket.(*net.UnixConn).SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) { // it is open
			connection.Peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
		})
	}
	return connection, err
}

// ConnectToRoot connects to each socket whose name starts with prefix, and whose
// process is root with CAP_SYS_ADMIN, as every mount process is.
func ConnectToRoot(prefix string) (connections []Connection, _ error) {
	table, err := os.ReadFile("/proc/net/unix")
	if err != nil {
		return nil, err
	}
	names := slices.DeleteFunc(strings.Fields(string(table)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.Sort(names)
	for _, name := range slices.Compact(names) { // accepted sockets have the name too
		socket, err := net.Dial("unix", name)
		if err != nil { // its process has just exited
			continue
		}
		if connection, err := Identify(socket); err == nil && connection.checkPrivilege() == nil {
			connections = append(connections, connection)
		} else {
			_ = socket.Close()
		}
	}
	return connections, nil
}
