// Package dirpair runs a test against two paths of one directory: first on a
// local disk, where both paths are equal, and then through two mounts. The
// local run proves that the test expects what Linux does.
package dirpair

import (
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

// Pair holds two paths of one empty directory with mode 0777.
type Pair struct {
	A, B string
	// Cluster serves A through client0 and B through client1. It is nil on a local disk.
	Cluster *testcluster.Cluster
}

// Join returns the path of name below A and below B.
func (p Pair) Join(name string) (a, b string) {
	return p.A + "/" + name, p.B + "/" + name
}

// StartCluster starts a cluster with two mounts that accepts the credentials of
// any caller, as a local kernel does.
func StartCluster(t testing.TB, options testcluster.Options) *testcluster.Cluster {
	t.Helper()
	options.Servers, options.Clients, options.Identity = max(options.Servers, 1), 2, "client"
	return testcluster.Start(t, options)
}

// MakeDirectory creates a directory with a unique name and mode 0777 in parent.
func MakeDirectory(t require.TestingT, parent string) string {
	directory, err := os.MkdirTemp(parent, "pair")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o777))
	return directory
}

// NewLocal returns a pair beside the export on the first server's disk, whose
// type and features, unlike those of the temporary directory, are known.
func NewLocal(t require.TestingT, cluster *testcluster.Cluster) Pair {
	directory := MakeDirectory(t, filepath.Dir(cluster.GetExportPath(0)))
	return Pair{A: directory, B: directory}
}

// NewMounted returns a pair in the first volume of cluster.
func NewMounted(t require.TestingT, cluster *testcluster.Cluster) Pair {
	a := MakeDirectory(t, cluster.GetMountPath(0, 0))
	return Pair{A: a, B: filepath.Join(cluster.GetMountPath(1, 0), filepath.Base(a)), Cluster: cluster}
}

// Run runs each check as the subtests NAME/local and NAME/nelfs, where NAME is
// the function's name without the prefix "check". The checks share one cluster.
// A check may leave descriptors of files in its pair open.
func Run(t *testing.T, checks ...func(*testing.T, Pair)) {
	cluster := StartCluster(t, testcluster.Options{})
	for _, check := range checks {
		run := func(t *testing.T, pair Pair) {
			t.Cleanup(pair.closeDescriptors)
			check(t, pair)
		}
		_, name, _ := strings.Cut(runtime.FuncForPC(reflect.ValueOf(check).Pointer()).Name(), ".check")
		t.Run(name+"/local", func(t *testing.T) { run(t, NewLocal(t, cluster)) })
		t.Run(name+"/nelfs", func(t *testing.T) { run(t, NewMounted(t, cluster)) })
	}
}

func (p Pair) closeDescriptors() {
	links, _ := filepath.Glob("/proc/self/fd/*") // The pattern is valid.
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, p.A) || strings.HasPrefix(target, p.B) {
			fd, _ := strconv.Atoi(filepath.Base(link))
			unix.Close(fd)
		}
	}
}

// WaitForClockTick returns once a new file timestamp must differ from every
// earlier one. The kernel takes them from a clock that advances once per tick.
func WaitForClockTick() {
	start := time.Now().UnixNano()
	for coarse := (unix.Timespec{}); coarse.Nano() <= start; time.Sleep(100 * time.Microsecond) {
		_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &coarse) // It fails only for an unknown clock.
	}
}
