package preload

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

var (
	seed      = flag.Uint64("preload.seed", uint64(time.Now().UnixNano()), "the seed of the random calls")
	callCount = flag.Int("preload.calls", 600, "the number of random calls in each comparison")
)

type generator struct{ *rand.Rand }

func newGenerator(t *testing.T) generator {
	t.Logf("-preload.seed=%d", *seed)
	return generator{rand.New(rand.NewPCG(*seed, 0))}
}

func choose[T any](g generator, values ...T) T { return values[g.IntN(len(values))] }

// makeTree creates the same names at three levels, so that most random paths go far.
const makeTree = `
for directory in . a a/a a/b b b/a; do
	mkdir -p $directory; cd $directory
	mkdir -p a b private group; echo data >file; echo >private/file; echo >group/file
	chmod 700 private; chown :77 group; chmod 710 group
	mkfifo fifo; cp /bin/true program
	ln -s a down; ln -s .. up; ln -s ../a/file deep; ln -s loop loop; ln -s missing dangling; ln -s /usr outside; ln -s b/ slash
	cd - >/dev/null
done`

func (g generator) makePath(root string) string {
	names := []string{choose(g, root, root, root+"/", ".", "a", "b", "..", "../..")}
	for range g.IntN(4) {
		names = append(names, choose(g, "a", "a", "a", "b", "b", "b", ".", "..", "", "down", "up", "slash", "private", "group", "file", "missing"))
	}
	names = append(names, choose(g, "a", "file", "file", "program", "fifo", "down", "up", "deep", "loop", "dangling", "slash",
		"private", "missing", ".", "..", strings.Repeat("n", 200), strings.Repeat("n", 256)))
	return strings.Join(names, "/") + choose(g, "", "", "", "", "", "/", "/.")
}

func (g generator) makeReadCall(root string) string {
	path := g.makePath(root)
	statFlags := choose(g, 0, 0, unix.AT_SYMLINK_NOFOLLOW, unix.AT_EMPTY_PATH|unix.AT_NO_AUTOMOUNT, 1)
	openFlags := unix.O_NONBLOCK | choose(g, 0, 0, unix.O_RDWR, unix.O_PATH, unix.O_DIRECTORY, unix.O_NOATIME) | choose(g, 0, unix.O_NOFOLLOW, unix.O_CLOEXEC)
	return choose(g,
		fmt.Sprintln(choose(g, "stat", "lstat", "fstatat"), statFlags, path),
		fmt.Sprintln("statx", statFlags, path, choose(g, unix.STATX_BASIC_STATS, unix.STATX_ALL, unix.STATX_TYPE, unix.STATX_BTIME, unix.STATX_SIZE|unix.STATX_MNT_ID_UNIQUE)),
		fmt.Sprintln(choose(g, "access", "faccessat"), g.IntN(9), path, choose(g, 0, unix.AT_EACCESS, unix.AT_SYMLINK_NOFOLLOW)),
		fmt.Sprintln(choose(g, "readlink", "readlinkat"), choose(g, 0, 2, 100, 100), path),
		fmt.Sprintln(choose(g, "realpath", "canonicalize"), 0, path),
		fmt.Sprintln(choose(g, "open", "openat"), openFlags, path),
		fmt.Sprintln(choose(g, "fopen", "opendir", "fgetc", "list"), 0, strings.ReplaceAll(path, "fifo", "file"), choose(g, "r", "rbe", "r+", "rm")),
	)
}

// compareReadCalls works two levels below the tree's root, so that leading ".." stay inside.
func compareReadCalls(t *testing.T, pair *driverPair, root string, count int) {
	g := newGenerator(t)
	for index := range count {
		if index%100 == 0 {
			require.Equal(t, "ok", pair.compareCall("chdir 0 %s/%s", root, choose(g, "a/a", "a/b", "b/a")))
			pair.compareCall("base %d %s/a/a", choose(g, 0, 0, unix.O_PATH), root)
		}
		pair.compareCall("%s", strings.TrimSpace(g.makeReadCall(root)))
	}
}

