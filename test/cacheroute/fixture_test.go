// Package cacheroute_test runs real clients against a scripted primary and scripted caches, on a simulated
// clock. So each interleaving, and each time that a test asserts, is exact.
package cacheroute_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/cacheroute"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	primaryName = "primary"
	// roundTrip is the time in which a server answers, unless a test changes it.
	roundTrip   = time.Millisecond
	pageVersion = 7
)

var testFile = protocol.FileID{Inode: 10}

// fixture is one volume. mu guards it, and all that it leads to.
type fixture struct {
	t     *testing.T
	start time.Time

	mu         sync.Mutex
	servers    map[string]*server
	advertised []string
	features   protocol.Features
	sessions   map[sessionKey]*session
	// received has each call that a server has read, except the control calls.
	received []receivedCall
}

type sessionKey struct{ instance, attempt uint64 }

type receivedCall struct {
	server  string
	request protocol.Request
}

// server is the primary or a cache.
type server struct {
	streams        []*rpc.Conn
	dialCount      int
	controlCount   int // requests
	isKilled       bool
	pausedUntil    time.Time     // it executes nothing before then
	cutOffAt       time.Time     // if not zero, a cache cannot reach the primary since then, or the primary is paused
	reconnectAt    time.Time     // if not zero, that ends then, and the cache's calls go on
	replyDelay     time.Duration // from the execution of a call to the stamping of its reply
	linkDelay      time.Duration // from the stamping of any reply to its arrival
	alternateDelay time.Duration // is added to linkDelay for every second request
	replyCount     int
	serviceTime    time.Duration // of each call, which wait in one queue
	busyUntil      time.Time
	changeReply    func(request *protocol.Request, reply *protocol.Reply)
	attachments    map[uint32]*session
	dropsReplies   bool // to calls
}

// session is a main connection, as the primary sees it.
type session struct {
	stream      *rpc.Conn
	hasEnded    bool
	features    protocol.Features
	recallCount uint64
	holds       map[protocol.HoldSet]int // on all files
	slots       map[uint32]*grant
}

type grant struct {
	tag        uint64
	holds      protocol.HoldSet
	isCanceled bool
}

// runTest gives test a fixture with cacheCount advertised caches.
func runTest(t *testing.T, cacheCount int, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			t: t, start: time.Now(), servers: map[string]*server{primaryName: {}},
			features: protocol.FeatureCaches | protocol.FeatureReleases, sessions: map[sessionKey]*session{},
		}
		for index := range cacheCount {
			name := fmt.Sprint("cache", index)
			f.servers[name], f.advertised = new(server), append(f.advertised, name)
		}
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for the replies that are still delayed
		test(t, f)
	})
}

// mount is a mount process with one volume.
type mount struct {
	*client.Client
	options client.Options
	f       *fixture
}

func (f *fixture) newPool(options cacheroute.Options) *cacheroute.Pool {
	options.Dial, options.Logger = f.dial, slog.New(slog.DiscardHandler)
	pool := cacheroute.NewPool(options)
	f.t.Cleanup(pool.Close)
	return pool
}

// startMount returns a mount that is connected to the primary, and to no cache.
func (f *fixture) startMount(pool *cacheroute.Pool) *mount {
	m := &mount{f: f, options: client.Options{
		Volume: "volume", Caches: pool, Monitor: new(client.Monitor), Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context) (net.Conn, error) { return f.dial(ctx, primaryName) },
	}}
	m.Client = client.New(m.options)
	f.t.Cleanup(func() { m.Close() })
	time.Sleep(10 * roundTrip)
	return m
}

// startAttachedMount returns a mount that is attached to its own caches, and has measured their round trips.
func (f *fixture) startAttachedMount() *mount {
	m := f.startMount(f.newPool(cacheroute.Options{}))
	m.warmUp(newLookup)
	return m
}

func (m *mount) warmUp(newRequest func() *protocol.Request) {
	for range 50 {
		m.callAndRelease(newRequest())
	}
	m.f.takeReceived()
}

