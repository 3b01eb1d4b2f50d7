package security

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"reflect"
	"runtime/metrics"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

func addHeader(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
}

func encodeFrame(message codec.Message) []byte { return addHeader(codec.Append(nil, message)) }

func listMalformedFrames() map[string][]byte {
	ping := codec.Append(nil, &protocol.Request{Tag: 1, Op: protocol.OpPing})
	return map[string][]byte{
		"one byte too large": binary.BigEndian.AppendUint32(nil, protocol.MaxFrameSize+1),
		"4 GiB":              {0xff, 0xff, 0xff, 0xff},
		"HTTP":               []byte("GET / HTTP/1.1\r\n\r\n"),
		"empty":              addHeader(nil),
		"truncated":          addHeader(ping[:len(ping)-1]),
		"trailing byte":      addHeader(append(bytes.Clone(ping), 0)),
		"endless integer":    addHeader(bytes.Repeat([]byte{0xff}, protocol.MaxFrameSize)),
		"tag 0":              encodeFrame(&protocol.Request{Op: protocol.OpPing}),
		"long path":          encodeFrame(&protocol.Request{Tag: 1, Op: protocol.OpLookup, Target: protocol.Location{Path: strings.Repeat("a", protocol.MaxPathSize+1)}}),
		"long name":          encodeFrame(&protocol.Request{Tag: 1, Op: protocol.OpGetXattr, Name: strings.Repeat("a", protocol.MaxNameSize+1)}),
		"long data":          encodeFrame(&protocol.Request{Tag: 1, Op: protocol.OpWrite, Data: make([]byte, protocol.MaxDataSize+1)}),
		"many groups":        encodeFrame(&protocol.Request{Tag: 1, Op: protocol.OpLookup, Caller: protocol.Credentials{Groups: make([]uint32, protocol.MaxGroupCount+1)}}),
		"many holds":         encodeFrame(&protocol.Request{Tag: 1, Op: protocol.OpRelease, Holds: make([]protocol.Hold, protocol.MaxHoldsPerCall+1)}),
	}
}

func TestMalformedFrameEndsOnlyItsConnection(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	createFile(t, cluster.GetExportPath(0)+"/file", "content", 0o644, ann)
	// The bystander is on the same host, and never reconnects.
	bystander := startSession(t, cluster, "host")
	read := buildRead(bystander.openFile(ann, "file", 0))
	for _, stalled := range []*peer{dialServer(t, cluster, "host", 0), startSession(t, cluster, "host")} {
		_, err := stalled.socket.Write([]byte{0, 1, 0, 0, 1}) // the start of a frame that never ends
		require.NoError(t, err)
	}
	for name, frame := range listMalformedFrames() {
		t.Run(name, func(t *testing.T) {
			established := startSession(t, cluster, "host")
			_, _ = established.socket.Write(frame) // The server may close first.
			established.requireClosed()

			fresh := dialServer(t, cluster, "host", 0)
			_, _ = fresh.socket.Write(frame)
			if fresh.stream.Read(&fresh.welcome) == nil {
				require.NotEmpty(t, fresh.welcome.Refusal)
			}
			fresh.requireClosed()
			established.resumeSession(cluster, "host")
		})
		require.Equal(t, "content", string(bystander.requireSuccess(read).Data), "after %s", name)
	}
	require.Contains(t, cluster.ReadLog("server0"), "frame size 4294967295 exceeds the limit")
}

// replayedConn is a connection whose peer has sent a fixed input.
type replayedConn struct {
	net.Conn
	input io.Reader
}

func (c replayedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// FuzzFrames requires that decoding never panics or allocates without bound, and
// that whatever it accepts survives another round of encoding.
func FuzzFrames(f *testing.F) {
	const maxAllocatedBytes = 8 * protocol.MaxFrameSize
	caller := protocol.Credentials{UID: 1, GID: 2, Groups: []uint32{3, 1 << 31}}
	messages := []codec.Message{
		&protocol.Request{
			Tag: 1, Op: protocol.OpRename, Caller: caller, Target: protocol.Location{Path: "a/b"}, Destination: &protocol.Location{Path: "c"},
			Handle: &protocol.Handle{Opener: caller}, Change: &protocol.AttributeChange{}, Lock: &protocol.Lock{}, Holds: make([]protocol.Hold, 2), Data: []byte("data"),
		},
		&protocol.Reply{
			Entries: make([]protocol.Entry, 2), Handle: &protocol.Handle{}, Usage: &protocol.Usage{}, Lock: &protocol.Lock{},
			Recall: &protocol.Recall{Files: make([]protocol.FileID, 2)}, Listing: []protocol.DirectoryEntry{{Name: "a"}},
		},
		new(newHello(0)),
		&protocol.Welcome{Refusal: "cause"},
	}
	for index, message := range messages {
		f.Add(uint8(index), encodeFrame(message))
	}
	for _, frame := range listMalformedFrames() {
		f.Add(uint8(0), frame[:min(len(frame), 1000)])
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		newMessage := func() codec.Message {
			return reflect.New(reflect.TypeOf(messages[int(index)%len(messages)]).Elem()).Interface().(codec.Message)
		}
		decoded, again := newMessage(), newMessage()
		before := getAllocatedBytes()
		err := rpc.NewConn(replayedConn{input: bytes.NewReader(input)}).Read(decoded)
		require.Less(t, getAllocatedBytes()-before, uint64(maxAllocatedBytes))
		if err == nil {
			require.NoError(t, codec.Decode(codec.Append(nil, decoded), again))
			require.Equal(t, decoded, again)
		}
	})
}
