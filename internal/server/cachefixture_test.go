package server

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fill"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Another program changes a test's mount table by removing a mountpoint that the test has inherited. See journal/bugs/caches-ci-1.md.
func init() { fill.MountTablePath = os.DevNull }

// cacheFixture is a fixture whose volume is always hot, with one scripted cache.
type cacheFixture struct {
	*fixture
	cache            *scriptedCache
	allowedCaches    atomic.Pointer[[]string]
	onValidationStep atomic.Pointer[func(string)]
	instanceCount    uint64
}

func startCacheFixture(t *testing.T, fileSystem string) *cacheFixture {
	f := startHotPrimary(t, fileSystem)
	f.cache = f.connectCache()
	return f
}

// startHotPrimary leaves cache nil.
func startHotPrimary(t *testing.T, fileSystem string) *cacheFixture {
	f := new(cacheFixture)
	f.allowedCaches.Store(&[]string{"cache"})
	f.fixture = startFixture(t, fileSystem, func(options *Options) {
		options.IsAlwaysHot, options.ListCaches = true, func(string) []string { return *f.allowedCaches.Load() }
		options.OnValidationStep = func(step string) {
			if onStep := f.onValidationStep.Load(); onStep != nil {
				(*onStep)(step)
			}
		}
	})
	waitForClockTick()
	return f
}

// waitForClockTick returns once no later change can get the times of an earlier one.
func waitForClockTick() {
	start := time.Now()
	for now := (unix.Timespec{}); now.Nano() <= start.UnixNano(); time.Sleep(time.Millisecond) {
		_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now)
	}
}

// runAtValidationStep runs change once, on the link's reader.
func (f *cacheFixture) runAtValidationStep(step string, change func()) {
	f.onValidationStep.Store(new(func(current string) {
		if current == step {
			f.onValidationStep.Store(nil)
			change()
		}
	}))
}

// connectMount returns a client that has exchanged protocol.FeatureCaches.
func (f *cacheFixture) connectMount() *testClient {
	c := f.connectPipe()
	reply := c.requireSuccess(protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete, Mode: uint32(protocol.FeatureCaches)})
	require.NotZero(f.t, protocol.Features(reply.Count)&protocol.FeatureCaches)
	return c
}

func (c *testClient) readRecall() (recall *protocol.Recall) {
	for recall == nil {
		recall = c.readReply().Recall
	}
	return recall
}

func (c *testClient) countHolds() int { return int(c.main.link.Account.GetCount()) }

func (c *testClient) cancelCacheCall(slot uint32, tag uint64) {
	c.requireSuccess(protocol.Request{Op: protocol.OpRelease, CanceledCalls: []protocol.CacheCall{{Slot: slot, Tag: tag}}})
}

// findFile leaves no hold, and changes no atime.
func (f *cacheFixture) findFile(path string) protocol.FileID {
	if path == "" {
		return f.cache.root
	}
	result := f.cache.fillPath(path)
	require.False(f.t, result.IsAbsent, path)
	return result.Inodes[len(result.Inodes)-1].ID
}

// setAccessTime changes the file as another process, whose changes the server's watch takes for its own.
func (f *cacheFixture) setAccessTime(path string, accessTime time.Time) {
	times := []unix.Timespec{unix.NsecToTimespec(accessTime.UnixNano()), {Nsec: unix.UTIME_OMIT}}
	require.NoError(f.t, unix.UtimesNanoAt(unix.AT_FDCWD, filepath.Join(f.export, path), times, unix.AT_SYMLINK_NOFOLLOW))
	waitForClockTick()
}

func (f *cacheFixture) readAccessTime(path string) time.Time {
	var status unix.Stat_t
	require.NoError(f.t, unix.Lstat(filepath.Join(f.export, path), &status))
	return time.Unix(status.Atim.Unix())
}

func (f *cacheFixture) replaceGroups(content string) {
	require.NoError(f.t, os.WriteFile(f.groupFile+".new", []byte(content), 0o644))
	require.NoError(f.t, os.Rename(f.groupFile+".new", f.groupFile))
}

// scriptedCache is one link, with one request at a time.
type scriptedCache struct {
	*rpc.Conn
	t              testing.TB
	root           protocol.FileID
	cursor, lastID uint64
	endedClients   []cachewire.ClientID
}

func (f *cacheFixture) dialCache(host string, hello cachewire.Hello) (_ *scriptedCache, refusal string) {
	near, far := connectLoopback(f.t) // a pipe has no room for a notice while the test sends
	go f.server.ServeCacheLink(rpc.WrapSocket(far), host)
	require.NoError(f.t, near.SetDeadline(time.Now().Add(testTimeout)))
	return greetPrimary(f.t, near, hello)
}

func greetPrimary(t testing.TB, socket net.Conn, hello cachewire.Hello) (_ *scriptedCache, refusal string) {
	c := &scriptedCache{Conn: rpc.NewConnSize(socket, linkInputSize), t: t}
	t.Cleanup(c.Close)
	c.Send(&hello)
	var welcome cachewire.Welcome
	require.NoError(t, c.Read(&welcome))
	c.root, c.cursor = welcome.Root, welcome.Cursor
	return c, welcome.Refusal
}

