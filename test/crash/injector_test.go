package crash

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/crash/machine"
)

// crashMode says what happens to the data that is not synced.
type crashMode string

const (
	killProcess  crashMode = "kill"     // it stays in the page cache, still not synced
	dropUnsynced crashMode = "drop"     // the power fails
	keepUnsynced crashMode = "keep"     // all of it is written, and the power fails
	keepMetadata crashMode = "metadata" // the journal commits without file data, and the power fails
	// Random pages of files and random sectors of a log write are written, the
	// journal commits, and the power fails.
	tearUnsynced crashMode = "tear"
)

var crashModes = []crashMode{killProcess, dropUnsynced, keepUnsynced, keepMetadata, tearUnsynced}

var errCrashed = errors.New("injected crash")

// trigger decides whether to crash at a step.
type trigger func(machine.Step) bool

// triggerAt fires at the step with the given index.
func triggerAt(index int) trigger {
	var count atomic.Int64
	return func(machine.Step) bool { return count.Add(1) == int64(index+1) }
}

// injector crashes one server process. Every step after the crash fails, so the
// server changes its disk no further.
type injector struct {
	t       *testing.T
	machine *machine.Machine
	mode    crashMode

	trigger   atomic.Pointer[trigger]
	stepCount atomic.Int64
	isCrashed atomic.Bool // set under mu

	mu     sync.Mutex // held while the injector uses the disk or random
	random *rand.Rand
}

// newInjector takes effect at the machine's next Start.
func newInjector(t *testing.T, m *machine.Machine, mode crashMode, random *rand.Rand) *injector {
	i := &injector{t: t, machine: m, mode: mode, random: random}
	m.InterceptSteps(func(step machine.Step) error {
		i.stepCount.Add(1)
		var group sync.WaitGroup
		group.Go(func() { // the step's own thread may have a user's credentials
			if shouldCrash := i.trigger.Load(); !i.isCrashed.Load() && shouldCrash != nil && (*shouldCrash)(step) {
				i.crash(step)
			}
		})
		group.Wait()
		if i.isCrashed.Load() {
			return errCrashed
		}
		return nil
	})
	return i
}

func (i *injector) setTrigger(shouldCrash trigger) { i.trigger.Store(&shouldCrash) }

func (i *injector) crash(step machine.Step) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.isCrashed.Swap(true) {
		return
	}
	i.machine.Disconnect() // a call that has no step left must not report the dead disk's errors
	switch i.mode {
	case killProcess:
		return
	case keepUnsynced:
		assert.NoError(i.t, i.machine.Sync())
	case keepMetadata:
		assert.NoError(i.t, i.commitJournal())
	case tearUnsynced:
		assert.NoError(i.t, errors.Join(i.tearLogWrite(step), i.writeRandomPages(), i.commitJournal()))
	}
	assert.NoError(i.t, i.machine.Image.ShutDown())
}

// finishCrash leaves the machine ready for a Start that does not crash.
func (i *injector) finishCrash() {
	i.crash(machine.Step{})
	if i.machine.Stop(); i.mode != killProcess {
		i.machine.Reboot()
	}
	i.machine.InterceptSteps(nil)
}

// commitJournal does what another user's fsync would.
func (i *injector) commitJournal() error {
	root, err := os.Open(i.machine.Image.Mountpoint)
	if err != nil {
		return err
	}
	return errors.Join(root.Chmod(0o755), root.Sync(), root.Close())
}

func (i *injector) tearLogWrite(step machine.Step) error {
	const sectorSize = 512
	if step.File == nil {
		return nil
	}
	torn, err := unix.Mmap(-1, 0, len(step.Data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON) // aligned for O_DIRECT
	if err != nil {
		return err
	}
	_, readErr := step.File.ReadAt(torn, step.Offset)
	for offset := 0; offset < len(torn); offset += sectorSize {
		if i.random.IntN(2) == 0 {
			copy(torn[offset:offset+sectorSize], step.Data[offset:])
		}
	}
	_, err = step.File.WriteAt(torn, step.Offset)
	return errors.Join(readErr, err, unix.Munmap(torn))
}

func writeBackPage(file *os.File, offset int64) error {
	const flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
	return unix.SyncFileRange(int(file.Fd()), offset, 1, flags)
}

// writeRandomPages writes back one random page of each file and, in half of
// the crashes, its last page, which makes the final size durable.
func (i *injector) writeRandomPages() error {
	includesLastPage := i.random.IntN(2) == 0
	writeBack := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil // a running call has removed it
		}
		file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW|unix.O_NOATIME, 0)
		if err != nil {
			return nil // likewise
		}
		defer file.Close()
		status, err := file.Stat()
		if err != nil || status.Size() == 0 || !status.Mode().IsRegular() {
			return err
		}
		if includesLastPage {
			err = writeBackPage(file, status.Size()-1)
		}
		return errors.Join(err, writeBackPage(file, i.random.Int64N(status.Size())))
	}
	options := &i.machine.Options
	return errors.Join(filepath.WalkDir(options.ExportDirectory, writeBack), filepath.WalkDir(filepath.Join(options.StateDirectory, "orphans"), writeBack))
}
