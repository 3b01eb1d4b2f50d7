package cache

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/cache/store"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestCallsShareOneFill(t *testing.T) {
	m := startFixture(t).startMount("host")
	m.warmUp(m.makeRead(filePath, 0, 16))
	read, fillCount := m.makeRead(filePath, blockSize, 2*blockSize), m.readStatistics().FillCount
	fill := delayNext(m.fixture, isFillResponse)
	var tags []uint64
	for range 20 {
		tags = append(tags, m.startCall(read))
	}
	m.callCache(protocol.Request{Op: protocol.OpPing})
	fill.open()
	for _, tag := range tags {
		require.Equal(t, makeContent(fileSize, 0)[blockSize:3*blockSize], m.waitForReply(tag).Data)
	}
	require.Equal(t, fillCount+2, m.readStatistics().FillCount, "expected one fill for each block")
}

func isForwardRequest(request *cachewire.Request) bool { return request.Kind == cachewire.KindForward }

// startHerd returns once count reads of a file whose atime is due have arrived, and the first is at leader.
func (m *testMount) startHerd(count int) (leader *gate, tags []uint64) {
	read := m.makeRead(filePath, 0, fileSize)
	m.waitUntil("the file has a page version", func() bool {
		m.warmUp(makeLookup(filePath))
		inode := m.getVolume().entries.FindInode(read.Target.Base.ID, monotime.Now())
		return inode != nil && inode.Value.PageVersion != 0
	})
	leader = delayNext(m.fixture, isForwardRequest)
	for range count {
		tags = append(tags, m.startCall(read))
	}
	m.callCache(protocol.Request{Op: protocol.OpPing})
	return leader, tags
}

func TestOnlyOneLargeReadUpdatesTheAccessTime(t *testing.T) {
	m := startFixture(t, func(options *Options) { options.RefillsContendedKeys, options.leaderTimeout = false, testTimeout }).startMount("host")
	leader, tags := m.startHerd(20)
	leader.open()
	for _, tag := range tags {
		require.True(t, slices.Equal(makeContent(fileSize, 0), m.waitForReply(tag).Data))
	}
	require.EqualValues(t, 1, m.readStatistics().ForwardCount)
}

func TestFollowersOutlastBlockedLeader(t *testing.T) {
	m := startFixture(t).startMount("host")
	_, tags := m.startHerd(3)
	require.Len(t, m.waitForReply(tags[2]).Data, fileSize)
}

func TestFollowersEndWithTheLink(t *testing.T) {
	m := startFixture(t, func(options *Options) { options.leaderTimeout = testTimeout }).startMount("host")
	_, tags := m.startHerd(3)
	m.getVolume().cancel(errIdle)
	for _, tag := range tags {
		requireDeclined(t, m.waitForReply(tag), unix.ENOTCONN)
	}
}

func TestCallsShareOneValidation(t *testing.T) {
	f, lookup := startFixture(t, serializeValidations), makeLookup(filePath)
	var mounts []*testMount
	for index := range 8 {
		mounts = append(mounts, f.startMount(fmt.Sprint("host", index)))
	}
	mounts[0].warmUp(lookup)
	first := delayNext(f, isValidationResponse)
	mounts[0].startCall(lookup)
	first.waitForMessage()
	second, tags := delayNext(f, func(request *cachewire.Request) bool { return len(request.Validation.Checks) == 800 }), map[*testMount][]uint64{}
	for _, m := range slices.Repeat(mounts, 100) {
		tags[m] = append(tags[m], m.startCall(lookup))
	}
	f.waitUntilQueued(800)
	first.open()
	second.open()
	for _, m := range mounts {
		for _, tag := range tags[m] {
			m.requireCurrent(lookup, m.waitForReply(tag))
		}
	}
	require.Zero(t, f.readStatistics().ForwardCount)
}

func TestCreationInAncestorCausesNoMiss(t *testing.T) {
	m := startFixture(t).startMount("root-host")
	m.warmUp(makeLookup(filePath))
	before := m.readStatistics()
	for _, path := range []string{"new", "show/new", "show/shot/new"} {
		m.mutate(makeMkdir(path))
		_, isHit := m.tryHit(makeLookup(filePath))
		require.True(t, isHit)
	}
	require.Equal(t, before.FillCount, m.readStatistics().FillCount)
}

