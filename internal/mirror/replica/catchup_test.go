package replica

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

const immutableFlag = 0x10 // FS_IMMUTABLE_FL

func runOnEachFileSystem(t *testing.T, test func(*testing.T, *pair)) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			test(t, newPair(t, fileSystem))
		})
	}
}

// catchUp fails at the first copy that does, and leaves the standby stopped.
func (p *pair) catchUp() {
	p.t.Helper()
	p.startStandby(1 << 30)
	p.waitUntil("the standby is in sync", func() bool {
		status := p.follower.GetStatus()
		require.NotContains(p.t, status.Error, "inode")
		return status.IsFollowing
	})
	p.waitUntilInSync()
	p.requireIdentical()
	p.stopStandby()
}

// startCopy begins a catch-up whose rounds the caller runs, with no network between the replicas.
func (p *pair) startCopy() (*volume.ChangeTracker, *treecopy.Copier, *treecopy.Progress) {
	standby, err := volume.OpenStandby(p.disks[1].Options)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { require.NoError(p.t, standby.Close()) })
	tracker, progress := p.volume.TrackChanges(), new(treecopy.Progress)
	copier, err := standby.StartCopy(new(p.volume.GetIdentity()), treecopy.Options{Source: p.volume.GetTree(), BytesPerSecond: 1 << 30, Progress: progress})
	require.NoError(p.t, err)
	return tracker, copier, progress
}

// getAllocatedSize returns the disk space of a file on each replica.
func (p *pair) getAllocatedSize(name string) (primarySize, standbySize int64) {
	var status [2]unix.Stat_t
	require.NoError(p.t, errors.Join(unix.Stat(p.disks[0].GetPath(name), &status[0]), unix.Stat(p.disks[1].GetPath(name), &status[1])))
	return status[0].Blocks * 512, status[1].Blocks * 512
}

func openFile(t *testing.T, path string, flags int) *os.File {
	file, err := os.OpenFile(path, flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

// eraseFirstBlock leaves what a failed writeback does: a clean page that the disk lacks.
func eraseFirstBlock(t *testing.T, disk *machine.Machine, name string) {
	const mapBlockRequest = 1 // FIBMAP
	file := openFile(t, disk.GetPath(name), os.O_RDWR)
	defer file.Close()
	var usage unix.Statfs_t
	require.NoError(t, errors.Join(file.Sync(), unix.Fstatfs(int(file.Fd()), &usage)))
	_, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	block, err := unix.IoctlGetUint32(int(file.Fd()), mapBlockRequest)
	require.NoError(t, err)
	image := openFile(t, disk.Image.Path, os.O_WRONLY)
	defer image.Close()
	_, err = image.WriteAt(make([]byte, usage.Bsize), int64(block)*usage.Bsize)
	require.NoError(t, err)
}

func TestCatchUpAndVerifyDoNotTrustThePageCache(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		contents := map[string][]byte{"large": makeData(5 << 20), "small": makeData(5000)}
		for name, data := range contents {
			require.NoError(t, os.WriteFile(p.disks[0].GetPath(name), data, 0o600))
		}
		p.startStandby(0)
		p.waitUntilInSync()
		for name := range contents {
			eraseFirstBlock(t, p.disks[1], name)
		}
		differences := p.verify().Differences
		p.stopStandby()
		for name := range contents { // a recent write gives a file a recent ctime
			require.NoError(t, os.Chmod(p.disks[1].GetPath(name), 0o600))
		}

		p.catchUp()
		p.disks[1].Reboot()
		for name, expected := range contents {
			actual, err := os.ReadFile(p.disks[1].GetPath(name))
			require.NoError(t, err)
			require.True(t, string(expected) == string(actual), "the standby's disk has other data in %q", name)
		}
		require.Equal(t, []string{`"large": contents differ`, `"small": contents differ`}, differences)
	})
}

func TestCatchUpRewritesDataAfterAWriteError(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	disk, expected := p.disks[1], makeData(5<<20)
	disk.RemoveWriteCache()
	require.NoError(t, os.WriteFile(p.disks[0].GetPath("file"), nil, 0o600))
	p.catchUp()
	require.NoError(t, os.WriteFile(p.disks[0].GetPath("file"), expected, 0o600))

	// An interrupted catch-up does this.
	endErrors := disk.FailWritesToFreeBlocks()
	file := openFile(t, disk.GetPath("file"), os.O_WRONLY)
	require.NoError(t, file.Truncate(int64(len(expected))))
	_, err := file.Write(expected)
	require.NoError(t, err)
	require.Error(t, file.Sync())
	require.Error(t, unix.Syncfs(int(file.Fd())))
	require.NoError(t, file.Close())
	endErrors()

	p.catchUp()
	disk.Reboot()
	actual, err := os.ReadFile(disk.GetPath("file"))
	require.NoError(t, err)
	require.True(t, string(expected) == string(actual), "the standby's disk has other data")
}