// startTree returns the local path of a tree. Whatever ".." reaches above it is unchanging too.
func (f *fixture) startTree() string {
	const nested = "1/2/3/4/5/6/7/8"
	f.runRemotely("mkdir -p " + nested + "; cd " + nested + makeTree)
	// With relatime, only the first read of a symlink changes its attributes.
	dirpair.WaitForClockTick()
	f.runRemotely("find . -type l -exec readlink {} +")
	return f.local + "/" + nested
}

func TestReadCallsGiveIdenticalResults(t *testing.T) {
	f := startFixture(t)
	root := f.startTree()
	for _, user := range []string{"0 0", "1000 1000", "0 1000"} { // effective and real
		pair := f.startPair()
		require.Equal(t, "ok", pair.compareCall("user %s", user))
		compareReadCalls(t, pair, root, *callCount)
		for _, result := range []string{"ok", "ENOENT", "ENOTDIR", "ELOOP", "EINVAL", "ENAMETOOLONG"} {
			require.Positive(t, pair.resultCounts[result], result)
		}
		for _, line := range []string{"null 0 -", "stat 0 -", "realpath 0 -", "open 0 -", "readlink 9 outside", "realpath 0 outside/bin", "access 1 outside/bin"} {
			pair.compareCall("%s", line)
		}
	}
}

func TestOtherMountsAndNamespacesGiveIdenticalResults(t *testing.T) {
	f := startFixture(t)
	root := f.startTree()
	bound := f.cluster.GetDirectory() + "/bound"
	require.NoError(t, os.Mkdir(bound, 0o755))
	pair := f.startPair()
	for _, test := range []struct{ name, script, mountpoint, root string }{
		{"covered directory", "mount -t tmpfs none $1", root + "/a/b", root},
		{"covered file", "mount --bind /bin/true $1", root + "/a/file", root},
		{"bind mount", "mount --bind $2 $1", bound, bound + "/1/2/3/4/5/6/7/8"},
		{"restricted bind mount", "mount --bind -o ro,noexec,nosymfollow $2 $1", bound, bound + "/1/2/3/4/5/6/7/8"},
	} {
		t.Log(test.name)
		pair.compareCall("stat 0 %s/a/b/file", root)
		runCommand(t, "sh", "-c", test.script, "sh", test.mountpoint, f.local)
		func() {
			defer runCommand(t, "umount", "--lazy", "--no-canonicalize", test.mountpoint)
			pair.compareCall("stat 0 %s/a/b/file", test.root) // the very next call
			compareReadCalls(t, pair, test.root, *callCount/4)
		}()
	}

	pair = f.startPair()
	require.Equal(t, "ok", pair.compareCall("unshare %d -", unix.CLONE_NEWNS))
	for _, process := range []*driver{pair.plain, pair.preloaded} {
		runCommand(t, "nsenter", "--mount", "--target", fmt.Sprint(process.pid), "sh", "-c", "mount --make-rprivate / && mount -t tmpfs none "+root+"/a/b")
	}
	require.Equal(t, "ENOENT", pair.compareCall("stat 0 %s/a/b/file", root))

	pair = f.startPair()
	require.Equal(t, "ok", pair.compareCall("unshare %d -", unix.CLONE_NEWUSER))
	compareReadCalls(t, pair, root, *callCount/4)

	pair = f.startPair()
	require.Equal(t, "ok", pair.compareCall("chroot 0 %s", root))
	compareReadCalls(t, pair, "", *callCount/4)
}

func TestPathsThroughLocalSymlinksGiveIdenticalResults(t *testing.T) {
	f := startFixture(t)
	root, link := f.startTree(), f.cluster.GetDirectory()+"/link"
	pair := f.startPair()
	for _, target := range []string{root, strings.TrimPrefix(root, f.cluster.GetDirectory()+"/")} {
		runCommand(t, "ln", "-sfT", target, link)
		compareReadCalls(t, pair, link, *callCount/2)
		runCommand(t, "ln", "-sfT", root+"/private", link)
		require.Equal(t, "ENOENT", pair.compareCall("stat 0 %s/a/file", link))
	}
}

