package workload

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// hotFileVariable holds the hotFileOptions of a test binary that runs as a client.
	hotFileVariable = "NELFS_TEST_HOT_FILE_CLIENT"
	hotRecordSize   = 16
	// A client waits for a random time up to maxActivityInterval before it repeats an activity.
	maxActivityInterval = 4 * time.Second
	unsharedInterval    = 250 * time.Millisecond
	// Successes are counted in the first and the final generation.
	finalGeneration = 2
)

type hotFileOptions struct {
	Index                int
	IsHealthy            bool
	Directory, StatePath string
}

type hotFileResult struct {
	Records       []string // the acknowledged appends to the log
	Latencies     [phaseCount][]time.Duration
	OutcomeCounts map[string]int // in PhaseFault; guarded by hotFileClient.mutex
}

// hotFileClient runs each activity on a goroutine of its own.
type hotFileClient struct {
	hotFileOptions
	state             *hotFileState
	log, lock, mapped int // descriptors
	mapping           []byte
	appendCount       int
	mutex             sync.Mutex
	result            hotFileResult
}

var hotFileActivities = map[string]func(*hotFileClient) error{
	"program": (*hotFileClient).useProgram, "mapping": (*hotFileClient).useMapping,
	"log": (*hotFileClient).useLog, "lock": (*hotFileClient).useLock,
}

// explicitErrors may result from a conflict with what another client holds.
var explicitErrors = []error{unix.EAGAIN, unix.ETIMEDOUT, unix.EIO, unix.EFAULT}

func runHotFileClient(encodedOptions string) {
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM)
	defer stop()
	c := &hotFileClient{result: hotFileResult{OutcomeCounts: map[string]int{}}}
	MustSucceed(json.Unmarshal([]byte(encodedOptions), &c.hotFileOptions))
	c.state = mapHotFileState(c.StatePath)
	if !c.IsHealthy {
		program := c.newProgram()
		input, output := MustGet(program.StdinPipe()), MustGet(program.StdoutPipe())
		defer input.Close()
		MustSucceed(program.Start())
		MustGet(io.WriteString(input, "x"))
		MustGet(output.Read(make([]byte, 1)))
	}
	c.log, c.lock = c.openFile(hotLogName, unix.O_WRONLY|unix.O_APPEND), c.openFile(HotLockName, unix.O_WRONLY|unix.O_APPEND)
	c.mapping = MustGet(unix.Mmap(c.openFile(hotMappedName, unix.O_RDONLY), 0, 8, unix.PROT_READ, unix.MAP_SHARED))
	if c.Index == 0 {
		c.mapped = c.openFile(hotMappedName, unix.O_WRONLY)
	}
	var group sync.WaitGroup
	for name, activity := range hotFileActivities {
		group.Go(func() { c.repeatActivity(ctx, name, activity) })
	}
	if c.IsHealthy {
		c.useUnsharedFile(ctx)
	}
	group.Wait()
	MustSucceed(json.NewEncoder(os.Stdout).Encode(c.result))
}

func (c *hotFileClient) openFile(name string, flags int) int {
	return MustGet(unix.Open(filepath.Join(c.Directory, name), flags|unix.O_CLOEXEC, 0o644))
}

// requireAnswer panics on a healthy client unless isCorrect.
func (c *hotFileClient) requireAnswer(isCorrect bool, format string, arguments ...any) {
	if c.IsHealthy && !isCorrect {
		panic(fmt.Sprintf("client%d: %s", c.Index, fmt.Sprintf(format, arguments...)))
	}
}

func (c *hotFileClient) repeatActivity(ctx context.Context, name string, activity func(*hotFileClient) error) {
	for countedGeneration := int64(-1); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(maxActivityInterval)):
		}
		generation, phase := c.state.generation.Load(), Phase(c.state.phase.Load())
		err := activity(c)
		c.requireAnswer(err == nil || slices.Contains(explicitErrors, err), "unexpected error from the %s: %v", name, err)
		if err == nil && generation != countedGeneration && (generation == 0 || generation == finalGeneration && c.IsHealthy) {
			countedGeneration = generation
			c.state.succeededCount.Add(1)
		}
		if phase == PhaseFault {
			c.mutex.Lock()
			c.result.OutcomeCounts[fmt.Sprintf("%s (%v)", name, err)]++
			c.mutex.Unlock()
		}
	}
}

// newProgram starts through a shell, because a blocked execve of this process's own child would stall its garbage collector.
func (c *hotFileClient) newProgram() *exec.Cmd {
	return exec.Command("sh", "-c", `exec "$0"`, filepath.Join(c.Directory, hotProgramName))
}

