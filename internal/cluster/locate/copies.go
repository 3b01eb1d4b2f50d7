package locate

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/rpc"
)

// otherCopyDelay outlasts a reconnection, and the first opening of a snapshot. The actual delay is half of it or more.
const otherCopyDelay = 8 * time.Second

// NewCopyDialer is NewDialer for a snapshot, whose servers all answer. Their copies have different
// file IDs, so it stays with one server, at first Servers[0], unless that is silent for otherCopyDelay.
func (s Search) NewCopyDialer() func(context.Context) (net.Conn, error) {
	var lastIndex atomic.Int64
	return func(ctx context.Context) (net.Conn, error) {
		if rpc.IsSecondaryDial(ctx) {
			var found answer
			found.socket, _, found.err = s.sendRequest(ctx, s.Servers[lastIndex.Load()], 0)
			found = found.accept()
			return found.socket, found.err
		}
		r := s.newRequests(ctx)
		defer r.close()
		r.startRequest(int(lastIndex.Load()), 0)
		found := r.findPrimary(ctx, 0, otherCopyDelay)
		if found.err == nil {
			lastIndex.Store(int64(found.index))
		}
		return found.socket, found.err
	}
}
