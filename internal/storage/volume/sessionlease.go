package volume

import (
	"time"

	"nelmark.example/nelfs/internal/state/session"
)

// ReadProgressTime returns the latest time, by ReadClock, at which the volume is
// known to have made progress. isServing is false while it may send no reply.
func (v *Volume) ReadProgressTime() (progressTime time.Duration, isServing bool) {
	return v.progress.ReadProgressTime(v.ReadClock()), v.HasLease()
}

// A client that waits for its handshake cannot be heard. Its session is unknown
// and the wait unauthenticated, so all leases run slower, and none stops.
const leaseSlowdown, leaseSlowdownTime = 6, 5 * time.Second

// SlowLeases notes that a client is waiting for the server to accept its connection.
func (v *Volume) SlowLeases() {
	v.slowLeaseEnd.Store(int64(v.ReadClock() + leaseSlowdownTime))
}

// ageLeases counts one tick against each session's lease, and returns the sessions that have just expired.
func (v *Volume) ageLeases(tick int) []*session.Session {
	if tick%leaseSlowdown != 0 && v.ReadClock() < time.Duration(v.slowLeaseEnd.Load()) {
		return nil
	}
	return v.state.Sessions.Tick(int64(v.options.getSessionLease() / tickInterval))
}