func (f *cacheFixture) connectCache() *scriptedCache {
	f.instanceCount++
	c, refusal := f.dialCache("cache", cachewire.Hello{Volume: "volume", Instance: f.instanceCount, IsFirst: true})
	require.Empty(f.t, refusal)
	return c
}

func (c *scriptedCache) sendRequest(request cachewire.Request) {
	c.lastID++
	request.ID = c.lastID
	c.Send(&request)
}

func (c *scriptedCache) readResponse() *cachewire.Response {
	for {
		response := new(cachewire.Response)
		require.NoError(c.t, c.Read(response))
		if response.Kind != cachewire.KindDetach {
			return response
		}
		c.endedClients = append(c.endedClients, response.Client.ID)
	}
}

func (c *scriptedCache) makeRequest(request cachewire.Request) *cachewire.Response {
	c.sendRequest(request)
	response := c.readResponse()
	require.Equal(c.t, c.lastID, response.ID)
	return response
}

func (c *scriptedCache) requireEnd() {
	err := c.Read(new(cachewire.Response))
	require.Error(c.t, err, "the link is open")
	require.NotErrorIs(c.t, err, os.ErrDeadlineExceeded, "the link is open")
}

func (c *scriptedCache) attachClient(client *testClient) cachewire.Client {
	key := client.main.key
	return c.makeRequest(cachewire.Request{Kind: cachewire.KindAttach, Attach: cachewire.Attach{Host: key.host, MountName: key.mountName, Instance: key.instance, Attempt: key.attempt}}).Client
}

func (c *scriptedCache) fillEntry(fill cachewire.Fill) cachewire.FillResult {
	return c.makeRequest(cachewire.Request{Kind: cachewire.KindFill, Fill: fill}).Fill
}

func (c *scriptedCache) fillPath(path string) cachewire.FillResult {
	return c.fillEntry(cachewire.Fill{Kind: cachewire.FillPath, File: c.root, Path: path})
}

func (c *scriptedCache) fillInode(file protocol.FileID) cachewire.Inode {
	if result := c.fillEntry(cachewire.Fill{Kind: cachewire.FillInode, File: file}); result.Lifetime != 0 {
		return result.Inodes[0]
	}
	return cachewire.Inode{ID: file}
}

func (c *scriptedCache) fillData(file protocol.FileID) cachewire.FillResult {
	return c.fillEntry(cachewire.Fill{Kind: cachewire.FillData, File: file, Length: protocol.MaxDataSize})
}

func (c *scriptedCache) fillListing(directory protocol.FileID) cachewire.FillResult {
	return c.fillEntry(cachewire.Fill{Kind: cachewire.FillListing, File: directory, Length: 32 << 10})
}

func (c *scriptedCache) fillAccount(uid uint32) cachewire.FillResult {
	return c.fillEntry(cachewire.Fill{Kind: cachewire.FillAccount, UID: uid})
}

func (c *scriptedCache) makeValidation(checks ...cachewire.Check) cachewire.Request {
	return cachewire.Request{Kind: cachewire.KindValidate, Validation: cachewire.Validation{Cursor: c.cursor, Checks: checks}}
}

func (c *scriptedCache) validateChecks(checks ...cachewire.Check) cachewire.ValidationResult {
	result := c.makeRequest(c.makeValidation(checks...)).Validation
	require.Len(c.t, result.Results, len(checks))
	c.cursor = result.Cursor
	return result
}

func (c *scriptedCache) getVerdict(check cachewire.Check) cachewire.Verdict {
	return c.validateChecks(check).Results[0].Verdict
}

func (c *scriptedCache) readChanges() []cachewire.Key {
	return slices.Clone(c.validateChecks().Changes)
}

func makeForward(client cachewire.Client, slot uint32, tag uint64, call protocol.Request) cachewire.Request {
	call.Slot, call.Tag = slot, tag
	return cachewire.Request{Kind: cachewire.KindForward, Forward: cachewire.Forward{Client: client.ID, Call: call}}
}

func (c *scriptedCache) forwardCall(client cachewire.Client, slot uint32, tag uint64, call protocol.Request) cachewire.ForwardResult {
	return c.makeRequest(makeForward(client, slot, tag, call)).Forward
}

const openHolds = protocol.HoldReference | protocol.HoldRead

func makeOpenCheck(client cachewire.Client, tag uint64, file protocol.FileID) cachewire.Check {
	return cachewire.Check{Client: client.ID, Tag: tag, Holds: openHolds, File: file}
}

func makeInodeKey(file protocol.FileID) cachewire.Key {
	return cachewire.Key{Kind: cachewire.KeyInode, Inode: file.Inode}
}

func makeContentsKey(directory protocol.FileID) cachewire.Key {
	return cachewire.Key{Kind: cachewire.KeyContents, Inode: directory.Inode}
}

func makeNameKey(directory protocol.FileID, name string) cachewire.Key {
	return cachewire.Key{Kind: cachewire.KeyName, Inode: directory.Inode, Name: name}
}

var keyAll = cachewire.Key{Kind: cachewire.KeyAll}
