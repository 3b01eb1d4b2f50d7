package server

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

func TestUnlinkSeesHoldOrValidationSeesUnlink(t *testing.T) {
	for step, isInFeed := range map[string]bool{"holds-granted": true, "feed-read": false} {
		t.Run(step, func(t *testing.T) {
			f := startCacheFixture(t, "ext4")
			mount, mutator, file := f.connectMount(), f.connectPipe(), f.findFile(filePath)
			check := makeOpenCheck(f.cache.attachClient(mount), 1, file)
			var holdCount atomic.Int64 // the reaper is asynchronous, so a late hold sometimes saves the file too
			f.runAtValidationStep(step, func() {
				holdCount.Store(f.volume.ReadStatistics().HoldCount)
				mutator.requireSuccess(asRoot(makePathRequest(protocol.OpUnlink, filePath)))
			})
			result := f.cache.validateChecks(check)
			require.EqualValues(t, 2, holdCount.Load(), "an unlink that finds no hold has freed an open file")
			require.Equal(t, cachewire.VerdictValid, result.Results[0].Verdict)
			require.Equal(t, isInFeed, len(result.Changes) > 0)
			require.True(t, f.volume.GetFiller().View.Orphans.Contains(file), "the unlink has freed an open file")
		})
	}
}

func TestResizeAfterValidationRefreshesReader(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	mount, file := f.connectMount(), f.findFile(filePath)
	client := f.cache.attachClient(mount)
	require.Equal(t, cachewire.VerdictValid, f.cache.getVerdict(makeOpenCheck(client, 1, file)))
	writer, write := f.startWriter()
	write.Flags = protocol.FlagAppend
	writer.Send(writer.prepareRequest(write))
	require.Equal(t, protocol.RecallRefresh, mount.readRecall().Kind)
	require.NotZero(t, f.cache.validateChecks(cachewire.Check{Client: client.ID, Tag: 2}).Results[0].RecallCount, "a reply may overtake the recall")
	require.NotZero(t, f.cache.forwardCall(client, 0, 3, makePathRequest(protocol.OpLookup, "show")).Reply.RecallCount, "a reply may overtake the recall")
}

// A deposed primary lacks the changes of its successor.
func TestValidationAndForwardWaitForLease(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	client := f.cache.attachClient(f.connectMount())
	for _, request := range []cachewire.Request{f.cache.makeValidation(cachewire.Check{Client: client.ID}), makeForward(client, 0, 1, makePathRequest(protocol.OpLookup, "show"))} {
		if request.Kind == cachewire.KindValidate {
			f.runAtValidationStep("feed-read", func() { f.volume.SetLeaseEnd(0) })
		} else {
			f.volume.SetLeaseEnd(0)
		}
		f.cache.sendRequest(request)
		time.AfterFunc(200*time.Millisecond, func() {
			for f.volume.HasLease() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			f.volume.SetLeaseEnd(volume.NoLease)
		})
		f.cache.readResponse()
		require.True(t, f.volume.HasLease(), "a primary without a lease has answered")
	}
}

func TestOverdueMutationRefusesEveryReply(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	check, chmod := cachewire.Check{Client: f.cache.attachClient(f.connectMount()).ID}, makeChmod("private", 0o755)
	chmod.Deadline = f.volume.ReadClock() + time.Hour
	finish := f.pauseMutation(f.connectPipe(), chmod)
	require.Equal(t, cachewire.VerdictValid, f.cache.getVerdict(check))
	f.clockOffset.Add(int64(2 * time.Hour))
	require.Equal(t, cachewire.VerdictRefused, f.cache.getVerdict(check), "a reply has passed an overdue mutation")
	finish()
	require.Equal(t, cachewire.VerdictValid, f.cache.getVerdict(check))
}

