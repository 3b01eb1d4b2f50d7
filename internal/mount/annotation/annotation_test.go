package annotation_test

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cilium/ebpf/btf"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/mount/fusedev"
)

// The main thread cannot exit, so no probe may use it.
func init() { runtime.LockOSThread() }

func runProbe(fileSystem fuse.RawFileSystem, probe func(root int) error) error {
	return fusedev.ServeDetached(fileSystem, fusedev.Options{Logger: slog.Default()}, func(_ *fusedev.Connection, root int) error {
		result := make(chan error)
		go func() {
			runtime.LockOSThread() // the thread exits with the goroutine
			result <- probe(root)
		}()
		return <-result
	})
}

// hasTracepoint does not depend on the package, so that no fault of that makes a test skip.
func hasTracepoint() bool {
	for _, load := range []func() (*btf.Spec, error){btf.LoadKernelSpec, func() (*btf.Spec, error) { return btf.LoadKernelModuleSpec("fuse") }} {
		if types, err := load(); err == nil && types.TypeByName("btf_trace_fuse_request_send", new(*btf.Typedef)) == nil {
			return true
		}
	}
	return false
}

func enablePrivateSource(t *testing.T) annotation.PrivateSource {
	if !hasTracepoint() {
		t.Skip("this kernel has no tracepoint fuse_request_send; TestEnable checks the error")
	}
	return annotation.EnablePrivateSource(t, runProbe)
}

func TestEnable(t *testing.T) {
	identifiesRings, err := annotation.Enable(runProbe)
	if !hasTracepoint() {
		require.ErrorContains(t, err, "fuse_request_send")
		return
	}
	require.NoError(t, err)
	require.True(t, identifiesRings)
}

func TestInPIDNamespace(t *testing.T) {
	enablePrivateSource(t)
	output, err := exec.CommandContext(t.Context(), "unshare", "--pid", "--fork", "--mount-proc", os.Args[0], "-test.v", "-test.run=TestEnable|TestExit").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, 2, strings.Count(string(output), "--- PASS"))
}

type lookupResult struct {
	name                 string
	isAnnotated, isInner bool
	walk                 annotation.Walk
	groups               []uint32
}

// walkFileSystem records its LOOKUPs. A name that starts with "link" is a symlink to "a/b", and any other a directory.
type walkFileSystem struct {
	fuse.RawFileSystem
	device  chan uint64
	results chan lookupResult
}

func (w *walkFileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	device := <-w.device
	w.device <- device
	var a annotation.Annotation
	result := lookupResult{name: strings.Clone(name), isAnnotated: a.Read(annotation.NewRequest(header, device))}
	if result.isAnnotated {
		result.isInner = a.IsInnerComponent()
		result.walk, _ = a.GetWalk(name)
		result.groups, _ = a.ReadGroups()
	}
	w.results <- result
	*out = fuse.EntryOut{NodeId: 10 + header.Unique, Attr: fuse.Attr{Mode: unix.S_IFDIR | 0o700, Nlink: 1}}
	if strings.HasPrefix(result.name, "link") {
		out.Mode = unix.S_IFLNK | 0o777
	}
	return fuse.OK
}

func (*walkFileSystem) Readlink(<-chan struct{}, *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte("a/b"), fuse.OK
}

// runWalks calls use on a thread of its own. walkPath returns the LOOKUPs of a path whose names are all new.
func runWalks(t *testing.T, use func(walkPath func(path string) []lookupResult)) {
	w := &walkFileSystem{fuse.NewDefaultRawFileSystem(), make(chan uint64, 1), make(chan lookupResult, 100)}
	require.NoError(t, runProbe(w, func(root int) error {
		var status unix.Statx_t
		err := unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status)
		w.device <- unix.Mkdev(status.Dev_major, status.Dev_minor)
		use(func(path string) (results []lookupResult) {
			assert.NoError(t, unix.Statx(root, path, unix.AT_STATX_DONT_SYNC, 0, &status))
			for len(w.results) > 0 {
				results = append(results, <-w.results)
			}
			return results
		})
		return err
	}))
}

func TestWalkThroughSymlinks(t *testing.T) {
	enablePrivateSource(t)
	runWalks(t, func(walkPath func(string) []lookupResult) {
		assert.NoError(t, unix.Setgroups(nil))
		newResult := func(name string, isInner bool, path string, isComplete bool) lookupResult {
			return lookupResult{name: name, isAnnotated: true, isInner: isInner, walk: annotation.Walk{Path: path, IsComplete: isComplete}}
		}
		assert.Equal(t, []lookupResult{
			newResult("link1", true, "link1/./link2/", true), newResult("a", true, "a/b", false), newResult("b", true, "b", false),
			newResult("link2", false, "link2/", true), newResult("a", true, "a/b", false), newResult("b", false, "b", true),
		}, walkPath("link1/./link2/"))

		name := strings.Repeat("n", 250) + "/"
		assert.Equal(t, annotation.Walk{Path: strings.Repeat(name, 4)}, walkPath(strings.Repeat(name, 5))[0].walk)
	})
}

func getKernelMajorVersion(t *testing.T) (major int) {
	var name unix.Utsname
	require.NoError(t, unix.Uname(&name))
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.", &major)
	require.NoError(t, err)
	return major
}

func TestSkippedRunLeavesNoAnnotation(t *testing.T) {
	source, hasRequestID := enablePrivateSource(t), false
	runWalks(t, func(walkPath func(string) []lookupResult) {
		assert.True(t, walkPath("first")[0].isAnnotated)
		hasRequestID = source.HasRequestID(uint32(unix.Gettid()))
		assert.NoError(t, source.SkipRuns())
		assert.False(t, hasRequestID && walkPath("second")[0].isAnnotated)
	})
	if !hasRequestID {
		require.Less(t, getKernelMajorVersion(t), 7, "a kernel that can skip a run must record the request's ID")
	}
	require.ErrorContains(t, source.CheckFields(runProbe), "a request has no annotation")
}

func TestExitDeletesTheThreadsElements(t *testing.T) {
	source := enablePrivateSource(t)
	var threadID uint32
	runWalks(t, func(walkPath func(string) []lookupResult) {
		threadID = uint32(unix.Gettid())
		assert.NoError(t, unix.Setgroups(make([]int, 4320)))
		assert.Len(t, walkPath("first")[0].groups, 4320)
		assert.Equal(t, 10, source.CountElements(threadID))
		assert.NoError(t, unix.Setgroups(make([]int, 4321)))
		assert.Nil(t, walkPath("second")[0].groups)
	})
	require.Eventually(t, func() bool { return source.CountElements(threadID) == 0 }, time.Minute, time.Millisecond)
}

// alteringFileSystem changes each LOOKUP's record before the check reads it.
type alteringFileSystem struct {
	fuse.RawFileSystem
	source annotation.PrivateSource
}

func (a alteringFileSystem) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if err := a.source.SetCapabilities(header.Pid, 1); err != nil {
		return fuse.EIO
	}
	return a.RawFileSystem.Lookup(cancel, header, name, out)
}

func TestCheckNamesAWrongField(t *testing.T) {
	source := enablePrivateSource(t)
	require.ErrorContains(t, source.CheckFields(func(fileSystem fuse.RawFileSystem, probe func(int) error) error {
		return runProbe(alteringFileSystem{fileSystem, source}, probe)
	}), `the field "capabilities" is 1, expected`)
}
