package operate_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/internal/ops/trace"
	"nelmark.example/nelfs/test/testcluster"
)

func TestStatusNamesDeadAndPausedServers(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 3})
	require.Contains(t, c.runAdmin(0, "status").output, "3 of 3 servers are up, and 3 of 3 volumes are ok")
	require.Empty(t, queryAdmin[admin.Status](c, 0, "status").Problems)

	c.KillNode("server1")
	c.PauseNode("server2")
	defer c.ResumeNode("server2")
	status := queryAdmin[admin.Status](c, 1, "status")
	for index, expected := range []string{admin.StateOK, admin.StateUnavailable, admin.StateUnavailable} {
		require.Equal(t, expected, status.Volumes[index].State)
		require.Equal(t, index == 0, status.Servers[index].IsUp)
	}
	require.Equal(t, 2, status.Volumes[0].ConnectedCount)
	require.Positive(t, status.Volumes[0].AvailableSize)
	require.Len(t, status.Problems, 4)
	for _, problem := range status.Problems {
		require.NotEmpty(t, problem.Remedy)
	}
	c.ResumeNode("server2")
	partial := c.runAdmin(1, "clients")
	require.Regexp(t, `client0 .* 2/2`, partial.output)
	require.Contains(t, partial.errorOutput, "lacks 1 of 3 servers")
}

func TestTopAttributesLoad(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 2})
	hotFile := filepath.Join(c.GetMountPath(1, 1), "show", "shot", hostileName)
	runShell(t, `mkdir -p "$(dirname "$1")"; head -c 1000 /dev/zero >"$1"`, hotFile)
	startProcess(t, asNobody(newShell(t, `echo ready; while :; do read -r _ <"$1" || :; done`, hotFile)), "ready")
	startProcess(t, newShell(t, `echo ready; while :; do test -e "$1" || sleep 0.2; done`, c.GetMountPath(0, 0)+"/absent"), "ready")

	top := queryAdmin[admin.Top](c, 0, "top")
	for expected, rows := range map[string][]admin.Row{"vol1": top.Volumes, "client1": top.Hosts, "65534": top.Users, "/vol1/show/shot/" + escapedName: top.Paths} {
		require.Equal(t, expected, rows[0].Name)
		require.Positive(t, rows[0].Size)
		require.GreaterOrEqual(t, len(rows), 2)
	}
	require.Equal(t, "/vol1/show", queryAdmin[admin.Top](c, 0, "top", "--depth", "1").Paths[0].Name)
	require.Equal(t, "/vol0/absent", queryAdmin[admin.Top](c, 0, "top", "--sort", "errors").Paths[0].Name)
	for _, filter := range [][]string{{"--host", "client0"}, {"--user", "root"}, {"--volume", "vol0"}} {
		require.Len(t, queryAdmin[admin.Top](c, 0, append(filter, "top")...).Hosts, 1)
	}
	require.Regexp(t, `(?s)nobody \(65534\).*/vol1/show/shot/a\\x1b`, c.runAdmin(0, "top").output)
	for _, arguments := range [][]string{{"--sort", "size"}, {"--rows", "0"}, {"--interval", "1h"}, {"--volume", "absent"}, {"--user", "no-such-user"}} {
		require.Contains(t, c.runAdmin(1, append(arguments, "top")...).errorOutput, arguments[1])
	}
}

// holdLock takes an flock, and after a line of input writes through that descriptor.
const holdLock = `exec 3>>"$1"; echo starting; flock 3; echo locked; read -r _; if echo data >&3; then echo write succeeded; else echo write failed; fi`