func TestValidationGrantsPagesOnlyAfterLogHasThem(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	mount := f.connectMount()
	client, opened := f.cache.attachClient(mount), mount.requireSuccess(makePathRequest(protocol.OpOpen, filePath))
	check := cachewire.Check{Client: client.ID, Tag: 1, Holds: protocol.HoldPages, File: opened.GrantedFile}
	require.Equal(t, cachewire.VerdictRefused, f.cache.getVerdict(check), "a restart would not wait for these pages")
	fault := makeFileRequest(protocol.OpRead, opened)
	fault.Flags = protocol.FlagPageCache
	require.Equal(t, protocol.HoldPages, f.cache.forwardCall(client, 0, 1, fault).Reply.Granted)
	check.Tag++
	require.Equal(t, cachewire.VerdictValid, f.cache.getVerdict(check))
	for _, check.Holds = range []protocol.HoldSet{protocol.HoldExecute, protocol.HoldWrite} {
		require.Equal(t, cachewire.VerdictRefused, f.cache.getVerdict(check))
	}
}

func TestRevocationAppliesToNextValidation(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	check := cachewire.Check{Client: f.cache.attachClient(f.connectMount()).ID, UID: artist.UID}
	fillGroups := func() []uint32 {
		account := f.cache.fillAccount(artist.UID).Account
		check.AccountVersion = account.Version
		require.Equal(t, cachewire.VerdictValid, f.cache.getVerdict(check))
		return account.Groups
	}
	require.Equal(t, []uint32{artist.GID, artistGID}, fillGroups())
	f.replaceGroups("artists:x:2000:artist,outsider\n")
	f.cache.fillAccount(outsider.UID)
	require.Equal(t, cachewire.VerdictValid, f.cache.getVerdict(check), "another user's change has outdated the account")

	f.replaceGroups("artists:x:2001:artist\n")
	require.Equal(t, cachewire.VerdictStaleAccount, f.cache.getVerdict(check), "the edited group file does not apply")
	f.cache.fillAccount(outsider.UID) // reads the files
	require.Equal(t, cachewire.VerdictStaleAccount, f.cache.getVerdict(check), "the edited group file does not apply")
	require.Equal(t, []uint32{artist.GID, 2001}, fillGroups())

	f.server.options.Identity.SetRevocations([]config.Revocation{{UID: artist.UID, GID: 2001, IsMembership: true}})
	require.Equal(t, cachewire.VerdictStaleAccount, f.cache.getVerdict(check), "the map's revocation does not apply")
	require.Equal(t, []uint32{artist.GID}, fillGroups())
	f.server.options.Identity.SetRevocations([]config.Revocation{{UID: artist.UID}})
	require.Equal(t, cachewire.VerdictStaleAccount, f.cache.getVerdict(check))
	require.Zero(t, f.cache.fillAccount(artist.UID).Lifetime)
	require.Zero(t, f.cache.fillAccount(999).Lifetime)
	require.True(t, f.cache.fillAccount(0).Account.IsTrusted)
}

func TestCancellationTakesBackHoldsOfItsTag(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	mount, file, other := f.connectMount(), f.findFile(filePath), f.findFile("show/shot/other")
	client, open := f.cache.attachClient(mount), makePathRequest(protocol.OpOpen, filePath)

	require.Equal(t, cachewire.VerdictValid, f.cache.getVerdict(makeOpenCheck(client, 1, file)))
	require.Equal(t, 2, mount.countHolds())
	mount.cancelCacheCall(0, 1)
	require.Zero(t, mount.countHolds(), "a canceled call has kept its holds")

	mount.cancelCacheCall(0, 3)
	for _, tag := range []uint64{1, 2, 3} {
		require.Equal(t, cachewire.VerdictRefused, f.cache.getVerdict(makeOpenCheck(client, tag, file)), "a canceled call was validated")
		require.True(t, f.cache.forwardCall(client, 0, tag, open).IsDeclined)
	}
	require.Zero(t, mount.countHolds())

	f.cache.validateChecks(makeOpenCheck(client, 4, other))
	f.cache.validateChecks(makeOpenCheck(client, 4, other))
	require.Equal(t, openHolds, f.cache.forwardCall(client, 0, 4, open).Reply.Granted)
	require.Equal(t, 2, mount.countHolds(), "a repeated call has kept its earlier holds")
	mount.cancelCacheCall(0, 4)
	require.Zero(t, mount.countHolds(), "a canceled call has kept its holds")

	f.cache.validateChecks(makeOpenCheck(client, 5, file))
	f.cache.validateChecks(makeOpenCheck(client, 6, file))
	mount.cancelCacheCall(0, 6)
	mount.cancelCacheCall(0, 6)
	mount.cancelCacheCall(protocol.CacheSlotCount, 7)
	require.Equal(t, 2, mount.countHolds(), "the holds of an accepted reply were taken back")
	mount.requireSuccess(protocol.Request{Op: protocol.OpRelease, Holds: []protocol.Hold{{File: file, Kind: protocol.HoldReference, Count: 1}, {File: file, Kind: protocol.HoldRead, Count: 1}}})
	require.Zero(t, mount.countHolds())
}