// callAndRelease returns the reply, whose Data starts with the name of the server that answered.
func (m *mount) callAndRelease(request *protocol.Request) *protocol.Reply {
	reply, err := m.Call(request)
	if !assert.NoError(m.f.t, err) {
		return new(protocol.Reply)
	}
	m.Release(reply.GrantedFile, reply.Granted)
	return reply
}

// measureCall returns the server that has answered request, and the call's latency.
func (m *mount) measureCall(request *protocol.Request) (serverName string, latency time.Duration) {
	start := time.Now()
	return getAnswerer(m.callAndRelease(request)), time.Since(start)
}

type callResult struct {
	serverName string
	latency    time.Duration
}

// startCall returns once a server has read request.
func (m *mount) startCall(request *protocol.Request) <-chan callResult {
	result := make(chan callResult, 1)
	go func() {
		serverName, latency := m.measureCall(request)
		result <- callResult{serverName, latency}
	}()
	synctest.Wait()
	return result
}

func (m *mount) getCounters() *cacheroute.Counters {
	return m.options.Monitor.ListClients()[0].CacheCounters
}

const nameSize = 7

func getAnswerer(reply *protocol.Reply) string {
	name := reply.Data[:min(len(reply.Data), nameSize)]
	return string(slices.DeleteFunc(slices.Clone(name), func(character byte) bool { return character == 0 }))
}

func newLookup() *protocol.Request {
	return &protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: "file"}}
}

func newOpen() *protocol.Request {
	return &protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: "file"}}
}

func newRead(chunkIndex int) *protocol.Request {
	return &protocol.Request{
		Op: protocol.OpRead, Target: protocol.Location{Base: protocol.Node{ID: testFile}}, Handle: &protocol.Handle{Access: unix.R_OK},
		Offset: uint64(chunkIndex) * protocol.CacheChunkSize, Length: nameSize,
	}
}

func newFirstRead() *protocol.Request { return newRead(0) }

func newPageRead() *protocol.Request {
	request := newFirstRead()
	request.Flags, request.Mode = protocol.FlagPageCache|protocol.FlagComplete, protocol.ReadPart
	return request
}

// change runs edit on each of the named servers or, without names, on each cache.
func (f *fixture) change(edit func(*server), names ...string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, s := range f.servers {
		if slices.Contains(names, name) || len(names) == 0 && name != primaryName {
			edit(s)
		}
	}
}

func (f *fixture) pause(duration time.Duration, names ...string) {
	f.change(func(s *server) { s.pausedUntil = time.Now().Add(duration) }, names...)
}

func (f *fixture) closeConnections(names ...string) {
	f.change(func(s *server) {
		for _, stream := range s.streams {
			stream.Close()
		}
	}, names...)
}

func (f *fixture) kill(name string) {
	f.change(func(s *server) { s.isKilled = true }, name)
	f.closeConnections(name)
}

func (f *fixture) takeReceived() (received []receivedCall) {
	f.mu.Lock()
	defer f.mu.Unlock()
	received, f.received = f.received, nil
	return received
}

// takeCallCounts returns the calls that each server has read since the last takeReceived.
func (f *fixture) takeCallCounts() map[string]int {
	counts := map[string]int{}
	for _, call := range f.takeReceived() {
		counts[call.server]++
	}
	return counts
}

// changeSessions runs edit on each main connection that is open.
func (f *fixture) changeSessions(edit func(*session)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.sessions {
		if !s.hasEnded {
			edit(s)
		}
	}
}

func (f *fixture) advertise(names ...string) {
	f.changeSessions(func(s *session) { go s.stream.Send(&protocol.Reply{Caches: &protocol.CacheList{Servers: names}}) })
	synctest.Wait()
}

// sendRecall counts the recall at once, and delivers it after delay.
func (f *fixture) sendRecall(kind protocol.HoldSet, file protocol.FileID, delay time.Duration) {
	f.changeSessions(func(s *session) {
		s.recallCount++
		go func() {
			time.Sleep(delay)
			s.stream.Send(&protocol.Reply{Recall: &protocol.Recall{Kind: kind, Files: []protocol.FileID{file}}})
		}()
	})
	synctest.Wait()
}

