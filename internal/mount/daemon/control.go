package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mount/snapshotindex"
	"nelmark.example/nelfs/internal/sys/localsocket"
)

// Each mount process listens on the abstract socket "@nelfs/mount/HASH/INDEX".
// HASH stands for its mountpoint, and INDEX is the lowest that is free. Several
// processes have one mountpoint after `umount --lazy`, or in different mount
// namespaces; INDEX keeps them from ending each other's sessions, and still lets
// a restarted process end its predecessor's.
//
// A connection carries one request and one reply in JSON, between privileged
// processes of one mount namespace. Every version must read those of all earlier ones.

const (
	socketPrefix = "@nelfs/mount/"
	// These bound the connections of refused clients.
	maxRefusalCount = 16
	refusalTimeout  = 5 * time.Second
)

type controlRequest struct {
	Operation  string     `json:"operation"`
	Executable string     `json:"executable,omitempty"`  // for upgradeOperation
	Flags      uintptr    `json:"flags,omitempty"`       // for remountOperation
	OutageMode OutageMode `json:"outage_mode,omitempty"` // for remountOperation; empty keeps it
	Volume     string     `json:"volume,omitempty"`      // for listSnapshotsOperation and mountSnapshotOperation
	Snapshot   string     `json:"snapshot,omitempty"`    // for mountSnapshotOperation

	connection net.Conn
}

const (
	upgradeOperation       = "upgrade"
	remountOperation       = "remount"
	listSnapshotsOperation = "list-snapshots"
	mountSnapshotOperation = "mount-snapshot"
)

type controlReply struct {
	Mountpoint string                `json:"mountpoint"`
	Error      string                `json:"error,omitempty"`
	PID        int                   `json:"pid,omitempty"`         // of the successor
	Duration   time.Duration         `json:"duration_ns,omitempty"` // of the handoff
	OutageMode OutageMode            `json:"outage_mode,omitempty"` // of the request, if the process has applied it
	Entries    []snapshotindex.Entry `json:"entries,omitempty"`     // for listSnapshotsOperation
}

type controlSocket struct {
	file     *os.File // for a successor
	listener net.Listener
}

func getSocketPrefix(mountpoint string) string {
	return localsocket.GetPrefix(socketPrefix, mountpoint)
}

// listenForControl returns a socket that queues its clients until serve, since the mounts appear earlier.
func listenForControl(mountpoint string) (*controlSocket, error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	for index := 0; ; index++ {
		err := unix.Bind(descriptor, &unix.SockaddrUnix{Name: fmt.Sprint(getSocketPrefix(mountpoint), index)})
		if err == nil {
			_ = unix.Listen(descriptor, unix.SOMAXCONN) // it is a bound stream socket
			return openControlSocket(descriptor)
		} else if !errors.Is(err, unix.EADDRINUSE) {
			return nil, os.NewSyscallError("bind", err)
		}
	}
}

func openControlSocket(descriptor int) (_ *controlSocket, err error) {
	s := &controlSocket{file: os.NewFile(uintptr(descriptor), "control socket")}
	s.listener, err = net.FileListener(s.file)
	return s, err
}

// close frees the index, unless a successor has the socket. The sessions must have ended or passed on.
func (s *controlSocket) close() {
	s.listener.Close()
	s.file.Close()
}

// getMountName returns a name for sessions that fits into protocol.MaxNameSize.
func (s *controlSocket) getMountName(mountpoint string) string {
	return mountpoint[:min(len(mountpoint), 200)] + "#" + strings.TrimPrefix(s.listener.Addr().String(), socketPrefix)
}

// serve makes this process the one that clients see as their peer, and returns the requests for which answerAtOnce returns false.
func (s *controlSocket) serve(answerAtOnce func(controlRequest) bool) <-chan controlRequest {
	_ = unix.Listen(int(s.file.Fd()), unix.SOMAXCONN) // it is a bound stream socket
	requests, refusals := make(chan controlRequest), make(chan struct{}, maxRefusalCount)
	go func() {
		for {
			connection, err := s.listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil { // out of descriptors
				time.Sleep(retryInterval)
				continue
			}
			// Before the goroutine starts, so that only administrators can keep descriptors in use.
			if cause := checkClient(connection); cause != nil {
				select {
				case refusals <- struct{}{}:
					go func() {
						refuseClient(connection, cause)
						<-refusals
					}()
				default:
					connection.Close()
				}
				continue
			}
			go func() {
				request := controlRequest{connection: connection}
				if err := json.NewDecoder(connection).Decode(&request); err != nil {
					connection.Close()
					return
				}
				if !answerAtOnce(request) {
					requests <- request
				}
			}()
		}
	}()
	return requests
}

