// Package trace shows a mount process's calls and state to users of the same
// host, over HTTP on an abstract Unix socket. The kernel attests each peer's
// uid: root sees every call, and any other user only its own.
package trace

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/client"
)

const requestTimeout = 3 * time.Second

// getSocketPrefix is followed by random text in a socket's name. So no user can
// take the name first, and an upgraded mount need not wait for its predecessor.
func getSocketPrefix(mountpoint string) string {
	hash := sha256.Sum256([]byte(mountpoint))
	return fmt.Sprintf("@nelfs-mount-%x-", hash[:12])
}

func readPeerUID(connection net.Conn) (uint32, error) {
	raw, err := connection.(*net.UnixConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	controlErr := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err := cmp.Or(controlErr, err); err != nil {
		return 0, err
	}
	return peer.Uid, nil
}

// Serve starts to answer for the absolute mountpoint, until ctx ends.
func Serve(ctx context.Context, mountpoint string, monitor *client.Monitor) error {
	listener, err := net.Listen("unix", getSocketPrefix(mountpoint)+rand.Text())
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /volumes", func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(monitor.ListClients()) // the peer has gone
	})
	routes.HandleFunc("GET /calls", func(response http.ResponseWriter, request *http.Request) { streamCalls(response, request, monitor) })
	server := &http.Server{
		Handler: routes, ReadHeaderTimeout: requestTimeout, MaxHeaderBytes: 16 << 10,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, uidKey{}, connection.(*peerConnection).uid)
		},
	}
	server.SetKeepAlivesEnabled(false)
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(&peerListener{Listener: listener, counts: map[uint32]int{}}) }()
	return nil
}

// Mount is a running mount process.
type Mount struct {
	Mountpoint string
	socketName string
}

// ErrNoMount is the error for a path that no running mount process serves.
var ErrNoMount = errors.New("no running nelfs mount")

// FindMount returns the process whose mountpoint is the clean absolute path, or
// its nearest ancestor. It makes no call on the mount, which may be hung.
func FindMount(ctx context.Context, path string) (Mount, error) {
	sockets, err := os.ReadFile("/proc/net/unix")
	if err != nil {
		return Mount{}, err
	}
	for mountpoint := path; ; mountpoint = filepath.Dir(mountpoint) {
		prefix := getSocketPrefix(mountpoint)
		for name := range strings.FieldsSeq(string(sockets)) {
			if mount := (Mount{mountpoint, name}); strings.HasPrefix(name, prefix) {
				if connection, err := mount.dial(ctx, "", ""); err == nil {
					return mount, connection.Close()
				}
			}
		}
		if mountpoint == "/" {
			return Mount{}, fmt.Errorf("%w contains %q; give a path without symlinks below a mountpoint that `findmnt -t fuse.nelfs` lists", ErrNoMount, path)
		}
	}
}

// dial refuses a socket that is not root's, since any user can create one with a similar name.
func (m Mount) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", m.socketName)
	if err != nil {
		return nil, err
	}
	if uid, err := readPeerUID(connection); err != nil || uid != 0 {
		_ = connection.Close()
		return nil, cmp.Or(err, fmt.Errorf("socket %s belongs to uid %d, not to root", m.socketName, uid))
	}
	return connection, nil
}

func (m Mount) openStream(ctx context.Context, target string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://mount"+target, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{DialContext: m.dial, ResponseHeaderTimeout: requestTimeout}).RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("the process of %q does not answer: %w; it is stopped, or this user has %d connections to it already", m.Mountpoint, err, maxConnectionsPerUser)
	}
	if response.StatusCode != http.StatusOK {
		_ = response.Body.Close()
		return nil, fmt.Errorf("the process of %q answers %q; use the version of nelfs that it runs", m.Mountpoint, response.Status)
	}
	return response.Body, nil
}

// ListVolumes returns the state of each volume's client.
func (m Mount) ListVolumes(ctx context.Context) (states []client.State, _ error) {
	stream, err := m.openStream(ctx, "/volumes")
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	err = json.NewDecoder(stream).Decode(&states)
	return states, err
}
