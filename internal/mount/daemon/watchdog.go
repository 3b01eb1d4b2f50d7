package daemon

import (
	"errors"
	"io"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/fusectl"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/sys/stoptimer"
)

// The kernel aborts a FUSE connection when its last descriptor closes. A mount
// that is killed while it invalidates a dirty page never gets that far: that
// thread waits, unkillably, for a WRITE that the dead threads would have
// answered, and every caller hangs with it. So a second process aborts the
// connections as soon as the mount begins to die. It first drops their pages,
// which nothing would keep current any more, and does that for a stopped mount too.
//
// The watchdog's drop can block in the same way. If it is killed then, it keeps the
// connection open. So both processes lock each abort file: see openOrphanedConnections.

const (
	mountLock fusectl.LockClass = iota
	watchdogLock
)

const (
	// WatchdogCommand is the subcommand that must call RunWatchdog with its argument.
	WatchdogCommand   = "mount-watchdog"
	parentDeathSignal = syscall.SIGUSR1
	// firstExtraDescriptor is where a child finds exec.Cmd.ExtraFiles.
	firstExtraDescriptor = 3
	// filesPerConnection are its abort file, and its fusedev.PageFiles.
	filesPerConnection = 4
)

// RunWatchdog waits for its parent's death, and then ends the connections whose files it has inherited.
func RunWatchdog(fileCountText string) error {
	fileCount, err := strconv.Atoi(fileCountText)
	if err != nil {
		return err
	}
	stoptimer.AllowIdling(func(bool) {}) // 20 wake-ups a second cost more than the idle mount (journal/farm-limits.md)
	parentDeath := make(chan os.Signal, 1)
	signal.Notify(parentDeath, parentDeathSignal)
	if err := os.Stdout.Close(); err != nil { // tells the parent that it is watched
		return err
	}
	var connections []watchedConnection
	for first := firstExtraDescriptor; first < firstExtraDescriptor+fileCount; first += filesPerConnection {
		connection := watchedConnection{
			abortFile: os.NewFile(uintptr(first), "abort"), device: first + 1,
			nodeIDs: os.NewFile(uintptr(first+2), "paged nodes"), stallTimer: os.NewFile(uintptr(first+3), "page timer"),
		}
		connections = append(connections, connection)
		go connection.dropPagesAtStalls()
	}
	<-parentDeath
	var group errgroup.Group
	for _, connection := range connections {
		group.Go(connection.abort)
	}
	return group.Wait()
}

// watchedConnection is the inherited files of one connection.
type watchedConnection struct {
	abortFile, nodeIDs, stallTimer *os.File
	device                         int
}

func (c watchedConnection) dropPagesAtStalls() {
	for expiryCount := make([]byte, 8); ; {
		if _, err := c.stallTimer.Read(expiryCount); err != nil {
			return
		}
		fusedev.DropInheritedPages(c.device, c.nodeIDs)
	}
}

func (c watchedConnection) abort() error {
	fusedev.DropInheritedPages(c.device, c.nodeIDs)
	_, err := c.abortFile.WriteString("1")
	return err
}

// startWatchdog returns once the FUSE connections are watched. The keys are their st_dev.
func startWatchdog(connections map[uint64]fusedev.PageFiles) (stop func(), err error) {
	// The mountLock is taken before the watchdogLock, and released after it.
	lockedFiles, err := fusectl.OpenAbortFiles(slices.Collect(maps.Keys(connections)))
	for _, file := range lockedFiles {
		err = errors.Join(err, fusectl.AddLock(file, mountLock))
	}
	var files []*os.File
	defer func() {
		if closeFiles(files); err != nil {
			closeFiles(lockedFiles)
		}
	}()
	if err != nil {
		return nil, err
	}
	for device, pages := range connections {
		opened, err := openConnectionFiles(device, pages)
		if err != nil {
			return nil, err
		}
		files = append(files, opened...)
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
		err := startWithBlockedSignal(command)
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
		closeFiles(lockedFiles)
	}, nil
}

// startWithBlockedSignal starts command from a locked thread, which keeps parentDeathSignal blocked.
// The child inherits that mask, so a signal that precedes its signal.Notify stays pending, and is not discarded.
func startWithBlockedSignal(command *exec.Cmd) error {
	var blocked unix.Sigset_t
	blocked.Val[0] = 1 << (parentDeathSignal - 1)
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, nil); err != nil {
		return os.NewSyscallError("pthread_sigmask", err)
	}
	return spin.StartWithoutPriority(command.Start)
}

// openConnectionFiles returns no file for a connection that has just ended, and so closed its own.
func openConnectionFiles(device uint64, pages fusedev.PageFiles) ([]*os.File, error) {
	files, err := fusectl.OpenAbortFiles([]uint64{device})
	for _, file := range files {
		err = errors.Join(err, fusectl.AddLock(file, watchdogLock))
	}
	for _, file := range []*os.File{pages.Device, pages.NodeIDs, pages.StallTimer} {
		raw, _ := file.SyscallConn()               // fails only for a nil file
		_ = raw.Control(func(descriptor uintptr) { // fails only for a closed file
			duplicate, duplicateErr := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
			err = errors.Join(err, duplicateErr)
			if duplicateErr == nil {
				files = append(files, os.NewFile(uintptr(duplicate), file.Name()))
			}
		})
	}
	if err != nil || len(files) < filesPerConnection {
		closeFiles(files)
		return nil, err
	}
	return files, nil
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}
