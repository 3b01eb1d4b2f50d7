package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"nelmark.example/nelfs/internal/cluster/pki"
)

// Socket names are relative to the member's directory, and have the form
// HOST:PORT that etcd expects. So a member's peer URL is the same on every
// server: there etcd listens on it, and elsewhere a relay to that server does.
const clientSocketName = "client:0"

func getPeerSocketName(server string) string {
	hash := sha256.Sum256([]byte(server)) // A name can be too long for a socket, or contain colons.
	return fmt.Sprintf("peer-%x:0", hash[:8])
}

func getPeerURL(server string) string { return "unix://" + getPeerSocketName(server) }

// getSocketPath is short enough for sockaddr_un, however long the directory's path is.
func getSocketPath(directory uintptr, name string) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", directory, name)
}

// dialLocal may run while the directory is being closed.
func (m *member) dialLocal(name string) (socket net.Conn, err error) {
	raw, err := m.directory.Load().SyscallConn() // It fails for nil.
	if err != nil {
		return nil, err
	}
	closedErr := raw.Control(func(directory uintptr) { socket, err = net.Dial("unix", getSocketPath(directory, name)) })
	return socket, cmp.Or(closedErr, err)
}

func (m *member) relayInbound(socket net.Conn, name string) {
	if local, err := m.dialLocal(name); err == nil {
		relayStreams(socket, local)
	}
}

// startRelays listens for etcd's connections to each server of the map that has no relay yet.
func (m *member) startRelays() error {
	for server := range m.coordinator.getMap().Servers {
		if server == m.name || m.relays[server] != nil {
			continue
		}
		path := getSocketPath(m.directory.Load().Fd(), getPeerSocketName(server))
		_ = os.Remove(path) // Listen reports a socket that remains.
		listener, err := net.Listen("unix", path)
		if err != nil {
			return err
		}
		m.relays[server] = listener
		go func() {
			for {
				switch local, err := listener.Accept(); {
				case err == nil:
					go m.relayOutbound(local, server)
				case errors.Is(err, net.ErrClosed):
					return
				default:
					time.Sleep(retryDelay) // There are no descriptors left.
				}
			}
		}()
	}
	return nil
}

func (m *member) relayOutbound(local net.Conn, server string) {
	defer local.Close()
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if remote, err := m.coordinator.dial(ctx, server, pki.ProtocolEtcdPeer); err == nil {
		relayStreams(remote, local)
	}
}

// relayStreams copies in both directions, and closes both streams when either ends.
func relayStreams(remote, local net.Conn) {
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source) // etcd reconnects after any error.
		local.Close()
		remote.Close()
	}
	go copyStream(remote, local)
	copyStream(local, remote)
}
