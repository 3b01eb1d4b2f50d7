package operate_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/test/testcluster"
)

const monitoringDirectory = "../../monitoring"

// prometheus is the base URL of a running Prometheus.
type prometheus string

// startPrometheus runs the example configuration and the alert rules as they
// are, except for the targets and the intervals.
func (c cluster) startPrometheus(servers, clients []string) prometheus {
	t, directory := c.t, c.t.TempDir()
	_, err := exec.LookPath("prometheus")
	require.NoError(t, err, "install Debian's prometheus package")
	example, err := os.ReadFile(monitoringDirectory + "/prometheus.yml")
	require.NoError(t, err)
	nodeLists := [][]string{servers, clients}
	configuration := regexp.MustCompile(`targets: .*`).ReplaceAllStringFunc(strings.ReplaceAll(string(example), "15s", "1s"), func(string) string {
		var targets []string
		for _, node := range nodeLists[0] {
			targets = append(targets, c.getMetricsAddress(node))
		}
		nodeLists = nodeLists[1:]
		return "targets: [" + strings.Join(targets, ", ") + "]"
	})
	require.NoError(t, os.CopyFS(directory, os.DirFS(monitoringDirectory)))
	require.NoError(t, os.WriteFile(directory+"/prometheus.yml", []byte(configuration), 0o644))
	host, _, _ := strings.Cut(c.GetAddress(0), ":") // a loopback address that is this cluster's own
	address := host + ":9090"
	running := startProcess(t, exec.CommandContext(t.Context(), "prometheus", "--config.file", directory+"/prometheus.yml",
		"--storage.tsdb.path", directory+"/data", "--web.listen-address", address), "Server is ready")
	go func() {
		for running.lines.Scan() { // a full pipe would block it
		}
	}()
	return prometheus("http://" + address)
}

// query returns the samples of an instant query, as "LABELS VALUE" lines.
func (p prometheus) query(t require.TestingT, expression string) (lines string) {
	status, body := fetchPage(string(p) + "/api/v1/query?query=" + url.QueryEscape(expression))
	require.Equal(t, 200, status, "%s: %s", expression, body)
	var answer struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	require.NoError(t, json.Unmarshal([]byte(body), &answer))
	for _, sample := range answer.Data.Result {
		lines += fmt.Sprintln(sample.Metric, sample.Value[1])
	}
	return lines
}

// waitForData waits until expression has a sample that is a number.
func (p prometheus) waitForData(t *testing.T, expression string) {
	t.Helper()
	waitUntil(t, func(t *assert.CollectT) { require.Regexp(t, `\] -?\d`, p.query(t, expression), expression) })
}

func readDashboardQueries(t *testing.T) (queries []string) {
	content, err := os.ReadFile(monitoringDirectory + "/dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Type    string
			Targets []struct{ Expr string }
		}
	}
	require.NoError(t, json.Unmarshal(content, &dashboard))
	for _, panel := range dashboard.Panels {
		require.Equal(t, panel.Type == "row", len(panel.Targets) == 0)
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$volume", ".+", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	require.Greater(t, len(queries), 30)
	return queries
}

func TestEveryDashboardQueryHasData(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 3, Replicas: 2, UsesCaches: true})
	c.WaitForSync()
	p := c.startPrometheus([]string{"server0", "server1", "server2"}, []string{"client0", "client1"})
	startProcess(t, newShell(t, `cd "$1"; echo ready; while :; do echo data >file; cat file >/dev/null; rm file; sleep 0.05; done`, c.GetMountPath(0, 0)), "ready")
	for _, expression := range readDashboardQueries(t) {
		p.waitForData(t, expression)
	}
	// This alert is pending while the first scrapes have reached only a volume's standby.
	p.waitForData(t, `count(count_over_time(up[1m]) >= 2) == 5 unless on () ALERTS{alertname="NelfsNoPrimary"}`)
	require.Empty(t, p.query(t, "ALERTS"), "alerts of a healthy cluster")
	for _, node := range []string{"server0", "client0"} {
		c.waitForPage(node, "/healthz", 200, "ok")
		c.waitForPage(node, "/readyz", 200, "ok")
		_, page := fetchPage("http://" + c.getMetricsAddress(node) + "/metrics")
		linter := exec.CommandContext(t.Context(), "promtool", "check", "metrics")
		linter.Stdin = strings.NewReader(page)
		require.Zero(t, runCommand(t, linter).exitCode)
	}
}

