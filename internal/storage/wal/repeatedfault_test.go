package wal_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

// Each power loss garbles one block of its write, which alone causes no refusal.
func TestGarbledBlockOfAnEarlierPowerLoss(t *testing.T) {
	disk, record := &memdisk.Disk{}, makeRecord(0, 4*blockDataSize-60)
	log := createLog(t, makeMemoryOptions(disk))
	mustCommitRecord(t, log, []byte("kept"))
	before := disk.Clone()
	mustCommitRecord(t, log, record)
	tearWrite(t, disk, before, blockSize, 0xff<<32) // the parity block
	replaceSectors(t, disk, blockSize, 0xff<<24, makeZeroSector)
	log, result := mustOpenLog(t, makeMemoryOptions(disk))
	require.Equal(t, [][]byte{[]byte("kept")}, result.records)

	before = disk.Clone()
	mustCommitRecord(t, log, record[:3*blockDataSize-60]) // its parity block is at the garbled one
	tearWrite(t, disk, before, blockSize, 0xff<<24)
	replaceSectors(t, disk, blockSize, 0xff<<16, makeZeroSector)
	_, result = mustOpenLog(t, makeMemoryOptions(disk))
	require.Equal(t, [][]byte{[]byte("kept")}, result.records)
}

// The batch and its parity block are each damaged in one sector, and the power fails during the repair.
func TestCrashDuringARepairKeepsTheBatch(t *testing.T) {
	disk, random := &memdisk.Disk{}, rand.New(rand.NewPCG(1, 0))
	mustCommitRecord(t, createLog(t, makeMemoryOptions(disk)), []byte("acknowledged"))
	replaceSectors(t, disk, 0, 1|1<<9|1<<20, makeZeroSector)
	disk = disk.Crash(memdisk.KeepUnsynced, nil)
	disk.Intercept = func(memdisk.Operation, string) error {
		for range 50 {
			_, result := mustOpenLog(t, makeMemoryOptions(disk.Crash(memdisk.TearUnsynced, random)))
			require.Equal(t, [][]byte{[]byte("acknowledged")}, result.records)
		}
		return nil
	}
	mustOpenLog(t, makeMemoryOptions(disk))
}

// The start that uses the discard file fails after it has written the end marker.
func TestDiscardFileAfterAnInterruptedStart(t *testing.T) {
	disk := &memdisk.Disk{}
	options := wal.Options{Directory: t.TempDir(), Size: smallRingSize}
	options.OpenFile = func(path string) (wal.File, error) { return disk.OpenFile(filepath.Base(path)) }
	mustCommitRecord(t, createLog(t, options), []byte("damaged"))
	replaceSectors(t, disk, 0, 0xffff, makeZeroSector)
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, "discard-batch-0"), nil, 0o600))
	isMarkerWritten := false
	disk.Intercept = func(operation memdisk.Operation, _ string) error {
		if isMarkerWritten {
			return unix.EIO
		}
		isMarkerWritten = operation == memdisk.Write
		return nil
	}
	_, _, err := openLog(options)
	require.ErrorIs(t, err, unix.EIO)
	disk.Intercept = nil

	log, _ := mustOpenLog(t, options)
	mustCommitRecord(t, log, []byte("acknowledged"))
	replaceSectors(t, disk, 0, 0xffff, makeZeroSector)
	_, _, err = openLog(options)
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

// The first power loss garbles the parity block of a torn batch. The second garbles the other block of the end marker.
func TestGarbledBlockDuringTheRecoveryFromAnother(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	before := disk.Clone()
	mustCommitRecord(t, log, []byte("unacknowledged"))
	tearWrite(t, disk, before, 0, 0xff)
	replaceSectors(t, disk, 0, 0xff00, makeZeroSector)
	disk.Intercept = func(operation memdisk.Operation, _ string) error {
		if operation == memdisk.Write {
			before = disk.Clone() // the last write is that of the end marker
		}
		return nil
	}
	_, result := mustOpenLog(t, makeMemoryOptions(disk))
	require.Empty(t, result.records)

	replaceSectors(t, before, 0, 0xff, makeZeroSector)
	_, _, err := openLog(makeMemoryOptions(before))
	require.ErrorIs(t, err, wal.ErrCorrupt)
	t.Log("expected failure (journal/bugs/sectors-4.md):", err)
}
