package volume

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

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

func createDeepFiles(b *testing.B, v *testVolume) []string {
	paths := make([]string, 4096)
	for index := range paths {
		paths[index] = fmt.Sprintf("show/shot%d/layer%d/cache/v%d/frames/left/file%d", index%4, index%16, index%256, index)
		path := filepath.Join(v.options.ExportDirectory, paths[index])
		require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(b, os.WriteFile(path, nil, 0o644))
	}
	return paths
}

// BenchmarkOneSession makes the calls of one workstation's secondary connections. Vary their number with -cpu.
func BenchmarkOneSession(b *testing.B) {
	v := openTestVolume(b, enableWatch)
	paths := createDeepFiles(b, v)
	connection, err := v.Connect("host", &protocol.Hello{MountName: "mount", Attempt: 1}, silentPeer{})
	require.NoError(b, err)
	user := fscall.User{User: identity.User{Granted: protocol.Credentials{UID: 1000, GID: 1000}}}
	resolveUser := func(*protocol.Request) (fscall.User, error) { return user, nil }
	runParallel(b, func(iterations *testing.PB) {
		popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, uint64(len(paths)-1))
		for iterations.Next() {
			call := fscall.NewCall()
			call.Connection, call.ResolveUser = connection, resolveUser
			call.Request.Op, call.Request.Target.Path = protocol.OpLookup, paths[popularity.Uint64()]
			v.Read(call)
			if call.Reply.Errno != 0 {
				b.Error(call.Reply.Errno)
			}
			call.Recycle()
		}
	})
}

func BenchmarkDepth8(b *testing.B) {
	v := openTestVolume(b)
	paths := createDeepFiles(b, v)
	for _, test := range []struct {
		name, suffix string
		op           protocol.Op
		expected     unix.Errno
		groupCount   int
	}{
		{"stat", "", protocol.OpLookup, 0, 0}, {"open", "", protocol.OpOpen, 0, 0}, {"missing", ".h", protocol.OpOpen, unix.ENOENT, 0},
		{"open-1000-groups", "", protocol.OpOpen, 0, 1000}, {"missing-1000-groups", ".h", protocol.OpOpen, unix.ENOENT, 1000},
	} {
		b.Run(test.name, func(b *testing.B) {
			runParallel(b, func(iterations *testing.PB) {
				// Two users alternate, so that a thread never has the right groups already.
				calls := [...]func(protocol.Request) *protocol.Reply{v.connect(makeGroups(test.groupCount)...), v.connect(makeGroups(test.groupCount)...)}
				popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, uint64(len(paths)-1))
				for index := 0; iterations.Next(); index++ {
					reply := calls[index%2](protocol.Request{Op: test.op, Target: protocol.Location{Path: paths[popularity.Uint64()] + test.suffix}})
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

// BenchmarkSerialCalls reports the median time of each call in the life of a file.
// TMPDIR chooses the disk, and so the cost of a flush.
func BenchmarkSerialCalls(b *testing.B) {
	var user fscall.User
	user.Granted = protocol.Credentials{UID: 1000, GID: 1000, Groups: []uint32{1001, 1002, 1003}}
	b.Run("granted-groups", func(b *testing.B) { measureSerialCalls(b, user) })
	user.Claimed = &protocol.Credentials{UID: 1000, GID: 1000, Groups: []uint32{999, 1001, 1002, 1003}}
	b.Run("dropped-group", func(b *testing.B) { measureSerialCalls(b, user) })
}

func measureSerialCalls(b *testing.B, user fscall.User) {
	v := openTestVolume(b, enableWatch)
	call := v.connectAsUser(user)
	durations := map[string][]time.Duration{}
	measureCall := func(name string, expected unix.Errno, request protocol.Request) *protocol.Reply {
		start := time.Now()
		reply := call(request)
		durations[name] = append(durations[name], time.Since(start))
		if reply.Errno != expected {
			b.Fatalf("%s: errno %d, expected %d", name, reply.Errno, expected)
		}
		return reply
	}
	var parent protocol.Node
	for _, name := range []string{"show", "shot", "layer"} {
		parent = call(protocol.Request{Op: protocol.OpMakeNode, Mode: unix.S_IFDIR | 0o755, Target: protocol.Location{Base: parent, Path: name}}).GetLastEntry().Node
	}
	data := make([]byte, 300)
	for index := 0; b.Loop(); index++ {
		temporary, final := protocol.Location{Path: "show/shot/layer/temporary"}, protocol.Location{Path: fmt.Sprint("show/shot/layer/", index)}
		created := measureCall("create", 0, protocol.Request{
			Op: protocol.OpCreate, OpenFlags: unix.O_CREAT | unix.O_RDWR, Flags: protocol.FlagDeferrable, Mode: 0o644, Umask: 0o022, Target: temporary,
		})
		file := protocol.Location{Base: created.GetLastEntry().Node}
		for range 4 {
			measureCall("write", 0, protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagDeferrable | protocol.FlagAppend, Target: file, Handle: created.Handle, Data: data})
		}
		measureCall("sync", 0, protocol.Request{Op: protocol.OpSync, Target: file, Handle: created.Handle})
		measureCall("rename", 0, protocol.Request{Op: protocol.OpRename, Target: temporary, Destination: &final})
		for range 4 {
			measureCall("stat", 0, protocol.Request{Op: protocol.OpLookup, Target: final})
			measureCall("missing", unix.ENOENT, protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: "show/shot/layer/missing"}})
			opened := measureCall("open", 0, protocol.Request{Op: protocol.OpOpen, Target: final})
			measureCall("fstat", 0, protocol.Request{Op: protocol.OpLookup, Target: file})
			measureCall("read", 0, protocol.Request{Op: protocol.OpRead, Target: file, Handle: opened.Handle, Length: 4096})
		}
		directory := protocol.Location{Base: parent}
		opened := call(protocol.Request{Op: protocol.OpOpen, Target: directory})
		measureCall("readdir", 0, protocol.Request{Op: protocol.OpReadDirectory, Target: directory, Handle: opened.Handle, Length: 32 << 10})
		measureCall("unlink", 0, protocol.Request{Op: protocol.OpUnlink, Target: final})
		measureCall("mkdir", 0, protocol.Request{Op: protocol.OpMakeNode, Mode: unix.S_IFDIR | 0o755, Umask: 0o022, Target: final})
		measureCall("rmdir", 0, protocol.Request{Op: protocol.OpRemoveDirectory, Target: final})
	}
	for name, samples := range durations {
		slices.Sort(samples)
		b.ReportMetric(float64(samples[len(samples)/2])/1e3, name+"-µs")
	}
}
