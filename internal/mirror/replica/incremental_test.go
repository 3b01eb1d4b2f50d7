package replica

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

var absenceRoundCount = flag.Int("absence-rounds", 1, "how often TestIncrementalCatchUpAfterRandomChanges repeats each kind of absence")

const (
	staticFileCount = 300
	largeFileSize   = 24 << 20
)

var errInjectedCrash = errors.New("injected crash")

func enableJournal(options *volume.Options) { options.OnForeignChange = func(treewatch.Report) {} }

// journaledPair is in sync, with a tree that most tests leave unchanged, and a large file.
type journaledPair struct {
	*pair
	// crashCountdown has, for each disk, the number of failpoints until its replica crashes. It is not positive otherwise.
	crashCountdown map[*machine.Machine]*atomic.Int64
}

func newJournaledPair(t *testing.T, fileSystem string, configure ...func(*volume.Options)) *journaledPair {
	logCauses := func(options *volume.Options) { options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)) }
	p := &journaledPair{newPair(t, fileSystem, append(configure, enableJournal, logCauses)...), map[*machine.Machine]*atomic.Int64{}}
	for _, disk := range p.disks {
		countdown := new(atomic.Int64)
		p.crashCountdown[disk], disk.Options.OnStep = countdown, func(string) error {
			if countdown.Add(-1) == 0 {
				return errInjectedCrash
			}
			return nil
		}
	}
	getPath := p.disks[0].GetPath
	for index := range staticFileCount {
		directory := getPath(fmt.Sprint("static/", index%3))
		require.NoError(t, errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(fmt.Sprint(directory, "/", index), makeData(100), 0o644)))
	}
	require.NoError(t, errors.Join(os.WriteFile(getPath("large"), makeData(largeFileSize), 0), os.Chmod(getPath("large"), 0o666)))
	p.restartPrimary(p.stopPrimary)
	p.startStandby(1 << 30)
	p.requireCatchUp(false)
	return p
}

func runOnJournaledPairs(t *testing.T, test func(*testing.T, *journaledPair)) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			test(t, newJournaledPair(t, fileSystem))
		})
	}
}

// restartPrimary opens the disk as a mirrored replica's server does.
func (p *journaledPair) restartPrimary(stop func()) {
	stop()
	recovered, err := volume.OpenStandby(p.disks[0].Options)
	require.NoError(p.t, err)
	promoted, err := recovered.Promote()
	require.NoError(p.t, err)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serve(promoted)
}

// cutPower calls stop between the loss of the disk's unsynced writes and its next mount.
func (p *journaledPair) cutPower(disk *machine.Machine, stop func()) {
	require.NoError(p.t, disk.Image.ShutDown())
	stop()
	disk.Reboot()
}

func (p *journaledPair) disconnectStandby() {
	p.resetConnections(true)
	p.primary.DropStandby()
}

// requireCatchUp waits for the catch-up, and for both replicas to store its result. It returns the standby's progress.
func (p *journaledPair) requireCatchUp(isIncremental bool) FollowerStatus {
	p.t.Helper()
	p.waitUntilInSync()
	status := p.follower.GetStatus()
	require.Equal(p.t, isIncremental, status.IsIncremental, "whether the catch-up needed no scan")
	p.waitUntil("both replicas have stored the baseline", func() bool {
		baselines := p.volume.GetJournal().ListBaselines()
		return len(baselines) == 1 && p.standby.GetJournal().GetSavedBaseline().Token == baselines[0].Token &&
			p.volume.GetJournal().GetSavedBaseline().Token == baselines[0].Token
	})
	return status
}

// waitForJournalTrim returns once neither journal has a change that precedes the call.
func (p *journaledPair) waitForJournalTrim(c *caller) {
	position := p.volume.GetWitness().Position
	p.waitUntil("both journals have dropped the earlier changes", func() bool {
		c.call(machine.NewRequest(protocol.OpUnlink, "probe"))
		c.create("probe")
		return p.volume.GetJournal().GetSavedBaseline().Start > position && p.standby.GetJournal().GetSavedBaseline().Start > position
	})
}

