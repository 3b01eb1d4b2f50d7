package workstation_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/daemon"
	"nelmark.example/nelfs/test/testcluster"
)

var upgradeCount = flag.Int("upgrades", 40, "the number of upgrades under load")

// worker makes one round of calls, and checks their results.
type worker func(round int) error

// startLoad runs each worker in a loop. stop lets each finish one more round, and returns their numbers of rounds.
func (f *fixture) startLoad(workers ...worker) (stop func() (roundCounts []int)) {
	var isStopping atomic.Bool
	var group sync.WaitGroup
	counts := make([]int, len(workers))
	for index, work := range workers {
		group.Go(func() {
			for isLast := false; !isLast; counts[index]++ {
				isLast = isStopping.Load()
				if !assert.NoError(f.t, work(counts[index]), "worker %d, round %d", index, counts[index]) {
					return
				}
			}
		})
	}
	stop = func() []int {
		isStopping.Store(true)
		group.Wait()
		return counts
	}
	f.t.Cleanup(func() { stop() })
	return stop
}

// renameFiles makes calls that fail if they, or an earlier one, run twice or not at all.
func renameFiles(directory string) worker {
	prefix := fmt.Sprintf("%s/%x", directory, rand.Uint64())
	return func(int) error {
		return errors.Join(
			unix.Mkdir(prefix, 0o755),
			unix.Mknod(prefix+"/a", unix.S_IFREG|0o644, 0),
			unix.Renameat2(unix.AT_FDCWD, prefix+"/a", unix.AT_FDCWD, prefix+"/b", unix.RENAME_NOREPLACE),
			unix.Link(prefix+"/b", prefix+"/a"),
			unix.Rename(prefix, prefix+".moved"),
			unix.Unlink(prefix+".moved/a"),
			unix.Unlink(prefix+".moved/b"),
			unix.Rmdir(prefix+".moved"),
		)
	}
}

// appendRecords writes one line per round, in fragmentCount buffers. The kernel splits a write of more than 256.
func appendRecords(file *os.File, name string, fragmentCount int) worker {
	return func(round int) error {
		fragments := slices.Repeat([][]byte{[]byte(name)}, fragmentCount-1)
		fragments = append(fragments, fmt.Appendf(nil, " %d\n", round))
		size, err := unix.Writev(int(file.Fd()), fragments)
		if expected := len(bytes.Join(fragments, nil)); err == nil && size != expected {
			return fmt.Errorf("wrote %d of %d bytes", size, expected)
		}
		return err
	}
}

// incrementCounter adds one to a file under a lock that it waits for, and that its close releases.
func incrementCounter(path string, lock func(descriptor int) error) worker {
	return func(int) error {
		descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		counter, lockErr := make([]byte, 8), lock(descriptor)
		_, readErr := unix.Pread(descriptor, counter, 0)
		_, writeErr := unix.Pwrite(descriptor, binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(counter)+1), 0)
		return errors.Join(lockErr, readErr, writeErr, unix.Close(descriptor))
	}
}

func takeFlock(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_EX) }

func takeRangeLock(descriptor int) error {
	return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
}

// rewriteFile checks that a file still has the previous round's content.
func rewriteFile(file *os.File) worker {
	return func(round int) error {
		content := make([]byte, 8)
		if _, err := file.ReadAt(content, 0); round > 0 && (err != nil || binary.LittleEndian.Uint64(content) != uint64(round)) {
			return errors.Join(fmt.Errorf("read %v", content), err)
		}
		_, err := file.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(round+1)), 0)
		return err
	}
}

// statGrowingFile checks that another client's append shows at once. The mount then makes calls on itself.
func statGrowingFile(remote, local *os.File) worker {
	return func(round int) error {
		var status unix.Stat_t
		_, err := remote.WriteString("x")
		if err = errors.Join(err, unix.Fstat(int(local.Fd()), &status)); err == nil && status.Size != int64(round+1) {
			return fmt.Errorf("the size is %d", status.Size)
		}
		return err
	}
}

func runScript(directory, script, expected string) worker {
	return func(int) error {
		if output, err := tryRun("sh", "-ec", `cd "$0"; `+script, directory); err != nil || output != expected {
			return errors.Join(fmt.Errorf("the output is %q, not %q", output, expected), err)
		}
		return nil
	}
}

// buildProgram compiles and runs a program that adds 100 to its own counter in a shared mapping.
func (f *fixture) buildProgram(directory, counterPath string, counterIndex int) worker {
	f.writeFile(directory+"/src/main.c", `
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int get_step(void);
int main(int count, char **arguments) {
	volatile long *counters = mmap(0, 16, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
	for (int index = 0; index < 100; index++, usleep(2000)) counters[atoi(arguments[2])] += get_step();
	printf("%d\n", msync((void *)counters, 16, MS_SYNC));
}
`)
	f.writeFile(directory+"/src/step.c", "int get_step(void) { return 1; }\n")
	f.writeFile(directory+"/Makefile", "out/main: out/main.o out/step.o\nout/%.o: src/%.c\n\t$(CC) -c -o $@ $<\n")
	return runScript(directory, fmt.Sprintf("mkdir out; MAKEFLAGS= make -s -j2 LDFLAGS=; out/main %s %d; rm -r out", counterPath, counterIndex), "0\n")
}

