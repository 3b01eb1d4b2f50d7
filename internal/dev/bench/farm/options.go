package farm

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

// Values of Settings.Interface and Settings.Fault.
const (
	InterfaceRun   = "run"
	InterfaceMount = "mount"
	FaultKill      = "kill"
	FaultPause     = "pause"
	FaultRestart   = "restart"
	// AllPhases is a value of Settings.FaultPhase.
	AllPhases = "all"
)

// DefaultPort is the first of the four ports of a server host. It is not that
// of a deployment, so that the benchmark can run beside one.
const DefaultPort = "7460"

const (
	maxHostCount     = 10000
	maxMountCount    = 1000
	maxLibraryMiB    = 1024
	maxSize          = 1000
	maxWorkingSetMiB = 1 << 24
	minSecretSize    = 16
	// runFormat changes with the sequence of barriers or the values that hosts exchange.
	runFormat = 5
)

var allPhases = slices.Concat(workload.Phases, workload.StressPhases)

// Settings must be equal on all hosts of a run.
type Settings struct {
	workload.Settings
	// ServerHosts are HOST[:PORT]. Without them, this machine runs ServerCount servers and one workstation.
	ServerHosts, WorkstationHosts []string
	ServerCount                   int
	MountCount                    int // on each workstation
	ReplicaCount                  int // of the largest show
	IdleVolumeCount               int // further volumes, which every mount has used once
	Phases                        []string
	Interface                     string
	ProbeDuration                 time.Duration
	Caches                        string // for `nelfs volume set`; empty leaves the default
	// CacheCounts has the numbers of caches with which the capacity of a volume is measured after the job.
	CacheCounts      []int
	CapacityDuration time.Duration
	WorkingSetMiB    int // of a further measurement of the capacity, unless it is zero

	Fault, FaultPhase, FaultVolume string
	FaultServer                    string // if not empty, it replaces FaultVolume's primary
	FaultDuration                  time.Duration
}

// Options describe a run, and this process's part in it.
type Options struct {
	Settings
	// Host selects the elements of ServerHosts and WorkstationHosts that this process is.
	Host       string
	SecretFile string
	// Directory gets a temporary subdirectory with all files.
	Directory   string
	Disk        string // as in localcluster.Settings
	Binary      string // of the servers, the mounts and `nelfs run`
	KeepsFiles  bool
	ServesPprof bool
	Progress    io.Writer
}

func checkRange(flag string, value, least, most int) error {
	if value < least || value > most {
		return fmt.Errorf("%s: expected %d to %d, got %d", flag, least, most, value)
	}
	return nil
}

func checkChoice[Value ~string](flag, value string, choices ...Value) error {
	if !slices.Contains(choices, Value(value)) {
		return fmt.Errorf("%s: expected one of %q, got %q", flag, choices, value)
	}
	return nil
}

// validate checks the options, and sets ServerCount from ServerHosts.
func (o *Options) validate() error {
	var errs []error
	if o.hasManyHosts() {
		o.ServerCount = len(o.ServerHosts)
		errs = append(errs, o.validateHosts())
	}
	errs = append(errs,
		checkRange("--servers", o.ServerCount, 1, maxMountCount), checkRange("--mounts", o.MountCount, 1, maxMountCount),
		checkRange("--replicas", o.ReplicaCount, 1, config.MaxReplicaCount), checkRange("--job-size", o.Size, 1, maxSize),
		checkRange("--library-mib", o.LibraryMiB, 0, maxLibraryMiB), checkRange("--frames", o.FrameCount, 1, workload.MaxFrameCount),
		checkChoice("--interface", o.Interface, InterfaceRun, InterfaceMount), checkChoice("--disk", o.Disk, localcluster.DiskImage, localcluster.DiskDirectory),
		checkRange("the number of --phases", len(o.Phases), 1, len(allPhases)),
		checkRange("--idle-volumes", o.IdleVolumeCount, 0, maxSize), checkRange("--working-set-mib", o.WorkingSetMiB, 0, maxWorkingSetMiB))
	for _, phase := range o.Phases {
		errs = append(errs, checkChoice("--phases", phase, allPhases...))
	}
	if phases := o.listPhases(); slices.ContainsFunc(phases, workload.Phase.IsStress) {
		errs = append(errs, o.validateStress(phases))
	}
	for _, count := range o.CacheCounts {
		errs = append(errs, checkRange("--capacity", count, 0, o.ServerCount-1))
	}
	if len(o.CacheCounts) > 0 && o.CapacityDuration <= 0 {
		errs = append(errs, fmt.Errorf("expected a positive --capacity-duration, got %v", o.CapacityDuration))
	}
	if o.ReplicaCount > 1 && o.ServerCount < config.CoordinatorCount {
		errs = append(errs, fmt.Errorf("a mirrored show needs %d servers, got %d; pass --replicas 1", config.CoordinatorCount, o.ServerCount))
	}
	if o.ProbeDuration <= 0 || o.PhaseTimeout <= 0 || o.FaultDuration < 0 {
		errs = append(errs, fmt.Errorf("expected a positive --probe-duration and --phase-timeout, and no negative --fault-duration, got %v, %v and %v", o.ProbeDuration, o.PhaseTimeout, o.FaultDuration))
	}
	if o.Fault != "" {
		errs = append(errs, checkChoice("--fault", o.Fault, FaultKill, FaultPause, FaultRestart),
			checkChoice("--fault-phase", o.FaultPhase, append(slices.Clone(o.Phases), AllPhases)...), checkChoice("--fault-volume", o.FaultVolume, workload.Volumes...))
	}
	if o.FaultServer != "" {
		cluster := localcluster.Cluster{Settings: localcluster.Settings{Servers: o.ServerCount}}
		errs = append(errs, checkChoice("--fault-server", o.FaultServer, localcluster.ListNames(cluster.ListServers())...))
	}
	return errors.Join(errs...)
}

