package daemon

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
)

// stackDumpTimeout is short, because the mount may be suspended meanwhile.
const stackDumpTimeout = 500 * time.Millisecond

// report is a child's result of one step. Every version must read it.
type report struct{ Error string }

// link is one end of the socket between a mount process and its parent, which is
// mount.nelfs or its predecessor. The messages are in gob format.
type link struct {
	file *os.File
	*gob.Encoder
	*gob.Decoder
}

func newLink(descriptor int) link {
	file := os.NewFile(uintptr(descriptor), "socket")
	return link{file, gob.NewEncoder(file), gob.NewDecoder(file)}
}

// child is the parent's view of a mount process that is starting.
type child struct {
	link
	command *exec.Cmd
}

// startChild starts command, with the link at firstExtraDescriptor and its ExtraFiles after that.
func startChild(command *exec.Cmd) (*child, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	c, childEnd := &child{newLink(ends[0]), command}, os.NewFile(uintptr(ends[1]), "socket")
	defer childEnd.Close()
	command.Args[0], command.Dir, command.ExtraFiles = "nelfs", "/", append([]*os.File{childEnd}, command.ExtraFiles...)
	// A descriptor of the calling shell would keep its file open, and its locks held.
	if err := errors.Join(setCloseOnExec(), spin.StartWithoutPriority(command.Start)); err != nil {
		c.file.Close()
		return nil, err
	}
	return c, nil
}

func setCloseOnExec() error {
	return os.NewSyscallError("close_range", unix.CloseRange(firstExtraDescriptor, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC))
}

// receiveReport returns the error that the child reports, or why there is no report.
func (c *child) receiveReport() error {
	var result report
	if err := c.Decode(&result); err != nil {
		return err
	} else if result.Error != "" {
		return errors.New(result.Error)
	}
	return nil
}

// waitForExit differs from Wait in that it also waits for a process that CLONE_PARENT has made a sibling.
func (c *child) waitForExit(timeout time.Duration) {
	_ = c.command.Process.WithHandle(func(pidfd uintptr) {
		for start, count := time.Now(), 0; count < 1 && time.Since(start) < timeout; {
			count, _ = unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, int(exitPollInterval.Milliseconds())) // EINTR
		}
	})
}

// kill returns once the child is dead, with the explanation of the failure cause.
func (c *child) kill(cause error) error {
	if errors.Is(cause, os.ErrDeadlineExceeded) {
		_ = c.command.Process.Signal(unix.SIGQUIT) // it logs its goroutines' stacks, unless it has exited
		c.waitForExit(stackDumpTimeout)
	}
	_ = c.command.Process.Kill() // it may have exited
	c.waitForExit(math.MaxInt64)
	status := "exit status unknown"
	if _ = c.command.Wait(); c.command.ProcessState != nil {
		status = c.command.ProcessState.String()
	}
	c.file.Close()
	switch {
	case errors.Is(cause, io.EOF), errors.Is(cause, unix.EPIPE), errors.Is(cause, unix.ECONNRESET):
		return fmt.Errorf("%s ended without a report (%s); see the mount's log", c.command.Path, status)
	case errors.Is(cause, os.ErrDeadlineExceeded):
		return fmt.Errorf("%s did not answer within %s, and was killed; see the mount's log", c.command.Path, stepTimeout)
	}
	return cause
}

// Parent is a mount process's link to mount.nelfs, or to its predecessor.
type Parent struct{ link }

// OpenParent returns the inherited link.
func OpenParent() (*Parent, error) {
	return &Parent{newLink(firstExtraDescriptor)}, setCloseOnExec()
}

// Report sends the result of a step, and returns err or the failure to send it.
func (p *Parent) Report(err error) error {
	if err != nil {
		_ = p.Encode(report{err.Error()}) // err says more
		return err
	}
	return p.Encode(report{})
}

// Detach tells mount.nelfs that the mount is there. Only then does the process
// leave its process group: the automounter blocks all others at the mountpoint.
func (p *Parent) Detach() {
	_, _ = unix.Setsid() // it is no group's leader
	_ = p.Report(nil)    // the mount stays even if mount.nelfs has been killed
	p.file.Close()
}
