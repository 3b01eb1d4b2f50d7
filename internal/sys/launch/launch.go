// Package launch starts a command with libnelfs.so.
package launch

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
)

const (
	// LibraryName is the library's file name.
	LibraryName = "libnelfs.so"
	// mountType is fusedev.FileSystemType. Importing that package would delay init.
	mountType = "fuse.nelfs"
)

// init executes `nelfs run` without flags, before the packages of the other
// commands initialize, which takes longer than a small job (journal/preload.md).
// After an error, the ordinary command fails in the same way and reports it.
func init() {
	switch arguments := os.Args; {
	case len(arguments) == 2 && arguments[1] == probeArgument:
		probeSystemCalls()
	case len(arguments) < 3 || arguments[1] != "run":
	case !strings.HasPrefix(arguments[2], "-"):
		_ = Exec("", arguments[2:])
	case arguments[2] == "--" && len(arguments) > 3:
		_ = Exec("", arguments[3:])
	}
}

// Exec replaces the process, or returns an error. An empty library selects the default.
func Exec(library string, arguments []string) error {
	library, err := findLibrary(cmp.Or(library, os.Getenv("NELFS_LIBRARY")))
	if err != nil {
		return err
	}
	volumes, err := listVolumePaths()
	if err != nil {
		return err
	}
	program, err := exec.LookPath(arguments[0])
	if err != nil && !errors.Is(err, exec.ErrDot) {
		return err
	}
	if err := errors.Join(
		// The library is last, because it makes some system calls itself.
		appendToVariable("LD_PRELOAD", library),
		// AddressSanitizer otherwise refuses to start behind any preloaded library.
		appendToVariable("ASAN_OPTIONS", "verify_asan_link_order=0"),
		os.Setenv("NELFS_VOLUMES", strings.Join(volumes, ":")),
		approveFilters(),
	); err != nil {
		return err
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = restoreSignals() // a stripped executable still starts the command
	return &os.PathError{Op: "exec", Path: program, Err: unix.Exec(program, arguments, os.Environ())}
}

// findLibrary returns the absolute form of path, or of the default if path is empty.
func findLibrary(path string) (string, error) {
	candidates := []string{path}
	if path == "" {
		executable, err := os.Executable()
		if err != nil {
			return "", err
		}
		candidates = []string{filepath.Join(executable, "..", LibraryName), filepath.Join(executable, "../../lib", LibraryName)}
	}
	index := slices.IndexFunc(candidates, func(candidate string) bool {
		info, err := os.Stat(candidate)
		return err == nil && info.Mode().IsRegular()
	})
	if index < 0 {
		return "", fmt.Errorf("no library at %s: `go build` does not build it. Run `make build` in the source tree, "+
			"then use bin/nelfs or pass --library bin/%s", strings.Join(candidates, " or "), LibraryName)
	}
	path, err := filepath.Abs(candidates[index])
	if strings.ContainsAny(path, " :") {
		return "", fmt.Errorf("LD_PRELOAD cannot name %q, which has a space or a colon; copy it elsewhere and pass --library", path)
	}
	return path, err
}

func listVolumePaths() (paths []string, err error) {
	mounts, err := mounttable.Read()
	for _, mount := range mounts {
		if mount.Type == mountType && !strings.Contains(mount.Path, ":") {
			paths = append(paths, mount.Path)
		}
	}
	return paths, err
}

// appendToVariable adds element to a colon-separated environment variable, once.
func appendToVariable(name, element string) error {
	elements := slices.DeleteFunc(strings.Split(os.Getenv(name), ":"), func(other string) bool { return other == "" || other == element })
	return os.Setenv(name, strings.Join(append(elements, element), ":"))
}
