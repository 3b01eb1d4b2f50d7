package failover

import (
	"context"
	"net"
	"time"

	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Store is etcd, as coordinator.Coordinator offers it.
type Store interface {
	UpdateRecord(ctx context.Context, key string, change func(*coordinator.Record) error) (coordinator.Record, error)
}

// Storage is one replica's disk and its name in the server. Disk implements it,
// and the interfaces below, with the methods of the same names in packages
// volume, replica and server. Tests substitute a model.
type Storage interface {
	Open() (Volume, error)
	OpenStandby() (Standby, error)
	AcceptRollback() error
	Detach(cause error)
	// StopMonitor is the last call. Afterwards nothing writes to the state directory.
	StopMonitor()
	// ReadMarker returns the etcd key that governs this copy, or "" if none does.
	ReadMarker() (string, error)
	// WriteMarker is durable.
	WriteMarker(key string) error
}

// Replica is what a Volume and a Standby have in common.
type Replica interface {
	GetReplicaID() uint64
	Done() <-chan struct{}
	Err() error
	Close() error
}

// Volume is a replica that can answer calls.
type Volume interface {
	Replica
	Attach()
	GetWitness() protocol.Witness
	EndDeferral() error
	EndLargeWrites()
	ResumeLargeWrites()
	Fail(cause error) error
	NewPrimary(replica.Membership) Primary
}

// Standby is a replica that answers no calls.
type Standby interface {
	Replica
	CanServe(floor protocol.Witness) bool
	MarkForced() error
	Promote() (Volume, error)
	NewFollower(dial func(context.Context) (net.Conn, error)) Follower
}

// Primary ships a Volume's log.
type Primary interface {
	ServeConnection(socket net.Conn, server string)
	GetStatus() replica.PrimaryStatus
	Rescan() error
	SetPeers(replica.PeerFunc)
	SwapStandby(ctx context.Context, server string) error
	Close()
}

// Follower applies the primary's log to a Standby, and grants the primary its lease.
type Follower interface {
	GetSilence() time.Duration
	GetStatus() replica.FollowerStatus
	Verify(context.Context) (replica.Report, error)
	Close()
	WaitForLeaseEnd()
}
