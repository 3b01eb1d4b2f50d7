package replica

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// After a power loss, XFS gives a new file the inode number and generation of a lost directory, which a journal may name.
func TestLostDirectoryIsGoneAlthoughAFileHasItsHandle(t *testing.T) {
	t.Parallel()
	disk := machine.New(t, "xfs")
	require.NoError(t, errors.Join(os.Mkdir(disk.Options.ExportDirectory, 0o755), disk.Sync()))
	findID := func(name string) protocol.FileID {
		opened, err := tree.Open(disk.Options.ExportDirectory)
		require.NoError(t, err)
		defer opened.Close()
		file, err := opened.FindByPath(&tree.File{FD: unix.AT_FDCWD}, disk.GetPath(name))
		require.NoError(t, err)
		return file.ID
	}
	// The ID of such a directory differs from the file's only in its birth time.
	require.NoError(t, os.WriteFile(disk.GetPath("file"), nil, 0o644))
	file := findID("file")
	lost := protocol.FileID{Inode: file.Inode, Generation: file.Generation ^ 1<<32}

	opened, err := tree.Open(disk.Options.ExportDirectory)
	require.NoError(t, err)
	defer opened.Close()
	source, listing := &treecopy.Tree{Tree: opened}, treecopy.Listing{}
	require.NoError(t, source.List(&treecopy.ListRequest{Directory: lost, Names: []string{"name"}}, &listing))
	require.Zero(t, listing)
	require.ErrorIs(t, source.List(&treecopy.ListRequest{Directory: file}, &listing), unix.ENOTDIR)
}

func TestCatchUpScansAfterTwoIncrementalFailures(t *testing.T) {
	t.Parallel()
	p := newJournaledPair(t, "ext4")
	p.stopStandby()
	newCaller(t, p.volume, "caller").create("new")
	var failureCount atomic.Int64
	stopped := p.follower
	p.disks[1].Options.OnStep = func(step string) error {
		if follower := p.lastFollower.Load(); step == "round-copied" && (follower == stopped || follower.GetStatus().IsIncremental) {
			failureCount.Add(1)
			return errors.New("injected failure of the copy")
		}
		return nil
	}
	p.returnStandby()
	p.requireCatchUp(false)
	require.EqualValues(t, maxIncrementalFailureCount, failureCount.Load())
	p.requireIdentical()
}
