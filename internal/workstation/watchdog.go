package workstation

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel aborts a FUSE connection when its last descriptor closes. A mount
// that is killed while it invalidates a dirty page never gets that far: that
// thread waits, unkillably, for a WRITE that the dead threads would have
// answered, and every caller hangs with it. So a second process aborts the
// connections as soon as the mount begins to die.

const (
	// WatchdogCommand is the subcommand that must call RunWatchdog with its argument.
	WatchdogCommand   = "mount-watchdog"
	parentDeathSignal = syscall.SIGUSR1
	// firstExtraDescriptor is where a child finds exec.Cmd.ExtraFiles.
	firstExtraDescriptor = 3
)

// RunWatchdog waits for its parent's death, and then writes to the abort files that it has inherited.
func RunWatchdog(fileCountText string) error {
	fileCount, err := strconv.Atoi(fileCountText)
	if err != nil {
		return err
	}
	parentDeath := make(chan os.Signal, 1)
	signal.Notify(parentDeath, parentDeathSignal)
	if err := os.Stdout.Close(); err != nil { // tells the parent that it is watched
		return err
	}
	<-parentDeath
	for index := range fileCount {
		_, writeErr := unix.Write(firstExtraDescriptor+index, []byte("1"))
		err = errors.Join(err, writeErr)
	}
	return err
}

// startWatchdog returns once the FUSE connections of devices are watched.
func startWatchdog(devices []uint64) (stop func(), err error) {
	files, err := openAbortFiles(devices)
	for _, file := range files {
		defer file.Close()
	}
	if err != nil {
		return nil, err
	}
	command := exec.Command("/proc/self/exe", WatchdogCommand, strconv.Itoa(len(files)))
	command.Args[0], command.Dir, command.Stderr, command.ExtraFiles = "nelfs", "/", os.Stderr, files
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: parentDeathSignal, Setpgid: true}
	ready, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		// The signal comes when this thread ends, and it does nothing that blocks SIGKILL.
		runtime.LockOSThread()
		err := command.Start()
		if err == nil {
			_, _ = io.Copy(io.Discard, ready)
		}
		if started <- err; err == nil {
			_ = command.Wait() // it is killed
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return func() {
		_ = command.Process.Kill() // it may have been killed already
		<-exited
	}, nil
}

// openAbortFiles opens the connections' abort files in a private instance of
// fusectl, which need not be mounted anywhere.
func openAbortFiles(devices []uint64) (files []*os.File, _ error) {
	context, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen(fusectl)", err)
	}
	defer unix.Close(context)
	if err := unix.FsconfigCreate(context); err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	root, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	defer unix.Close(root)
	for _, device := range devices {
		file, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%d/abort", root, unix.Minor(device)), os.O_WRONLY, 0)
		if errors.Is(err, os.ErrNotExist) { // it has just been unmounted
			continue
		} else if err != nil {
			return files, err
		}
		files = append(files, file)
	}
	return files, nil
}
