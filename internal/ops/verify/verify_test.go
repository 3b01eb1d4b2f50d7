package verify

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// defect is a way in which a loopback file system breaks a promise. The zero value has none.
type defect struct {
	cacheTimeout                                               time.Duration
	cachesData, ignoresPermissions, hasLocalLocks, ignoresExcl bool
	// onWrite returns how many times a write is executed.
	onWrite func(name string) int
	// afterRename returns the result of a rename that succeeded.
	afterRename func(from, to string) syscall.Errno
	onUnlink    func(path string)
}

type defectiveNode struct {
	*fs.LoopbackNode
	*defect
}

func (n *defectiveNode) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	return &defectiveNode{child.(*fs.LoopbackNode), n.defect}
}

func (n *defectiveNode) getPath(name string) string {
	return filepath.Join(n.RootData.Path, n.Path(nil), name)
}

func (n *defectiveNode) getOpenFlags() uint32 {
	if n.cachesData {
		return fuse.FOPEN_KEEP_CACHE
	}
	return fuse.FOPEN_DIRECT_IO
}

// Open keeps O_APPEND, which the loopback file system drops.
func (n *defectiveNode) Open(_ context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	fd, err := syscall.Open(n.getPath(""), int(flags), 0)
	if err != nil {
		return nil, 0, fs.ToErrno(err)
	}
	return fs.NewLoopbackFile(fd), n.getOpenFlags(), 0
}

func (n *defectiveNode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	if n.ignoresExcl {
		flags &^= syscall.O_EXCL
		time.Sleep(20 * time.Millisecond) // lets the other mount's lookup fail too
	}
	created, handle, _, errno := n.LoopbackNode.Create(ctx, name, flags, mode, out)
	return created, handle, n.getOpenFlags(), errno
}

func (n *defectiveNode) Write(ctx context.Context, handle fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	count := 1
	if n.onWrite != nil {
		count = n.onWrite(n.Path(nil))
	}
	for range count {
		if _, errno := handle.(fs.FileWriter).Write(ctx, data, offset); errno != 0 {
			return 0, errno
		}
	}
	return uint32(len(data)), 0
}

func (n *defectiveNode) Rename(ctx context.Context, name string, parent fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	errno := n.LoopbackNode.Rename(ctx, name, parent, newName, flags)
	if errno == 0 && n.afterRename != nil && newName == "final" {
		return n.afterRename(n.getPath(name), n.getPath(newName))
	}
	return errno
}

func (n *defectiveNode) Unlink(ctx context.Context, name string) syscall.Errno {
	if n.onUnlink != nil {
		n.onUnlink(n.getPath(name))
	}
	return n.LoopbackNode.Unlink(ctx, name)
}

func mountTwice(t *testing.T, backing string, d *defect) (mounts [2]string) {
	t.Helper()
	for index := range mounts {
		mounts[index] = t.TempDir()
		options := &fs.Options{AttrTimeout: &d.cacheTimeout, EntryTimeout: &d.cacheTimeout, NegativeTimeout: &d.cacheTimeout, NullPermissions: true}
		options.MountOptions = fuse.MountOptions{DirectMountStrict: true, AllowOther: true, EnableLocks: !d.hasLocalLocks, DisabledCapabilities: fuse.CAP_PASSTHROUGH}
		if !d.ignoresPermissions {
			options.Options = []string{"default_permissions"}
		}
		root := &fs.LoopbackNode{RootData: &fs.LoopbackRoot{Path: backing}}
		server, err := fs.Mount(mounts[index], &defectiveNode{root, d}, options)
		require.NoError(t, err)
		t.Cleanup(func() {
			require.NoError(t, syscall.Unmount(mounts[index], syscall.MNT_DETACH))
			require.NoError(t, os.Remove(mounts[index])) // it also detaches the copies in other mount namespaces
			server.Wait()
		})
	}
	return mounts
}

// runChecks returns the names of the checks with each status.
func runChecks(t *testing.T, options Options) (map[Status]string, error) {
	t.Helper()
	names := map[Status]string{}
	options.Duration, options.OnWorkload = cmp.Or(options.Duration, 300*time.Millisecond), func() {}
	options.OnResult = func(result Result) {
		t.Log(result)
		names[result.Status] += result.Promise + " " + result.Check + "\n"
	}
	return names, Run(t.Context(), options)
}

