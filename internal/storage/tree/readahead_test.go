package tree

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loopimage"
)

func TestReadAheadJoinsNearExtentsAndSplitsLargeOnes(t *testing.T) {
	const far = 1 << 30
	require.Equal(t,
		[]Extent{{0, 4096 + maxReadAheadGap + 4096}, {far, far + maxReadAheadSize}, {far + maxReadAheadSize, far + maxReadAheadSize + 4096}, {2 * far, 2*far + 4096}},
		planReadAhead([]Extent{{2 * far, 2*far + 4096}, {far, far + maxReadAheadSize + 4096}, {4096 + maxReadAheadGap, 4096 + maxReadAheadGap + 4096}, {0, 4096}}))
}

func TestListingAfterReadAheadFindsTheBlocksInMemory(t *testing.T) {
	const nameCount = 4000
	temporary := t.TempDir()
	image := loopimage.Image{Path: filepath.Join(temporary, "image"), Mountpoint: filepath.Join(temporary, "disk"), FileSystem: "ext4"}
	require.NoError(t, errors.Join(image.Format(512<<20), image.Mount()))
	t.Cleanup(func() { require.NoError(t, image.Unmount()) })
	export, source := filepath.Join(image.Mountpoint, "export"), filepath.Join(image.Mountpoint, "file")
	require.NoError(t, errors.Join(os.Mkdir(export, 0o755), os.WriteFile(source, nil, 0o644)))
	for index := range nameCount {
		require.NoError(t, os.Link(source, filepath.Join(export, fmt.Sprintf("%0200d", index))))
	}
	require.NoError(t, errors.Join(image.Unmount(), image.Mount()))
	opened, err := Open(export)
	require.NoError(t, err)
	defer opened.Close()
	directory, err := opened.OpenFile(opened.Root, unix.O_RDONLY|unix.O_NOATIME)
	require.NoError(t, errors.Join(err, directory.Stat()))
	defer directory.Close()

	var readCount atomic.Uint64
	opened.ReadAheadDirectory(directory, directory.Attributes.Size, func() { readCount.Add(1) })
	require.Less(t, readCount.Load(), directory.Attributes.Size/4096/8)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	initialCount := countThreadReads()
	for offset, listedCount := uint64(0), 0; listedCount < nameCount; {
		entries, err := directory.ReadDirectory(offset, 32<<10)
		require.NoError(t, err)
		offset, listedCount = entries[len(entries)-1].NextOffset, listedCount+len(entries)
	}
	require.Less(t, countThreadReads()-initialCount, int64(directory.Attributes.Size/512/8), "getdents has read the directory's sectors from the disk")
}