func (f *fixture) countHolds() (count int) {
	f.changeSessions(func(s *session) {
		for kind, kindCount := range s.holds {
			assert.GreaterOrEqual(f.t, kindCount, 0, "holds of kind %d were released twice", kind)
			count += kindCount
		}
	})
	return count
}

// requireNoHolds waits for every delayed reply, release and cancellation.
func (f *fixture) requireNoHolds() {
	time.Sleep(20 * time.Second)
	require.Zero(f.t, f.countHolds(), "leaked holds")
}

func (f *fixture) dial(_ context.Context, name string) (net.Conn, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.servers[name]
	if s.dialCount++; s.isKilled {
		return nil, unix.ECONNREFUSED
	}
	near, far := net.Pipe()
	stream := rpc.NewConn(far)
	s.streams = append(s.streams, stream)
	go f.serve(name, stream)
	return near, nil
}

// serve always reads, as a socket's buffer would.
func (f *fixture) serve(name string, stream *rpc.Conn) {
	defer stream.Close()
	main, attachments := (*session)(nil), map[uint32]*session{}
	if name == primaryName {
		var hello protocol.Hello
		if stream.Read(&hello) != nil {
			return
		}
		main = &session{stream: stream, holds: map[protocol.HoldSet]int{}, slots: map[uint32]*grant{}}
		f.mu.Lock()
		f.sessions[sessionKey{hello.Instance, hello.Attempt}] = main
		f.mu.Unlock()
		defer f.change(func(*server) { main.hasEnded = true }, name)
		stream.Send(&protocol.Welcome{Session: 1, Lease: time.Minute, Clock: time.Since(f.start)})
	}
	for {
		request := new(protocol.Request)
		if stream.Read(request) != nil {
			return
		}
		f.change(func(s *server) {
			if s.attachments = attachments; !request.Op.IsControl() {
				f.received = append(f.received, receivedCall{name, *request})
			} else {
				s.controlCount++
			}
		}, name)
		go f.answer(name, stream, request, main, attachments)
	}
}

// sleepLocked releases mu meanwhile.
func (f *fixture) sleepLocked(duration time.Duration) {
	if duration > 0 {
		f.mu.Unlock()
		time.Sleep(duration)
		f.mu.Lock()
	}
}

// answer executes request after half a round trip. main is nil at a cache.
func (f *fixture) answer(name string, stream *rpc.Conn, request *protocol.Request, main *session, attachments map[uint32]*session) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s, reply := f.servers[name], &protocol.Reply{Tag: request.Tag}
	f.sleepLocked(roundTrip / 2)
	f.sleepLocked(time.Until(s.pausedUntil))
	switch {
	case request.Op == protocol.OpDetach:
		delete(attachments, request.Attachment)
		return
	case main != nil:
		f.executeAtPrimaryLocked(main, request, reply)
	case request.Op == protocol.OpPing:
		reply.Count = uint64(f.getStallTimeLocked(s))
	case !s.cutOffAt.IsZero() && s.reconnectAt.IsZero():
		return
	default:
		f.sleepLocked(time.Until(s.reconnectAt))
		f.sleepLocked(time.Until(f.servers[primaryName].pausedUntil))
		f.executeAtCacheLocked(attachments, request, reply)
	}
	if !request.Op.IsControl() {
		if reply.Data = make([]byte, nameSize); request.Op == protocol.OpRead && request.Mode != protocol.BeginLockedRead {
			reply.Data = make([]byte, request.Length)
		}
		copy(reply.Data, name)
		if s.changeReply != nil {
			s.changeReply(request, reply)
		}
		if s.dropsReplies {
			return
		}
		if s.serviceTime > 0 {
			s.busyUntil = time.Now().Add(max(0, time.Until(s.busyUntil)) + s.serviceTime)
			f.sleepLocked(time.Until(s.busyUntil))
		}
		f.sleepLocked(s.replyDelay)
	}
	reply.Clock = time.Since(f.start)
	s.replyCount++
	f.sleepLocked(roundTrip/2 + s.linkDelay + time.Duration(s.replyCount%2)*s.alternateDelay)
	go stream.Send(reply)
}

