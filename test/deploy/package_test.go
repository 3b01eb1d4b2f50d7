package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/artifact"
)

// packageDirectory holds the output of `make package`.
// getPackageDirectory builds the packages.
var getPackageDirectory = sync.OnceValues(func() (string, error) {
	return artifact.Get("packages", func(outputPath string) error {
		if output, err := exec.Command("make", "-C", checkout, "package", "DIST="+outputPath, "VERSION=1.2.3").CombinedOutput(); err != nil {
			return fmt.Errorf("make package: %w\n%s", err, output)
		}
		return nil
	})
})

func TestMain(m *testing.M) {
	if os.Getenv("NELFS_TEST_BINARY") == "" { // the emulator of test-kernels is too slow to build them for every test
		_, _ = getPackageDirectory() // each test that needs the packages reports the error
	}
	m.Run()
}

// createSharedDirectory returns a directory with the packages.
func createSharedDirectory(t *testing.T) string {
	packageDirectory, err := getPackageDirectory()
	require.NoError(t, err)
	shared := t.TempDir()
	require.NoError(t, os.CopyFS(shared, os.DirFS(packageDirectory)))
	return shared
}

func readManual(t *testing.T) string {
	text, err := os.ReadFile(filepath.Join(checkout, "docs/guide/deployment.md"))
	require.NoError(t, err)
	return string(text)
}

// attachDisk mounts a new file system at /srv/disk1. Its image is /shared/NAME.img.
func (m *machine) attachDisk(fileSystem string) {
	m.run(fmt.Sprintf(`mkdir -p /srv/disk1
		truncate --size 2G /shared/%[1]s.img && mkfs.%[2]s -q /shared/%[1]s.img
		echo '/shared/%[1]s.img /srv/disk1 %[2]s loop' >>/etc/fstab
		mount /srv/disk1`, m.name, fileSystem))
}

// buildScript compiles and runs a C program in the working directory.
const buildScript = `echo 'int main(void) { return puts("built") < 0; }' >main.c && cc -include stdio.h main.c -o main && ./main`

// checkMainJob serves an existing tree from m to itself, and builds a program in it.
func (m *machine) checkMainJob(startServer, startMount string) {
	m.attachDisk("ext4")
	m.run(`install -d -o nobody /srv/disk1/projects && echo existing >/srv/disk1/projects/file
		nelfs init --address 127.0.0.1 && ` + startServer)
	m.waitUntil("nelfs volume add projects " + m.name + ":/srv/disk1/projects")
	m.run("nelfs token create --name " + m.name + " | nelfs join - && " + startMount)
	require.Equal(m.t, "existing", m.waitUntil("cat /mnt/nelfs/projects/file"))
	require.Equal(m.t, "built", m.run("cd /mnt/nelfs/projects && "+buildScript))
	require.Equal(m.t, "nobody", m.run("stat -c %U /srv/disk1/projects/main"), "root is squashed")
}

// listBrokenLinksScript prints each relative link of the installed manual whose file is missing.
const listBrokenLinksScript = `cd /usr/share/doc/nelfs && grep -roP --include='*.md' '\]\(\K(?!https?:)[^)#]+' . |
	while IFS=: read -r page link; do test -e "$(dirname "$page")/$link" || echo "$page: $link"; done`

func TestPackagesInstallAndRunMainJob(t *testing.T) {
	t.Parallel()
	for format, commands := range map[string]struct{ install, remove string }{
		"deb":     {"dpkg -i nelfs_*.deb", "dpkg --purge nelfs"},
		"rpm":     {"rpm -U nelfs-*.rpm", "rpm -e nelfs"},
		"tarball": {"tar -xzf nelfs-*.tar.gz --strip-components=1 -C /usr", ""},
	} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, readManual(t), "`"+commands.install+"`")
			m := bootMachine(t, format, createSharedDirectory(t))
			// A minimal image may be set up to leave out documentation.
			m.run("rm -f /etc/dpkg/dpkg.cfg.d/* && cd /shared && " + commands.install)
			require.Equal(t, "nelfs version 1.2.3", m.run("nelfs --version"))
			require.Empty(t, m.run("systemd-analyze verify --man=no /usr/lib/systemd/system/nelfs-{server,mount}.service"))
			require.Contains(t, m.run("zcat /usr/share/man/man1/nelfs-volume-add.1.gz"), "STANDBY")
			m.run("ls /usr/share/man/man1/nelfs{,-server,-mount}.1.gz /usr/share/man/man8/mount.nelfs.8.gz /usr/share/doc/nelfs/docs/guide/deployment.md")
			require.Empty(t, m.run(listBrokenLinksScript))
			m.run("ls /usr/share/nelfs/monitoring/*.json /usr/share/nelfs/monitoring/*.y*ml")
			require.Contains(t, m.run("source /usr/share/bash-completion/completions/nelfs && complete -p nelfs"), "__start_nelfs")

			m.checkMainJob("systemctl enable --now nelfs-server", "systemctl enable --now nelfs-mount")
			require.Equal(t, "built", m.run("cd /mnt/nelfs/projects && rm main && nelfs run -- sh -c 'grep -q /usr/lib/libnelfs.so /proc/self/maps && cc -include stdio.h main.c -o main && ./main'"))
			require.Equal(t, "existing", m.run("mkdir /projects && mount -t nelfs -o ro nelfs:/projects /projects && cat /projects/file && umount /projects"))
			if commands.remove == "" {
				return
			}
			// Installing again hands the mount over, with a file open on it.
			before := m.run("cat /run/nelfs-mount.pid")
			require.Equal(t, "existing", m.run("exec 3</mnt/nelfs/projects/file && cd /shared && "+commands.install+map[string]string{"rpm": " --force"}[format]+" &>/tmp/output 3<&- && cat <&3"))
			m.waitUntil("! kill -0 " + before)
			m.run(commands.remove + " && test ! -e /usr/bin/nelfs && test ! -L /sbin/mount.nelfs && test -e /etc/nelfs/authority/ca.key")
		})
	}
}

func TestGoInstallFromGitURLRunsMainJob(t *testing.T) {
	t.Parallel()
	shared, repository, clone := t.TempDir(), filepath.Join(t.TempDir(), "nelfs.git"), t.TempDir()
	// The repository is made from the working tree, which need not be a git checkout.
	runCommand(t, "bash", "-euc", `git init -q --bare "$2" && cd "$1"
		git --git-dir "$2" --work-tree . add -A
		git --git-dir "$2" --work-tree . -c user.name=test -c user.email=test@localhost -c commit.gpgsign=false commit -qm test
		git clone -q "file://$2" "$3" && cd "$3"
		CGO_ENABLED=0 GOBIN="$4" go install -trimpath ./cmd/nelfs`, "bash", checkout, repository, clone, shared)
	m := bootMachine(t, "source", shared)
	m.run("cp /shared/nelfs /usr/local/bin")
	m.checkMainJob("{ nelfs server &>/var/log/nelfs-server.log & }", "{ nelfs mount &>/var/log/nelfs-mount.log & }")
	_, err := m.try("nelfs run -- true")
	require.ErrorContains(t, err, "make build")
}
