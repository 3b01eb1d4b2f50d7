package caller

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// MayHaveRootOn returns false if the thread's root directory is certainly not on the file system with that st_dev.
// It causes no FUSE request.
func (t *Thread) MayHaveRootOn(device uint64) bool {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/root", t.id), unix.AT_STATX_DONT_SYNC, 0, &status)
	return err != nil || unix.Mkdev(status.Dev_major, status.Dev_minor) == device
}
