package diskfault

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

const acceptRollbackCommand = "nelfs volume accept-rollback"

// damageStateFile flips a bit in the first occurrence of pattern, and returns its offset.
func damageStateFile(t *testing.T, m *machine.Machine, name string, pattern []byte) int64 {
	file, err := os.OpenFile(filepath.Join(m.Options.StateDirectory, name), os.O_RDWR|os.O_SYNC, 0)
	require.NoError(t, err)
	defer file.Close()
	data, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	offset := bytes.Index(data, pattern)
	require.GreaterOrEqual(t, offset, 0, "%s lacks %q", name, pattern)
	_, err = file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
	require.NoError(t, err)
	return int64(offset)
}

// damageLastBatch damages two blocks, which parity cannot restore: that with pattern, and the next.
func damageLastBatch(t *testing.T, m *machine.Machine, pattern []byte) {
	offset := damageStateFile(t, m, "log", pattern)
	file, err := os.OpenFile(filepath.Join(m.Options.StateDirectory, "log"), os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, blockSize), (offset/blockSize+1)*blockSize)
	require.NoError(t, errors.Join(err, file.Close()))
}

// tearLastBatch leaves the block with pattern as it was in the log before, as a power loss during its write would.
func tearLastBatch(t *testing.T, m *machine.Machine, pattern, before []byte) {
	offset := damageStateFile(t, m, "log", pattern) / blockSize * blockSize
	file, err := os.OpenFile(filepath.Join(m.Options.StateDirectory, "log"), os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(before[offset:][:blockSize], offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// requireRemedyWorks accepts the loss, after which the tree is served and old handles are not.
func requireRemedyWorks(t *testing.T, m *machine.Machine, client *machine.Client, oldFile machine.File) {
	require.NoError(t, volume.AcceptRollback(m.Options))
	require.NoError(t, m.Start())
	oldSession := client.Session
	require.NoError(t, client.Connect())
	require.NotEqual(t, oldSession, client.Session)
	require.Equal(t, unix.ESTALE, client.Call(oldFile.NewAppend([]byte("stale"))).Errno)
	require.Equal(t, "first", string(client.ReadFile(client.Open("file", 0)))[:5])
}

func TestTornLogTailIsRepaired(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := client.Open("file", 0)
		client.MustCall(file.NewAppend([]byte("first")))
		request := client.Number(file.NewAppend([]byte(", torn")), 0)
		before, err := os.ReadFile(filepath.Join(m.Options.StateDirectory, "log"))
		require.NoError(t, err)
		sendWithFailure(t, m, client, request, 1, true) // after the write of the intent, before its sync
		require.NoError(t, m.CommitJournal())           // or else the disk might drop the batch whole
		m.CutPower()
		tearLastBatch(t, m, request.Data, before)

		restartServer(t, m, client)
		requireContent(t, m, "file", []byte("first"))
		_, err = client.Send(*request)
		require.NoError(t, err)
		requireContent(t, m, "file", []byte("first, torn"))
	})
}

func TestCorruptStateIsRefused(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *machine.Machine){
		"record":      func(t *testing.T, m *machine.Machine) { damageStateFile(t, m, "log", []byte("first")) },
		"file header": func(t *testing.T, m *machine.Machine) { damageStateFile(t, m, "log", []byte("NLOG")) },
		"both checkpoints": func(t *testing.T, m *machine.Machine) {
			damageStateFile(t, m, "checkpoint.0", []byte("NCKP"))
			damageStateFile(t, m, "checkpoint.1", []byte("NCKP"))
		},
		"missing log": func(t *testing.T, m *machine.Machine) {
			require.NoError(t, os.Remove(filepath.Join(m.Options.StateDirectory, "log")))
		},
		"truncated log": func(t *testing.T, m *machine.Machine) {
			require.NoError(t, os.Truncate(filepath.Join(m.Options.StateDirectory, "log"), logSize/2+1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
				client := m.NewClient("client")
				file := client.Open("file", 0)
				client.MustCall(file.NewAppend([]byte("first")))
				client.MustCall(file.NewAppend([]byte("second")))
				require.NoError(t, m.Sync())
				m.CutPower()
				damage(t, m)
				err := m.Start()
				require.ErrorIs(t, err, wal.ErrCorrupt)
				require.ErrorContains(t, err, m.Options.StateDirectory)
				require.ErrorContains(t, err, acceptRollbackCommand)
				requireRemedyWorks(t, m, client, file)
			})
		})
	}
}

