package volume

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestFileThatAnotherProcessRemovedIsStaleAtOnce(t *testing.T) {
	v := openTestVolume(t, enableWatch)
	call := v.connect()
	created := call(protocol.Request{Op: protocol.OpCreate, OpenFlags: unix.O_CREAT | unix.O_RDWR, Mode: 0o644, Target: protocol.Location{Path: "file"}})
	file := protocol.Location{Base: created.GetLastEntry().Node}
	requireErrno := func(expected unix.Errno) {
		require.Equal(t, expected, call(protocol.Request{Op: protocol.OpLookup, Target: file}).Errno)
		require.Equal(t, expected, call(protocol.Request{Op: protocol.OpRead, Target: file, Handle: created.Handle, Length: 1}).Errno)
		require.Equal(t, expected, call(protocol.Request{Op: protocol.OpWrite, Target: file, Handle: created.Handle, Data: []byte{1}}).Errno)
	}
	requireErrno(0)
	require.NoError(t, os.Remove(filepath.Join(v.options.ExportDirectory, "file")))
	requireErrno(unix.ESTALE)
}

func TestMutationBelowCachedDirectories(t *testing.T) {
	v := openTestVolume(t, enableWatch)
	export, call := v.options.ExportDirectory, v.connect(makeGroups(100)...)
	makeDirectory := func(path string) unix.Errno {
		return call(protocol.Request{Op: protocol.OpMakeNode, Mode: unix.S_IFDIR | 0o755, Target: protocol.Location{Path: path}}).Errno
	}
	changeMode := func(mode uint32) {
		change := &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: mode}
		require.Zero(t, call(protocol.Request{Op: protocol.OpSetAttributes, Change: change, Target: protocol.Location{Path: "outer"}}).Errno)
	}
	for _, path := range []string{"outer", "outer/inner", "outer/inner/first", "outer/inner/second"} {
		require.Zero(t, makeDirectory(path))
		require.DirExists(t, filepath.Join(export, path))
	}
	for _, path := range []string{"outer//inner/third", "outer/inner//third", "/outer/inner/third"} {
		require.Equal(t, unix.EINVAL, call(protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: path}}).Errno, path)
		require.Equal(t, unix.EINVAL, makeDirectory(path), path)
	}

	changeMode(0o600)
	require.Equal(t, unix.EACCES, makeDirectory("outer/inner/third"))
	changeMode(0o755)

	rename := protocol.Request{Op: protocol.OpRename, Target: protocol.Location{Path: "outer"}, Destination: &protocol.Location{Path: "moved"}}
	require.Zero(t, call(rename).Errno)
	require.Equal(t, unix.ENOENT, makeDirectory("outer/inner/third"))
	require.Zero(t, makeDirectory("moved/inner/third"))
}
