package backing

import (
	"time"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// RunAllocating runs action with credentials, under the locks for system calls that may allocate blocks.
func (s *Store) RunAllocating(credentials protocol.Credentials, action func() error) error {
	return s.Orphans.UseSpace(func() error {
		return s.Tree.Allocate(func() error { return identity.RunAs(credentials, action) })
	})
}

// HasFreedSpace reports whether err is a full disk that may have room now. It waits for the reaper, for a time that
// counts from arrival, a result of metrics.ReadClock.
func (s *Store) HasFreedSpace(arrival time.Duration, err error) bool {
	return IsDiskFull(err) && s.Reaper.WaitForSpace(metrics.ReadClock()-arrival)
}

// RunWithReserve runs action while no call allocates. If it finds no space, it gets the reserve's blocks and no quota.
func (s *Store) RunWithReserve(action func() error) error {
	return s.Orphans.UseReserve(func() error { return s.RetryWithoutQuotas(action) })
}

// RetryWithReserve is RunWithReserve for an action that rarely needs space, and may take long.
func (s *Store) RetryWithReserve(action func() error) error {
	if err := action(); !IsDiskFull(err) {
		return err
	}
	return s.RunWithReserve(action)
}
