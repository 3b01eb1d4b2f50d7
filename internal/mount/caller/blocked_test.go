package caller

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEachArgumentCanNameTheFileSystem(t *testing.T) {
	const mountpoint = "/volume"
	descriptor, err := unix.MemfdCreate("file", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	require.NoError(t, unix.Ftruncate(descriptor, 4096))
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(descriptor, &status))
	// The mapping also keeps the paths at fixed addresses.
	mapping, err := unix.Mmap(descriptor, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	copy(mapping, "/other/a")
	copy(mapping[100:], mountpoint+"/b")
	otherFile, err := os.Open("/proc/self/status")
	require.NoError(t, err)
	defer otherFile.Close()

	own, other, address := uint64(descriptor), uint64(otherFile.Fd()), uint64(uintptr(unsafe.Pointer(&mapping[0])))
	thread := NewThread(uint32(os.Getpid()))
	defer thread.Close()
	for _, test := range []struct {
		number                       uint64
		ownArguments, otherArguments [6]uint64
	}{
		{unix.SYS_FSYNC, [6]uint64{own}, [6]uint64{other, own}},
		{unix.SYS_SENDFILE, [6]uint64{other, own}, [6]uint64{other, other}},
		{unix.SYS_COPY_FILE_RANGE, [6]uint64{other, 0, own}, [6]uint64{other, 0, other}},
		{unix.SYS_MMAP, [6]uint64{4: own}, [6]uint64{0: own, 4: other}},
		{unix.SYS_MSYNC, [6]uint64{address, 4096}, [6]uint64{4096, 4096}},
		{unix.SYS_LINKAT, [6]uint64{other, address, other, address + 100}, [6]uint64{other, address, other, address}},
	} {
		call := &SystemCall{Kind: signatures[test.number].kind, Number: test.number, Arguments: test.ownArguments, StackPointer: 1 << 40}
		require.True(t, thread.UsesFileSystem(call, status.Dev, mountpoint), "system call %d", test.number)
		call.Arguments = test.otherArguments
		require.False(t, thread.UsesFileSystem(call, status.Dev, mountpoint), "system call %d", test.number)
	}
}
