package workload

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The files that every client of a HotFileLoad uses.
const (
	hotProgramName = "program"
	hotMappedName  = "mapped"
	hotLogName     = "log"
	// HotLockName is the file whose flock the clients take.
	HotLockName = "lock"
)

// Phase labels the latencies of a HotFileLoad.
type Phase int32

// The phases. Latencies in PhaseTransition are not compared.
const (
	PhaseTransition Phase = iota
	PhaseNormal
	PhaseFault
	phaseCount
)

// hotFileState is shared by the test and all clients, through a mapping of a local file.
type hotFileState struct {
	phase atomic.Int32
	// Each client increments succeededCount for each activity's first success in a generation.
	generation, succeededCount atomic.Int64
	returnedVersion            atomic.Uint64 // of the mapped file
	returnedLogSize            atomic.Int64
	lockHolder                 atomic.Int64 // the holder's index plus one, or 0
}

func mapHotFileState(path string) *hotFileState {
	file := MustGet(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
	defer file.Close()
	MustSucceed(file.Truncate(int64(os.Getpagesize())))
	memory := MustGet(unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	return (*hotFileState)(unsafe.Pointer(&memory[0]))
}

// HotFileLoad is one client process on each of many mounts. All run one program,
// map one file, append to one log and take one lock, and each uses a file of its own.
// The first healthyCount clients panic on a wrong answer. The others run the
// program without interruption, and their mounts may be disturbed.
type HotFileLoad struct {
	state        *hotFileState
	clients      []*Process
	healthyCount int
	logPath      string
}

// StartHotFileLoad returns when every activity has succeeded on each of mountPaths, which show one volume.
func StartHotFileLoad(t *testing.T, mountPaths []string, healthyCount int) *HotFileLoad {
	statePath := filepath.Join(t.TempDir(), "state")
	l := &HotFileLoad{state: mapHotFileState(statePath), healthyCount: healthyCount, logPath: filepath.Join(mountPaths[0], hotLogName)}
	for name, content := range map[string][]byte{hotProgramName: MustGet(os.ReadFile("/bin/cat")), hotMappedName: make([]byte, 8), hotLogName: nil, HotLockName: nil} {
		require.NoError(t, os.WriteFile(filepath.Join(mountPaths[0], name), content, 0o755))
	}
	for index, path := range mountPaths {
		command := exec.Command(os.Args[0])
		options := MustGet(json.Marshal(hotFileOptions{Index: index, IsHealthy: index < healthyCount, Directory: path, StatePath: statePath}))
		command.Env = append(os.Environ(), hotFileVariable+"="+string(options))
		l.clients = append(l.clients, StartProcess(t, command))
	}
	l.waitForSuccesses(t, l.clients)
	l.state.generation.Add(1) // The program is now running.
	return l
}

func (l *HotFileLoad) waitForSuccesses(t *testing.T, clients []*Process) {
	WaitUntil(t, 3*time.Minute, "every activity succeeds on every client", func() bool {
		for _, client := range clients {
			client.RequireRunning(t)
		}
		return l.state.succeededCount.CompareAndSwap(int64(len(clients)*len(hotFileActivities)), 0)
	})
}

// RunPhase labels the calls of the next duration with phase.
func (l *HotFileLoad) RunPhase(phase Phase, duration time.Duration) {
	l.state.phase.Store(int32(phase))
	time.Sleep(duration)
}

// KillClient ends the process of a client whose mount has died.
func (l *HotFileLoad) KillClient(t *testing.T, index int) {
	require.NoError(t, l.clients[index].command.Process.Kill())
	<-l.clients[index].Exited
	l.state.lockHolder.CompareAndSwap(int64(index+1), 0)
}

// Finish requires that every activity works again on each healthy client, and that
// the log is exact. It returns the sorted latencies of the calls on unshared files, by phase.
func (l *HotFileLoad) Finish(t *testing.T) (latencies [phaseCount][]time.Duration) {
	healthy := l.clients[:l.healthyCount]
	l.state.generation.Store(finalGeneration)
	l.waitForSuccesses(t, healthy)
	StopProcesses(t, healthy)
	recordCounts := map[string]int{}
	for record := range bytes.Lines(MustGet(os.ReadFile(l.logPath))) {
		recordCounts[string(record)]++
		require.Len(t, record, hotRecordSize, "a torn record")
		require.Equal(t, 1, recordCounts[string(record)], "occurrences of record %q", record)
	}
	outcomeCounts := map[string]int{}
	for _, client := range healthy {
		var result hotFileResult
		require.NoError(t, json.Unmarshal(client.stdout.Bytes(), &result))
		for _, record := range result.Records {
			require.Equal(t, 1, recordCounts[record], "occurrences of the acknowledged record %q", record)
		}
		for phase := range latencies {
			latencies[phase] = append(latencies[phase], result.Latencies[phase]...)
		}
		for outcome, count := range result.OutcomeCounts {
			outcomeCounts[outcome] += count
		}
	}
	t.Logf("outcomes on healthy clients during the faults: %v", outcomeCounts)
	for phase := range latencies {
		slices.Sort(latencies[phase])
	}
	return latencies
}