func TestDeniedSearchCausesNoFill(t *testing.T) {
	m := startFixture(t).startMount("root-host")
	m.mutate(makeChmod("show", 0o700))
	m.warmUp(makeLookup("show"))
	fillCount := m.readStatistics().FillCount
	require.Equal(t, unix.EACCES, m.callCache(makeLookup(filePath)).Errno)
	require.Equal(t, fillCount, m.readStatistics().FillCount)
}

func TestContendedKeyIsForwarded(t *testing.T) {
	m := startFixture(t, func(options *Options) { options.RefillsContendedKeys = false }).startMount("root-host")
	lookup := makeLookup(filePath)
	m.warmUp(lookup)
	m.waitUntil("a call is forwarded without a fill", func() bool {
		m.mutate(makeChmod(filePath, 0o644))
		m.applyChanges()
		fillCount := m.readStatistics().FillCount
		_, isHit := m.tryHit(lookup)
		return !isHit && m.readStatistics().FillCount == fillCount
	})
	m.warmUp(lookup)
}

func TestDataOutlastsItsInode(t *testing.T) {
	m := startFixture(t).startMount("host")
	read := m.makeRead(filePath, 0, fileSize)
	m.warmUp(read)
	entries, fillCount := m.getVolume().entries, m.readStatistics().FillCount
	entries.RemoveInode(entries.FindInode(read.Target.Base.ID, 0))
	m.requireCurrent(read, m.warmUp(read))
	require.Equal(t, fillCount+1, m.readStatistics().FillCount)
}

func TestOnlyAbsentNamesOutlastTheLifetimeOfEntries(t *testing.T) {
	m := startFixture(t).startMount("host")
	m.warmUp(makeLookup("absent"))
	shown := m.warmUp(makeLookup("show")).GetLastEntry().Node.ID
	v, later := m.getVolume(), monotime.Now()+2*time.Minute
	require.NotNil(t, v.entries.FindName(v.root, "absent", later))
	require.Nil(t, v.entries.FindName(v.root, "show", later))
	require.Nil(t, v.entries.FindInode(shown, later))
}

func TestMemoryIsBounded(t *testing.T) {
	f, content := startFixture(t, func(options *Options) { options.MemoryLimit = store.MinSize }), makeContent(4*store.MinSize, 1)
	f.writeFile(filePath, content)
	m := f.startMount("host")
	read := m.makeRead(filePath, 0, protocol.MaxDataSize)
	m.warmUp(read)
	for offset := 0; offset < 2*len(content); offset += protocol.MaxDataSize {
		read.Offset = uint64(offset % len(content))
		require.True(t, slices.Equal(content[read.Offset:][:protocol.MaxDataSize], m.callCache(read).Data), "offset %d", read.Offset)
		require.LessOrEqual(t, f.cache.store.GetSize(), int64(store.MinSize))
	}
	require.Greater(t, f.readStatistics().HitCount, uint64(16))
}

func TestReadsThatExceedTheMemoryAreForwardedWithoutFills(t *testing.T) {
	const readCount = 4 * store.MinSize / protocol.MaxDataSize
	f, content := startFixture(t, func(options *Options) { options.MemoryLimit = store.MinSize }), makeContent(readCount*protocol.MaxDataSize+blockSize, 1)
	f.writeFile(filePath, content)
	m := f.startMount("host")
	read := m.makeRead(filePath, readCount*protocol.MaxDataSize, protocol.MaxDataSize)
	m.warmUp(read)
	fill, fillCount := delayNext(f, isFillResponse), f.readStatistics().FillCount
	var tags []uint64
	for index := range uint64(readCount) {
		read.Offset = index * protocol.MaxDataSize
		tags = append(tags, m.startCall(read))
	}
	m.callCache(protocol.Request{Op: protocol.OpPing})
	filledSize := (f.readStatistics().FillCount - fillCount) * blockSize
	fill.open()
	require.LessOrEqual(t, filledSize, uint64(store.MinSize/2), "more data is in flight than the store keeps")
	for index, tag := range tags {
		require.True(t, slices.Equal(content[index*protocol.MaxDataSize:][:protocol.MaxDataSize], m.waitForReply(tag).Data), "read %d", index)
	}
	m.warmUp(read) // the completed fills no longer count
}

