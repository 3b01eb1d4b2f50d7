package caller

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The main thread cannot exit, so no testThread may use it.
func init() { runtime.LockOSThread() }

// testThread is a thread that runs functions, and otherwise is blocked in a read of one byte.
type testThread struct {
	*Thread
	t         *testing.T
	pipe      [2]int
	functions chan func() error
	results   chan error
}

func startTestThread(t *testing.T) *testThread {
	require.NoError(t, TrackSystemCalls())
	thread := &testThread{t: t, functions: make(chan func() error, 1), results: make(chan error, 1)}
	require.NoError(t, unix.Pipe2(thread.pipe[:], unix.O_CLOEXEC))
	t.Cleanup(func() { unix.Close(thread.pipe[1]) })
	go func() {
		runtime.LockOSThread() // the thread exits with the goroutine
		defer unix.Close(thread.pipe[0])
		defer close(thread.results)
		for {
			if count, _ := unix.Read(thread.pipe[0], make([]byte, 1)); count != 1 {
				return
			}
			thread.results <- (<-thread.functions)()
		}
	}()
	thread.runFunction(func() error {
		thread.Thread = NewThread(uint32(unix.Gettid()))
		return nil
	})
	return thread
}

func (thread *testThread) startFunction(function func() error) {
	thread.functions <- function
	_, err := unix.Write(thread.pipe[1], []byte{0})
	require.NoError(thread.t, err)
}

// runFunction returns once the thread is blocked again.
func (thread *testThread) runFunction(function func() error) {
	thread.startFunction(function)
	require.NoError(thread.t, <-thread.results)
	require.Eventually(thread.t, func() bool {
		invocation, isAsleep := thread.ReadInvocation()
		return isAsleep && invocation.StackPointer != 0 && invocation.Number == unix.SYS_READ
	}, time.Minute, time.Millisecond)
}

func (thread *testThread) readRootCredentials() protocol.Credentials {
	credentials, err := thread.ReadCredentials(0, 0, false, func() *SystemCall { return &SystemCall{} })
	require.NoError(thread.t, err)
	return credentials
}

func TestCredentialsAreReadOncePerGeneration(t *testing.T) {
	thread := startTestThread(t)
	generation := thread.GetCredentialGeneration()
	require.NotZero(t, generation)
	thread.runFunction(func() error { return unix.Access("/", 0) })
	startTestThread(t).runFunction(func() error { return unix.Setgroups([]int{1}) })
	require.Equal(t, generation, thread.GetCredentialGeneration())

	thread.readRootCredentials()
	thread.cache.createdAt = time.Now().Add(time.Hour)
	thread.Close()
	thread.readRootCredentials()
	require.False(t, thread.status.isOpen)
}

func TestCredentialChangesApplyToTheNextCall(t *testing.T) {
	thread := startTestThread(t)
	for group := range uint32(3) {
		thread.runFunction(func() error { return unix.Setgroups([]int{int(group)}) })
		require.Equal(t, protocol.Credentials{Groups: []uint32{group}}, thread.readRootCredentials())
	}

	require.True(t, thread.SharesNamespaces())
	thread.runFunction(func() error { return unix.Unshare(unix.CLONE_NEWNS) })
	require.False(t, thread.SharesNamespaces())

	require.Zero(t, thread.readRootCredentials().MissingCapabilities)
	thread.runFunction(func() error {
		return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0])
	})
	require.EqualValues(t, protocol.FileCapabilities, thread.readRootCredentials().MissingCapabilities)
}

// isThreadAlive is cleared by the kernel at the point of an exit at which pthread_join returns.
var isThreadAlive atomic.Uint32

func TestExitEndsTheCredentialGeneration(t *testing.T) {
	thread := startTestThread(t)
	generation := thread.GetCredentialGeneration()
	isThreadAlive.Store(1)
	thread.startFunction(func() error {
		_, _, _ = unix.RawSyscall(unix.SYS_SET_TID_ADDRESS, uintptr(unsafe.Pointer(&isThreadAlive)), 0, 0) // never fails
		runtime.Goexit()
		return nil
	})
	for isThreadAlive.Load() != 0 { //nolint:revive // A sleep would let the exit finish.
	}
	require.NotEqual(t, generation, thread.GetCredentialGeneration())
}