// absences separate a pair that is in sync, under load. They leave the standby stopped or cut off.
var absences = map[string]func(p *journaledPair, load *restartableLoad){
	"cut network": func(p *journaledPair, load *restartableLoad) {
		p.disconnectStandby()
		load.waitForCalls()
	},
	"standby restart": func(p *journaledPair, load *restartableLoad) {
		p.stopStandby()
		load.waitForCalls()
	},
	"standby power loss": func(p *journaledPair, load *restartableLoad) {
		p.cutPower(p.disks[1], p.stopStandby)
		load.waitForCalls()
	},
	"switch": func(p *journaledPair, load *restartableLoad) {
		load.stop()
		p.promoteStandby()
		load.start()
	},
	"primary power loss": func(p *journaledPair, load *restartableLoad) {
		p.cutPower(p.disks[0], func() { p.failOver(load) })
		load.start()
	},
	// The former primary has many changes that the new one lacks.
	"divergent primary": func(p *journaledPair, load *restartableLoad) {
		p.disconnectStandby()
		load.waitForCalls()
		p.failOver(load)
		load.start()
	},
	"restart of both": func(p *journaledPair, load *restartableLoad) {
		p.stopStandby()
		load.waitForCalls()
		load.stop()
		p.restartPrimary(p.stopPrimary)
		load.start()
	},
	"power loss of both": func(p *journaledPair, load *restartableLoad) {
		p.cutPower(p.disks[1], p.stopStandby)
		load.waitForCalls()
		p.restartPrimary(func() { p.cutPower(p.disks[0], func() { p.interruptPrimary(load) }) })
		load.start()
	},
}

func (p *journaledPair) interruptPrimary(load *restartableLoad) {
	_ = p.volume.Fail(errInjectedCrash)
	load.stop()
	p.stopPrimary()
}

func (p *journaledPair) failOver(load *restartableLoad) {
	p.interruptPrimary(load)
	p.promoteStandby()
}

// returnStandby ends an absence.
func (p *journaledPair) returnStandby() {
	if p.resetConnections(false); p.standby == nil {
		p.startStandby(1 << 30)
	}
}

// restartableLoad runs calls on whichever replica is the primary.
type restartableLoad struct {
	begin    func() *workload
	workload *workload
}

func (l *restartableLoad) start() {
	l.workload = l.begin()
	l.waitForCalls()
}

func (l *restartableLoad) stop() { l.workload.stop() }

// waitForCalls waits for few, so that a later change rarely hides one that a catch-up has missed.
func (l *restartableLoad) waitForCalls() {
	for count := l.workload.callCount.Load() + 2 + rand.Int64N(60); l.workload.callCount.Load() < count && !l.workload.isStopped.Load(); {
		time.Sleep(time.Millisecond)
	}
}

// interruptCatchUp crashes either replica at some step of the catch-up, or just after it.
func (p *journaledPair) interruptCatchUp(load *restartableLoad) {
	p.stopStandby()
	p.returnStandby()
	countdown := p.crashCountdown[p.disks[1]]
	countdown.Store(1 + rand.Int64N(40))
	for countdown.Load() > 0 && !p.follower.GetStatus().IsFollowing {
		time.Sleep(time.Millisecond)
	}
	switch countdown.Store(0); rand.N(3) {
	case 0:
		p.stopStandby()
	case 1:
		p.cutPower(p.disks[1], p.stopStandby)
	default:
		p.resetConnections(true)
		p.restartPrimary(func() { p.cutPower(p.disks[0], func() { p.interruptPrimary(load) }) })
		if load.start(); p.standby.Err() != nil {
			p.stopStandby()
		}
	}
}

func TestIncrementalCatchUpAfterRandomChanges(t *testing.T) {
	t.Parallel()
	for range *absenceRoundCount { // each has new disks, which the calls would fill in time
		t.Run("round", func(t *testing.T) { runOnJournaledPairs(t, runAbsencesUnderLoad) })
	}
}

func runAbsencesUnderLoad(t *testing.T, p *journaledPair) {
	load := &restartableLoad{begin: func() *workload { return startWorkload(t, p.volume) }}
	for name, runAbsence := range absences {
		isInterrupted, isLoaded := rand.N(2) == 0, rand.N(2) == 0
		t.Logf("%s, isInterrupted=%v, isLoaded=%v", name, isInterrupted, isLoaded)
		load.start()
		if runAbsence(p, load); !isLoaded {
			load.stop()
		}
		if isInterrupted {
			p.interruptCatchUp(load)
		}
		p.returnStandby()
		p.requireCatchUp(true)
		load.stop()
		p.waitUntil("the orphans are freed", func() bool { return p.disks[0].CountOrphans() == p.disks[1].CountOrphans() })
		require.Empty(t, p.verify().Differences)
	}
}

