package server

import (
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// No open issues a handle for a special file, so the server must refuse its read before it opens the file.
func TestReadWithoutHandleOpensNoSpecialFile(t *testing.T) {
	for name, fileType := range map[string]uint32{"FIFO": unix.S_IFIFO, "device": unix.S_IFCHR} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, "tmpfs")
			path := filepath.Join(f.export, "special")
			require.NoError(t, unix.Mknod(path, fileType, int(unix.Mkdev(1, 3)))) // /dev/null, with mode 0
			p := f.newProbe(identity.NewChecker())
			read := makeFileRequest(protocol.OpRead, p.warmUp(makePathRequest(protocol.OpLookup, "special")))
			read.Caller = artist
			require.Nil(t, read.Handle)

			require.Equal(t, unix.EBADF, p.callWithLocks(read).Errno)
			require.Empty(t, listOpenDescriptors(t, path), "after the call with locks")
			require.Nil(t, p.tryCall(read))
			require.Empty(t, listOpenDescriptors(t, path), "after TryRead")
		})
	}
}

// listOpenDescriptors returns this process's descriptors of the file at path, except those with O_PATH.
func listOpenDescriptors(t *testing.T, path string) (descriptors []int) {
	var expected, actual unix.Stat_t
	require.NoError(t, unix.Stat(path, &expected))
	links, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, link := range links {
		descriptor, err := strconv.Atoi(filepath.Base(link))
		require.NoError(t, err)
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
		if err == nil && flags&unix.O_PATH == 0 && unix.Fstat(descriptor, &actual) == nil && actual.Dev == expected.Dev && actual.Ino == expected.Ino {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}
