package fusedev

import (
	"bytes"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// serverShards spreads requests over several servers, since each takes one mutex twice for every request.
type serverShards [32]*fuse.ProtocolServer

func newServerShards(fileSystem fuse.RawFileSystem, options *fuse.MountOptions) *serverShards {
	shards := new(serverShards)
	for index := range shards {
		shards[index] = fuse.NewProtocolServer(fileSystem, options)
	}
	return shards
}

// HandleRequest gives INIT to every server, and an INTERRUPT to that of the request which it names.
func (s *serverShards) HandleRequest(input, output [][]byte) (int, fuse.Status) {
	start := unsafe.Pointer(&input[0][0])
	id := (*fuse.InHeader)(start).Unique
	switch (*fuse.InHeader)(start).Opcode {
	case interruptOpcode:
		id = (*fuse.InterruptIn)(start).Unique
	case initOpcode:
		for _, server := range s {
			server.HandleRequest([][]byte{bytes.Clone(input[0])}, [][]byte{make([]byte, maxFixedReplySize)})
		}
	}
	return s[id/2%uint64(len(s))].HandleRequest(input, output) // the kernel's IDs are even
}
