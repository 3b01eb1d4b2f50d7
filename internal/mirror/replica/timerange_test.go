package replica

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

const secondsAfter2038 = 4_000_000_000

func formatDisk(t *testing.T, disk *machine.Machine, mkfsArguments ...string) {
	require.NoError(t, disk.Image.Unmount())
	require.NoError(t, disk.Image.Format(machine.ImageSize, mkfsArguments...))
	require.NoError(t, disk.Image.Mount())
}

// newXFSPair returns a pair whose standby has the mkfs option bigtime.
func newXFSPair(t *testing.T, bigtime string) *pair {
	p := newPair(t, "xfs")
	formatDisk(t, p.disks[1], "-m", "bigtime="+bigtime)
	require.NoError(t, os.Mkdir(p.disks[1].Options.ExportDirectory, 0o700))
	return p
}

// requireStoredTime sets an mtime after 2038, and checks what both replicas have stored.
func requireStoredTime(p *pair, expected time.Time) {
	t := p.t
	c := newCaller(t, p.volume, "caller")
	_, isCreated := c.create("file")
	require.True(t, isCreated)
	request := machine.NewRequest(protocol.OpSetAttributes, "file")
	request.Change = &protocol.AttributeChange{
		Mask:       protocol.ChangeTimes,
		AccessTime: protocol.Timestamp{Seconds: secondsAfter2038, Nanoseconds: unix.UTIME_OMIT},
		ModifyTime: protocol.Timestamp{Seconds: secondsAfter2038, Nanoseconds: 5},
	}
	require.Zero(t, c.call(request).Errno)
	for _, disk := range p.disks {
		var status unix.Stat_t
		require.NoError(t, unix.Stat(disk.GetPath("file"), &status))
		require.Equal(t, expected, time.Unix(status.Mtim.Unix()))
		require.Less(t, status.Atim.Sec, int64(math.MaxInt32))
	}
}

func TestPrimarySetsOnlyTimesThatItsStandbyStores(t *testing.T) {
	for bigtime, expected := range map[string]time.Time{"0": time.Unix(math.MaxInt32, 0), "1": time.Unix(secondsAfter2038, 5)} {
		t.Run("bigtime="+bigtime, func(t *testing.T) {
			t.Parallel()
			p := newXFSPair(t, bigtime)
			p.startStandby(0)
			p.waitUntilInSync()
			requireStoredTime(p, expected)
		})
	}
}

func TestCatchUpRefusesATimeThatTheStandbyWouldClamp(t *testing.T) {
	for _, name := range []string{"directory", "directory/file"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newXFSPair(t, "0")
			require.NoError(t, os.Mkdir(p.disks[0].GetPath("directory"), 0o700))
			require.NoError(t, os.WriteFile(p.disks[0].GetPath("directory/file"), nil, 0o600))
			require.NoError(t, os.Chtimes(p.disks[0].GetPath(name), time.Time{}, time.Unix(secondsAfter2038, 0)))
			p.startStandby(0)
			p.waitUntil("it follows, or is refused", func() bool { return p.follower.GetStatus().Error != "" || p.follower.GetStatus().IsFollowing })
			require.Contains(t, p.follower.GetStatus().Error, "lacks bigtime")

			require.NoError(t, os.Chtimes(p.disks[0].GetPath(name), time.Time{}, time.Unix(math.MaxInt32, 0)))
			p.waitUntilInSync()
			p.requireIdentical()
		})
	}
}

func TestStandbyStoresTheTimeThatItsPrimaryHasClamped(t *testing.T) {
	for fileSystem, mkfsArguments := range map[string][]string{"xfs": {"-m", "bigtime=0"}, "ext4": {"-I", "128"}} {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, fileSystem)
			p.stopPrimary()
			formatDisk(t, p.disks[0], mkfsArguments...)
			p.disks[0].Initialize()
			opened, err := volume.Open(p.disks[0].Options)
			require.NoError(t, err)
			p.serve(opened)
			p.startStandby(0)
			p.waitUntilInSync()
			requireStoredTime(p, time.Unix(math.MaxInt32, 0))
		})
	}
}
