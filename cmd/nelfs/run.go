package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/fusedev"
	"nelmark.example/nelfs/internal/mounttable"
)

const libraryName = "libnelfs.so"

func init() {
	command := &cobra.Command{
		Use:   "run [--library FILE] -- COMMAND...",
		Short: "Run a command with " + libraryName + ", which makes its path calls on a mount faster",
		Long: "Run a command with " + libraryName + ", which makes its path calls on a mount faster.\n\n" +
			"The command replaces this process, so the exit status is the command's.",
		Args:                  cobra.MinimumNArgs(1),
		DisableFlagsInUseLine: true,
	}
	command.Flags().SetInterspersed(false)
	library := command.Flags().String("library", "", "the library `FILE` (default $NELFS_LIBRARY, or "+libraryName+" beside this binary or in ../lib)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return runWithLibrary(cmp.Or(*library, os.Getenv("NELFS_LIBRARY")), arguments)
	}
	rootCommand.AddCommand(command)
}

func runWithLibrary(library string, arguments []string) error {
	library, err := findLibrary(library)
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
	); err != nil {
		return err
	}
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
		candidates = []string{filepath.Join(executable, "..", libraryName), filepath.Join(executable, "../../lib", libraryName)}
	}
	index := slices.IndexFunc(candidates, func(candidate string) bool {
		info, err := os.Stat(candidate)
		return err == nil && info.Mode().IsRegular()
	})
	if index < 0 {
		return "", fmt.Errorf("no library at %s: `go build` does not build it. Run `make build` in the source tree, "+
			"then use bin/nelfs or pass --library bin/%s", strings.Join(candidates, " or "), libraryName)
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
		if mount.Type == fusedev.FileSystemType && !strings.Contains(mount.Path, ":") {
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
