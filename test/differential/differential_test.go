// Package differential runs random sequences of system calls on a local disk and
// on two mounts, and compares every result.
//
// Four processes, two on each mount, make the calls as four users. The reference
// directory is beside the export on the server's disk, so both sides have the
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

func TestAgainstLocalDisk(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			cluster := dirpair.StartCluster(t, testcluster.Options{FileSystem: fileSystem})
			export := cluster.GetExportPath(0)
			counts := runSequences(t, filepath.Dir(export), view{cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0), export})
			total := 0
			for _, name := range slices.Sorted(maps.Keys(generators)) {
				t.Logf("%s: %v", name, counts[name])
				require.Positive(t, counts[name][success], "%s never succeeded, so its effect was not compared", name)
				for _, count := range counts[name] {
					total += count
				}
			}
			t.Logf("%d calls compared", total)
		})
	}
}

// runSequences returns how often each call had each errno.
func runSequences(t rapid.TB, referenceParent string, subjectParent view) map[string]map[string]int {
	counts := map[string]map[string]int{}
	rapid.Check(t, func(t *rapid.T) {
		s := startSequence(t, view{referenceParent, referenceParent, referenceParent}, subjectParent)
		t.Repeat(map[string]func(*rapid.T){"call": func(t *rapid.T) {
			name, errno := s.runStep(t)
			if counts[name] == nil {
				counts[name] = map[string]int{}
			}
			counts[name][errno]++
		}})
		s.finish(t)
	})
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
	steps := flag.Lookup("rapid.steps").Value
	defer func(previous string) { require.NoError(t, steps.Set(previous)) }(steps.String())
	require.NoError(t, steps.Set("10"))
	recorder := &failureRecorder{T: t}
	runSequences(recorder, disk, view{disk, faulty, disk})
	t.Log(recorder.message)
	require.True(t, strings.HasPrefix(recorder.message, "[rapid] failed"), "the fault was not found")
	require.LessOrEqual(t, strings.Count(recorder.message, "\nstep "), 3, "the sequence was not shrunk")
}
