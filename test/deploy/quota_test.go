package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/ops/quota"
)

const quotaOptions = "usrquota,prjquota"

// attachQuotaDisk mounts a new file system with quotas at name in the host's directory.
func (h *host) attachQuotaDisk(fileSystem, name string) loopimage.Image {
	image := loopimage.Image{Path: h.getPath(name + ".img"), Mountpoint: h.getPath(name), FileSystem: fileSystem}
	require.NoError(h.t, image.Format(2<<30, map[string][]string{"ext4": {"-O", "quota,project"}}[fileSystem]...))
	if err := image.Mount(quotaOptions); err != nil {
		h.t.Skipf("this needs a kernel with CONFIG_QFMT_V2 and CONFIG_XFS_QUOTA: SUITES=test/deploy TEST_FLAGS=-test.run=Quota make test-kernels: %v", err)
	}
	h.t.Cleanup(func() {
		h.killServer()
		require.NoError(h.t, image.Unmount())
	})
	return image
}

// createOpenTree returns SERVER:/DIRECTORY for a new directory on image, in which everybody may create files.
func (h *host) createOpenTree(image loopimage.Image) string {
	require.NoError(h.t, errors.Join(os.Mkdir(image.Mountpoint+"/tree", 0o777), os.Chmod(image.Mountpoint+"/tree", 0o777)))
	return h.Name + ":" + image.Mountpoint + "/tree"
}

func (h *host) readQuotaReport(arguments ...string) (rows []quota.Row) {
	require.NoError(h.t, json.Unmarshal([]byte(h.run(append([]string{"quota", "report", "--json"}, arguments...)...)), &rows))
	return rows
}

// asUser returns a script that runs script as uid, which every host has. On ext4, root has no limits.
func asUser(uid int, script string) string {
	return fmt.Sprintf("cd $MOUNT; umask 0; setpriv --reuid %d --regid %[1]d --clear-groups bash -ec '%s'", uid, script)
}

func runOnFileSystems(t *testing.T, test func(t *testing.T, fileSystem string)) {
	for _, fileSystem := range []string{"xfs", "ext4"} {
		t.Run(fileSystem, func(t *testing.T) { test(t, fileSystem) })
	}
}

const quotaMessage = "Disk quota exceeded"

func TestQuotaGuide(t *testing.T) {
	runOnFileSystems(t, func(t *testing.T, fileSystem string) {
		store1 := startAuthority(t)
		shows, home := store1.attachQuotaDisk(fileSystem, "shows"), store1.attachQuotaDisk(fileSystem, "home")
		store1.run("volume", "add", "shows", store1.createOpenTree(shows))
		store1.run("volume", "add", "home", store1.createOpenTree(home))
		ws1 := store1.startWorkstation("ws1", "nelfs:/")
		ws1.runScript(asUser(1, "mkdir -p shows/{A/seq/inner,B}; for path in shows/A/seq shows/A/seq/inner home; do fallocate --length 1M $path/old; done"))
		commands := listGuideCommands(t, "quotas.md")
		require.Len(t, commands, 5)

		store1.run("quota", "set", "/shows/A/seq/inner", "--files", "3")
		store1.run(commands[0]...)
		store1.run(commands[1]...)
		require.Regexp(t, `/shows/A +1\.0M +200\.0T +3 +20000000 +0%\n/shows/A/seq/inner +1\.0M +- +2 +3 +66%`, store1.run(commands[2]...))
		require.Regexp(t, `/home +daemon +1\.0M +500\.0G +1 +- +0%`, store1.run(commands[3]...))
		ws1.requireScriptFailure(quotaMessage, asUser(1, "touch shows/A/seq/inner/third; echo created; touch shows/A/seq/inner/fourth"))
		ws1.runScript("test -e $MOUNT/shows/A/seq/inner/third")

		store1.run("quota", "set", "/shows/A", "--bytes", "12M")
		require.Equal(t, []string{"Size", "12M", "2.0G"}, strings.Fields(ws1.runScript("df -h --output=size $MOUNT/shows/A/seq $MOUNT/shows/B")))
		const fill = "for writer in {1..8}; do dd if=/dev/zero of=shows/A/$writer bs=$((writer << 14)) 2>&1 & done | grep -o \"" + quotaMessage + "\" | wc -l"
		require.Equal(t, "8", ws1.runScript(asUser(1, fill+"; fallocate --length 30M shows/B/large")))
		require.InDelta(t, 12<<20, store1.readQuotaReport("/shows/A/1")[0].Bytes, 120<<10)
		ws1.requireScriptFailure(quotaMessage, asUser(1, "dd if=/dev/zero of=shows/A/1 bs=4M seek=9 count=1"))
		ws1.requireScriptFailure(quotaMessage, asUser(1, "fallocate --length 30M shows/A/1"))

		store1.run("quota", "set", "/home", "--each-user", "2M")
		ws1.requireScriptFailure(quotaMessage, asUser(1, "head -c 1536K /dev/zero >home/1"))
		ws1.requireScriptFailure(quotaMessage, asUser(2, "head -c 3M /dev/zero >home/2")) // the disk has not seen this user
		ws1.runScript(asUser(3, "head -c 1536K /dev/zero >home/3"))
		ws1.runScript("head -c 3M /dev/zero >$MOUNT/home/root")

		expected := store1.readQuotaReport()
		require.NoError(t, shows.ShutDown())
		store1.killServer()
		require.NoError(t, errors.Join(shows.Unmount(), shows.Mount(quotaOptions)))
		store1.startServer()
		require.Equal(t, expected[0].Files, store1.readQuotaReport()[0].Files)
		ws1.requireScriptFailure(quotaMessage, asUser(1, "head -c 1M /dev/zero >shows/A/new"))

		ws1.runScript("mv $MOUNT/shows/A $MOUNT/shows/renamed")
		require.Contains(t, store1.run("quota", "report"), "/shows/A (?)")
		store1.run("quota", "set", "/shows/renamed", "--files", "none")
		require.NotContains(t, store1.run("quota", "report"), "/shows/A")
		ws1.runScript("mv $MOUNT/shows/renamed $MOUNT/shows/A")
		store1.run("quota", "set", "/shows/A", "--files", "none")
		store1.run(commands[4]...)
		store1.run("quota", "clear", "/home")
		ws1.runScript(asUser(1, "head -c 3M /dev/zero | tee shows/A/new >home/1; ln shows/A/seq/old shows/B/"))
		require.Len(t, store1.readQuotaReport(), 1)
	})
}

