package visibility

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestConcurrentChangesLeaveTheLatestStampInTheDirectory(t *testing.T) {
	const roundCount, changeCount = 50, 8
	fd, err := unix.Open(t.TempDir(), unix.O_RDONLY|unix.O_DIRECTORY, 0)
	require.NoError(t, err)
	defer unix.Close(fd)
	openDirectory := func() *tree.File { return &tree.File{FD: fd, ID: protocol.FileID{Inode: 1}} }
	stamps, intentTime := new(DirectoryStamps), protocol.Timestamp{Seconds: 1e9}
	for round := range roundCount {
		var changes sync.WaitGroup
		modifyTimes := make([]protocol.Timestamp, changeCount)
		for range changeCount {
			stamps.BeginChange(openDirectory())
		}
		for index := range changeCount {
			changes.Go(func() {
				directory := openDirectory()
				defer stamps.EndChange(directory)
				assert.NoError(t, unix.Mknodat(fd, fmt.Sprint(round, "-", index), unix.S_IFREG, 0))
				var err error
				modifyTimes[index], err = stamps.StampDirectory(directory, intentTime, nil)
				assert.NoError(t, err)
				assert.NoError(t, stamps.Stat(directory))
				assert.Equal(t, intentTime.Seconds, directory.Attributes.ModifyTime.Seconds, "Stat shows the kernel's time")
				assert.GreaterOrEqual(t, directory.Attributes.ModifyTime.Compare(modifyTimes[index]), 0)
			})
		}
		changes.Wait()
		slices.SortFunc(modifyTimes, protocol.Timestamp.Compare)
		require.Len(t, slices.Compact(modifyTimes), changeCount)
		directory := openDirectory()
		require.NoError(t, directory.Stat())
		require.Equal(t, modifyTimes[changeCount-1], directory.Attributes.ModifyTime)
	}
}
