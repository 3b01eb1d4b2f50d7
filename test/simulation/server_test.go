package simulation

import (
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/volume"
	"nelmark.example/nelfs/internal/wal"
	"nelmark.example/nelfs/internal/wal/memdisk"
)

const volumeName = "volume"

var errCrashed = errors.New("the simulated server has crashed")

// serverMachine is what outlives a server process.
type serverMachine struct {
	options       volume.Options
	disk          *memdisk.Disk
	diskHungUntil time.Duration
	process       *serverProcess
}

// serverProcess is one start of the server. After its crash, its frames are
// dropped and its log writes and steps fail, so it does no more than it could
// have done just before.
type serverProcess struct {
	server      *server.Server // nil during recovery
	readyAt     time.Duration
	clockOffset time.Duration
	links       []*link
	hasCrashed  bool
	crashed     chan struct{}
}

func (m *serverMachine) isRunning() bool { return m.process.server != nil && !m.process.hasCrashed }

func (s *simulation) initializeVolume(exportDirectory, stateDirectory string) error {
	s.server.disk = &memdisk.Disk{}
	s.server.options = volume.Options{
		ExportDirectory: exportDirectory, StateDirectory: stateDirectory, AllowUnsafeFileSystem: true, Logger: s.logger,
		// A small ring makes checkpoints frequent.
		LogSize: choose[int64](s, 128<<10, 1<<20), OpenLogFile: s.server.disk.OpenFile,
	}
	return volume.Initialize(s.server.options)
}

// startServer returns once a process has recovered the volume.
func (s *simulation) startServer() {
	for {
		// As after a reboot, the clock is unrelated to the previous process's.
		p := &serverProcess{clockOffset: s.drawDuration(time.Hour), crashed: make(chan struct{})}
		if s.server.process != nil && s.drawPercent(25) {
			s.addTrigger(diskEvent, 1+s.random.IntN(8), func() {
				if p.server == nil {
					s.counts["crashes in recovery"]++
					s.crashServer(p, false)
				}
			})
		}
		s.server.process = p
		var started *server.Server
		var err error
		options := s.getServerOptions(p)
		s.runUnlocked(func() { started, err = server.New(options) })
		waitForFileClockTick() // the volume compares the births of files with its start
		if err != nil && !p.hasCrashed {
			panic("recovery failed: " + err.Error())
		}
		if p.server, p.readyAt = started, s.getTime(); !p.hasCrashed {
			s.logEvent("server ready")
			return
		}
		s.collectProcess(p)
	}
}

func (s *simulation) getServerOptions(p *serverProcess) server.Options {
	options := s.server.options
	options.OpenLogFile = func(path string) (wal.File, error) {
		waitForFileClockTick()
		file, err := s.server.disk.OpenFile(path)
		return &tracedFile{file, s}, err
	}
	options.OnStep = func(step string) error { return s.accessDisk(p, step) }
	s.server.disk.Intercept = func(operation memdisk.Operation, _ string) error { return s.accessDisk(p, string(operation)) }
	rate, base := choose(s, 0.98, 1, 1.02), s.getTime()
	options.Clock = func() time.Duration {
		s.mu.Lock()
		defer s.mu.Unlock()
		return p.clockOffset + time.Duration(rate*float64(s.getTime()-base))
	}
	return server.Options{
		Volumes: map[string]volume.Options{volumeName: options}, Identity: identity.NewClientResolver(), RootHosts: []string{"*"}, Logger: s.logger,
	}
}

// tracedFile adds the exact size of each log frame to the trace. A size matters
// only when it crosses a sector, so a run could otherwise hide that it varies.
type tracedFile struct {
	wal.File
	simulation *simulation
}

func (f *tracedFile) WriteAt(data []byte, offset int64) (int, error) {
	const lengthOffset = 40 // in the header that package wal describes
	if magic := string(data[:4]); magic == "NBAT" || magic == "NCKP" {
		f.simulation.mu.Lock()
		f.simulation.logEvent("%s of %d bytes", magic, binary.LittleEndian.Uint64(data[lengthOffset:]))
		f.simulation.mu.Unlock()
	}
	return f.File.WriteAt(data, offset)
}

// waitForFileClockTick spends real time until the kernel's stamps on files are
// later than the present, so that they compare the same way in every run.
func waitForFileClockTick() {
	var start, stamp unix.Timespec
	for _ = unix.ClockGettime(unix.CLOCK_REALTIME, &start); stamp.Nano() <= start.Nano(); {
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 500_000}, nil)
		_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &stamp)
	}
}

// accessDisk precedes each log write and sync, and each step of the volume.
func (s *simulation) accessDisk(p *serverProcess, name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !p.hasCrashed {
		s.logEvent("disk %s", name)
		s.noteEvent(diskEvent)
	}
	for remaining := s.drawDuration(s.diskLatency); remaining > 0 && !p.hasCrashed; remaining = s.server.diskHungUntil - s.getTime() {
		s.waitForSignal(p.crashed, remaining)
	}
	if p.hasCrashed {
		return errCrashed
	}
	return nil
}

// crashServer stops p at this instant. If isSilent, no client is told.
func (s *simulation) crashServer(p *serverProcess, isSilent bool) {
	s.logEvent("server crashed, silently: %t", isSilent)
	for _, h := range s.hosts {
		h.mount.updateLease()
	}
	p.hasCrashed = true
	close(p.crashed)
	for _, l := range p.links {
		l.queues[toServer].isClosed = true
		l.queues[toServer].notifyReader()
		l.truncate(toClient, isSilent)
	}
}

// collectProcess waits for the goroutines of a crashed process, and decides
// what becomes of its unsynced log writes.
func (s *simulation) collectProcess(p *serverProcess) {
	if p.server != nil {
		s.runUnlocked(func() { _ = p.server.Close() }) // it fails with errCrashed
	}
	if s.drawPercent(25) {
		s.server.disk = s.server.disk.Clone()
	} else {
		s.server.disk = s.server.disk.Crash(choose(s, memdisk.CrashModes...), s.random)
	}
}
