package caller

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// HasOpenFile reports whether the thread has a descriptor, without O_PATH, for the file with that st_dev and st_ino.
// It causes no FUSE request.
func (t *Thread) HasOpenFile(device, inode uint64) bool {
	_, isFound := t.FindDescriptor(device, inode)
	return isFound
}

// FindDescriptor returns one of the descriptors that HasOpenFile looks for.
func (t *Thread) FindDescriptor(device, inode uint64) (_ int, isFound bool) {
	names, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", t.id))
	for _, name := range names {
		descriptor, err := strconv.ParseInt(name.Name(), 10, 32)
		if err != nil || t.IsOtherFile(int32(descriptor), device, inode) {
			continue
		}
		var position int64
		var flags uint32
		content, _ := readProcFile(fmt.Sprintf("/proc/%d/fdinfo/%d", t.id, descriptor))
		_, err = fmt.Sscanf(string(content), "pos: %d\nflags: %o", &position, &flags)
		if err == nil && flags&unix.O_PATH == 0 {
			return int(descriptor), true
		}
	}
	return -1, false
}

// ListProcesses returns the main threads of the PID namespace.
func ListProcesses() (ids []uint32) {
	names, _ := os.ReadDir("/proc") // the entries before an error are valid
	for _, name := range names {
		if id, err := strconv.ParseUint(name.Name(), 10, 32); err == nil {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}
