package wal_test

import (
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
	_, _, err := openLog(makeMemoryOptions(disk))
	require.ErrorIs(t, err, wal.ErrCorrupt)
	t.Log("expected failure (journal/bugs/sectors-1.md):", err)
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
	_, result := mustOpenLog(t, options)
	require.Empty(t, result.records)
	t.Log("expected failure (journal/bugs/sectors-2.md): the file has dropped a second batch")
}
