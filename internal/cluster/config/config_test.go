package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const tlsTable = `[tls]
ca = "file"
revocation_list = "file"
certificate = "file"
key = "file"
`

var cleanFiles = map[string]string{
	"file": "",
	"server.toml": `listen = ":7440"
identity = "server"
lease = "90s"
` + tlsTable + `[volumes.a]
export_directory = "export"
state_directory = "state"
`,
	"mount.toml": `mountpoint = "/mnt/nelfs"
cluster_map = "map.toml"
` + tlsTable,
	"map.toml": `coordinators = ["two"]
[volumes.a]
path = "/projects/a/"
servers = ["one.example", "two"]
[volumes.b]
path = "/projects/a-b"
servers = ["two"]
[servers."one.example"]
address = "one.example:7440"
[servers.two]
address = "[::1]:7440"
[servers.two.volumes.b]
export_directory = "/srv/b"
state_directory = "/srv/b.nelfs"
`,
}

// loadFiles writes cleanFiles, each passed through edit, to directory, and loads them.
func loadFiles(t *testing.T, directory string, edit func(name, text string) string) (*Server, *Mount, error) {
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "export"), 0o755))
	for name, text := range cleanFiles {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(edit(name, text)), 0o644))
	}
	server, err := LoadServer(filepath.Join(directory, "server.toml"))
	if err != nil {
		return nil, nil, err
	}
	mount, err := LoadMount(filepath.Join(directory, "mount.toml"))
	return server, mount, err
}

func keepText(_, text string) string { return text }

func TestLoadFillsDefaultsAndResolvesPaths(t *testing.T) {
	directory := t.TempDir()
	server, mount, err := loadFiles(t, directory, keepText)
	require.NoError(t, err)
	require.Equal(t, 90*time.Second, server.Lease.Duration)
	require.Equal(t, "/etc/passwd", server.PasswdFile)
	require.Empty(t, server.RootHosts)
	require.Empty(t, server.PprofListen)
	require.Equal(t, directory+"/file", server.TLS.Key)
	require.Equal(t, map[string]ServerVolume{"a": {ExportDirectory: directory + "/export", StateDirectory: directory + "/state"}}, server.Volumes)
	require.Equal(t, "/projects/a", mount.ClusterMap.Volumes["a"].Path)
	require.Equal(t, []Endpoint{{"one.example", "one.example:7440"}, {"two", "[::1]:7440"}}, mount.ClusterMap.ListEndpoints("a"))
	require.Equal(t, "[::1]:7441", GetControlAddress(mount.ClusterMap.GetEndpoint("two").Address))
	require.Equal(t, server.Volumes, server.ListVolumes("one.example", mount.ClusterMap))
	require.Equal(t, "/srv/b", server.ListVolumes("two", mount.ClusterMap)["b"].ExportDirectory)
}

