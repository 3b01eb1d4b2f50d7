package main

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

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// The kernel aborts a FUSE connection when its last descriptor closes. A mount
// that is killed while it invalidates a dirty page never gets that far: that
// thread waits, unkillably, for a WRITE that the dead threads would have
// answered, and every caller hangs with it. So a second process aborts the
// connections as soon as the mount begins to die.

const (
	watchdogCommand     = "mount-watchdog"
	parentDeathSignal   = syscall.SIGUSR1
	firstAbortFileIndex = 3
)

func init() {
	rootCommand.AddCommand(&cobra.Command{Use: watchdogCommand + " FILE_COUNT", Hidden: true, Args: cobra.ExactArgs(1), RunE: runWatchdog})
}

func runWatchdog(_ *cobra.Command, arguments []string) error {
	fileCount, err := strconv.Atoi(arguments[0])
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
		_, writeErr := unix.Write(firstAbortFileIndex+index, []byte("1"))
		err = errors.Join(err, writeErr)
	}
	return err
}

// startWatchdog returns once the FUSE mounts at paths are watched.
func startWatchdog(paths []string) (stop func(), err error) {
	command := exec.Command("/proc/self/exe", watchdogCommand, strconv.Itoa(len(paths)))
	command.Args[0], command.Dir, command.Stderr = "nelfs", "/", os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: parentDeathSignal, Setpgid: true}
	command.ExtraFiles, err = openAbortFiles(paths)
	for _, file := range command.ExtraFiles {
		defer file.Close()
	}
	if err != nil {
		return nil, err
	}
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
func openAbortFiles(paths []string) (files []*os.File, _ error) {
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
	for _, path := range paths {
		var status unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil { // makes no upcall
			return files, &os.PathError{Op: "statx", Path: path, Err: err}
		}
		file, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%d/abort", root, status.Dev_minor), os.O_WRONLY, 0)
		if err != nil {
			return files, err
		}
		files = append(files, file)
	}
	return files, nil
}
