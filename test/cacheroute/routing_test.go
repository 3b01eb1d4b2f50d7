package cacheroute_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/cacheroute"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestMetadataUsesTwoCachesOfEachMount(t *testing.T) {
	runTest(t, 4, func(t *testing.T, f *fixture) {
		used := map[string]int{}
		for range 40 {
			m := f.startAttachedMount()
			for range 40 {
				m.callAndRelease(newLookup())
			}
			counts := f.takeCallCounts()
			require.Len(t, counts, 2)
			maps.Copy(used, counts)
		}
		require.Equal(t, f.advertised, listKeys(used))
		f.requireNoHolds()
	})
}

// findOwners returns the server that answers each of the first chunks, once the mount is attached to all.
func findOwners(m *mount, chunkCount int) (owners []string) {
	for range 3 {
		owners = nil
		for index := range chunkCount {
			owner, _ := m.measureCall(newRead(index))
			owners = append(owners, owner)
		}
	}
	m.f.takeReceived()
	return owners
}

func TestMountsAgreeOnTheOwnersOfChunks(t *testing.T) {
	runTest(t, 4, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		owners := findOwners(m, 400)
		require.Equal(t, owners, findOwners(f.startAttachedMount(), 400))
		require.Equal(t, []string{"cache1", "cache0", "cache2", "cache2", "cache0", "cache1"}, owners[:6], "every release must choose these")
		for _, name := range f.advertised {
			require.InDelta(t, 100, len(slices.DeleteFunc(slices.Clone(owners), func(owner string) bool { return owner != name })), 25)
		}

		f.kill("cache0")
		for index, owner := range findOwners(m, 400) {
			require.NotEqual(t, primaryName, owner)
			require.Equal(t, owners[index] != "cache0", owner == owners[index], "only the lost cache's chunks move")
		}
	})
}

func TestPopularFileIsReadFromTheMountsOwnCaches(t *testing.T) {
	runTest(t, 8, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.change(func(s *server) {
			s.changeReply = func(_ *protocol.Request, reply *protocol.Reply) { reply.IsPopular = true }
		})
		m.callAndRelease(newOpen())
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(findOwners(m, 100)))), 2)

		f.change(func(s *server) { s.changeReply = nil })
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(findOwners(m, 100)))), 8)
	})
}

func TestSlowerCacheGetsFewerCalls(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.change(func(s *server) { s.replyDelay = 5 * roundTrip }, "cache0")
		for range 1000 {
			m.callAndRelease(newLookup())
		}
		counts := f.takeCallCounts()
		require.Greater(t, counts["cache1"], 2*counts["cache0"])
		require.Greater(t, counts["cache0"], 30)
	})
}

// TCP acknowledges a reply in a packet of its own, unless the next request goes to the same cache.
func TestConsecutiveCallsRarelyChangeTheirCache(t *testing.T) {
	runTest(t, 4, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.change(func(s *server) {
			s.replyDelay, s.changeReply = 20*roundTrip, func(_ *protocol.Request, reply *protocol.Reply) { reply.IsPopular = true }
		})
		countRuns := func(callCount int, length uint64) int {
			var servers []string
			for index := range 2 * callCount {
				request := newRead(0)
				request.Length = length
				if serverName, _ := m.measureCall(request); index >= callCount {
					servers = append(servers, serverName)
				}
			}
			return len(slices.Compact(servers))
		}
		require.InDelta(t, 20, countRuns(480, nameSize), 2)
		require.Equal(t, 20, countRuns(20, protocol.CacheChunkSize), "large reads do not use several links")
	})
}

func TestLargeReadIsSplitAtChunksAndNotLocked(t *testing.T) {
	runTest(t, 4, func(t *testing.T, f *fixture) {
		const size = 16 * protocol.CacheChunkSize
		m := f.startAttachedMount()
		owners, request := findOwners(m, 17), newFirstRead()
		request.Offset, request.Length = 1000, size
		reply, _, err := m.ReadParts(request, size, make([]byte, size))
		require.NoError(t, err)
		require.Len(t, reply.Data, size)
		for _, part := range f.takeReceived() {
			chunkIndex := part.request.Offset / protocol.CacheChunkSize
			require.Equal(t, owners[chunkIndex], part.server)
			require.Equal(t, chunkIndex, (part.request.Offset+part.request.Length-1)/protocol.CacheChunkSize)
		}
	})
}

