package launch

import (
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// filterCountVariable is the number of seccomp filters that kill no process for the library's system calls.
	filterCountVariable = "NELFS_SECCOMP_FILTERS"
	probeArgument       = "probe-seccomp"
)

// librarySystemCalls are those that the library makes although the program may not.
var librarySystemCalls = []uintptr{
	unix.SYS_STATX, unix.SYS_STATFS, unix.SYS_READLINKAT, unix.SYS_GETXATTR, unix.SYS_FGETXATTR, unix.SYS_DUP3,
}

// probeSystemCalls makes each of librarySystemCalls, with arguments for which it fails, and exits.
func probeSystemCalls() {
	_ = unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}) // a core file is harmless
	for _, number := range librarySystemCalls {
		_, _, _ = unix.RawSyscall6(number, 0, 0, 0, 0, 0, 0)
	}
	os.Exit(0)
}

// approveFilters sets filterCountVariable if this process has seccomp filters, and a child survives probeSystemCalls.
func approveFilters() error {
	status, _ := os.ReadFile("/proc/self/status") // without it, no filter is approved
	_, rest, _ := strings.Cut(string(status), "\nSeccomp_filters:\t")
	count, _, _ := strings.Cut(rest, "\n")
	if count == "" || count == "0" || exec.Command("/proc/self/exe", probeArgument).Run() != nil {
		return nil
	}
	return os.Setenv(filterCountVariable, count)
}
