// Package libc lets a Go test program use libnelfs.so. With the build tag libc its
// functions call the C library, and otherwise they are those of package unix.
package libc

import (
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildLibrary builds a libnelfs.so in outputDirectory,
// and returns the environment entry that loads it. It is for a package in test/.
func BuildLibrary(outputDirectory string) (string, error) {
	path := filepath.Join(outputDirectory, "libnelfs.so")
	if output, err := exec.Command("make", "-C", "../../preload", "OUTPUT="+path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return "LD_PRELOAD=" + path, nil
}
