package deploy

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// listGuideCommands returns the arguments of each command in the code blocks of a page in docs/guide.
func listGuideCommands(t *testing.T, page string) (commands [][]string) {
	text, err := os.ReadFile("../../docs/guide/" + page)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`(?m)^nelfs (.*)$`).FindAllStringSubmatch(string(text), -1) {
		commands = append(commands, strings.Fields(match[1]))
	}
	return commands
}

func joinWithToken(t *testing.T, name, token string) *host {
	joined := newHost(t, name)
	joined.run(joined.buildArguments(pki.RoleClient, "join", token)...)
	return joined
}

// createShow returns SERVER:/DIRECTORY for a tree in which everybody may change the file "shot".
func (h *host) createShow() string {
	location := h.createTree("showA")
	require.NoError(h.t, os.WriteFile(h.getPath("disk/showA/shot"), []byte("frame\n"), 0o600))
	require.NoError(h.t, os.WriteFile(h.getPath("disk/showA/secret"), []byte("root only\n"), 0o600))
	require.NoError(h.t, os.Chmod(h.getPath("disk/showA/shot"), 0o666))
	require.NoError(h.t, os.Chmod(h.getPath("disk/showA"), 0o777))
	return location
}

func (w *workstation) runScript(script string) string {
	w.t.Helper()
	output, err := w.tryScript(script)
	require.NoError(w.t, err)
	return output
}

func (w *workstation) requireScriptFailure(expected, script string) {
	w.t.Helper()
	output, err := w.tryScript(script)
	require.Error(w.t, err, "%s: %s", script, output)
	require.Contains(w.t, output, expected, script)
}

func TestExportGuide(t *testing.T) {
	t.Parallel()
	store1, store2, store3 := startThreeServers(t)
	store1.run("volume", "add", "--allow-unsafe-file-system", "--private", "showA", store2.createShow(), store3.createTree("showA"))
	store1.run("volume", "wait-sync")
	store1.enroll(pki.RoleClient, "ws2")
	artist, ingest := store1.enroll(pki.RoleClient, "ws1").startMount("nelfs:/"), store1.enroll(pki.RoleClient, "ingest1").startMount("nelfs:/")
	vendor := store1.startWorkstation("vendor", "nelfs:/")
	require.Empty(t, artist.runScript("ls $MOUNT"))

	commands := listGuideCommands(t, "exports.md")
	require.Len(t, commands, 5)
	farm := joinWithToken(t, "render042", store1.run(commands[0]...)).startMount("nelfs:/")
	store1.run(commands[1]...)
	store1.run(commands[2]...)
	require.Regexp(t, `showA +ro +squashed`, store1.run(commands[3]...))
	require.Regexp(t, `(?s)render042 .*@farm\n.*ws1 .*@artists`, store1.run("host", "list"))

	checkRights := func() {
		artist.waitForScript("cd $MOUNT/showA; echo more >>shot; touch new; rm new")
		artist.requireScriptFailure("Permission denied", "cat $MOUNT/showA/secret")
		ingest.waitForScript("cd $MOUNT/showA; cat secret; touch owned; chown 5 owned")
		farm.waitForScript("cd $MOUNT/showA; ls; flock shot cat shot; mkdir -p .; test ! -w shot; test -r shot")
		for _, script := range []string{"echo >>shot", ": <>shot", "touch new", "mkdir new", "rm shot", "mv shot new", "ln shot new", "ln -s shot new", "touch shot", "truncate -s 0 shot"} {
			farm.requireScriptFailure("Read-only file system", "cd $MOUNT/showA; "+script)
		}
		farm.requireScriptFailure("No such file", "dd of=$MOUNT/showA/absent conv=nocreat </dev/null")
		require.Empty(t, vendor.runScript("ls $MOUNT"))
	}
	checkRights()
	require.NoError(t, os.Mkdir(vendor.getPath("direct"), 0o755))
	vendor.requireFailure(`no volume is at "/showA"`, "mount", "--source", "nelfs:/showA", vendor.getPath("direct"))
	store2.killServer()
	checkRights()

	store2.startServer()
	store1.run(commands[4]...)
	vendor.waitForScript("touch $MOUNT/showA/vendor")
}

