package mounttable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// userTablePath is where libmount keeps the options that the kernel does not
// know. umount(8) and systemd add them to the mount with that source and target.
const userTablePath = "/run/mount/utab"

var escaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// SetUserOptions replaces the comma-separated options of target, which need not be mounted yet.
func SetUserOptions(source, target, options string) error {
	if err := os.MkdirAll(filepath.Dir(userTablePath), 0o755); err != nil {
		return err
	}
	lock, err := os.OpenFile(userTablePath+".lock", os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return os.NewSyscallError("flock", err)
	}
	table, err := os.ReadFile(userTablePath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	targetField := "TARGET=" + escaper.Replace(target)
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(string(table))), func(line string) bool {
		return slices.Contains(strings.Split(strings.TrimSuffix(line, "\n"), " "), targetField)
	})
	if options != "" {
		lines = append(lines, fmt.Sprintf("SRC=%s %s ROOT=/ OPTS=%s\n", escaper.Replace(source), targetField, options))
	}
	const temporaryPath = userTablePath + ".nelfs"
	if err := errors.Join(os.WriteFile(temporaryPath, []byte(strings.Join(lines, "")), 0o644), os.Chmod(temporaryPath, 0o644)); err != nil {
		return err
	}
	return os.Rename(temporaryPath, userTablePath)
}
