package volume

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

type silentPeer struct{}

func (silentPeer) SendRecall(*protocol.Recall) {}
func (silentPeer) Disconnect()                 {}

// testVolume makes calls as user 1000, without a server or a network.
type testVolume struct {
	*Volume
	t           testing.TB
	clientCount atomic.Uint64
}

func openTestVolume(t testing.TB) *testVolume {
	directory := t.TempDir()
	options := Options{
		ExportDirectory: filepath.Join(directory, "export"), StateDirectory: filepath.Join(directory, "state"),
		AllowUnsafeFileSystem: true, Lease: time.Hour, Logger: slog.New(slog.DiscardHandler),
	}
	require.NoError(t, os.Mkdir(options.ExportDirectory, 0o755))
	require.NoError(t, os.Chown(options.ExportDirectory, 1000, 1000))
	require.NoError(t, Initialize(options))
	v, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, v.Close()) })
	return &testVolume{Volume: v, t: t}
}

// connect returns a function that makes one call at a time in a new session.
func (v *testVolume) connect() func(protocol.Request) *protocol.Reply {
	hello := &protocol.Hello{MountName: fmt.Sprint(v.clientCount.Add(1)), Attempt: 1}
	connection, err := v.Connect("host", hello, silentPeer{})
	require.NoError(v.t, err)
	var user User
	user.Granted = protocol.Credentials{UID: 1000, GID: 1000}
	resolveUser := func(*protocol.Request) (User, error) { return user, nil }
	var sequence uint64
	return func(request protocol.Request) *protocol.Reply {
		call := &Call{Connection: connection, Request: &request, ResolveUser: resolveUser, BeforeClientWait: func() {}}
		if !request.Op.IsMutation() {
			v.Read(call)
			return &call.Reply
		}
		sequence++
		request.Sequence, request.Deadline, request.Caller = sequence, math.MaxInt64, user.Granted
		require.NoError(v.t, v.Mutate(call))
		return &call.Reply
	}
}

func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runParallel reports CPU time for each call too, which other load disturbs less.
func runParallel(b *testing.B, body func(*testing.PB)) {
	b.ReportAllocs()
	b.ResetTimer()
	start := readCPUTime()
	b.RunParallel(body)
	b.ReportMetric(float64(readCPUTime()-start)/float64(b.N), "cpu-ns/op")
}

func BenchmarkDepth8(b *testing.B) {
	v := openTestVolume(b)
	paths := make([]string, 4096)
	for index := range paths {
		paths[index] = fmt.Sprintf("show/shot%d/layer%d/cache/v%d/frames/left/file%d", index%4, index%16, index%256, index)
		path := filepath.Join(v.options.ExportDirectory, paths[index])
		require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(b, os.WriteFile(path, nil, 0o644))
	}
	for _, test := range []struct {
		name, suffix string
		op           protocol.Op
		expected     unix.Errno
	}{{"stat", "", protocol.OpLookup, 0}, {"open", "", protocol.OpOpen, 0}, {"missing", ".h", protocol.OpOpen, unix.ENOENT}} {
		b.Run(test.name, func(b *testing.B) {
			runParallel(b, func(iterations *testing.PB) {
				call, popularity := v.connect(), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, uint64(len(paths)-1))
				for iterations.Next() {
					reply := call(protocol.Request{Op: test.op, Target: protocol.Location{Path: paths[popularity.Uint64()] + test.suffix}})
					if reply.Errno != test.expected || len(reply.Entries) < 7 {
						b.Errorf("errno %v with %d entries", reply.Errno, len(reply.Entries))
					}
				}
			})
		})
	}
}

func BenchmarkCreateAndRename(b *testing.B) {
	v := openTestVolume(b)
	b.SetParallelism(8)
	runParallel(b, func(iterations *testing.PB) {
		call := v.connect()
		reply := call(protocol.Request{Op: protocol.OpMakeNode, Mode: unix.S_IFDIR | 0o755, Target: protocol.Location{Path: fmt.Sprint(rand.Uint64())}})
		temporary := protocol.Location{Base: reply.GetLastEntry().Node, Path: "temporary"}
		for index := 0; iterations.Next(); index++ {
			request := protocol.Request{Op: protocol.OpCreate, OpenFlags: unix.O_CREAT | unix.O_EXCL, Mode: 0o644, Target: temporary}
			if index%2 == 1 {
				request = protocol.Request{Op: protocol.OpRename, Target: temporary, Destination: &protocol.Location{Base: temporary.Base, Path: fmt.Sprint(index)}}
			}
			if err := call(request).GetError(); err != nil {
				b.Error(err)
			}
		}
	})
}