func TestFileOfManyReadersIsPopular(t *testing.T) {
	f, open := startFixture(t), makePathRequest(protocol.OpOpen, filePath)
	mounts := []*testMount{f.startMount("host")}
	for range 20 {
		require.False(t, mounts[0].warmUp(open).IsPopular)
	}
	for range 10 {
		mounts = append(mounts, f.startMount("host"))
	}
	f.waitUntil("the file is popular", func() bool {
		return slices.ContainsFunc(mounts, func(m *testMount) bool { return m.callCache(open).IsPopular })
	})
}

func requireDeclined(t *testing.T, reply *protocol.Reply, errno unix.Errno) {
	t.Helper()
	require.Equal(t, protocol.StatusDeclined, reply.Status)
	require.Equal(t, errno, reply.Errno)
}

func TestLostLinkDeclinesCallsAndEmptiesCache(t *testing.T) {
	for linkIndex := range 2 {
		m := startFixture(t, serializeValidations).startMount("root-host")
		lookup, denied := makeLookup(filePath), makePathRequest(protocol.OpOpen, filePath)
		denied.Caller = outsider
		m.warmUp(lookup)
		m.callCache(denied)
		var tags []uint64
		for _, waiting := range []struct {
			request protocol.Request
			matches func(*cachewire.Response) bool
		}{
			{makeLookup("show/absent"), isFillResponse},
			{denied, func(response *cachewire.Response) bool { return response.Kind == cachewire.KindForward }},
			{lookup, isValidationResponse},
		} {
			response := delayNext(m.fixture, waiting.matches)
			tags = append(tags, m.startCall(waiting.request))
			response.waitForMessage()
		}
		tags = append(tags, m.startCall(lookup))
		m.waitUntilQueued(1)
		require.Positive(t, m.callCache(protocol.Request{Op: protocol.OpPing}).Count, "the validation is waiting")
		m.mu.Lock()
		m.links[linkIndex].Close()
		m.mu.Unlock()
		for _, tag := range tags {
			requireDeclined(t, m.waitForReply(tag), unix.ENOTCONN)
		}
		requireDeclined(t, m.callCache(lookup), unix.ENOTCONN)
		m.mutate(makeChmod(filePath, 0o600))
		require.Zero(t, m.attachAgain().Errno)
		require.EqualValues(t, 0o600, getPermissionBits(m.callCache(lookup)))
		m.warmUp(lookup)
	}
}

func TestAttachmentEndsWithMainConnection(t *testing.T) {
	m := startFixture(t).startMount("host")
	m.warmUp(makeLookup(filePath))
	m.main.Close()
	m.waitUntil("the attachment has ended", func() bool { return m.readStatistics().MountCount == 0 })
	requireDeclined(t, m.callCache(makeLookup(filePath)), unix.ENOTCONN)
	require.Contains(t, string(m.attachAgain().Data), "no such main connection")
}

func TestAttachmentEndsWithDetachOrConnection(t *testing.T) {
	m := startFixture(t).startMount("host")
	m.startCall(protocol.Request{Op: protocol.OpDetach})
	requireDeclined(t, m.callCache(makeLookup(filePath)), unix.ENOTCONN)
	require.Zero(t, m.readStatistics().MountCount)
	require.Zero(t, m.attachAgain().Errno)
	require.Equal(t, 1, m.readStatistics().MountCount)
	m.cache.Close()
	m.waitUntil("the attachment has ended", func() bool { return m.readStatistics().MountCount == 0 })
}

func TestMountCannotAttachSessionOfAnotherHost(t *testing.T) {
	f := startFixture(t)
	owner, other := f.startMount("root-host"), f.startMount("host")
	other.hello = owner.hello
	require.Contains(t, string(other.attachAgain().Data), "no such main connection")
}

func TestForbiddenVolumeIsDiscarded(t *testing.T) {
	m := startFixture(t).startMount("host")
	m.warmUp(m.makeRead(filePath, 0, fileSize))
	m.isForbidden.Store(true)
	m.fixture.cache.Reconfigure()
	requireDeclined(t, m.callCache(makeLookup(filePath)), unix.ENOTCONN)
	require.Contains(t, string(m.attachAgain().Data), "does not let it cache")
	m.waitUntil("the entries are freed", func() bool {
		m.fixture.cache.store.Sweep(0)
		return m.fixture.cache.store.GetSize() == 0
	})
}

