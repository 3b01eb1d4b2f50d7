package simulation

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// host is a client machine.
type host struct {
	name         string
	node         node
	mount        *mount
	stalledUntil [2]time.Duration // by direction; applies to every link, and to dialing
}

// mount is one client process, with an independent model of its lease.
type mount struct {
	*simulation
	service    serviceRecord
	name       string
	host       *host
	client     *client.Client
	pages      *pageCache
	links      []*link
	usedSlots  [protocol.SlotCount]bool
	inodeLocks keylock.Table
	isKilled   bool

	pausedUntil time.Duration
	programUse  *programUse

	session        uint64        // from the latest Welcome that the server wrote
	renewedAt      time.Duration // when the server last read a frame of session
	mayHaveExpired bool          // a running server heard nothing of session for a whole lease
	lastLossAt     time.Duration // when an expired session was last replaced
}

func (s *simulation) startMount(h *host) {
	s.counts["mounts"]++
	m := &mount{simulation: s, name: fmt.Sprintf("%s.%d", h.name, s.counts["mounts"]), host: h, lastLossAt: -1}
	m.client, h.mount = client.New(client.Options{Volume: volumeName, MountName: "mount", Dial: m.newDialer(), Logger: s.logger}), m
	m.pages = &pageCache{mount: m}
	m.client.SetKernel(m.pages)
}

func (m *mount) updateLease() {
	if m.session != 0 && m.server.isRunning() && m.getTime()-max(m.renewedAt, m.server.process.readyAt) >= lease {
		m.mayHaveExpired = true
	}
}

func (s *simulation) updateLeases() {
	for _, h := range s.hosts {
		if h != nil {
			h.mount.updateLease()
		}
	}
}

func (m *mount) renewLease() {
	m.updateLease()
	m.renewedAt = m.getTime()
}

func (m *mount) observeSession(session uint64) {
	m.renewLease()
	if m.session != 0 && m.session != session && !m.isKilled {
		if !m.mayHaveExpired {
			m.reportViolation("session: %s lost its session within its lease", m.name)
		}
		m.counts["expired sessions"]++
		m.lastLossAt = m.getTime()
	}
	m.session, m.mayHaveExpired = session, m.mayHaveExpired && m.session == session
}

// isEntitled reports whether the server must still honor the locks and holds of
// a call that started at since.
func (m *mount) isEntitled(since time.Duration) bool {
	m.updateLease()
	return !m.isKilled && !m.mayHaveExpired && m.lastLossAt < since
}

func (m *mount) call(request protocol.Request) *protocol.Reply {
	return m.checkCall(request.Op, false, func() (*protocol.Reply, error) { return m.client.Call(&request) })
}

// checkCall makes one call, and checks the promises that concern its failure.
// An unknown outcome gives an empty reply with ETIMEDOUT or EIO. EIO requires a
// lost session, or a Writer.
func (m *mount) checkCall(op protocol.Op, hasWriter bool, call func() (*protocol.Reply, error)) *protocol.Reply {
	var reply *protocol.Reply
	var err error
	start, servedAtStart := m.getTime(), m.service.total
	m.runUnlocked(func() { reply, err = call() })
	if m.isKilled {
		return &protocol.Reply{Errno: unix.EIO}
	}
	m.counts["calls"]++
	if duration := m.service.getOutageTime(start, servedAtStart, m.getTime()); duration > callLimit {
		m.reportViolation("timeout: %v on %s returned after %v of outage", op, m.name, duration)
	}
	if err == nil {
		return reply
	}
	m.counts["unknown outcomes"]++
	errno, _ := errors.AsType[unix.Errno](err)
	if m.isMild || errno != unix.ETIMEDOUT && (errno != unix.EIO || m.lastLossAt < 0 && !hasWriter) {
		m.reportViolation("availability: %v on %s failed with %v after %v", op, m.name, err, m.getTime()-start)
	}
	return &protocol.Reply{Errno: errno}
}

// getEffectLimit returns the time after which a call that has just returned must not take effect.
func (m *mount) getEffectLimit(start time.Duration) time.Duration {
	if m.isKilled { // nobody saw a failure, so only the deadline limits the effect
		return max(m.getTime(), start+client.CallTimeout)
	}
	return m.getTime()
}

type callRecord struct {
	start, end time.Duration
	reply      *protocol.Reply
}

func (m *mount) recordCall(records *[]*callRecord, request protocol.Request) *protocol.Reply {
	return m.recordReply(records, func() *protocol.Reply { return m.call(request) })
}

// recordReply adds a call to records, and then makes it.
func (m *mount) recordReply(records *[]*callRecord, call func() *protocol.Reply) *protocol.Reply {
	record := &callRecord{start: m.getTime()}
	*records = append(*records, record)
	record.reply = call()
	record.end = m.getEffectLimit(record.start)
	return record.reply
}

func isOutcomeUnknown(reply *protocol.Reply) bool {
	return reply.Errno == unix.ETIMEDOUT || reply.Errno == unix.EIO
}

// callUntilAnswered repeats an idempotent call, and gives up only if the mount is killed.
func (m *mount) callUntilAnswered(request protocol.Request) *protocol.Reply {
	for {
		if reply := m.call(request); !isOutcomeUnknown(reply) || m.isKilled {
			return reply
		}
		m.sleep(m.drawDuration(2 * time.Second))
	}
}

func (m *mount) releaseHolds(reply *protocol.Reply) {
	m.client.Release(reply.GrantedFile, reply.Granted)
}

// openFile is the reply to a successful open, whose holds it owns.
type openFile struct {
	*protocol.Reply
	openedAt time.Duration
}

// bindRequest directs request at the file.
func (f *openFile) bindRequest(request protocol.Request) protocol.Request {
	request.Target = protocol.Location{Base: f.GetLastEntry().Node}
	if request.Op.TakesHandle() {
		request.Handle = f.Handle
	}
	return request
}

// openFixedFile opens a file that always exists. It returns nil if the mount is killed.
func (m *mount) openFixedFile(name string) *openFile {
	reply := m.callUntilAnswered(protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: name}, OpenFlags: unix.O_RDWR})
	if m.isKilled {
		return nil
	}
	if reply.Errno != 0 {
		panic(fmt.Sprintf("open %q on %s: %v", name, m.name, reply.Errno))
	}
	return &openFile{Reply: reply}
}

// roundInterval aligns the workers' bursts, so that their calls conflict.
const roundInterval = 5 * time.Second

// waitForRound returns false if the worker must finish.
func (m *mount) waitForRound() bool {
	m.sleep(roundInterval - m.getTime()%roundInterval + m.drawDuration(m.networkLatency))
	return !m.isStopping && !m.isKilled
}

func (m *mount) startWorkers() {
	if m.host == m.hosts[hostCount-1] {
		m.startTask(&m.workers, m.runParentStats)
		m.startTask(&m.workers, m.runWrittenFileReads)
		return
	}
	for index := range 2 * partitionCount {
		m.startTask(&m.workers, m.newTreeWorker(index).runWorkload)
	}
	m.startTask(&m.workers, m.runAppends)
	m.startTask(&m.workers, m.runLocks)
	m.startTask(&m.workers, m.runSeeks)
	m.startTask(&m.workers, m.runProgramOpens)
	m.startTask(&m.workers, m.runMkdirs)
	m.startTask(&m.workers, m.runExchanges)
	m.startTask(&m.workers, m.runWriters)
	if m.hasPageCaches {
		m.startTask(&m.workers, m.pages.runPageReads)
	}
}