func TestEachGaugeFollowsItsCause(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 2, Proxy: true})
	p := c.startPrometheus([]string{"server0", "server1"}, []string{"client0", "client1"})
	root := c.GetMountPath(1, 1)
	holder := startProcess(t, newShell(t, holdLock, root+"/held"), "locked")
	startProcess(t, newShell(t, `echo ready; exec flock "$1" true`, c.GetMountPath(0, 1)+"/held"), "ready")
	p.waitForData(t, `nelfs_server_lock_waits{volume="vol1"} == 1 and nelfs_server_locks == 1 and nelfs_server_holds >= 3 and nelfs_server_connected_sessions == 2`)
	runShell(t, `rm "$1/held"`, root)
	p.waitForData(t, `nelfs_server_orphans{volume="vol1"} == 1`)
	require.Contains(t, c.runAdmin(0, "locks").output, "/vol1/<deleted inode ")
	require.NoError(t, holder.input.Close())
	p.waitForData(t, `nelfs_server_orphans{volume="vol1"} == 0 and nelfs_server_locks == 0`)

	// A mutation that waits for the disk is retransmitted on a new connection.
	thaw := c.FreezeDisk(1)
	mutator := startProcess(t, newShell(t, `echo ready; mkdir "$1/once"; echo finished`, root), "ready")
	p.waitForData(t, `nelfs_server_busy_slots{volume="vol1"} == 1 and on () nelfs_mount_busy_slots == 1`)
	c.GetProxy(1, 1).ResetConnections()
	thaw()
	mutator.readUntil("finished")
	p.waitForData(t, `nelfs_server_duplicate_calls_total{volume="vol1"} == 1`)
}

func TestAlertsFireAndTimeoutsAreLoggedUnderRealFaults(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 3, ImageSize: 512 << 20})
	runShell(t, `mkdir -m 777 "$1/directory" "$2/directory"; fallocate -l $(($(df -B1 --output=avail "$3" | tail -1) - 4000000)) "$3/large"`,
		c.GetMountPath(0, 1), c.GetMountPath(0, 2), c.GetMountPath(0, 0))
	writer := startProcess(t, newShell(t, holdLock, c.GetMountPath(1, 1)+"/directory/file"), "locked")
	p := c.startPrometheus([]string{"server0", "server1", "server2"}, []string{"client0", "client1"})
	p.waitForData(t, `count(count_over_time(nelfs_certificate_expiry_timestamp_seconds[1m]) >= 2) == 5`)

	c.KillNode("server1")
	thaw := c.FreezeDisk(2)
	fmt.Fprintln(writer.input)
	callers := []process{writer}
	for volume := 1; volume <= 2; volume++ {
		callers = append(callers, startProcess(t, asNobody(newShell(t, `echo ready; mkdir "$1"`, filepath.Join(c.GetMountPath(0, volume), "directory", hostileName))), "ready"))
	}
	c.waitForPage("server2", "/readyz", 503, "vol2 waits for its disk")
	c.waitForPage("server2", "/healthz", 200, "ok")
	c.waitForPage("client1", "/readyz", 503, "vol1")
	status := queryAdmin[admin.Status](c, 1, "status")
	require.Equal(t, admin.StateStalled, status.Volumes[2].State)
	require.Contains(t, fmt.Sprint(status.Problems), "volume vol0 has 1% of its bytes")
	for _, selector := range []string{
		`alertname="NelfsDiskStalled", volume="vol2"`, `alertname="NelfsServerDown", instance="` + c.getMetricsAddress("server1") + `"`,
		`alertname="NelfsVolumeUnreachable", volume="vol1"`, `alertname="NelfsVolumeAlmostFull", volume="vol0"`, `alertname="NelfsCallsTimingOut"`,
		`alertname="NelfsMutationsStuck", volume="vol2"`,
	} {
		p.waitForData(t, `ALERTS{alertstate="firing", `+selector+`}`)
	}
	for _, caller := range callers {
		caller.readUntil("Connection timed out")
	}

	// The call on the frozen disk had started, so it takes effect.
	thaw()
	c.StartNode("server1")
	describeCall := func(op string, volume int) string {
		return fmt.Sprintf(`volume=vol%d call.op=%s call.path="%s/directory/a\\\\x1b[^\n]* call.uid=65534 call.server=%s`, volume, op, c.GetMountPath(0, volume), c.GetAddress(volume))
	}
	waitUntil(t, func(t *assert.CollectT) {
		log := c.ReadLog("client0")
		require.Regexp(t, `call timed out.* volume=vol1 .*call.uid=65534 call.server=`+c.GetAddress(1)+` cause="no connection.*refused.* remedy=`, log)
		require.Regexp(t, `call timed out.* `+describeCall("mknod", 2)+` cause="the server is connected`, log)
		require.Regexp(t, `settled" `+describeCall("mknod", 2)+` outcome=applied`, log)
		require.Regexp(t, `settled" volume=vol1 call.op=write call.path=`+c.GetMountPath(1, 1)+`/directory/file call.uid=0 .* outcome="not applied"`, c.ReadLog("client1"))
		require.NotRegexp(t, "\x1b|\nlevel=ERROR", log)
		require.Empty(t, p.query(t, `ALERTS{severity="critical"}`))
	})
	runShell(t, `test -d "$1/directory/$3"; test ! -e "$2/directory/$3"; test ! -s "$2/directory/file"`, c.GetMountPath(1, 2), c.GetMountPath(1, 1), hostileName)
}

