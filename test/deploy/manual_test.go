package deploy

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// manual runs the commands of docs/guide/deployment.md, one code block at a time.
type manual struct {
	t        *testing.T
	machines map[string]*machine
	blocks   map[string][]string // by heading: those that have not run yet
	token    string
	// beforeFreeze, if not nil, precedes each fsfreeze --freeze.
	beforeFreeze func()
}

func newManual(t *testing.T, machines map[string]*machine) *manual {
	m := &manual{t: t, machines: machines, blocks: map[string][]string{}}
	for section := range strings.SplitSeq(readManual(t), "\n## ") {
		heading, _, _ := strings.Cut(section, "\n")
		for _, match := range regexp.MustCompile("(?s)```console\n(.*?)\n```").FindAllStringSubmatch(section, -1) {
			m.blocks[heading] = append(m.blocks[heading], match[1])
		}
	}
	return m
}

// runBlock runs the next block under heading, and returns its last command's output.
func (m *manual) runBlock(heading string) (output string) {
	m.t.Helper()
	require.NotEmpty(m.t, m.blocks[heading], heading)
	for line := range strings.SplitSeq(m.blocks[heading][0], "\n") {
		name, command, _ := strings.Cut(line, "# ")
		host := m.machines[name]
		require.NotNil(m.t, host, line)
		command = strings.NewReplacer(
			"TOKEN", m.token,
			"SNAPSHOT_DEVICE", "/shared/snapshot.img",
			"SNAPSHOT", "cp --sparse=always /shared/"+name+".img /shared/snapshot.img",
			"RESTORE", "mv /shared/snapshot.img /shared/"+name+".img",
		).Replace(command)
		if strings.HasPrefix(command, "fsfreeze --freeze") && m.beforeFreeze != nil {
			m.beforeFreeze()
		}
		if strings.HasPrefix(command, "ls ") { // A mount learns of a change a little later.
			output = host.waitUntil(command)
		} else {
			output = host.run(command)
		}
		if strings.HasPrefix(command, "nelfs token create") {
			m.token = output
		}
	}
	if m.blocks[heading] = m.blocks[heading][1:]; len(m.blocks[heading]) == 0 {
		delete(m.blocks, heading)
	}
	return output
}

// createTreeScript fills the directory $tree with what a copy could lose.
const createTreeScript = `mkdir -p $tree/shot && cd $tree && chmod 1777 .
	echo $tree >shot/file && chown 1234:5678 shot/file && ln shot/file link && ln -s shot/file symlink
	setfacl -m u:4321:rw shot/file && setfacl -d -m g:99:rx shot && setfattr -n user.color -v red shot/file
	truncate --size 3M sparse && touch -d 2001-02-03 shot/file`

// describeTree lists the names, attributes and contents below directory.
func (m *machine) describeTree(directory string) string {
	m.t.Helper()
	return m.run(`cd ` + directory + ` && find . -mindepth 1 \( -type d -printf '%p %m %U %G\n' -o -printf '%p %y %m %U %G %n %s %Ts %l\n' \) | sort
		find . -type f | sort | xargs md5sum && find . ! -type l | sort | xargs getfattr -d -m 'user|posix_acl' -e hex`)
}

// bootStudio starts the manual's four hosts, with the package and some trees.
// They have no systemd, NFS server or volume manager: testdata/systemctl, an
// empty exportfs and a copy of the disk's image stand in for them.
func bootStudio(t *testing.T, store2FileSystem string) (_ *manual, store1, store2, store3, ws1 *machine) {
	machines := bootNetwork(t, createSharedDirectory(t), "store1", "store2", "store3", "ws1")
	store1, store2, store3, ws1 = machines["store1"], machines["store2"], machines["store3"], machines["ws1"]
	for _, m := range machines {
		m.run("dpkg -i /shared/nelfs_*.deb && mkdir -p /shared/backup /mnt/snapshot /studio/home && ln -s /shared/backup /backup && ln -sf /bin/true /usr/local/bin/exportfs")
	}
	store1.attachDisk("xfs")
	store2.attachDisk(store2FileSystem)
	store3.attachDisk("xfs")
	store1.run("tree=/srv/disk1/projects; " + createTreeScript)
	store2.run("for tree in /srv/disk1/{renders,assets,home}; do " + createTreeScript + "; done")
	return newManual(t, machines), store1, store2, store3, ws1
}

// mirrorHeadings are the sections that TestMirroringManual runs.
var mirrorHeadings = []string{"Mirror a volume", "Back up a mirrored volume", "Replace a server"}

