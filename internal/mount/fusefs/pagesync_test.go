package fusefs

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A page that an unlock dropped would take a direct read that has pinned it along.
func TestUnlockKeepsPages(t *testing.T) {
	first, _ := startMounts(t)
	writeFile(t, first+"/file", "....")
	descriptor := openFile(t, first+"/file", unix.O_RDWR)
	mapping := mapFile(t, descriptor, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE)
	var residency byte
	for range 10 { // A mount that stalls drops its pages too.
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
		mapping[0]++
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_UN))
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency)))
		require.Zero(t, errno)
		if residency&1 != 0 {
			return
		}
	}
	t.Fatal("each unlock dropped the page")
}
