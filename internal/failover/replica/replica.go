// Package replica declares what package failover needs from log shipping.
package replica

import (
	"context"
	"errors"
	"time"
)

// LeaseDuration is how long a primary may answer after its standby's last grant.
const LeaseDuration = 2 * time.Second

// ErrDeposed means that another epoch has begun.
var ErrDeposed = errors.New("another epoch has begun")

// Membership records the in-sync standby.
type Membership interface {
	SetStandby(ctx context.Context, server string, replicaID uint64) error
}

// PrimaryStatus describes a primary's standby.
type PrimaryStatus struct {
	Standby  string
	IsInSync bool
	Lag      time.Duration
}

// FollowerStatus describes a standby.
type FollowerStatus struct {
	IsFollowing                                          bool
	FileCount, ByteCount, TotalFileCount, TotalByteCount uint64
	Error                                                string
}

// Report is the result of a comparison.
type Report struct {
	FileCount, ByteCount, BusyCount uint64
	Differences                     []string
}
