package kernel

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"nelmark.example/nelfs/internal/mount/fusedev"
)

// SysctlError is a setting below fs.fuse with which a mount would be unsafe.
type SysctlError struct {
	Name                 string
	Value, RequiredValue int
	Effect               string
}

// GetCause describes the setting and its effect.
func (e *SysctlError) GetCause() string {
	return fmt.Sprintf("%s is %d, so %s", e.Name, e.Value, e.Effect)
}

// GetRemedy describes how to correct the setting.
func (e *SysctlError) GetRemedy() string {
	return fmt.Sprintf("put %s=%d in /etc/sysctl.d/nelfs.conf, run `sysctl --system`, and mount again", e.Name, e.RequiredValue)
}

func (e *SysctlError) Error() string { return e.GetCause() + "; " + e.GetRemedy() }

// CheckSysctls returns the unsafe settings in the /proc below root. The kernel reads them once for each
// connection, at its INIT. One that is absent has its default, as before Linux 6.13.
func CheckSysctls(root string) (problems []*SysctlError) {
	check := func(name string, minimum, maximum int, effect string) {
		text, _ := os.ReadFile(filepath.Join(root, "/proc/sys/fs/fuse", name))
		if value, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && (value < minimum || value > maximum) {
			problems = append(problems, &SysctlError{"fs.fuse." + name, value, minimum, effect})
		}
	}
	const abortEffect = "one long wait for a lock or a server would make the kernel abort the mount"
	check("default_request_timeout", 0, 0, abortEffect)
	check("max_request_timeout", 0, 0, abortEffect)
	check("max_pages_limit", fusedev.MaxDataSize/os.Getpagesize(), math.MaxInt, "the kernel would split appends where the mount cannot detect it")
	return problems
}
