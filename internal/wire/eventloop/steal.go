package eventloop

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"nelmark.example/nelfs/internal/sys/monotime"
)

// A loop falls behind when it waits for a CPU or a P, or when its CPU is slower than the others. Every call of
// its sockets would then wait, while other loops are idle. So a loop that has no input polls the epoll instance of one
// that has not polled for stealDelay. A saturated loop never does, and a socket stays with its loop. See journal/tail-latency.md.

const (
	stealDelay = 150 * time.Microsecond
	// A loop that sleeps looks like one that is behind. It is polled less often the longer that lasts, and at least after maxStealInterval.
	maxStealInterval = 5 * time.Millisecond
)

// stealSchedule is what other loops read of a loop. Its times are from monotime.Now.
type stealSchedule struct {
	_                       cpu.CacheLinePad
	pollTime, nextStealTime atomic.Int64
	_                       cpu.CacheLinePad
}

func (s *stealSchedule) recordPoll(now time.Duration) { s.pollTime.Store(int64(now)) }

func (s *stealSchedule) isDue(now time.Duration) bool {
	return int64(now-stealDelay) >= s.pollTime.Load() && int64(now) >= s.nextStealTime.Load()
}

// recordEmptySteal postpones the next one.
func (s *stealSchedule) recordEmptySteal(now time.Duration) {
	s.nextStealTime.Store(int64(now + min((now-time.Duration(s.pollTime.Load()))/4, maxStealInterval)))
}

// takeBatch is Poller.Poll, and prefers the input of a loop that is behind to waiting.
func (l *loop) takeBatch(timeout time.Duration) {
	now := monotime.Now()
	if victim := l.findVictim(now); victim != nil {
		l.schedule.recordPoll(now)
		if l.batch = l.poller.Poll(0); len(l.batch) > 0 {
			return
		}
		if l.batch = l.poller.stealEvents(victim.poller); len(l.batch) > 0 {
			return
		}
		victim.schedule.recordEmptySteal(now)
	}
	l.batch = l.poller.Poll(timeout)
	l.schedule.recordPoll(monotime.Now())
}

// findVictim returns nil if the loop has work of its own, or if no other is due.
func (l *loop) findVictim(now time.Duration) *loop {
	if l.poller.hasClaims() || l.isStopped.Load() {
		return nil
	}
	peers := *l.group.peers.Load()
	for range peers {
		l.peerIndex = (l.peerIndex + 1) % len(peers)
		if peer := peers[l.peerIndex]; peer != l && peer.schedule.isDue(now) {
			return peer
		}
	}
	return nil
}
