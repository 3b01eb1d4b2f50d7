package fusedev

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// lookupFileSystem answers each LOOKUP with lookUp.
type lookupFileSystem struct {
	fuse.RawFileSystem
	lookUp func(header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status
}

func (fs lookupFileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return fs.lookUp(header, name, out)
}

func encodeMessage(t *testing.T, header any, payload string) []byte {
	message, err := binary.Append(nil, binary.NativeEndian, header)
	require.NoError(t, err)
	return append(message, payload...)
}

func encodeLookup(t *testing.T, id uint64, payload string) []byte {
	return encodeMessage(t, fuse.InHeader{Opcode: lookupOpcode, Unique: id, NodeId: RootID, Caller: fuse.Caller{Pid: 7}}, payload)
}

// exchangeMessage uses one buffer for the message and its reply, as a worker does.
func exchangeMessage(handle func(input, output [][]byte) (int, fuse.Status), message []byte) []byte {
	shared := bytes.Repeat([]byte{0xff}, maxFixedReplySize)
	size, _ := handle([][]byte{shared[:copy(shared, message)]}, [][]byte{shared})
	return shared[:size]
}

func TestLookupReplyEqualsThatOfGoFuse(t *testing.T) {
	fs := lookupFileSystem{fuse.NewDefaultRawFileSystem(), func(header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
		out.NodeId = 9
		out.Generation, out.Size, out.Uid = header.NodeId, uint64(len(name)), header.Pid
		if name == "missing" {
			return fuse.ENOENT
		}
		return fuse.OK
	}}
	shards := newServerShards(fs, new(fuse.MountOptions))
	for _, payload := range []string{"file\x00", "missing\x00", "torn\x00name\x00", "unterminated", strings.Repeat("x", 255) + "\x00"} {
		message := encodeLookup(t, 2, payload)
		assert.Equal(t, exchangeMessage(shards.servers[0].HandleRequest, message), exchangeMessage(shards.HandleRequest, message), payload)
	}
}

func TestInterruptOfRunningLookupHasNoReply(t *testing.T) {
	var shards *serverShards
	interrupt := func(id uint64) []byte {
		return exchangeMessage(shards.HandleRequest, encodeMessage(t, fuse.InterruptIn{InHeader: fuse.InHeader{Opcode: interruptOpcode, Unique: id + 1}, Unique: id}, ""))
	}
	shards = newServerShards(lookupFileSystem{fuse.NewDefaultRawFileSystem(), func(header *fuse.InHeader, name string, _ *fuse.EntryOut) fuse.Status {
		if name == "first" { // the second has the same index in lookupServer.running
			assert.NotEmpty(t, exchangeMessage(shards.HandleRequest, encodeLookup(t, 4, "second\x00")))
		}
		assert.Empty(t, interrupt(header.Unique), name)
		return fuse.OK
	}}, new(fuse.MountOptions))
	require.NotEmpty(t, exchangeMessage(shards.HandleRequest, encodeLookup(t, 2, "first\x00")))
	assert.NotEmpty(t, interrupt(2), "the kernel must repeat an INTERRUPT that precedes its request's handler")
}
