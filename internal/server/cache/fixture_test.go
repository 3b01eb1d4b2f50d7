package cache

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/state/identity"
	primaryfill "nelmark.example/nelfs/internal/storage/fill"
	"nelmark.example/nelfs/internal/storage/treewatch"
	storagevolume "nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Another program changes a test's mount table by removing a mountpoint that the test has inherited. See journal/bugs/caches-ci-1.md.
func init() { primaryfill.MountTablePath = os.DevNull }

const (
	volumeName  = "volume"
	filePath    = "show/shot/file"
	fileSize    = 3*blockSize + 1000
	artistGID   = 2000
	testTimeout = time.Minute
	passwdText  = "artist:x:1000:1000::/:\noutsider:x:1001:1001::/:\nlead:x:1002:1002::/:\n"
	groupText   = "artists:x:2000:artist,lead\nleads:x:2001:lead\nothers:x:2002:outsider\n"
)

var (
	artist   = protocol.Credentials{UID: 1000, GID: 1000, Groups: []uint32{artistGID}}
	outsider = protocol.Credentials{UID: 1001, GID: 1001}
)

// fixture is a primary on a tmpfs with relatime, and one cache. Only the group artistGID may read filePath.
type fixture struct {
	t                 testing.TB
	primary           *server.Server
	cache             *Server
	export, groupFile string
	mountCount        uint64
	isForbidden       atomic.Bool
	// isDirect, if set before the first mount, leaves out the relay of the links.
	isDirect bool
	// usesPipes gives later connections no socket, and so no event loop.
	usesPipes bool

	mu    sync.Mutex
	gates []*gate
	links []*rpc.Conn // the relays' ends toward the cache
}

// startFixture lets the cache refill contended keys, unless configure changes that.
func startFixture(t testing.TB, configure ...func(*Options)) *fixture {
	directory := t.TempDir()
	disk := filepath.Join(directory, "disk")
	require.NoError(t, os.Mkdir(disk, 0o755))
	require.NoError(t, unix.Mount("tmpfs", disk, "tmpfs", unix.MS_RELATIME, ""), "this test needs root, to mount tmpfs")
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	f := &fixture{t: t, export: filepath.Join(disk, "export"), groupFile: filepath.Join(directory, "group")}
	require.NoError(t, os.MkdirAll(filepath.Join(f.export, "show/shot"), 0o755))
	require.NoError(t, os.Symlink("shot", filepath.Join(f.export, "show/current")))
	f.writeFile(filePath, makeContent(fileSize, 0))

	passwdFile, logger := filepath.Join(directory, "passwd"), slog.New(slog.DiscardHandler)
	require.NoError(t, os.WriteFile(passwdFile, []byte(passwdText), 0o644))
	require.NoError(t, os.WriteFile(f.groupFile, []byte(groupText), 0o644))
	resolver, err := identity.NewServerResolver(passwdFile, f.groupFile)
	require.NoError(t, err)
	volumeOptions := storagevolume.Options{
		ExportDirectory: f.export, StateDirectory: filepath.Join(disk, "state"), AllowUnsafeFileSystem: true, LogSize: 8 << 20,
		Logger: logger, OnForeignChange: func(treewatch.Report) {}, Lease: time.Hour,
	}
	require.NoError(t, storagevolume.Initialize(volumeOptions))
	f.primary, err = server.New(server.Options{
		Volumes: map[string]storagevolume.Options{volumeName: volumeOptions}, Identity: resolver, RootHosts: []string{"root-host"}, Logger: logger,
		ListCaches: func(string) []string { return []string{"cache"} },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.primary.Close()) })

	options := Options{
		MayCache: func(string) bool { return !f.isForbidden.Load() }, NewDialer: func(string) Dialer { return f.dialPrimary },
		MemoryLimit: 64 << 20, RefillsContendedKeys: true, Logger: logger,
	}
	for _, change := range configure {
		change(&options)
	}
	f.cache, err = New(options)
	require.NoError(t, err)
	t.Cleanup(f.cache.Close)
	return f
}

// serializeValidations keeps calls in the queue while a test delays one validation.
func serializeValidations(options *Options) { options.maxValidationCount = 1 }

func makeContent(size int, seed byte) []byte {
	content := make([]byte, size)
	for index := range content {
		content[index] = byte(index%251) + seed
	}
	return content
}

// writeFile bypasses the primary.
func (f *fixture) writeFile(name string, content []byte) {
	path := filepath.Join(f.export, name)
	require.NoError(f.t, os.WriteFile(path, content, 0o640))
	require.NoError(f.t, os.Chown(path, 0, artistGID))
}

