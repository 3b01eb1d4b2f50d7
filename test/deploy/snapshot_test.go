package deploy

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/loopimage"
)

// copyingCommand copies file by file, so its result is consistent only if the volume is paused.
const copyingCommand = `#!/bin/sh -e
host=$(dirname "$0")
if [ -e "$host/fail-$1" ]; then echo "the pool is full" >&2; exit 3; fi
case $1 in
create)
	mount=$(findmnt -n -o TARGET -T "$3" | tail -n 1) root=$(findmnt -n -o FSROOT -T "$3" | tail -n 1)
	tree=$host/copies/$2/$root/${3#"$mount"}
	mkdir -p "$(dirname "$tree")"
	cp -a "$3" "$tree" ;;
mount) mount --bind -o ro "$host/copies/$2" "$3" ;;
delete) rm -rf "$host/copies/$2" ;;
esac
`

func (h *host) installStorageCommand() {
	require.NoError(h.t, os.Mkdir(h.getPath("copies"), 0o700))
	// A file that this process has written gives ETXTBSY while a child of another test has not run its exec.
	runCommand(h.t, "sh", "-c", `printf %s "$1" >"$0"; chmod +x "$0"`, h.getPath("snapshot-command"), copyingCommand)
	h.detachSnapshotsAtEnd()
}

func (h *host) detachSnapshotsAtEnd() {
	h.t.Cleanup(func() {
		h.killServer()
		mountpoints, err := filepath.Glob(h.getPath("snapshots/*/*/mount"))
		require.NoError(h.t, err)
		for _, mountpoint := range mountpoints {
			require.NoError(h.t, loopimage.DetachMounts(mountpoint))
		}
	})
}

func (h *host) waitForCopyCount(expected int) {
	h.t.Helper()
	waitUntil(h.t, func() error {
		copies, err := os.ReadDir(h.getPath("copies"))
		records, _ := filepath.Glob(h.getPath("snapshots/*/*"))
		if err == nil && (len(copies) != expected || len(records) != expected) {
			err = fmt.Errorf("%s has the copies %v and the records %v, expected %d", h.Name, copies, records, expected)
		}
		return err
	})
}

func (h *host) listSnapshotNames() (names []string) {
	var rows []struct{ Name string }
	require.NoError(h.t, json.Unmarshal([]byte(h.run("snapshot", "list", "--json")), &rows))
	for _, row := range rows {
		names = append(names, row.Name)
	}
	return names
}

// waitForSessionCount is for a cluster with one mount.
func (h *host) waitForSessionCount(expected int) {
	h.t.Helper()
	waitUntil(h.t, func() error {
		if clients := h.run("clients"); !strings.Contains(clients, fmt.Sprintf(" %d/%[1]d ", expected)) {
			return fmt.Errorf("expected %d sessions:\n%s", expected, clients)
		}
		return nil
	})
}

const countSnapshotMounts = `grep -c "$MOUNT/.snapshots/" /proc/self/mountinfo || :`

func startShowWithSnapshots(t *testing.T) *host {
	store1 := startAuthority(t)
	store1.installStorageCommand()
	store1.run("volume", "add", "--allow-unsafe-file-system", "showA", store1.createShow())
	return store1
}