// startAppends appends single bytes to the large file until it is stopped.
func (p *journaledPair) startAppends() *workload {
	w, c := new(workload), newCaller(p.t, p.volume, "appender")
	file, isOpen := c.create("large")
	require.True(p.t, isOpen)
	w.callers.Go(func() {
		for !w.isStopped.Load() && c.call(file.NewAppend([]byte("x"))).Errno == 0 {
			w.callCount.Add(1)
		}
		_ = c.volume.EndSession(c.connection.Session) // an error has stopped the volume
	})
	p.t.Cleanup(w.stop)
	return w
}

// saveJournals stores that both trees were watched until after their latest ctimes.
func (p *journaledPair) saveJournals() {
	if p.standby != nil {
		require.NoError(p.t, p.standby.Settle()) // it applies a change after acknowledging it
	}
	var coarse unix.Timespec
	for now := time.Now(); coarse.Nano() <= now.UnixNano(); time.Sleep(time.Millisecond) {
		require.NoError(p.t, unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &coarse))
	}
	if require.NoError(p.t, p.volume.GetJournal().Save()); p.standby != nil {
		require.NoError(p.t, p.standby.GetJournal().Save())
	}
}

func TestCatchUpReadsOnlyWhatHasChanged(t *testing.T) {
	runOnJournaledPairs(t, func(t *testing.T, p *journaledPair) {
		for name, runAbsence := range absences {
			// The calls end before each fault. A crash between a write and the journal's next save may cost a comparison of that file.
			load := &restartableLoad{begin: func() *workload {
				// So may a write during the survey that follows a start, since its ctime can hide another process's change.
				require.NoError(t, p.volume.GetJournal().Survey(t.Context()))
				w := p.startAppends()
				for w.callCount.Load() == 0 {
					time.Sleep(time.Millisecond)
				}
				w.stop()
				require.NoError(t, p.volume.EndDeferral())
				p.saveJournals()
				return w
			}}
			load.start()
			runAbsence(p, load)
			p.returnStandby()
			status := p.requireCatchUp(true)
			require.Less(t, status.FileCount, uint64(staticFileCount/10), name)
			require.Less(t, status.ByteCount, uint64(largeFileSize/10), name)
			p.requireIdentical()
		}
	})
}

// foreignChanges keeps the size and the mtime of each file that it overwrites.
const foreignChanges = `set -e
for file in static/0/3 large; do
	time=$(stat -c %y $file)
	printf %08d $$ | dd of=$file bs=1 seek=50 conv=notrunc status=none
	touch -d "$time" $file
done
chmod $((600 + $$ % 2 * 40 + $$ / 2 % 2 * 4)) static/1/1
rm "$(ls -d static/2/* | head -n 1)"
mkdir -p static/new$$/inner
echo new > static/new$$/inner/file
ln static/0/6 static/link$$
mv static/1 static/new$$/moved
mkdir static/1
ln static/new$$/moved/1 static/1/1`

func (p *journaledPair) makeForeignChanges(disk *machine.Machine) {
	command := exec.Command("sh", "-c", foreignChanges)
	command.Dir = disk.Options.ExportDirectory
	output, err := command.CombinedOutput()
	require.NoError(p.t, err, "%s", output)
}

func TestCatchUpFindsForeignChanges(t *testing.T) {
	runOnJournaledPairs(t, func(t *testing.T, p *journaledPair) {
		for name, change := range map[string]func(){
			"running standby": func() { p.makeForeignChanges(p.disks[1]); p.disconnectStandby() },
			"running primary": func() { p.makeForeignChanges(p.disks[0]); p.disconnectStandby() },
			"stopped standby": func() { p.stopStandby(); p.makeForeignChanges(p.disks[1]) },
			"standby after a power loss": func() {
				p.cutPower(p.disks[1], p.stopStandby)
				p.makeForeignChanges(p.disks[1])
			},
			"stopped primary": func() {
				p.stopStandby()
				p.restartPrimary(func() { p.stopPrimary(); p.makeForeignChanges(p.disks[0]) })
			},
			"primary after a power loss": func() {
				p.stopStandby()
				p.restartPrimary(func() {
					p.cutPower(p.disks[0], p.stopPrimary)
					p.makeForeignChanges(p.disks[0])
				})
			},
			"standby that restarts twice": func() {
				p.resetConnections(true)
				p.stopStandby()
				p.makeForeignChanges(p.disks[1])
				p.startStandby(0)
				p.stopStandby()
			},
		} {
			t.Log(name)
			appends := p.startAppends() // so that the logs name the large file
			p.waitUntil("a byte is appended", func() bool { return appends.callCount.Load() > 0 })
			appends.stop()
			change()
			p.returnStandby()
			p.requireCatchUp(true)
			require.Empty(t, p.verify().Differences, name)
		}
	})
}

