// Package usage samples a host's CPUs, network and disks, and summarizes the
// time up to an instant that is known only afterwards.
package usage

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	_ "nelmark.example/nelfs/internal/sys/stoptimer" // bounds a stop of the world beside blocked threads
)

// Samples become sparser as time passes: the interval is elapsed / intervalDivisor, and at least minInterval.
const (
	minInterval     = 50 * time.Millisecond
	intervalDivisor = 10
	sectorSize      = 512
)

// Summary describes a host from the start of a Recorder to an instant.
type Summary struct {
	CPUCount int `json:"cpu_count"`
	// The shares divide the time of the CPUs that this process may use, and sum to 1.
	ProcessShare   float64 `json:"nelfs_share"` // the watched processes
	OtherShare     float64 `json:"other_share"`
	InterruptShare float64 `json:"interrupt_share"` // mostly the kernel's network code
	DiskWaitShare  float64 `json:"disk_wait_share"`
	StolenShare    float64 `json:"stolen_share"` // by the hypervisor
	IdleShare      float64 `json:"idle_share"`
	// These are of the busiest interface and the busiest disk, because tunnels and loop devices repeat the traffic of others.
	ReceiveRate   float64 `json:"received_bytes_per_second"`
	SendRate      float64 `json:"sent_bytes_per_second"`
	DiskBusyShare float64 `json:"disk_busy_share"`
	DiskWriteRate float64 `json:"disk_written_bytes_per_second"`
	// ResidentSize is the mean of the watched processes, at the last sample.
	ResidentSize float64 `json:"resident_bytes"`
}

// counters are cumulative. A key is a kind, and for a device "/" and its name.
type counters map[string]float64

type sample struct {
	elapsed      time.Duration
	counters     counters
	residentSize float64
}

// Recorder samples this host until Stop.
type Recorder struct {
	listPIDs func() []int
	cpus     unix.CPUSet
	start    time.Time
	stop     chan struct{}
	stopped  chan error
	// These belong to the sampling goroutine until Stop returns.
	samples        []sample
	cpuSecondsByID map[int]float64 // keeps the time of a process that has ended
}

// Start takes the first sample. listPIDs returns the processes to watch, which may change.
func Start(listPIDs func() []int) (*Recorder, error) {
	r := &Recorder{listPIDs: listPIDs, start: time.Now(), stop: make(chan struct{}), stopped: make(chan error), cpuSecondsByID: map[int]float64{}}
	if err := errors.Join(unix.SchedGetaffinity(0, &r.cpus), r.addSample()); err != nil {
		return nil, err
	}
	go func() { r.stopped <- r.sampleUntilStop() }()
	return r, nil
}

func (r *Recorder) sampleUntilStop() error {
	for {
		select {
		case <-r.stop:
			return r.addSample()
		case <-time.After(max(minInterval, time.Since(r.start)/intervalDivisor)):
			if err := r.addSample(); err != nil {
				return err
			}
		}
	}
}

// Stop takes the last sample.
func (r *Recorder) Stop() error {
	close(r.stop)
	return <-r.stopped
}

func (r *Recorder) addSample() error {
	current := sample{elapsed: time.Since(r.start), counters: counters{}}
	pids := r.listPIDs()
	for _, pid := range pids {
		if process, err := procfs.NewProc(pid); err == nil { // A killed server has no entry.
			if stat, err := process.Stat(); err == nil {
				r.cpuSecondsByID[pid] = stat.CPUTime()
				current.residentSize += float64(stat.ResidentMemory()) / float64(len(pids))
			}
		}
	}
	for _, seconds := range r.cpuSecondsByID {
		current.counters["process"] += seconds
	}
	r.samples = append(r.samples, current)
	return errors.Join(current.counters.addKernelCounters(&r.cpus), current.counters.addDiskCounters())
}

func (c counters) addKernelCounters(cpus *unix.CPUSet) error {
	kernel, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, statErr := kernel.Stat()
	for index, cpu := range stat.CPU {
		if cpus.IsSet(int(index)) {
			c["busy"] += cpu.User + cpu.Nice + cpu.System
			c["interrupt"] += cpu.IRQ + cpu.SoftIRQ
			c["disk wait"] += cpu.Iowait
			c["stolen"] += cpu.Steal
			c["idle"] += cpu.Idle
		}
	}
	interfaces, err := kernel.NetDev()
	for name, line := range interfaces {
		c["received/"+name], c["sent/"+name] = float64(line.RxBytes), float64(line.TxBytes)
	}
	return errors.Join(statErr, err)
}

func (c counters) addDiskCounters() error {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := devices.ProcDiskstats()
	for _, disk := range disks {
		c["disk busy/"+disk.DeviceName], c["written/"+disk.DeviceName] = float64(disk.IOsTotalTicks)/1000, float64(disk.WriteSectors*sectorSize)
	}
	return err
}

// Summarize describes the time until end. It may be called only after Stop.
func (r *Recorder) Summarize(end time.Time) Summary {
	summary := summarizeSamples(r.samples, end.Sub(r.start))
	summary.CPUCount = r.cpus.Count()
	return summary
}

// summarizeSamples interpolates between the two samples around end. There are at least two.
func summarizeSamples(samples []sample, end time.Duration) (summary Summary) {
	first, last := samples[0], samples[len(samples)-1]
	end = min(max(end, first.elapsed+1), last.elapsed)
	index := slices.IndexFunc(samples, func(s sample) bool { return s.elapsed >= end })
	before, after := samples[index-1], samples[index]
	weight := float64(end-before.elapsed) / float64(after.elapsed-before.elapsed)
	increases := counters{}
	for key := range first.counters {
		kind, _, _ := strings.Cut(key, "/")
		increases[kind] = max(increases[kind], (1-weight)*before.counters[key]+weight*after.counters[key]-first.counters[key])
	}
	seconds := (end - first.elapsed).Seconds()
	summary = Summary{
		ReceiveRate: increases["received"] / seconds, SendRate: increases["sent"] / seconds,
		DiskBusyShare: min(1, increases["disk busy"]/seconds), DiskWriteRate: increases["written"] / seconds, ResidentSize: last.residentSize,
	}
	// The total is zero within one tick of the kernel's clock.
	if total := increases["busy"] + increases["interrupt"] + increases["disk wait"] + increases["stolen"] + increases["idle"]; total > 0 {
		process := min(increases["process"], increases["busy"]) // A process is also charged for the interrupts during its run.
		summary.ProcessShare, summary.OtherShare = process/total, (increases["busy"]-process)/total
		summary.InterruptShare, summary.DiskWaitShare = increases["interrupt"]/total, increases["disk wait"]/total
		summary.StolenShare, summary.IdleShare = increases["stolen"]/total, increases["idle"]/total
	}
	return summary
}
