// Package farm runs the farm job on a temporary cluster of real servers and
// mounts, and reports where the time goes. docs/reference/benchmarks.md describes the job.
//
// A run has one host for each server and each workstation. A process is one or
// two of them, or on one machine all, each as a goroutine. Every host executes
// host.run and meets the others at the same barriers, so a step that only some
// hosts take never encloses a barrier. Hosts exchange enrollment tokens, paths and
// measurements, and never a command. The first server makes the report.
package farm

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/dev/bench/bare"
	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

// cancelTimeout is the time that hosts have to end after a failure. One that is
// blocked in a call on a mount ends when that mount is stopped.
const cancelTimeout = 10 * time.Second

// ErrFailed means that the run has completed, but a call failed or a result was wrong.
var ErrFailed = errors.New("a call failed or a result was wrong")

// process is what the hosts of one process share.
type process struct {
	Options
	cluster   *localcluster.Cluster // has the layout of the nodes' files
	tlsConfig *tls.Config
	start     time.Time
}

// Run takes this process's part in a run. It returns a report if this process is
// the first server and the run has completed, even with ErrFailed.
func Run(ctx context.Context, options Options) (*report.Report, error) {
	p, err := newProcess(options)
	if err != nil {
		return nil, err
	}
	result, err := p.runHosts(ctx)
	return result, errors.Join(err, p.removeCluster(err != nil && ctx.Err() == nil))
}

func newProcess(options Options) (*process, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	secret, err := options.loadSecret()
	if err != nil {
		return nil, err
	}
	if os.Geteuid() != 0 {
		return nil, errors.New("the farm benchmark needs root, to mount file systems and to run workers as other users")
	}
	p := &process{Options: options, start: time.Now()}
	if p.tlsConfig, err = bare.NewTLSConfig(secret); err != nil {
		return nil, err
	}
	if p.Binary, err = filepath.Abs(p.Binary); err == nil {
		_, err = os.Stat(p.Binary)
	}
	if err != nil {
		return nil, fmt.Errorf("--binary: %w", err)
	}
	unix.Umask(0o022) // The workers' users must be able to read the inputs.
	directory, err := os.MkdirTemp(p.Directory, "nelfs-farm-")
	if err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	// With this file, `nelfs cluster down` can also clean up after a process that was killed.
	settings := localcluster.NewSettings()
	settings.ImageSize = 1 << 40 // sparse; a volume on a small disk gets a smaller log than a studio's
	settings.Servers, settings.Clients, settings.Disk = p.ServerCount, p.getReferenceWorker()+1, p.Disk
	if err := errors.Join(os.Chmod(directory, 0o711), config.Write(localcluster.GetSettingsPath(directory), settings)); err != nil {
		return nil, err
	}
	p.cluster, err = localcluster.Open(directory)
	return p, err
}

// listHostNames returns the servers and then the workstations. A host's index in it identifies it at barriers.
func (p *process) listHostNames() []string {
	return slices.Concat(localcluster.ListNames(p.cluster.ListServers()), p.listWorkstations())
}

func (p *process) runHosts(ctx context.Context) (*report.Report, error) {
	group, hostContext := errgroup.WithContext(ctx)
	var first *host
	addresses, hasLogger := slices.Concat(p.ServerHosts, p.WorkstationHosts), false
	for index, name := range p.listHostNames() {
		if p.hasManyHosts() && addresses[index] != p.Host {
			continue
		}
		h := &host{process: p, index: index, name: name, logsProgress: !hasLogger}
		hasLogger = true
		if index == 0 {
			first = h
		}
		group.Go(func() error { return h.join(hostContext) })
	}
	finished := make(chan error, 1)
	go func() { finished <- group.Wait() }()
	<-hostContext.Done() // at the first error, or when all have finished
	select {
	case err := <-finished:
		if first == nil || err != nil && !errors.Is(err, ErrFailed) {
			return nil, err
		}
		return &first.report, err
	case <-time.After(cancelTimeout):
		return nil, context.Cause(hostContext)
	}
}

// removeCluster stops every node of this process, and removes its files. After
// a failure it keeps them, so that the logs and the wrong data can be examined.
func (p *process) removeCluster(hasFailed bool) error {
	if err := p.cluster.Down(); err != nil {
		return fmt.Errorf("%w\nrun `nelfs cluster down --dir %s`, and remove that directory", err, p.cluster.Directory)
	}
	if hasFailed || p.KeepsFiles {
		fmt.Fprintf(p.Progress, "The logs and data are kept in %s.\n", p.cluster.Directory)
		return nil
	}
	return os.RemoveAll(p.cluster.Directory)
}
