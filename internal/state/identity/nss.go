package identity

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	_ "nelmark.example/nelfs/internal/sys/stoptimer" // bounds a stop of the world beside blocked threads
)

// ErrNotFound means that the name service returned no entry. getent(1) gives the
// same answer for an absent entry and for a directory that it cannot reach.
var ErrNotFound = errors.New("no such entry")

// NameService is a command that behaves as getent(1), which is how a program
// without cgo reaches the host's NSS modules. If empty, it is getent.
type NameService []string

func (n NameService) getCommand() []string {
	if len(n) == 0 {
		return []string{"getent"}
	}
	return n
}

func (n NameService) getEntry(ctx context.Context, database, key string) (string, error) {
	return runLookupCommand(ctx, slices.Concat(n.getCommand(), []string{database, "--", key})...)
}

// runLookupCommand returns a command's output, or ErrNotFound for exit status 2.
func runLookupCommand(ctx context.Context, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = append(command.Environ(), "LC_ALL=C", "SSS_NSS_USE_MEMCACHE=NO")
	var messages bytes.Buffer
	command.Stderr, command.WaitDelay = &messages, time.Second // A wrapper's children may keep the pipe open.
	output, err := readOutput(ctx, command)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 2 {
		err = ErrNotFound
	} else if ok {
		err = fmt.Errorf("%w: %.200q", err, messages.Bytes())
	}
	if err != nil {
		return "", fmt.Errorf("%q: %w", arguments, err)
	}
	return string(output), nil
}

// readOutput runs command, and reads its standard output until that or ctx ends.
// command.Output fails WaitDelay after the exit, which a busy server's reader can outlast.
func readOutput(ctx context.Context, command *exec.Cmd) ([]byte, error) {
	pipe, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = pipe.Close() })()
	output, readErr := io.ReadAll(pipe)
	if err := command.Wait(); err != nil && !errors.Is(err, exec.ErrWaitDelay) { // that delay cuts only standard error short
		return nil, err
	} else if readErr != nil {
		return nil, cmp.Or(ctx.Err(), readErr)
	}
	return output, nil
}

func (n NameService) getFields(ctx context.Context, database, key string) ([]string, error) {
	entry, err := n.getEntry(ctx, database, key)
	fields := strings.Split(entry, ":")
	if err == nil && len(fields) < 4 {
		err = fmt.Errorf("%s entry of %q: expected at least 4 fields, got %.80q", database, key, entry)
	}
	return fields, err
}

// FindID returns the ID of name in database, which is "passwd" or "group". A
// number is its own ID, so that it can name an entry that no longer exists.
func (n NameService) FindID(ctx context.Context, database, name string) (uint32, error) {
	if id, err := parseID("ID", name); err == nil {
		return id, nil
	}
	fields, err := n.getFields(ctx, database, name)
	if err != nil {
		return 0, err
	}
	return parseID("ID", fields[2])
}

// fetchAccount asks about one user. It does not enumerate, which Active
// Directory and SSSD's defaults do not allow.
func (n NameService) fetchAccount(ctx context.Context, uid uint32) (*account, error) {
	if err := n.invalidateNSCD(ctx); err != nil {
		return nil, err
	}
	fields, err := n.getFields(ctx, "passwd", strconv.FormatUint(uint64(uid), 10))
	if err != nil {
		return nil, err
	}
	name := fields[0] // It may contain spaces.
	entry, err := n.getEntry(ctx, "initgroups", name)
	if err != nil {
		return nil, err
	}
	var groups []uint32
	for _, text := range append([]string{fields[3]}, strings.Fields(strings.TrimPrefix(entry, name))...) {
		gid, err := parseID("gid", text)
		if err != nil {
			return nil, fmt.Errorf("groups of %q: %w", name, err)
		}
		groups = append(groups, gid)
	}
	found := &account{primaryGID: groups[0], groups: groups}
	found.sortGroups()
	return found, nil
}
