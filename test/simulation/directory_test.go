package simulation

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A parent's link count reveals a mkdir to calls that never lock its name, and
// so exposes a late effect that no call on the name could see.
const parentName = "parent"

func getSubdirectory(index int) protocol.Location {
	return protocol.Location{Path: fmt.Sprintf("%s/%d", parentName, index)}
}

func (m *mount) runMkdirs() {
	for m.waitForRound() {
		for count := 0; count < 3 && !m.isKilled; count++ {
			m.recordCall(&m.mkdirs, protocol.Request{Op: protocol.OpMakeNode, Mode: unix.S_IFDIR | 0o755, Target: getSubdirectory(len(m.mkdirs))})
		}
	}
}

// runParentStats runs on a mount that never mutates, so a hung disk does not make its calls fail at once.
func (m *mount) runParentStats() {
	for ; !m.isStopping && !m.isKilled; m.sleep(m.drawDuration(2 * time.Second)) {
		path := choose(m.simulation, parentName, parentName+"/absent") // the first entry is the parent either way
		m.recordCall(&m.parentStats, protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: path}})
	}
}

func (m *mount) auditMkdirs() {
	var applied []*callRecord
	for index, mkdir := range m.mkdirs {
		exists := m.call(protocol.Request{Op: protocol.OpLookup, Target: getSubdirectory(index)}).Errno == 0
		if exists {
			applied = append(applied, mkdir)
		}
		if !isOutcomeUnknown(mkdir.reply) && (mkdir.reply.Errno != 0 || !exists) {
			m.reportViolation("wrong reply: mkdir %d returned errno %d; exists: %t", index, mkdir.reply.Errno, exists)
		}
	}
	for _, stat := range m.parentStats {
		if isOutcomeUnknown(stat.reply) {
			continue
		}
		returnedCount := uint32(0)
		for _, mkdir := range applied {
			if mkdir.end < stat.start {
				returnedCount++
			}
		}
		if seenCount := stat.reply.Entries[0].Attributes.LinkCount - 2; seenCount < returnedCount {
			m.reportViolation("late effect: a stat at %v saw %d of the %d subdirectories whose mkdir had returned", stat.start, seenCount, returnedCount)
		}
	}
}