func TestUnreachablePrimaryFailsAttachmentWithCause(t *testing.T) {
	var f *fixture
	f = startFixture(t, func(options *Options) {
		options.NewDialer = func(volume string) Dialer {
			if volume == volumeName {
				return f.dialPrimary
			}
			return func(context.Context) (net.Conn, error) { return nil, errors.New("no route") }
		}
	})
	m := f.startMount("host")
	m.hello.Volume = "unreachable"
	reply := m.attachAgain()
	require.NotZero(t, reply.Errno)
	require.Contains(t, string(reply.Data), "no route")
}

func TestBulkLinkIsReplacedAtTrafficLimit(t *testing.T) {
	m := startFixture(t, func(options *Options) { options.maxTrafficSize = 2 * blockSize }).startMount("host")
	read := m.makeRead(filePath, 0, 3*blockSize)
	m.warmUp(m.makeRead(filePath, 0, 16))
	// This request stays on the old link until the new one is in use.
	fill := delayNext(m.fixture, isFillResponse)
	tag := m.startCall(m.makeRead(filePath, 3*blockSize, 16))
	fill.waitForMessage()
	m.warmUp(read)
	v := m.getVolume()
	countLinks := func() int {
		v.mu.Lock()
		defer v.mu.Unlock()
		return len(v.links)
	}
	m.waitUntil("a new link is open", func() bool { return countLinks() == 3 })
	fill.open()
	require.Len(t, m.waitForReply(tag).Data, 16)
	m.waitUntil("the old link is closed", func() bool { return countLinks() == 2 })
	m.warmUp(m.makeRead("show", 0, 4096))
	require.Same(t, v, m.getVolume())
}

func TestUnusualRequests(t *testing.T) {
	m := startFixture(t).startMount("root-host")
	requireDeclined(t, m.callCache(makeMkdir("new")), 0)
	longPath := makeLookup(strings.Repeat("show/", 800) + "x")
	longPath.Caller.Groups = slices.Repeat([]uint32{artistGID}, 500)
	m.requireCurrent(longPath, m.warmUp(longPath))
	longPath.Caller.Groups = slices.Repeat([]uint32{artistGID}, protocol.MaxGroupCount)
	requireDeclined(t, m.callCache(longPath), 0)

	deepPath := "show"
	for range 3 * cachewire.MaxPathInodeCount {
		deepPath += "/d"
		m.mutate(makeMkdir(deepPath))
	}
	m.requireSameOutcome(makeLookup(deepPath), m.warmUp(makeLookup(deepPath)))

	m.cache.Send(&protocol.FileID{Inode: 1})
	require.Error(t, m.cache.Read(new(protocol.Reply)), "a malformed frame must end the connection")
}

func TestMountThatDoesNotReadDelaysNoOther(t *testing.T) {
	f := startFixture(t)
	stalled, other := f.startMount("host"), f.startMount("other-host")
	read := stalled.makeRead(filePath, 0, fileSize)
	stalled.warmUp(read)
	var tags []uint64
	for range 2 * maxBulkCount {
		tags = append(tags, stalled.startCall(read))
	}
	f.waitUntil("the bulk queue is full", func() bool { return f.readStatistics().DeclineCount > 0 })
	otherRead := other.makeRead(filePath, 0, fileSize)
	other.requireCurrent(otherRead, other.warmUp(otherRead))
	for _, tag := range tags {
		if reply := stalled.waitForReply(tag); reply.Status != protocol.StatusDeclined {
			require.Len(t, reply.Data, fileSize)
		}
	}
}

func TestSizeLimitFollowsAvailableMemory(t *testing.T) {
	const gibibyte = 1 << 30
	require.EqualValues(t, 42*gibibyte, computeSizeLimit(10*gibibyte, 40*gibibyte, 64*gibibyte))
	require.EqualValues(t, 4*gibibyte, computeSizeLimit(10*gibibyte, 2*gibibyte, 64*gibibyte))
	require.LessOrEqual(t, readDefaultMemoryLimit(), readMachineMemorySize()/4)
}

func TestContentionNeedsTwoInvalidationsWithinItsTime(t *testing.T) {
	var table contentionTable
	table.addInvalidation(1, time.Second)
	table.addInvalidation(1, 2*time.Second)
	require.False(t, table.isContended(1, false, 2*time.Second))
	table.addInvalidation(1, 2500*time.Millisecond)
	require.True(t, table.isContended(1, false, 3*time.Second))
	require.False(t, table.isContended(1, true, 3*time.Second))
	require.False(t, table.isContended(1+uint64(len(table)), false, 3*time.Second))
	require.False(t, table.isContended(1, false, 3500*time.Millisecond))
}
