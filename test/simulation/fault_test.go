package simulation

import (
	"cmp"
	"slices"
	"time"
)

// eventKind is a class of instants at which a fault can start. Faults start at
// events and not at times, because calls are in flight for a tiny share of the time.
type eventKind int

const (
	frameEvent eventKind = iota
	helloEvent
	diskEvent
	deferralEvent    // the server acknowledges a write before its flush
	replayEvent      // a client replays such a write
	replicationEvent // one replica sends to the other
)

type trigger struct {
	remainingCount int
	action         func() // must not block
}

func (s *simulation) addTrigger(kind eventKind, eventCount int, action func()) {
	s.triggers[kind] = append(s.triggers[kind], &trigger{eventCount, action})
}

func (s *simulation) noteEvent(kind eventKind) {
	s.triggers[kind] = slices.DeleteFunc(s.triggers[kind], func(t *trigger) bool {
		if t.remainingCount--; t.remainingCount == 0 {
			t.action()
		}
		return t.remainingCount == 0
	})
}

// waitForEvent returns at the eventCount-th event, or after two rounds without it.
func (s *simulation) waitForEvent(kind eventKind, eventCount int) {
	reached := make(chan struct{})
	s.addTrigger(kind, eventCount, func() { close(reached) })
	s.waitForSignal(reached, 2*roundInterval)
}

// fault starts at once, and returns when it is over.
type fault struct {
	name   string
	inject func(s *simulation, h *host, duration time.Duration)
}

// Repetition is weight.
var faults = []fault{
	{"resets", (*simulation).resetLink},
	{"resets", (*simulation).resetLink},
	{"link stalls", (*simulation).stallLink},
	{"connection replays", (*simulation).replayLink},
	{"partitions", (*simulation).partitionHost},
	{"partitions", (*simulation).partitionHost},
	{"server crashes", (*simulation).restartServer},
	{"server crashes", (*simulation).restartServer},
	{"crashes with deferred writes", (*simulation).loseDeferredWrites},
	{"crashes with deferred writes", (*simulation).loseDeferredWrites},
	{"server pauses", (*simulation).pauseServer},
	{"disk hangs", (*simulation).hangDisk},
	{"clock jumps", (*simulation).jumpClock},
	{"client pauses", (*simulation).pauseMount},
	{"client restarts", (*simulation).restartMount},
}

// injectFaults returns once the last fault is over.
func (s *simulation) injectFaults() {
	faults, events := faults, []eventKind{frameEvent, diskEvent}
	if s.isMirrored() {
		faults, events = slices.Concat(faults, mirrorFaults), append(events, replicationEvent)
	}
	for s.getTime() < faultPeriod {
		s.sleep(s.drawDuration(choose(s, time.Millisecond, roundInterval, 2*roundInterval)))
		s.waitForEvent(choose(s, events...), 1+s.random.IntN(100))
		chosen, h := choose(s, faults...), choose(s, s.hosts[:]...)
		duration := s.drawDuration(choose(s, 10*time.Millisecond, time.Second, 10*time.Second))
		if !s.isMild && s.drawPercent(35) { // around the silence timeout, the call timeout and the lease
			duration = choose(s, 11*time.Second, 23*time.Second, 23*time.Second, 40*time.Second, lease-2*time.Second, lease+5*time.Second) + s.drawDuration(4*time.Second)
		}
		s.counts[chosen.name]++
		s.logEvent("FAULT %s: %s, %v", chosen.name, h.name, duration)
		s.startTask(&s.faults, func() { chosen.inject(s, h, duration) })
		if s.isMild {
			s.runUnlocked(s.faults.Wait)
			s.sleep(roundInterval)
		}
	}
	s.runUnlocked(s.faults.Wait)
}

func (s *simulation) extendStall(until *time.Duration, duration time.Duration) {
	*until = max(*until, s.getTime()+duration)
}

func (s *simulation) chooseDirections() []direction {
	return choose(s, []direction{toServer}, []direction{toClient}, []direction{toServer, toClient})
}

// resetLink ends the client's side now. The server receives some of the frames
// in flight, and the end of the stream, only after duration.
func (s *simulation) resetLink(h *host, duration time.Duration) {
	if links := h.mount.links; len(links) > 0 {
		l := links[len(links)-1]
		s.truncate(l.queues[toClient], false)
		s.truncate(l.queues[toServer], false)
		s.extendStall(&l.queues[toServer].stalledUntil, duration)
		s.sleep(duration)
	}
}

// stallLink delays the current connection or the next one, but no other.
func (s *simulation) stallLink(h *host, duration time.Duration) {
	if s.drawPercent(30) {
		s.resetLink(h, 0)
		s.waitForEvent(helloEvent, 1)
	}
	if links := h.mount.links; len(links) > 0 {
		for _, to := range s.chooseDirections() {
			s.extendStall(&links[len(links)-1].queues[to].stalledUntil, duration)
		}
		s.sleep(duration)
	}
}

