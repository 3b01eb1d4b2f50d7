package replica

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

func (p *pair) waitForCalls(w *workload, count int64) {
	target := w.callCount.Load() + count
	for deadline := time.Now().Add(hangTimeout); w.callCount.Load() < target; time.Sleep(time.Millisecond) {
		require.NoError(p.t, p.volume.Err())
		require.True(p.t, time.Now().Before(deadline), "the workload hangs")
	}
}

// waitForReaper lets the orphans of a stopped workload go.
func (p *pair) waitForReaper() {
	p.waitUntil("the orphans are freed", func() bool { return p.disks[0].CountOrphans()+p.disks[1].CountOrphans() == 0 })
}

// Each replica in turn catches up under load, from an empty or an old disk, follows, and takes over.
func TestReplicasStayIdenticalUnderLoad(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, fileSystem)
			for round := range 4 {
				w := startWorkload(t, p.volume)
				p.waitForCalls(w, 1500)
				p.startStandby(0)
				p.waitUntilInSync()
				p.waitForCalls(w, 500)
				p.resetConnections(false)
				p.waitForCalls(w, 500)
				w.stop()
				p.waitUntilInSync()
				p.waitForReaper()
				p.requireIdentical()

				w = startWorkload(t, p.volume)
				p.waitForCalls(w, 300)
				p.waitUntilInSync()
				_ = p.volume.Fail(unix.EIO)
				if w.stop(); round%2 == 1 { // both lose power, and the standby returns first
					require.NoError(t, p.disks[1].Image.ShutDown())
					p.stopStandby()
					p.disks[1].Reboot()
					p.startStandby(0)
				}
				p.promoteStandby()
				p.disks[1].CutPower()
			}
		})
	}
}

// On ext4, a whiteout that fails changes its directory's mtime.
func TestFailedWhiteoutLeavesReplicasIdentical(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	p.startStandby(0)
	p.waitUntilInSync()
	c := newCaller(t, p.volume, "caller")
	for _, path := range []string{"source", "source/moved", "full", "full/child"} {
		mkdir := machine.NewRequest(protocol.OpMakeNode, path)
		mkdir.Mode = unix.S_IFDIR | 0o755
		require.Zero(t, c.call(mkdir).Errno)
	}
	rename := machine.NewRequest(protocol.OpRename, "source/moved")
	rename.Destination, rename.Mode = &protocol.Location{Path: "full"}, unix.RENAME_WHITEOUT
	require.Equal(t, unix.ENOTEMPTY, c.call(rename).Errno)
	p.requireIdentical()
}

func TestVerifyReportsEachKindOfDifference(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	c := newCaller(t, p.volume, "caller")
	for _, name := range []string{"data", "mode", "xattr", "missing", "equal"} {
		file, _ := c.create(name)
		require.Zero(t, c.call(file.NewAppend([]byte("content"))).Errno)
	}
	p.startStandby(0)
	p.waitUntilInSync()
	require.Equal(t, Report{FileCount: 6, ByteCount: 35}, p.verify())

	getPath := p.disks[1].GetPath
	status, err := os.Stat(getPath("data"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getPath("data"), []byte("contenT"), 0))
	require.NoError(t, os.Chtimes(getPath("data"), status.ModTime(), status.ModTime()))
	require.NoError(t, os.Chmod(getPath("mode"), 0o600))
	require.NoError(t, unix.Setxattr(getPath("xattr"), "user.extra", nil, 0))
	status, err = os.Stat(getPath("."))
	require.NoError(t, errors.Join(err, os.Remove(getPath("missing"))))
	require.NoError(t, os.Chtimes(getPath("."), status.ModTime(), status.ModTime()))
	require.Equal(t, []string{
		`".": contents differ`, `"data": contents differ`, `"missing": the standby lacks it`,
		`"mode": mode 100644 on the primary and mode 100600 on the standby`, `"xattr": extended attributes differ`,
	}, p.verify().Differences)
}

func TestIncompleteCopyCannotServe(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, os.WriteFile(p.disks[0].GetPath("large"), makeData(30<<20), 0o600))
	p.startStandby(1 << 20)
	p.waitUntil("the copy has begun", func() bool { return p.follower.GetStatus().ByteCount > 0 })
	p.follower.Close()
	require.Less(t, p.follower.GetStatus().ByteCount, uint64(30<<20))
	require.Zero(t, p.membership.standbyID.Load())
	require.False(t, p.standby.CanServe(protocol.Witness{}))
	_, err := p.standby.Promote()
	require.ErrorContains(t, err, "incomplete")
	p.standby = nil
	_, err = volume.Open(p.disks[1].Options)
	require.ErrorContains(t, err, "is a standby's")

	p.startStandby(0)
	p.waitUntilInSync()
	p.requireIdentical()
}

func TestStandbyThatCannotApplyAChangeCatchesUp(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, os.Mkdir(p.disks[0].GetPath("directory"), 0o700))
	p.startStandby(0)
	p.waitUntilInSync()
	require.NoError(t, os.Remove(p.disks[1].GetPath("directory")))
	create := machine.NewRequest(protocol.OpCreate, "directory/file")
	create.Caller, create.OpenFlags = protocol.Credentials{}, unix.O_RDWR|unix.O_CREAT
	require.Zero(t, newCaller(t, p.volume, "caller").call(create).Errno)
	<-p.standby.Done()
	p.stopStandby()

	p.resetConnections(true)
	for range 2 { // the first start keeps the log
		p.startStandby(0)
		require.False(t, p.standby.CanServe(protocol.Witness{}))
		p.stopStandby()
	}
	p.resetConnections(false)
	p.startStandby(0)
	p.waitUntilInSync()
	p.requireIdentical()
}

