package kernel

import (
	"io"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/uring"
)

// ProbeFilePositions has the results of probeFilePosition, by the O_DIRECT flag.
var ProbeFilePositions = sync.OnceValue(func() map[uint32]bool {
	return map[uint32]bool{0: probeFilePosition(0), unix.O_DIRECT: probeFilePosition(unix.O_DIRECT)}
})

// LosesOffset reports whether the kernel fails to advance the offset of an asynchronous request on a file with openFlags.
func LosesOffset(openFlags uint32) bool { return !ProbeFilePositions()[openFlags&unix.O_DIRECT] }

// probeFilePosition reports whether a read of io_uring advances the position of a file with FOPEN_DIRECT_IO.
// It is false if that cannot be tried: callers may have io_uring although this process has not.
func probeFilePosition(openFlags int) bool {
	var position int64
	_, err := runProbe(&probeFileSystem{fuse.NewDefaultRawFileSystem()}, func(root int) error {
		file, err := unix.Openat(root, "file", openFlags|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(file)
		if err := uring.ReadAtPosition(file); err != nil {
			return err
		}
		position, err = unix.Seek(file, 0, io.SeekCurrent)
		return err
	})
	return err == nil && position == 1
}

// probeFileSystem has a file of one byte under every name.
type probeFileSystem struct{ fuse.RawFileSystem }

func (*probeFileSystem) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	*out = fuse.EntryOut{NodeId: fusedev.RootID + 1, EntryValid: 60, AttrValid: 60, Attr: fuse.Attr{Mode: unix.S_IFREG | 0o400, Nlink: 1, Size: 1}}
	return fuse.OK
}

func (*probeFileSystem) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
	return fuse.OK
}

func (*probeFileSystem) Read(_ <-chan struct{}, _ *fuse.ReadIn, output []byte) (fuse.ReadResult, fuse.Status) {
	return fuse.ReadResultData(output[:1]), fuse.OK
}
