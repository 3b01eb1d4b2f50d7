// Package trace shows a mount process's calls and state to users of the same
// host, over HTTP on an abstract Unix socket. Privileged root sees every call,
// any other user only its own, and a process in a container nothing.
package trace

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/sys/localsocket"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const requestTimeout = 3 * time.Second

// socketService begins a socket's name, and random text ends it. So no user can
// take the name first, and an upgraded mount need not wait for its predecessor.
const socketService = "@nelfs/trace/"

// Serve starts to answer for the absolute mountpoint, until ctx ends.
func Serve(ctx context.Context, mountpoint string, monitor *client.Monitor) error {
	listener, err := net.Listen("unix", localsocket.GetPrefix(socketService, mountpoint)+rand.Text())
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /volumes", func(response http.ResponseWriter, request *http.Request) {
		// Any other error still gets an answer, since `nelfs doctor` must reach a mount that lacks a capability.
		if err := getPeer(request).CheckNamespaces(); errors.Is(err, localsocket.ErrOtherNamespace) {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		_ = json.NewEncoder(response).Encode(monitor.ListClients()) // the peer has gone
	})
	routes.HandleFunc("GET /counts", func(response http.ResponseWriter, request *http.Request) {
		if err := getPeer(request).CheckNamespaces(); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		counts := map[protocol.Op]uint64{}
		for op, count := range monitor.ReadCounts().Calls {
			if count > 0 && !protocol.Op(op).IsControl() {
				counts[protocol.Op(op)] = count
			}
		}
		_ = json.NewEncoder(response).Encode(counts) // the peer has gone
	})
	routes.HandleFunc("GET /calls", func(response http.ResponseWriter, request *http.Request) { streamCalls(response, request, monitor) })
	routes.HandleFunc("GET /profile", func(response http.ResponseWriter, request *http.Request) { serveProfile(response, request, monitor) })
	server := &http.Server{
		Handler: routes, ReadHeaderTimeout: requestTimeout, MaxHeaderBytes: 16 << 10,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, peerKey{}, connection)
		},
	}
	server.SetKeepAlivesEnabled(false)
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(&peerListener{Listener: listener, counts: map[uint32]int{}}) }()
	return nil
}

// ErrNoMount is the error for a path that no running mount process serves.
var ErrNoMount = errors.New("no running nelfs mount")

// dialMount connects to the process whose mountpoint is the clean absolute path,
// or its nearest ancestor. It makes no call on the mount, which may be hung.
func dialMount(path string) (net.Conn, error) {
	for mountpoint := path; ; mountpoint = filepath.Dir(mountpoint) {
		connections, err := localsocket.ConnectToRoot(localsocket.GetPrefix(socketService, mountpoint))
		if err != nil {
			return nil, err
		}
		if len(connections) > 0 {
			// After `umount --lazy` the previous process remains. The later one usually has the higher ID.
			latest := slices.MaxFunc(connections, func(a, b localsocket.Connection) int { return cmp.Compare(a.Peer.Pid, b.Peer.Pid) })
			for _, connection := range connections {
				if connection != latest {
					_ = connection.Close()
				}
			}
			return latest, nil
		}
		if mountpoint == "/" {
			return nil, fmt.Errorf("%w contains %q; give a path without symlinks below a mountpoint that `findmnt -t fuse.nelfs` lists", ErrNoMount, path)
		}
	}
}

// ErrOtherVersion means that the mount process does not know a request.
var ErrOtherVersion = errors.New("use the version of nelfs that it runs")

func openStream(ctx context.Context, path, target string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://mount"+target, nil)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DialContext:           func(context.Context, string, string) (net.Conn, error) { return dialMount(path) },
		ResponseHeaderTimeout: requestTimeout,
	}
	switch response, err := transport.RoundTrip(request); {
	case errors.Is(err, ErrNoMount):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("the mount process of %q does not answer: %w; it is stopped, or this user has %d connections to it already", path, err, maxConnectionsPerUser)
	case response.StatusCode == http.StatusForbidden:
		defer response.Body.Close()
		cause, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // the status is enough
		return nil, fmt.Errorf("permission denied by the mount process of %q: %s; run this command in the mount's namespaces", path, bytes.TrimSpace(cause))
	case response.StatusCode != http.StatusOK:
		_ = response.Body.Close()
		return nil, fmt.Errorf("the mount process of %q answers %q; %w", path, response.Status, ErrOtherVersion)
	default:
		return response.Body, nil
	}
}

// ListVolumes returns the state of each client of the mount that contains the clean absolute path.
func ListVolumes(ctx context.Context, path string) ([]client.State, error) {
	return fetchValue[[]client.State](ctx, path, "/volumes")
}

// CountCalls returns how many file calls the mount that contains the clean absolute path has made.
func CountCalls(ctx context.Context, path string) (map[protocol.Op]int, error) {
	return fetchValue[map[protocol.Op]int](ctx, path, "/counts")
}

func fetchValue[Value any](ctx context.Context, path, target string) (value Value, _ error) {
	stream, err := openStream(ctx, path, target)
	if err != nil {
		return value, err
	}
	defer stream.Close()
	err = json.NewDecoder(stream).Decode(&value)
	return value, err
}