func TestCorrectFileSystemPassesAndKeepsItsFiles(t *testing.T) {
	backing := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(backing, "log"), []byte("precious"), 0o600))
	names, err := runChecks(t, Options{Directories: mountTwice(t, backing, &defect{})})
	require.NoError(t, err)
	require.Empty(t, names[Failed])
	require.GreaterOrEqual(t, strings.Count(names[Passed], "\n"), len(checks))
	entries, err := os.ReadDir(backing)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.NoError(t, expectContent(filepath.Join(backing, "log"), "precious")())
}

func TestOneMountProvesNothingAboutTwo(t *testing.T) {
	directory := t.TempDir()
	names, err := runChecks(t, Options{Directories: [2]string{directory, directory}})
	require.NoError(t, err)
	require.Empty(t, names[Failed])
	require.NotContains(t, names[Passed], "P3")
}

func TestDifferentDirectoriesAreRefused(t *testing.T) {
	_, err := runChecks(t, Options{Directories: [2]string{t.TempDir(), t.TempDir()}})
	require.ErrorContains(t, err, "not the same directory")
}

// changeOneWrite executes the fifth write to a file called name count times.
func changeOneWrite(name string, count int) func(string) int {
	var writeCount atomic.Int32
	return func(path string) int {
		if filepath.Base(path) == name && writeCount.Add(1) == 5 {
			return count
		}
		return 1
	}
}

func TestEachDefectFailsItsCheck(t *testing.T) {
	for name, test := range map[string]struct {
		defect
		expected []string
	}{
		"attribute and name cache": {defect{cacheTimeout: time.Minute}, []string{"P3 changed attributes", "P3 created, renamed", "P4"}},
		"data cache":               {defect{cacheTimeout: time.Minute, cachesData: true}, []string{"P3 written data"}},
		"no permission checks":     {defect{ignoresPermissions: true}, []string{"P4"}},
		"local locks":              {defect{hasLocalLocks: true}, []string{"locks"}},
		"no exclusive create":      {defect{ignoresExcl: true}, []string{"P2 one of several"}},
		"unlink frees data":        {defect{onUnlink: func(path string) { _ = os.Truncate(path, 0) }}, []string{"handles"}},
		"doubled append":           {defect{onWrite: changeOneWrite("file", 2)}, []string{"P2 concurrent appends"}},
		"retransmitted append":     {defect{onWrite: changeOneWrite("log", 2)}, []string{"P2 no call is repeated"}},
		"retransmitted rename":     {defect{afterRename: func(_, _ string) syscall.Errno { return syscall.ENOENT }}, []string{"P2 no call is repeated"}},
		"lost append":              {defect{onWrite: changeOneWrite("log", 0)}, []string{"P1"}},
		"lost data":                {defect{afterRename: func(_, to string) syscall.Errno { return fs.ToErrno(os.Truncate(to, 0)) }}, []string{"P1"}},
		"half a rename":            {defect{afterRename: func(from, to string) syscall.Errno { return fs.ToErrno(os.Link(to, from)) }}, []string{"P1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			names, _ := runChecks(t, Options{Directories: mountTwice(t, t.TempDir(), &test.defect)}) // a cache also defeats the cleanup
			for _, expected := range test.expected {
				require.Contains(t, names[Failed], expected)
			}
		})
	}
}

func TestWorkloadMakesCallsAfterItsDurationHasPassed(t *testing.T) {
	mounts := mountTwice(t, t.TempDir(), &defect{onWrite: changeOneWrite("log", 2)})
	names, err := runChecks(t, Options{Directories: mounts, Duration: time.Nanosecond})
	require.NoError(t, err)
	require.Contains(t, names[Failed], "P2 no call is repeated")
}

func TestUnknownOutcomeIsNoFailure(t *testing.T) {
	timeOut := &defect{afterRename: func(_, _ string) syscall.Errno { return syscall.ETIMEDOUT }}
	names, err := runChecks(t, Options{Directories: mountTwice(t, t.TempDir(), timeOut)})
	require.NoError(t, err)
	require.Empty(t, names[Failed]+names[Untested])
}

func TestBlockedCallFailsPromise5(t *testing.T) {
	unblock := make(chan struct{})
	block := &defect{afterRename: func(_, _ string) syscall.Errno { <-unblock; return 0 }}
	mounts := mountTwice(t, t.TempDir(), block)
	defer close(unblock)
	names, err := runChecks(t, Options{Directories: mounts, CallLimit: 2 * time.Second})
	require.ErrorContains(t, err, "a call is blocked")
	require.Contains(t, names[Failed], "P5")
}
