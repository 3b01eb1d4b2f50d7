package orphan

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var testFile = protocol.FileID{Inode: 0xabc, Generation: 0xdef}

// makeDirectory returns a directory in which testFile has a hidden link.
func makeDirectory(t *testing.T) (directory *Directory, path string) {
	path = filepath.Join(t.TempDir(), "orphans")
	directory, err := OpenDirectory(path)
	require.NoError(t, err)
	t.Cleanup(directory.Close)
	fd, err := unix.Open(path+".file", unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	require.NoError(t, err)
	defer unix.Close(fd)
	for range 2 { // recovery repeats it
		require.NoError(t, directory.Link(&tree.File{FD: fd, ID: testFile}))
	}
	return directory, path
}

// startReaper follows Add, since a file that misses the first batch waits for batchInterval.
func startReaper(t *testing.T, reaper *Reaper) {
	go func() {
		if err := reaper.Run(t.Context().Done()); err != nil {
			t.Error(err)
		}
	}()
}

func TestReopenFindsOrphansAndRefusesOtherFiles(t *testing.T) {
	_, path := makeDirectory(t)
	reopened, err := OpenDirectory(path)
	require.NoError(t, err)
	defer reopened.Close()
	require.Equal(t, []protocol.FileID{testFile}, reopened.List())

	require.NoError(t, os.WriteFile(filepath.Join(path, "notes"), nil, 0o600))
	_, err = OpenDirectory(path)
	require.ErrorContains(t, err, `"notes"`)
}

func TestHoldGrantedUnderInodeLockPreventsReaping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, path := makeDirectory(t)
		locks, lock := new(keylock.Table), keylock.Request{Key: keylock.Key{Inode: testFile.Inode}, Mode: keylock.Read}
		reaper := NewReaper(directory, locks, directory.Unlink)
		reaper.Holds.AddSession(1, false)
		account := reaper.Holds.OpenAccount(1, func(*protocol.Recall) {})
		locks.Lock(lock)
		reaper.Add(testFile)
		startReaper(t, reaper)
		synctest.Wait()
		account.Grant(testFile, protocol.HoldReference)
		locks.Unlock(lock)
		time.Sleep(time.Minute)
		require.FileExists(t, filepath.Join(path, FormatName(testFile)))

		account.Release(protocol.Hold{File: testFile, Kind: protocol.HoldReference, Count: 1})
		require.True(t, reaper.WaitForSpace(0))
		require.NoFileExists(t, filepath.Join(path, FormatName(testFile)))
		require.False(t, reaper.WaitForSpace(0))
	})
}

func TestHolderIsRecalledTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, _ := makeDirectory(t)
		reaper := NewReaper(directory, new(keylock.Table), directory.Unlink)
		var recallCount atomic.Int32
		reaper.Holds.AddSession(1, false)
		reaper.Holds.OpenAccount(1, func(*protocol.Recall) { recallCount.Add(1) }).Grant(testFile, protocol.HoldReference)
		reaper.Add(testFile)
		startReaper(t, reaper)
		synctest.Wait()
		require.EqualValues(t, 1, recallCount.Load())
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, recallCount.Load())
	})
}

func TestPinnedFileIsFreedOnlyAfterUnpin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, path := makeDirectory(t)
		reaper := NewReaper(directory, new(keylock.Table), directory.Unlink)
		reaper.Pin(testFile)
		startReaper(t, reaper)
		time.Sleep(time.Minute)
		require.FileExists(t, filepath.Join(path, FormatName(testFile)))

		reaper.Unpin(testFile)
		time.Sleep(time.Minute)
		synctest.Wait()
		require.NoFileExists(t, filepath.Join(path, FormatName(testFile)))
	})
}
