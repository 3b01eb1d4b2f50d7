// Package serverbench measures one server process, of any release, under a loadgen.PolledFleet.
package serverbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/dev/localcluster"
	"nelmark.example/nelfs/internal/sys/spin"
)

// maxClientCount is the default limit of one host's sessions.
const maxClientCount = 8192

// Options describe one benchmark.
type Options struct {
	Directory  string // gets a temporary subdirectory for the server's disk image
	Executable string // the server's nelfs
	FileSystem string
	// ServerCPUCount of this process's CPUs are the server's, and the others the generator's. Zero selects half.
	ServerCPUCount, ClientCount, FileCount int
	// Phases are each MIX, MIX@RATE, MIXxDEPTH or MIX/CLIENTS.
	Phases           []string
	WarmUp, Duration time.Duration
}

// Result is that of one phase.
type Result struct {
	Phase string `json:"phase"`
	loadgen.PhaseResult
	CPUTimePerCall time.Duration `json:"server_cpu_per_call_ns"`
}

func (r Result) String() string {
	text := fmt.Appendf(nil, "%-16s %7.0f calls/s, server CPU %v each", r.Phase, r.Rate, histogram.Round(r.CPUTimePerCall))
	for _, part := range []struct {
		name string
		histogram.Summary
	}{{"reads", r.Reads}, {"mutations", r.Mutations}, {"generator lag", r.Lag}} {
		if part.Count > 0 {
			text = fmt.Appendf(text, "; %s p50 %v, p99 %v", part.name, histogram.Round(part.P50), histogram.Round(part.P99))
		}
	}
	return string(text)
}

func (o *Options) parsePhase(text string) (loadgen.Phase, error) {
	phase, name, number, separator := loadgen.Phase{Depth: 1, WarmUp: o.WarmUp, Duration: o.Duration}, text, 1, byte('x')
	var err error
	if index := strings.IndexAny(text, "@x/"); index >= 0 {
		name, separator = text[:index], text[index]
		number, err = strconv.Atoi(text[index+1:])
	}
	mix, exists := loadgen.Mixes[name]
	if !exists || err != nil || number < 1 {
		return phase, fmt.Errorf("--phases: expected a mix, optionally followed by @RATE, xDEPTH or /CLIENTS with a positive integer, got %q", text)
	}
	switch phase.Mix = mix; separator {
	case '@':
		phase.Rate = float64(number)
	case '/':
		phase.ClientCount = number
	default:
		phase.Depth = number
	}
	return phase, nil
}

func (o *Options) divideCPUs() (serverCPUs *unix.CPUSet, generatorCPUs []int, _ error) {
	serverCPUs, total := new(unix.CPUSet), spin.UsableCPUs.Count()
	serverCount := o.ServerCPUCount
	if serverCount == 0 {
		serverCount = total / 2
	}
	if serverCount < 1 || serverCount >= total {
		return nil, nil, fmt.Errorf("--server-cpus: the server and the generator each need one of the %d usable CPUs, got %d", total, serverCount)
	}
	for cpu := 0; serverCPUs.Count()+len(generatorCPUs) < total; cpu++ {
		switch {
		case !spin.UsableCPUs.IsSet(cpu):
		case serverCPUs.Count() < serverCount:
			serverCPUs.Set(cpu)
		default:
			generatorCPUs = append(generatorCPUs, cpu)
		}
	}
	return serverCPUs, generatorCPUs, nil
}

// Run passes each phase's result to report. It needs root.
func Run(ctx context.Context, options Options, warnings io.Writer, report func(Result) error) (err error) {
	if options.ClientCount < 1 || options.ClientCount > maxClientCount || options.FileCount < 1 || options.Duration <= 0 || options.WarmUp < 0 {
		return fmt.Errorf("expected 1 to %d --clients, a positive --files and --duration, and a non-negative --warm-up", maxClientCount)
	}
	phases := make([]loadgen.Phase, len(options.Phases))
	for index, text := range options.Phases {
		if phases[index], err = options.parsePhase(text); err != nil {
			return err
		}
	}
	serverCPUs, generatorCPUs, err := options.divideCPUs()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(options.Directory, "nelfs-bench-")
	if err != nil {
		return err
	}
	cluster, err := createCluster(ctx, directory, &options, warnings)
	defer func() { err = errors.Join(err, removeCluster(cluster, directory)) }()
	if err != nil {
		return err
	}
	server, tree := cluster.ListServers()[0], loadgen.NewWorkingSet(options.FileCount)
	if err := restartWithTree(ctx, server, tree, options.Executable, serverCPUs); err != nil {
		return err
	}
	dial, err := newDialer(cluster, server)
	if err != nil {
		return err
	}
	fleet, err := loadgen.ConnectPolledFleet(ctx, tree, server.GetVolumeName(), options.ClientCount, generatorCPUs, dial)
	if err != nil {
		return err
	}
	defer fleet.Close()
	for index, phase := range phases {
		result, err := measurePhase(ctx, fleet, phase, server)
		if result.Phase = options.Phases[index]; err != nil {
			return fmt.Errorf("phase %s: %w", result.Phase, err)
		}
		if err := report(result); err != nil {
			return err
		}
	}
	return nil
}