func TestEvictionFreesOnlyADeadClientsLock(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 2, Lease: time.Hour})
	paths := [2]string{filepath.Join(c.GetMountPath(0, 1), hostileName), filepath.Join(c.GetMountPath(1, 1), hostileName)}
	holder := startProcess(t, newShell(t, holdLock, paths[0]), "locked")
	waiter := startProcess(t, newShell(t, holdLock, paths[1]), "starting")
	for len(queryAdmin[admin.LockList](c, 0, "locks").Locks) < 2 {
		time.Sleep(100 * time.Millisecond)
	}
	for _, path := range []string{paths[1], "/vol1/" + hostileName} {
		users := queryAdmin[admin.FileUsers](c, 0, "holders", path)
		require.Len(t, users.Holders, 2)
		require.Equal(t, admin.Holder{Mount: admin.Mount{Host: "client0", Mountpoint: filepath.Dir(c.GetMountPath(0, 0))}, Uses: []string{"reference", "write"}, IsConnected: true}, users.Holders[0])
		for index, lock := range users.Locks {
			require.Equal(t, []any{fmt.Sprint("client", index), "/vol1/" + escapedName, "flock", "write", index == 1}, []any{lock.Host, lock.Path, lock.Family, lock.Type, lock.IsWaiting})
		}
		require.Len(t, users.Locks, 2)
	}
	require.Regexp(t, `client0 +\d+ +held +flock +write +0-EOF +/vol1/a`, c.runAdmin(0, "holders", paths[0]).output)
	require.Len(t, queryAdmin[admin.LockList](c, 0, "locks", "client1").Locks, 1)
	require.Contains(t, c.runAdmin(1, "holders", "/vol1/absent").errorOutput, "no such file")
	require.Contains(t, c.runAdmin(1, "holders", "/elsewhere").errorOutput, "in no volume")
	require.Contains(t, c.runAdmin(1, "evict", "client9").errorOutput, "no such session")
	require.Contains(t, c.runAdmin(1, "evict", "").errorOutput, "needs a host")
	require.Contains(t, c.runAdmin(1, "evict", "client0").output, "the client is alive")
	require.Equal(t, 1, queryAdmin[[]admin.ClientState](c, 0, "clients", "client0")[0].LockCount)

	c.PauseNode("client0")
	evictions := c.runAdmin(0, "evict", "client0")
	require.Equal(t, 2, strings.Count(evictions.output, "evicted"))
	waiter.readUntil("locked")
	require.Regexp(t, `session evicted.* host=client0 .* by=admin`, c.ReadLog("server1"))
	require.Empty(t, queryAdmin[[]admin.ClientState](c, 0, "clients", "client0"))
	c.ResumeNode("client0")
	fmt.Fprintln(holder.input)
	require.Contains(t, holder.readUntil("write failed"), "Input/output error")

	c.runAdmin(0, "evict", "client1", "--volume", "vol1", "--force")
	runShell(t, `flock -n "$1" true; test ! -s "$2"`, paths[0], paths[1])
	fmt.Fprintln(waiter.input)
	waiter.readUntil("write failed")
	c.waitForPage("server1", "/metrics", 200, `nelfs_server_evicted_sessions_total{volume="vol1"} 2`)
}

func TestOnlyAnAdministratorMayAsk(t *testing.T) {
	c := startCluster(t, testcluster.Options{Clients: 1})
	settings, err := config.LoadAdmin(c.GetAdminPath())
	require.NoError(t, err)
	for role, host := range map[pki.Role]string{pki.RoleClient: "client0", pki.RoleServer: "server0"} {
		credentials, err := pki.LoadCredentials(config.Source{}, c.GetAuthority().GetFiles(role, host), role)
		require.NoError(t, err)
		asker := &admin.Cluster{Client: control.NewClient(credentials, settings.ClusterMap), Timeout: waitTimeout}
		getError := func(_ any, err error) string { return fmt.Sprint(err) }
		for _, refusal := range []string{
			getError(asker.Evict(t.Context(), admin.Selection{Mount: admin.Mount{Host: "client0"}}, true)),
			getError(asker.ListClients(t.Context(), admin.Selection{})),
			getError(asker.ListLocks(t.Context(), admin.Selection{})),
			getError(asker.FindHolders(t.Context(), "/vol0")),
			getError(asker.SampleCalls(t.Context(), admin.TopQuery{Duration: time.Millisecond, SortKey: "calls", RowCount: 1})),
			asker.ReadStatus(t.Context()).Problems[0].Detail,
			asker.Diagnose(t.Context())[0].Detail,
		} {
			require.Contains(t, refusal, "needs a certificate with a role")
		}
	}
	refused := runCommand(t, asNobody(c.newCommand("evict", "client0", "--force", "--config", c.GetAdminPath())))
	require.Contains(t, refused.errorOutput, "permission denied")
	require.NotContains(t, c.ReadLog("server0"), "evicted")

	runShell(t, `echo secret >"$1/secret"`, c.GetMountPath(0, 0))
	for _, node := range []string{"server0", "client0"} {
		c.waitForPage(node, "/debug/pprof/", 404, "")
		_, page := fetchPage("http://" + c.getMetricsAddress(node) + "/metrics")
		require.Contains(t, page, `op="create"`)
		require.NotRegexp(t, "secret|client0|"+c.GetDirectory(), page)
	}
}

