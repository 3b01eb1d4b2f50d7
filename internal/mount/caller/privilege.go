package caller

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// CheckInspection returns an error, and its remedy, unless this process can read the system
// calls and memory of other users' threads. Without them it can tell neither the parts of
// one append from separate ones, nor io_uring from read and write. /proc is below root.
func CheckInspection(root string) (remedy string, _ error) {
	readFile := func(path string) string {
		content, _ := os.ReadFile(filepath.Join(root, path)) // empty if it is absent
		return strings.TrimSpace(string(content))
	}
	var capabilities uint64
	_, line, _ := strings.Cut(readFile("/proc/self/status"), "\nCapEff:")
	_, _ = fmt.Sscanf(line, "%x", &capabilities) // zero if it is absent
	switch {
	case readFile("/proc/sys/kernel/yama/ptrace_scope") == "3":
		return "set it to 2, which admits only root, and reboot", errors.New("kernel.yama.ptrace_scope is 3")
	case readFile("/proc/self/syscall") == "":
		return "mount /proc, on a kernel with CONFIG_HAVE_ARCH_TRACEHOOK", errors.New("/proc/self/syscall is unreadable")
	case capabilities&(1<<unix.CAP_SYS_PTRACE) == 0:
		return "run as root with CAP_SYS_ADMIN and CAP_SYS_PTRACE; a container needs --cap-add SYS_PTRACE", errors.New("this process lacks CAP_SYS_PTRACE")
	}
	return "", nil
}
