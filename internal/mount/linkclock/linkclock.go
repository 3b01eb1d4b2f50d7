// Package linkclock measures how long replies queue on their way from a server.
package linkclock

import "time"

// driftDivisor allows for clocks whose rates differ by 0.1%, twice what NTP applies.
const driftDivisor = 1000

// Clock measures how much longer than the fastest one a reply took from the server's send queue to this
// host. Unlike a round trip, that excludes the distance and the server's execution time. It has no lock.
type Clock struct {
	// A reply without delay, stamped with serverClock, would have arrived at arrivalTime.
	serverClock time.Duration
	arrivalTime time.Time
}

// New returns the Clock of a connection whose first frame was stamped with serverClock, and has arrived at now.
func New(serverClock time.Duration, now time.Time) Clock { return Clock{serverClock, now} }

// MeasureDelay returns the delay of a reply that the server stamped with serverClock, and that has arrived at now.
// For the zero Clock, it is zero.
func (c *Clock) MeasureDelay(serverClock time.Duration, now time.Time, roundTrip time.Duration) (delay time.Duration) {
	if !c.arrivalTime.IsZero() {
		elapsed := now.Sub(c.arrivalTime)
		delay = max(0, min(elapsed-elapsed/driftDivisor-(serverClock-c.serverClock), roundTrip))
	}
	c.serverClock, c.arrivalTime = serverClock, now.Add(-delay)
	return delay
}
