package fusefs

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func closeOnSuccess(descriptor int, err error) error {
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

func runProgram(path string) error {
	pid, err := syscall.ForkExec(path, []string{"true"}, nil)
	if err == nil {
		_, err = unix.Wait4(pid, nil, 0, nil)
	}
	return err
}

func installProgram(t *testing.T, source, path string) {
	writeFile(t, path, readFile(t, source))
	require.NoError(t, os.Chmod(path, 0o755))
}

// countExecveWalks returns how often execve walks its path. TOMOYO, which Debian's kernels enable, walks it again to name the domain.
func countExecveWalks(t *testing.T) int {
	directory := t.TempDir()
	err := unix.Mount("none", directory, "securityfs", 0, "")
	if errors.Is(err, unix.ENODEV) { // TOMOYO needs that file system
		return 1
	}
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	if _, err := os.Stat(directory + "/tomoyo"); err == nil {
		return 2
	}
	return 1
}

func TestCallCounts(t *testing.T) {
	m := startObservedMount(t)
	const deep = "/a/b/c/d/e/f/g"
	writeFile(t, m.remote+deep+"/file", "")
	installProgram(t, "/bin/true", m.remote+deep+"/program")
	require.NoError(t, os.Symlink("b/c", m.remote+"/a/link"))
	require.NoError(t, os.Symlink("../../../../../link/d/e/f/g/file", m.remote+"/a/b/c/d/e/f/up"))
	require.NoError(t, os.Symlink("b/../b/c", m.remote+"/a/detour"))
	directory, root := m.path+deep, openFile(t, m.path, unix.O_PATH)
	stat := func(path string) error { return unix.Stat(path, new(unix.Stat_t)) }
	open := func(path string, flags int) error { return closeOnSuccess(unix.Open(path, flags, 0o644)) }
	require.NoError(t, unix.Setxattr(m.remote+deep+"/file", "user.name", []byte("value"), 0))
	listXattrs := func(path, _ string, names []byte) (int, error) { return unix.Listxattr(path, names) }
	checkXattrs := func(expected string, get func(path, name string, data []byte) (int, error), name string) error {
		data := make([]byte, 64)
		size, err := get(directory+"/file", name, data)
		assert.Equal(t, expected, string(data[:max(size, 0)]))
		return err
	}

	for _, test := range []struct {
		name      string
		callCount int
		errno     error
		call      func() error
	}{
		{"stat", 1, nil, func() error { return stat(directory + "/file") }},
		{"stat again", 1, nil, func() error { return stat(directory + "/file") }},
		{"relative stat", 1, nil, func() error { return unix.Fstatat(root, "./a//b/./c/", new(unix.Stat_t), 0) }},
		{"statx", 1, nil, func() error { return unix.Statx(0, directory, 0, unix.STATX_ALL, new(unix.Statx_t)) }},
		{"lstat", 1, nil, func() error { return unix.Lstat(m.path+"/a/link", new(unix.Stat_t)) }},
		{"missing file", 1, unix.ENOENT, func() error { return open(directory+"/missing", unix.O_RDONLY) }},
		{"missing directory", 1, unix.ENOENT, func() error { return stat(m.path + "/a/b/missing/c/d") }},
		{"file as directory", 1, unix.ENOTDIR, func() error { return stat(directory + "/file/x") }},
		{"access", 1, nil, func() error { return unix.Access(directory+"/file", unix.R_OK) }},
		{"access for execution", 1, nil, func() error { return unix.Access(directory+"/program", unix.X_OK) }},
		{"open and close", 1, nil, func() error { return open(directory+"/file", unix.O_RDONLY) }},
		{"open for appending", 1, nil, func() error { return open(directory+"/file", unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND) }},
		{"open directory", 1, nil, func() error { return open(directory, unix.O_DIRECTORY) }},
		{"openat2", 1, nil, func() error { return closeOnSuccess(unix.Openat2(root, "a/b/c", &unix.OpenHow{})) }},
		{"readlink", 1, nil, func() error { _, err := os.Readlink(m.path + "/a/link"); return err }},
		{"readlink of a file", 1, unix.EINVAL, func() error { _, err := os.Readlink(directory + "/file"); return err }},
		{"execve", countExecveWalks(t), nil, func() error { return runProgram(directory + "/program") }},
		{"getxattr", 1, nil, func() error { return checkXattrs("value", unix.Getxattr, "user.name") }},
		{"lgetxattr of a missing attribute", 1, unix.ENODATA, func() error { return checkXattrs("", unix.Lgetxattr, "user.missing") }},
		{"listxattr", 1, nil, func() error { return checkXattrs("user.name\x00", listXattrs, "") }},
		{"symlink on the way", 1, nil, func() error { return stat(m.path + "/a/link/d/e/f") }},
		{"open through three symlinks", 1, nil, func() error { return open(m.path+"/a/link/d/e/f/up", unix.O_RDONLY) }},
		{"missing name after a symlink", 1, unix.ENOENT, func() error { return stat(m.path + "/a/link/missing") }},
		{"symlink with dot-dot after a name", 3, nil, func() error { return stat(m.path + "/a/detour/d") }},
		{"dot-dot back into the same directory", 1, nil, func() error { return open(directory+"/../g/../g/file", unix.O_RDONLY) }},
		{"dot-dot on the way", 2, nil, func() error { return stat(directory + "/../../f/g/file") }},
		{"create", 2, nil, func() error { return open(directory+"/new", unix.O_CREAT|unix.O_EXCL) }},
		{"truncating open", 2, nil, func() error { return open(directory+"/new", unix.O_WRONLY|unix.O_TRUNC) }},
		{"chmod", 2, nil, func() error { return unix.Chmod(directory+"/new", 0o600) }},
		{"chown", 2, nil, func() error { return unix.Chown(directory+"/new", 1, 1) }},
		{"mkdir", 2, nil, func() error { return unix.Mkdir(directory+"/child", 0o755) }},
		// The first two calls of these are made at the same time.
		{"rename", 3, nil, func() error { return unix.Rename(directory+"/new", directory+"/child/renamed") }},
		{"rename over a file", 3, nil, func() error { return unix.Rename(directory+"/child/renamed", directory+"/file") }},
		{"link", 3, nil, func() error { return unix.Link(directory+"/file", m.path+"/a/linked") }},
		{"relative rename", 3, nil, func() error { return unix.Renameat(root, "a/linked", root, "top") }},
		{"unlink", 2, nil, func() error { return unix.Unlink(directory + "/file") }},
		{"rmdir", 2, nil, func() error { return unix.Rmdir(directory + "/child") }},
	} {
		before := m.control("count calls")
		assert.ErrorIs(t, test.call(), test.errno, test.name)
		assert.Equal(t, test.callCount, m.control("count calls")-before, test.name)
	}
}

func TestAbsentNameAfterDotDotTakesOneCall(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/tool/bin/program", "")
	writeFile(t, m.remote+"/tool/lib/file", "")
	for path, created := range map[string]string{
		"/tool/bin/../first":                      "/tool/first",
		"/tool/bin/../../second":                  "/second",
		"/tool/bin/../lib/tls/third":              "/tool/lib/tls/third",
		"/tool/bin/../lib/../lib/../lib/fourth":   "/tool/lib/fourth",
		"/tool/bin/../lib/fifth/../../lib/../lib": "/tool/lib/fifth/file",
	} {
		// Only an event loop continues, once it knows the directories and the kernel has the absent name.
		for start, callCount := time.Now(), 0; callCount != 1; {
			require.Less(t, time.Since(start), waitTimeout, path)
			before := m.control("count calls")
			require.ErrorIs(t, unix.Stat(m.path+path, new(unix.Stat_t)), unix.ENOENT, path)
			callCount = m.control("count calls") - before
		}
		writeFile(t, m.remote+created, "")
		assert.NoError(t, unix.Stat(m.path+path, new(unix.Stat_t)), path)
	}
}

func TestWithoutForwardingEachComponentIsOneCall(t *testing.T) {
	m := startObservedMount(t, "plain")
	writeFile(t, m.remote+"/a/b/c/d/e/f/g/file", "")
	statFile(t, m.path+"/a/b/c/d/e/f/g/file")
	require.Equal(t, 9, m.control("count calls"))
}

func TestRenameWalksBothPathsInOneRoundTrip(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/a/b/source", "")
	before := m.control("count calls")
	m.runDuringCall("a/b/source", func() {
		assert.Eventually(t, func() bool { return m.control("count calls") == before+2 }, waitTimeout, waitInterval)
	})
	require.NoError(t, unix.Rename(m.path+"/a/b/source", m.path+"/a/b/target"))
}

// TestRandomPathsMatchTheServersDisk makes each call as an ordinary user on the
// mount and on the exported tree, twice, with changes from another mount in between.
func TestRandomPathsMatchTheServersDisk(t *testing.T) {
	m := startObservedMount(t)
	const start = "/1/2/3/4/5/6/7/8/9/" // ".." stays inside the volume
	require.NoError(t, os.MkdirAll(m.remote+start, 0o755))
	mounted, exported := openFile(t, m.path+start, unix.O_PATH), openFile(t, m.export+start, unix.O_PATH)
	random := rand.New(rand.NewPCG(1, 2))
	makePath := func(names ...string) string {
		path := []string{"a", "b", "c"}[random.IntN(3)]
		for range random.IntN(5) {
			path += "/" + names[random.IntN(len(names))]
		}
		return path
	}
	calls := []func(directory int, path string) (any, error){
		makeStatCall(0), makeStatCall(unix.AT_SYMLINK_NOFOLLOW), makeAccessCall(unix.R_OK), makeAccessCall(unix.X_OK),
		makeOpenCall(unix.O_RDONLY), makeOpenCall(unix.O_RDWR), makeOpenCall(unix.O_NOFOLLOW), makeOpenCall(unix.O_DIRECTORY), makeOpenCall(unix.O_PATH),
		func(directory int, path string) (any, error) {
			return unix.Readlinkat(directory, path, make([]byte, unix.PathMax))
		},
	}
	changeTree := func(path string) {
		switch path = m.remote + start + path; random.IntN(12) { // many of these fail
		case 0:
			_ = os.Symlink(makePath("a", "b", "..", ".", ""), path)
		case 1:
			_ = os.WriteFile(path, make([]byte, random.IntN(1000)), 0o666)
		case 2, 3:
			if info, err := os.Lstat(path); err == nil && info.Mode()&os.ModeSymlink == 0 {
				_ = os.Chmod(path, []os.FileMode{0o777, 0o755, 0o755, 0o711, 0o744}[random.IntN(5)])
			}
		case 4:
			_ = os.Remove(path)
		case 5:
			_ = unix.Rename(path, m.remote+start+makePath("a", "b", "c"))
		default:
			_ = os.Mkdir(path, 0o755)
		}
	}
	outcomes := map[error]int{}
	for round := range 2500 {
		path, index := makePath("a", "b", "c", "a", "b", "c", "..", ".", ""), random.IntN(len(calls))
		for repetition := range 2 {
			if changed := makePath("a", "b", "c"); repetition == 1 && round%2 == 0 {
				changeTree(changed)
			}
			require.NoError(t, unix.Setfsuid(1000))
			expected, expectedErr := calls[index](exported, path)
			actual, err := calls[index](mounted, path)
			require.NoError(t, unix.Setfsuid(0))
			require.Equal(t, []any{expected, expectedErr}, []any{actual, err}, "round %d, call %d on %q", round, index, path)
			outcomes[err]++
		}
	}
	t.Log(outcomes)
	for _, outcome := range []error{nil, unix.ENOENT, unix.EACCES, unix.ENOTDIR, unix.ELOOP} {
		require.NotZero(t, outcomes[outcome], "no call gave %v", outcome)
	}
}

func TestRepeatedDirectoryMatchesTheServersDisk(t *testing.T) {
	m := startObservedMount(t)
	for _, name := range []string{"plain", "private", "elsewhere/target", "elsewhere/link", "elsewhere/private", "elsewhere/to-private"} {
		writeFile(t, m.remote+"/a/"+name+"/file", name)
	}
	writeFile(t, m.remote+"/a/regular", "")
	require.NoError(t, errors.Join(os.Chmod(m.remote+"/a/private", 0o744), os.Chmod(m.remote+"/a/elsewhere/private", 0o744),
		os.Symlink("elsewhere/target", m.remote+"/a/link"), os.Symlink("elsewhere/private", m.remote+"/a/to-private"), os.Symlink("a", m.remote+"/to-a")))
	mounted, exported := openFile(t, m.path, unix.O_PATH), openFile(t, m.export, unix.O_PATH)
	for _, start := range []string{"a/", "to-a/"} {
		for _, name := range []string{"plain", "private", "link", "to-private", "regular", "missing"} {
			for _, end := range []string{"", "/", "/.", "/file", "/missing", "/..", "/../plain/file", "/../" + name + "/file"} {
				path := start + name + "/../" + name + end
				require.NoError(t, unix.Setfsuid(1000))
				expected, expectedErr := makeStatCall(0)(exported, path)
				actual, err := makeStatCall(0)(mounted, path)
				require.NoError(t, unix.Setfsuid(0))
				require.Equal(t, []any{expected, expectedErr}, []any{actual, err}, path)
			}
		}
	}
}

func makeStatCall(flags int) func(int, string) (any, error) {
	return func(directory int, path string) (any, error) {
		var attributes unix.Stat_t
		err := unix.Fstatat(directory, path, &attributes, flags)
		return fmt.Sprint(attributes.Mode, attributes.Size, attributes.Mtim), err
	}
}

func makeAccessCall(mode uint32) func(int, string) (any, error) {
	return func(directory int, path string) (any, error) {
		return nil, unix.Faccessat2(directory, path, mode, unix.AT_EACCESS)
	}
}

func makeOpenCall(flags int) func(int, string) (any, error) {
	return func(directory int, path string) (any, error) {
		descriptor, err := unix.Openat(directory, path, flags|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, err
		}
		defer unix.Close(descriptor)
		return makeStatCall(unix.AT_EMPTY_PATH)(descriptor, "")
	}
}

func TestOverlongNameFailsOnlyWhenReached(t *testing.T) {
	first, _ := startMounts(t)
	require.NoError(t, os.Mkdir(first+"/d", 0o755))
	name := strings.Repeat("n", unix.NAME_MAX+1)
	require.ErrorIs(t, unix.Access(first+"/missing/"+name, 0), unix.ENOENT)
	require.ErrorIs(t, unix.Access(first+"/d/"+name, 0), unix.ENAMETOOLONG)
}

func TestSecondPathThatMayPredateTheFirstFailsNoCall(t *testing.T) {
	m := startObservedMount(t)
	for name, call := range map[string]func(source, target string) error{
		"link":   unix.Link,
		"rename": unix.Rename,
		"noreplace": func(source, target string) error {
			return unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, target, unix.RENAME_NOREPLACE)
		},
	} {
		writeFile(t, m.remote+"/"+name+"/source", "")
		require.NoError(t, os.Mkdir(m.remote+"/"+name+"/target", 0o755))
		m.runDuringCall(name+"/target", func() { assert.NoError(t, os.Remove(m.remote+"/"+name+"/target")) })
		assert.NoError(t, call(m.path+"/"+name+"/source", m.path+"/"+name+"/target"), name)
	}
}
