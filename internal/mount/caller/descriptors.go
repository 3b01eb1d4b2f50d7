package caller

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxOpenFileCount bounds the files of all Threads that stay open between reads.
	maxOpenFileCount = 2048
	// shortageTimeout outlasts the files of threads that have become idle.
	shortageTimeout = 3 * time.Second
)

var openFileCount atomic.Int32

// mayKeepFile reports whether one more file may stay open. Half of the process's
// descriptors remain for the files that are being read, and for connections.
func mayKeepFile() bool {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for an invalid resource
	return uint64(openFileCount.Load()) < min(maxOpenFileCount, limit.Cur/2)
}

// IsShortage reports whether err is a lack of descriptors or kernel memory, which says nothing about the caller.
func IsShortage(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
}

// retryDuringShortage repeats open for up to shortageTimeout while IsShortage.
func retryDuringShortage[T any](open func() (T, error)) (T, error) {
	for waited, delay := time.Duration(0), time.Millisecond; ; waited, delay = waited+delay, min(2*delay, shortageTimeout/10) {
		result, err := open()
		if err == nil || !IsShortage(err) || waited >= shortageTimeout {
			return result, err
		}
		time.Sleep(delay)
	}
}

// readProcFile is os.ReadFile that outlasts a brief shortage.
func readProcFile(path string) ([]byte, error) {
	return retryDuringShortage(func() ([]byte, error) { return os.ReadFile(path) })
}
