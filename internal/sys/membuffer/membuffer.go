// Package membuffer allocates large temporary buffers outside the Go heap,
// as far as the machine and the process's cgroup can spare the memory.
package membuffer

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// totalSize is that of all buffers in this process.
var totalSize atomic.Int64

// Allocate returns size zero bytes, which the caller must Free. It fails if all buffers
// together would exceed half of the available memory, or a quarter of the cgroup's limit.
func Allocate(size uint64) (buffer []byte, err error) {
	limit := min(ReadAvailableSize()/2, ReadMemoryLimit()/4)
	if total := uint64(totalSize.Add(int64(size))); total > limit {
		err = fmt.Errorf("buffers of %d bytes would exceed the limit of %d: %w", total, limit, unix.ENOMEM)
	} else {
		buffer, err = unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	}
	if err != nil {
		totalSize.Add(-int64(size))
	}
	return buffer, err
}

// Free takes a result of Allocate, or nil.
func Free(buffer []byte) {
	if buffer != nil {
		totalSize.Add(-int64(len(buffer)))
		_ = unix.Munmap(buffer) // fails only for invalid arguments
	}
}

// RefuseAllocations makes Allocate fail until the result is called. It is for tests.
func RefuseAllocations() (restore func()) {
	const excessiveSize = 1 << 60
	totalSize.Add(excessiveSize)
	return func() { totalSize.Add(-excessiveSize) }
}

// ReadAvailableSize returns the machine's MemAvailable in bytes, or zero if /proc/meminfo cannot be read.
func ReadAvailableSize() uint64 {
	data, _ := os.ReadFile("/proc/meminfo")
	_, rest, _ := bytes.Cut(data, []byte("MemAvailable:"))
	var kibibytes uint64
	_, _ = fmt.Sscan(string(rest), &kibibytes)
	return kibibytes << 10
}

// ReadMemoryLimit returns the limit of this process's cgroup in bytes, or a huge value if it has none.
func ReadMemoryLimit() uint64 { return readCgroupLimit("/proc/self/cgroup", "/sys/fs/cgroup") }

// readCgroupLimit returns the lowest memory limit of the cgroups in membershipFile and their ancestors, in version 1 or 2.
func readCgroupLimit(membershipFile, rootDirectory string) uint64 {
	limit := uint64(math.MaxUint64)
	data, _ := os.ReadFile(membershipFile)
	for line := range strings.Lines(string(data)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		hierarchy, fileName := rootDirectory, "memory.max"
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			hierarchy, fileName = path.Join(rootDirectory, "memory"), "memory.limit_in_bytes"
		} else if controllers != "" {
			continue
		}
		for group = path.Join("/", group); ; group = path.Dir(group) {
			text, _ := os.ReadFile(path.Join(hierarchy, group, fileName))
			if value, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil { // or else it is absent, or "max"
				limit = min(limit, value)
			}
			if group == "/" {
				break
			}
		}
	}
	return limit
}
