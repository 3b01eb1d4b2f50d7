package cache

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// scenario is a call, and a change that alters its reply.
type scenario struct {
	name        string
	makeRequest func(*testMount) protocol.Request
	change      func(*testMount)
}

func lookUp(path string) func(*testMount) protocol.Request {
	return func(*testMount) protocol.Request { return makeLookup(path) }
}

func lookUpThroughSymlink(*testMount) protocol.Request {
	request := makeLookup("show/current/file")
	request.SetSymlinkLimit(1)
	return request
}

func runMutation(request protocol.Request) func(*testMount) {
	return func(m *testMount) { m.mutate(request) }
}

func makeRename(source, destination string) protocol.Request {
	request := makePathRequest(protocol.OpRename, source)
	request.Destination = &protocol.Location{Path: destination}
	return request
}

var scenarios = []scenario{
	{"mode", lookUp(filePath), runMutation(makeChmod(filePath, 0o600))},
	{"absent name", lookUp("show/shot/new"), runMutation(makeMkdir("show/shot/new"))},
	{"removed name", lookUp(filePath), runMutation(makePathRequest(protocol.OpUnlink, filePath))},
	{"renamed ancestor", lookUp(filePath), runMutation(makeRename("show/shot", "show/moved"))},
	{"mode of an ancestor", lookUp(filePath), runMutation(makeChmod("show", 0o700))},
	{"times of a directory", lookUp("show/shot"), runMutation(makeMkdir("show/shot/new"))},
	{"symlink", lookUp("show/current/file"), runMutation(makePathRequest(protocol.OpUnlink, "show/current"))},
	{"followed symlink", lookUpThroughSymlink, runMutation(makePathRequest(protocol.OpUnlink, "show/current"))},
	{"target of a symlink", lookUpThroughSymlink, runMutation(makeRename("show/shot", "show/moved"))},
	{"listing", func(m *testMount) protocol.Request { return m.makeRead("show/shot", 0, 4096) }, runMutation(makeMkdir("show/shot/new"))},
	{"parent in a listing", func(m *testMount) protocol.Request { return m.makeRead("show/shot", 0, 4096) }, runMutation(makeRename("show/shot", "moved"))},
	{"data", func(m *testMount) protocol.Request { return m.makeRead(filePath, 0, 16) }, func(m *testMount) { m.overwriteFile([]byte("changed")) }},
	{"foreign creation", lookUp("show/shot/new"), func(m *testMount) {
		require.NoError(m.t, exec.Command("mkdir", filepath.Join(m.export, "show/shot/new")).Run())
	}},
	{"foreign change", lookUp(filePath), func(m *testMount) {
		require.NoError(m.t, exec.Command("chmod", "600", filepath.Join(m.export, filePath)).Run())
	}},
}

// runScenarios gives test a request whose atime updates have happened.
func runScenarios(t *testing.T, test func(m *testMount, request protocol.Request, change func()), configure ...func(*Options)) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			m := startFixture(t, configure...).startMount("root-host")
			request := s.makeRequest(m)
			m.warmUp(request)
			test(m, request, func() { s.change(m) })
		})
	}
}

// requireSameOutcome is requireCurrent without the times and sizes that a cache may keep of inner directories, or that the call itself changes.
func (m *testMount) requireSameOutcome(request protocol.Request, reply *protocol.Reply) {
	m.t.Helper()
	replies := [2]protocol.Reply{normalizeReply(&request, m.callPrimary(request)), normalizeReply(&request, reply)}
	for _, compared := range replies {
		for index := range compared.Entries {
			if attributes := &compared.Entries[index].Attributes; index < len(compared.Entries)-1 || compared.Errno != 0 {
				*attributes = protocol.Attributes{Mode: attributes.Mode}
			}
		}
	}
	require.Equal(m.t, replies[0], replies[1])
}

func (f *fixture) evictAllEntries() { f.cache.store.Sweep(math.MaxInt64) }