func TestCatchUpKeepsHolesAndPreallocation(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		const size = 8 << 20
		writers := map[string]func(file *os.File) error{
			"sparse": func(file *os.File) error {
				err := file.Truncate(size)
				for offset := int64(0); err == nil && offset < size; offset += 64 << 10 {
					_, err = file.WriteAt(makeData(4096), offset)
				}
				return err
			},
			"zeros":        func(file *os.File) error { _, err := file.Write(make([]byte, size)); return err },
			"preallocated": func(file *os.File) error { return unix.Fallocate(int(file.Fd()), 0, 0, size) },
			"empty":        func(file *os.File) error { return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size) },
			"beyond the end": func(file *os.File) error {
				_, err := file.Write(makeData(3<<20 + 1))
				return errors.Join(err, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size))
			},
		}
		for name, write := range writers {
			file := openFile(t, p.disks[0].GetPath(name), os.O_RDWR|os.O_CREATE)
			require.NoError(t, errors.Join(write(file), file.Close()), name)
		}
		p.catchUp()
		for name := range writers {
			primarySize, standbySize := p.getAllocatedSize(name)
			require.InDelta(t, primarySize, standbySize, 64<<10, name)
		}
	})
}

func TestPreallocationDuringACatchUpIsCopiedWithoutTheData(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		const size = 4 << 20
		c := newCaller(t, p.volume, "caller")
		file, _ := c.create("file")
		require.Zero(t, c.call(file.NewAppend(makeData(1<<20))).Errno)
		tracker, copier, progress := p.startCopy()
		defer tracker.Stop()
		require.NoError(t, copier.RunLastRound(t.Context(), new(treecopy.Changes)))
		scannedSize := progress.ByteCount.Load()

		allocate := file.NewRequest(protocol.OpAllocate)
		allocate.Mode, allocate.Length = unix.FALLOC_FL_KEEP_SIZE, size
		require.Zero(t, c.call(allocate).Errno)
		changes := tracker.Take()
		require.NoError(t, copier.RunLastRound(t.Context(), &changes))
		require.Equal(t, scannedSize, progress.ByteCount.Load(), "unchanged data was compared again")
		_, standbySize := p.getAllocatedSize("file")
		require.GreaterOrEqual(t, standbySize, int64(size))
	})
}

// Either version of the tree fits on the disk, and both together do not.
func TestCatchUpFreesSpaceOnAFullDisk(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		usage, err := p.volume.GetTree().GetUsage()
		require.NoError(t, err)
		size, getPath := int64(usage.FreeBlockCount*usage.BlockSize*2/5), p.disks[0].GetPath
		allocate := func(name string) {
			file := openFile(t, getPath(name), os.O_RDWR|os.O_CREATE)
			require.NoError(t, errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, size), file.Close()))
		}
		require.NoError(t, os.Mkdir(getPath("old"), 0o700))
		allocate("old/removed")
		allocate("shrunk")
		p.catchUp()
		_, standbySize := p.getAllocatedSize("shrunk")
		require.GreaterOrEqual(t, standbySize, size)
		require.NoError(t, errors.Join(os.RemoveAll(getPath("old")), os.Truncate(getPath("shrunk"), 1)))
		allocate("first")
		allocate("second")
		p.catchUp()
	})
}

// The directory of detached files needs a block, so only a sweep can make room.
func TestCatchUpStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, errors.Join(os.WriteFile(p.disks[0].GetPath("removed"), nil, 0o600), os.WriteFile(p.disks[0].GetPath("shrunk"), nil, 0o600)))
	p.catchUp()
	require.NoError(t, errors.Join(os.Remove(p.disks[0].GetPath("removed")), os.WriteFile(p.disks[0].GetPath("new"), makeData(2<<20), 0o600)))
	require.NoError(t, os.Remove(p.disks[1].Options.StateDirectory+"/detached"))
	removed, shrunk := openFile(t, p.disks[1].GetPath("removed"), os.O_RDWR), openFile(t, p.disks[1].GetPath("shrunk"), os.O_RDWR)
	require.NoError(t, errors.Join(unix.Fallocate(int(removed.Fd()), 0, 0, 1<<20), removed.Close()))
	require.ErrorIs(t, unix.Fallocate(int(shrunk.Fd()), 0, 0, machine.ImageSize), unix.ENOSPC)
	require.NoError(t, shrunk.Close())
	p.catchUp()
}

func TestCatchUpCopiesXattrsAtTheLimits(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		// In this order, these fill the inode and one block of ext4.
		names, sizes, fileCount := []string{"user.z", "user.y", "user.x"}, []int{64, 8, 4000}, 20
		if p.disks[0].Image.FileSystem == "xfs" { // over 64 KiB of names
			names, sizes, fileCount = []string{"security.label"}, make([]int, 302), 1
			for index := range 300 {
				names = append(names, fmt.Sprintf("%s.%03d%s", []string{"user", "user", "trusted"}[index%3], index, strings.Repeat("n", 240)))
			}
		}
		for index := range fileCount {
			path := p.disks[0].GetPath(fmt.Sprint(index))
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			for index, name := range names {
				require.NoError(t, unix.Setxattr(path, name, makeData(sizes[index]), 0))
			}
		}
		p.catchUp()
		for index, name := range names {
			size, err := unix.Getxattr(p.disks[1].GetPath("0"), name, nil)
			require.NoError(t, err, name)
			require.Equal(t, sizes[index], size)
		}
	})
}

