package conformance

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
)

// stalledFileSystem has a file of one page under every name. Its writes wait for resume.
type stalledFileSystem struct {
	fuse.RawFileSystem
	resume chan struct{}
}

func (*stalledFileSystem) Lookup(_ <-chan struct{}, _ *fuse.InHeader, _ string, out *fuse.EntryOut) fuse.Status {
	*out = fuse.EntryOut{NodeId: fusedev.RootID + 1, Attr: fuse.Attr{Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: pageSize}}
	return fuse.OK
}

func (*stalledFileSystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.OK
}

func (*stalledFileSystem) Read(<-chan struct{}, *fuse.ReadIn, []byte) (fuse.ReadResult, fuse.Status) {
	return fuse.ReadResultData(make([]byte, pageSize)), fuse.OK
}

func (fs *stalledFileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, _ []byte) (uint32, fuse.Status) {
	<-fs.resume
	return in.Size, fuse.OK
}

// A recall that ended before the WRITE would give another client the page without its stores.
func TestInvalidationWaitsForStartedWriteback(t *testing.T) {
	fs := &stalledFileSystem{fuse.NewDefaultRawFileSystem(), make(chan struct{})}
	options := fusedev.Options{Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, fusedev.ServeDetached(fs, options, func(connection *fusedev.Connection, directory int) error {
		file := open(t, getDescriptorPath(directory)+"/file", unix.O_RDWR)
		memory, err := unix.Mmap(file, 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		result := make(chan error, 1)
		func() {
			defer close(fs.resume)
			require.NoError(t, unix.Madvise(memory, unix.MADV_POPULATE_WRITE)) // This dirties the page.
			require.NoError(t, unix.SyncFileRange(file, 0, 0, unix.SYNC_FILE_RANGE_WRITE))
			go func() {
				connection.InvalidatePages(fusedev.RootID+1, 0, 0)
				result <- nil
			}()
			requireBlocked(t, result)
		}()
		return errors.Join(receiveResult(t, result), unix.Munmap(memory), unix.Close(file))
	}))
}