// The server's own write hides the other process's ctime, and the crash loses its fanotify event.
func TestCatchUpFindsAForeignChangeJustBeforeACrash(t *testing.T) {
	runOnJournaledPairs(t, func(t *testing.T, p *journaledPair) {
		p.stopStandby()
		disk := p.disks[0]
		disk.Options.SyncInterval = time.Hour
		p.restartPrimary(p.stopPrimary)
		require.NoError(t, errors.Join(p.volume.GetJournal().Survey(t.Context()), p.volume.GetJournal().Save()))
		output, err := exec.Command("sh", "-c", `echo foreign | dd of="$0" conv=notrunc,fsync`, disk.GetPath("large")).CombinedOutput()
		require.NoError(t, err, "%s", output)
		c := newCaller(t, p.volume, "caller")
		file, _ := c.create("large")
		require.Zero(t, c.call(file.NewAppend([]byte("x"))).Errno)
		require.NoError(t, p.volume.EndSession(c.connection.Session))
		disk.Options.SyncInterval = p.disks[1].Options.SyncInterval
		p.restartPrimary(func() { p.cutPower(disk, p.stopPrimary) })
		p.returnStandby()
		p.requireCatchUp(true)
		require.Empty(t, p.verify().Differences)
	})
}

func TestCatchUpScansWithoutACompleteJournal(t *testing.T) {
	t.Parallel()
	const maxJournalSize = 64 << 10
	p := newJournaledPair(t, "ext4", func(options *volume.Options) { options.MaxJournalSize = maxJournalSize })
	disk, c := p.disks[1], newCaller(t, p.volume, "caller")
	journalPath := filepath.Join(disk.Options.StateDirectory, backing.ChangeJournalName)
	copyImage := func(source, destination string) {
		require.NoError(t, errors.Join(disk.Image.Unmount(), exec.Command("cp", "--sparse=always", source, destination).Run(), disk.Image.Mount()))
	}
	for name, damage := range map[string]func(){
		"old disk": func() {
			copyImage(disk.Image.Path, disk.Image.Path+".old")
			p.returnStandby()
			p.waitUntilInSync()
			c.create("absent from the old disk")
			p.waitForJournalTrim(c)
			p.stopStandby()
			copyImage(disk.Image.Path+".old", disk.Image.Path)
		},
		"empty disk": func() {
			require.NoError(t, errors.Join(os.RemoveAll(disk.Options.StateDirectory), os.RemoveAll(disk.Options.ExportDirectory), os.Mkdir(disk.Options.ExportDirectory, 0o700)))
		},
		"rescan":          func() { require.NoError(t, p.primary.Rescan()) },
		"removed journal": func() { require.NoError(t, os.Remove(journalPath)) },
		"damaged journal": func() {
			file := openFile(t, journalPath, os.O_WRONLY)
			_, err := file.WriteAt([]byte("damage"), 14)
			require.NoError(t, errors.Join(err, file.Close()))
		},
		"overflow": func() {
			for index := range 2 * maxJournalSize / 200 {
				c.create(fmt.Sprintf("%0200d", index))
			}
			for p.volume.GetJournal().HasBaseline() {
				time.Sleep(time.Millisecond)
			}
		},
		"standby that ran without a journal": func() {
			disk.Options.OnForeignChange = nil
			p.returnStandby()
			p.waitUntilInSync()
			p.stopStandby()
			enableJournal(&disk.Options)
		},
	} {
		t.Log(name)
		p.stopStandby()
		damage()
		c.create(name)
		p.returnStandby()
		p.requireCatchUp(false)
		p.requireIdentical()
	}
}

// Neither tool sets a ctime when it removes a damaged file.
func TestCatchUpScansAfterARepairOfTheFileSystem(t *testing.T) {
	runOnJournaledPairs(t, func(t *testing.T, p *journaledPair) {
		const script = `case $1 in
ext4) debugfs -w -R "clri /export/static/0/3" "$0" && { E2FSCK_TIME=$(($(date +%s) + 1)) e2fsck -fy "$0"; [ $? -le 1 ]; } ;;
xfs) xfs_db -x -c "path /export/static/0/3" -c "write -d core.mode 0" "$0" && xfs_repair "$0" ;;
esac`
		image := p.disks[1].Image
		p.stopStandby()
		require.NoError(t, image.Unmount())
		output, err := exec.Command("sh", "-c", script, image.Path, image.FileSystem).CombinedOutput()
		require.NoError(t, errors.Join(err, image.Mount()), "%s", output)
		require.NoFileExists(t, p.disks[1].GetPath("static/0/3"))
		p.returnStandby()
		p.waitUntilInSync()
		require.Empty(t, p.verify().Differences)
	})
}

