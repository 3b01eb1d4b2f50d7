//go:build ganesha

package scale_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/test/testcluster"
)

const ganeshaConfiguration = `
NFS_CORE_PARAM { Bind_Addr = 127.0.0.1; NFS_Port = %d; Protocols = 4; Enable_UDP = false; Enable_NLM = false; Enable_RQUOTA = false; RPC_Max_Connections = 10000; }
NFS_KRB5 { Active_krb5 = false; }
NFSv4 { Graceless = true; Only_Numeric_Owners = true; RecoveryRoot = %q; }
EXPORT { Export_Id = 1; Path = %q; Pseudo = /; Access_Type = RW; SecType = sys; Attr_Expiration_Time = %d; FSAL { Name = VFS; } }
`

// comparedMixes are the load generator's without their mutations, since NFSv4 creates a file only with open state.
var comparedMixes = []struct {
	name string
	mix  loadgen.Mix
}{
	{"stat", loadgen.Mixes["stat"]},
	{"render", loadgen.Mix{Stat: 66, Access: 20, Read: 14}},
	{"build", loadgen.Mix{FailedOpen: 70, Open: 8, Stat: 11, Read: 11}},
}

// TestReadsAgainstGanesha makes the same whole-path calls on the same tree with
// nelfs and with NFS-Ganesha, which needs the packages nfs-ganesha and nfs-ganesha-vfs.
func TestReadsAgainstGanesha(t *testing.T) {
	tree := newWorkingSet()
	h := startHarness(t, tree)
	measureMixes := func(server string, pid int, fleet *loadgen.Fleet) {
		for _, compared := range comparedMixes {
			h.measureProcess(pid, server+", "+compared.name, fleet, h.startClosedLoop(fleet, compared.mix, 1))
		}
	}
	measureMixes("nelfs", h.GetPID(serverNode), h.connectFleet(tree, getClientCount(), nil))
	var serverCPUs unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(h.GetPID(serverNode), &serverCPUs))
	h.deadCount.Store(int64(h.sessionCount))
	h.StopNode(serverNode)
	for _, expirationSeconds := range []int{60, 0} {
		t.Run(fmt.Sprint("Attr_Expiration_Time=", expirationSeconds), func(t *testing.T) {
			pid, address := h.startGanesha(t, expirationSeconds)
			setAffinity(t, pid, &serverCPUs)
			var sessions []loadgen.Session
			defer func() { loadgen.CloseSessions(sessions) }()
			for range getClientCount() {
				socket, err := net.Dial("tcp", address)
				require.NoError(t, err)
				sessions = append(sessions, &nfsSession{socket: socket, input: bufio.NewReaderSize(socket, 2*tree.DataSize)})
			}
			peer, err := loadgen.NewFleet(tree, sessions)
			require.NoError(t, err)
			measureMixes("Ganesha", pid, peer)
		})
	}
}

func (h *harness) startGanesha(t *testing.T, expirationSeconds int) (pid int, address string) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	directory, port := t.TempDir(), listener.Addr().(*net.TCPAddr).Port
	configPath, logPath := filepath.Join(directory, "ganesha.conf"), filepath.Join(directory, "log")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, ganeshaConfiguration, port, directory, h.GetExportPath(0), expirationSeconds), 0o600))
	_, err = exec.LookPath("ganesha.nfsd")
	require.NoError(t, err)
	// A private /run keeps it from the machine's rpcbind and D-Bus.
	command := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-c",
		`mount -t tmpfs tmpfs /run && ulimit -n $(ulimit -Hn) && exec ganesha.nfsd -F -f "$0" -L "$1" -p /run/ganesha.pid`, configPath, logPath)
	command.Stderr = os.Stderr
	require.NoError(t, testcluster.StartChild(t, command))
	t.Cleanup(func() { _ = command.Wait() })
	h.waitUntil("Ganesha serves", func() bool {
		log, _ := os.ReadFile(logPath)
		require.NotContains(t, string(log), "FATAL")
		return strings.Contains(string(log), "NFS SERVER INITIALIZED")
	})
	return command.Process.Pid, listener.Addr().String()
}
