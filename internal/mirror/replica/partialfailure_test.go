package replica

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// ext4 cuts the file, and then fails to read the block whose tail it must zero.
func TestTruncationThatFailsHalfwayLeavesReplicasIdentical(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	c := newCaller(t, p.volume, "caller")
	file, _ := c.create("file")
	require.Zero(t, c.call(file.NewAppend(makeData(100_000))).Errno)
	p.startStandby(0)
	p.waitUntilInSync()
	disk := p.disks[0]
	require.NoError(t, disk.Sync())
	require.NoError(t, unix.Fadvise(int(openFile(t, disk.GetPath("file"), os.O_RDONLY).Fd()), 0, 0, unix.FADV_DONTNEED))

	endErrors, err := disk.Image.FailReads()
	require.NoError(t, err)
	truncation := file.NewRequest(protocol.OpSetAttributes)
	truncation.Change = &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: 5000}
	errno := c.call(truncation).Errno
	require.NoError(t, endErrors())
	require.Equal(t, unix.EIO, errno)
	p.waitUntilInSync()
	p.requireIdentical()
}

func TestStandbyWithoutNanosecondsIsRefused(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	disk := p.disks[1]
	require.NoError(t, disk.Image.Unmount())
	require.NoError(t, disk.Image.Format(machine.ImageSize, "-I", "128"))
	require.NoError(t, disk.Image.Mount())
	require.NoError(t, os.Mkdir(disk.Options.ExportDirectory, 0o700))
	p.startStandby(0)
	p.waitUntil("it follows, or is refused", func() bool { return p.follower.GetStatus().Error != "" || p.follower.GetStatus().IsFollowing })
	require.Contains(t, p.follower.GetStatus().Error, "128-byte inodes")
}