func TestSnapshotGuide(t *testing.T) {
	t.Parallel()
	store1 := startShowWithSnapshots(t)
	ws1 := store1.startWorkstation("ws1", "nelfs:/")
	require.Equal(t, "showA", ws1.runScript("ls -A $MOUNT"))
	commands := listGuideCommands(t, "snapshots.md")
	require.Len(t, commands, 6)

	require.Contains(t, store1.run(commands[0]...), "/.snapshots/showA/before-conform is on store1")
	require.Regexp(t, `showA +before-conform +\d{4}-\S+Z +store1 +-`, store1.run(commands[1]...))
	ws1.runScript("rm $MOUNT/showA/shot")
	require.Regexp(t, `drwxrwxrwx .* before-conform`, ws1.waitForScript("ls -l $MOUNT/.snapshots/showA"))
	require.Equal(t, "0", ws1.runScript(countSnapshotMounts))
	store1.waitForSessionCount(1)
	require.Equal(t, "frame", ws1.runScript("cp -p $MOUNT/.snapshots/showA/before-conform/shot $MOUNT/showA/; cat $MOUNT/showA/shot"))
	require.Equal(t, "1", ws1.runScript(countSnapshotMounts))
	for _, script := range []string{"echo >>shot", "touch new", "mkdir new", "rm shot", "mv shot new", "chmod 0 shot", "mkdir ../new"} {
		ws1.requireScriptFailure("Read-only file system", "cd $MOUNT/.snapshots/showA/before-conform; flock shot true; "+script)
	}
	store1.requireFailure("has 1 snapshots", "volume", "remove", "showA")

	finish := ws1.startScript("cd $MOUNT/.snapshots/showA/before-conform", "cat shot || :")
	store1.run(commands[2]...)
	store1.waitForCopyCount(0)
	ws1.waitForScript("test ! -e $MOUNT/.snapshots")
	require.Contains(t, finish(), "not connected")

	store1.run(commands[3]...)
	require.Regexp(t, `showA +24 +14 +0`, store1.run(commands[4]...))
	require.Equal(t, "frame\nframe", ws1.waitForScript("for period in hourly daily; do set -- $MOUNT/.snapshots/showA/$period-*; cat $1/shot; done"))

	store1.createTree("delivery")
	require.NoError(t, os.WriteFile(store1.getPath("disk/delivery/plate"), []byte("plate"), 0o666))
	commands[5][3] = "store1:" + store1.getPath("disk/delivery")
	store1.requireFailure("is on a writable mount", commands[5]...)
	runCommand(t, "mount", "--bind", "-o", "ro", store1.getPath("disk/delivery"), store1.getPath("disk/delivery"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(store1.getPath("disk/delivery"), unix.MNT_DETACH)) })
	store1.requireFailure("pass --read-only", commands[5][:4]...)
	store1.run(commands[5]...)
	store1.killServer()
	store1.startServer()
	require.Equal(t, "plate", ws1.waitForScript("flock $MOUNT/delivery/plate cat $MOUNT/delivery/plate"))
	ws1.requireScriptFailure("Read-only file system", "touch $MOUNT/delivery/new")
	require.JSONEq(t, `{"showA": {"access": "rw", "root": true}, "delivery": {"access": "ro", "root": true}}`, store1.run("export", "list", "--json", "--host", "ws1"))
}

// Each script is the first use of its snapshot.
func TestSnapshotIsMountedByItsFirstUse(t *testing.T) {
	t.Parallel()
	store1 := startShowWithSnapshots(t)
	scripts := []string{
		"cd $S; cat shot", "ls $S | grep -q shot; cat $S/shot", "stat $S/shot >/dev/null; echo frame", "find $S -name shot -exec cat {} +",
		"cp -a $S $HOST/copy; test $(stat -c %a $HOST/copy) = 777; cat $HOST/copy/shot", "test $(stat -c %d $S) = $(stat -c %d $S/shot); cat $S/shot",
		"for count in {1..16}; do cat $S/shot 2>&1 & done | uniq",
	}
	for index := range scripts {
		store1.run("snapshot", "create", "showA", fmt.Sprint(index))
	}
	ws1 := store1.startWorkstation("ws1", "nelfs:/")
	ws1.waitForScript(fmt.Sprint("ls $MOUNT/.snapshots/showA | grep -x ", len(scripts)-1))
	for index, script := range scripts {
		require.Equal(t, fmt.Sprint(index), ws1.runScript(countSnapshotMounts))
		require.Equal(t, "frame", ws1.runScript(fmt.Sprintf("S=$MOUNT/.snapshots/showA/%d; %s", index, script)))
	}
	ws1.requireScriptFailure("No such file", "ls $MOUNT/.snapshots/showA/absent")
	direct := store1.startWorkstation("ws2", "nelfs:/.snapshots/showA/0")
	finish := direct.startScript("cd $MOUNT; cat shot", "cat shot || :")
	store1.run("snapshot", "delete", "showA", "0")
	direct.waitForLog("msg=stopping")
	require.Regexp(t, "^frame\n.*not connected", finish())
}

