package orphan

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// runWithHeldOrphan gives test a running reaper to which testFile has just been added.
func runWithHeldOrphan(t *testing.T, test func(t *testing.T, reaper *Reaper, release func())) {
	synctest.Test(t, func(t *testing.T) {
		directory, _ := makeDirectory(t)
		reaper := NewReaper(directory, new(keylock.Table), directory.Unlink)
		reaper.Holds.AddSession(1, false)
		account := reaper.Holds.OpenAccount(1, func(*protocol.Recall) {})
		account.Grant(testFile, protocol.HoldReference)
		reaper.Add(testFile)
		startReaper(t, reaper)
		test(t, reaper, func() { account.Release(protocol.Hold{File: testFile, Kind: protocol.HoldReference, Count: 1}) })
		time.Sleep(time.Minute)
		synctest.Wait()
	})
}

func TestWaitForSpaceCoversAReleaseThatFollowsTheCall(t *testing.T) {
	runWithHeldOrphan(t, func(t *testing.T, reaper *Reaper, release func()) {
		time.Sleep(time.Minute)
		time.AfterFunc(releaseLatency/2, release)
		require.True(t, reaper.WaitForSpace(0))
		require.False(t, reaper.directory.Contains(testFile))
	})
}

func TestWaitsOfQueuedCallsDoNotAddUp(t *testing.T) {
	runWithHeldOrphan(t, func(t *testing.T, reaper *Reaper, _ func()) {
		arrival := time.Now()
		for range 100 {
			reaper.Add(testFile)
			reaper.WaitForSpace(time.Since(arrival))
		}
		require.Less(t, time.Since(arrival), 3*releaseLatency)
	})
}

func TestWaitForRecentOrphansEndsOnceTheyAreFreed(t *testing.T) {
	runWithHeldOrphan(t, func(t *testing.T, reaper *Reaper, release func()) {
		start := time.Now()
		time.AfterFunc(releaseLatency/10, release)
		reaper.WaitForRecentOrphans(func() {})
		require.False(t, reaper.directory.Contains(testFile))
		require.Less(t, time.Since(start), releaseLatency/2)
	})
}

func TestWaitForRecentOrphansIgnoresAFileInUse(t *testing.T) {
	runWithHeldOrphan(t, func(t *testing.T, reaper *Reaper, _ func()) {
		time.Sleep(time.Minute)
		reaper.WaitForRecentOrphans(func() { t.Error("it waited") })
	})
}

// A client's kernel sends the calls for one inode in series, so each arrives after the previous wait.
func TestSerialCallsBesideAnOpenOrphanWaitBriefly(t *testing.T) {
	runWithHeldOrphan(t, func(t *testing.T, reaper *Reaper, release func()) {
		time.Sleep(time.Minute)
		start := time.Now()
		for range 128 {
			reaper.WaitForSpace(0)
			time.Sleep(10 * time.Millisecond)
		}
		require.Less(t, time.Since(start), 10*time.Second)

		time.Sleep(time.Second)
		time.AfterFunc(releaseLatency/2, release)
		require.True(t, reaper.WaitForSpace(0))
		require.False(t, reaper.directory.Contains(testFile))
	})
}
