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

// IsOtherFile reports whether descriptor is open on a file other than the one with that
// st_dev and st_ino. It causes no FUSE request.
func (t *Thread) IsOtherFile(descriptor int32, device, inode uint64) bool {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", t.id, descriptor), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return err == nil && (unix.Mkdev(status.Dev_major, status.Dev_minor) != device || status.Ino != inode)
}

// ReadPosition returns the file position of a descriptor, or false if that is not open.
func (t *Thread) ReadPosition(descriptor int32) (position uint64, ok bool) {
	content, _ := readProcFile(fmt.Sprintf("/proc/%d/fdinfo/%d", t.id, descriptor))
	_, err := fmt.Sscanf(string(content), "pos: %d", &position)
	return position, err == nil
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