// The primary's file IDs must not lead the standby to the primary's own inodes.
func TestReplicasOnOneFileSystemShareNoFile(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	options := &p.disks[1].Options
	options.ExportDirectory, options.StateDirectory = p.disks[0].Image.Mountpoint+"/export2", p.disks[0].Image.Mountpoint+"/state2"
	require.NoError(t, errors.Join(os.Mkdir(options.ExportDirectory, 0o700), os.Mkdir(p.disks[0].GetPath("directory"), 0o700),
		os.WriteFile(p.disks[0].GetPath("directory/file"), nil, 0o600)))
	p.startStandby(0)
	p.waitUntilInSync()
	for _, name := range []string{"directory", "directory/file"} {
		original, err := os.Stat(p.disks[0].GetPath(name))
		copied, copyErr := os.Stat(p.disks[1].GetPath(name))
		require.NoError(t, errors.Join(err, copyErr))
		require.False(t, os.SameFile(original, copied))
	}
	p.requireIdentical()
}

func TestCopyLeavesForeignFilesAlone(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, os.WriteFile(p.disks[1].GetPath("foreign"), nil, 0o600))
	p.startStandby(0)
	p.waitUntil("it is refused", func() bool { return p.follower.GetStatus().Error != "" })
	require.Contains(t, p.follower.GetStatus().Error, "not a copy of this volume")
	require.FileExists(t, p.disks[1].GetPath("foreign"))
}

// The limit of 1 MiB/s would not let the catch-up read the large file again before hangTimeout.
func TestOldDiskReadsOnlyWhatChanged(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, os.WriteFile(p.disks[0].GetPath("large"), makeData(200<<20), 0o600))
	c := newCaller(t, p.volume, "caller")
	file, _ := c.create("small")
	write := func(data string) {
		request := file.NewRequest(protocol.OpWrite)
		request.Data = []byte(data)
		require.Zero(t, c.call(request).Errno)
		request = machine.NewRequest(protocol.OpSetAttributes, "small")
		request.Change = &protocol.AttributeChange{Mask: protocol.ChangeTimes}
		require.Zero(t, c.call(request).Errno)
	}
	write("old")
	p.startStandby(1 << 30)
	p.waitUntilInSync()
	copySeconds := time.Now().Unix()
	p.waitUntil("both floors are later than the copy", func() bool {
		return min(p.volume.GetClockFloor().Seconds, p.standby.GetClockFloor().Seconds) > copySeconds
	})
	for range 3 { // The first write may use an earlier renewal, and each saves the Pairing of the one before it.
		floor := p.standby.GetClockFloor()
		p.waitUntil("the pairing file is written again", func() bool { return p.standby.GetClockFloor() != floor })
	}
	p.stopStandby()
	write("new") // with the same size and mtime
	p.startStandby(1 << 20)
	p.waitUntilInSync()
	data, err := os.ReadFile(p.disks[1].GetPath("small"))
	require.NoError(t, err)
	require.Equal(t, "new", string(data))
}

func TestPrimaryGoesOnAloneOnlyOnceThatIsRecorded(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	c := newCaller(t, p.volume, "caller")
	p.startStandby(0)
	p.waitUntilInSync()
	p.membership.isDown.Store(true)
	_, ok := c.create("pair")
	require.True(t, ok, "a healthy pair needs no etcd")

	for index, repair := range []func(){func() { p.resetConnections(false) }, func() { p.membership.isDown.Store(false) }} {
		p.resetConnections(true)
		p.waitUntil("the lease has ended", func() bool { return p.follower.GetSilence() > LeaseDuration })
		results := make(chan bool, 2)
		go func() { _, ok := c.create(fmt.Sprint(index)); results <- ok }()
		go func() { results <- p.volume.WaitForLease() == nil }()
		select {
		case <-results:
			t.Fatal("the primary answered while the standby could have taken over")
		case <-time.After(flushTimeout + time.Second):
		}
		repair()
		require.True(t, <-results)
		require.True(t, <-results)
		require.Equal(t, index == 1, p.membership.standbyID.Load() == 0)
	}
}

func TestRolledBackPrimaryDoesNotOverwriteItsStandby(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	p.stopPrimary()
	primaryDisk := p.disks[0]
	require.NoError(t, primaryDisk.Image.Unmount())
	backup, err := os.ReadFile(primaryDisk.Image.Path)
	require.NoError(t, err)
	reopen := func() {
		require.NoError(t, primaryDisk.Image.Mount())
		opened, err := volume.Open(primaryDisk.Options)
		require.NoError(t, err)
		p.serve(opened)
	}
	reopen()
	p.startStandby(0)
	p.waitUntilInSync()
	newCaller(t, p.volume, "caller").create("acknowledged")
	p.stopPrimary()
	p.stopStandby()

	require.NoError(t, primaryDisk.Image.Unmount())
	require.NoError(t, os.WriteFile(primaryDisk.Image.Path, backup, 0))
	reopen()
	p.startStandby(0)
	p.waitUntil("the primary has stopped", func() bool { return p.volume.Err() != nil })
	require.ErrorContains(t, p.volume.Err(), "rolled back")
	p.promoteStandby()
	require.FileExists(t, p.disks[0].GetPath("acknowledged"))
	p.startStandby(0)
	p.waitUntilInSync()
	p.requireIdentical()
}
