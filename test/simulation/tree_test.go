package simulation

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/history"
)

const (
	partitionCount = 2
	// The history model counts in blocks. Here, one byte stands for a block.
	modelBlockSize      = 1500
	modelReadBlockCount = 64
)

var (
	treeNames = []history.Path{history.NameXA, history.NameXB, history.NameYA, history.NameYB}
	// Repetition is weight.
	pathCalls = []history.Call{
		history.Open, history.Open, history.Open, history.Open, history.Stat, history.Stat,
		history.Link, history.Rename, history.Rename, history.Unlink, history.Unlink,
	}
	descriptorCalls = []history.Call{
		history.Read, history.Read, history.Append, history.Append, history.Write, history.Truncate, history.Stat, history.Close,
	}
	openFlags = []int{0, unix.O_CREAT, unix.O_CREAT | unix.O_TRUNC, unix.O_CREAT | unix.O_EXCL}
)

// treeWorker is a process that makes the system calls of package history, whose
// checker then searches for a linearization. That covers lost, doubled, late
// and half-applied calls, and stale reads.
type treeWorker struct {
	*mount
	workerName, partition string
	file                  *openFile
	writer                *client.Writer // of file; nil if its writes are not deferrable
}

func (m *mount) newTreeWorker(index int) *treeWorker {
	return &treeWorker{mount: m, workerName: fmt.Sprintf("%s/%d", m.name, index), partition: fmt.Sprint("partition", index%partitionCount)}
}

func (m *mount) createPartitions() {
	for index := range partitionCount {
		for _, path := range []history.Path{history.DirectoryX, history.DirectoryY} {
			m.newTreeWorker(index).execute(history.Record{Call: history.Mkdir, Path: path, Mode: 0o755})
		}
	}
}

func (w *treeWorker) runWorkload() {
	for w.waitForRound() {
		for range w.random.IntN(8) {
			if w.isKilled {
				return
			}
			// Polling with a read keeps the number of unknown outcomes, and so the search, small.
			if w.execute(w.generateCall()).IsOutcomeUnknown() {
				w.callUntilAnswered(protocol.Request{Op: protocol.OpLookup})
			}
		}
	}
	w.closeFile()
}

func (w *treeWorker) generateCall() history.Record {
	s, index := w.simulation, w.random.IntN(len(treeNames))
	r := history.Record{Call: choose(s, pathCalls...), Path: treeNames[index]}
	if w.file != nil && (r.Call == history.Open || w.drawPercent(40)) {
		r = history.Record{Call: choose(s, descriptorCalls...)}
	}
	switch r.Call {
	case history.Open:
		r.Flags, r.Mode = unix.O_RDWR|choose(s, openFlags...), 0o644
	case history.Rename:
		r.Flags = choose(s, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_EXCHANGE)
		fallthrough
	case history.Link:
		r.Target = treeNames[(index+1+w.random.IntN(len(treeNames)-1))%len(treeNames)]
	case history.Write, history.Truncate:
		r.Offset = w.random.IntN(4)
	}
	if r.Call == history.Write || r.Call == history.Append {
		r.Data = strings.Repeat(string(rune('a'+w.random.IntN(26))), 1+w.random.IntN(3))
	}
	return r
}

func (w *treeWorker) getLocation(path history.Path) protocol.Location {
	return protocol.Location{Path: w.partition + "." + path.String()}
}

func (w *treeWorker) makeRequest(r *history.Record) protocol.Request {
	request := protocol.Request{Target: w.getLocation(r.Path), Mode: r.Mode, Offset: uint64(r.Offset), Data: []byte(r.Data)}
	switch r.Call {
	case history.Open:
		if request.Op, request.OpenFlags = protocol.OpOpen, uint32(r.Flags); r.Flags&unix.O_CREAT != 0 {
			request.Op = protocol.OpCreate
		}
	case history.Read:
		request.Op, request.Length = protocol.OpRead, modelReadBlockCount
	case history.Write:
		request.Op = protocol.OpWrite
	case history.Append:
		request.Op, request.Flags = protocol.OpWrite, protocol.FlagAppend
	case history.Truncate:
		request.Op, request.Change = protocol.OpSetAttributes, &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: uint64(r.Offset)}
	case history.Stat:
		request.Op = protocol.OpLookup
	case history.Mkdir:
		request.Op, request.Mode = protocol.OpMakeNode, unix.S_IFDIR|r.Mode
	case history.Link:
		request.Op, request.Destination = protocol.OpLink, new(w.getLocation(r.Target))
	case history.Rename:
		request.Op, request.Destination, request.Mode = protocol.OpRename, new(w.getLocation(r.Target)), uint32(r.Flags)
	case history.Unlink:
		request.Op = protocol.OpUnlink
	}
	if r.Path == history.Descriptor {
		return w.file.bindRequest(request)
	}
	return request
}

