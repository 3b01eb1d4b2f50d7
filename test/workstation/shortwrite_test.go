package workstation_test

import (
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWriteAfterUpgradeDoesNotContinueAnEndedOne(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const size, readableSize = 4 << 20, 2 << 20
	f := newFixture(t)
	f.mount("nelfs:/vol0")
	file := f.open(f.mountpoint+"/log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(buffer)) }()
	writeBuffer := func() int { // with the same value in every argument register
		count, _, errno := unix.Syscall6(unix.SYS_WRITE, file.Fd(), uintptr(unsafe.Pointer(&buffer[0])), size, 0, 0, 0)
		require.Zero(t, errno)
		return int(count)
	}
	require.NoError(t, unix.Mprotect(buffer[readableSize:], unix.PROT_NONE))
	require.Equal(t, readableSize, writeBuffer())
	// Another thread upgrades, so that this one makes no call on the mount between its writes.
	upgraded := make(chan struct{})
	go func() {
		defer close(upgraded)
		f.upgrade()
	}()
	<-upgraded
	require.NoError(t, unix.Mprotect(buffer[readableSize:], unix.PROT_READ))
	require.Equal(t, size, writeBuffer())
}