// TestDeploymentManual runs every other command of docs/guide/deployment.md.
func TestDeploymentManual(t *testing.T) {
	t.Parallel()
	manual, store1, store2, _, ws1 := bootStudio(t, "ext4")
	for _, heading := range mirrorHeadings {
		delete(manual.blocks, heading)
	}
	original := store1.describeTree("/srv/disk1/projects")
	manual.runBlock("Serve an existing tree")
	require.Equal(t, "link\nshot\nsparse\nsymlink", manual.runBlock("Serve an existing tree"))
	require.Equal(t, original, ws1.describeTree("/mnt/nelfs/projects"))
	_, err := ws1.try("touch /mnt/nelfs/projects/shot/new")
	require.ErrorContains(t, err, "Permission denied")
	manual.runBlock("Serve an existing tree")
	ws1.run("touch /mnt/nelfs/projects/shot/new")
	manual.runBlock("Back up and restore the authority") // Everything below is missing from this backup.

	manual.runBlock("Add servers and volumes")
	require.Equal(t, store2.describeTree("/srv/disk1/renders"), ws1.describeTree("/mnt/nelfs/shows/renders"))

	_, err = store1.try("nelfs volume add-replica renders store3:/srv/disk1/renders")
	require.ErrorContains(t, err, "/srv/disk1 is on XFS, and the primary's tree on ext4")

	require.Regexp(t, `store1 +server +\S+ +store1:7440, authority`, manual.runBlock("Administer from another host"))
	manual.runBlock("Revoke or reinstall a host")
	_, err = ws1.try("nelfs host list")
	require.ErrorContains(t, err, "the server refuses this host's certificate")
	_, err = ws1.try("timeout --signal KILL 1 cat /mnt/nelfs/shows/renders/link")
	require.Error(t, err)
	manual.runBlock("Revoke or reinstall a host")

	checkMoveFromNFS(t, manual, store2, ws1)
	checkBackup(t, manual, store2, ws1)

	expectedVolumes := store1.run("nelfs volume list")
	store1.run("systemctl stop nelfs-server && rm -r /etc/nelfs")
	ws1.run("cat /mnt/nelfs/shows/renders/link")
	manual.runBlock("Back up and restore the authority")
	store1.waitUntil("nelfs volume list | grep renders")
	require.Equal(t, expectedVolumes, store1.run("nelfs volume list"))
	ws1.waitUntil("cat /mnt/nelfs/projects/link")
	_, err = store1.try("nelfs host revoke store2")
	require.ErrorContains(t, err, "--unlisted")
	store1.run("nelfs host revoke --unlisted --role server store2")
	store2.waitUntil("grep -q 'refuses this host' /var/log/nelfs-server.log")
	require.Empty(t, manual.blocks, "the manual has commands that this test does not run")
}

func checkMoveFromNFS(t *testing.T, manual *manual, server, workstation *machine) {
	original := server.describeTree("/srv/disk1/home")
	manual.runBlock("Move from NFS")
	workstation.waitUntil("ls /mnt/nelfs/home")
	manual.runBlock("Move from NFS")
	require.Equal(t, original, workstation.describeTree("/studio/home"))
	workstation.run("cd /studio/home && cp -a shot copy && mv sparse renamed && rm link && echo more >>shot/file")
	changed := workstation.describeTree("/studio/home")
	manual.runBlock("Move back to NFS")
	manual.runBlock("Move back to NFS")
	require.Equal(t, changed, server.describeTree("/srv/disk1/home"))
	require.Empty(t, server.run("find /proc/$(cat /run/nelfs-server.pid)/fd -lname '/srv/disk1/home*' 2>/dev/null || true"))
	workstation.waitUntil("test ! -e /mnt/nelfs/home")
}