func TestEncodingsGiveTheSameResult(t *testing.T) {
	directory := t.TempDir()
	expectedServer, expectedMount, err := loadFiles(t, directory, keepText)
	require.NoError(t, err)
	for name, edit := range map[string]func(_, text string) string{
		"BOM":      func(_, text string) string { return "\ufeff" + text },
		"CRLF":     func(_, text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
		"comments": func(_, text string) string { return strings.ReplaceAll(text, "\n", " \t# comment \n") },
		"UTF-16": func(_, text string) string {
			encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
			return encoded
		},
	} {
		server, mount, err := loadFiles(t, directory, edit)
		require.NoError(t, err, name)
		require.Equal(t, expectedServer, server, name)
		require.Equal(t, expectedMount, mount, name)
	}
}

func TestErrorsNameFileLineKeyAndCause(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, location, cause string }{
		{`listen =`, `lisen =`, `server.toml:1: lisen`, `unknown key`},
		{`listen = ":7440"`, ``, `server.toml: listen`, `required`},
		{`":7440"`, `"host"`, `server.toml:1: listen`, `expected HOST:PORT`},
		{`":7440"`, `":70000"`, `server.toml:1: listen`, `1 to 65535`},
		{`":7440"`, `7440`, `server.toml:1: listen`, `expected a string`},
		{`":7440"`, `":7440`, `server.toml:1: "listen = \":7440"`, `string`},
		{`"server"`, `"ldap"`, `server.toml:2: identity`, `got "ldap"`},
		{`"server"`, "\"client\"\ngroup_file = \"file\"", `server.toml:2: identity`, `no effect`},
		{`identity = "server"`, `group_file = "absent"`, `server.toml:2: group_file`, `no such file`},
		{`identity = "server"`, `listen = ":1"`, `server.toml:2: listen`, `already defined`},
		{`identity = "server"`, `root_hosts = "a"`, `server.toml:2: root_hosts`, `expected an array of strings`},
		{`identity = "server"`, `pprof_listen = "0.0.0.0:6060"`, `server.toml:2: pprof_listen`, `loopback`},
		{`identity = "server"`, `getent_command = ["getent"]`, `server.toml:2: getent_command`, `no effect`},
		{`"90s"`, `90`, `server.toml:3: lease`, `with a unit`},
		{`"90s"`, `"-1s"`, `server.toml:3: lease`, `non-negative`},
		{`key = "file"`, ``, `server.toml:4: tls.key`, `required`},
		{`[volumes.a]`, `[volume.a]`, `server.toml:9: volume.a`, `unknown key`},
		{`[volumes.a]`, `[volumes."a b"]`, `server.toml:9: volumes.a b`, `volume name`},
		{`"export"`, `"file"`, `server.toml:10: volumes.a.export_directory`, `not a directory`},
		{`"state"`, `"export/state"`, `server.toml:11: volumes.a.state_directory`, `must be outside`},
		{`"state"`, "\"state\"\nallow_unsafe_file_system = \"yes\"", `server.toml:12: volumes.a.allow_unsafe_file_system`, `expected true or false`},
		{`mountpoint = "/mnt/nelfs"`, `log_format = "xml"`, `mount.toml:1: log_format`, `expected "text" or "json"`},
		{`mountpoint = "/mnt/nelfs"`, `log_level = "all"`, `mount.toml:1: log_level`, `expected "debug"`},
		{`mountpoint = "/mnt/nelfs"`, `metrics_listen = "7448"`, `mount.toml:1: metrics_listen`, `expected HOST:PORT`},
		{`"map.toml"`, `"absent"`, `mount.toml:2: cluster_map`, `no such file`},
		{cleanFiles["map.toml"], ``, `map.toml: servers`, `at least one`},
		{`"/projects/a/"`, `"projects"`, `map.toml:3: volumes.a.path`, `absolute path`},
		{`"/projects/a/"`, `"/"`, `map.toml:6: volumes.b.path`, `must be outside "/"`},
		{`"one.example:7440"`, `":7440"`, `map.toml:9: servers.one.example.address`, `no host`},
		{`servers = ["two"]`, `servers = ["three"]`, `map.toml:7: volumes.b.servers`, `no [servers."three"] table`},
		{`coordinators = ["two"]`, ``, `map.toml:4: volumes.a.servers`, `needs coordinators`},
		{`example", "two"]`, `example", "two", "three"]`, `map.toml:4: volumes.a.servers`, `at most 2`},
		{`servers = ["two"]`, `servers = ["two", "two"]`, `map.toml:7: volumes.b.servers`, `listed twice`},
		{`servers = ["two"]`, ``, `map.toml:5: volumes.b.servers`, `required`},
		{`"/srv/b.nelfs"`, `"/srv/b/state"`, `map.toml:14: servers.two.volumes.b.state_directory`, `must be outside`},
		{`[volumes.a]`, "format = 2\nnew_key = 1\n[volumes.a]", `map.toml:2: format`, `upgrade nelfs`},
		{`"/projects/a-b"`, `"/projects/a"`, `map.toml:6: volumes.b.path`, `volumes.a.path`},
		{`[servers."one`, "[volumes.c]\npath = \"/projects/a/c\"\nservers = [\"two\"]\n[servers.\"one", `map.toml:9: volumes.c.path`, `volumes.a.path`},
		{`[servers.two]`, strings.Repeat("#", MaxFileSize), `map.toml`, `exceeds the limit`},
	} {
		t.Run(testCase.location, func(t *testing.T) {
			directory := t.TempDir()
			_, _, err := loadFiles(t, directory, func(name, text string) string {
				if strings.HasPrefix(testCase.location, name) {
					text = strings.Replace(text, testCase.old, testCase.replacement, 1)
				}
				return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n")
			})
			require.ErrorContains(t, err, filepath.Join(directory, testCase.location)+": ")
			require.ErrorContains(t, err, testCase.cause)
		})
	}
}

func FuzzLoad(f *testing.F) {
	for _, text := range cleanFiles {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		path := filepath.Join(t.TempDir(), "input.toml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		if _, err := LoadClusterMap(path); err != nil {
			require.ErrorContains(t, err, path)
		}
	})
}