// mappingScript sizes a file, closes it, and stores as a linker does. With a third argument, it then runs that command before it exits.
const mappingScript = `import ctypes, os, sys
size, libc = int(sys.argv[2]) << 20, ctypes.CDLL(None)
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, size)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, ctypes.c_size_t(size), 3, 1, descriptor, ctypes.c_long(0))
os.close(descriptor)
ctypes.memset(address, ord("x"), size)
if sys.argv[3:]:
    os.system(sys.argv[3])
`

func TestQuotaLosesNoAcceptedStore(t *testing.T) {
	t.Setenv("MAPPING_SCRIPT", mappingScript)
	const store, countLostBytes = `/usr/bin/python3 -c "$MAPPING_SCRIPT"`, `for path in "$@"; do tr -d x <$path; done | wc -c`
	runOnFileSystems(t, func(t *testing.T, fileSystem string) {
		store1 := startAuthority(t)
		image := store1.attachQuotaDisk(fileSystem, "disk")
		store1.run("volume", "add", "shows", store1.createOpenTree(image))
		ws1 := store1.startWorkstation("ws1", "nelfs:/shows")
		for _, flag := range []string{"--bytes", "--each-user"} {
			store1.run("quota", "set", "/shows", flag, "10M")
			output := ws1.runScript(asUser(1, `for linker in {1..4}; do (`+store+` $linker 6 && echo ok $linker || echo status $?) 2>/dev/null & done | sort`))
			require.Regexp(t, `^(ok \d\n)?(status 135\n?){3,4}$`, output, "at most one fits, and the others get SIGBUS")
			if linked, isLinked := strings.CutPrefix(output, "ok "); isLinked {
				require.Equal(t, "0", ws1.runScript("set -- $MOUNT/"+linked[:1]+"; "+countLostBytes))
			}
			ws1.runScript(asUser(1, "rm ?"))

			// A writer takes the quota between the stores and their writeback.
			require.Contains(t, ws1.runScript(asUser(1, store+` output 6 "dd if=/dev/zero of=filler bs=64K"`)), quotaMessage)
			require.Equal(t, "0", ws1.runScript("set -- $MOUNT/output; "+countLostBytes))
			ws1.requireScriptFailure(quotaMessage, asUser(1, "head -c 1M /dev/zero >>filler"))
			ws1.runScript(asUser(1, "rm output filler"))

			// Holes that were only loaded keep no quota.
			const load = `import mmap; file = open("sparse", "w+b"); file.truncate(30 << 20); print(mmap.mmap(file.fileno(), 0).read().count(0) >> 20)`
			require.Equal(t, "30", ws1.runScript("export LOAD='"+load+"'; "+asUser(1, `/usr/bin/python3 -c "$LOAD"; rm sparse`)))
			store1.run("quota", "clear", "/shows")
		}
	})
}