func TestIdleSnapshotIsUnmounted(t *testing.T) {
	t.Parallel()
	store1 := startShowWithSnapshots(t)
	store1.run("snapshot", "create", "showA", "idle")
	store1.run("snapshot", "create", "showA", "busy")
	enrolled := store1.enroll(pki.RoleClient, "ws1")
	require.NoError(t, os.WriteFile(enrolled.getPath("mount.toml"), []byte("snapshot_idle_timeout = '1s'\n"+enrolled.readFile("mount.toml")), 0o600))
	ws1 := enrolled.startMount("nelfs:/")
	ws1.waitForScript("test -d $MOUNT/.snapshots/showA/busy")
	finish := ws1.startScript("cd $MOUNT/.snapshots/showA/busy; cat ../idle/shot", "cat shot ../idle/shot")
	ws1.waitForScript("test $(" + countSnapshotMounts + ") = 1")
	store1.waitForSessionCount(2)
	require.Equal(t, "frame\nframe\nframe", finish())
}

func TestSnapshotOutlastsRestartsAndUpgrades(t *testing.T) {
	t.Parallel()
	store1 := startShowWithSnapshots(t)
	store1.run("snapshot", "create", "showA", "first")
	store1.run("snapshot", "create", "showA", "second")
	ws1 := store1.startWorkstation("ws1", "nelfs:/")
	ws1.waitForScript("cat $MOUNT/.snapshots/showA/first/shot")
	ws1.runScript(fmt.Sprintf("kill -9 $(pgrep --parent %d --full mount-snapshot-inde[x])", ws1.mount.Process.Pid))
	ws1.waitForScript("cat $MOUNT/.snapshots/showA/second/shot")
	ws1.killMount()
	ws1 = ws1.startMount("nelfs:/")
	ws1.waitForScript("cat $MOUNT/.snapshots/showA/first/shot")

	finish := ws1.startScript("cd $MOUNT/.snapshots/showA/first; exec 3<shot", "cat - shot ../second/shot <&3")
	store1.killServer()
	store1.startServer()
	require.Contains(t, ws1.run("upgrade", ws1.getPath("mnt")), "took over")
	require.Equal(t, "frame\nframe\nframe", finish())
	ws1.run("umount.nelfs", ws1.getPath("mnt"))
	require.Equal(t, "0", ws1.runScript(`grep -c "$MOUNT" /proc/self/mountinfo || :`))
}

func (w *workstation) killMount() {
	_, _ = w.mount.Process.Kill(), w.mount.Wait()
	w.waitForScript("ls $MOUNT/showA 2>&1 | grep 'not connected'")
}

func TestSnapshotHasTodaysRulesAndRevocations(t *testing.T) {
	t.Parallel()
	store1 := startShowWithSnapshots(t)
	store1.restartWithUsers("ann:x:61001:100::/:\n", "")
	store1.run("snapshot", "create", "showA", "first")
	ws1 := store1.startWorkstation("ws1", "nelfs:/")
	ws1.waitForScript("cat $MOUNT/.snapshots/showA/first/secret")
	const readAsAnn = "cd $MOUNT/.snapshots/showA/first; setpriv --reuid 61001 --regid 100 --clear-groups cat "
	require.Equal(t, "frame", ws1.runScript(readAsAnn+"shot"))
	ws1.requireScriptFailure("Permission denied", readAsAnn+"secret")
	require.NoError(t, os.WriteFile(store1.getPath("passwd"), []byte("bob:x:61002:100::/:\n"), 0o644))
	store1.run("identity", "revoke", "61001")
	ws1.requireScriptFailure("Permission denied", readAsAnn+"shot")

	direct := store1.startWorkstation("ws2", "nelfs:/.snapshots/showA/first")
	direct.runScript("cat $MOUNT/shot")
	store1.run("export", "set", "showA", "--default", "none")
	direct.requireScriptFailure("Permission denied", "cat $MOUNT/shot")
	ws1.waitForScript(`test -z "$(ls -A $MOUNT)"`)
}

