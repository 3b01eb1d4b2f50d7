package fusedev

import (
	"bytes"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// serverShards spreads requests over several servers, since each takes one mutex twice for every request.
type serverShards struct {
	servers [32]*fuse.ProtocolServer
	lookups lookupServer
}

func newServerShards(fileSystem fuse.RawFileSystem, options *fuse.MountOptions) *serverShards {
	shards := &serverShards{lookups: lookupServer{fileSystem: fileSystem}}
	for index := range shards.servers {
		shards.servers[index] = fuse.NewProtocolServer(fileSystem, options)
	}
	return shards
}

// HandleRequest gives INIT to every server, and an INTERRUPT to that of the request which it names.
func (s *serverShards) HandleRequest(input, output [][]byte) (int, fuse.Status) {
	start := unsafe.Pointer(&input[0][0])
	id := (*fuse.InHeader)(start).Unique
	switch (*fuse.InHeader)(start).Opcode {
	case lookupOpcode:
		if size := s.lookups.tryLookUp(input[0], output[0]); size > 0 {
			return size, fuse.OK
		}
	case interruptOpcode:
		// go-fuse would answer EAGAIN, after which the kernel repeats the INTERRUPT at once.
		if id = (*fuse.InterruptIn)(start).Unique; s.lookups.isRunning(id) {
			return 0, fuse.OK
		}
	case initOpcode:
		for _, server := range s.servers {
			server.HandleRequest([][]byte{bytes.Clone(input[0])}, [][]byte{make([]byte, maxFixedReplySize)})
		}
	}
	return s.servers[id/2%uint64(len(s.servers))].HandleRequest(input, output) // the kernel's IDs are even
}
