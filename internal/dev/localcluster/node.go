package localcluster

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

const (
	startTimeout = 2 * time.Minute
	// stopTimeout is the time that a node has between SIGTERM and SIGKILL.
	stopTimeout = 5 * time.Second
)

// Node is one server or client process, and its files.
type Node struct {
	ClusterDirectory string
	Role             pki.Role
	Index            int
}

// GetName returns the name that commands use, such as "server0".
func (n Node) GetName() string { return string(n.Role) + strconv.Itoa(n.Index) }

func (n Node) getPath(elements ...string) string {
	return filepath.Join(n.ClusterDirectory, n.GetName(), filepath.Join(elements...))
}

// GetConfigPath returns the node's server file or mount file.
func (n Node) GetConfigPath() string { return n.getPath("config.toml") }

// GetMapPath returns the node's cluster map.
func (n Node) GetMapPath() string { return n.getPath("map.toml") }

// GetLogPath returns the file that every run of the node appends its output to.
func (n Node) GetLogPath() string { return n.getPath("log") }

// GetReplicaPaths returns the directories of a server's copy of the given volume.
func (n Node) GetReplicaPaths(volume int) config.ServerVolume {
	parent := n.getPath("disk")
	if volume != n.Index {
		parent = filepath.Join(parent, "standby")
	}
	return config.ServerVolume{ExportDirectory: filepath.Join(parent, "export"), StateDirectory: filepath.Join(parent, "state")}
}

// GetExportPath returns the root of a server's own volume.
func (n Node) GetExportPath() string { return n.GetReplicaPaths(n.Index).ExportDirectory }

// GetStatePath returns the state directory of a server's own volume.
func (n Node) GetStatePath() string { return n.GetReplicaPaths(n.Index).StateDirectory }

// GetVolumeName returns the name of the volume whose first primary is this server.
func (n Node) GetVolumeName() string { return "vol" + strconv.Itoa(n.Index) }

// GetMountpoint returns the root of a client's namespace.
func (n Node) GetMountpoint() string { return filepath.Join(n.ClusterDirectory, "mnt", n.GetName()) }

// GetEndpoint returns where a server listens. The address is a 34-bit hash of the
// node's directory: a host in 127.0.0.0/8 and a port below the ephemeral range.
// It therefore stays reserved while the server is dead.
func (n Node) GetEndpoint() config.Endpoint {
	const firstPort, portCount = 17408, 1024
	hash := sha256.Sum256([]byte(n.getPath()))
	host := netip.AddrFrom4([4]byte{127, 1 + hash[0]%254, hash[1], hash[2]})
	address := netip.AddrPortFrom(host, firstPort+binary.BigEndian.Uint16(hash[3:])%portCount)
	return config.Endpoint{Name: n.GetName(), Address: address.String()}
}

// GetMetricsAddress returns where the node, a server or a client, serves its metrics and health.
func (n Node) GetMetricsAddress() string {
	const portOffset = 9 // as from 7440 to 7449
	address := netip.MustParseAddrPort(n.GetEndpoint().Address)
	return netip.AddrPortFrom(address.Addr(), address.Port()+portOffset).String()
}

// startProcess runs the node with this process's own executable.
func (n Node) startProcess(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return n.Start(ctx, executable)
}

// Start runs the dead, configured node in its own session with the given nelfs
// executable, and returns when it reports readiness through the sd_notify protocol.
func (n Node) Start(ctx context.Context, executable string) error {
	log, err := os.OpenFile(n.GetLogPath(), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	logOffset, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	// Unlike an abstract socket, one in a private directory accepts no other user's message.
	socketDirectory, err := os.MkdirTemp("/tmp", "nelfs-notify-") // $TMPDIR may be too long for a socket address
	if err != nil {
		return err
	}
	defer os.RemoveAll(socketDirectory)
	socket, err := net.ListenPacket("unixgram", socketDirectory+"/socket")
	if err != nil {
		return err
	}
	defer socket.Close()

	subcommand := map[pki.Role]string{pki.RoleServer: "server", pki.RoleClient: "mount"}[n.Role]
	command := exec.Command(executable, subcommand, "--config", n.GetConfigPath())
	command.Dir, command.Stdout, command.Stderr = "/", log, log
	command.Env = append(os.Environ(), "NOTIFY_SOCKET="+socket.LocalAddr().String())
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	// The node must not inherit the calling shell's descriptors: it would keep
	// files on the mounts open, and their locks held, for as long as it runs.
	if err := unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	if err := command.Start(); err != nil {
		return err
	}
	if err = n.recordProcess(command.Process.Pid); err == nil {
		err = waitUntilReady(ctx, command, socket)
	}
	if err != nil {
		_ = command.Process.Kill() // It may have exited already.
		output, readError := io.ReadAll(io.NewSectionReader(log, logOffset, 16<<10))
		return errors.Join(fmt.Errorf("%s did not start: %w; from %s:\n%s", n.GetName(), err, log.Name(), output), readError)
	}
	return nil
}

func waitUntilReady(ctx context.Context, command *exec.Cmd, socket net.PacketConn) error {
	result := make(chan error, 2)
	go func() {
		_, _, err := socket.ReadFrom(make([]byte, 64))
		result <- err
	}()
	go func() {
		_ = command.Wait() // ProcessState has the details.
		result <- errors.New(command.ProcessState.String())
	}()
	return waitForResult(ctx, result)
}

func waitForResult(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(startTimeout):
		return fmt.Errorf("timeout after %s", startTimeout)
	}
}

// stopProcess ends the node's process with SIGTERM or, failing that, SIGKILL.
func (n Node) stopProcess() error {
	if err := n.abortKilledMount(); err != nil {
		return err
	}
	if err := n.SendSignal(syscall.SIGTERM); err != nil {
		return ignoreError(err, os.ErrProcessDone)
	}
	if n.WaitForExit(stopTimeout) == nil {
		return nil
	}
	if err := n.SendSignal(syscall.SIGKILL); err != nil {
		return ignoreError(err, os.ErrProcessDone)
	}
	return errors.Join(n.abortKilledMount(), n.WaitForExit(KillTimeout))
}

// ignoreError returns err unless it is expected.
func ignoreError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
