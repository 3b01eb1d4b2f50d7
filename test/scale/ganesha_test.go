//go:build ganesha

package scale_test

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

const ganeshaConfiguration = `
NFS_CORE_PARAM { Bind_Addr = 127.0.0.1; NFS_Port = %d; Protocols = 4; Enable_UDP = false; Enable_NLM = false; Enable_RQUOTA = false; RPC_Max_Connections = 10000; }
NFS_KRB5 { Active_krb5 = false; }
NFSv4 { Graceless = true; Only_Numeric_Owners = true; RecoveryRoot = %q; }
EXPORT { Export_Id = 1; Path = %q; Pseudo = /; Access_Type = RW; SecType = sys; Attr_Expiration_Time = %d; FSAL { Name = VFS; } }
`

// TestStatsAgainstGanesha makes the same whole-path stats on the same tree with
// nelfs and with NFS-Ganesha, which needs the packages nfs-ganesha and nfs-ganesha-vfs.
func TestStatsAgainstGanesha(t *testing.T) {
	tree, mix := newWorkingSet(), loadgen.Mixes["stat"]
	h := startHarness(t, tree)
	fleet := h.connectFleet(tree, getClientCount(), nil)
	h.measureLoad("nelfs", fleet, h.startClosedLoop(fleet, mix, 1))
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
				sessions = append(sessions, &nfsSession{socket: socket, input: bufio.NewReader(socket)})
			}
			peer, err := loadgen.NewFleet(tree, sessions)
			require.NoError(t, err)
			h.measureProcess(pid, t.Name(), peer, h.startClosedLoop(peer, mix, 1))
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

// nfsSession sends a lookup or mkdir as one NFSv4.0 COMPOUND (RFC 7530), without TLS.
type nfsSession struct {
	mutex  sync.Mutex
	socket net.Conn
	input  *bufio.Reader
	xid    uint32
}

func appendWords(buffer []byte, words ...uint32) []byte {
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint32(buffer, word)
	}
	return buffer
}

func appendName(buffer []byte, name string) []byte {
	return append(append(appendWords(buffer, uint32(len(name))), name...), make([]byte, -len(name)&3)...)
}

func (s *nfsSession) encodeRequest(request *protocol.Request) []byte {
	const opCreate, opGetAttributes, opLookup, opPutRoot, typeDirectory, lastFragment = 6, 9, 15, 24, 2, 1 << 31
	// What stat needs: type, size, fileid; mode, numlinks, owner, owner_group, rawdev, space_used and three times.
	const firstMask, secondMask = 1<<1 | 1<<4 | 1<<20, 1<<1 | 1<<3 | 1<<4 | 1<<5 | 1<<9 | 1<<13 | 1<<15 | 1<<20 | 1<<21
	s.xid++
	message := appendWords(make([]byte, 4, 512), s.xid, 0, 2, 100003, 4, 1)                // a call of COMPOUND
	message = appendWords(message, 1, 20, 0, 0, request.Caller.UID, request.Caller.GID, 0) // AUTH_SYS
	message = appendWords(message, 0, 0, 0, 0)                                             // no verifier or tag; minor version 0
	if path := request.Target.Path; request.Op == protocol.OpMakeNode {
		message = appendWords(appendName(appendWords(message, 2, opPutRoot, opCreate, typeDirectory), path), 0, 0)
	} else {
		message = appendWords(message, uint32(strings.Count(path, "/")+3), opPutRoot)
		for name := range strings.SplitSeq(path, "/") {
			message = appendName(appendWords(message, opLookup), name)
		}
		message = appendWords(message, opGetAttributes, 2, firstMask, secondMask)
	}
	binary.BigEndian.PutUint32(message, lastFragment|uint32(len(message)-4))
	return message
}

func (s *nfsSession) Call(request *protocol.Request) (*protocol.Reply, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var header [4]byte
	_, writeErr := s.socket.Write(s.encodeRequest(request))
	_, headerErr := io.ReadFull(s.input, header[:])
	message := make([]byte, binary.BigEndian.Uint32(header[:])&^(1<<31))
	_, bodyErr := io.ReadFull(s.input, message)
	if err := errors.Join(writeErr, headerErr, bodyErr); err != nil {
		return nil, err
	}
	// Six words of RPC; the status, tag and count; and two words for each operation.
	getWord := func(index int) uint32 { return binary.BigEndian.Uint32(message[4*index:]) }
	reply := &protocol.Reply{Errno: unix.Errno(getWord(6))}
	if reply.Errno == 0 && request.Op == protocol.OpLookup {
		mask := 9 + 2*int(getWord(8))
		values := mask + 2 + int(getWord(mask))
		attributes := protocol.Attributes{Size: binary.BigEndian.Uint64(message[4*(values+1):])}
		if getWord(values) == 1 { // NF4REG
			attributes.Mode = unix.S_IFREG
		}
		reply.Entries = []protocol.Entry{{Attributes: attributes}}
	}
	return reply, nil
}

func (s *nfsSession) Release(protocol.FileID, protocol.HoldSet) {}

func (s *nfsSession) Close() { _ = s.socket.Close() }
