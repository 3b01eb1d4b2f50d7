package crash

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// These tests need an interleaving that random runs rarely produce.

// startEmptyVolume returns a running server whose injector has no trigger yet.
func startEmptyVolume(t *testing.T, fileSystem string, mode crashMode) (*machine.Machine, *injector) {
	m := machine.New(t, fileSystem)
	m.Options.LogSize = 4 << 20
	m.Initialize()
	injector := newInjector(t, m, mode, newRandom(t))
	require.NoError(t, m.Start())
	return m, injector
}

// A create's intent has an inode number that the power loss frees, and an
// earlier mknod, which has none yet, could take it in recovery.
func TestUnfinishedCreationsGetDistinctInodeNumbers(t *testing.T) {
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			m, injector := startEmptyVolume(t, fileSystem, dropUnsynced)
			first, second := m.NewClient("first"), m.NewClient("second")
			var isPaused atomic.Bool
			paused, resumed := make(chan struct{}), make(chan struct{})
			injector.setTrigger(func(step machine.Step) bool {
				if step.Name == "intent-logged" && !isPaused.Swap(true) {
					close(paused)
					<-resumed
				}
				return false
			})
			mknod := machine.NewRequest(protocol.OpMakeNode, "fifo")
			mknod.Mode = unix.S_IFIFO
			go func() { _, _ = first.Send(*first.Number(mknod, 0)) }()
			<-paused
			file := second.Open("file", 0)
			injector.crash(machine.Step{})
			close(resumed)
			injector.finishCrash()

			require.NoError(t, m.Start())
			second.Resume()
			require.Equal(t, file.Node, second.LookUp("file").Node)
			require.NotEqual(t, file.Node.ID.Inode, second.LookUp("fifo").Node.ID.Inode)
		})
	}
}

// A create takes the last inode, which an rmdir with a later outcome has freed.
func TestRedoNeedsNoFreeInode(t *testing.T) {
	m := machine.New(t, "ext4", "-N", "128")
	m.Initialize()
	injector := newInjector(t, m, dropUnsynced, newRandom(t))
	require.NoError(t, m.Start())
	first, second := m.NewClient("first"), m.NewClient("second")
	for index, errno := 0, unix.Errno(0); errno != unix.ENOSPC; index++ {
		mkdir := machine.NewRequest(protocol.OpMakeNode, fmt.Sprint(index))
		mkdir.Mode = unix.S_IFDIR | 0o755
		errno = first.Call(mkdir).Errno
		require.Contains(t, []unix.Errno{0, unix.ENOSPC}, errno)
	}
	require.NoError(t, m.Sync())
	var isPaused atomic.Bool
	paused, resumed, removed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	injector.setTrigger(func(step machine.Step) bool {
		if step.Name == "executed" && !isPaused.Swap(true) {
			close(paused)
			<-resumed
		}
		return false
	})
	go func() {
		defer close(removed)
		_, _ = first.Send(*first.Number(machine.NewRequest(protocol.OpRemoveDirectory, "0"), 0))
	}()
	<-paused
	file := second.Open("1/file", 0)
	close(resumed)
	<-removed
	second.MustCall(newLockRequest(file, protocol.OpLock, protocol.WriteLock)) // flushes the log
	injector.finishCrash()

	require.NoError(t, m.Start())
	second.Resume()
	require.Equal(t, file.Node, second.LookUp("1/file").Node)
	require.NoDirExists(t, m.GetPath("0"))
}

// Redo gives a file another kernel inode, and the next new inode is its old one.
func TestWhiteoutGetsADistinctInodeNumber(t *testing.T) {
	m, injector := startEmptyVolume(t, "ext4", dropUnsynced)
	client := m.NewClient("client")
	file := client.Open("file", 0)
	injector.finishCrash()
	occupant := m.GetPath("occupant")
	require.NoError(t, os.WriteFile(occupant, nil, 0o600))
	require.NoError(t, m.Start())
	require.NoError(t, os.Remove(occupant))
	require.NoError(t, m.Sync())
	client.Resume()
	rename := machine.NewRequest(protocol.OpRename, "file")
	rename.Destination, rename.Mode = &protocol.Location{Path: "moved"}, unix.RENAME_WHITEOUT
	client.MustCall(rename)
	var status unix.Stat_t
	require.NoError(t, unix.Lstat(m.GetPath("file"), &status))
	require.Equal(t, file.Node.ID.Inode, status.Ino, "the test needs the whiteout to reuse the inode")

	whiteout := client.LookUp("file").Node
	require.NotEqual(t, file.Node.ID.Inode, whiteout.ID.Inode)
	m.CutPower()
	require.NoError(t, m.Start())
	client.Resume()
	require.Equal(t, whiteout, client.LookUp("file").Node)
}

