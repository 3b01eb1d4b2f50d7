package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// writtenFile is a file that one client.Writer extends, one token at a time.
// The server may acknowledge those writes before they are durable. It may lose
// a suffix of them, but only if no other client has seen it and the Writer fails.
type writtenFile struct {
	name        string
	mount       *mount
	writes      []*callRecord
	content     []byte        // the tokens of writes
	sizes       []int         // of content before each write
	syncedCount int           // writes before the latest successful Sync or Flush
	reads       []*callRecord // by other mounts
}

// largeTokenSize takes the server's path for payloads that stay out of the log.
const largeTokenSize = 256 << 10

// addToken returns the data of the next write, and its offset.
func (f *writtenFile) addToken() (token []byte, offset uint64) {
	token, size := fmt.Appendf(nil, "%0*d", tokenSize, len(f.sizes)), len(f.content)
	if size < 2*largeTokenSize && f.mount.drawPercent(f.mount.largeWritePercent) {
		f.mount.counts["large writes"]++
		token = bytes.Repeat(token, largeTokenSize/tokenSize)
	}
	f.content, f.sizes = append(f.content, token...), append(f.sizes, size)
	return token, uint64(size)
}

func (m *mount) runWriters() {
	for m.waitForRound() {
		// Between rounds, no other call flushes the log.
		m.sleep(m.drawDuration(choose(m.simulation, time.Millisecond, roundInterval/2)))
		f := &writtenFile{name: fmt.Sprint("written", m.counts["written files"]), mount: m}
		m.counts["written files"]++
		start := m.getTime()
		reply := m.call(protocol.Request{
			Op: protocol.OpCreate, Target: protocol.Location{Path: f.name}, OpenFlags: unix.O_RDWR | unix.O_CREAT | unix.O_EXCL, Mode: 0o644,
			Flags: choose(m.simulation, 0, protocol.FlagDeferrable, protocol.FlagDeferrable),
		})
		m.writtenFiles = append(m.writtenFiles, f)
		if reply.Errno == 0 {
			m.writeTokens(f, &openFile{reply, start})
		}
		m.releaseHolds(reply)
	}
}

func (m *mount) writeTokens(f *writtenFile, file *openFile) {
	writer, node := m.client.NewWriter(), file.GetLastEntry().Node
	makeDurable := func(method func(protocol.Node, uint32, uint32) error) bool {
		reply := m.checkCall(protocol.OpSync, true, func() (*protocol.Reply, error) { return &protocol.Reply{}, method(node, 0, 0) })
		if reply.Errno == 0 {
			f.syncedCount = len(f.writes)
		}
		return reply.Errno == 0
	}
	for range 1 + m.random.IntN(8) {
		token, offset := f.addToken()
		request := file.bindRequest(protocol.Request{
			Op: protocol.OpWrite, Offset: offset, Data: token,
			Flags: protocol.FlagDeferrable | choose(m.simulation, 0, protocol.FlagAppend),
		})
		reply := m.recordReply(&f.writes, func() *protocol.Reply {
			return m.checkCall(request.Op, true, func() (*protocol.Reply, error) { return writer.Write(&request) })
		})
		if reply.Errno != 0 || m.drawPercent(10) && !makeDurable(writer.Sync) {
			return
		}
		if m.drawPercent(15) { // long enough for a restart with no call in flight
			m.sleep(m.drawDuration(choose(m.simulation, 20*time.Millisecond, roundInterval)))
		}
	}
	makeDurable(writer.Flush)
}

// readWrittenFile returns the reply to a read of the whole file, or to its failed open.
func (m *mount) readWrittenFile(f *writtenFile) *protocol.Reply {
	opened := m.call(protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: f.name}})
	defer m.releaseHolds(opened)
	if opened.Errno != 0 {
		return opened
	}
	return m.call((&openFile{Reply: opened}).bindRequest(protocol.Request{Op: protocol.OpRead, Length: protocol.MaxDataSize}))
}

func (m *mount) runWrittenFileReads() {
	for ; !m.isStopping && !m.isKilled; m.sleep(m.drawDuration(time.Second)) {
		if count := len(m.writtenFiles); count > 0 {
			f := m.writtenFiles[count-1-m.random.IntN(min(count, hostCount))]
			m.startTask(&m.workers, func() { m.recordReply(&f.reads, func() *protocol.Reply { return m.readWrittenFile(f) }) })
		}
	}
}

// countTokens checks that data is a sequence of whole writes from the first on.
func (m *mount) countTokens(f *writtenFile, data []byte) int {
	count, isBoundary := slices.BinarySearch(f.sizes, len(data))
	if !bytes.HasPrefix(f.content, data) || !isBoundary && len(data) != len(f.content) {
		m.reportViolation("damaged file: %s of %s has %d bytes, %.40q, after writes at %v", f.name, f.mount.name, len(data), data, f.sizes)
	}
	return count
}

func (m *mount) auditWrittenFile(f *writtenFile) {
	finalCount := m.countTokens(f, m.readWrittenFile(f).Data)
	m.call(protocol.Request{Op: protocol.OpUnlink, Target: protocol.Location{Path: f.name}})
	if finalCount < f.syncedCount {
		m.reportViolation("lost write: %s of %s has %d of %d synced writes", f.name, f.mount.name, finalCount, f.syncedCount)
	}
	if finalCount < len(f.writes) && f.writes[finalCount].reply.Errno == 0 {
		m.counts["files with forfeited writes"]++
	}
	for _, read := range f.reads {
		if read.reply.Errno != 0 {
			continue
		}
		switch count := m.countTokens(f, read.reply.Data); {
		case count > finalCount:
			m.reportViolation("lost write: a read at %v saw %d writes in %s, and %d remain", read.start, count, f.name, finalCount)
		case count < finalCount && f.writes[count].end < read.start:
			m.reportViolation("stale read: a read at %v missed write %d to %s, which returned at %v", read.start, count, f.name, f.writes[count].end)
		}
	}
}
