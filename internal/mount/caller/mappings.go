package caller

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// MayStoreToFile is false if the thread is known to have no writable shared mapping of that inode.
// It can block while the thread's fault holds the lock of its address space.
func MayStoreToFile(threadID uint32, device, inode uint64) bool {
	mappings, err := readProcFile(fmt.Sprintf("/proc/%d/maps", threadID))
	deviceText, inodeText := fmt.Sprintf("%02x:%02x", unix.Major(device), unix.Minor(device)), strconv.FormatUint(inode, 10)
	for line := range strings.Lines(string(mappings)) {
		// The fields are the addresses, the permissions, the offset, the device and the inode.
		if fields := strings.Fields(line); len(fields) >= 5 && fields[3] == deviceText && fields[4] == inodeText &&
			strings.Contains(fields[1], "w") && strings.HasSuffix(fields[1], "s") {
			return true
		}
	}
	return err != nil
}
