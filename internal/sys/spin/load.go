package spin

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Polling hides idle time. So it starts after an interval in which the process did
// not poll and its CPUs were partly idle, and it stops at contention, or for a probe.
const (
	sampleInterval = 25 * time.Millisecond
	// Contention stops polling for minBackoff, or for twice the last backoff if polling lasted less than repeatTime.
	minBackoff, maxBackoff = 16 * time.Millisecond, 2048 * time.Millisecond
	repeatTime             = 100 * time.Millisecond
	// maxLostTime is the contention that is tolerated beside idle CPUs, since the scheduler stacks threads there too.
	maxLostTime = 20 * time.Millisecond
	// Polling that leaves no idle time stops for one sample, at intervals that double.
	minProbeInterval, maxProbeInterval = 40 * time.Millisecond, time.Second
	// monitorTimeout is how long the monitor outlasts the last wait.
	monitorTimeout = 250 * time.Millisecond
	// statTick is the unit of /proc/stat.
	statTick = 10 * time.Millisecond
)

// loadMonitor has a goroutine only while the process has something to wait for.
type loadMonitor struct {
	isSpare, hasIdleCPU atomic.Bool
	isRunning, isUsed   atomic.Bool
	lostTime            atomic.Int64 // by contention; each sample halves it

	// mu orders the changes of isSpare. The times count from processStart.
	mu                              sync.Mutex
	spareStart, backoff, backoffEnd time.Duration
}

var load loadMonitor

// UsableCPUs is the affinity with which the process started.
var UsableCPUs = func() *unix.CPUSet {
	cpus := new(unix.CPUSet)
	_ = unix.SchedGetaffinity(0, cpus) // beyond 1,024 CPUs it stays empty, and nothing polls for long
	return cpus
}()

// HasSpareCPUs reports whether polling takes no CPU time from other programs.
func HasSpareCPUs() bool {
	load.requestSamples()
	return load.isSpare.Load()
}

// HasIdleCPU reports whether a whole CPU has recently been idle, in spite of any polling.
func HasIdleCPU() bool { return load.hasIdleCPU.Load() }

// ReportContention notes that another program has kept a poller from its CPU for delay.
func ReportContention(delay time.Duration) {
	lostTime := time.Duration(load.lostTime.Add(int64(delay)))
	if load.isSpare.Load() && (!HasIdleCPU() || lostTime > maxLostTime) {
		load.startBackoff(time.Since(processStart))
	}
}

// requestSamples keeps the monitor running for monitorTimeout.
func (m *loadMonitor) requestSamples() {
	if !m.isUsed.Load() {
		m.isUsed.Store(true)
	}
	if !m.isRunning.Load() && m.isRunning.CompareAndSwap(false, true) {
		go m.run()
	}
}

func (m *loadMonitor) run() {
	isQuiet := readRunnableCount() < runtime.NumCPU()
	m.hasIdleCPU.Store(isQuiet)
	m.setSpare(isQuiet, time.Since(processStart))
	sampleTime, idleTime := time.Since(processStart), readIdleTime()
	probeInterval := minProbeInterval
	for lastUse, lastIdle := sampleTime, sampleTime; sampleTime-lastUse < monitorTimeout; {
		time.Sleep(sampleInterval)
		now, newIdleTime := time.Since(processStart), readIdleTime()
		idleCPUs := float64(newIdleTime-idleTime) / float64(now-sampleTime)
		sampleTime, idleTime = now, newIdleTime
		m.lostTime.Store(m.lostTime.Load() / 2)
		m.hasIdleCPU.Store(idleCPUs >= 1)
		switch hasIdleTime, isSpare := idleCPUs >= min(float64(runtime.NumCPU())/8, 2), m.isSpare.Load(); {
		case hasIdleTime && isSpare:
			lastIdle, probeInterval = now, max(probeInterval*15/16, minProbeInterval)
		case hasIdleTime:
			lastIdle = now
			m.setSpare(true, now)
		case isSpare && now-lastIdle > probeInterval:
			probeInterval = min(4*probeInterval, maxProbeInterval)
			m.setSpare(false, now)
		}
		wasUsed := m.isUsed.Swap(false)
		if wasUsed {
			lastUse = now
		}
	}
	m.setSpare(false, sampleTime)
	m.isRunning.Store(false)
}

// setSpare does not end a backoff.
func (m *loadMonitor) setSpare(isSpare bool, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isSpare == m.isSpare.Load() || now < m.backoffEnd {
		return
	}
	m.spareStart = now
	m.isSpare.Store(isSpare)
}

func (m *loadMonitor) startBackoff(now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.isSpare.Load() { // another thread has reported the same event
		return
	}
	m.backoff = min(max(2*m.backoff, minBackoff), maxBackoff)
	if now-m.spareStart >= repeatTime {
		m.backoff = minBackoff
	}
	m.backoffEnd = now + m.backoff
	m.isSpare.Store(false)
}

// readRunnableCount returns the machine's threads that are running or ready to run.
func readRunnableCount() int {
	text, _ := os.ReadFile("/proc/loadavg") // "0.20 0.18 0.12 1/80 11206"
	start, _, _ := bytes.Cut(text, []byte("/"))
	count, _ := strconv.Atoi(string(start[bytes.LastIndexByte(start, ' ')+1:]))
	return count
}

// readIdleTime returns the total idle time of UsableCPUs.
func readIdleTime() (total time.Duration) {
	text, _ := os.ReadFile("/proc/stat") // "cpu0 USER NICE SYSTEM IDLE IOWAIT ..."
	for line := range bytes.Lines(text) {
		if !bytes.HasPrefix(line, []byte("cpu")) {
			break
		}
		fields := bytes.Fields(line)
		cpu, err := strconv.Atoi(string(fields[0][len("cpu"):]))
		if err != nil || len(fields) < 6 {
			continue
		}
		if UsableCPUs.IsSet(cpu) {
			for _, field := range fields[4:6] {
				tickCount, _ := strconv.Atoi(string(field))
				total += time.Duration(tickCount) * statTick
			}
		}
	}
	return total
}