// checkClient returns nil for a client that could replace or remount this mount without its help.
func checkClient(connection net.Conn) error {
	client, err := localsocket.Identify(connection)
	if err != nil {
		return err
	}
	return client.CheckAdministrator()
}

// refuseClient sends cause, and closes the connection once the request has
// arrived, so that the client's write does not fail before it reads the reply.
func refuseClient(connection net.Conn, cause error) {
	defer connection.Close()
	// The client may have gone, so errors do not matter.
	_ = connection.SetDeadline(time.Now().Add(refusalTimeout))
	_ = json.NewEncoder(connection).Encode(controlReply{Error: fmt.Sprintf("permission denied: %v; run this command as root in the mount's namespaces", cause)})
	_, _ = connection.Read(make([]byte, 2*unix.PathMax))
}

func (p *Process) handleRequest(ctx context.Context, request controlRequest) (isReplaced bool, err error) {
	defer request.connection.Close()
	reply := controlReply{Mountpoint: p.mountpoint}
	switch request.Operation {
	case upgradeOperation:
		if strings.HasPrefix(request.Executable, p.mountpoint+"/") { // its page faults would wait for itself
			err = fmt.Errorf("the new binary %s is on the mount that it would serve; install it on a local disk", request.Executable)
			break
		}
		isReplaced, err = p.handOver(ctx, request.Executable, &reply)
	case remountOperation:
		if err = p.namespace.Remount(request.Flags); err == nil && request.OutageMode != "" {
			p.setOutageMode(request.OutageMode)
			reply.OutageMode = request.OutageMode
		}
	case mountSnapshotOperation:
		err = p.mountSnapshot(config.JoinSnapshotName(request.Volume, request.Snapshot))
	default:
		err = fmt.Errorf("the mount process does not know the operation %q; run `nelfs upgrade` first", request.Operation)
	}
	if err != nil {
		p.options.Logger.Error("request failed", "operation", request.Operation, "error", err)
		reply.Error = err.Error()
	}
	_ = json.NewEncoder(request.connection).Encode(reply) // the command may have been interrupted
	return isReplaced, err
}

// remoteProcess is a connection to a mount process.
type remoteProcess struct {
	net.Conn
	pid int
}

// connectToProcesses returns root's mount processes in this mount namespace whose sockets start with prefix.
func connectToProcesses(prefix string) (processes []remoteProcess, _ error) {
	if os.Geteuid() != 0 {
		return nil, errors.New("only root may control a mount; use sudo")
	}
	connections, err := localsocket.ConnectToRoot(prefix)
	for _, connection := range connections {
		if connection.SharesNamespaces() {
			processes = append(processes, remoteProcess{connection.Conn, int(connection.Peer.Pid)})
		} else {
			connection.Close()
		}
	}
	return processes, err
}

// controlTimeout exceeds the sum of a handoff's timeouts.
const controlTimeout = 90 * time.Second

func (r remoteProcess) call(request controlRequest) (controlReply, error) {
	return r.callWithin(controlTimeout, request)
}

func (r remoteProcess) callWithin(timeout time.Duration, request controlRequest) (reply controlReply, err error) {
	err = errors.Join(r.SetDeadline(time.Now().Add(timeout)), json.NewEncoder(r).Encode(request))
	if err == nil {
		err = json.NewDecoder(r).Decode(&reply)
	}
	if err != nil {
		return reply, fmt.Errorf("mount process %d did not answer: %w; check that it is not stopped, and try again", r.pid, err)
	} else if reply.Error != "" {
		return reply, fmt.Errorf("%s: %s", cmp.Or(reply.Mountpoint, fmt.Sprint("mount process ", r.pid)), reply.Error)
	}
	return reply, nil
}
