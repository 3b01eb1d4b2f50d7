// Package differential runs random sequences of system calls on a local disk and
// on two mounts, and compares every result.
//
// Four processes, two on each mount, make the calls as four users. The reference
// directory is on a disk that is made like the server's, so both sides have the
// same limits. A failure is shrunk and printed as a list of calls.
//
// The default is a quick set with a fixed seed. The flags -rapid.checks and
// -rapid.seed=0 select a longer run with a random one: see `make test-differential`.
package differential

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

func TestMain(m *testing.M) {
	// These are defaults: m.Run parses the command line afterwards.
	for name, value := range map[string]string{"checks": "20", "steps": "150", "seed": "1", "nofailfile": "true", "shrinktime": "3m"} {
		if err := flag.Set("rapid."+name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

// divideFlag divides the value of an integer flag until the test ends.
func divideFlag(t *testing.T, name string, divisor int) {
	previous := flag.Lookup(name).Value.(flag.Getter).Get().(int)
	require.NoError(t, flag.Set(name, fmt.Sprint(max(1, previous/divisor))))
	t.Cleanup(func() { require.NoError(t, flag.Set(name, fmt.Sprint(previous))) })
}

// runPerFileSystem passes check a cluster, the parent of the reference
// directories and the parent of the directories under test. The second server
// only provides a disk, which keeps running while the first server crashes.
func runPerFileSystem(t *testing.T, check func(t *testing.T, cluster *testcluster.Cluster, reference string, subject view)) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			cluster := dirpair.StartCluster(t, testcluster.Options{Servers: 2, FileSystem: fileSystem})
			subject := view{cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0), cluster.GetExportPath(0)}
			check(t, cluster, filepath.Dir(cluster.GetExportPath(1)), subject)
		})
	}
}

func TestAgainstLocalDisk(t *testing.T) {
	runPerFileSystem(t, func(t *testing.T, _ *testcluster.Cluster, reference string, subject view) {
		counts := runSequences(t, reference, subject, nil)
		for _, name := range slices.Sorted(maps.Keys(generators)) {
			t.Logf("%s: %v", name, counts[name])
			require.Positive(t, counts[name][success], "%s never succeeded, so its effect was not compared", name)
		}
	})
}

// TestAgainstLocalDiskThroughCaches sends each call at random to the primary or to the second server's cache.
func TestAgainstLocalDiskThroughCaches(t *testing.T) {
	cluster := dirpair.StartCluster(t, testcluster.Options{Servers: 2, UsesCaches: true})
	cluster.RequireHitRate(0.25)
	runSequences(t, filepath.Dir(cluster.GetExportPath(1)), view{cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0), cluster.GetExportPath(0)}, nil)
}

// TestAcrossCrashes expects that programs cannot tell a server that crashes
// between their calls from a local disk that does not.
func TestAcrossCrashes(t *testing.T) {
	divideFlag(t, "rapid.checks", 2)
	runPerFileSystem(t, func(t *testing.T, cluster *testcluster.Cluster, reference string, subject view) {
		crashCount := 0
		runSequences(t, reference, subject, func(isPowerLoss bool) {
			map[bool]func(string){false: cluster.KillNode, true: cluster.CutPower}[isPowerLoss]("server0")
			cluster.StartNode("server0")
			crashCount++
		})
		t.Logf("%d crashes", crashCount)
		require.Positive(t, crashCount)
	})
}

// runSequences returns how often each call had each errno. If crash is not nil,
// it is called between some of the calls.
func runSequences(t rapid.TB, reference string, subject view, crash func(isPowerLoss bool)) map[string]map[string]int {
	counts, callCount := map[string]map[string]int{}, 0
	rapid.Check(t, func(t *rapid.T) {
		s := startSequence(t, view{reference, reference, reference}, subject, &stepClock{isMtimeOnly: crash != nil})
		t.Repeat(map[string]func(*rapid.T){"call": func(t *rapid.T) {
			name, errno := s.runStep(t)
			if counts[name] == nil {
				counts[name] = map[string]int{}
			}
			counts[name][errno]++
			callCount++
			if crash != nil {
				s.drawCrash(t, crash)
			}
		}})
		s.finish(t)
	})
	t.Logf("%d calls compared", callCount)
	return counts
}

// failureRecorder is a rapid.TB that keeps a failure instead of reporting it.
type failureRecorder struct {
	*testing.T
	message string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.message += fmt.Sprintf(format, arguments...)
}
func (r *failureRecorder) Logf(string, ...any) {}

// The faulty mount is a bind mount of the reference disk that updates no atime.
func TestFaultIsFoundAndShrunk(t *testing.T) {
	disk := dirpair.NewLocal(t, dirpair.StartCluster(t, testcluster.Options{})).A
	faulty := filepath.Join(disk, "faulty")
	require.NoError(t, os.Mkdir(faulty, 0o755))
	require.NoError(t, unix.Mount(disk, faulty, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(faulty, unix.MNT_DETACH)) })
	require.NoError(t, unix.Mount("", faulty, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_NOATIME, ""))

	// The time to shrink grows with a sequence's length.
	divideFlag(t, "rapid.steps", 15)
	recorder := &failureRecorder{T: t}
	runSequences(recorder, disk, view{disk, faulty, disk}, nil)
	t.Log(recorder.message)
	require.True(t, strings.HasPrefix(recorder.message, "[rapid] failed"), "the fault was not found")
	require.LessOrEqual(t, strings.Count(recorder.message, "\nstep "), 3, "the sequence was not shrunk")
}
