package cacheroute_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

type recordingKernel struct{ dropCount atomic.Int32 }

func (*recordingKernel) EvictFiles([]protocol.FileID)  {}
func (k *recordingKernel) DropPages([]protocol.FileID) { k.dropCount.Add(1) }
func (*recordingKernel) DrainReleases()                {}

// listReadLengths returns the length of each read that the primary has got.
func (f *fixture) listReadLengths() (lengths []uint64) {
	for _, call := range f.takeReceived() {
		if call.server == primaryName {
			lengths = append(lengths, call.request.Length)
		}
	}
	return lengths
}

// mapAndUnmap makes the session one that has had pages, and leaves it none.
func (m *mount) mapAndUnmap() {
	m.callAndRelease(newPageRead())
	m.callAndRelease(newLookup())
	m.f.takeReceived()
}

func TestFirstPagesOfASessionAreAnnouncedWithoutData(t *testing.T) {
	runTest(t, 1, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		for range 3 {
			require.Equal(t, "cache0", getAnswerer(m.callAndRelease(newPageRead())))
		}
		require.Equal(t, []uint64{0}, f.listReadLengths())
	})
}

func TestPagesWithinTheLeaseNeedNoCallToThePrimary(t *testing.T) {
	runTest(t, 1, func(t *testing.T, f *fixture) {
		m, kernel := f.startAttachedMount(), new(recordingKernel)
		m.SetKernel(kernel)
		m.mapAndUnmap()
		time.Sleep(5300 * time.Millisecond) // after the releases, which renew the lease
		m.callAndRelease(&protocol.Request{Op: protocol.OpGetUsage})
		f.takeReceived()
		time.Sleep(1900 * time.Millisecond) // the lease ends before the mount's next tick
		for range 50 {
			require.Equal(t, "cache0", getAnswerer(m.callAndRelease(newPageRead())))
			time.Sleep(200 * time.Millisecond)
		}
		require.Empty(t, f.listReadLengths())
		require.Zero(t, kernel.dropCount.Load())
	})
}

// The primary waits for no mount that it has not heard for some seconds, and the cache's calls do not count.
func TestPagesOutsideTheLeaseAreConfirmedByThePrimary(t *testing.T) {
	// The ping that renews the lease is answered before or after the read.
	for _, pingDelay := range []time.Duration{0, 20 * roundTrip} {
		for _, version := range []uint64{pageVersion, pageVersion + 1} {
			runTest(t, 1, func(t *testing.T, f *fixture) {
				m := f.startAttachedMount()
				m.mapAndUnmap()
				time.Sleep(5 * time.Second)
				m.warmUp(newFirstRead)
				f.change(func(s *server) { s.replyDelay = 10 * roundTrip })
				f.change(func(s *server) {
					s.linkDelay = pingDelay
					s.changeReply = func(_ *protocol.Request, reply *protocol.Reply) { reply.Offset = version }
				}, primaryName)
				serverName, _ := m.measureCall(newPageRead())
				if version == pageVersion {
					require.Equal(t, []uint64{0}, f.listReadLengths())
					require.Equal(t, "cache0", serverName)
				} else {
					require.Equal(t, primaryName, serverName, "stale pages")
				}
				time.Sleep(5 * time.Second)
				require.Equal(t, 1, f.countHolds())
			})
		}
	}
}

func TestCacheRepliesDoNotRenewThePageLease(t *testing.T) {
	runTest(t, 1, func(t *testing.T, f *fixture) {
		m, kernel := f.startAttachedMount(), new(recordingKernel)
		m.SetKernel(kernel)
		m.callAndRelease(newPageRead())
		f.change(func(s *server) { s.linkDelay = time.Minute }, primaryName)
		for start := time.Now(); time.Since(start) < protocol.PageLease; time.Sleep(100 * time.Millisecond) {
			require.Equal(t, "cache0", getAnswerer(m.callAndRelease(newFirstRead())))
		}
		require.NotZero(t, kernel.dropCount.Load(), "stale pages")
	})
}

func TestCacheRepliesDoNotSetTheServersClock(t *testing.T) {
	runTest(t, 1, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.change(func(*server) { f.start = f.start.Add(-time.Hour) })
		m.callAndRelease(newLookup())
		f.change(func(*server) { f.start = f.start.Add(time.Hour) })
		f.takeReceived()
		m.callAndRelease(&protocol.Request{Op: protocol.OpUnlink})
		require.Less(t, f.takeReceived()[0].request.Deadline, time.Minute)
	})
}

func TestReplyWaitsForEarlierOverdueNotice(t *testing.T) {
	runTest(t, 1, func(t *testing.T, f *fixture) {
		const noticeDelay = 500 * time.Millisecond
		m := f.startAttachedMount()
		f.sendRecall(protocol.HoldPages|protocol.RecallOverdue, protocol.FileID{Inode: 99}, noticeDelay)
		serverName, latency := m.measureCall(newLookup())
		require.Equal(t, "cache0", serverName)
		require.Equal(t, noticeDelay, latency)
	})
}

// A mount soon forgets the recall of a file that it does not hold. The opened file would then keep its old size.
func TestOldReplyIsDiscardedOnlyAfterRecallOfItsFile(t *testing.T) {
	for _, test := range []struct {
		replyDelay     time.Duration
		recalledFile   protocol.FileID
		isRecallFirst  bool
		expectedServer string
	}{
		{5 * time.Second, testFile, false, primaryName},
		{5 * time.Second, testFile, true, "cache0"},
		{5 * time.Second, protocol.FileID{Inode: 99}, false, "cache0"},
		{500 * time.Millisecond, testFile, false, "cache0"},
	} {
		runTest(t, 1, func(t *testing.T, f *fixture) {
			m := f.startAttachedMount()
			f.change(func(s *server) { s.replyDelay = test.replyDelay })
			if test.isRecallFirst {
				f.sendRecall(protocol.RecallRefresh, test.recalledFile, 0)
			}
			result := m.startCall(newOpen())
			if time.Sleep(10 * roundTrip); !test.isRecallFirst {
				f.sendRecall(protocol.RecallRefresh, test.recalledFile, 0)
			}
			require.Equal(t, test.expectedServer, (<-result).serverName, "%+v", test)
			f.requireNoHolds()
		})
	}
}

// A server that is out of space waits only 300 ms for the holders of unlinked files.
func TestHoldsOfAnUnlinkedFileAreReturnedPromptly(t *testing.T) {
	const releaseLatency = 300 * time.Millisecond
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		time.Sleep(5 * time.Second)
		f.change(func(s *server) { s.replyDelay = 15 * roundTrip })
		opened, err := m.Call(newOpen())
		require.NoError(t, err)
		require.EqualValues(t, 1, m.getCounters().HedgeCount.Load())
		time.Sleep(roundTrip)
		f.sendRecall(protocol.HoldReference, testFile, 0)
		time.Sleep(releaseLatency)
		require.Equal(t, 2, f.countHolds(), "the hedge's holds remain")

		time.Sleep(10 * time.Second)
		m.Release(opened.GrantedFile, opened.Granted)
		time.Sleep(releaseLatency)
		require.Zero(t, f.countHolds())
	})
}
