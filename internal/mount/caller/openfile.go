package caller

import (
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// HasOpenFile reports whether the thread has a descriptor, without O_PATH, for the file with that st_dev and st_ino.
// It causes no FUSE request.
func (t *Thread) HasOpenFile(device, inode uint64) bool {
	names, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", t.id))
	return slices.ContainsFunc(names, func(name os.DirEntry) bool {
		descriptor, err := strconv.ParseInt(name.Name(), 10, 32)
		if err != nil || t.IsOtherFile(int32(descriptor), device, inode) {
			return false
		}
		var position int64
		var flags uint32
		content, _ := readProcFile(fmt.Sprintf("/proc/%d/fdinfo/%d", t.id, descriptor))
		_, err = fmt.Sscanf(string(content), "pos: %d\nflags: %o", &position, &flags)
		return err == nil && flags&unix.O_PATH == 0
	})
}
