package doctor

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/kernel"
)

// Kernel examines the kernel whose /proc, /sys and /dev are below Root. The zero value is this host's.
type Kernel struct{ Root string }

// readSetting returns the empty string if the kernel has no such file.
func (k Kernel) readSetting(path string) string {
	content, _ := os.ReadFile(filepath.Join(k.Root, path))
	return strings.TrimSpace(string(content))
}

func (k Kernel) readSysctl(name string) string {
	return k.readSetting("/proc/sys/" + strings.ReplaceAll(name, ".", "/"))
}

func (k Kernel) isOlderThan(major, minor int) bool {
	var release [2]int
	_, _ = fmt.Sscanf(k.readSysctl("kernel.osrelease"), "%d.%d", &release[0], &release[1]) // an unreadable release counts as 0.0
	return slices.Compare(release[:], []int{major, minor}) < 0
}

func (k Kernel) checkRelease() Finding {
	return newFinding("kernel", "Linux %s", k.readSysctl("kernel.osrelease")).raiseIf(k.isOlderThan(5, 12), Failure, "upgrade to Linux 5.12 or later")
}

// checkSysctl accepts a setting that is absent, as some are in a network namespace.
func (k Kernel) checkSysctl(name string, minimum int, purpose string) []Finding {
	value, err := strconv.Atoi(k.readSysctl(name))
	if err != nil {
		return nil
	}
	return []Finding{newFinding("limits", "%s is %d", name, value).
		raiseIf(value < minimum, Warning, fmt.Sprintf("%s; put %s=%d in /etc/sysctl.d/nelfs.conf and run `sysctl --system`", purpose, name, minimum))}
}

// checkDescriptorLimit reads this process's hard limit, which Go makes the soft one.
func (k Kernel) checkDescriptorLimit(minimum int, purpose string) Finding {
	_, line, _ := strings.Cut(k.readSetting("/proc/self/limits"), "Max open files")
	soft, hard := 0, math.MaxInt
	_, _ = fmt.Sscan(line, &soft, &hard) // "unlimited" leaves the default
	return newFinding("limits", "this process may open %d files", hard).
		raiseIf(hard < minimum, Warning, fmt.Sprintf("%s; start nelfs with LimitNOFILE=%d or more", purpose, minimum))
}

// CheckForServer returns the findings about a host that runs `nelfs server`.
func (k Kernel) CheckForServer() []Finding {
	return slices.Concat(
		[]Finding{k.checkRelease(), k.checkDescriptorLimit(20_000, "each client takes a descriptor for each volume")},
		k.checkSysctl("net.core.somaxconn", 4096, "all clients connect at once after a restart"),
		k.checkSysctl("net.ipv4.neigh.default.gc_thresh3", 8192, "each client on the server's subnet takes an ARP entry"),
		k.checkSysctl("kernel.threads-max", 32_768, "each call that waits for the disk takes a thread"),
	)
}

// CheckForMount returns the findings about a host that runs `nelfs mount`.
func (k Kernel) CheckForMount() []Finding {
	findings := []Finding{
		k.checkRelease(), k.checkFUSE(), k.checkForwarding(),
		k.checkDescriptorLimit(20_000, "each thread that uses the mount takes descriptors in it"),
	}
	for _, problem := range kernel.CheckSysctls(k.Root) { // after checkFUSE, which loads the module
		findings = append(findings, Finding{Failure, "FUSE", problem.GetCause(), problem.GetRemedy()})
	}
	return findings
}

func (k Kernel) checkFUSE() Finding {
	device, err := os.OpenFile(filepath.Join(k.Root, "/dev/fuse"), os.O_RDWR, 0) // this loads the module
	if err != nil {
		return NewFailure("FUSE", err, "run `modprobe fuse` as root; a container needs --device /dev/fuse, CAP_SYS_ADMIN and CAP_SYS_PTRACE")
	}
	_ = device.Close()
	if !slices.Contains(strings.Fields(k.readSetting("/proc/filesystems")), "fusectl") {
		return Finding{Failure, "FUSE", "the kernel has no fusectl file system", "use a kernel with CONFIG_FUSE_FS"}
	}
	return newFinding("FUSE", "/dev/fuse opens")
}

func (k Kernel) checkForwarding() Finding {
	if remedy, err := caller.CheckInspection(k.Root); err != nil {
		return Finding{Failure, "forwarding", err.Error() + ", so callers' system calls are unreadable and a mount does not start", remedy}
	}
	if err := caller.TrackSystemCalls(); err != nil {
		return Finding{Warning, "forwarding", err.Error() + ", so each path component costs a round trip", caller.TrackingRemedy}
	}
	return newFinding("forwarding", "callers' system calls are readable")
}

// CheckClock reports whether a time service disciplines this host's clock.
func CheckClock() Finding {
	state, err := unix.Adjtimex(new(unix.Timex))
	if err != nil || state == unix.TIME_ERROR {
		return Finding{Warning, "clock", "the kernel does not report the clock as synchronized", clockRemedy}
	}
	return newFinding("clock", "synchronized")
}