// connectPair returns the two ends of a connection. An event loop can have the second.
func (f *fixture) connectPair() (near, far net.Conn) {
	if f.usesPipes {
		return net.Pipe()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	defer listener.Close()
	near, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(f.t, err)
	far, err = listener.Accept()
	require.NoError(f.t, err)
	return near, rpc.WrapSocket(far)
}

func (f *fixture) dialPrimary(context.Context) (net.Conn, error) {
	near, far := f.connectPair()
	if f.isDirect {
		go f.primary.ServeCacheLink(near, "cache")
		return far, nil
	}
	relayEnd, primaryEnd := f.connectPair()
	go f.primary.ServeCacheLink(primaryEnd, "cache")
	toCache, toPrimary := rpc.NewConn(near), rpc.NewConn(relayEnd)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.links = append(f.links, toCache)
	go relayFrames[cachewire.Request](f, toCache, toPrimary, new(cachewire.Hello))
	go relayFrames[cachewire.Response](f, toPrimary, toCache, new(cachewire.Welcome))
	return far, nil
}

func relayFrames[T any, Pointer interface {
	*T
	codec.Message
}](f *fixture, source, destination *rpc.Conn, first codec.Message) {
	defer source.Close()
	defer destination.Close()
	for message := first; source.Read(message) == nil; message = Pointer(new(T)) {
		if g := f.takeGate(message); g != nil {
			g.delayed <- func() { destination.Send(message) }
		} else {
			destination.Send(message)
		}
	}
}

// gate delays one message of a link. Later ones overtake it.
type gate struct {
	t       testing.TB
	matches func(codec.Message) bool
	delayed chan func()
	deliver func()
}

func (f *fixture) takeGate(message codec.Message) *gate {
	f.mu.Lock()
	defer f.mu.Unlock()
	for index, g := range f.gates {
		if g != nil && g.matches(message) {
			f.gates[index] = nil
			return g
		}
	}
	return nil
}

// delayNext delays the next request or response for which matches is true.
func delayNext[T codec.Message](f *fixture, matches func(T) bool) *gate {
	g := &gate{t: f.t, delayed: make(chan func(), 1), matches: func(message codec.Message) bool {
		typed, hasType := message.(T)
		return hasType && matches(typed)
	}}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.gates = append(f.gates, g)
	return g
}

func isValidationRequest(request *cachewire.Request) bool { return len(request.Validation.Checks) > 0 }

func isValidationResponse(response *cachewire.Response) bool {
	return len(response.Validation.Results) > 0
}

func isFillResponse(response *cachewire.Response) bool { return response.Kind == cachewire.KindFill }

func (g *gate) waitForMessage() {
	if g.deliver == nil {
		select {
		case g.deliver = <-g.delayed:
		case <-time.After(testTimeout):
			g.t.Fatal("no message has reached the gate")
		}
	}
}

func (g *gate) open() {
	g.waitForMessage()
	g.deliver()
}

func (f *fixture) waitUntil(description string, isTrue func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (f *fixture) getVolume() *volume { return f.cache.listVolumes()[0] }

func (f *fixture) readStatistics() VolumeStatistics { return f.cache.ReadStatistics()[0] }

// applyChanges returns once the cache has applied every change so far.
func (f *fixture) applyChanges() {
	v := f.getVolume()
	v.requestValidation()
	f.waitUntil("the validation has ended", func() bool {
		v.mu.Lock()
		defer v.mu.Unlock()
		return len(v.validator.running) == 0
	})
}

// testMount is a scripted mount with a main connection, and an attachment to the cache.
type testMount struct {
	*fixture
	host        string
	hello       protocol.Hello
	main, cache *rpc.Conn
	attachment  uint32
	lastTag     uint64
	arrived     map[uint64]*protocol.Reply // from the cache, by tag
}

func (f *fixture) startMount(host string) *testMount {
	f.mountCount++
	m := &testMount{fixture: f, host: host, arrived: map[uint64]*protocol.Reply{}}
	m.hello = protocol.Hello{Version: protocol.Version, Volume: volumeName, MountName: fmt.Sprint(f.mountCount), Instance: f.mountCount, Attempt: 1}
	m.main = m.connectTo(f.primary.ServeConnection)
	m.main.Send(&m.hello)
	var welcome protocol.Welcome
	require.NoError(f.t, m.main.Read(&welcome))
	require.Empty(f.t, welcome.Refusal)
	m.callPrimary(protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete | protocol.FlagPageCache, Mode: uint32(protocol.FeatureCaches)})
	m.cache = m.connectTo(f.cache.ServeMount)
	require.Empty(f.t, string(m.attachAgain().Data))
	return m
}

func (m *testMount) connectTo(serve func(net.Conn, string)) *rpc.Conn {
	near, far := m.connectPair()
	go serve(far, m.host)
	require.NoError(m.t, near.SetDeadline(time.Now().Add(testTimeout)))
	stream := rpc.NewConn(near)
	m.t.Cleanup(stream.Close)
	return stream
}

func (m *testMount) attachAgain() *protocol.Reply {
	m.attachment++
	return m.callCache(protocol.Request{Op: protocol.OpAttach, Data: codec.Append(nil, &m.hello)})
}

func (m *testMount) callPrimary(request protocol.Request) *protocol.Reply {
	m.lastTag++
	request.Tag, request.Sequence, request.Deadline = m.lastTag, m.lastTag, math.MaxInt64
	m.main.Send(&request)
	for {
		reply := new(protocol.Reply)
		require.NoError(m.t, m.main.Read(reply))
		if reply.Tag == request.Tag {
			return reply
		}
	}
}

// mutate runs request as root, on the primary.
func (m *testMount) mutate(request protocol.Request) *protocol.Reply {
	request.Caller = protocol.Credentials{}
	reply := m.callPrimary(request)
	require.Zero(m.t, reply.Errno)
	return reply
}

func (m *testMount) startCall(request protocol.Request) (tag uint64) {
	m.lastTag++
	request.Tag, request.Slot, request.Attachment = m.lastTag, uint32(m.lastTag%protocol.CacheSlotCount), m.attachment
	m.cache.Send(&request)
	return request.Tag
}

func (m *testMount) waitForReply(tag uint64) *protocol.Reply {
	for m.arrived[tag] == nil {
		reply := new(protocol.Reply)
		require.NoError(m.t, m.cache.Read(reply))
		m.arrived[reply.Tag] = reply
	}
	defer delete(m.arrived, tag)
	return m.arrived[tag]
}

func (m *testMount) callCache(request protocol.Request) *protocol.Reply {
	return m.waitForReply(m.startCall(request))
}

// tryHit also reports whether the cache has answered by itself.
func (m *testMount) tryHit(request protocol.Request) (_ *protocol.Reply, isHit bool) {
	hitCount := m.readStatistics().HitCount
	reply := m.callCache(request)
	return reply, m.readStatistics().HitCount > hitCount
}

// warmUp repeats request until it is a hit.
func (m *testMount) warmUp(request protocol.Request) (reply *protocol.Reply) {
	m.t.Helper()
	m.waitUntil("the call is a hit", func() (isHit bool) {
		reply, isHit = m.tryHit(request)
		return isHit
	})
	return reply
}

// waitUntilQueued returns once the cache has computed count replies that are in no validation yet.
func (f *fixture) waitUntilQueued(count int) {
	v := f.getVolume()
	f.waitUntil("the calls are queued", func() bool {
		v.mu.Lock()
		defer v.mu.Unlock()
		return len(v.validator.queued) == count
	})
}

func makePathRequest(op protocol.Op, path string) protocol.Request {
	return protocol.Request{Op: op, Caller: artist, Target: protocol.Location{Path: path}}
}

func makeLookup(path string) protocol.Request { return makePathRequest(protocol.OpLookup, path) }

func makeChmod(path string, mode uint32) protocol.Request {
	request := makePathRequest(protocol.OpSetAttributes, path)
	request.Change = &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: mode}
	return request
}

