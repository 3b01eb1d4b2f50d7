package volume

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckDisk precedes a reply with errno. If that comes from the failure of the
// whole file system and there is a standby, it stops the volume, so that the
// standby answers the call instead. Reads alone would never make a flush fail.
func (v *Volume) CheckDisk(errno unix.Errno) {
	if errno != unix.EIO && errno != unix.EROFS && errno != unix.EUCLEAN || v.mirror.Load() == nil {
		return
	}
	if err := v.stateLock.Sync(); err != nil {
		_ = v.fail(fmt.Errorf("a call got %w, and its file system has failed: %w", errno, err))
	}
}