// replayLink delivers every frame of a replaced connection again, as a new connection. The
// volume must have seen its successor since it began to serve: otherwise it accepts the Hello,
// and the frames that answered another Welcome could never follow that.
func (s *simulation) replayLink(h *host, _ time.Duration) {
	m := h.mount
	if count := len(m.links); count >= 2 && m.links[count-1].isGreeted && m.isEntitled(0) && s.server.isRunning() {
		if old, next := m.links[count-2], m.links[count-1]; old.process == s.server.process && next.process == old.process && next.greetedAt >= old.process.readyAt {
			replay := m.openLink(old.process, false)
			for _, frame := range append(slices.Clone(old.requests), nil) {
				s.send(replay.queues[toServer], frame)
			}
		}
	}
}

func (s *simulation) partitionHost(h *host, duration time.Duration) {
	for _, to := range s.chooseDirections() {
		s.extendStall(&h.stalledUntil[to], duration)
	}
	s.sleep(duration)
}

// pauseMount stops a client's traffic and its draining of releases. Its timers keep running.
func (s *simulation) pauseMount(h *host, duration time.Duration) {
	for _, until := range []*time.Duration{&h.mount.pausedUntil, &h.stalledUntil[toServer], &h.stalledUntil[toClient]} {
		s.extendStall(until, duration)
	}
	s.sleep(duration)
}

func (s *simulation) hangDisk(_ *host, duration time.Duration) { s.hangMachineDisk(s.server, duration) }

func (s *simulation) hangMachineDisk(m *serverMachine, duration time.Duration) {
	s.extendStall(&m.diskHungUntil, duration)
	s.sleep(duration)
}

func (s *simulation) pauseServer(_ *host, duration time.Duration) { s.pauseMachine(s.server, duration) }

// pauseMachine stops its I/O. Its timers, and so its leases, keep running.
func (s *simulation) pauseMachine(m *serverMachine, duration time.Duration) {
	for other := range nodeCount {
		s.blockRoutes(m.node, other, duration)
	}
	s.hangMachineDisk(m, duration)
}

// jumpClock advances the primary's clock. A standby's may not jump, or it would not honor its lease.
// CLOCK_BOOTTIME goes back only at a restart.
func (s *simulation) jumpClock(_ *host, duration time.Duration) {
	s.server.process.clockOffset += choose(s, duration, callLimit, time.Hour)
}

func (s *simulation) restartServer(_ *host, duration time.Duration) {
	s.restartMachine(s.server, duration)
}

func (s *simulation) restartMachine(m *serverMachine, duration time.Duration) {
	s.restartMachineAfter(m, func() { s.sleep(duration) })
}

func (s *simulation) restartMachineAfter(m *serverMachine, outage func()) {
	if !m.isRunning() {
		return
	}
	p := m.process
	s.crashServer(p, s.drawPercent(50))
	s.collectProcess(p)
	outage()
	for _, q := range p.outputs { // the rebooted kernel resets each at its next packet
		s.truncate(q, false)
		s.extendStall(&q.stalledUntil, s.drawDuration(choose(s, time.Millisecond, time.Second)))
	}
	s.startServer(m)
}

// loseDeferredWrites crashes the server before a flush, and may then disturb the replay.
func (s *simulation) loseDeferredWrites(h *host, duration time.Duration) {
	s.waitForEvent(deferralEvent, 1)
	h = cmp.Or(s.lastWriter, h)
	stall := s.drawDuration(choose(s, s.networkLatency, 10*s.networkLatency))
	if s.drawPercent(70) {
		s.hangDisk(h, stall)
	} else {
		s.sleep(stall)
	}
	disturb := choose(s, (*simulation).partitionHost, (*simulation).partitionHost, (*simulation).resetLink,
		(*simulation).hangDisk, (*simulation).restartServer, (*simulation).restartMount)
	if !s.isMild && s.drawPercent(70) {
		s.startTask(&s.faults, func() {
			if s.drawPercent(50) {
				s.waitForEvent(replayEvent, 1)
				s.sleep(s.drawDuration(3*s.networkLatency + 10*s.diskLatency))
			}
			disturb(s, h, choose(s, duration, 7*time.Second+s.drawDuration(6*time.Second))) // around the forfeit
		})
	}
	s.restartServer(h, s.drawDuration(time.Second))
}

// restartMount kills a client. Its frames in flight may arrive after its successor's.
func (s *simulation) restartMount(h *host, duration time.Duration) {
	if s.drawPercent(30) {
		s.resetLink(h, 0)
		s.waitForEvent(helloEvent, 1)
	}
	m := h.mount
	if m.isKilled {
		return
	}
	m.isKilled = true
	for _, l := range m.links {
		s.truncate(l.queues[toServer], s.drawPercent(50))
		s.extendStall(&l.queues[toServer].stalledUntil, s.drawDuration(2*duration))
		if !l.isGreeted { // only TCP's keepalive ends a connection that has no session
			s.startTask(&s.workers, func() {
				s.sleep(lease)
				l.queues[toServer].isSealed = false
				s.send(l.queues[toServer], nil)
			})
		}
	}
	s.startTask(&s.workers, func() { s.runUnlocked(m.client.Close) })
	s.sleep(duration)
	s.startMount(h)
	h.mount.startWorkers()
}
