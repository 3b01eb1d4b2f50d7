package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestOnlyAllowedServersMayCache(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	_, refusal := f.dialCache("stranger", cachewire.Hello{Volume: "volume", IsFirst: true})
	require.Contains(t, refusal, `server "stranger" may not cache volume "volume"`)
	_, refusal = f.dialCache("cache", cachewire.Hello{Volume: "other", IsFirst: true})
	require.Contains(t, refusal, `not the primary of volume "other"`)
	f.allowedCaches.Store(&[]string{"stranger"})
	f.cache.requireEnd()
}

func TestLinksShareClientsAndEndWithTheFirst(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	hello := cachewire.Hello{Volume: "volume", Instance: 1}
	check := cachewire.Check{Client: f.cache.attachClient(f.connectMount()).ID}
	second, _ := f.dialCache("cache", hello)
	require.Equal(t, cachewire.VerdictValid, second.getVerdict(check))
	require.Equal(t, cachewire.VerdictEnded, f.connectCache().getVerdict(check), "another instance has the client")
	second.Close()
	third, _ := f.dialCache("cache", hello)
	require.Equal(t, cachewire.VerdictValid, third.getVerdict(check))
	f.cache.Close()
	third.requireEnd()
	hello.Instance = 99
	_, refusal := f.dialCache("cache", hello)
	require.Contains(t, refusal, "start a new instance")
}

func TestLinkEndsWithVolumeSilenceOrMalformedFrame(t *testing.T) {
	for name, end := range map[string]func(*cacheFixture){
		"detach": func(f *cacheFixture) { f.server.Detach("volume", nil) },
		"failure": func(f *cacheFixture) {
			_ = f.volume.Fail(unix.EIO)
			require.ErrorIs(f.t, f.server.Close(), unix.EIO)
			f.server.owned = nil // the fixture closes the server again
		},
		"malformed": func(f *cacheFixture) { f.cache.Send(&cachewire.Request{Kind: 99}) },
		"silence": func(f *cacheFixture) {
			hub := f.server.volumes["volume"].caches
			hub.mu.Lock()
			defer hub.mu.Unlock()
			hub.peers[cachePeerKey{"cache", 1}].lastHeard.Store(int64(metrics.ReadClock() - cachewire.SilenceTimeout))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startCacheFixture(t, "tmpfs")
			end(f)
			f.cache.requireEnd()
		})
	}
}

func TestClientEndsWithItsMainConnection(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	require.Zero(t, f.cache.attachClient(f.connectPipe()).ID, "a connection was attached before its reassertion")
	mount := f.connectMount()
	client := f.cache.attachClient(mount)
	require.Equal(t, cachewire.Client{ID: 1, Session: mount.main.link.Session.ID, IsRootHost: true, HostKey: f.volume.DeriveHostKey("host")}, client)
	f.runAtValidationStep("feed-read", mount.main.Disconnect)
	require.Equal(t, cachewire.VerdictEnded, f.cache.getVerdict(cachewire.Check{Client: client.ID}), "a reply was validated for an ended connection")
	require.True(t, f.cache.forwardCall(client, 0, 1, makePathRequest(protocol.OpLookup, "show")).IsDeclined)
	require.Zero(t, f.cache.attachClient(mount).ID)
	for len(f.cache.endedClients) == 0 {
		f.cache.readChanges()
	}
	require.Equal(t, []cachewire.ClientID{client.ID}, f.cache.endedClients)
}

func TestOnlyMountsWithTheFeatureGetAdvertisements(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	old, mount := f.connectPipe(), f.connectPipe()
	old.requireSuccess(protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete})
	mount.Send(mount.prepareRequest(protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete, Mode: uint32(protocol.FeatureCaches)}))
	for _, expected := range [][]string{{"cache"}, {"cache", "second"}, nil} {
		f.allowedCaches.Store(&expected)
		var list *protocol.CacheList
		for list == nil {
			list = mount.readReply().Caches
		}
		require.Equal(t, expected, list.Servers)
	}
	old.Send(old.prepareRequest(protocol.Request{Op: protocol.OpPing}))
	for reply := new(protocol.Reply); reply.Tag == 0; {
		reply = old.readReply()
		require.Nil(t, reply.Caches, "a mount of an earlier release got an advertisement")
	}
}