// The mounts here are of the volume itself, so only the server can refuse their calls.
func TestExportChangeAppliesToOpenDescriptors(t *testing.T) {
	t.Setenv("NELFS_TEST_CACHES", "hot")
	t.Setenv("NELFS_CACHE_ROUTING", "random")
	store1 := startAuthority(t)
	store1.enroll(pki.RoleServer, "store2")
	store1.run("volume", "add", "--allow-unsafe-file-system", "showA", store1.createShow())
	store1.run("volume", "set", "showA", "--caches", "auto")
	ws1 := store1.startWorkstation("ws1", "nelfs:/showA")
	const openShot = "cd $MOUNT; exec 3<shot 4>>shot; for count in {1..100}; do cat shot secret >/dev/null; done"
	const countErrors = `for count in {1..20}; do cat /dev/fd/3 || :; stat shot || :; ls . || :; read -u 3 || :; done 2>&1 | grep -c 'Permission denied' || :`

	finish := ws1.startScript(openShot+"; echo kept >&4", "! echo lost >&4; read -u 3 line; echo $line")
	store1.run("export", "set", "showA", "--ro", "ws1")
	require.Regexp(t, "write error: Read-only file system\nframe$", finish())
	require.Equal(t, "frame\nkept", ws1.runScript("cat $MOUNT/shot"))

	store1.run("export", "set", "showA", "--ro=", "--default", "rw")
	finish = ws1.startScript(openShot, countErrors)
	store1.run("export", "set", "showA", "--default", "none")
	require.Equal(t, "80", finish())

	store1.run("host", "set-groups", "ws1", "--group", "artists,leads")
	store1.run("export", "set", "showA", "--rw", "@artists", "--root", "@leads")
	store1.run("host", "deny-root", "ws1")
	finish = ws1.startScript(openShot, "for count in {1..20}; do cat secret || :; done 2>&1 | grep -c 'Permission denied'; echo more >&4")
	store1.run("host", "set-groups", "ws1", "--group", "artists")
	require.Equal(t, "20", finish())
}

func TestExportCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.addVolume("showA", store1)
	store1.enroll(pki.RoleClient, "ws1")
	clusterMap := store1.readFile("server/map.toml")
	for arguments, expected := range map[string]string{
		"export set showA":                     "[rw ro root default] is required",
		"export set other --rw ws1":            `there is no volume "other"`,
		"export set showA --rw ws9":            `no client named "ws9" is enrolled`,
		"export set showA --rw ws*":            `expected the lower-case name of a host, or @GROUP, got "ws*"`,
		"export set showA --rw ws1,":           `got ""`,
		"export set showA --ro @typo":          `no host or token has the group "typo"`,
		"export set showA --rw ws1 --ro WS1":   `"ws1" is both in rw and in ro`,
		"export set showA --default all":       `expected "none", "ro" or "rw", got "all"`,
		"export list --host ws9":               `no client named "ws9" is enrolled`,
		"host set-groups ws9 --group farm":     `no client named "ws9" is enrolled`,
		"host set-groups ws1 --group @farm":    `expected a group name`,
		"token create --group a/b":             `expected a group name`,
		"token create --role server --group a": "only a client has groups",
	} {
		store1.requireFailure(expected, strings.Fields(arguments)...)
	}
	require.Equal(t, clusterMap, store1.readFile("server/map.toml"))
}

func TestExportRulesOutlastRenewalAndEarlierCommands(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t, "--certificate-lifetime", "15s")
	store1.addVolume("showA", store1)
	store1.enroll(pki.RoleClient, "ws1")
	_, credentials, _ := joinWithToken(t, "render042", store1.run("token", "create", "--group", "farm,gpu")).follow()
	first := credentials.GetCertificate()
	store1.run("host", "set-groups", "ws1", "--group", "artists")
	store1.run("export", "set", "showA", "--rw", "@artists", "--ro", "@gpu", "--root", "ws1")
	require.NotRegexp(t, `(?m)^[^#\n]*(artists|export =|host_groups|\.export)`, store1.readFile("server/map.toml"), "earlier mounts refuse a map with an unknown key")

	admin, err := control.LoadAdmin(store1.getPath("admin.toml"), discardLogger)
	require.NoError(t, err)
	require.NoError(t, admin.ChangeMap(t.Context(), func(clusterMap *config.ClusterMap) error {
		route := clusterMap.Volumes["showA"]
		route.Export, clusterMap.HostGroups = nil, nil // as an earlier command sends them
		clusterMap.Volumes["showA"] = route
		return nil
	}))
	waitUntil(t, func() error { return map[bool]error{true: os.ErrExist}[credentials.GetCertificate().Equal(first)] })
	require.JSONEq(t, `{"showA": {"access": "ro", "root": false}}`, store1.run("export", "list", "--json", "--host", "render042"))
	require.JSONEq(t, `{"showA": {"access": "rw", "root": true}}`, store1.run("export", "list", "--json", "--host", "ws1"))

	store1.run("host", "revoke", "ws1")
	store1.enroll(pki.RoleClient, "ws1")
	require.JSONEq(t, `{"showA": {"access": "none", "root": false}}`, store1.run("export", "list", "--json", "--host", "ws1"))
}