func TestCatchUpRenamesAFileAtTheLinkLimit(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, os.WriteFile(p.disks[0].GetPath("old"), nil, 0o600))
	p.catchUp()
	outside := p.disks[1].Image.Mountpoint + "/links" // the copy need not read these
	require.NoError(t, os.Mkdir(outside, 0o700))
	var err error
	for index := 0; err == nil; index++ {
		err = os.Link(p.disks[1].GetPath("old"), fmt.Sprint(outside, "/", index))
	}
	require.ErrorIs(t, err, unix.EMLINK)
	require.NoError(t, os.Rename(p.disks[0].GetPath("old"), p.disks[0].GetPath("new")))
	tracker, copier, _ := p.startCopy()
	defer tracker.Stop()
	require.NoError(t, copier.RunLastRound(t.Context(), new(treecopy.Changes)))
	require.FileExists(t, p.disks[1].GetPath("new"))
	require.NoFileExists(t, p.disks[1].GetPath("old"))
}

func TestListingOfARemovedDirectoryEnds(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	source, path := p.volume.GetTree(), p.disks[0].GetPath("directory")
	require.NoError(t, os.Mkdir(path, 0o700))
	directory, err := source.OpenDirectory(path) // It keeps the inode, as a racing List does.
	require.NoError(t, err)
	defer directory.Close()
	var first, second treecopy.Listing
	require.NoError(t, source.List(&treecopy.ListRequest{Directory: directory.ID}, &first))
	require.NoError(t, os.Remove(path))
	require.NoError(t, source.List(&treecopy.ListRequest{Directory: directory.ID, Offset: first.NextOffset}, &second))
	require.Zero(t, second)
}

func TestCatchUpCopiesAppendOnlyAndImmutableFiles(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		getPath := p.disks[0].GetPath
		flags := map[string]uint32{"logs": tree.AppendOnlyFlag, "logs/log": tree.AppendOnlyFlag, "fixed": immutableFlag, "fixed/file": immutableFlag}
		setFlags := func(isSet bool) {
			for name, flag := range flags {
				file := openFile(t, getPath(name), os.O_RDONLY)
				require.NoError(t, errors.Join(tree.SetInodeFlag(int(file.Fd()), flag, isSet), file.Close()))
			}
		}
		requireFlags := func() {
			for name, expected := range flags {
				file := openFile(t, p.disks[1].GetPath(name), os.O_RDONLY)
				actual, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
				require.NoError(t, errors.Join(err, file.Close()))
				require.Equal(t, expected, actual&(tree.AppendOnlyFlag|immutableFlag), name)
			}
		}
		require.NoError(t, errors.Join(os.Mkdir(getPath("logs"), 0o755), os.Mkdir(getPath("fixed"), 0o755),
			os.WriteFile(getPath("logs/log"), []byte("first"), 0o644), os.WriteFile(getPath("fixed/file"), []byte("fixed"), 0o644)))
		setFlags(true)
		p.catchUp()
		requireFlags()

		setFlags(false)
		require.NoError(t, errors.Join(os.WriteFile(getPath("logs/log"), []byte("second"), 0), os.Remove(getPath("fixed/file")),
			os.Rename(getPath("logs/log"), getPath("fixed/log")), os.Rename(getPath("logs"), getPath("fixed/logs"))))
		flags = map[string]uint32{"fixed": immutableFlag, "fixed/log": tree.AppendOnlyFlag | immutableFlag}
		setFlags(true)
		flags["fixed/logs"] = 0
		p.catchUp()
		requireFlags()
	})
}

func TestCatchUpEndsIfOnlyAPauseShortensItsRounds(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	isPaused := func() bool {
		p.primary.mu.Lock()
		defer p.primary.mu.Unlock()
		return p.primary.standby != nil && p.primary.standby.resume != nil
	}
	p.disks[1].Options.OnStep = func(step string) error {
		if step == "round-copied" && !isPaused() {
			time.Sleep(pauseTimeout)
		}
		return nil
	}
	p.catchUp()
}

func TestVerifyOutlastsAReconnection(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, os.WriteFile(p.disks[0].GetPath("file"), makeData(8<<20), 0o600))
	p.startStandby(4 << 20)
	p.waitUntilInSync()
	countSockets := func() int {
		p.mu.Lock()
		defer p.mu.Unlock()
		return len(p.sockets)
	}
	socketCount, result := countSockets(), make(chan error, 1)
	var report Report
	go func() {
		var err error
		report, err = p.follower.Verify(t.Context())
		result <- err
	}()
	p.waitUntil("the comparison has connected", func() bool { return countSockets() > socketCount || len(result) > 0 })
	p.resetConnections(true)
	p.waitUntil("the primary has dropped the standby", func() bool { return !p.primary.GetStatus().IsInSync })
	p.resetConnections(false)
	require.NoError(t, <-result)
	require.Empty(t, report.Differences)
}