func TestNextCallSeesReturnedChange(t *testing.T) {
	runScenarios(t, func(m *testMount, request protocol.Request, change func()) {
		change()
		reply := m.callCache(request)
		if m.requireSameOutcome(request, reply); reply.Errno != unix.EACCES {
			reply = m.warmUp(request)
		} else {
			reply = m.callCache(request)
		}
		m.requireSameOutcome(request, reply)
	})
}

func TestCallDoesNotJoinValidationInFlight(t *testing.T) {
	runScenarios(t, func(m *testMount, request protocol.Request, change func()) {
		validation := delayNext(m.fixture, isValidationResponse)
		m.startCall(request)
		validation.waitForMessage()
		change()
		tag := m.startCall(request)
		m.callCache(protocol.Request{Op: protocol.OpPing}) // the cache has computed the call
		m.callCache(protocol.Request{Op: protocol.OpPing}) // and has finished that batch
		validation.open()
		m.requireSameOutcome(request, m.waitForReply(tag))
	}, serializeValidations)
}

func TestOverlappingValidationsApplyEachChange(t *testing.T) {
	runScenarios(t, func(m *testMount, request protocol.Request, change func()) {
		// Each response repeats the changes of those before it.
		var responses []*gate
		var tag uint64
		for _, changeBeforeCall := range []func(){func() { m.mutate(makeMkdir("unrelated")) }, change} {
			response := delayNext(m.fixture, isValidationResponse)
			changeBeforeCall()
			tag, responses = m.startCall(request), append(responses, response)
			response.waitForMessage() // at the next heartbeat, if the interval has not passed
		}
		for _, response := range responses {
			response.open()
		}
		m.requireSameOutcome(request, m.waitForReply(tag))
	})
}

func TestFillThatArrivesAfterItsInvalidationIsDiscarded(t *testing.T) {
	runScenarios(t, func(m *testMount, request protocol.Request, change func()) {
		m.evictAllEntries()
		fill := delayNext(m.fixture, func(response *cachewire.Response) bool {
			if request.Handle == nil {
				return len(response.Fill.Inodes) > 1
			}
			return len(response.Fill.Data) > 0 || len(response.Fill.Listing) > 0
		})
		tag := m.startCall(request)
		fill.waitForMessage()
		change()
		m.applyChanges()
		fill.open()
		m.waitForReply(tag)
		m.requireSameOutcome(request, m.callCache(request))
	})
}

func TestReplyDependsOnEntriesAndNotOnKeys(t *testing.T) {
	runScenarios(t, func(m *testMount, request protocol.Request, change func()) {
		// The first validation has the change, but arrives only after a later call was computed from the old entry.
		first := delayNext(m.fixture, func(response *cachewire.Response) bool { return len(response.Validation.Changes) > 0 })
		change()
		m.getVolume().requestValidation()
		first.waitForMessage()
		second := delayNext(m.fixture, isValidationResponse)
		tag := m.startCall(request)
		m.waitUntilQueued(1)
		first.open()
		second.waitForMessage()
		// A further call refills the entry. It is then queued, or forwarded.
		statistics, v := m.readStatistics(), m.getVolume()
		m.startCall(request)
		m.waitUntil("the entry is refilled", func() bool {
			isForwarded := m.readStatistics().ForwardCount > statistics.ForwardCount
			v.mu.Lock()
			defer v.mu.Unlock()
			return isForwarded || len(v.validator.queued) > 0
		})
		second.open()
		m.requireSameOutcome(request, m.waitForReply(tag))
	}, serializeValidations)
}

func TestEvictionInvalidatesComputedReply(t *testing.T) {
	runScenarios(t, func(m *testMount, request protocol.Request, change func()) {
		earlier := delayNext(m.fixture, isValidationResponse)
		m.startCall(request)
		earlier.waitForMessage()
		change()
		tag := m.startCall(request)
		m.waitUntilQueued(1)
		m.evictAllEntries() // so the change finds none
		earlier.open()
		m.requireSameOutcome(request, m.waitForReply(tag))
	}, serializeValidations)
}