func makeMkdir(path string) protocol.Request {
	request := makePathRequest(protocol.OpMakeNode, path)
	request.Mode = unix.S_IFDIR | 0o755
	return request
}

func makeFileRequest(op protocol.Op, opened *protocol.Reply, offset, length uint64) protocol.Request {
	return protocol.Request{Op: op, Target: protocol.Location{Base: opened.GetLastEntry().Node}, Handle: opened.Handle, Offset: offset, Length: length}
}

// makeRead opens path on the primary, and returns a read or listing of it.
func (m *testMount) makeRead(path string, offset, length uint64) protocol.Request {
	opened := m.callPrimary(makePathRequest(protocol.OpOpen, path))
	require.Zero(m.t, opened.Errno)
	if opened.GetLastEntry().Attributes.IsDirectory() {
		return makeFileRequest(protocol.OpReadDirectory, opened, offset, length)
	}
	return makeFileRequest(protocol.OpRead, opened, offset, length)
}

// overwriteFile writes content to the start of filePath, through the primary.
func (m *testMount) overwriteFile(content []byte) {
	open := makePathRequest(protocol.OpOpen, filePath)
	open.OpenFlags = unix.O_WRONLY
	write := makeFileRequest(protocol.OpWrite, m.mutate(open), 0, 0)
	write.Data = content
	m.mutate(write)
}

func getPermissionBits(reply *protocol.Reply) uint32 {
	return reply.GetLastEntry().Attributes.Mode & 0o777
}

// normalizeReply clears what may differ between a primary's and a cache's reply to one call.
func normalizeReply(request *protocol.Request, reply *protocol.Reply) (normalized protocol.Reply) {
	_ = codec.Decode(codec.Append(nil, reply), &normalized)
	normalized.Tag, normalized.Clock, normalized.Position, normalized.Seal, normalized.AllowsSecondary, normalized.IsPopular = 0, 0, 0, 0, false, false
	normalized.RecallCount, normalized.Caches = 0, nil
	if request.Op == protocol.OpRead && request.Flags&protocol.FlagPageCache == 0 { // only a cache adds the page version
		normalized.Offset = 0
	}
	for index := range normalized.Entries { // the primary too keeps the atimes of inner directories
		if attributes := &normalized.Entries[index].Attributes; attributes.IsDirectory() && (index < len(normalized.Entries)-1 || normalized.Errno != 0) {
			attributes.AccessTime = protocol.Timestamp{}
		}
	}
	return normalized
}

// requireCurrent compares reply with that of the primary now.
func (m *testMount) requireCurrent(request protocol.Request, reply *protocol.Reply) {
	m.t.Helper()
	require.Equal(m.t, normalizeReply(&request, m.callPrimary(request)), normalizeReply(&request, reply), "request %+v", request)
}