func createCluster(ctx context.Context, directory string, options *Options, warnings io.Writer) (*localcluster.Cluster, error) {
	settings := localcluster.NewSettings()
	settings.Servers, settings.Clients, settings.FileSystem = 1, 0, options.FileSystem
	settings.PasswdFile, settings.GroupFile = filepath.Join(directory, "passwd"), filepath.Join(directory, "group")
	settings.Lease.Duration = time.Hour // a phase may leave clients idle, and they send no pings
	passwd, group := loadgen.FormatUsers(options.ClientCount)
	if err := errors.Join(os.WriteFile(settings.PasswdFile, passwd, 0o644), os.WriteFile(settings.GroupFile, group, 0o644)); err != nil {
		return nil, err
	}
	return localcluster.Up(ctx, directory, settings, warnings)
}

func removeCluster(cluster *localcluster.Cluster, directory string) error {
	if cluster != nil {
		if err := cluster.Down(); err != nil {
			return err
		}
	}
	return os.RemoveAll(directory)
}

// restartWithTree lets executable create the volume's state, since it may be older than this program.
func restartWithTree(ctx context.Context, server localcluster.Node, tree *loadgen.Tree, executable string, cpus *unix.CPUSet) error {
	if err := errors.Join(server.SendSignal(unix.SIGTERM), server.WaitForExit(time.Minute)); err != nil {
		return err
	}
	settings, err := config.LoadServer(server.GetConfigPath())
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(server.GetStatePath()), os.RemoveAll(settings.GetWitnessPath(server.GetName(), server.GetVolumeName())),
		tree.Create(server.GetExportPath()), tree.CreateOutputDirectories(server.GetExportPath())); err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, executable, "volume", "init", server.GetVolumeName(), "--config", server.GetConfigPath()).CombinedOutput(); err != nil {
		return fmt.Errorf("%s volume init: %w: %s", executable, err, output)
	}
	runtime.LockOSThread() // the server inherits this thread's affinity
	defer runtime.UnlockOSThread()
	if err := unix.SchedSetaffinity(0, cpus); err != nil {
		return os.NewSyscallError("sched_setaffinity", err)
	}
	return errors.Join(server.Start(ctx, executable), unix.SchedSetaffinity(0, spin.UsableCPUs))
}

func newDialer(cluster *localcluster.Cluster, server localcluster.Node) (func(context.Context) (net.Conn, error), error) {
	const host = "generator"
	authority := cluster.GetAuthority()
	if err := authority.Issue(pki.RoleClient, host); err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(config.Source{}, authority.GetFiles(pki.RoleClient, host), pki.RoleClient)
	return func(ctx context.Context) (net.Conn, error) { return credentials.Dial(ctx, server.GetEndpoint(), 0) }, err
}

func measurePhase(ctx context.Context, fleet *loadgen.PolledFleet, phase loadgen.Phase, server localcluster.Node) (result Result, _ error) {
	pid, err := server.GetPID()
	if err != nil {
		return result, err
	}
	var cpuTime time.Duration
	var clockErr error
	result.PhaseResult, err = fleet.RunPhase(ctx, phase, func() {
		var now unix.Timespec
		clockErr = errors.Join(clockErr, unix.ClockGettime(int32(^pid<<3|2), &now)) // the clock ID of clock_getcpuclockid
		cpuTime = time.Duration(now.Nano()) - cpuTime
	})
	result.CPUTimePerCall = time.Duration(float64(cpuTime) / max(1, result.Rate*phase.Duration.Seconds()))
	return result, errors.Join(err, clockErr)
}
