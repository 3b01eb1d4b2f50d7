package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/internal/sys/mounttable"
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
	if needsOwnUnit() { // systemd-run executes the program in its own place
		path, _ := exec.LookPath("systemd-run") // mount(8) passes no PATH to its helpers
		command = exec.Command(cmp.Or(path, "/bin/systemd-run"), append([]string{"--scope", "--quiet", "--collect", "--description=nelfs mount", "--", executable}, arguments...)...)
	}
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

// needsOwnUnit reports whether systemd would kill the mount process together with
// something else: the automounter when that restarts, or a login session.
func needsOwnUnit() bool {
	groups, _ := os.ReadFile("/proc/self/cgroup") // without it, systemd does not run
	_, err := os.Stat("/run/systemd/system")      // as in sd_booted(3)
	return err == nil && !strings.Contains(string(groups), ".mount\n")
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

// Remount changes the MS_ flags of a running mount, and its OutageMode if options has one.
func Remount(mountpoint string, options MountOptions) error {
	processes, errs := selectProcesses([]string{mountpoint})
	for _, process := range processes {
		reply, err := process.call(controlRequest{Operation: remountOperation, Flags: options.Flags, OutageMode: options.OutageMode})
		if err == nil && reply.OutageMode != options.OutageMode {
			err = fmt.Errorf("%s: the mount process does not know the option %q; run `nelfs upgrade` first", mountpoint, options.OutageMode)
		}
		errs = errors.Join(errs, err, process.Close())
	}
	return errs
}

// Unmount unmounts a mountpoint with its volumes, or nothing if one is in use.
// flags may have MNT_DETACH and MNT_FORCE.
func Unmount(mountpoint string, flags int) error {
	path, pathErr := mounttable.ResolvePath(mountpoint)
	table, err := mounttable.Read()
	root, _ := table.FindTop(path)
	if !strings.HasPrefix(root.Source, fusefs.SourcePrefix) { // systemd has unmounted the volumes first, and the mount process then the tmpfs
		return errors.Join(pathErr, err)
	}
	mounts := append(table.ListDescendants(root), root)
	for _, mount := range mounts {
		// A working directory in the tmpfs or the index of snapshots holds nothing.
		if flags == 0 && (mount.Type == fusedev.FileSystemType && isBusy(mount.Path) || !strings.HasPrefix(mount.Source, fusefs.SourcePrefix)) {
			return fmt.Errorf("%s is busy; end the processes that `fuser -vm %[1]s` lists and unmount what is below it, or use `umount --lazy`", mount.Path)
		}
	}
	for _, mount := range mounts {
		mountFlags := flags
		if mount.Type != fusedev.FileSystemType {
			mountFlags |= unix.MNT_DETACH
		}
		// EINVAL: the mount process has removed it.
		if err := unix.Unmount(mount.Path, mountFlags); err != nil && !errors.Is(err, unix.EINVAL) {
			return &os.PathError{Op: "unmount", Path: mount.Path, Err: err}
		}
		err = errors.Join(err, mounttable.SetUserOptions(mount.Source, mount.Path, ""))
	}
	return err
}

// isBusy uses MNT_EXPIRE, which only marks an idle mount. Any use removes the mark.
func isBusy(path string) bool {
	removeMark := func() { _ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t)) } // the lookup suffices
	removeMark()
	defer removeMark()
	return errors.Is(unix.Unmount(path, unix.MNT_EXPIRE), unix.EBUSY)
}