func TestTraceShowsEachUserOnlyItsOwnCalls(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 2, Clients: 1})
	root := c.GetMountPath(0, 0)
	all := startProcess(t, c.newCommand("trace", root), "tracing all calls")
	failures := startProcess(t, c.newCommand("trace", root+"/private", "--errors", "--json"), "tracing")
	own := startProcess(t, asNobody(c.newCommand("trace", root)), "tracing your calls")

	runShell(t, `touch "$3/other-volume"; mkdir -m 700 "$1/private"; cd "$1/private"; echo data >"$2"; mv "$2" renamed; ! rmdir "$1/private"`, root, hostileName, c.GetMountPath(0, 1))
	require.Zero(t, runCommand(t, asNobody(newShell(t, `echo data >"$1/own"; sync "$1/own"; mkdir "$1/public"`, root))).exitCode)
	lines := all.readUntil("65534 mkdir")
	require.Regexp(t, `\d\.\d{3}ms +0 write +5B +`+root+`/private/a\\x1b`, lines)
	require.Contains(t, lines, escapedName+" -> "+root+"/private/renamed\n")
	require.NotRegexp(t, "other-volume|\x1b", lines)
	ownLines := own.readUntil("65534 mkdir")
	require.Contains(t, ownLines, "65534 sync")
	require.NotContains(t, ownLines, "private")

	for line := range strings.Lines(failures.readUntil("ENOTEMPTY")) {
		var event trace.Event
		require.NoError(t, json.Unmarshal([]byte(line), &event))
		require.True(t, event.Error != "" && event.Duration > 0 && strings.HasPrefix(event.Path, root+"/private"), line)
	}

	var ninth process
	for range 8 {
		ninth = startProcess(t, asNobody(c.newCommand("trace", root)), "")
	}
	require.Contains(t, ninth.lines.Text(), "this user has 8 connections")
	require.Contains(t, runCommand(t, c.newCommand("trace", t.TempDir())).errorOutput, "no running nelfs mount")
}

func TestStalledTraceDelaysNoCall(t *testing.T) {
	c := startCluster(t, testcluster.Options{Clients: 1})
	root := c.GetMountPath(0, 0)
	stalled := startProcess(t, c.newCommand("trace", root), "tracing")
	// These exceed the queue and the buffers of the socket and the pipe, which nothing reads meanwhile.
	runShell(t, `for job in 1 2 3 4; do for i in {1..6000}; do test ! -e "$1/$job-$i"; done & done; wait`, root)
	stalled.readUntil("calls are omitted")
}

func TestDoctorFindsEachFault(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 2, Clients: 2})
	diagnose := func(exitCode int, path string) string {
		t.Helper()
		actual := runCommand(t, c.newCommand("doctor", "--config", path))
		require.Equal(t, exitCode, actual.exitCode)
		return actual.output
	}
	require.Regexp(t, `(?s)ok +FUSE.*ok +mount +2 of 2.*ok +certificate.*ok +network +2 of 2`, diagnose(0, c.GetConfigPath("client0")))
	require.Regexp(t, `(?s)kernel.*limits.*ok +file system.*ok +space.*ok +certificate`, diagnose(0, c.GetConfigPath("server0")))
	require.Regexp(t, `ok +clock +servers`, diagnose(0, c.GetAdminPath()))
	require.Regexp(t, `FAILED +config .*no such file`, diagnose(1, c.GetDirectory()+"/absent.toml"))

	require.NoError(t, os.Chmod(c.GetAuthority().GetFiles(pki.RoleServer, "server0").Key, 0o644))
	require.Regexp(t, `FAILED +certificate .*mode 0644.*\(on server0\)\n +remedy: run .chmod 600`, diagnose(1, c.GetAdminPath()))

	c.KillNode("server1")
	require.NoError(t, os.Rename(c.GetStatePath(1), c.GetStatePath(1)+".moved"))
	require.Regexp(t, `FAILED +file system .*is empty or missing`, diagnose(1, c.GetConfigPath("server1")))
	require.Regexp(t, `(?s)FAILED +mount +volume vol1.*FAILED +network +server server1 [^\n]*refused\n +remedy: start nelfs`, diagnose(1, c.GetConfigPath("client0")))

	// Revoke deletes the authority's copy of the files, and a host has its own.
	directory := filepath.Dir(c.GetAuthority().GetFiles(pki.RoleClient, "client1").Key)
	runShell(t, `cp -a "$1" "$1.copy"`, directory)
	require.NoError(t, c.GetAuthority().Revoke(pki.RoleClient, "client1"))
	runShell(t, `cp -a "$1.copy/." "$1"`, directory)
	c.waitForPage("client1", "/readyz", 503, "vol0")
	require.Regexp(t, `FAILED +network +server server0 .*\n +remedy: the server refuses this host's certificate`, diagnose(1, c.GetConfigPath("client1")))
}

func TestVerifyPassesThroughAPowerLoss(t *testing.T) {
	c := startCluster(t, testcluster.Options{})
	runShell(t, `echo precious >"$1/log"`, c.GetMountPath(0, 0))
	verifier := startProcess(t, asNobody(c.newCommand("verify", c.GetMountPath(0, 0), c.GetMountPath(1, 0), "--duration", "4s")), "ok ")
	report := verifier.readUntil("faults may begin")
	time.Sleep(time.Second)
	c.CutPower("server0")
	time.Sleep(time.Second)
	c.StartNode("server0")
	report += verifier.readUntil("P5")
	require.NotRegexp(t, "FAILED|untested", report)
	require.Regexp(t, `ok +P1`, report)
	require.NoError(t, verifier.Wait())
	runShell(t, `test "$(ls -A "$1") $(cat "$1/log")" = "log precious"`, c.GetMountPath(1, 0))
}