func TestDamagedLastRecordIsRestored(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		client.MustCall(client.Open("file", 0).NewAppend([]byte("acknowledged")))
		m.CutPower()
		damageStateFile(t, m, "log", []byte("acknowledged"))
		restartServer(t, m, client)
		requireContent(t, m, "file", []byte("acknowledged"))
	})
}

// No client that has seen the record needs to connect.
func TestCorruptLastRecordIsRefused(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		client.MustCall(client.Open("file", 0).NewAppend([]byte("acknowledged")))
		m.CutPower()
		damageLastBatch(t, m, []byte("acknowledged"))
		err := m.Start()
		require.ErrorIs(t, err, wal.ErrCorrupt)
		require.ErrorContains(t, err, acceptRollbackCommand)
	})
}

// The first recovery completes an unlink. A second one, from the other
// checkpoint, must not execute it again on a newer file.
func TestOneDamagedCheckpointIsHarmless(t *testing.T) {
	for _, name := range []string{"checkpoint.0", "checkpoint.1"} {
		t.Run(name, func(t *testing.T) {
			runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
				client := m.NewClient("client")
				client.Open("file", 0)
				client.MustCall(machine.NewRequest(protocol.OpUnlink, "file"))
				m.CutPower()
				restartServer(t, m, client)
				client.MustCall(client.Open("file", unix.O_EXCL).NewAppend([]byte("newer")))
				m.CutPower()
				damageStateFile(t, m, name, []byte("client"))
				restartServer(t, m, client)
				requireContent(t, m, "file", []byte("newer"))
			})
		})
	}
}

func TestEmptyDiskIsRefused(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		require.ErrorIs(t, volume.Initialize(m.Options), fs.ErrExist)
		m.Stop()
		require.NoError(t, m.Image.Unmount())
		require.ErrorContains(t, m.Start(), "its disk is not mounted")
		require.NoError(t, errors.Join(m.Image.Format(machine.ImageSize), m.Image.Mount(), os.Mkdir(m.Options.ExportDirectory, 0o777)))
		require.ErrorContains(t, m.Start(), "nelfs volume init")
		require.NoDirExists(t, m.Options.StateDirectory)
	})
}

func TestReplacedExportIsRefused(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		m.Stop()
		require.NoError(t, errors.Join(os.Remove(m.Options.ExportDirectory), os.Mkdir(m.Options.ExportDirectory, 0o777)))
		err := m.Start()
		require.ErrorContains(t, err, "is not the directory that state directory")
		require.ErrorContains(t, err, acceptRollbackCommand)
	})
}

func TestRolledBackDiskIsRefused(t *testing.T) {
	for name, scenario := range map[string]struct{ restartsAfterCopy, restartsAfterRollback int }{
		"within an epoch": {0, 0}, "across epochs": {2, 0}, "and restarted past the client's epoch": {1, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
				client := m.NewClient("client")
				file := client.Open("file", 0)
				client.MustCall(file.NewAppend([]byte("first")))
				output, err := exec.Command("cp", "--sparse=always", m.Image.Path, m.Image.Path+".old").CombinedOutput()
				require.NoError(t, err, "%s", output)
				for range scenario.restartsAfterCopy {
					restartServer(t, m, client)
				}
				client.MustCall(file.NewAppend([]byte(", lost")))
				m.Stop()
				require.NoError(t, errors.Join(m.Image.Unmount(), os.Rename(m.Image.Path+".old", m.Image.Path), m.Image.Mount()))
				for index := range 1 + scenario.restartsAfterRollback {
					restartServer(t, m)
					// Its log passes the position that the client has seen.
					newcomer := m.NewClient(fmt.Sprint("newcomer", index))
					newcomer.MustCall(newcomer.Open("other", 0).NewAppend(makeData(100_000)))
				}

				require.Error(t, client.Connect())
				m.Stop()
				m.CutPower()
				err = m.Start()
				require.ErrorContains(t, err, "the disk was rolled back")
				require.ErrorContains(t, err, acceptRollbackCommand)
				requireRemedyWorks(t, m, client, file)
			})
		})
	}
}
