package diskfault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// setMinimalQuota allows machine.User one inode and one block.
func setMinimalQuota(t *testing.T, m *machine.Machine) { setQuota(t, m, blockSize, 1) }

func setQuota(t *testing.T, m *machine.Machine, size, inodeCount uint64) {
	const setQuotaCommand, limitFields = 0x800008 << 8, 1 | 4          // Q_SETQUOTA of a user; QIF_BLIMITS and QIF_ILIMITS
	limits := [9]uint64{0: size / 1024, 3: inodeCount, 8: limitFields} // struct if_dqblk
	root, err := os.Open(m.Image.Mountpoint)
	require.NoError(t, err)
	defer root.Close()
	_, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, root.Fd(), setQuotaCommand, uintptr(machine.User.UID), uintptr(unsafe.Pointer(&limits)), 0, 0)
	require.Zero(t, errno)
}

func startMachineWithQuotas(t *testing.T, fileSystem string) *machine.Machine {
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
	return m
}

// The lowered limit stands for a grace period that ends while the server is down.
func TestRedoIsExemptFromQuotas(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m := startMachineWithQuotas(t, fileSystem)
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

// Each case adds more names to the alias notes or the orphan directory than fit in an XFS inode.
func TestRedoIsExemptFromTheProjectQuotaOfTheStateDirectory(t *testing.T) {
	t.Parallel()
	const fileCount = 40
	for _, op := range []protocol.Op{protocol.OpCreate, protocol.OpUnlink} {
		t.Run(op.String(), func(t *testing.T) {
			t.Parallel()
			m := startMachineWithQuotas(t, "xfs")
			runQuotaCommand := func(command string) {
				output, err := exec.Command("xfs_quota", "-x", "-c", command, m.Image.Mountpoint).CombinedOutput()
				require.NoError(t, err, "%s", output)
			}
			m.Stop()
			require.NoError(t, errors.Join(m.Image.Unmount(), m.Image.Mount("prjquota")))
			runQuotaCommand("project -s -p " + m.Image.Mountpoint + " 42")
			require.NoError(t, m.Start())
			client := m.NewClient("client")
			if op == protocol.OpCreate { // recovery needs a note to set the mtime of an append-only directory
				backing, err := os.Open(m.Options.ExportDirectory)
				require.NoError(t, err)
				require.NoError(t, errors.Join(tree.SetInodeFlag(int(backing.Fd()), tree.AppendOnlyFlag, true), backing.Close()))
			} else {
				for index := range fileCount {
					client.Open(fmt.Sprint(index), 0)
				}
			}
			restartServer(t, m, client) // which syncs the tree

			var created []machine.File
			for index := range fileCount {
				if op == protocol.OpCreate {
					created = append(created, client.Open(fmt.Sprint(index), 0))
				} else {
					client.MustCall(machine.NewRequest(op, fmt.Sprint(index)))
				}
			}
			require.NoError(t, m.Image.ShutDown())
			m.Stop()
			require.NoError(t, errors.Join(m.Image.Unmount(), m.Image.Mount("prjquota")))
			for index := range fileCount { // take the inode numbers, so that the redo of a creation needs an alias
				require.NoError(t, os.WriteFile(m.GetPath(fmt.Sprint("local", index)), nil, 0o600))
			}
			runQuotaCommand("limit -p bhard=4k 42")

			restartServer(t, m, client)
			for _, file := range created {
				require.Empty(t, client.ReadFile(file))
			}
			entries, err := os.ReadDir(m.Options.ExportDirectory)
			require.NoError(t, err)
			require.Len(t, entries, fileCount+len(created))
			require.Equal(t, unix.ENOSPC, client.Call(newMakeNode("new", unix.S_IFDIR, "")).Errno, "the quota is no longer enforced")
		})
	}
}

func TestRedoLeavesTheQuotasOfAnotherVolumeEnforced(t *testing.T) {
	t.Parallel()
	m := startMachineWithQuotas(t, "xfs")
	served, recovered := m.Options, m.Options
	recovered.ExportDirectory, recovered.StateDirectory = served.ExportDirectory+"2", served.StateDirectory+"2"
	client := m.NewClient("client")
	file := client.Open("file", 0)
	m.Stop()
	m.Options = recovered
	m.Initialize()
	require.NoError(t, m.Start())
	writer := m.NewClient("writer")
	writer.MustCall(writer.Open("file", 0).NewAppend(makeData(100_000)))
	require.NoError(t, m.Image.ShutDown())
	m.Stop()
	require.NoError(t, errors.Join(m.Image.Unmount(), m.Image.Mount("usrquota")))
	setMinimalQuota(t, m)
	m.Options = served
	restartServer(t, m, client)

	creator := m.NewClient("creator")
	var calls errgroup.Group
	var appendReply, createReply *protocol.Reply
	startCalls := sync.OnceFunc(func() {
		calls.Go(func() (err error) {
			appendReply, err = client.Send(*client.Number(file.NewAppend(makeData(100_000)), 0))
			return err
		})
		calls.Go(func() (err error) {
			create := machine.NewRequest(protocol.OpCreate, "new")
			create.OpenFlags = unix.O_RDWR | unix.O_CREAT
			createReply, err = creator.Send(*creator.Number(create, 0))
			return err
		})
		time.Sleep(2 * time.Second) // in which calls that do not wait would run
	})
	recovered.OnStep = func(step string) error {
		if step == "quotas-suspended" {
			startCalls()
		}
		return nil
	}
	opened, err := volume.Open(recovered)
	require.NoError(t, err)
	require.NoError(t, errors.Join(opened.Close(), calls.Wait()))
	require.NotNil(t, appendReply, "the redo did not suspend the quotas")
	require.Equal(t, []unix.Errno{unix.EDQUOT, unix.EDQUOT}, []unix.Errno{appendReply.Errno, createReply.Errno})
}

func TestReplayIsExemptFromQuotas(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m := startMachineWithQuotas(t, fileSystem)
			var isOffline atomic.Bool
			client := m.NewProductClient("writer", func() bool { return !isOffline.Load() })
			create := machine.NewRequest(protocol.OpCreate, "file")
			create.OpenFlags, create.Mode, create.Flags = unix.O_RDWR|unix.O_CREAT, 0o644, protocol.FlagDeferrable
			reply, err := client.Call(create)
			require.NoError(t, err)
			file, writer, data := machine.GetFile(reply), client.NewWriter(), makeData(100_000)
			write := file.NewAppend(data)
			write.Flags |= protocol.FlagDeferrable
			reply, err = writer.Write(write)
			require.NoError(t, err)
			require.NotNil(t, reply.Deferral)
			isOffline.Store(true)
			m.Disconnect()
			require.NoError(t, m.Image.ShutDown())
			m.Stop()
			require.NoError(t, errors.Join(m.Image.Unmount(), m.Image.Mount("usrquota")))
			setMinimalQuota(t, m)
			require.NoError(t, m.Start())
			requireContent(t, m, "file", nil)

			isOffline.Store(false)
			require.NoError(t, writer.Flush(file.Node, 0, 0))
			requireContent(t, m, "file", data)
			reply, err = client.Call(file.NewAppend(data))
			require.NoError(t, err)
			require.Equal(t, unix.EDQUOT, reply.Errno)
		})
	}
}

// XFS charges a punch to the quota, which the failed write has used up.
func TestLargeWriteToASparseFileBeyondTheQuotaIsUndone(t *testing.T) {
	t.Parallel()
	const fileSize = 16 << 20
	m := startMachineWithQuotas(t, "xfs")
	setQuota(t, m, 2<<20, 100)
	client := m.NewClient("client")
	write := client.Open("file", 0).NewRequest(protocol.OpWrite)
	require.NoError(t, os.Truncate(m.GetPath("file"), fileSize))
	write.Data = makeData(4 << 20)
	require.Equal(t, unix.EDQUOT, client.Call(client.SetInPlace(write)).Errno)
	requireContent(t, m, "file", make([]byte, fileSize))
	require.Equal(t, unix.EDQUOT, client.Call(client.SetInPlace(write)).Errno, "the quota is no longer enforced")
}

func TestAllocationBeyondTheQuotaTakesNoBlocks(t *testing.T) {
	t.Parallel()
	m := startMachineWithQuotas(t, "ext4")
	setQuota(t, m, 2*preallocatedSize, 100)
	checkFailedAllocations(t, m, unix.EDQUOT, func(*machine.Client, *protocol.Request, uint64) {})
}
