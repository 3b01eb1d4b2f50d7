package volume

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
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
