package crash

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// The last call before a crash is acknowledged and has no outcome in the log.

// fillFileSystem takes all free blocks of m, and its reserves too unless keepsReserves is true. It returns the path that has them.
func fillFileSystem(t *testing.T, m *machine.Machine, keepsReserves bool) string {
	if !keepsReserves {
		for _, name := range []string{"reserve", "undo-reserve"} {
			require.NoError(t, os.Truncate(filepath.Join(m.Options.StateDirectory, name), 0))
		}
		require.NoError(t, m.CommitJournal())
	}
	filler, err := os.Create(filepath.Join(m.Image.Mountpoint, "filler"))
	require.NoError(t, err)
	tree.GrowFile(int(filler.Fd()), machine.ImageSize)
	require.NoError(t, errors.Join(filler.Sync(), filler.Close()))
	return filler.Name()
}

// requireRecoveryOnFullDisk requires that start succeeds if the reserves exist, and otherwise only once filler is gone.
func requireRecoveryOnFullDisk(t *testing.T, start func() error, filler string, hasReserves bool) {
	if !hasReserves {
		err := start()
		require.ErrorIs(t, err, unix.ENOSPC)
		require.ErrorContains(t, err, "write of ")
		require.ErrorContains(t, err, "free space")
		require.NoError(t, os.Truncate(filler, 0))
	}
	require.NoError(t, start())
}

func runWithAndWithoutReserves(t *testing.T, test func(t *testing.T, fileSystem string, hasReserves bool)) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		for _, hasReserves := range []bool{true, false} {
			t.Run(fmt.Sprint(fileSystem, "/reserves=", hasReserves), func(t *testing.T) {
				t.Parallel()
				test(t, fileSystem, hasReserves)
			})
		}
	}
}

func TestRecoveryNeverDropsAnAcknowledgedWrite(t *testing.T) {
	runWithAndWithoutReserves(t, func(t *testing.T, fileSystem string, hasReserves bool) {
		m, injector := startEmptyVolume(t, fileSystem, dropUnsynced)
		client, data := m.NewClient("client"), makeData(1, protocol.MaxDataSize)
		file := client.Open("file", 0)
		require.NoError(t, m.Sync())
		client.MustCall(file.NewAppend(data))
		injector.finishCrash()

		requireRecoveryOnFullDisk(t, m.Start, fillFileSystem(t, m, hasReserves), hasReserves)
		client.Resume()
		require.Equal(t, describeData(data), describeData(client.ReadFile(file)))
	})
}

func TestPromotionNeverDropsAnAcknowledgedWrite(t *testing.T) {
	runWithAndWithoutReserves(t, func(t *testing.T, fileSystem string, hasReserves bool) {
		p := newPair(t, fileSystem)
		p.Primary.Options.LogSize, p.Standby.Options.LogSize = 4<<20, 4<<20
		p.Primary.Initialize()
		p.EraseStandby()
		injector := newInjector(t, p.Primary, dropUnsynced, newRandom(t))
		require.NoError(t, errors.Join(p.StartPrimary(), p.OpenStandby()))
		p.Follow()
		p.WaitForSync(func() bool { return false })
		client, data := p.Primary.NewClient("client"), makeData(1, protocol.MaxDataSize)
		file := client.Open("file", 0)
		client.MustCall(newLockRequest(file, protocol.OpLock, protocol.WriteLock)) // flushes the log
		require.NoError(t, p.Replica.Settle())
		filler := fillFileSystem(t, p.Standby, hasReserves)
		// A primary of the first release answers while its standby has the intent alone.
		injector.setTrigger(func(step machine.Step) bool { return step.Name == "executed" })
		_, err := client.Send(*client.Number(file.NewAppend(data), 0))
		require.Error(t, err)
		p.StopPrimary()
		injector.finishCrash()

		p.SwapDisks()
		promote := func() error {
			if p.Replica == nil { // a failed promotion has closed it
				return p.StartPrimary()
			}
			return p.Promote()
		}
		requireRecoveryOnFullDisk(t, promote, filler, hasReserves)
		client.Resume()
		require.Equal(t, describeData(data), describeData(client.ReadFile(file)))
	})
}

// ext4 gives ENOSPC for an xattr that exceeds a block, whatever space is free. That must not keep the volume from starting.
func TestRecoveryAcceptsAFailureThatSpaceCannotCure(t *testing.T) {
	t.Parallel()
	m, injector := startEmptyVolume(t, "ext4", dropUnsynced)
	client := m.NewClient("client")
	client.Open("file", 0)
	request := client.Number(machine.NewRequest(protocol.OpSetXattr, "file"), 0)
	request.Name, request.Data = "user.large", makeData(1, 8000)
	injector.setTrigger(func(step machine.Step) bool { return step.Name == "executed" })
	_, err := client.Send(*request)
	require.Error(t, err)
	injector.finishCrash()

	require.NoError(t, m.Start())
	client.Resume()
	reply, err := client.Send(*request)
	require.NoError(t, err)
	require.Equal(t, unix.ENOSPC, reply.Errno)
}
