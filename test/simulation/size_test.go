package simulation

import "nelmark.example/nelfs/internal/wire/protocol"

// There is no kernel here. A mount answers lseek, sendfile, copy_file_range and page
// faults from the server's size and from reads into the page cache, so those are checked.

// readSize returns false if the call fails.
func (m *mount) readSize(file *openFile) (size uint64, ok bool) {
	reply := m.call(file.bindRequest(protocol.Request{Op: protocol.OpLookup}))
	if reply.Errno != 0 {
		return 0, false
	}
	return reply.GetLastEntry().Attributes.Size, true
}

// checkSize requires that a size of the append file covers minimum, which was appendedSize before the call.
func (m *mount) checkSize(size, minimum uint64) {
	m.counts["checked sizes"]++
	if size < minimum {
		m.reportViolation("stale read: %s saw %d bytes after an append up to %d had returned", m.name, size, minimum)
	}
}

// runSeeks seeks to the end of the append file while others append.
func (m *mount) runSeeks() {
	file := m.openFixedFile(appendFileName)
	if file == nil {
		return
	}
	defer m.releaseHolds(file.Reply)
	for m.waitForRound() {
		m.sleep(m.drawDuration(choose(m.simulation, 4*m.networkLatency, roundInterval)))
		minimum := m.appendedSize
		size, ok := m.readSize(file)
		if ok {
			m.checkSize(size, minimum)
		}
	}
}

// appendUnderLock requires that an append lands at the size that was read after the grant.
func (m *mount) appendUnderLock(file *openFile, grant *lockGrant, session uint64) {
	size, ok := m.readSize(file)
	if !ok {
		return
	}
	reply := m.call(file.bindRequest(protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagAppend, Data: []byte("x"), LockSession: session}))
	if reply.Errno == 0 && m.isEntitled(grant.requestedAt) {
		m.counts["appends under the lock"]++
		if reply.Offset != size {
			m.reportViolation("wrong offset: %s saw size %d under the lock, and appended at %d", m.name, size, reply.Offset)
		}
	}
}
