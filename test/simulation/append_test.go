package simulation

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	appendFileName = "appends"
	tokenSize      = 4
)

func (m *mount) runAppends() {
	file := m.openFixedFile(appendFileName)
	if file == nil {
		return
	}
	defer m.releaseHolds(file.Reply)
	for m.waitForRound() {
		count := 2
		if m.drawPercent(4) {
			count = protocol.SlotCount + 16
		}
		m.appendTokens(file, count)
	}
}

// appendTokens makes count concurrent appends, each of its own index in appends.
// Unique tokens allow more calls in flight than a linearization search does.
func (m *mount) appendTokens(file *openFile, count int) {
	var group sync.WaitGroup
	for range count {
		m.startTask(&group, func() {
			token := binary.BigEndian.AppendUint32(nil, uint32(len(m.appends)))
			request := file.bindRequest(protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagAppend, Data: token})
			if reply := m.recordCall(&m.appends, request); reply.Errno == 0 {
				m.checkPages(reply.Offset)
			}
		})
	}
	m.runUnlocked(group.Wait)
}

// auditAppends compares the file with the replies.
func (m *mount) auditAppends(file *openFile) {
	content := m.call(file.bindRequest(protocol.Request{Op: protocol.OpRead, Length: protocol.MaxDataSize})).Data
	offsets := map[uint32]uint64{}
	var latestStart time.Duration
	for index, token := range slices.Collect(slices.Chunk(content, tokenSize)) {
		number := binary.BigEndian.Uint32(token)
		if _, exists := offsets[number]; exists {
			m.reportViolation("duplicate effect: append %d is in the file twice", number)
		} else if m.appends[number].end < latestStart {
			m.reportViolation("late effect: append %d returned at %v, and follows one that started at %v", number, m.appends[number].end, latestStart)
		}
		offsets[number], latestStart = uint64(index*tokenSize), max(latestStart, m.appends[number].start)
	}
	for number, record := range m.appends {
		switch offset, isApplied := offsets[uint32(number)]; {
		case isOutcomeUnknown(record.reply) && isApplied:
			m.counts["unknown appends that were applied"]++
		case isOutcomeUnknown(record.reply):
		case record.reply.Errno != 0 || !isApplied || offset != record.reply.Offset:
			m.reportViolation("wrong reply: append %d returned errno %d and offset %d; applied: %t, at offset %d",
				number, record.reply.Errno, record.reply.Offset, isApplied, offset)
		}
	}
}