// The writer keeps two invariants: "counter" is at most one ahead of the last line of "lines", and "large" has one byte value.
func TestMirroredSnapshotIsConsistentAndOutlastsFailover(t *testing.T) {
	t.Parallel()
	store1, store2, store3 := startThreeServers(t)
	store2.installStorageCommand()
	store3.installStorageCommand()
	store1.run("volume", "add", "--allow-unsafe-file-system", "showA", store2.createShow(), store3.createTree("showA"))
	store1.run("volume", "wait-sync")
	ws1 := store1.startWorkstation("ws1", "nelfs:/")
	const writer = `cd $MOUNT/showA; exec 3>>lines; count=0
		for value in 0 1; do head -c 3M /dev/zero | tr '\0' $value >$HOST/$value; done
		write() { echo $((count += 1)) >new; mv new counter; echo $count >&3; dd if=$HOST/$((count % 2)) of=large bs=3M conv=notrunc status=none; }
		write; until [ -e $HOST/stop ]; do write; done &`
	finish := ws1.startScript(writer+" true", "touch $HOST/stop; wait $!")
	const snapshotCount = 4
	for index := range snapshotCount {
		require.Contains(t, store1.run("snapshot", "create", "showA", fmt.Sprint(index)), "is on store2 and store3")
	}
	require.Empty(t, finish())
	describeAll := func(w *workstation) string {
		w.waitForScript(fmt.Sprint("test -d $MOUNT/.snapshots/showA/", snapshotCount-1))
		return w.runScript(`check() { cd $1; last=$(tail -n 1 lines); seq $last | cmp - lines; test $(($(cat counter) - last >> 1)) = 0
			test $(tr -s 01 <large | wc -c) = 1; md5sum *; stat -c %y .; }
			for path in $MOUNT/.snapshots/showA/*; do check $path >$HOST/sums-${path##*/} & jobs+=($!); done
			for job in ${jobs[@]}; do wait $job; done; cat $HOST/sums-*`)
	}
	expected := describeAll(ws1)
	store2.killServer()
	require.Equal(t, expected, describeAll(store1.startWorkstation("ws2", "nelfs:/")))
	require.Equal(t, "frame", ws1.waitForScript("cat $MOUNT/.snapshots/showA/0/shot"))

	ws1.runScript("touch $MOUNT/showA/after-failover")
	require.Contains(t, store1.run("snapshot", "create", "showA", "degraded"), "the standby store2 has no copy")
	require.Contains(t, store1.run("snapshot", "delete", "showA", "--all"), "store2 frees the space later")
	store3.waitForCopyCount(0)
	store2.startServer()
	store2.waitForCopyCount(0)
}

func TestSnapshotOutlastsMove(t *testing.T) {
	t.Parallel()
	store1, store2, store3 := startThreeServers(t)
	store2.installStorageCommand()
	store3.installStorageCommand()
	store1.run("volume", "add", "--allow-unsafe-file-system", "showA", store2.createShow())
	store1.run("snapshot", "create", "showA", "before")
	store1.run("volume", "move", "--allow-unsafe-file-system", "showA", store3.createTree("showA"))
	formerState := store2.getPath("disk/showA.nelfs")
	require.NoError(t, errors.Join(os.RemoveAll(formerState), os.Mkdir(formerState, 0o700)))
	time.Sleep(2 * time.Second) // A replica's monitor writes once a second.
	require.NoError(t, os.Remove(formerState), "the source still writes to its state directory")
	require.NoError(t, os.RemoveAll(store2.getPath("disk")))
	store1.run("snapshot", "create", "showA", "after")
	ws1 := store1.startWorkstation("ws1", "nelfs:/.snapshots/showA/before")
	require.Equal(t, "frame", ws1.runScript("cat $MOUNT/shot"))
	store1.run("export", "set", "showA", "--default", "none")
	ws1.requireScriptFailure("Permission denied", "cat $MOUNT/shot")
	require.Equal(t, []string{"before", "after"}, store1.listSnapshotNames())
}