// getStallTimeLocked assumes that a cache which cannot validate has a call to validate.
func (f *fixture) getStallTimeLocked(s *server) time.Duration {
	if primary := f.servers[primaryName]; time.Now().Before(primary.pausedUntil) {
		return time.Since(primary.cutOffAt)
	} else if !s.cutOffAt.IsZero() && (s.reconnectAt.IsZero() || time.Now().Before(s.reconnectAt)) {
		return time.Since(s.cutOffAt)
	}
	return 0
}

func (f *fixture) pausePrimary(duration time.Duration) {
	f.change(func(s *server) { s.cutOffAt, s.pausedUntil = time.Now(), time.Now().Add(duration) }, primaryName)
}

func (s *session) addHolds(kinds protocol.HoldSet, count int) {
	for kind := protocol.HoldReference; kind <= protocol.HoldRead; kind <<= 1 {
		if kinds&kind != 0 {
			s.holds[kind] += count
		}
	}
}

func (s *session) grantHolds(request *protocol.Request, reply *protocol.Reply) {
	switch {
	case request.Op == protocol.OpLookup:
		reply.Granted = protocol.HoldReference
	case request.Op == protocol.OpOpen:
		reply.Granted, reply.Handle = protocol.HoldReference|protocol.HoldRead, new(protocol.Handle)
		reply.Entries = []protocol.Entry{{Node: protocol.Node{ID: testFile}}}
	case request.Flags&protocol.FlagPageCache != 0:
		reply.Granted, reply.Offset = protocol.HoldPages, pageVersion
	}
	reply.GrantedFile = testFile
	s.addHolds(reply.Granted, 1)
}

func (f *fixture) executeAtPrimaryLocked(main *session, request *protocol.Request, reply *protocol.Reply) {
	assert.Zero(f.t, request.Attachment)
	for _, hold := range request.Holds {
		if request.Op != protocol.OpReassert {
			main.addHolds(hold.Kind, -int(hold.Count))
		}
	}
	switch {
	case request.Op == protocol.OpReassert:
		for _, hold := range request.Holds {
			main.addHolds(hold.Kind, int(hold.Count))
		}
		if request.Flags&protocol.FlagComplete != 0 {
			main.features, reply.Count = f.features&protocol.Features(request.Mode), uint64(f.features)
		}
		if main.features&protocol.FeatureCaches != 0 {
			reply.Caches = &protocol.CacheList{Servers: f.advertised}
		}
	case request.Op == protocol.OpRelease, request.Op == protocol.OpPing:
		for _, canceled := range request.CanceledCalls {
			latest := main.slots[canceled.Slot]
			if latest != nil && latest.tag == canceled.Tag {
				main.addHolds(latest.holds, -1)
			}
			if latest == nil || latest.tag <= canceled.Tag {
				main.slots[canceled.Slot] = &grant{tag: canceled.Tag, isCanceled: true}
			}
		}
	case !request.Op.IsControl():
		main.grantHolds(request, reply)
	}
}

func (f *fixture) executeAtCacheLocked(attachments map[uint32]*session, request *protocol.Request, reply *protocol.Reply) {
	if request.Op == protocol.OpAttach {
		var hello protocol.Hello
		assert.NoError(f.t, codec.Decode(request.Data, &hello))
		attachments[request.Attachment] = f.sessions[sessionKey{hello.Instance, hello.Attempt}]
		return
	}
	assert.True(f.t, request.IsCacheable(), "%v", request.Op)
	main := attachments[request.Attachment]
	if main == nil || main.hasEnded {
		reply.Status, reply.Errno = protocol.StatusDeclined, unix.ENOTCONN
	} else if latest := main.slots[request.Slot]; latest != nil && (latest.tag > request.Tag || latest.tag == request.Tag && latest.isCanceled) {
		reply.Status = protocol.StatusDeclined
	} else {
		main.grantHolds(request, reply)
		main.slots[request.Slot], reply.RecallCount = &grant{tag: request.Tag, holds: reply.Granted}, main.recallCount
	}
}

func listKeys(counts map[string]int) []string { return slices.Sorted(maps.Keys(counts)) }