func TestStatusAndAlertsFollowAFailover(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 3, Replicas: 2})
	c.WaitForSync()
	p := c.startPrometheus([]string{"server0", "server1", "server2"}, []string{"client0", "client1"})
	require.Regexp(t, `vol0 +/vol0 +ok .* server0: primary; server1: standby`, c.runAdmin(0, "status").output)
	startProcess(t, newShell(t, holdLock, c.GetMountPath(0, 0)+"/file"), "locked")

	c.KillNode("server0")
	p.waitForData(t, `nelfs_server_takeovers_total{volume="vol0"} == 1 and on (volume) nelfs_server_connected_sessions == 2`)
	p.waitForData(t, `count(ALERTS{alertname="NelfsMirrorDegraded", volume=~"vol0|vol2"}) == 2`)
	require.Regexp(t, `vol0 +/vol0 +degraded .* server0: unreachable; server1: primary\nvol1 +/vol1 +ok `, c.runAdmin(1, "status").output)
	require.Equal(t, "client0", queryAdmin[admin.FileUsers](c, 0, "holders", "/vol0/file").Locks[0].Host)

	c.StartNode("server0")
	c.WaitForSync()
	waitUntil(t, func(t *assert.CollectT) {
		require.Empty(t, p.query(t, `ALERTS{alertname=~"NelfsMirrorDegraded|NelfsServerDown"}`))
	})
	require.Regexp(t, `vol0 +/vol0 +ok .* server0: standby; server1: primary`, c.runAdmin(0, "status").output)

	// server0 cannot take vol0 over without a majority of the coordinators.
	c.KillNode("server2")
	c.KillNode("server1")
	p.waitForData(t, `ALERTS{alertstate="firing", alertname="NelfsNoPrimary", volume="vol0"}`)
	p.waitForData(t, `ALERTS{alertstate="firing", alertname="NelfsCoordinatorWithoutLeader"}`)
	require.Regexp(t, `(?s)server0 [^\n]* no leader.*vol0 +/vol0 +unavailable`, c.runAdmin(1, "status").output)
}

func TestFailedVolumeRaisesItsAlert(t *testing.T) {
	c := startCluster(t, testcluster.Options{Servers: 3, Replicas: 2, Clients: 1})
	c.WaitForSync()
	p := c.startPrometheus([]string{"server0", "server1", "server2"}, []string{"client0"})
	c.StopNode("server0")
	runShell(t, `mv "$1" "$1.moved"; touch "$1"`, c.GetStatePath(0))
	c.StartNode("server0")
	p.waitForData(t, `ALERTS{alertstate="firing", alertname="NelfsVolumeFailed", volume="vol0"}`)
	c.waitForPage("server0", "/readyz", 503, "vol0 is failed")
	require.Regexp(t, `FAILED +volume +vol0 has stopped on server0: .*not a directory`, c.runAdmin(1, "status").output)
}

// TestRemainingAlerts covers the rules whose faults take minutes or years, with recorded series.
func TestRemainingAlerts(t *testing.T) {
	t.Parallel()
	require.Zero(t, runCommand(t, exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts.yml")).exitCode)
}