// checkBackup takes the snapshot while a writer appends number N to a log and
// then renames a file to N, so that any consistent state is easy to recognize.
func checkBackup(t *testing.T, manual *manual, server, workstation *machine) {
	const mount = "/mnt/nelfs/shows/renders"
	original := workstation.describeTree(mount + "/shot")
	workstation.run("mkdir " + mount + "/job && cd " + mount + "/job && touch 0.done")
	writerResult := make(chan error, 1)
	go func() {
		_, err := workstation.try("cd " + mount + `/job
			for ((number = 1; ; number++)); do echo $number >>log; mv $((number - 1)).done $number.done; [ ! -e /tmp/stop ] || break; done`)
		writerResult <- err
	}()
	countLines := func(atLeast int) int {
		count, err := strconv.Atoi(workstation.waitUntil(fmt.Sprintf("count=$(wc -l <%s/job/log) && ((count >= %d)) && echo $count", mount, atLeast)))
		require.NoError(t, err)
		return count
	}
	countBefore := countLines(20)
	manual.runBlock("Back up a volume")
	countAfter := countLines(0)
	countLines(countAfter + 20)
	workstation.run("touch /tmp/stop")
	require.NoError(t, <-writerResult, "a snapshot is only a delay")
	manual.runBlock("Back up a volume")

	for _, heading := range []string{"Restore a snapshot", "Restore an archive"} {
		manual.runBlock(heading)
		workstation.waitUntil("ls " + mount + "/job && test ! -e " + mount + "/marker")
		count := countLines(0)
		require.True(t, countBefore <= count && count <= countAfter, "%s: %d lines, expected %d to %d", heading, count, countBefore, countAfter)
		workstation.run(fmt.Sprintf("seq %d | cmp - %s/job/log", count, mount))
		require.Contains(t, []string{fmt.Sprint(count-1, ".done\nlog"), fmt.Sprint(count, ".done\nlog")}, workstation.run("ls "+mount+"/job"), heading)
		require.Equal(t, original, workstation.describeTree(mount+"/shot"), heading)
		workstation.run("touch " + mount + "/marker")
	}
	server.run("test -e /srv/disk1/renders/marker") // A removed volume keeps its files.
}

// checkMirroredBackup starts with server as the standby, under calls that a standby is slow to apply.
func checkMirroredBackup(t *testing.T, manual *manual, administrator, server, workstation *machine) {
	writerResult := make(chan error, 1)
	go func() {
		_, err := workstation.try(`for writer in {1..8}; do (
			mkdir -p /mnt/nelfs/assets/job/$writer && cd /mnt/nelfs/assets/job/$writer
			for ((number = 1; ; number++)); do
				fallocate -l 4096 new; mv new $number; echo ./$writer/$number >>/tmp/returned; [ ! -e /tmp/stop ] || break
			done) & pids+=($!); done
			for pid in ${pids[@]}; do wait $pid; done`)
		writerResult <- err
	}()
	workstation.waitUntil("(($(wc -l </tmp/returned) >= 100))")
	var returned string
	manual.beforeFreeze = func() { returned = workstation.run("cat /tmp/returned") }
	manual.runBlock("Back up a mirrored volume")
	workstation.run("touch /tmp/stop")
	require.NoError(t, <-writerResult, "a snapshot is only a delay")
	archived := server.run("mount -o ro,nouuid,norecovery /shared/snapshot.img /mnt/snapshot && (cd /mnt/snapshot/assets/job && find .) && umount /mnt/snapshot")
	require.Subset(t, strings.Fields(archived), strings.Fields(returned))
	administrator.run("rm /shared/snapshot.img && nelfs volume wait-sync && nelfs volume switch assets store2 && nelfs volume wait-sync")
	workstation.run("rm -r /mnt/nelfs/assets/job")
}

func TestMirroringManual(t *testing.T) {
	t.Parallel()
	manual, store1, store2, store3, ws1 := bootStudio(t, "xfs")
	for len(manual.blocks["Serve an existing tree"]) > 0 {
		manual.runBlock("Serve an existing tree")
	}
	manual.runBlock("Add servers and volumes")
	require.Regexp(t, `projects +/projects +store1:/srv/disk1/projects store3:/srv/disk1/projects`, manual.runBlock("Mirror a volume"))
	store1.run("nelfs volume wait-sync assets")
	require.Equal(t, store1.describeTree("/srv/disk1/projects"), store3.describeTree("/srv/disk1/projects"))
	ws1.waitUntil("echo before >/mnt/nelfs/assets/new")
	checkMirroredBackup(t, manual, store1, store3, ws1)

	store2.run("kill -KILL $(cat /run/nelfs-server.pid)")
	ws1.run("echo after >>/mnt/nelfs/assets/new")
	store2.waitUntil("rm -rf /etc/nelfs /var/lib/nelfs /srv/disk1/*")
	manual.runBlock("Replace a server")

	// Only the replacement is left of the pair, and only with it do the coordinators have a majority.
	expected := ws1.describeTree("/mnt/nelfs/assets")
	store1.waitUntil("nelfs volume compare assets")
	store3.run("kill -KILL $(cat /run/nelfs-server.pid)")
	require.Equal(t, "before\nafter", ws1.run("cat /mnt/nelfs/assets/new"))
	require.Equal(t, expected, ws1.describeTree("/mnt/nelfs/assets"))
	for _, heading := range mirrorHeadings {
		require.Empty(t, manual.blocks[heading])
	}
}
