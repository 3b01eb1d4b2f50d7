package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

const volumeName = "volume"

var errCrashed = errors.New("the simulated server has crashed")

// serverMachine is what outlives a server process.
type serverMachine struct {
	name          string
	node          node
	options       volume.Options
	disk          *memdisk.Disk
	diskHungUntil time.Duration
	process       *serverProcess
}

// serverProcess is one start of the server. After its crash, its frames are
// dropped and its log writes and steps fail, so it does no more than it could
// have done just before.
type serverProcess struct {
	machine         *serverMachine
	server          *server.Server    // nil during recovery
	manager         *failover.Manager // nil unless the volume is mirrored
	readyAt         time.Duration
	clockOffset     time.Duration
	inputs, outputs []*queue
	hasCrashed      bool
	crashed         chan struct{}
}

func (m *serverMachine) isRunning() bool { return m.process.server != nil && !m.process.hasCrashed }

// addMachine gives it an empty export in directory.
func (s *simulation) addMachine(directory string, logSize int64) error {
	m := &serverMachine{name: fmt.Sprint("server", len(s.machines)), node: node(len(s.machines)), disk: &memdisk.Disk{}}
	m.options = volume.Options{
		ExportDirectory: filepath.Join(directory, "export"), StateDirectory: filepath.Join(directory, "state"),
		AllowUnsafeFileSystem: true, Logger: s.logger, LogSize: logSize, OpenLogFile: m.disk.OpenFile,
		ReplayTimeout: 8 * time.Second, // within the duration of faults, so that some writers forfeit
	}
	s.machines = append(s.machines, m)
	return os.MkdirAll(m.options.ExportDirectory, 0o755)
}

// startServer returns once a process has recovered the volume or, if that is mirrored, has started to.
func (s *simulation) startServer(m *serverMachine) {
	for {
		// As after a reboot, the clock is unrelated to the previous process's.
		p := &serverProcess{machine: m, clockOffset: s.drawDuration(time.Hour), crashed: make(chan struct{})}
		if m.process != nil && !s.isMirrored() && s.drawPercent(25) {
			s.addTrigger(diskEvent, 1+s.random.IntN(8), func() {
				if p.server == nil {
					s.counts["crashes in recovery"]++
					s.crashServer(p, false)
				}
			})
		}
		m.process = p
		if options := s.getServerOptions(p); s.isMirrored() {
			s.startManager(p, options)
		} else {
			s.recoverVolume(p, options)
		}
		if p.readyAt = s.getTime(); !p.hasCrashed {
			s.logEvent("%s ready", m.name)
			return
		}
		s.collectProcess(p)
	}
}

func (s *simulation) recoverVolume(p *serverProcess, options server.Options) {
	var started *server.Server
	var err error
	s.runUnlocked(func() { started, err = server.New(options) })
	waitForFileClockTick() // the volume compares the births of files with its start
	if p.server = started; err != nil && !p.hasCrashed {
		panic("recovery failed: " + err.Error())
	}
}

func (s *simulation) getServerOptions(p *serverProcess) server.Options {
	options, disk := p.machine.options, p.machine.disk
	options.OpenLogFile = func(path string) (wal.File, error) {
		waitForFileClockTick()
		file, err := disk.OpenFile(path)
		return &tracedFile{file, s}, err
	}
	options.OnStep = func(step string) error { return s.accessDisk(p, step) }
	disk.Intercept = func(operation memdisk.Operation, _ string) error { return s.accessDisk(p, string(operation)) }
	// Two replicas' rates differ by just under the 10% that their lease allows.
	rate, base := choose(s, 0.98, 1, 1.02), s.getTime()
	if s.isMirrored() {
		rate = choose(s, 0.955, 1, 1.045)
	}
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
		s.logEvent("%s disk %s", p.machine.name, name)
		s.noteEvent(diskEvent)
	}
	for remaining := s.drawDuration(s.diskLatency); remaining > 0 && !p.hasCrashed; remaining = p.machine.diskHungUntil - s.getTime() {
		s.waitForSignal(p.crashed, remaining)
	}
	if p.hasCrashed {
		return errCrashed
	}
	return nil
}

// crashServer stops p at this instant. If isSilent, no client is told.
func (s *simulation) crashServer(p *serverProcess, isSilent bool) {
	s.logEvent("%s crashed, silently: %t", p.machine.name, isSilent)
	s.updateLeases()
	p.hasCrashed = true
	close(p.crashed)
	for _, q := range p.inputs {
		q.closeReader()
	}
	for _, q := range p.outputs {
		s.truncate(q, isSilent)
	}
}

// stopProcess waits for the goroutines of a process.
func (s *simulation) stopProcess(p *serverProcess) (err error) {
	s.runUnlocked(func() {
		if p.manager != nil {
			err = p.manager.Close()
		}
		if p.server != nil {
			err = errors.Join(err, p.server.Close())
		}
	})
	return err
}

// collectProcess stops a crashed process, and decides what becomes of its unsynced log writes.
func (s *simulation) collectProcess(p *serverProcess) {
	_ = s.stopProcess(p) // it fails with errCrashed
	if m := p.machine; s.drawPercent(25) {
		m.disk = m.disk.Clone()
	} else {
		m.disk = m.disk.Crash(choose(s, memdisk.CrashModes...), s.random)
	}
}
