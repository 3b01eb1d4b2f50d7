package health

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
)

const (
	sampleInterval = time.Second
	// A Report has the medians of up to maxSampleCount samples. So one long pause or hung flush, which is one sample, does not show.
	minSampleCount = 5
	maxSampleCount = 9
	// idleTimeout ends the sampling once nobody reads it. Samples are kept for maxSampleAge, through a change of role.
	idleTimeout  = 3 * time.Second
	maxSampleAge = time.Minute
	// hangTimeout is how long a probe takes before its disk counts as hung.
	hangTimeout = 10 * time.Second
	// stopTimeout keeps a hung disk from blocking Stop.
	stopTimeout = time.Second
	// A write, and sectorsPerUnit, each count as one unit of work. A read counts as several, since no cache of the device absorbs it.
	unitsPerRead   = 4
	sectorsPerUnit = 256
)

// Monitor samples the disk and the CPU of one replica, for as long as ReadReport is being called.
type Monitor struct {
	probePath string

	mu         sync.Mutex // never held during I/O
	isRunning  bool
	isStopped  bool
	readAt     time.Time
	sampledAt  time.Time
	probeStart time.Time     // zero unless a probe is running
	probeDone  chan struct{} // closed when the latest probe has ended
	samples    []Report
	report     Report
}

// NewMonitor returns the Monitor of the replica with stateDirectory.
func NewMonitor(stateDirectory string) *Monitor {
	return &Monitor{probePath: filepath.Join(stateDirectory, backing.ProbeName)}
}

// ReadReport never blocks. It returns zero for a nil Monitor.
func (m *Monitor) ReadReport() Report {
	if m == nil {
		return Report{}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.readAt = time.Now(); !m.isRunning {
		if m.isRunning = true; m.readAt.Sub(m.sampledAt) > maxSampleAge {
			m.samples, m.report = nil, Report{}
		}
		go m.run()
	}
	return m.report
}

// CheckHang returns an error while the disk has owed a flush for hangTimeout. It never blocks, and accepts a nil Monitor.
func (m *Monitor) CheckHang() error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.probeStart.IsZero() || time.Since(m.probeStart) < hangTimeout {
		return nil
	}
	return fmt.Errorf("its disk hangs or is frozen: it has completed no flush since %s", m.probeStart.Format(time.DateTime))
}

// Stop ends the probes for good, so that the state directory can be deleted. It waits up to stopTimeout for a running one, and accepts a nil Monitor.
func (m *Monitor) Stop() {
	if m == nil {
		return
	}
	m.mu.Lock()
	m.isStopped = true
	probeDone := m.probeDone
	m.mu.Unlock()
	if probeDone != nil {
		select {
		case <-probeDone:
		case <-time.After(stopTimeout):
		}
	}
}

// beginProbe reports whether a probe may start. If so, endProbe must follow.
func (m *Monitor) beginProbe(start time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.isStopped {
		m.probeStart, m.probeDone = start, make(chan struct{})
	}
	return !m.isStopped
}

func (m *Monitor) endProbe() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.probeStart = time.Time{}
	close(m.probeDone)
}

func (m *Monitor) run() {
	defer processStalls.start()()
	for {
		start, stallTime, device := time.Now(), processStalls.readTotal(), m.readDeviceCounters()
		if !m.beginProbe(start) {
			return
		}
		err := m.writeProbe()
		m.endProbe()
		sample := Report{FlushTime: time.Since(start)}
		time.Sleep(sampleInterval - sample.FlushTime)
		sample.ServiceTime = m.readDeviceCounters().getServiceTime(device)
		sample.StallShare = min(float64(processStalls.readTotal()-stallTime)/float64(time.Since(start)), 1)
		if !m.addSample(sample, err) {
			return
		}
	}
}

// addSample reports whether the sampling goes on. A disk that fails or is full is not a slow one.
func (m *Monitor) addSample(sample Report, probeErr error) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if probeErr != nil {
		sample.FlushTime, sample.ServiceTime = 0, 0
	}
	m.samples, m.sampledAt = append(m.samples[max(len(m.samples)+1-maxSampleCount, 0):], sample), time.Now()
	if len(m.samples) >= minSampleCount {
		m.report = Report{
			IsKnown:     true,
			FlushTime:   findMedian(m.samples, func(r Report) time.Duration { return r.FlushTime }),
			ServiceTime: findMedian(m.samples, func(r Report) time.Duration { return r.ServiceTime }),
			StallShare:  findMedian(m.samples, func(r Report) float64 { return r.StallShare }),
		}
	}
	m.isRunning = time.Since(m.readAt) < idleTimeout
	return m.isRunning
}

func findMedian[T cmp.Ordered](samples []Report, getValue func(Report) T) T {
	values := make([]T, len(samples))
	for index, sample := range samples {
		values[index] = getValue(sample)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// writeProbe overwrites one block, as a write of the log does. It keeps no descriptor, so that the disk can be unmounted.
func (m *Monitor) writeProbe() error {
	file, err := os.OpenFile(m.probePath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, backing.PageSize))
	return cmp.Or(err, unix.Fdatasync(int(file.Fd())), file.Close())
}

// deviceCounters are zero if they cannot be read.
type deviceCounters struct {
	busyTime  time.Duration
	unitCount uint64
}

// readDeviceCounters reads the fields of Documentation/block/stat.rst.
func (m *Monitor) readDeviceCounters() deviceCounters {
	var status unix.Stat_t
	if unix.Stat(filepath.Dir(m.probePath), &status) != nil {
		return deviceCounters{}
	}
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev)))
	var readCount, readSectorCount, writeCount, writeSectorCount, busyMilliseconds, unused uint64
	if _, err := fmt.Sscan(string(text), &readCount, &unused, &readSectorCount, &unused, &writeCount, &unused, &writeSectorCount, &unused, &unused, &busyMilliseconds); err != nil {
		return deviceCounters{}
	}
	return deviceCounters{time.Duration(busyMilliseconds) * time.Millisecond, unitsPerRead*readCount + writeCount + (readSectorCount+writeSectorCount)/sectorsPerUnit}
}

// getServiceTime counts at least a millisecond, which is the resolution of busyTime.
func (c deviceCounters) getServiceTime(earlier deviceCounters) time.Duration {
	if earlier.unitCount == 0 || c.unitCount <= earlier.unitCount {
		return 0
	}
	return max(c.busyTime-earlier.busyTime, time.Millisecond) / time.Duration(c.unitCount-earlier.unitCount)
}
