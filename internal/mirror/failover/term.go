package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
)

var errRecordLost = errors.New("etcd has lost the volume's record, so no failover is possible; run `nelfs volume force-primary` for this server")

// term is one epoch of a primary. It implements replica.Membership.
type term struct {
	role    *role
	epoch   uint64
	self    coordinator.Replica
	primary Primary

	mu              sync.Mutex
	peer, successor string
	sockets         map[net.Conn]string // with their servers
	mayHaveStandby  bool                // the record has one, or a write that adds one may land
	isClosed        bool                // no standby is added until the peer changes
}

// updateRecord changes the record only while this epoch is current.
func (t *term) updateRecord(ctx context.Context, change func(*coordinator.Record)) error {
	_, err := t.role.updateRecord(ctx, func(record *coordinator.Record) error {
		switch {
		case record.Epoch < t.epoch:
			return errRecordLost
		case record.Epoch > t.epoch || record.Primary != t.self:
			return replica.ErrDeposed
		}
		change(record)
		return nil
	})
	return err
}

// SetStandby implements replica.Membership. Calls must not overlap.
func (t *term) SetStandby(ctx context.Context, server string, replicaID uint64) error {
	t.mu.Lock()
	isRefused := server != "" && t.isClosed
	t.mayHaveStandby = t.mayHaveStandby || server != "" && !isRefused
	t.mu.Unlock()
	if isRefused {
		return fmt.Errorf("server %s: %w", server, replica.ErrStandbyRefused)
	}
	var refusal error
	err := t.updateRecord(ctx, func(record *coordinator.Record) {
		refusal = t.role.getAssignment().recordStandby(record, coordinator.Replica{Server: server, ID: replicaID})
	})
	if err == nil && server == "" {
		t.mu.Lock()
		t.mayHaveStandby = false
		t.mu.Unlock()
	}
	return cmp.Or(err, refusal)
}

// closeIfAlone reports whether the record certainly has no standby, and keeps it so.
func (t *term) closeIfAlone() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isClosed = !t.mayHaveStandby
	return t.isClosed
}

// setPeers disconnects any other server, which makes the Primary drop it.
func (t *term) setPeers(peer, successor string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isClosed = t.isClosed && peer == t.peer
	t.peer, t.successor = peer, successor
	for socket, server := range t.sockets {
		if server != peer && server != successor {
			delete(t.sockets, socket)
			go socket.Close()
		}
	}
}

func (t *term) serveStandby(socket net.Conn, server string) {
	defer socket.Close()
	t.mu.Lock()
	isPeer := server == t.peer || server == t.successor
	t.sockets[socket] = server
	t.mu.Unlock()
	if isPeer {
		t.primary.ServeConnection(socket, server)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.sockets, socket)
}