func TestLargeReadOfChangingFileIsRepeatedUnderThePrimarysLock(t *testing.T) {
	runTest(t, 4, func(t *testing.T, f *fixture) {
		const size = 8 * protocol.CacheChunkSize
		m := f.startAttachedMount()
		findOwners(m, 8)
		f.change(func(s *server) {
			s.changeReply = func(request *protocol.Request, reply *protocol.Reply) { reply.Count = request.Offset }
		})
		request := newFirstRead()
		request.Length = size
		reply, _, err := m.ReadParts(request, size, make([]byte, size))
		require.NoError(t, err)
		require.Equal(t, primaryName, getAnswerer(reply))
		for _, part := range f.takeReceived() {
			require.Equal(t, part.server == primaryName, part.request.StageID != 0)
		}
	})
}

func TestOtherCallsUseThePrimary(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		writable, locked, claim := newFirstRead(), newFirstRead(), newPageRead()
		writable.Handle.Access, locked.LockSession = unix.R_OK|unix.W_OK, 1
		claim.Flags |= protocol.FlagExclusive
		for _, request := range []*protocol.Request{
			writable, locked, claim, {Op: protocol.OpUnlink}, {Op: protocol.OpGetXattr}, {Op: protocol.OpLocate},
			{Op: protocol.OpOpen, OpenFlags: unix.O_RDWR}, {Op: protocol.OpOpen, OpenFlags: unix.O_NOATIME},
			{Op: protocol.OpOpen, Flags: protocol.FlagExecute}, {Op: protocol.OpAccess, Mode: unix.W_OK},
			{Op: protocol.OpLookup, Flags: protocol.FlagPageCache},
		} {
			require.Equal(t, primaryName, getAnswerer(m.callAndRelease(request)), "%+v", request)
		}
	})
}

func TestCachesAreUsedOnlyWhileAdvertised(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.change(func(s *server) { s.replyDelay = 10 * roundTrip })
		running := m.startCall(newFirstRead())
		f.advertise()
		require.Equal(t, primaryName, getAnswerer(m.callAndRelease(newLookup())))
		require.NotEqual(t, primaryName, (<-running).serverName)

		f.advertise("cache1")
		require.Equal(t, "cache1", getAnswerer(m.callAndRelease(newLookup())))
	})
}

func TestPrimaryWithoutTheFeatureGetsEveryCall(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		f.features = 0
		m := f.startAttachedMount()
		require.Equal(t, primaryName, getAnswerer(m.callAndRelease(newLookup())))
		f.change(func(s *server) { require.Zero(t, s.dialCount) })
	})
}

func TestVolumesShareOneLinkWhichClosesWhenIdle(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		pool := f.newPool(cacheroute.Options{})
		first, second := f.startMount(pool), f.startMount(pool)
		time.Sleep(time.Minute)
		f.change(func(s *server) { require.Zero(t, s.dialCount, "an idle mount has dialed") })
		first.warmUp(newLookup)
		second.warmUp(newLookup)
		f.change(func(s *server) { require.Equal(t, []int{1, 2}, []int{s.dialCount, len(s.attachments)}) })

		first.Close()
		time.Sleep(time.Second)
		f.change(func(s *server) { require.Len(t, s.attachments, 1) })
		time.Sleep(3 * time.Minute)
		second.warmUp(newLookup)
		f.change(func(s *server) { require.Equal(t, 2, s.dialCount) })
	})
}

func TestRandomRoutingUsesEveryServer(t *testing.T) {
	runTest(t, 4, func(t *testing.T, f *fixture) {
		m := f.startMount(f.newPool(cacheroute.Options{IsRandom: true}))
		for range 400 {
			m.callAndRelease(newLookup())
		}
		counts := f.takeCallCounts()
		require.Len(t, counts, 5)
		require.InDelta(t, 200, counts[primaryName], 70)
		f.requireNoHolds()
	})
}

func TestUpgradedMountAttachesAgainAndKeepsItsHolds(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		opened, err := m.Call(newOpen())
		require.NoError(t, err)
		require.NotEqual(t, primaryName, getAnswerer(opened))
		m.Suspend()
		state := m.Export(nil)
		m.Close()

		m.options.Caches = f.newPool(cacheroute.Options{})
		m.Client, _ = client.Import(m.options, &state)
		m.Resume()
		m.warmUp(newFirstRead)
		require.NotEqual(t, primaryName, getAnswerer(m.callAndRelease(newFirstRead())))
		time.Sleep(5 * time.Second)
		require.Equal(t, 2, f.countHolds())
		m.Release(opened.GrantedFile, opened.Granted)
		f.requireNoHolds()
	})
}