// useProgram runs the program, and then tries to overwrite it while only other clients run it.
func (c *hotFileClient) useProgram() error {
	program := c.newProgram()
	program.Stdin, program.Env = strings.NewReader("input"), []string{"LC_ALL=C"}
	output, err := program.CombinedOutput()
	switch {
	case program.ProcessState == nil:
		return err
	case program.ProcessState.Sys().(syscall.WaitStatus).Signal() == unix.SIGBUS:
		return unix.EFAULT
	case strings.Contains(string(output), "timed out"), strings.Contains(string(output), "Input/output error"):
		return unix.EIO
	}
	c.requireAnswer(err == nil && string(output) == "input", "damaged program: %v, output %q", err, output)
	if c.state.generation.Load() == 0 {
		return nil
	}
	_, err = unix.Open(filepath.Join(c.Directory, hotProgramName), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	c.requireAnswer(err != nil, "no ETXTBSY for a running program")
	if errors.Is(err, unix.ETXTBSY) {
		return nil
	}
	return err
}

// useMapping loads the version from the mapping. Client 0 first writes the next one.
func (c *hotFileClient) useMapping() error {
	minimum := c.state.returnedVersion.Load()
	if c.Index == 0 {
		minimum++
		if _, err := unix.Pwrite(c.mapped, binary.BigEndian.AppendUint64(nil, minimum), 0); err != nil {
			return err
		}
		c.state.returnedVersion.Store(minimum)
	}
	loaded := make([]byte, 8)
	if err := CopyInKernel(loaded, c.mapping); err != nil {
		return err
	}
	version := binary.BigEndian.Uint64(loaded)
	c.requireAnswer(version >= minimum, "stale mapping: version %d after the write of %d had returned", version, minimum)
	return nil
}

func (c *hotFileClient) useLog() error {
	minimum := c.state.returnedLogSize.Load()
	size, err := unix.Seek(c.log, 0, io.SeekEnd)
	if err != nil {
		return err
	}
	c.requireAnswer(size >= minimum, "stale size: %d after appends of %d bytes had returned", size, minimum)
	c.appendCount++
	record := fmt.Sprintf("%5d %9d\n", c.Index, c.appendCount)
	if _, err := unix.Write(c.log, []byte(record)); err != nil {
		c.reopenFile(&c.log, hotLogName)
		return err
	}
	c.state.returnedLogSize.Add(hotRecordSize)
	c.result.Records = append(c.result.Records, record)
	return nil
}

// reopenFile replaces a descriptor on which a write has failed, since its later writes give EIO.
func (c *hotFileClient) reopenFile(descriptor *int, name string) {
	reopened, err := unix.Open(filepath.Join(c.Directory, name), unix.O_WRONLY|unix.O_APPEND|unix.O_CLOEXEC, 0)
	if err == nil {
		unix.Close(*descriptor)
		*descriptor = reopened
	}
}

// useLock appends under the lock. It polls while faults may occur, and blocks in the first and the final generation.
func (c *hotFileClient) useLock() error {
	operation := unix.LOCK_EX
	if c.state.generation.Load()%finalGeneration != 0 {
		operation |= unix.LOCK_NB
	}
	defer func() { _ = unix.Flock(c.lock, unix.LOCK_UN) }() // The mount repeats an unlock that fails.
	if err := unix.Flock(c.lock, operation); err != nil {
		return err
	}
	previous := c.state.lockHolder.Swap(int64(c.Index + 1))
	defer c.state.lockHolder.Store(0)
	c.requireAnswer(previous == 0, "two lock holders: client%d has the lock too", previous-1)
	if _, err := unix.Write(c.lock, []byte("x")); err != nil {
		c.reopenFile(&c.lock, HotLockName)
		return err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(c.lock, &stat); err != nil {
		return err
	}
	offset, err := unix.Seek(c.lock, 0, io.SeekCurrent)
	c.requireAnswer(offset == stat.Size, "wrong offset: %d after an append under the lock made the size %d", offset, stat.Size)
	return err
}

// useUnsharedFile makes calls that may never fail. Each latency counts from the call's scheduled start.
func (c *hotFileClient) useUnsharedFile(ctx context.Context) {
	name := fmt.Sprint("unshared", c.Index)
	file := os.NewFile(uintptr(c.openFile(name, unix.O_RDWR|unix.O_CREAT)), name)
	var expected, actual [1]byte
	calls := []func() (int, error){
		func() (int, error) { expected[0]++; return file.WriteAt(expected[:], 0) },
		func() (int, error) { return 0, unix.Stat(filepath.Join(c.Directory, name), new(unix.Stat_t)) },
		func() (int, error) { return file.ReadAt(actual[:], 0) },
	}
	for due := time.Now().Add(rand.N(unsharedInterval)); ctx.Err() == nil; {
		for _, call := range calls {
			time.Sleep(time.Until(due))
			phase := c.state.phase.Load()
			_, err := call()
			c.requireAnswer(err == nil, "a call on an unshared file failed: %v", err)
			c.result.Latencies[phase] = append(c.result.Latencies[phase], time.Since(due))
			due = due.Add(unsharedInterval)
		}
		c.requireAnswer(actual == expected, "an unshared file has %v; expected %v", actual, expected)
	}
}
