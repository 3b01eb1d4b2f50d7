package fusedev

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/cpu"
)

// lookupServer answers LOOKUP requests, which are four fifths of a job's. For each request, go-fuse allocates 1 KiB
// and a channel, and takes a mutex twice. A file system's Lookup gets no cancel channel from lookupServer.
type lookupServer struct {
	fileSystem fuse.RawFileSystem
	// running has the ID of a LOOKUP, or zero, at its caller's thread ID modulo the length.
	running [64]struct {
		id atomic.Uint64
		_  cpu.CacheLinePad
	}
}

// lookupOutput is the start of an output buffer, which has at least maxFixedReplySize bytes.
type lookupOutput struct {
	fuse.OutHeader
	entry   fuse.EntryOut
	request fuse.InHeader // a copy, since the reply may overwrite the message
}

// tryLookUp returns the size of the reply, or zero if go-fuse must handle message.
func (s *lookupServer) tryLookUp(message, output []byte) int {
	header := *(*fuse.InHeader)(unsafe.Pointer(&message[0]))
	running := &s.running[int(header.Pid)%len(s.running)].id
	if header.Unique == 0 || !running.CompareAndSwap(0, header.Unique) {
		return 0
	}
	defer running.Store(0)
	nameBytes, _, _ := bytes.Cut(message[inHeaderSize:], []byte{0})
	name, out := string(nameBytes), (*lookupOutput)(unsafe.Pointer(&output[:unsafe.Sizeof(lookupOutput{})][0]))
	*out = lookupOutput{OutHeader: fuse.OutHeader{Length: outHeaderSize, Unique: header.Unique}, request: header}
	if out.Status = -int32(s.fileSystem.Lookup(nil, &out.request, name, &out.entry)); out.Status == 0 {
		out.Length += uint32(unsafe.Sizeof(out.entry))
	}
	return int(out.Length)
}

// isRunning reports whether tryLookUp has the request with that ID.
func (s *lookupServer) isRunning(id uint64) bool {
	for index := range s.running {
		if s.running[index].id.Load() == id {
			return true
		}
	}
	return false
}