// A disk from before the last catch-up needs a scan, and so does one from after it that the primary's journal no longer reaches.
func TestCatchUpScansASnapshotOfAFollowingStandby(t *testing.T) {
	t.Parallel()
	p := newJournaledPair(t, "ext4")
	disk, c := p.disks[1], newCaller(t, p.volume, "caller")
	require.NoError(t, exec.Command("fsfreeze", "--freeze", disk.Image.Mountpoint).Run())
	copyErr := exec.Command("cp", "--sparse=always", disk.Image.Path, disk.Image.Path+".old").Run()
	require.NoError(t, errors.Join(exec.Command("fsfreeze", "--unfreeze", disk.Image.Mountpoint).Run(), copyErr))
	p.waitUntilInSync()
	c.create("static/0/absent from the snapshot")
	p.waitForJournalTrim(c)
	p.stopStandby()
	require.NoError(t, errors.Join(disk.Image.Unmount(), exec.Command("cp", "--sparse=always", disk.Image.Path+".old", disk.Image.Path).Run(), disk.Image.Mount()))
	p.returnStandby()
	p.waitUntilInSync()
	require.Empty(t, p.verify().Differences)
	require.False(t, p.follower.GetStatus().IsIncremental)
}

// Only the log has these changes, and a large file's ctime does not make the catch-up compare all of it.
func TestCatchUpCopiesUnsavedChangesAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	p := newJournaledPair(t, "ext4")
	p.stopStandby()
	p.disks[0].Options.SyncInterval = time.Hour
	p.restartPrimary(p.stopPrimary)
	require.NoError(t, errors.Join(p.volume.GetJournal().Survey(t.Context()), p.volume.GetJournal().Save()))
	c := newCaller(t, p.volume, "caller")
	file, _ := c.create("large")
	write := file.NewRequest(protocol.OpWrite)
	write.Offset, write.Data = largeFileSize/2, makeData(100)
	require.Zero(t, c.call(write).Errno)
	require.NoError(t, p.volume.EndSession(c.connection.Session))
	p.disks[0].Options.SyncInterval = p.disks[1].Options.SyncInterval
	p.restartPrimary(func() { p.cutPower(p.disks[0], p.stopPrimary) })
	p.returnStandby()
	status := p.requireCatchUp(true)
	require.Empty(t, p.verify().Differences)
	require.Less(t, status.ByteCount, uint64(largeFileSize/10))
}

// Neither journal names the data of a file that only the former primary has removed.
func TestInterruptedCatchUpCompletesTheFilesThatItHasCreated(t *testing.T) {
	t.Parallel()
	p := newJournaledPair(t, "ext4")
	p.disconnectStandby()
	c := newCaller(t, p.volume, "caller")
	require.Zero(t, c.call(machine.NewRequest(protocol.OpUnlink, "large")).Errno)
	require.NoError(t, p.volume.EndSession(c.connection.Session))
	p.waitUntil("the file is freed", func() bool { return p.disks[0].CountOrphans() == 0 })
	p.promoteStandby()

	p.resetConnections(false)
	p.startStandby(2 << 20)
	p.waitUntil("a part of the file is copied", func() bool { return p.follower.GetStatus().ByteCount >= 4<<20 })
	p.stopStandby()
	p.returnStandby()
	p.requireCatchUp(true)
	require.Empty(t, p.verify().Differences)
}

func TestJournalOutlastsAFullDisk(t *testing.T) {
	t.Parallel()
	p := newJournaledPair(t, "xfs")
	p.stopStandby()
	c, disk := newCaller(t, p.volume, "caller"), p.disks[0]
	c.create("before the disk is full")
	journal, journalPath := p.volume.GetJournal(), filepath.Join(disk.Options.StateDirectory, backing.ChangeJournalName)
	require.NoError(t, journal.Save())
	// The next append gives ENOSPC.
	require.NoError(t, errors.Join(os.Symlink("/dev/full", journalPath+".link"), os.Rename(journalPath+".link", journalPath)))
	c.create("after the disk is full")
	require.NoError(t, journal.Save())
	require.True(t, journal.HasBaseline())

	c.create("after the disk has room")
	require.NoError(t, p.volume.EndSession(c.connection.Session))
	p.restartPrimary(p.stopPrimary)
	p.returnStandby()
	p.requireCatchUp(true)
	p.requireIdentical()
}