func (f *fixture) countHolds() (count int64) {
	return f.primary.ListVolumes()[volumeName].ReadStatistics().HoldCount
}

func TestHoldsAreGrantedOnceForEachReply(t *testing.T) {
	m := startFixture(t).startMount("root-host")
	open := makePathRequest(protocol.OpOpen, filePath)
	releaseHolds := func(reply *protocol.Reply) {
		release := protocol.Request{Op: protocol.OpRelease}
		for kind := protocol.HoldReference; kind <= protocol.HoldRead; kind <<= 1 {
			if reply.Granted&kind != 0 {
				release.Holds = append(release.Holds, protocol.Hold{File: reply.GrantedFile, Kind: kind, Count: 1})
			}
		}
		m.callPrimary(release)
	}
	reply, isHit := m.tryHit(open)
	require.True(t, isHit)
	require.Equal(t, protocol.HoldReference|protocol.HoldRead, reply.Granted)
	require.NotZero(t, m.countHolds())
	releaseHolds(reply)
	require.Zero(t, m.countHolds())

	validation := delayNext(m.fixture, isValidationRequest)
	tag := m.startCall(open)
	validation.waitForMessage()
	m.evictAllEntries()
	validation.open()
	releaseHolds(m.waitForReply(tag))
	require.EqualValues(t, 1, m.readStatistics().ForwardCount)
	require.Zero(t, m.countHolds(), "the forwarded call has kept the holds of its validation")

	lookup := makeLookup(filePath)
	lookup.NeedsNoReference = true
	require.Zero(t, m.warmUp(lookup).Granted)
	require.Zero(t, m.countHolds())
}

func TestFollowedSymlinkHasNoHold(t *testing.T) {
	m, request := startFixture(t).startMount("host"), makeLookup("show/current/absent")
	request.SetSymlinkLimit(1)
	m.waitUntil("the cache has answered after the primary", func() bool {
		reply, isHit := m.tryHit(request)
		require.Equal(t, []any{unix.ENOENT, [][]byte{[]byte("shot")}}, []any{reply.Errno, reply.FollowedTargets})
		require.Zero(t, m.countHolds())
		return isHit
	})
	require.NotZero(t, m.readStatistics().ForwardCount)
}

func TestOpenFileSurvivesUnlink(t *testing.T) {
	f := startFixture(t)
	reader, remover := f.startMount("host"), f.startMount("root-host")
	opened, isHit := reader.tryHit(makePathRequest(protocol.OpOpen, filePath))
	require.True(t, isHit)
	remover.mutate(makePathRequest(protocol.OpUnlink, filePath))
	require.Equal(t, makeContent(100, 0), reader.callCache(makeFileRequest(protocol.OpRead, opened, 0, 100)).Data)
	require.Equal(t, 1, f.primary.ListVolumes()[volumeName].ReadStatistics().OrphanCount)
}

func TestPagesOfAnOwnerAreNotServed(t *testing.T) {
	f := startFixture(t)
	reader, owner := f.startMount("host"), f.startMount("root-host")
	read := reader.makeRead(filePath, 0, 4096)
	read.Mode, read.Flags = protocol.ReadAhead, protocol.FlagPageCache|protocol.FlagComplete
	reader.warmUp(read)
	open := makePathRequest(protocol.OpOpen, filePath)
	open.OpenFlags = unix.O_RDWR
	claim := makeFileRequest(protocol.OpRead, owner.mutate(open), 0, 4096)
	claim.Flags = protocol.FlagPageCache | protocol.FlagExclusive
	owner.mutate(claim)
	for range 3 {
		require.Equal(t, unix.EAGAIN, reader.callCache(read).Errno)
	}
}

func TestVerdictOfOneUserServesNoOther(t *testing.T) {
	m := startFixture(t).startMount("host")
	open := makePathRequest(protocol.OpOpen, filePath)
	m.warmUp(open)
	for _, caller := range []protocol.Credentials{outsider, {UID: artist.UID, GID: artist.GID}, {UID: outsider.UID, GID: artistGID}, {UID: 0}, {UID: 4242, GID: artistGID}} {
		open.Caller = caller
		require.Equal(t, unix.EACCES, m.callCache(open).Errno, "caller %+v", caller)
	}
}