// The journal commits a rename's hidden link, and not its removal after the rename has failed.
func TestFailedRenameLeavesNoHiddenLink(t *testing.T) {
	m, injector := startEmptyVolume(t, "xfs", dropUnsynced)
	client := m.NewClient("client")
	mkdir := machine.NewRequest(protocol.OpMakeNode, "project")
	mkdir.Mode = unix.S_IFDIR | 0o755
	client.MustCall(mkdir)
	output, err := exec.Command("chattr", "+P", "-p", "1", m.GetPath("project")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	client.Open("source", 0)
	client.Open("project/victim", 0)
	injector.setTrigger(func(step machine.Step) bool { return step.Name == "orphan-linked" && injector.commitJournal() != nil })
	rename := machine.NewRequest(protocol.OpRename, "source")
	rename.Destination = &protocol.Location{Path: "project/victim"}
	require.Equal(t, unix.EXDEV, client.Call(rename).Errno)
	injector.finishCrash()
	require.Equal(t, 1, m.CountOrphans())

	require.NoError(t, m.Start())
	require.Zero(t, m.CountOrphans())
}

// Writeback takes one page of a file, out of order with its other changes.
func TestWritebackOfOnePage(t *testing.T) {
	for name, c := range map[string]struct {
		setUp          func(*fixture) error
		first, second  requestMaker
		pageOffset     int64
		commitsJournal bool
	}{
		// The redone mtime hides the write, whose removal of the capabilities was lost.
		"overwrite and utimens": {setCapabilities, write("file", 10, 100), change("file", protocol.AttributeChange{Mask: protocol.ChangeTimes}), 0, false},
		// The size is durable, and the zeros after the truncation are not.
		"truncate and write beyond the end": {nil, truncateOpenFile("file", 5000), write("file", 500_000, 100), 500_000, true},
	} {
		for _, fileSystem := range machine.FileSystems {
			t.Run(name+"/"+fileSystem, func(t *testing.T) {
				m := machine.New(t, fileSystem)
				f, injector := (&runner{t: t, machine: m, scenario: scenario{makeRequest: c.first, setUp: c.setUp, logSize: largeLogSize}}).startFixture(dropUnsynced)
				f.client.MustCall(f.call.request)
				f.client.MustCall(c.second(f))
				file, err := os.Open(f.getPath("file"))
				require.NoError(t, err)
				require.NoError(t, errors.Join(writeBackPage(file, c.pageOffset), file.Close()))
				// This flushes the log, and so the device, whose write cache could otherwise lose the page.
				f.observer.MustCall(newLockRequest(f.observerFile, protocol.OpLock, protocol.WriteLock))
				acknowledged := f.describeState()
				if c.commitsJournal {
					require.NoError(t, injector.commitJournal())
				}
				injector.finishCrash()

				require.NoError(t, m.Start())
				f.resumeClients()
				require.Equal(t, acknowledged, f.describeState())
			})
		}
	}
}

// Writes that were acknowledged before their flush come back from their client.
// If it stays away, readers see whole writes only, and it gets EIO.
func TestDeferredWritesAreReplayedOrReported(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		for _, mode := range []crashMode{keepUnsynced, tearUnsynced} {
			for _, size := range []int{5000, largeSize} {
				for _, writerReturns := range []bool{true, false} {
					t.Run(fmt.Sprint(fileSystem, "/", mode, "/size=", size, "/returns=", writerReturns), func(t *testing.T) {
						t.Parallel()
						checkDeferredWrites(t, fileSystem, mode, replayCase{size: size, writerReturns: writerReturns})
					})
				}
			}
		}
	}
}

