package simulation

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// reapLimit is the time in which a file without names and holds must be freed.
const reapLimit = 2 * time.Second

// issuedNode is a file that some reply named, whether or not it was delivered.
type issuedNode struct {
	host *host
	node protocol.Node
}

// auditVolume runs after the last fault and worker. It keeps every connection,
// because a new one would repair a leaked hold.
func (s *simulation) auditVolume() {
	s.isMild = true // no call may fail any more
	for _, h := range s.hosts {
		h.mount.auditSlots()
	}
	m := s.hosts[0].mount
	m.auditLock()
	m.auditTree()
	m.auditMkdirs()
	m.auditExchanges()
	for _, f := range s.writtenFiles {
		m.auditWrittenFile(f)
	}
	file := m.openFixedFile(appendFileName)
	m.auditAppends(file)
	m.releaseHolds(file.Reply)
	for _, name := range []string{lockFileName, appendFileName, programFileName} {
		m.call(protocol.Request{Op: protocol.OpUnlink, Target: protocol.Location{Path: name}})
	}

	s.lossPercent = 0
	s.sleep(reapLimit)
	for index, issued := range s.nodes {
		s.counts["freed files"]++
		if reply := issued.host.mount.call(protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: issued.node}}); reply.Errno != unix.ESTALE {
			s.reportViolation("leaked orphan: file %d has no name or hold, and its lookup gave errno %d", index, reply.Errno)
		}
	}
}

// auditSlots checks that the mount can still have a call in flight in every slot.
func (m *mount) auditSlots() {
	file := m.openFixedFile(appendFileName)
	defer m.releaseHolds(file.Reply)
	clear(m.usedSlots[:])
	m.extendStall(&m.host.stalledUntil[toServer], time.Second)
	m.appendTokens(file, protocol.SlotCount)
	if slot := slices.Index(m.usedSlots[:], false); slot >= 0 {
		m.reportViolation("leaked slot: %s no longer uses slot %d", m.name, slot)
	}
}
