package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The copy reads the first part of a write whose client then stays silent, so that the write is undone.
func TestCatchUpDropsThePartsOfAnUndoneWrite(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	p.stopPrimary()
	var isPartWritten atomic.Bool
	partCopied, resumeWrite := context.WithCancel(t.Context())
	defer resumeWrite()
	p.disks[0].Options.OnStep = func(step string) error {
		if step == "part-written" { // the wait for the next part starts afterwards
			isPartWritten.Store(true)
			<-partCopied.Done()
		}
		return nil
	}
	opened, err := volume.Open(p.disks[0].Options)
	require.NoError(t, err)
	p.serve(opened)
	c := newCaller(t, p.volume, "writer")
	file, ok := c.create("file")
	require.True(t, ok)
	old := makeData(5000)
	require.Zero(t, c.call(file.NewAppend(old)).Errno)
	p.resetConnections(true)
	p.startStandby(0) // now, since that can take longer than the write waits for a part
	write := file.NewRequest(protocol.OpWrite)
	write.Mode, write.StageID, write.Length = protocol.WriteInPlace, 1, 2*protocol.MaxDataSize
	part, result := *write, make(chan unix.Errno, 1)
	go func() { result <- c.call(write).Errno }()
	part.Op, part.Data = protocol.OpStage, makeData(protocol.MaxDataSize)
	partResult := make(chan unix.Errno, 1)
	go func() {
		errno := c.call(&part).Errno
		for ; errno != 0 && partCopied.Err() == nil; errno = c.call(&part).Errno {
			time.Sleep(time.Millisecond)
		}
		partResult <- errno
	}()
	require.Eventually(t, isPartWritten.Load, hangTimeout, time.Millisecond)

	p.resetConnections(false)
	p.waitUntil("the copy has the part", func() bool {
		copied, _ := os.ReadFile(p.disks[1].GetPath("file")) // it may be absent
		return bytes.Equal(copied, part.Data)
	})
	resumeWrite()
	require.Zero(t, <-partResult)
	require.Equal(t, unix.ESTALE, <-result)
	p.waitUntilInSync()
	p.requireIdentical()
	copied, err := os.ReadFile(p.disks[1].GetPath("file"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(old, copied))
}

func setInodeFlag(t *testing.T, path string, flag uint32) {
	file := openFile(t, path, os.O_RDONLY)
	require.NoError(t, errors.Join(tree.SetInodeFlag(int(file.Fd()), flag, true), file.Close()))
}

func TestStandbyFollowsALargeAppendToAnAppendOnlyFile(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		c := newCaller(t, p.volume, "writer")
		file, ok := c.create("file")
		require.True(t, ok)
		setInodeFlag(t, p.disks[0].GetPath("file"), tree.AppendOnlyFlag)
		p.startStandby(0)
		p.waitUntilInSync()
		const writeCount = 3
		for range writeCount {
			c.writeInPlace(file.NewAppend(nil))
		}
		p.stopPrimary() // so that no catch-up can repair the standby
		p.promoteStandby()

		expected, err := os.ReadFile(p.disks[0].GetPath("file"))
		require.NoError(t, err)
		require.NotEmpty(t, expected)
		actual, err := os.ReadFile(p.disks[1].GetPath("file"))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "the replicas have %d and %d bytes", len(expected), len(actual))
		for _, disk := range p.disks {
			require.ErrorIs(t, os.Truncate(disk.GetPath("file"), 0), unix.EPERM)
		}
	})
}

func TestCatchUpStartsWithTheUndoRecordOfAProtectedFile(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		c := newCaller(t, p.volume, "writer")
		flags, ids := map[string]uint32{"log": tree.AppendOnlyFlag, "fixed": immutableFlag}, map[string]protocol.FileID{}
		for name := range flags {
			file, ok := c.create(name)
			require.True(t, ok)
			ids[name] = p.volume.GetBaseID(&file.NewRequest(protocol.OpWrite).Target)
		}
		p.catchUp()
		for name, flag := range flags {
			setInodeFlag(t, p.disks[1].GetPath(name), flag)
			recordName := fmt.Sprintf("undo-1-0-1-%x-%x-%x-0-1-0-0-0-0", flag, ids[name].Inode, ids[name].Generation)
			require.NoError(t, os.WriteFile(filepath.Join(p.disks[1].Options.StateDirectory, "stages", recordName), nil, 0o600))
		}
		tracker, copier, _ := p.startCopy()
		defer tracker.Stop()
		require.NoError(t, copier.RunLastRound(t.Context(), new(treecopy.Changes)))
	})
}

func TestStandbyAcceptsADirectoryThatBecameImmutable(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, errors.Join(os.Mkdir(p.disks[0].GetPath("directory"), 0o700), os.Chmod(p.disks[0].GetPath("directory"), 0o777)))
	p.startStandby(0)
	p.waitUntilInSync()
	c := newCaller(t, p.volume, "writer")
	// The standby applies changes in order, so the second file shows that the first is complete.
	for _, path := range []string{"directory/file", "later"} {
		_, ok := c.create(path)
		require.True(t, ok)
	}
	p.waitUntil("the standby has both files", func() bool {
		_, err := os.Stat(p.disks[1].GetPath("later"))
		return err == nil
	})
	setInodeFlag(t, p.disks[1].GetPath("directory"), immutableFlag)
	p.promoteStandby()
	require.FileExists(t, p.disks[0].GetPath("directory/file"))
}