func TestQuotaOutlastsMoveAndFailover(t *testing.T) {
	runOnFileSystems(t, func(t *testing.T, fileSystem string) {
		store1, store2, store3 := startThreeServers(t)
		var locations []string
		for _, server := range []*host{store1, store2, store3} {
			locations = append(locations, server.createOpenTree(server.attachQuotaDisk(fileSystem, "disk")))
		}
		store1.run("volume", "add", "shows", locations[0])
		ws1 := store1.startWorkstation("ws1", "nelfs:/shows")
		ws1.runScript(asUser(1, "mkdir -p A B/{1..20}; head -c 1M /dev/zero | tee A/old >B/old; touch B/{1..20}/file"))
		store1.run("quota", "set", "/shows/A", "--bytes", "2M")
		store1.run("quota", "set", "/shows", "--each-user", "8M")
		store1.requireFailure("enforces no project quotas", "volume", "move", "--allow-unsafe-file-system", "shows", "store2:"+store2.getPath("plain"))
		store1.run("volume", "move", "shows", locations[1])
		ws1.requireScriptFailure(quotaMessage, asUser(1, "head -c 2M /dev/zero >A/new"))

		store1.run("volume", "add-replica", "shows", locations[2])
		store1.run("volume", "wait-sync")
		finish := ws1.startScript(`cd $MOUNT/B; until [ -e $HOST/stop ]; do touch new; perl -e 'rename("new", "saved") or die $!'; done & true`, "touch $HOST/stop; wait $!")
		require.JSONEq(t, `{"assigned_count": 0}`, store1.run("quota", "set", "--json", "/shows/A", "--files", "10"))
		store1.run("quota", "set", "/shows/B", "--bytes", "2M")
		require.Empty(t, finish())
		store1.run("volume", "compare", "shows")
		expected := store1.readQuotaReport()
		require.Equal(t, uint64(43), expected[1].Files)

		store2.killServer()
		ws1.requireScriptFailure(quotaMessage, asUser(2, "head -c 2M /dev/zero >B/new"))
		ws1.requireScriptFailure(quotaMessage, asUser(2, "head -c 9M /dev/zero >new"))
		require.Equal(t, uint64(44), store1.readQuotaReport()[1].Files)
		store1.requireFailure("while its standby is in sync", "quota", "set", "/shows/B/1", "--bytes", "1M")
		require.Contains(t, store1.run("quota", "set", "/shows/B", "--bytes", "none"), "store2 gets the limits when it returns")
		ws1.runScript(asUser(3, "head -c 3M /dev/zero >B/unlimited"))
	})
}

func TestQuotaCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	image := loopimage.Image{Path: store1.getPath("disk.img"), Mountpoint: store1.getPath("disk"), FileSystem: "xfs"}
	require.NoError(t, errors.Join(image.Format(1<<30), image.Mount()))
	t.Cleanup(func() {
		store1.killServer()
		require.NoError(t, image.Unmount())
	})
	store1.addVolume("shows", store1)
	clusterMap := store1.readFile("server/map.toml")
	for arguments, expected := range map[string]string{
		"quota set /shows":                  "[bytes files each-user each-user-files] is required",
		"quota set /shows --bytes 0":        "expected a positive size",
		"quota set /shows --bytes 5TB":      "expected a positive size",
		"quota set /shows --files -1":       "expected a positive count",
		"quota set shows --bytes 1G":        "expected an absolute path",
		"quota set /showsA --bytes 1G":      `"/showsA" is in no volume`,
		"quota set /shows/A --each-user 1G": "give its path, /shows",
		"quota set /shows --bytes 1G":       "enforces no project quotas; stop the server, unmount the file system, and mount it with the option prjquota",
		"quota set /shows --each-user 1G":   "mount it with the option usrquota",
		"quota clear /shows":                "/shows has no quota",
		"quota report /other":               `"/other" is in no volume`,
		"quota report --by group":           `expected "directory" or "user"`,
		"quota report /shows --by user":     "enforces no user quotas",
	} {
		store1.requireFailure(expected, strings.Fields(arguments)...)
	}
	require.Equal(t, clusterMap, store1.readFile("server/map.toml"))
	require.Equal(t, "[]", store1.run("quota", "report", "--json"))
}
