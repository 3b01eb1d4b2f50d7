package diskfault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/crash/machine"
)

// setMinimalQuota allows machine.User one inode and one block.
func setMinimalQuota(t *testing.T, m *machine.Machine) {
	const setQuotaCommand, limitFields = 0x800008 << 8, 1 | 4      // Q_SETQUOTA of a user; QIF_BLIMITS and QIF_ILIMITS
	limits := [9]uint64{0: blockSize / 1024, 3: 1, 8: limitFields} // struct if_dqblk
	root, err := os.Open(m.Image.Mountpoint)
	require.NoError(t, err)
	defer root.Close()
	_, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, root.Fd(), setQuotaCommand, uintptr(machine.User.UID), uintptr(unsafe.Pointer(&limits)), 0, 0)
	require.Zero(t, errno)
}

// The lowered limit stands for a grace period that ends while the server is down.
func TestRedoIsExemptFromQuotas(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m := machine.New(t, fileSystem)
			require.NoError(t, m.Image.Unmount())
			if fileSystem == "ext4" {
				output, err := exec.Command("tune2fs", "-O", "quota", m.Image.Path).CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			if err := m.Image.Mount("usrquota"); err != nil {
				t.Skipf("this needs a kernel with CONFIG_QFMT_V2 and CONFIG_XFS_QUOTA: %v", err)
			}
			m.Options.LogSize = logSize
			m.Initialize()
			require.NoError(t, m.Start())
			client, data := m.NewClient("client"), makeData(100_000)
			for index := range 3 {
				client.MustCall(client.Open(fmt.Sprint(index), 0).NewAppend(data))
			}
			require.NoError(t, m.Image.ShutDown())
			m.Stop()
			require.NoError(t, errors.Join(m.Image.Unmount(), m.Image.Mount("usrquota")))
			setMinimalQuota(t, m)

			m.InterceptSteps(func(step machine.Step) error {
				if step.Name == "quotas-suspended" {
					return unix.EIO
				}
				return nil
			})
			_ = m.Start() // it crashes if it needs to suspend them
			m.InterceptSteps(nil)
			restartServer(t, m, client)
			for index := range 3 {
				requireContent(t, m, fmt.Sprint(index), data)
			}
			require.Equal(t, unix.EDQUOT, client.Call(newMakeNode("new", unix.S_IFDIR, "")).Errno)
		})
	}
}
