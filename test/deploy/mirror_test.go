package deploy

import (
	"bytes"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/loopimage"
)

// restartWith puts top-level keys, and then tables, into the server file.
func (h *host) restartWith(keys, tables string) {
	h.killServer()
	keys += fmt.Sprintf("\ncoordinator_directory = %q\n", h.getPath("etcd"))
	require.NoError(h.t, os.WriteFile(h.getPath("server.toml"), []byte(keys+h.readFile("server.toml")+tables), 0o644))
	h.startServer()
}

// startAppender mounts the cluster on a new host, and appends numbered lines to
// one open file of the volume "projects". The result stops that, and checks the file.
func startAppender(t *testing.T, authority *host) (finish func()) {
	workstation := authority.enroll(pki.RoleClient, "ws1")
	authority.run("host", "grant-root", "ws1")
	mount := workstation.newCommand("mount")
	require.NoError(t, mount.Start())
	t.Cleanup(func() {
		_, _ = mount.Process.Signal(os.Interrupt), mount.Wait()
		require.NoError(t, loopimage.DetachMounts(workstation.getPath("mnt")))
	})
	// This process keeps no file open there: each child's exec would wait to flush it.
	const script = `until mountpoint -q "$1/mnt/projects"; do sleep 0.05; done
		exec 3>>"$1/mnt/projects/lines"; echo; count=0
		until [ -e "$1/stop" ]; do echo $((count += 1)) >&3; sleep 0.002; done
		echo $((count += 1)) >&3; seq $count | diff -a - "$1/mnt/projects/lines" >"$1/diff" || { cat -v "$1/diff" | cut -c1-200 | head -20 >&2; exit 1; }`
	appender := exec.CommandContext(t.Context(), "sh", "-ec", script, "sh", workstation.directory)
	appender.Stderr = t.Output()
	output, err := appender.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, appender.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	return func() {
		require.NoError(t, os.WriteFile(workstation.getPath("stop"), nil, 0o644))
		require.NoError(t, appender.Wait())
	}
}

func TestVolumeMovesWhileInUse(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2, store3 := store1.enroll(pki.RoleServer, "store2"), store1.enroll(pki.RoleServer, "store3")
	for _, server := range []*host{store1, store2, store3} {
		server.restartWith("catch_up_bytes_per_second = 2_000_000", "")
	}
	store2.createTree("projects")
	require.NoError(t, os.WriteFile(store2.getPath("disk/projects/large"), bytes.Repeat([]byte("data"), 4<<20), 0o644))
	store1.addVolume("projects", store2)
	finish := startAppender(t, store1)

	output := store1.run("volume", "move", "--allow-unsafe-file-system", "projects", store3.createTree("projects"))
	require.Regexp(t, `store3 is catching-up, at \d+ of up to \d+ files and [1-9]\d* of up to \d+ MiB`, output)
	require.Contains(t, store1.run("volume", "list"), "  store3:")
	// It is unmirrored again, so it needs neither its former server nor etcd.
	waitUntil(t, func() error {
		if log := store3.readFile("log"); !strings.Contains(log, "no longer mirrored") {
			return fmt.Errorf("the volume is still mirrored:\n%s", log)
		}
		return nil
	})
	store1.killServer()
	store2.killServer()
	store3.killServer()
	store3.startServer()
	finish()
	require.Equal(t, store2.readFile("disk/projects/large"), store3.readFile("disk/projects/large"))
}

func TestTwoServersFailOverThroughExternalEtcd(t *testing.T) {
	t.Parallel()
	settings := embed.NewConfig()
	authority := pki.Authority{Directory: t.TempDir()} // It has nothing to do with the cluster's.
	require.NoError(t, authority.Initialize())
	require.NoError(t, authority.Issue(pki.RoleServer, "127.0.0.1"))
	files := authority.GetFiles(pki.RoleServer, "127.0.0.1")
	settings.ClientTLSInfo = transport.TLSInfo{TrustedCAFile: files.CA, CertFile: files.Certificate, KeyFile: files.Key, ClientCertAuth: true}
	settings.Dir, settings.LogLevel, settings.EnableGRPCGateway = t.TempDir(), "panic", false
	settings.ListenClientUrls, settings.ListenPeerUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}, []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	etcd, err := embed.StartEtcd(settings)
	require.NoError(t, err)
	t.Cleanup(etcd.Close)

	store1 := startAuthority(t)
	store2 := store1.enroll(pki.RoleServer, "store2")
	for _, server := range []*host{store1, store2} {
		server.restartWith("", fmt.Sprintf("[etcd_tls]\nca = %q\ncertificate = %q\nkey = %q\n", files.CA, files.Certificate, files.Key))
	}
	store1.run("coordinator", "set", "--etcd", fmt.Sprint("https://127.0.0.1:", etcd.Clients[0].Addr().(*net.TCPAddr).Port))
	store1.run("volume", "add", "--allow-unsafe-file-system", "projects", store2.createTree("projects"), store1.createTree("projects"))
	store1.run("volume", "wait-sync")
	finish := startAppender(t, store1)
	store2.killServer()
	finish()
	require.NoDirExists(t, store1.getPath("etcd"))
}

// The other partitions in tests hold data back in a proxy. Here packets are lost,
// so TCP's retransmission backoff applies.
func TestPairRecoversFromLostPackets(t *testing.T) {
	t.Parallel()
	manual, store1, store2, store3, ws1 := bootStudio(t, "xfs")
	for len(manual.blocks["Serve an existing tree"]) > 0 {
		manual.runBlock("Serve an existing tree")
	}
	manual.runBlock("Add servers and volumes")
	manual.runBlock("Mirror a volume")
	store1.run("nelfs volume wait-sync")
	ws1.waitUntil("test -e /mnt/nelfs/assets/link")
	for _, primary := range []*machine{store2, store3} {
		primary.run("tc qdisc add dev eth0 root pfifo limit 0")
		t.Log(ws1.run("time echo " + primary.name + " >>/mnt/nelfs/assets/new"))
		time.Sleep(10 * time.Second)
		primary.run("tc qdisc del dev eth0 root")
		t.Log(store1.run("time nelfs volume wait-sync"))
	}
	require.Equal(t, "store2\nstore3", ws1.run("cat /mnt/nelfs/assets/new"))
	store1.run("nelfs volume compare assets")
}