func (o *Options) validateStress(phases []workload.Phase) error {
	errs := []error{checkRange("--open-files", o.OpenFileCount, 0, workload.MaxOpenFileCount), checkRange("--mutation-percent", o.MutationPercent, 1, 100)}
	if o.StressDuration <= 0 || o.StressDuration >= o.PhaseTimeout {
		errs = append(errs, fmt.Errorf("expected a positive --stress-duration below the --phase-timeout of %v, got %v", o.PhaseTimeout, o.StressDuration))
	}
	if slices.Contains(phases, workload.Reread) && !slices.Contains(phases, workload.Open) {
		errs = append(errs, fmt.Errorf("--phases: %s needs %s", workload.Reread, workload.Open))
	}
	return errors.Join(errs...)
}

func (o *Options) validateHosts() error {
	errs := []error{checkRange("the number of --workstation-hosts", len(o.WorkstationHosts), 1, maxHostCount)}
	for _, hosts := range [][]string{o.ServerHosts, o.WorkstationHosts} {
		if len(slices.Compact(slices.Sorted(slices.Values(hosts)))) < len(hosts) {
			errs = append(errs, fmt.Errorf("a host appears twice in %q", hosts))
		}
	}
	for _, host := range o.ServerHosts {
		if err := config.CheckAddress(completeAddress(host)); err != nil {
			errs = append(errs, fmt.Errorf("--server-hosts: %w", err))
		}
	}
	if !slices.Contains(o.ServerHosts, o.Host) && !slices.Contains(o.WorkstationHosts, o.Host) {
		errs = append(errs, fmt.Errorf("--host: %q is in neither --server-hosts nor --workstation-hosts", o.Host))
	}
	return errors.Join(errs...)
}

func (s *Settings) hasManyHosts() bool { return len(s.ServerHosts)+len(s.WorkstationHosts) > 0 }

func completeAddress(host string) string {
	if _, _, err := net.SplitHostPort(host); err != nil {
		return net.JoinHostPort(strings.Trim(host, "[]"), DefaultPort)
	}
	return host
}

// loadSecret returns what the hosts authenticate each other with.
func (o *Options) loadSecret() ([]byte, error) {
	if !o.hasManyHosts() {
		return []byte(rand.Text()), nil
	}
	file, err := os.Open(o.SecretFile)
	if err != nil {
		return nil, fmt.Errorf("--secret-file: %w", err)
	}
	defer file.Close()
	text, err := config.DecodeText(file)
	if text = bytes.TrimSpace(text); err == nil && len(text) < minSecretSize {
		err = fmt.Errorf("--secret-file: expected at least %d random characters in %s, got %d; create it with `head -c 24 /dev/urandom | base64`", minSecretSize, o.SecretFile, len(text))
	}
	return text, err
}

// encode returns the text that the hosts compare when they meet.
func (s *Settings) encode() string {
	text, _ := json.Marshal(s) // Every field has an encoding.
	return fmt.Sprintf("format %d %s", runFormat, text)
}

// listPhases returns the selected phases, in their fixed order.
func (s *Settings) listPhases() []workload.Phase {
	return slices.DeleteFunc(slices.Clone(allPhases), func(phase workload.Phase) bool { return !slices.Contains(s.Phases, string(phase)) })
}

func (s *Settings) isFaultPhase(phase workload.Phase) bool {
	return s.FaultPhase == AllPhases || s.FaultPhase == string(phase)
}

func (s *Settings) listWorkstations() []string {
	if !s.hasManyHosts() {
		return []string{"workstation"}
	}
	return s.WorkstationHosts
}

func (s *Settings) countWorkers() int { return len(s.listWorkstations()) * s.MountCount }

// listWorkers returns the workers of a workstation. Each has the mount with its own index.
func (s *Settings) listWorkers(workstation int) (workers []int) {
	for index := range s.MountCount {
		workers = append(workers, workstation*s.MountCount+index)
	}
	return workers
}

// getReferenceWorker returns the worker that runs alone, on an additional mount of the first workstation.
func (s *Settings) getReferenceWorker() int { return workload.GetSpareWorker(s.countWorkers(), 0) }

// listReplicas returns the indexes of each volume's servers, starting with its first
// primary. Each replica gets the next server, so those after the fifth are spare.
func (s *Settings) listReplicas() map[string][]int {
	replicas, next := map[string][]int{}, 0
	for _, volume := range s.listAllVolumes() {
		count := 1
		if volume == workload.Shows[0] {
			count = s.ReplicaCount
		}
		for range count {
			replicas[volume] = append(replicas[volume], next%s.ServerCount)
			next++
		}
	}
	return replicas
}

// listAllVolumes returns the volumes of the job, and then the idle ones.
func (s *Settings) listAllVolumes() []string {
	volumes := slices.Clone(workload.Volumes)
	for index := range s.IdleVolumeCount {
		volumes = append(volumes, fmt.Sprint("idle", index))
	}
	return volumes
}

// listVolumes returns the volumes of the job of which server has a replica.
func (s *Settings) listVolumes(server int) []string { return s.filterVolumes(workload.Volumes, server) }

func (s *Settings) filterVolumes(volumes []string, server int) []string {
	replicas := s.listReplicas()
	return slices.DeleteFunc(slices.Clone(volumes), func(volume string) bool { return !slices.Contains(replicas[volume], server) })
}
