package workstation

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/fusedev"
	"nelmark.example/nelfs/internal/mounttable"
)

const (
	journalSocketPath = "/run/systemd/journal/stdout"
	defaultLogPath    = "/var/log/nelfs-mount.log"
)

// StartInBackground runs this program with arguments, and returns once that has
// called Parent.Detach. An empty logPath selects the journal, if there is one.
func StartInBackground(logPath string, arguments ...string) error {
	if os.Geteuid() != 0 {
		return errors.New("only root may mount; use sudo, or an fstab entry with x-systemd.automount")
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := openLog(logPath)
	if err != nil {
		return fmt.Errorf("open the log: %w; name another with -o log=FILE", err)
	}
	defer log.Close()
	// The automounter reads this process's output to its end, so the child must not share that.
	command := exec.Command(executable, arguments...)
	command.Stdout, command.Stderr = log, log
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "NOTIFY_SOCKET=") })
	process, err := startChild(command)
	if err != nil {
		return err
	}
	if err := process.receiveReport(); err != nil {
		return process.kill(err)
	}
	return nil
}

func openLog(path string) (*os.File, error) {
	if path == "" {
		if journal, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: journalSocketPath}); err == nil {
			defer journal.Close()
			// As in sd_journal_stream_fd(3): identifier, unit, priority, and four switches.
			if _, err := fmt.Fprintf(journal, "nelfs\n\n6\n0\n0\n0\n0\n"); err != nil {
				return nil, err
			}
			return journal.File()
		}
		path = defaultLogPath
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
}

// RegisterUnmountHelper makes umount(8) call umount.nelfs for a mountpoint that
// has volumes mounted below it, which would otherwise make it busy.
func RegisterUnmountHelper(mountpoint string) error {
	_, top, err := findMount(mountpoint)
	if err != nil || top.Type == fusedev.FileSystemType {
		return err
	}
	// This only adds a line to libmount's table of options, /run/mount/utab.
	return runCommand("mount", "--fake", "--internal-only", "--no-canonicalize", "-t", top.Type, "-o", "helper=nelfs,_netdev", top.Source, top.Path)
}

func findMount(mountpoint string) (mounttable.Table, mounttable.Mount, error) {
	path, pathErr := mounttable.ResolvePath(mountpoint)
	table, err := mounttable.Read()
	top, exists := table.FindTop(path)
	if err = errors.Join(pathErr, err); err == nil && !exists {
		err = fmt.Errorf("%s is not mounted", path)
	}
	return table, top, err
}

// runCommand runs a program of util-linux. mount(8) passes no PATH to its helpers.
func runCommand(name string, arguments ...string) error {
	path, err := exec.LookPath(name)
	if err != nil {
		path = "/bin/" + name
	}
	if output, err := exec.Command(path, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", path, err, output)
	}
	return nil
}

// Remount changes the MS_ flags of a running mount.
func Remount(mountpoint string, flags uintptr) error {
	processes, errs := selectProcesses([]string{mountpoint})
	for _, process := range processes {
		_, err := process.call(controlRequest{Operation: remountOperation, Flags: flags})
		errs = errors.Join(errs, err, process.Close())
	}
	return errs
}

// Unmount unmounts a mountpoint with its volumes, or nothing if one is in use.
// flags may have MNT_DETACH and MNT_FORCE.
func Unmount(mountpoint string, flags int) error {
	table, top, err := findMount(mountpoint)
	if err != nil {
		return err
	}
	volumes := table.ListDescendants(top)
	for _, volume := range volumes {
		if flags == 0 && (volume.Type != fusedev.FileSystemType || isBusy(volume.Path)) {
			return fmt.Errorf("%s is busy; end the processes that `fuser -vm %[1]s` lists and unmount what is below it, or use `umount --lazy`", volume.Path)
		}
	}
	for _, volume := range volumes {
		// EINVAL: the mount process has removed a dead predecessor's mount.
		if err := unix.Unmount(volume.Path, flags); err != nil && !errors.Is(err, unix.EINVAL) {
			return &os.PathError{Op: "unmount", Path: volume.Path, Err: err}
		}
	}
	// Lazily, since a working directory in the empty tmpfs holds nothing. This also updates /run/mount/utab.
	return runCommand("umount", "--internal-only", "--lazy", top.Path)
}

// isBusy uses MNT_EXPIRE, which only marks an idle mount. Any use removes the mark.
func isBusy(path string) bool {
	removeMark := func() { _ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t)) } // the lookup suffices
	removeMark()
	defer removeMark()
	return errors.Is(unix.Unmount(path, unix.MNT_EXPIRE), unix.EBUSY)
}
