package fusefs

import (
	"io"
	"log"
	"log/slog"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

// TestMain turns the test binary into an observed mount. A mount in the test
// process itself would deadlock with the tests' page faults and with their exit.
func TestMain(m *testing.M) {
	if len(os.Args) >= 4 && os.Args[1] == "observe" {
		if err := serveObserver(os.Args[2], Options{Mountpoint: os.Args[3], Logger: slog.Default(), DisableForwarding: slices.Contains(os.Args[4:], "plain")}); err != nil {
			log.Fatal(err)
		}
		return
	}
	m.Run()
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// Observer is the client of an observed mount, and its remote control.
type Observer struct {
	*client.Client
	fs               *fileSystem
	isUnreachable    atomic.Bool
	ignoresRefreshes atomic.Bool
	retransmitsOpens atomic.Bool
	failsReadsLate   atomic.Bool
	panicsInCalls    atomic.Bool
	hasBlockedRecall atomic.Bool
	heldPath         atomic.Pointer[string]
	held             chan chan struct{} // closing the element resumes the call
	resumers         sync.Map           // those elements, by the number that "wait" returned
	lastHold         atomic.Int64
	callCount        atomic.Int64
}

type observedKernel struct {
	*fileSystem
	observer *Observer
}

func (k observedKernel) RefreshFiles(files []protocol.FileID) {
	if !k.observer.ignoresRefreshes.Load() {
		k.fileSystem.RefreshFiles(files)
	}
}

func serveObserver(configPath string, options Options) error {
	settings, err := config.LoadMount(configPath)
	if err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(settings.Source, settings.TLS, pki.RoleClient)
	if err != nil {
		return err
	}
	dial := credentials.NewDialer(settings.ClusterMap.Volumes["vol0"], settings.SimulatedDelay.Duration)
	o := &Observer{held: make(chan chan struct{})}
	o.Client = client.New(client.Options{Volume: "vol0", MountName: "observed", Dial: dial, Logger: slog.New(slog.DiscardHandler)})
	defer o.Close()
	if o.fs, err = mountFileSystem(o, "/", options); err != nil {
		return err
	}
	o.SetKernel(observedKernel{o.fs, o})
	if err := rpc.Register(o); err != nil {
		return err
	}
	input, inputWriter := io.Pipe()
	go rpc.ServeConn(pipes{input, os.Stdout})
	_, _ = io.Copy(inputWriter, os.Stdin) // until the test ends, however it does
	return o.fs.device.Unmount()
}

func (o *Observer) Call(request *protocol.Request) (*protocol.Reply, error) {
	if o.panicsInCalls.Load() {
		panic("injected by the test")
	}
	if o.isUnreachable.Load() {
		return nil, unix.ETIMEDOUT
	}
	if request.Op != protocol.OpRead {
		o.callCount.Add(1)
	} else if o.failsReadsLate.Load() {
		o.callCount.Add(1)
		time.Sleep(pagecache.MinFinalReadTime)
		return &protocol.Reply{Errno: unix.ETIMEDOUT}, nil
	}
	defer o.holdReply(request)
	reply, err := o.Client.Call(request)
	if err == nil && request.Op == protocol.OpCreate && o.retransmitsOpens.Load() {
		reply.MarkRetransmitted()
		resumed := make(chan struct{})
		o.held <- resumed
		<-resumed
	}
	return reply, err
}

func (o *Observer) HasOverdueRecalls() bool {
	return o.hasBlockedRecall.Load() || o.Client.HasOverdueRecalls()
}

func (o *Observer) WaitForOverdueRecalls(file protocol.FileID) error {
	if o.hasBlockedRecall.Load() {
		return unix.ETIMEDOUT
	}
	return o.Client.WaitForOverdueRecalls(file)
}

func (o *Observer) holdReply(request *protocol.Request) {
	if path := o.heldPath.Load(); path != nil && *path == request.Target.Path && o.heldPath.CompareAndSwap(path, nil) {
		resumed := make(chan struct{})
		o.held <- resumed
		<-resumed
	}
}

// Control executes a command, and returns its number if it has one.
func (o *Observer) Control(command [2]string, result *int) error {
	switch command[0] {
	case "hold":
		o.heldPath.Store(&command[1])
	case "wait":
		resumed := <-o.held
		*result = int(o.lastHold.Add(1))
		o.resumers.Store(strconv.Itoa(*result), resumed)
	case "resume":
		resumed, _ := o.resumers.LoadAndDelete(command[1])
		close(resumed.(chan struct{}))
	case "lock thread": // its handlers do not start until "wait" and "resume"
		id, err := strconv.ParseUint(command[1], 10, 32)
		if err != nil {
			return err
		}
		locked, _ := o.fs.threads.Acquire(uint32(id))
		resumed := make(chan struct{})
		go func() {
			o.held <- resumed
			<-resumed
			locked.Release()
		}()
	case "scan attachments":
		o.fs.dentries.ScanAttachments()
	case "disconnect", "reconnect":
		o.isUnreachable.Store(command[0] == "disconnect")
	case "ignore refreshes", "apply refreshes":
		o.ignoresRefreshes.Store(command[0] == "ignore refreshes")
	case "retransmit opens": // each that creates or truncates is held until "wait" and "resume"
		o.retransmitsOpens.Store(true)
	case "fail reads late":
		o.failsReadsLate.Store(true)
	case "block recalls", "unblock recalls": // as if one had been overdue for its whole timeout
		o.hasBlockedRecall.Store(command[0] == "block recalls")
	case "panic":
		o.panicsInCalls.Store(true)
	case "drain":
		o.fs.device.DrainReleases()
	case "count nodes":
		*result = len(o.fs.nodes.ListNodes(func(*inode.Node) bool { return true }))
	case "count calls": // reads aside
		*result = int(o.callCount.Load())
	default:
		return unix.EINVAL
	}
	return nil
}

// SimulatedLookup is a LOOKUP of Name in the root, on behalf of the thread ThreadID.
type SimulatedLookup struct {
	ThreadID uint32
	Name     string
}

// SimulateStat runs the handlers of lookup and of the GETATTR that follows it, and returns the first error.
func (o *Observer) SimulateStat(lookup SimulatedLookup, status *fuse.Status) error {
	var entry fuse.EntryOut
	header := fuse.InHeader{NodeId: fusedev.RootID, Caller: fuse.Caller{Pid: lookup.ThreadID}}
	if *status = o.fs.Lookup(nil, &header, lookup.Name, &entry); status.Ok() {
		header.NodeId = entry.NodeId
		*status = o.fs.GetAttr(nil, &fuse.GetAttrIn{InHeader: header}, new(fuse.AttrOut))
	}
	return nil
}

// observedMount is a mount whose calls a test can count, hold back and fail.
type observedMount struct {
	t        *testing.T
	observer *rpc.Client
	path     string
	export   string // the volume on the server's disk
	remote   string // the same volume on an ordinary mount

	expectedExit string // the error of its process, if any
}

// startObservedMount also locks the test to its thread, as a C program would be.
func startObservedMount(t *testing.T, modes ...string) *observedMount {
	runtime.LockOSThread()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1, Identity: "client"})
	m := &observedMount{t: t, path: filepath.Join(cluster.GetDirectory(), "observed"), remote: cluster.GetMountPath(0, 0), export: cluster.GetExportPath(0)}
	require.NoError(t, os.Mkdir(m.path, 0o755))
	command := exec.Command("/proc/self/exe", append([]string{"observe", cluster.GetConfigPath("client0"), m.path}, modes...)...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	m.observer = rpc.NewClient(pipes{output, input})
	t.Cleanup(func() {
		m.observer.Close()
		if err := command.Wait(); m.expectedExit == "" {
			require.NoError(t, err)
		} else {
			require.EqualError(t, err, m.expectedExit)
		}
	})
	m.control("drain") // answered once it is mounted
	return m
}

func (m *observedMount) control(words ...string) (result int) {
	var command [2]string
	copy(command[:], words)
	assert.NoError(m.t, m.observer.Call("Observer.Control", command, &result), words)
	return result
}

// runDuringCall runs action while the reply to the mount's next call for path is held back.
func (m *observedMount) runDuringCall(path string, action func()) {
	m.control("hold", path)
	go func() {
		defer m.control("resume", strconv.Itoa(m.control("wait")))
		action()
	}()
}