// execute makes the call that r describes, and adds it to the history.
func (w *treeWorker) execute(r history.Record) *history.Record {
	r.Worker, r.Partition, r.Start = w.workerName, w.partition, int64(w.getTime())
	w.records = append(w.records, &r)
	if r.Call == history.Close {
		if node := w.file.GetLastEntry().Node; w.writer != nil {
			w.checkCall(protocol.OpSync, true, func() (*protocol.Reply, error) { return nil, w.writer.Flush(node, 0, 0) })
		}
		w.releaseHolds(w.file.Reply)
		w.file, w.writer, r.End = nil, nil, int64(w.getTime())
		return &r
	}
	if r.Path == history.Descriptor && w.writer == nil {
		r.Flags = unix.O_SYNC // no change is deferred, so a later failure excuses no loss
	}
	start := w.getTime()
	reply := w.send(w.makeRequest(&r))
	r.End, r.Errno = int64(w.getEffectLimit(start)), reply.Errno
	w.logEvent("%v", &r)
	if r.Errno == 0 && r.Call == history.Open {
		w.file = &openFile{reply, start}
		if w.isMild { // otherwise writes may be forfeited, which the model does not allow
			w.writer = w.client.NewWriter()
		}
		return &r
	}
	w.releaseHolds(reply)
	switch {
	case r.Errno == unix.ESTALE && r.Path == history.Descriptor:
		if w.isEntitled(w.file.openedAt) {
			w.reportViolation("early reap: the file that %s opened at %v was freed", w.workerName, w.file.openedAt)
		}
		r.Errno = unix.EIO // the model has no leases
		w.closeFile()
	case r.Errno != 0:
	case r.Call == history.Read:
		r.Data = strings.ReplaceAll(string(reply.Data), "\x00", ".")
	case r.Call == history.Stat:
		entry := reply.GetLastEntry()
		r.Attributes = history.Attributes{
			Inode: entry.Node.ID.Inode, Mode: entry.Attributes.Mode,
			Links: uint64(entry.Attributes.LinkCount), Size: int64(entry.Attributes.Size) * modelBlockSize,
		}
		if entry.Attributes.LinkCount == 0 {
			w.counts["stats of open orphans"]++
		}
	}
	return &r
}

// send makes a call. As the kernel does, it lets one write to a file run at a time.
func (w *treeWorker) send(request protocol.Request) *protocol.Reply {
	if request.Op != protocol.OpWrite || w.writer == nil {
		return w.call(request)
	}
	lock := keylock.Request{Key: keylock.Key{Inode: request.Target.Base.ID.Inode}, Mode: keylock.Exclusive}
	w.runUnlocked(func() { w.inodeLocks.Lock(lock) })
	defer w.inodeLocks.Unlock(lock)
	request.Flags |= protocol.FlagDeferrable
	return w.checkCall(request.Op, true, func() (*protocol.Reply, error) { return w.writer.Write(&request) })
}

func (w *treeWorker) closeFile() {
	if w.file != nil && !w.isKilled {
		w.execute(history.Record{Call: history.Close})
	}
}

// auditTree reads and then removes every file.
func (m *mount) auditTree() {
	for index := range partitionCount {
		w := m.newTreeWorker(index)
		for _, path := range treeNames {
			if w.execute(history.Record{Call: history.Open, Path: path, Flags: unix.O_RDWR}).Errno == 0 {
				w.execute(history.Record{Call: history.Read})
				w.closeFile()
				w.execute(history.Record{Call: history.Unlink, Path: path})
			}
		}
	}
}