func TestCancellationDuringForwardTakesBackItsHolds(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	mount := f.connectMount()
	client := f.cache.attachClient(mount)
	key := f.volume.GetFiller().Keys
	finish := f.pauseMutation(f.connectPipe(), makeChmod(filePath, 0o644))
	file := f.cache.fillPath(filePath).Inodes[2].ID
	f.cache.sendRequest(makeForward(client, 7, 1, makePathRequest(protocol.OpOpen, filePath)))
	require.Eventually(t, func() bool { return key.HasWaiters(lockorder.MakeInodeLock(file, keylock.Read).Key) }, testTimeout, time.Millisecond)
	require.Empty(t, f.cache.validateChecks().Results, "a waiting forward delays no validation")
	mount.cancelCacheCall(7, 1)
	finish()
	require.True(t, f.cache.readResponse().Forward.IsDeclined, "a canceled call was answered")
	require.Zero(t, mount.countHolds(), "a canceled call has kept its holds")
}

func TestForwardedCallsGetThePrimarysReplies(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	mount := f.connectMount()
	client, forged := f.cache.attachClient(mount), makePathRequest(protocol.OpLookup, "file")
	forged.Target.Base.ID = f.findFile("private")
	denied := makePathRequest(protocol.OpOpen, filePath)
	denied.Caller = impostor
	read := makeFileRequest(protocol.OpRead, mount.requireSuccess(makePathRequest(protocol.OpOpen, filePath)))
	read.Length = protocol.MaxDataSize
	for tag, request := range []protocol.Request{makePathRequest(protocol.OpOpen, filePath), makePathRequest(protocol.OpLookup, "private/file"), forged, denied, read} {
		for range 2 { // the second is from the directory cache
			expected, forwarded := mount.makeCall(request), f.cache.forwardCall(client, 0, uint64(tag+1), request)
			actual := &forwarded.Reply
			require.GreaterOrEqual(t, actual.Clock, expected.Clock)
			actual.Tag, actual.Clock, actual.AllowsSecondary = expected.Tag, expected.Clock, expected.AllowsSecondary
			require.Equal(t, expected, actual)
		}
	}
	writeOpen := makePathRequest(protocol.OpOpen, filePath)
	writeOpen.OpenFlags = unix.O_RDWR
	for _, request := range []protocol.Request{makeChmod(filePath, 0), writeOpen, {Op: protocol.OpGoodbye}} {
		require.True(t, f.cache.forwardCall(client, 1, 1, request).IsDeclined, request.Op)
	}
}

func TestValidationAllocatesNothing(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	check := makeOpenCheck(f.cache.attachClient(f.connectMount()), 1, f.findFile(filePath))
	check.UID, check.AccountVersion, check.NeedsDataVersion = artist.UID, f.cache.fillAccount(artist.UID).Account.Version, true
	hub := f.server.volumes["volume"].caches
	hub.mu.Lock()
	link := &cacheLink{cachePeer: hub.peers[cachePeerKey{"cache", 1}], stream: rpc.NewConn(new(net.TCPConn)), request: new(f.cache.makeValidation(check, check))}
	hub.mu.Unlock()
	link.stream.Close() // the race detector empties the pool of its buffers
	require.Zero(t, testing.AllocsPerRun(100, func() { link.tryValidation() }))
	require.Equal(t, cachewire.VerdictValid, link.result.Validation.Results[1].Verdict)
}
