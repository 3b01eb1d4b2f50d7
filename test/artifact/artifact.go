// Package artifact builds the programs that tests execute, once for all test processes of a run.
package artifact

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"
)

// DirectoryVariable names the directory in which the test runner keeps the test binaries and their
// artifacts. A binary in another directory ignores it: a test may have built that one from patched source.
const DirectoryVariable = "NELFS_TEST_BUILD_DIRECTORY"

// MemoryDirectoryVariable names a tmpfs that the test runner mounts for each test, or is empty.
const MemoryDirectoryVariable = "NELFS_TEST_MEMORY_DIRECTORY"

// NelfsName is the name of the artifact that BuildNelfs creates.
const NelfsName = "nelfs"

// BuildFunc creates a file or directory at outputPath.
type BuildFunc func(outputPath string) error

// Get returns the path of the artifact name, which is beside the test binary, so `go test` and the
// runner remove it. Under the runner only the first process calls build. The runner lists a package's
// tests before it starts any, so a call from TestMain delays no test.
func Get(name string, build BuildFunc) (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	if directory := filepath.Dir(executable); directory == os.Getenv(DirectoryVariable) {
		return GetShared(directory, name, build)
	}
	path := executable + "." + name
	return path, build(path)
}

// GetShared returns the path of name in directory, and calls build unless some process has completed it.
func GetShared(directory, name string, build BuildFunc) (string, error) {
	path := filepath.Join(directory, name)
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", os.NewSyscallError("flock", err)
	}
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if err := build(path + ".new"); err != nil {
		return "", err
	}
	return path, os.Rename(path+".new", path)
}

// BuildProgram returns a BuildFunc that runs `go build` with arguments in workingDirectory.
func BuildProgram(workingDirectory string, arguments ...string) BuildFunc {
	return func(outputPath string) error {
		command := exec.Command("go", append([]string{"build", "-buildvcs=false", "-o", outputPath}, arguments...)...)
		command.Dir = workingDirectory
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w\n%s", command, err, output)
		}
		return nil
	}
}

// BuildNelfs returns the BuildFunc of the nelfs binary. workingDirectory is any directory of the module.
func BuildNelfs(workingDirectory string, usesRaceDetector bool) BuildFunc {
	return BuildProgram(workingDirectory, fmt.Sprint("-race=", usesRaceDetector), "nelmark.example/nelfs/cmd/nelfs")
}

// HasRaceDetector reports whether this program was built with the race detector.
func HasRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