// TestMutationsGiveIdenticalResults applies each call to two copies of a tree,
// while another client changes both under the names that the mount has seen.
func TestMutationsGiveIdenticalResults(t *testing.T) {
	f, g := startFixture(t), newGenerator(t)
	pair := f.startPair()
	f.runRemotely("mkdir -m 777 -p 0 0/a 0/a/a 0/b 1 1/a 1/a/a 1/b")
	drivers := []*driver{pair.plain, pair.preloaded}
	compareCall := func(line string) string {
		var outputs [2]string
		for index, process := range drivers {
			root := fmt.Sprint(f.local, "/", index)
			outputs[index] = strings.ReplaceAll(process.execute("%s", strings.ReplaceAll(line, "ROOT", root)), root, "ROOT")
		}
		require.Equal(t, outputs[0], outputs[1], line)
		return getResult(outputs[0])
	}
	for _, line := range []string{"chdir 0 ROOT", "base 0 ROOT", "watch 0 ROOT", "user 1000 1000"} {
		require.Equal(t, "ok", compareCall(line))
	}
	makeDirectory := func() string { return choose(g, "a", "a", "b", "a/a", "a/b", "b/a") }
	makeName := func() string { return choose(g, "", makeDirectory()+"/", makeDirectory()+"/") + choose(g, "f", "g") }
	makePath := func() string {
		return choose(g, "", "ROOT/") + choose(g, makeName(), makeName(), makeName(), makeDirectory())
	}

	successCount := 0
	for index := range *callCount {
		if index%20 == 0 {
			script := choose(g,
				"mv -T "+makeDirectory()+" "+makeDirectory(), "mv -T "+makeName()+" "+makeName(), "rm -rf "+choose(g, makeName(), makeDirectory()),
				"d="+makeDirectory()+"; rm -rf $d; mkdir -m 777 $d", "d="+choose(g, "a/a", "a/b")+"; rm -rf $d; ln -s ../b $d", "echo >"+makeName(),
				"chmod "+choose(g, "700", "755", "777", "777")+" "+makeDirectory(), "mkdir -pm 777 a b; chmod 777 a b")
			f.runRemotely("for copy in 0 1; do (cd $copy; " + script + ") 2>/dev/null || true; done")
		}
		flags := unix.O_CREAT | choose(g, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR|unix.O_EXCL, unix.O_WRONLY|unix.O_TRUNC)
		if compareCall(choose(g,
			fmt.Sprint(choose(g, "open ", "openat "), flags, " ", makePath()), "write 0 "+makePath(), "fopen 0 "+makePath()+choose(g, " w", " w+e", " a"),
			choose(g, "mkdir", "mkdirat")+" 511 "+choose(g, makeDirectory(), makeDirectory(), makePath()), choose(g, "unlink", "unlinkat")+" 0 "+makePath(),
			choose(g, "rename", "renameat")+" 0 "+makePath()+" "+makePath(), "link 0 "+makeName()+" "+makeName(),
			"describe 0 "+makePath(), "events 0 -",
		)) == "ok" {
			successCount++
		}
	}
	require.Greater(t, successCount, *callCount/5)
	listTree := func(name string) string {
		return runCommand(t, "sh", "-c", "cd "+f.remote+name+" && find . -printf '%p %y %m %U %n %l\n' | sort")
	}
	require.Equal(t, listTree("/0"), listTree("/1"))
}

func TestDescriptorLinksFollowMutations(t *testing.T) {
	f := startFixture(t)
	f.runRemotely("mkdir -p a/b; echo >a/b/file")
	process := f.startDriver(true)
	process.requireResult("ok", "chdir 0 %s", f.local)
	process.requireResult("ok", "keep 0 a/b/file")
	process.requireResult("ok", "rename 0 a/b/file a/moved")
	require.Contains(t, process.execute("kept 0 -"), "/a/moved => ok")
	// The mount remembers only the last name of a hard link.
	process.requireResult("ok", "link 0 a/moved a/b/other")
	process.requireResult("ok", "open %d a/moved", unix.O_CREAT)
	require.Contains(t, process.execute("kept 0 -"), "/a/moved => ok")
	process.requireResult("ok", "unlink 0 a/moved")
	require.Contains(t, process.execute("kept 0 -"), "/a/moved (deleted) => ok")
}
