package format

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/crash/machine"
)

// forEachVersion1Log runs test on each fixture whose log has format version 1.
func forEachVersion1Log(t *testing.T, test func(t *testing.T, path string)) {
	for _, name := range []string{"state-3", "state-4"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, filepath.Join("testdata", name+".img.gz"))
		})
	}
}

func readLogVersion(t *testing.T, m *machine.Machine) uint32 {
	log, err := os.ReadFile(filepath.Join(m.Options.StateDirectory, "log"))
	require.NoError(t, err)
	return binary.LittleEndian.Uint32(log[4:])
}

func requireMigrationEnds(t *testing.T, m *machine.Machine) {
	requireFixtureOpensWhole(t, m)
	require.EqualValues(t, 2, readLogVersion(t, m))
	require.NoFileExists(t, filepath.Join(m.Options.StateDirectory, "commit"))
}

// The disk has a volatile write cache, which keeps a random part of what was not flushed.
func TestPowerLossAtEveryStepOfTheLogMigration(t *testing.T) {
	forEachVersion1Log(t, func(t *testing.T, path string) {
		survivedVersions := map[uint32]bool{}
		for crashIndex, hasStarted := int64(0), false; !hasStarted; crashIndex++ {
			hasPassed := t.Run(fmt.Sprint(crashIndex), func(t *testing.T) {
				m := loadImage(t, path)
				var stepCount atomic.Int64
				m.InterceptSteps(func(step machine.Step) error {
					if isLogStep := strings.HasPrefix(step.Name, "write ") || strings.HasPrefix(step.Name, "sync "); isLogStep && stepCount.Add(1) > crashIndex {
						return unix.EIO
					}
					return nil
				})
				hasStarted = m.Start() == nil
				m.InterceptSteps(nil)
				m.CutPower()
				survivedVersions[readLogVersion(t, m)] = true
				requireMigrationEnds(t, m)
			})
			require.True(t, hasPassed)
		}
		require.Equal(t, map[uint32]bool{1: true, 2: true}, survivedVersions)
	})
}

func TestLogIsMigratedOnAFullDisk(t *testing.T) {
	forEachVersion1Log(t, func(t *testing.T, path string) {
		m := loadImage(t, path)
		require.EqualValues(t, 1, readLogVersion(t, m))
		ballast, err := os.Create(filepath.Join(m.Image.Mountpoint, "ballast"))
		require.NoError(t, err)
		require.ErrorIs(t, unix.Fallocate(int(ballast.Fd()), 0, 0, imageSize), unix.ENOSPC)
		require.NoError(t, ballast.Close())
		// Redo may borrow a reserve and give it back, so the disk is filled again before each write of the log.
		m.InterceptSteps(func(step machine.Step) error {
			if step.File != nil {
				ballast, err := os.OpenFile(ballast.Name(), os.O_WRONLY, 0)
				require.NoError(t, err)
				require.ErrorIs(t, unix.Fallocate(int(ballast.Fd()), 0, 0, imageSize), unix.ENOSPC)
				return ballast.Close()
			}
			return nil
		})
		require.NoError(t, m.Start())
		require.EqualValues(t, 2, readLogVersion(t, m))
		m.InterceptSteps(nil)
		m.CutPower()
		require.NoError(t, os.Remove(ballast.Name()))
		requireFixtureOpensWhole(t, m)
	})
}
