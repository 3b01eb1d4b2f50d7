package replica

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// XFS exempts nobody from a quota, and a user can be above a limit that was lowered.
func TestStandbyIgnoresItsQuotas(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	image, uid := p.disks[1].Image, int(machine.User.UID)
	require.NoError(t, image.Unmount())
	if err := image.Mount("usrquota"); err != nil {
		t.Skipf("this needs a kernel with CONFIG_XFS_QUOTA: %v", err)
	}
	output, err := exec.Command("xfs_quota", "-x", "-c", fmt.Sprint("limit bhard=64k ihard=1 ", uid), image.Mountpoint).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, name := range []string{"first", "second"} {
		path := p.disks[0].GetPath(name)
		require.NoError(t, errors.Join(os.WriteFile(path, makeData(3<<20), 0o600), os.Chown(path, uid, -1)))
	}
	p.catchUp()

	p.startStandby(0)
	p.waitUntilInSync()
	c := newCaller(t, p.volume, "caller")
	file, _ := c.create("large")
	for range 6 { // the last are shipped as payloads
		write := file.NewAppend(makeData(protocol.MaxDataSize))
		write.Flags |= protocol.FlagDeferrable
		require.Zero(t, c.call(write).Errno)
	}
	p.waitUntilInSync()
	p.requireIdentical()

	outside := image.Mountpoint + "/outside"
	require.NoError(t, errors.Join(os.WriteFile(outside, nil, 0o600), os.Chown(outside, uid, -1)))
	require.ErrorIs(t, os.WriteFile(outside, makeData(4096), 0o600), unix.EDQUOT, "the limits apply again")
}