func TestRevocationAppliesToNextCall(t *testing.T) {
	for _, op := range []protocol.Op{protocol.OpOpen, protocol.OpRead} {
		m := startFixture(t).startMount("host")
		request := makePathRequest(op, filePath)
		if op == protocol.OpRead {
			request = m.makeRead(filePath, 0, 16)
		}
		m.warmUp(request)
		require.NoError(t, os.WriteFile(m.groupFile, []byte("artists:x:2000:lead\n"), 0o644))
		for range 3 {
			require.Equal(t, unix.EACCES, m.callCache(request).Errno)
		}
		m.warmUp(makeLookup(filePath)) // with the new account
		require.Equal(t, unix.EACCES, m.callCache(request).Errno)
	}
}

func TestUnauthenticRequestIsRefused(t *testing.T) {
	f := startFixture(t)
	owner, other := f.startMount("host"), f.startMount("other-host")
	read := owner.makeRead(filePath, 0, 16)
	owner.warmUp(read)
	require.Equal(t, protocol.StatusUnauthentic, other.callCache(read).Status)
	read.Handle.Opener.UID = 1002
	require.Equal(t, protocol.StatusUnauthentic, owner.callCache(read).Status)
}

func TestFirstReadAfterChangeUpdatesAccessTime(t *testing.T) {
	m := startFixture(t).startMount("root-host")
	for path, request := range map[string]protocol.Request{
		filePath: m.makeRead(filePath, 0, 16), "show/shot": m.makeRead("show/shot", 0, 4096), "show/current": makeLookup("show/current/file"),
	} {
		m.warmUp(request)
		reset := makePathRequest(protocol.OpSetAttributes, path)
		reset.Change = &protocol.AttributeChange{Mask: protocol.ChangeTimes, AccessTime: protocol.Timestamp{Seconds: 1}, ModifyTime: protocol.Timestamp{Seconds: 2}}
		m.mutate(reset)
		m.applyChanges()
		require.EqualValues(t, 1, m.warmUp(makeLookup(path)).GetLastEntry().Attributes.AccessTime.Seconds, "a fill or lookup of %s has changed its atime", path)
		m.callCache(request)
		require.Greater(t, m.callCache(makeLookup(path)).GetLastEntry().Attributes.AccessTime.Seconds, int64(2), path)
	}
}

func TestDataOfAnotherPageVersionIsDiscarded(t *testing.T) {
	m := startFixture(t).startMount("root-host")
	first, second := m.makeRead(filePath, 0, 16), m.makeRead(filePath, blockSize-8, 16)
	m.warmUp(first)
	// No feed reports a store to a mapping, but it changes the page version.
	file, err := os.OpenFile(filepath.Join(m.export, filePath), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	m.warmUp(first)
	copy(mapping[blockSize-8:], "across-twoblocks")
	m.waitUntil("the file has a page version", func() bool {
		versioned := first
		versioned.Mode, versioned.Flags, versioned.OpenFlags = protocol.ReadAhead, protocol.FlagPageCache, unix.O_NOATIME
		return m.callPrimary(versioned).Offset != 0
	})
	require.Equal(t, "across-twoblocks", string(m.callCache(second).Data))
}

func TestLateListingDoesNotJoinNextEntryOfItsDirectory(t *testing.T) {
	m := startFixture(t).startMount("root-host")
	listing := m.makeRead("show/shot", 0, 4096)
	m.warmUp(listing)
	listing.Length++
	fill := delayNext(m.fixture, func(response *cachewire.Response) bool { return len(response.Fill.Listing) > 0 })
	tag := m.startCall(listing)
	fill.waitForMessage()
	m.mutate(makeMkdir("show/shot/new"))
	m.warmUp(m.makeRead("show/shot", 0, 4096))
	fill.open()
	m.waitForReply(tag)
	m.requireCurrent(listing, m.warmUp(listing))
}
