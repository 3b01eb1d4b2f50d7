package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/membuffer"
)

// ledger is the directory through which the runners of a machine share the budget.
//
// Each claim is a file, and counts for as long as some process holds flock on it, so a killed runner
// leaks nothing. Files are created, read, written and removed only under flock on the directory.
// Their names sort by age. A waiting claim counts against the younger ones, so none starves.
type ledger struct {
	directory   string
	runnerID    string
	affinity    []int
	capacity    resources
	isExclusive bool
	waiting     *os.File  // this runner's claim that is not yet admitted, or nil
	queueTime   time.Time // in the name of its latest claim
}

// openLedger uses the default share of the CPUs if cpuLimit is 0.
func openLedger(directory string, cpuLimit float64, isExclusive bool) (*ledger, error) {
	affinity, affinityErr := getAffinity()
	memoryInfo, memoryErr := os.ReadFile("/proc/meminfo")
	pidText, readErr := os.ReadFile("/proc/sys/kernel/pid_max")
	maxPID, parseErr := strconv.ParseFloat(strings.TrimSpace(string(pidText)), 64)
	if cpuLimit == 0 {
		cpuLimit = cpuShare * float64(min(len(affinity), runtime.GOMAXPROCS(0))) // which follows the cgroup's CPU quota
	}
	memorySize := min(uint64(parseField(string(memoryInfo), "MemTotal"))<<10, membuffer.ReadMemoryLimit())
	capacity := resources{CPUs: cpuLimit, MemoryMiB: memoryShare * float64(memorySize>>20), Threads: threadShare * maxPID}
	l := &ledger{directory: directory, runnerID: rand.Text(), affinity: affinity, capacity: capacity, isExclusive: isExclusive}
	return l, errors.Join(affinityErr, memoryErr, readErr, parseErr, os.MkdirAll(directory, 0o755))
}

func getAffinity() (cpus []int, _ error) {
	var set unix.CPUSet
	err := unix.SchedGetaffinity(0, &set)
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, os.NewSyscallError("sched_getaffinity", err)
}

// tryClaim returns a file that holds amount until it is closed, or nil if amount does not fit now.
// After nil the runner keeps its position in the queue, for the next call or until cancelWait.
func (l *ledger) tryClaim(amount resources) (*os.File, error) {
	directory, err := os.Open(l.directory)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return nil, os.NewSyscallError("flock", err)
	}
	if l.waiting == nil {
		// An exclusive runner keeps its age, or it would wait for the machine to drain before each job.
		if l.queueTime.IsZero() || !l.isExclusive {
			l.queueTime = time.Now()
		}
		if l.waiting, err = os.CreateTemp(l.directory, fmt.Sprintf("%020d-", l.queueTime.UnixNano())); err != nil {
			return nil, err
		}
		if err := unix.Flock(int(l.waiting.Fd()), unix.LOCK_EX); err != nil {
			return nil, os.NewSyscallError("flock", err)
		}
	}
	others, err := l.readPrecedingClaims(directory)
	if err != nil {
		return nil, err
	}
	amount.CPUs = min(amount.CPUs, l.capacity.CPUs)
	request := claim{resources: amount, RunnerID: l.runnerID, Affinity: l.affinity, IsExclusive: l.isExclusive}
	if now := time.Now(); canAdmit(request, others, l.capacity, now) {
		request.StartTime = now
	}
	if err := writeClaim(l.waiting, request); err != nil || request.StartTime.IsZero() {
		return nil, err
	}
	admitted := l.waiting
	l.waiting = nil
	return admitted, nil
}

func (l *ledger) cancelWait() {
	if l.waiting != nil {
		l.waiting.Close()
		l.waiting = nil
	}
}

// readPrecedingClaims returns the admitted claims, and the waiting ones that are older than l.waiting.
func (l *ledger) readPrecedingClaims(directory *os.File) (claims []claim, _ error) {
	names, err := directory.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	ownName := filepath.Base(l.waiting.Name())
	for _, name := range names {
		if name == ownName {
			continue
		}
		c, isHeld, err := readClaim(filepath.Join(l.directory, name))
		if err != nil {
			return nil, fmt.Errorf("read the claim %s in %s: %w", name, l.directory, err)
		}
		if isHeld && (!c.StartTime.IsZero() || name < ownName) {
			claims = append(claims, c)
		}
	}
	return claims, nil
}

// readClaim removes a claim that no process holds.
func readClaim(path string) (c claim, isHeld bool, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return c, false, err
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
		return c, false, os.Remove(path)
	}
	err = json.NewDecoder(file).Decode(&c)
	if errors.Is(err, io.EOF) { // its runner is exiting after an error
		return c, false, nil
	}
	return c, true, err
}

// writeClaim does not truncate the file, since readClaim ignores what follows the first value.
func writeClaim(file *os.File, c claim) error {
	text, err := json.Marshal(c)
	if err == nil {
		_, err = file.WriteAt(text, 0)
	}
	return err
}
