package coordinator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
)

// ProcessCommand is the argument with which this program is run as a member.
// The main function must pass the argument after it to RunProcess.
const ProcessCommand = "etcd-member"

const (
	dataDirectoryName = "data"
	// An election ends 0.6 to 1.2 s after the leader's death. It overlaps the
	// lease of a primary that died with it (journal/failover.md).
	heartbeatInterval = 100 * time.Millisecond
	electionTimeout   = 600 * time.Millisecond
	stopTimeout       = time.Second
	maxOutputSize     = 1 << 10
)

// processOptions matter only when the member has no data, except IsForced.
type processOptions struct {
	SocketName     string
	InitialCluster string
	Token          string // set to found a cluster
	IsForced       bool
}

// hasData counts a disk that cannot be read as having some. etcd creates its log directory atomically.
func hasData(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, dataDirectoryName, "member", "wal"))
	return !errors.Is(err, os.ErrNotExist)
}

// RunProcess runs etcd in the working directory, until a byte arrives on standard input.
// It writes a byte to standard output once etcd answers its peers.
func RunProcess(argument string) error {
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM) // The server needs its member while it stops.
	var options processOptions
	if err := json.Unmarshal([]byte(argument), &options); err != nil {
		return err
	}
	stop := make(chan struct{})
	go func() {
		if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
			os.Exit(1) // The server has died, so there is no relay for a handover.
		}
		close(stop)
	}()
	etcd, err := embed.StartEtcd(options.buildConfig())
	if err != nil {
		return err
	}
	if _, err := os.Stdout.Write([]byte{0}); err != nil {
		return err
	}
	select {
	case <-stop:
		return etcd.Server.TryTransferLeadershipOnShutdown() // Its log is durable, so nothing needs closing.
	case <-etcd.Server.StopNotify():
		return errors.New("the member was removed from etcd")
	case err := <-etcd.Err():
		return err
	}
}

func (o processOptions) buildConfig() *embed.Config {
	c := embed.NewConfig()
	c.Name, c.Dir, c.InitialCluster, c.ForceNewCluster = o.SocketName, dataDirectoryName, o.InitialCluster, o.IsForced
	if c.InitialClusterToken = o.Token; o.Token == "" {
		c.ClusterState = embed.ClusterStateFlagExisting
	}
	c.ListenPeerUrls, c.ListenClientUrls = []url.URL{{Scheme: "unix", Host: o.SocketName}}, []url.URL{{Scheme: "unix", Host: clientSocketName}}
	c.AdvertisePeerUrls, c.AdvertiseClientUrls = c.ListenPeerUrls, c.ListenClientUrls
	c.TickMs, c.ElectionMs = uint(heartbeatInterval.Milliseconds()), uint(electionTimeout.Milliseconds())
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModeRevision, "1000"
	// That check refuses changes for 5 s after any start. Members join as
	// learners here, so no change can cost a quorum.
	c.StrictReconfigCheck, c.MaxLearners = false, 3
	c.LogLevel, c.EnableGRPCGateway = "panic", false
	return c
}

// process is a running member.
type process struct {
	command *exec.Cmd
	input   io.WriteCloser
	done    chan struct{} // closed at its exit, after err is set
	err     error
}

// startProcess passes the locked directory on, so that the lock lasts as long as either process.
// It calls onServing, before done is closed, if the process gets as far as answering its peers.
func startProcess(directory *os.File, options processOptions, onServing func()) (p *process, err error) {
	argument, _ := json.Marshal(options) // It has only strings and flags.
	p = &process{command: exec.Command("/proc/self/exe", ProcessCommand, string(argument)), done: make(chan struct{})}
	p.command.Args[0], p.command.Dir, p.command.ExtraFiles = "nelfs", directory.Name(), []*os.File{directory}
	p.command.Env = []string{"GOMAXPROCS=2", "GORACE=" + os.Getenv("GORACE")}
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.command.StderrPipe()
	if err != nil {
		return nil, err
	}
	serving, err := p.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	// Only SIGKILL ends a stopped member with its server. The kernel sends it when the
	// parent thread exits, so no other goroutine may get that thread and end it.
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.command.Start()
		if started <- err; err != nil {
			return
		}
		var reader sync.WaitGroup
		reader.Go(func() {
			if _, err := serving.Read(make([]byte, 1)); err == nil {
				onServing()
			}
		})
		text, _ := io.ReadAll(io.LimitReader(output, maxOutputSize))
		_, _ = io.Copy(io.Discard, output)
		reader.Wait()
		_ = p.command.Wait() // ProcessState has the details.
		p.err = fmt.Errorf("etcd ended with %v: %s", p.command.ProcessState, bytes.TrimSpace(text))
		close(p.done)
	}()
	return p, <-started
}

func (p *process) stop() {
	_, _ = p.input.Write([]byte{0}) // It may have exited.
	kill := time.AfterFunc(stopTimeout, func() { _ = p.command.Process.Kill() })
	defer kill.Stop()
	<-p.done
}
