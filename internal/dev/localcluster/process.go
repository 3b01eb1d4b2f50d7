package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/sys/fusectl"
)

// KillTimeout bounds the wait for a process to exit after SIGKILL.
const KillTimeout = time.Minute

// identifyProcess returns a string that no other process ever has, even one with
// the same pid: the pid, the start time and the boot ID. The inode number of the
// node's directory keeps a copy of a cluster from claiming the original's nodes.
func (n Node) identifyProcess(pid int) (string, error) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return "", err
	}
	// proc_pid_stat(5): field 3 follows the parenthesized name, and field 22 is the start time.
	startTime := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])[22-3]
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var directory unix.Stat_t
	err = errors.Join(err, unix.Stat(n.getPath(), &directory))
	return fmt.Sprintf("%d %s %d %s", pid, startTime, directory.Ino, bootID), err
}

// recordProcess writes the pid file for scripts, and the process file that this
// package relies on. pid is a child that has not been reaped.
func (n Node) recordProcess(pid int) error {
	identity, err := n.identifyProcess(pid)
	if err != nil {
		return err
	}
	return errors.Join(replaceFile(n.getPath("process"), identity), replaceFile(n.getPath("pid"), fmt.Sprintln(pid)))
}

func replaceFile(path, text string) error {
	if err := os.WriteFile(path+".new", []byte(text), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// GetPID returns the process ID of the node's latest run.
func (n Node) GetPID() (int, error) {
	text, err := os.ReadFile(n.getPath("pid"))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// useProcess calls use with a pidfd for the node's process. The error is
// os.ErrProcessDone if that has exited, reaped or not.
func (n Node) useProcess(use func(pid, pidfd int) error) error {
	recorded, err := os.ReadFile(n.getPath("process"))
	if errors.Is(err, os.ErrNotExist) {
		return os.ErrProcessDone
	} else if err != nil {
		return err
	}
	var pid int
	if _, err := fmt.Sscan(string(recorded), &pid); err != nil {
		return os.ErrProcessDone // A crash of this machine left the file empty.
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err == nil {
		defer unix.Close(pidfd)
	}
	// Compared after opening, so that pidfd cannot refer to a later process.
	if current, err := n.identifyProcess(pid); errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) || (err == nil && current != string(recorded)) {
		return os.ErrProcessDone
	} else if err != nil {
		return err
	}
	if errors.Is(err, unix.ESRCH) || (err == nil && pollExit(pidfd, 0)) {
		return os.ErrProcessDone
	} else if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	return use(pid, pidfd)
}

// pollExit reports whether all threads of a process exit within timeout. Its
// descriptors are closed by then.
func pollExit(pidfd int, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); ; {
		remaining := max(0, time.Until(deadline).Milliseconds())
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, int(remaining))
		if !errors.Is(err, unix.EINTR) {
			return count == 1
		}
	}
}

// SendSignal signals the node's process, and never another that reuses its pid.
// The error is os.ErrProcessDone if the node is dead.
func (n Node) SendSignal(signal syscall.Signal) error {
	return n.useProcess(func(_, pidfd int) error {
		return os.NewSyscallError("pidfd_send_signal", ignoreError(unix.PidfdSendSignal(pidfd, signal, nil, 0), unix.ESRCH))
	})
}

var errRunning = errors.New("is running")

// WaitForExit returns nil once the node is dead, or an error after timeout. It
// extends timeout to KillTimeout for a process that has been sent SIGKILL.
func (n Node) WaitForExit(timeout time.Duration) error {
	return ignoreError(n.useProcess(func(pid, pidfd int) error {
		if isKilled(pid) {
			timeout = KillTimeout
		}
		if !pollExit(pidfd, timeout) {
			return fmt.Errorf("%s %w as process %d", n.GetName(), errRunning, pid)
		}
		return nil
	}), os.ErrProcessDone)
}

// abortKilledMount lets a client exit that was killed together with its watchdog.
func (n Node) abortKilledMount() error {
	return ignoreError(n.useProcess(func(pid, pidfd int) error {
		if n.Role != pki.RoleClient || !isKilled(pid) || pollExit(pidfd, time.Second) {
			return nil
		}
		return fusectl.AbortBelow(n.GetMountpoint(), "fuse.nelfs")
	}), os.ErrProcessDone)
}

var pendingSignalsPattern = regexp.MustCompile(`ShdPnd:\s*([0-9a-f]+)`)

func isKilled(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // A reaped process has none.
	match := pendingSignalsPattern.FindSubmatch(status)
	if match == nil {
		return false
	}
	pending, _ := strconv.ParseUint(string(match[1]), 16, 64)
	return pending&(1<<(syscall.SIGKILL-1)) != 0
}
