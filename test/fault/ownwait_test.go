package fault_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// These calls start in the last 20 s of the outage, before and after the first timeout. They share no kernel lock.
func TestEachCallHasItsOwnWaitInOutage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1})
	directory := cluster.GetMountPath(0, 0)
	workload.CreateFile(directory+"/file", "data")
	// The thread's next call, or page fault, must not inherit the age of the one that has failed.
	const failFirst = "assert not os.path.exists(NAME); "
	programs := []*pausedProgram{
		startOnOwnFile(t, directory, "next-call", [2]string{"pass", failFirst + "assert os.path.exists(NAME)"}),
		startOnOwnFile(t, directory, "next-fault", [2]string{mappingCalls["load"][0], failFirst + mappingCalls["load"][1]}),
	}
	var lateWaves [2][]*pausedProgram
	for wave := range lateWaves {
		for name, code := range mappingCalls {
			lateWaves[wave] = append(lateWaves[wave], startOnOwnFile(t, directory, fmt.Sprint(name, wave), code))
		}
		for index, call := range []string{"os.stat(NAME)", "os.fstatvfs(f)", "os.fsync(f)", "os.write(f, b'x')"} {
			lateWaves[wave] = append(lateWaves[wave], startOnOwnFile(t, directory, fmt.Sprint("call", wave, index), [2]string{"f = os.open(NAME, os.O_RDWR)", call}))
		}
	}
	cluster.KillNode(server)
	for _, program := range programs {
		program.resume()
	}
	for wave, delay := range []time.Duration{20 * time.Second, 10 * time.Second} {
		time.Sleep(delay)
		for _, program := range lateWaves[wave] {
			program.resume()
		}
		programs = append(programs, lateWaves[wave]...)
	}
	time.Sleep(3 * time.Second)
	cluster.StartNode(server)
	for _, program := range programs {
		assert.NoError(t, program.waitForExit(t), "%v", program.command.Args[4:])
	}
}

// Each waiter for the locked page repeats the READ after the previous one has failed.
func TestFaultsOnOnePageEndInTime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1})
	directory := cluster.GetMountPath(0, 0)
	require.NoError(t, os.WriteFile(directory+"/file", bytes.Repeat([]byte("."), 4096), 0o644))
	var programs []*pausedProgram
	for range 8 {
		programs = append(programs, startPython(t, directory, "NAME = 'file'; "+mappingCalls["load"][0], mappingCalls["load"][1]))
	}
	cluster.KillNode(server)
	start := time.Now()
	for _, program := range programs {
		program.resume()
	}
	for _, program := range programs {
		require.ErrorContains(t, program.waitForExit(t), "bus error")
	}
	require.LessOrEqual(t, time.Since(start), workload.CallTimeLimit)
}