func TestUpgradesUnderLoad(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	volume, library := f.mountpoint+"/vol0", f.directory+"/libnelfs.so"
	f.run("make", "-C", "../../preload", "OUTPUT="+library)
	f.writeFile(volume+"/mapped", string(make([]byte, 16)))
	unlinked := f.open(volume+"/unlinked", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, os.Remove(f.other+"/unlinked"))
	f.lockFile(volume, "locked")
	openLog := func(directory string) *os.File {
		return f.open(directory+"/log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	}
	fragmentCounts := []int{2, 1000, 600, 2}
	stopLoad := f.startLoad(
		appendRecords(openLog(volume), "0", fragmentCounts[0]), appendRecords(openLog(volume), "1", fragmentCounts[1]),
		appendRecords(openLog(volume), "2", fragmentCounts[2]), appendRecords(openLog(f.other), "3", fragmentCounts[3]),
		incrementCounter(volume+"/flock", takeFlock), incrementCounter(volume+"/flock", takeFlock), incrementCounter(f.other+"/flock", takeFlock),
		incrementCounter(volume+"/range", takeRangeLock), incrementCounter(volume+"/range", takeRangeLock), incrementCounter(f.other+"/range", takeRangeLock),
		f.buildProgram(volume+"/build", volume+"/mapped", 0), f.buildProgram(f.mountpoint+"/vol1/build", f.other+"/mapped", 1),
		statGrowingFile(f.open(f.other+"/growing", unix.O_WRONLY|unix.O_CREAT), f.open(volume+"/growing", unix.O_RDONLY)),
		rewriteFile(unlinked), renameFiles(volume), renameFiles(volume), renameFiles(f.mountpoint+"/vol1"),
		runScript(volume, fmt.Sprintf(`exec %s run --library %s -- sh -ec 'mkdir p p/q p/q/r; echo x >p/q/r/a; mv p/q/r/a p/q/b; cat p/q/b; rm -r p'`, f.binary, library), "x\n"),
	)
	for index := range *upgradeCount {
		time.Sleep(rand.N(200 * time.Millisecond))
		if f.upgrade(); index%4 == 0 {
			require.ErrorContains(t, f.upgradeToFaultySuccessor("exit"), "exit status 7")
		}
	}
	counts := stopLoad()
	t.Log("rounds of each worker:", counts)

	appendedCounts := make([]int, len(fragmentCounts))
	for line := range strings.Lines(f.readFile(f.other + "/log")) {
		index := int(line[0] - '0')
		require.Equal(t, fmt.Sprintf("%s %d\n", strings.Repeat(line[:1], fragmentCounts[index]-1), appendedCounts[index]), line)
		appendedCounts[index]++
	}
	require.Equal(t, counts[:4], appendedCounts)
	readCounter := func(name string, index int) int {
		return int(binary.LittleEndian.Uint64([]byte(f.readFile(f.other + "/" + name))[8*index:]))
	}
	require.Equal(t, counts[4]+counts[5]+counts[6], readCounter("flock", 0))
	require.Equal(t, counts[7]+counts[8]+counts[9], readCounter("range", 0))
	require.Equal(t, []int{100 * counts[10], 100 * counts[11]}, []int{readCounter("mapped", 0), readCounter("mapped", 1)})
	require.True(t, f.isLocked("locked"))
	// Nothing accumulates from one process to the next.
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", f.getProcess()))
	require.NoError(t, err)
	deviceCount := 0
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", f.getProcess(), descriptor.Name())); target == "/dev/fuse" {
			deviceCount++
		}
	}
	require.LessOrEqual(t, deviceCount, 2*2)
}

// BenchmarkUpgradePause reports the longest fstat of a loop that runs through each upgrade.
func BenchmarkUpgradePause(b *testing.B) {
	for _, c := range []struct{ volumeCount, openCount int }{{2, 1}, {2, 15000}, {60, 1}} {
		b.Run(fmt.Sprintf("volumes=%d/open-files=%d", c.volumeCount, c.openCount), func(b *testing.B) {
			f := newFixtureWith(b, testcluster.Options{Servers: c.volumeCount, Disk: "directory"})
			f.mount("nelfs:/")
			var file *os.File
			for index := range c.openCount {
				file = f.open(fmt.Sprint(f.mountpoint, "/vol0/", index), unix.O_RDONLY|unix.O_CREAT)
			}
			var pauses []time.Duration
			for b.Loop() {
				var longest time.Duration
				stop := f.startLoad(func(int) error {
					start, err := time.Now(), unix.Fstat(int(file.Fd()), new(unix.Stat_t))
					longest = max(longest, time.Since(start))
					return err
				})
				// Not through a child, whose exec would close every file.
				require.NoError(b, daemon.Upgrade(f.binary, []string{f.mountpoint}, 0, io.Discard))
				time.Sleep(200 * time.Millisecond)
				stop()
				pauses = append(pauses, longest)
			}
			slices.Sort(pauses)
			b.ReportMetric(pauses[len(pauses)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(pauses[len(pauses)-1].Seconds()*1000, "max-ms")
		})
	}
}
