package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// The first argument of a storage command. The second is the copy's ID.
const (
	actionCreate = "create" // the third argument is a directory on the file system to copy
	actionMount  = "mount"  // the third is the mountpoint
	actionDelete = "delete"
)

// commandTimeout applies to each action. A creation has a shorter one, since mutations wait for it.
const commandTimeout = 5 * time.Minute

// runCommand runs the site's storage command or, if this server has none, RunLVM.
func (s *Store) runCommand(ctx context.Context, arguments ...string) error {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	if !s.hasSiteCommand() {
		return RunLVM(ctx, arguments)
	}
	_, err := runProgram(ctx, s.options.CommandPath, arguments...)
	return err
}

func (s *Store) hasSiteCommand() bool {
	_, err := os.Lstat(s.options.CommandPath)
	return !errors.Is(err, fs.ErrNotExist)
}

// checkCommand returns an error if no storage command can copy directory.
func (s *Store) checkCommand(directory string) error {
	if s.hasSiteCommand() {
		_, err := exec.LookPath(s.options.CommandPath)
		return err
	} else if _, err := findOrigin(directory); err != nil {
		return fmt.Errorf("%w; move the volume to a thin logical volume, or install a storage command as %s", err, s.options.CommandPath)
	}
	return nil
}

// runProgram returns the standard output. When ctx ends it returns at once, and the
// program's process group gets SIGTERM: after SIGKILL, a file system could stay frozen.
func runProgram(ctx context.Context, path string, arguments ...string) (string, error) {
	const maxMessageSize = 1000
	command := exec.Command(path, arguments...)
	description := strings.Join(command.Args, " ")
	// A file is complete at the exit. A daemon that the program has started could keep a pipe open.
	descriptor, err := unix.MemfdCreate("output", unix.MFD_CLOEXEC)
	if err != nil {
		return "", fmt.Errorf("%s: create a file for its output: %w", description, err)
	}
	output := os.NewFile(uintptr(descriptor), "output")
	defer output.Close()
	var messages bytes.Buffer
	command.Stdout, command.Stderr, command.Dir, command.SysProcAttr = output, &messages, "/", &unix.SysProcAttr{Setpgid: true}
	command.WaitDelay = 100 * time.Millisecond // for the pipe of messages
	if err := command.Start(); err != nil {
		return "", fmt.Errorf("%s: %w", description, err)
	}
	result := make(chan error, 1)
	go func() { result <- command.Wait() }()
	select {
	case <-ctx.Done():
		_ = unix.Kill(-command.Process.Pid, unix.SIGTERM) // it may have just exited
		return "", fmt.Errorf("%s: %w", description, context.Cause(ctx))
	case err := <-result:
		if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
			message := strings.Join(strings.Fields(messages.String()), " ")
			return "", fmt.Errorf("%s: %w: %s", description, err, message[max(len(message)-maxMessageSize, 0):])
		}
	}
	data, err := io.ReadAll(io.NewSectionReader(output, 0, math.MaxInt64))
	if err != nil {
		return "", fmt.Errorf("%s: read its output: %w", description, err)
	}
	return strings.TrimSpace(string(data)), nil
}