func TestScheduleDeletesTheOldest(t *testing.T) {
	t.Parallel()
	store1 := startShowWithSnapshots(t)
	for _, name := range []string{"oldest", "manual", "older"} {
		store1.run("snapshot", "create", "showA", name)
	}
	admin, err := control.LoadAdmin(store1.getPath("admin.toml"), discardLogger)
	require.NoError(t, err)
	require.NoError(t, admin.ChangeMap(t.Context(), func(clusterMap *config.ClusterMap) error {
		snapshots := clusterMap.Volumes["showA"].Snapshots
		snapshots[0].Period, snapshots[2].Period = "weekly", "weekly"
		return nil
	}))
	store1.run("snapshot", "schedule", "showA", "--weekly", "2")
	waitUntil(t, func() error {
		if names := store1.listSnapshotNames(); len(names) != 3 || names[0] != "manual" || !strings.HasPrefix(names[2], "weekly-") {
			return fmt.Errorf("the snapshots are %q", names)
		}
		return nil
	})
	store1.waitForCopyCount(3)

	require.NotRegexp(t, `(?m)^[^#\n]*(snapshot|weekly)[^/\n]*$`, store1.readFile("server/map.toml"), "earlier mounts refuse a map with an unknown key")
	require.NoError(t, admin.ChangeMap(t.Context(), func(clusterMap *config.ClusterMap) error {
		route := clusterMap.Volumes["showA"]
		route.Snapshots, route.SnapshotSchedule = nil, nil // as an earlier command sends them
		clusterMap.Volumes["showA"] = route
		return nil
	}))
	require.Len(t, store1.listSnapshotNames(), 3)
	require.JSONEq(t, `{"showA": {"hourly": 0, "daily": 0, "weekly": 2}}`, store1.run("snapshot", "schedule", "--json"))

	require.NoError(t, os.WriteFile(store1.getPath("fail-create"), nil, 0o600))
	store1.run("snapshot", "schedule", "showA", "--daily", "1")
	waitUntil(t, func() error {
		if status := store1.run("status"); !strings.Contains(status, "the pool is full") {
			return fmt.Errorf("the status lacks the failure:\n%s", status)
		}
		return nil
	})
}

func TestSnapshotCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.addVolume("showA", store1)
	store1.requireFailure("install a storage command as "+store1.getPath("snapshot-command"), "snapshot", "create", "showA")
	store1.installStorageCommand()
	store1.run("snapshot", "create", "showA", "first")
	clusterMap := store1.readFile("server/map.toml")
	for arguments, expected := range map[string]string{
		"snapshot create other":                             `there is no volume "other"`,
		"snapshot create showA first":                       `already has a snapshot "first"`,
		"snapshot create showA ../x":                        `expected a snapshot name`,
		"snapshot list other":                               `there is no volume "other"`,
		"snapshot delete showA":                             `either the names of snapshots or --all`,
		"snapshot delete showA first --all":                 `either the names of snapshots or --all`,
		"snapshot delete showA first second":                `has no snapshot "second"`,
		"snapshot schedule --hourly 1":                      `expected the volume`,
		"snapshot schedule showA --hourly -1":               `hourly: expected a count from 0 to 200, got -1`,
		"snapshot schedule showA --hourly 150 --daily 150":  `at most 200 scheduled snapshots`,
		"volume add other store1:/srv --path /.snapshots/x": `reserved for snapshots`,
	} {
		store1.requireFailure(expected, strings.Fields(arguments)...)
	}
	for _, action := range []string{"create", "mount"} {
		require.NoError(t, os.WriteFile(store1.getPath("fail-"+action), nil, 0o600))
		store1.requireFailure("exit status 3: the pool is full", "snapshot", "create", "showA", "second")
		store1.waitForCopyCount(1)
		require.NoError(t, os.Remove(store1.getPath("fail-"+action)))
	}
	require.Equal(t, clusterMap, store1.readFile("server/map.toml"))
	store1.startWorkstation("ws1", "nelfs:/showA").runScript("touch $MOUNT/resumed")
}
