package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mount/fusefs"
)

// A mount process starts its successor with its descriptors, and they exchange:
//
//	predecessor                 successor
//	an empty fusefs.State  ──►  loads its configuration, and probes the kernel
//	                       ◄──  report
//	suspends; the State    ──►  adopts it
//	                       ◄──  report
//	true, the commit       ──►  starts its watchdog, and then to serve
//	exits                  ◄──  report
//
// Before the commit the successor has changed nothing outside itself, so after
// any failure the predecessor kills it and resumes.

const (
	// HandoffVersion is the format of this exchange, of the descriptors and of
	// fusefs.State. A new field whose zero value is right keeps the version.
	HandoffVersion = 1
	// TakeOverFlag is the flag of `nelfs mount` that has the predecessor's HandoffVersion.
	TakeOverFlag = "take-over"
	// OutageModeFlag has the predecessor's OutageMode. A version without hard mounts refuses it.
	OutageModeFlag = "outage-mode"

	stepTimeout = 10 * time.Second
	// suspendTimeout outlasts a call to a dead server.
	suspendTimeout = 40 * time.Second

	controlDescriptor        = firstExtraDescriptor + 1
	firstNamespaceDescriptor = firstExtraDescriptor + 2
)

// handOver replaces this process with executable. After isReplaced, it must not touch the mount.
func (p *Process) handOver(ctx context.Context, executable string, reply *controlReply) (isReplaced bool, err error) {
	defer func() {
		if err != nil && !isReplaced {
			err = fmt.Errorf("process %d goes on serving, since the upgrade failed: %w", os.Getpid(), err)
		}
	}()
	supervisor, err := connectToSupervisor()
	if err != nil {
		return false, err
	} else if supervisor != nil {
		defer supervisor.Close()
	}
	command := exec.Command(executable, "mount", "--config", p.options.ConfigFile, "--"+TakeOverFlag, strconv.Itoa(HandoffVersion), p.mountpoint)
	if mode := p.options.OutageMode; mode != "" {
		command.Args = append(command.Args, "--"+OutageModeFlag, string(mode))
	}
	command.Stdout, command.Stderr, command.ExtraFiles = os.Stdout, os.Stderr, append([]*os.File{p.control.file}, p.namespace.ListFiles()...)
	if supervisor != nil { // systemd waits for a main process to stop only if that is its child
		command.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_PARENT}
	}
	successor, err := startChild(command)
	if err != nil {
		return false, err
	}
	if err := successor.runStep(&fusefs.State{}); err != nil {
		return false, successor.kill(err)
	}
	ctx, cancel := context.WithTimeout(ctx, suspendTimeout)
	defer cancel()
	start := time.Now()
	state, resume, err := p.namespace.Suspend(ctx)
	if err != nil {
		return false, successor.kill(err)
	}
	if err = successor.runStep(state); err == nil {
		err = errors.Join(ctx.Err(), successor.file.SetDeadline(time.Time{}))
	}
	if err == nil {
		err = successor.Encode(true)
	}
	if err != nil {
		defer resume()
		return false, successor.kill(err)
	}
	if err := successor.receiveReport(); err != nil { // the watchdog ends the mount's calls
		return true, fmt.Errorf("the new process died after it had taken over: %w; mount %s again", successor.kill(err), p.mountpoint)
	}
	p.control.close() // until its exit, this process would accept the successor's connections
	p.stopWatchdog()
	reply.PID, reply.Duration = command.Process.Pid, time.Since(start)
	p.options.Logger.Info("handed the mount over", "mountpoint", p.mountpoint, "pid", reply.PID, "duration", reply.Duration)
	if supervisor != nil {
		_, err = fmt.Fprintf(supervisor, "MAINPID=%d", reply.PID)
	}
	return true, err
}

// connectToSupervisor returns the socket of sd_notify(3), if any. It fails if the
// exit of this process would be taken for the end of the mount.
func connectToSupervisor() (net.Conn, error) {
	address := os.Getenv("NOTIFY_SOCKET")
	if os.Getpid() == 1 {
		return nil, errors.New("it is the first process of a container, which would end with it; restart the container instead")
	} else if address == "" {
		return nil, nil
	}
	socket, err := net.Dial("unixgram", address)
	if err != nil {
		return nil, fmt.Errorf("its supervisor cannot be told of a new process (%w); restart the mount through the supervisor instead", err)
	}
	return socket, nil
}

func (c *child) runStep(state *fusefs.State) error {
	if err := c.file.SetDeadline(time.Now().Add(stepTimeout)); err != nil {
		return err
	}
	if err := c.Encode(state); errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return c.receiveReport() // a child that stopped reading may have said why
}

// TakeOver returns once this process serves the mount of its parent, whose
// HandoffVersion is version. The caller reports an error to the parent.
func TakeOver(options Options, parent *Parent, version int) (_ *Process, err error) {
	if version != HandoffVersion {
		return nil, fmt.Errorf("the running process hands over in format %d, and this version reads format %d; unmount and mount again instead", version, HandoffVersion)
	}
	p := newProcess(options)
	if p.control, err = openControlSocket(controlDescriptor); err != nil {
		return nil, err
	}
	var state fusefs.State
	if err := parent.Decode(&state); err != nil {
		return nil, fmt.Errorf("read the format of the running process: %w; unmount and mount again instead", err)
	}
	fusefs.ProbeKernel() // before the report, after which programs wait, and their requests need annotations
	if err := errors.Join(parent.Report(nil), parent.Decode(&state)); err != nil {
		return nil, fmt.Errorf("read the state of the running process: %w", err)
	}
	if err := checkVolumes(state.Volumes, options.Settings.ClusterMap); err != nil {
		return nil, err
	}
	p.mountpoint, p.subdirectory = state.Mountpoint, state.Subdirectory
	if p.path, err = parseSource(state.Source); err != nil {
		return nil, err
	}
	var start func()
	if p.namespace, start, err = fusefs.Adopt(p.getNamespaceOptions(), &state, firstNamespaceDescriptor, p.getClientOptions); err != nil {
		return nil, err
	}
	if err := errors.Join(parent.Report(nil), parent.Decode(new(bool))); err != nil {
		return nil, fmt.Errorf("the running process did not hand over: %w", err)
	}
	// After the commit, until which the predecessor may kill this process and resume. Before
	// start, from which a death can leave a thread blocked and the connections open.
	if err := p.restartWatchdog(); err != nil {
		options.Logger.Error("serving without a watchdog until the next upgrade", "error", err)
	}
	start()
	p.requests = p.control.serve(p.answerAtOnce)
	_ = parent.Report(nil) // the mount is this process's, whatever has become of the parent
	parent.file.Close()
	return p, nil
}

// checkVolumes fails if one of the predecessor's volumes is not in clusterMap.
func checkVolumes(volumes []fusefs.VolumeState, clusterMap config.ClusterMap) error {
	for _, volume := range volumes {
		if _, exists := clusterMap.Volumes[volume.Client.Volume]; !exists && !config.IsSnapshotName(volume.Client.Volume) { // abortDeletedSnapshots ends a deleted one
			return fmt.Errorf("volume %s is mounted, but no longer in the cluster map; unmount it first", volume.Client.Volume)
		}
	}
	return nil
}
