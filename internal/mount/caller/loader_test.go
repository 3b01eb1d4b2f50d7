package caller

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLoaderIsIdentifiedByItsMapping(t *testing.T) {
	thread, directory := NewThread(uint32(os.Getpid())), t.TempDir()+"/with space/"
	defer thread.Close()
	require.NoError(t, os.Mkdir(directory, 0o700))
	for name, isLoader := range map[string]bool{
		"ld-linux-x86-64.so.2": true, "ld-linux-aarch64.so.1": true, "ld-2.28.so": true, "ld64.so.2": true,
		"ld-musl-x86_64.so.1": false, "libc.so.6": false, "old-linux.so.2": false,
	} {
		require.NoError(t, os.WriteFile(directory+name, []byte("code"), 0o600))
		file, err := os.Open(directory + name)
		require.NoError(t, err)
		mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		address := uint64(uintptr(unsafe.Pointer(&mapping[0]))) + 2

		require.Equal(t, directory+name, thread.parseMappedPath(address))
		require.Equal(t, isLoader, thread.IsLoaderOpen(&SystemCall{Kind: KindOpen, InstructionPointer: address}), name)
		require.False(t, thread.IsLoaderOpen(&SystemCall{Kind: KindExecute, InstructionPointer: address}), name)
		require.NoError(t, os.Remove(directory+name)) // as an upgrade of the C library does
		require.Equal(t, isLoader, thread.IsLoaderOpen(&SystemCall{Kind: KindOpen, InstructionPointer: address}), name)
		require.NoError(t, unix.Munmap(mapping))
	}
	require.False(t, thread.IsLoaderOpen(&SystemCall{Kind: KindOpen}))
}