// On a nearly full disk, each replayed write is synced. It must keep the file's
// mark, without which the next one counts as present. One that fails gives EIO.
func TestDeferredWritesAreReplayedOrReportedOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		for _, c := range []replayCase{
			{size: 5000, writerReturns: true, freeSpace: 8 << 20},
			{size: protocol.MaxDataSize, writerReturns: true, freeSpace: 512 << 10},
			{size: protocol.MaxDataSize, writerReturns: true, freeSpace: 512 << 10, crashStep: "replay-failed"},
		} {
			t.Run(fmt.Sprint(fileSystem, "/free=", c.freeSpace, "/", c.crashStep), func(t *testing.T) {
				t.Parallel()
				checkDeferredWrites(t, fileSystem, keepUnsynced, c)
			})
		}
	}
}

type replayCase struct {
	size          int // of each write
	writerReturns bool
	freeSpace     int    // in bytes, after the restart; zero leaves the disk empty
	crashStep     string // of a second crash, during the replay
}

// leaveFreeSpace allocates all but size bytes of the file system at mountpoint.
func leaveFreeSpace(t *testing.T, mountpoint string, size int64) {
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(mountpoint, &usage))
	filler, err := unix.Open(mountpoint+"/filler", unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	require.NoError(t, err)
	require.NoError(t, unix.Fallocate(filler, 0, 0, int64(usage.Bavail)*usage.Bsize-size))
	require.NoError(t, unix.Close(filler))
}

func checkDeferredWrites(t *testing.T, fileSystem string, mode crashMode, c replayCase) {
	m, injector := startEmptyVolume(t, fileSystem, mode)
	var isOffline atomic.Bool
	reader := m.NewClient("reader")
	writer := &view{t: t, client: m.NewProductClient("writer", func() bool { return !isOffline.Load() })}
	create := machine.NewRequest(protocol.OpCreate, "file")
	create.OpenFlags, create.Mode, create.Flags = unix.O_RDWR|unix.O_CREAT, 0o644, protocol.FlagDeferrable
	writer.runMutation(*create, -1)
	file := writer.files[0]
	var writes [][]byte
	for index := range 3 {
		writes = append(writes, makeData(byte(index), c.size))
		request := file.NewAppend(writes[index])
		request.Flags |= protocol.FlagDeferrable
		reply, err := file.writer.Write(request)
		require.NoError(t, err)
		require.NotNil(t, reply.Deferral)
		if index == 0 {
			require.NoError(t, file.writer.Sync(file.Node, 0, 0))
		}
	}
	isOffline.Store(true)
	injector.finishCrash()
	hasCrashed := make(chan struct{})
	m.InterceptSteps(func(step machine.Step) error {
		if step.Name != c.crashStep {
			return nil
		}
		isOffline.Store(true)
		close(hasCrashed)
		return unix.EIO
	})
	require.NoError(t, m.Start())
	if c.freeSpace != 0 && c.freeSpace < c.size {
		removeReplayReserves(t, m, int64(c.freeSpace))
	} else if c.freeSpace != 0 {
		leaveFreeSpace(t, m.Image.Mountpoint, int64(c.freeSpace))
	}
	if c.crashStep != "" {
		isOffline.Store(false)
		<-hasCrashed
		m.Stop()
		m.InterceptSteps(nil)
		require.NoError(t, m.Start())
	}
	isReplayed := c.writerReturns && (c.freeSpace == 0 || c.freeSpace > c.size)

	// The reader arrives first.
	if c.writerReturns {
		time.AfterFunc(200*time.Millisecond, func() { isOffline.Store(false) })
	}
	if !isReplayed {
		writes = writes[:1]
	}
	reader.Resume()
	readFile := func() string { return describeData(reader.ReadFile(reader.Open("file", 0))) }
	expected := describeData(slices.Concat(writes...))
	require.Equal(t, expected, readFile())

	// What the reader saw is final.
	m.CutPower()
	require.NoError(t, m.Start())
	isOffline.Store(false)
	if err := file.writer.Flush(file.Node, 0, 0); isReplayed {
		require.NoError(t, err)
	} else {
		require.ErrorIs(t, err, unix.EIO)
	}
	reader.Resume()
	require.Equal(t, expected, readFile())
}
