package testcluster

import (
	"os/exec"
	"runtime"
	"syscall"
	"testing"
)

// StartChild starts command so that it gets SIGKILL if the test process dies. The kernel sends that
// signal when the parent thread exits, so no other goroutine may get that thread before the test ends.
func StartChild(t testing.TB, command *exec.Cmd) error {
	if command.SysProcAttr == nil {
		command.SysProcAttr = new(syscall.SysProcAttr)
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	startResult, testEnded := make(chan error), make(chan struct{})
	t.Cleanup(func() { close(testEnded) })
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		startResult <- command.Start()
		<-testEnded
	}()
	return <-startResult
}
