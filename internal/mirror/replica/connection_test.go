package replica

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// forEachTransport runs test with the log stream, and with the calls that a primary without one offers.
func forEachTransport(t *testing.T, test func(*testing.T, *pair)) {
	t.Parallel()
	for _, ignoresLogStream := range []bool{false, true} {
		t.Run(fmt.Sprint("fetch=", ignoresLogStream), func(t *testing.T) {
			t.Parallel()
			p := newPair(t, "ext4")
			p.followerOptions.ignoresLogStream = ignoresLogStream
			test(t, p)
		})
	}
}

func (p *pair) getToken() uint64 {
	p.primary.mu.Lock()
	defer p.primary.mu.Unlock()
	require.NotNil(p.t, p.primary.standby, "the standby was dropped")
	return p.primary.standby.token
}

func TestResetConnectionsCostNoCatchUp(t *testing.T) {
	forEachTransport(t, func(t *testing.T, p *pair) {
		p.startStandby(0)
		p.waitUntilInSync()
		token, w := p.getToken(), startWorkload(t, p.volume)
		for range 30 {
			p.waitForCalls(w, 15)
			p.resetConnections(false)
		}
		w.stop()
		p.waitForReaper()
		p.requireIdentical()
		require.Equal(t, token, p.getToken())
	})
}

// rewriteFile sends size bytes through the log, with records that exceed one frame.
func rewriteFile(t *testing.T, c *caller, size int) {
	file, _ := c.create("rewritten")
	for range size / protocol.MaxDataSize {
		write := file.NewRequest(protocol.OpWrite)
		write.Data = makeData(protocol.MaxDataSize)
		require.Zero(t, c.call(write).Errno)
	}
}

func TestNoConnectionPassesItsTrafficLimit(t *testing.T) {
	forEachTransport(t, func(t *testing.T, p *pair) {
		const limit = 3 << 20
		var mutex sync.Mutex
		var sockets []*meteredSocket
		p.followerOptions.maxTrafficSize = limit
		p.followerOptions.Dial = func(ctx context.Context) (net.Conn, error) {
			socket, err := p.dial(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			sockets = append(sockets, &meteredSocket{Conn: socket})
			return sockets[len(sockets)-1], err
		}
		p.startStandby(0)
		p.waitUntilInSync()
		token, c := p.getToken(), newCaller(t, p.volume, "caller")
		rewriteFile(t, c, 8*limit)
		file, _ := c.create("extended") // its payloads travel beside the log
		for range 14 * limit / protocol.MaxDataSize {
			write := file.NewAppend(makeData(protocol.MaxDataSize))
			write.Flags |= protocol.FlagDeferrable
			require.Zero(t, c.call(write).Errno)
		}
		p.requireIdentical()
		require.Equal(t, token, p.getToken())
		mutex.Lock()
		defer mutex.Unlock()
		for _, socket := range sockets {
			assert.Less(t, socket.trafficSize.Load(), int64(2*limit+2*protocol.MaxDataSize), "the limit is checked between messages")
		}
	})
}

func TestCallsDoNotWaitForAReplacementConnection(t *testing.T) {
	forEachTransport(t, func(t *testing.T, p *pair) {
		const limit = 8 << 20
		var isDialBlocked, hasBlockedDial atomic.Bool
		p.followerOptions.maxTrafficSize = limit
		p.followerOptions.Dial = func(ctx context.Context) (net.Conn, error) {
			if isDialBlocked.Load() {
				hasBlockedDial.Store(true)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return p.dial(ctx)
		}
		p.startStandby(0)
		p.waitUntilInSync()
		c := newCaller(t, p.volume, "caller")
		p.waitUntil("every connection is open", func() bool {
			p.primary.mu.Lock()
			defer p.primary.mu.Unlock()
			return p.primary.connectionCounts["standby"] == 2+payloadQueueCount+map[bool]int{false: 1}[p.followerOptions.ignoresLogStream]
		})
		isDialBlocked.Store(true)
		rewriteFile(t, c, 3*limit/2)
		p.waitUntil("a replacement is dialed", hasBlockedDial.Load)
		require.True(t, p.primary.GetStatus().IsInSync)
	})
}
