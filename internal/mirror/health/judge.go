// Package health finds a replica that works but is much slower than the other, since every mutation waits for both.
// A Monitor measures one replica, and a Judge compares two. journal/slow-replicas.md has the reasons for the limits.
package health

import (
	"fmt"
	"time"
)

const (
	// A disk is slow if its flushes take minFlushRatio times the other's and minFlushGap more, and
	// if it is also busy minServiceRatio times as long for the same work. Load alone does not cause the latter.
	minFlushRatio   = 5
	minFlushGap     = 25 * time.Millisecond
	minServiceRatio = 3
	// A CPU is slow if the process is kept from running for minStallShare of the time, and minStallRatio times as much as the other.
	minStallShare = 0.4
	minStallRatio = 5

	// sustainedTime is how long a replica must stay slow before the volume leaves it.
	sustainedTime = 10 * time.Second
)

// Report has the medians of a replica's latest samples. The zero value means that they are unknown.
type Report struct {
	IsKnown   bool
	FlushTime time.Duration // of a small write and its fdatasync, including the wait behind other I/O
	// ServiceTime is how long the device is busy for each unit of work that it completes. It is zero if the kernel does not say.
	ServiceTime time.Duration
	StallShare  float64 // of the time, in which the process was not allowed to run
}

// FindSlowness returns why the replica with own, whose role is named, is much slower than the other, or nil.
func FindSlowness(role string, own, other Report) error {
	switch {
	case !own.IsKnown || !other.IsKnown:
		return nil
	case own.StallShare >= minStallShare && own.StallShare >= minStallRatio*other.StallShare:
		return fmt.Errorf("the %s's CPU is slow: its server is kept from running for %.0f%% of the time", role, 100*own.StallShare)
	case own.FlushTime >= max(minFlushRatio*other.FlushTime, other.FlushTime+minFlushGap) && other.ServiceTime > 0 && own.ServiceTime >= minServiceRatio*other.ServiceTime:
		return fmt.Errorf("the %s's disk is slow: a flush takes %v, and %v on the other replica", role, own.FlushTime.Round(time.Millisecond), other.FlushTime.Round(10*time.Microsecond))
	}
	return nil
}

// Backoff spaces the repetitions of a reaction that may not have helped. The zero value has had none.
type Backoff struct {
	delay time.Duration
	last  time.Time
}

const (
	backoffFactor = 4
	maxBackoff    = 30 * time.Minute
	// backoffResetTime without a repetition makes the next count as the first.
	backoffResetTime = 2 * maxBackoff
)

// Increase notes a reaction at now. The delay is then minDelay or, after a repetition, longer than before.
func (b *Backoff) Increase(now time.Time, minDelay time.Duration) {
	if now.Sub(b.last) > backoffResetTime {
		b.delay = 0
	}
	b.delay, b.last = min(max(backoffFactor*b.delay, minDelay), maxBackoff), now
}

// HasElapsed reports whether the delay has passed at now.
func (b *Backoff) HasElapsed(now time.Time) bool { return now.Sub(b.last) >= b.delay }

// minRejoinDelay is how long a standby that was dropped must not have been slow. An idle disk may only seem to have recovered.
const minRejoinDelay = 10 * time.Second

// Judge is a primary's opinion of its pair. Its user serializes the calls.
type Judge struct {
	primary, standby streak
	rejoin           Backoff
	exclusion        error // why the standby may not join
}

// streak is a run of reviews that have all found one replica slow.
type streak struct {
	start time.Time // zero if there is none
	cause error     // set once it has lasted sustainedTime, and then constant, since it is logged when it changes
}

func (s *streak) add(now time.Time, cause error) {
	switch {
	case cause == nil:
		*s = streak{}
	case s.start.IsZero():
		s.start = now
	case s.cause == nil && now.Sub(s.start) >= sustainedTime:
		s.cause = cause
	}
}

// Review takes the reports of a pair that is in sync, or a zero standby. It returns why the standby must be dropped, or nil.
func (j *Judge) Review(now time.Time, primary, standby Report) error {
	j.primary.add(now, FindSlowness("primary", primary, standby))
	j.standby.add(now, FindSlowness("standby", standby, primary))
	cause := j.standby.cause
	if cause != nil {
		j.exclusion, j.standby = cause, streak{}
		j.rejoin.Increase(now, minRejoinDelay)
	}
	return cause
}

// GetPrimarySlowness returns why the standby should take over, or nil.
func (j *Judge) GetPrimarySlowness() error { return j.primary.cause }

// CheckJoin returns why a standby may not join yet, or nil.
func (j *Judge) CheckJoin(now time.Time, primary, standby Report) error {
	if cause := FindSlowness("standby", standby, primary); cause != nil {
		if j.rejoin.last = now; j.exclusion == nil {
			j.exclusion = cause
		}
	} else if j.rejoin.HasElapsed(now) {
		j.exclusion = nil
	}
	return j.exclusion
}
