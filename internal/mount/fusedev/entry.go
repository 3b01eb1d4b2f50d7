package fusedev

import (
	"os"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
)

// The commands of FUSE over io_uring; see linux/fuse.h.
const (
	registerCommand = 1
	commitCommand   = 2 // submits a reply, and waits for the next request

	// maxKeptSize is how much of an idle entry's payload stays in memory.
	maxKeptSize = 64 << 10
)

// entryHeader is struct fuse_uring_req_header, and the argument of registerCommand.
type entryHeader struct {
	message     [128]byte // a fuse.InHeader, and then a fuse.OutHeader
	operation   [128]byte // the fixed part of the request
	_, commitID uint64
	payloadSize uint32
	_           [3]uint32

	vector [2]unix.Iovec
}

// entry is a buffer through which one request at a time passes, and then its reply.
type entry struct {
	queue   *queue
	memory  []byte // a page for header, then payload; it is resident only where it was used
	header  *entryHeader
	payload []byte

	request request // while a handler has it
	isLarge bool    // payload has been used beyond maxKeptSize
	// queue.mu guards these.
	state     entryState
	isAwaited bool // by the queue's sweep
}

// entryState is also what a completion brought.
type entryState uint8

const (
	receivedNothing entryState = iota // the kernel has the entry, or it has ended
	receivedKick
	receivedRequest
)

// newEntry maps an entry at address, or anywhere if that is zero.
func newEntry(q *queue, address uintptr) (*entry, error) {
	pageSize := os.Getpagesize()
	memory, err := mapEntryMemory(address)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // fails if there are none anyway
	e := &entry{queue: q, memory: memory, header: (*entryHeader)(unsafe.Pointer(&memory[0])), payload: memory[pageSize:]}
	e.header.vector = [2]unix.Iovec{{Base: &memory[0]}, {Base: &e.payload[0]}}
	e.header.vector[0].SetLen(int(unsafe.Offsetof(e.header.vector)))
	e.header.vector[1].SetLen(len(e.payload))
	return e, nil
}

func (e *entry) getInHeader() *fuse.InHeader { return (*fuse.InHeader)(unsafe.Pointer(e.header)) }

// prepareCommand returns the submission that gives e to the kernel.
func (e *entry) prepareCommand(command uint32) uring.Submission {
	q := e.queue
	q.setState(e, receivedNothing)
	return uring.Submission{
		Opcode: uring.OpCommand, FD: int32(q.rings.descriptor), Command: command,
		Address: uintptr(unsafe.Pointer(&e.header.vector)), Length: uint32(len(e.header.vector)),
		UserData: uint64(uintptr(unsafe.Pointer(e.header))),
		Payload:  [10]uint64{1: e.header.commitID, 2: uint64(q.processor.cpu)},
	}
}

// receive accounts for the completion of e's command.
func (e *entry) receive(result int32) entryState {
	q, header := e.queue, e.getInHeader()
	switch {
	case result < 0:
		q.removeEntry(e, unix.Errno(-result))
		return receivedNothing
	case header.Opcode == notifyReplyOpcode:
		q.setState(e, receivedKick)
		e.setEmptyReply(fuse.OK)
		if e.isLarge {
			e.isLarge = false
			_ = unix.Madvise(e.payload, unix.MADV_DONTNEED) // fails only for locked memory
		}
		return receivedKick
	}
	c := q.rings.connection
	e.request = request{message: e.header.message[:inHeaderSize], tracked: c.writebacks.add(header, e.header.operation[:])}
	if header.Opcode == releaseOpcode {
		c.receiveMu.RLock()
		c.countReleaseLocked(&e.request)
		c.receiveMu.RUnlock()
	}
	q.setState(e, receivedRequest)
	return receivedRequest
}

func (e *entry) setEmptyReply(status fuse.Status) {
	unique := e.getInHeader().Unique
	*(*fuse.OutHeader)(unsafe.Pointer(e.header)) = fuse.OutHeader{Length: outHeaderSize, Status: -int32(status), Unique: unique}
	e.header.payloadSize = 0
}

// handleRequest replaces the request with its reply. go-fuse has copied all that
// it needs of a request before it writes any output.
func (e *entry) handleRequest() {
	rings, header, inputSize := e.queue.rings, e.getInHeader(), e.header.payloadSize
	if header.Opcode == lookupOpcode && header.Pid == rings.probeThreadID.Load() && header.Pid != 0 {
		e.answerProbe()
		return
	}
	if header.Opcode == lockWaitOpcode {
		defer rings.connection.watchForInterrupt(*header)()
	}
	input := [][]byte{e.request.message, e.header.operation[:header.Length-inHeaderSize-inputSize], e.payload[:inputSize]}
	size := rings.connection.dispatchRequest(e.request, input, [][]byte{e.header.message[:outHeaderSize], e.payload})
	if size == 0 { // only requests on /dev/fuse have no reply
		e.setEmptyReply(fuse.EIO)
		return
	}
	e.header.payloadSize = uint32(size) - outHeaderSize
	e.isLarge = e.isLarge || max(inputSize, e.header.payloadSize) > maxKeptSize
}

func (e *entry) answerProbe() {
	e.setEmptyReply(fuse.OK)
	*(*fuse.EntryOut)(unsafe.Pointer(&e.payload[0])) = fuse.EntryOut{NodeId: probeID, Attr: fuse.Attr{Mode: unix.S_IFREG, Nlink: 1}}
	e.header.payloadSize = uint32(unsafe.Sizeof(fuse.EntryOut{}))
	e.queue.rings.isActive.Store(true)
}
