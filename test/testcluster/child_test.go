package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// runOnExitingThread returns once the thread that ran action has exited.
func runOnExitingThread(t *testing.T, action func()) {
	threadIDs := make(chan int)
	var run func()
	run = func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() { // the runtime never ends the main thread
			defer runtime.UnlockOSThread()
			go run()
			<-t.Context().Done()
			return
		}
		action()
		threadIDs <- unix.Gettid()
	}
	go run()
	path := fmt.Sprint("/proc/self/task/", <-threadIDs)
	require.Eventually(t, func() bool { return unix.Access(path, unix.F_OK) != nil }, time.Minute, time.Millisecond)
}

func TestChildOutlivesCallingThread(t *testing.T) {
	command := exec.Command("cat")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	runOnExitingThread(t, func() { err = StartChild(t, command) })
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
}
