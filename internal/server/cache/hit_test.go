package cache

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// listHits returns one request of each kind that a cache answers.
func (m *testMount) listHits() map[string]protocol.Request {
	access := makePathRequest(protocol.OpAccess, filePath)
	access.Mode = unix.R_OK
	followed := makeLookup("show/current/file")
	followed.SetSymlinkLimit(1)
	return map[string]protocol.Request{
		"followed": followed,
		"stat":     makeLookup(filePath), "absent": makeLookup("show/shot/absent"), "symlink": makeLookup("show/current/file"), "access": access,
		"open": makePathRequest(protocol.OpOpen, filePath), "listing": m.makeRead("show", 0, 4096), "read": m.makeRead(filePath, 0, 4096),
	}
}

// newHit returns a function that does the cache's work for one hit of request, without its frames' I/O.
func (m *testMount) newHit(request protocol.Request) func() {
	m.warmUp(request)
	v, w := m.getVolume(), m.fixture.cache.newWorker(identity.NewChecker())
	m.t.Cleanup(w.Close)
	c := &call{connection: &mountConnection{server: m.fixture.cache}, request: request}
	v.mu.Lock()
	defer v.mu.Unlock()
	c.attachment = slices.Collect(maps.Values(v.attachments))[0]
	frame, output := codec.Append(nil, &request), []byte(nil)
	return func() {
		_ = c.decodeFrame(&w.decoder, frame)
		if w.computeCall(c); len(w.computed) != 1 || !c.answer.isCurrent() {
			m.t.Fatal("the call is no hit")
		}
		w.computed = w.computed[:0]
		c.makeCheck()
		output = w.decoder.Append(output[:0], w.buildReply(c))
	}
}

func TestHitAllocatesNothing(t *testing.T) {
	m := startFixture(t).startMount("host")
	for name, request := range m.listHits() {
		require.Zero(t, testing.AllocsPerRun(1000, m.newHit(request)), name)
	}
}

// BenchmarkHit includes the permission check and the signatures, but no socket.
func BenchmarkHit(b *testing.B) {
	m := startFixture(b).startMount("host")
	for name, request := range m.listHits() {
		hit := m.newHit(request)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				hit()
			}
		})
	}
}

// BenchmarkPipelinedHits includes the mount's and the primary's work, without TLS.
func BenchmarkPipelinedHits(b *testing.B) {
	const depth = 32
	f := startFixture(b)
	f.isDirect = true
	m, request := f.startMount("host"), makeLookup(filePath)
	m.warmUp(request)
	request.Attachment, request.Tag = m.attachment, m.lastTag
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N / depth {
		for request.Slot = 0; request.Slot < depth; request.Slot++ {
			request.Tag++
			m.cache.Enqueue(&request)
		}
		m.cache.Flush()
		for range depth {
			if _, err := m.cache.ReadSmallFrame(); err != nil {
				b.Fatal(err)
			}
		}
	}
}