func TestHotnessNeedsSeveralMountsAndHasHysteresis(t *testing.T) {
	var meter hotnessMeter
	sample := loadSample{time: time.Hour, cpuCount: 4}
	runLoad := func(duration time.Duration, load uint64, readerCount int) (isHot bool) {
		for range duration / time.Second {
			sample.time, sample.totalLoad, sample.readerCount = sample.time+time.Second, sample.totalLoad+load, readerCount
			isHot = meter.addSample(sample)
		}
		return isHot
	}
	require.False(t, runLoad(time.Minute, 1_000_000, minReaderCount-1))
	require.False(t, runLoad(time.Minute, 4*hotLoadPerCPU-1, minFarmReaderCount-1))
	require.False(t, runLoad(time.Minute, hotFarmLoad-1, 4000))
	require.True(t, runLoad(time.Second, 4*hotLoadPerCPU, minReaderCount))
	require.True(t, runLoad(time.Hour, coldLoad, minReaderCount))
	require.True(t, runLoad(coolingTime-time.Second, coldLoad-1, 4000))
	require.False(t, runLoad(time.Second, coldLoad-1, 4000))
	require.False(t, runLoad(time.Minute, coldLoad, 4000))
	require.True(t, runLoad(time.Second, hotFarmLoad, minFarmReaderCount))
	require.False(t, runLoad(coolingTime, 1_000_000, 1), "one busy mount keeps the volume hot")
}

func TestLoadAndStatisticsIncludeCaches(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	hub, mount := f.server.volumes["volume"].caches, f.connectMount()
	client := f.cache.attachClient(mount)
	hub.takeLoadSample()
	f.cache.validateChecks(cachewire.Check{Client: client.ID}, cachewire.Check{Client: f.cache.attachClient(f.connectMount()).ID}, cachewire.Check{})
	f.cache.forwardCall(client, 0, 1, makePathRequest(protocol.OpLookup, "show"))
	mount.requireSuccess(makePathRequest(protocol.OpLookup, "show"))
	f.connectPipe().requireSuccess(makeChmod(filePath, 0o600))
	for _, cache := range []*scriptedCache{f.cache, f.cache, f.connectCache()} {
		cache.Send(&cachewire.Request{Kind: cachewire.KindReport, Report: cachewire.Report{HitCount: 2, ForwardCount: 1, HitSize: 5 * bytesPerLoadUnit, MemorySize: 7}})
		cache.readChanges()
	}
	sample := hub.takeLoadSample()
	require.EqualValues(t, 2+2+10, sample.totalLoad)
	require.Equal(t, 2, sample.readerCount)
	require.Equal(t, CacheStatistics{Advertised: []string{"cache"}, ExecutedCount: 3, ValidatedCount: 2, Caches: []CacheState{{
		Server: "cache", Report: cachewire.Report{HitCount: 4, ForwardCount: 2, HitSize: 10 * bytesPerLoadUnit, MemorySize: 14}, IsConnected: true, MountCount: 2,
	}}}, f.server.ReadCacheStatistics()["volume"])
}

func TestLinkDoesNotBlockItsLoop(t *testing.T) {
	f := startHotPrimary(t, "ext4")
	f.server.loops = eventloop.NewGroup(1, f.server.newProcessor)
	cache, mount := f.connectCache(), f.connectMount()
	neighbor, _ := f.connectTLS()
	client, checks := cache.attachClient(mount), make([]cachewire.Check, cachewire.MaxCheckCount)
	for index := range checks { // the frame exceeds the link's buffer
		checks[index] = cachewire.Check{Client: client.ID, Tag: 1 << 63, AccountVersion: 1 << 63, NeedsDataVersion: true, File: protocol.FileID{Inode: 1 << 63, Generation: 1 << 63}, UID: 1 << 31}
	}
	require.Equal(t, cachewire.VerdictStaleAccount, cache.validateChecks(checks...).Results[len(checks)-1].Verdict)

	finish := f.pauseMutation(f.connectPipe(), makeChmod("private/file", 0o600))
	cache.sendRequest(makeForward(client, 0, 1, asRoot(makePathRequest(protocol.OpLookup, "private/file"))))
	neighbor.requireService()
	finish()
	require.Zero(t, cache.readResponse().Forward.Reply.Errno)

	const requestCount = 4000 // their responses exceed the socket's buffers and the link's backlog
	read := makeFileRequest(protocol.OpRead, mount.requireSuccess(makePathRequest(protocol.OpOpen, filePath)))
	read.Length = fileSize
	for tag := range uint64(requestCount) {
		cache.Enqueue(new(makeForward(client, 1, tag+1, read)))
	}
	go cache.Flush()
	neighbor.requireService()
	answeredCount := 0
	for range requestCount {
		if result := cache.readResponse().Forward; !result.IsDeclined {
			require.Len(t, result.Reply.Data, fileSize)
			answeredCount++
		}
	}
	require.Positive(t, answeredCount)
}
