package channel

import (
	"runtime"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
)

// workerThread is the thread that serves a channel. It follows its caller's CPU, and the
// two yield to each other, so neither waits for another CPU to wake. See journal/library-channel.md.
//
// The affinity affects only speed, so a failure to change it is ignored.
type workerThread struct {
	cpu              int // -1 until it is pinned
	originalAffinity unix.CPUSet
	restorePriority  func()
}

func lockWorkerThread() *workerThread {
	runtime.LockOSThread()
	t := &workerThread{cpu: -1, restorePriority: spin.KeepPriority()}
	_ = unix.SchedGetaffinity(0, &t.originalAffinity)
	return t
}

// moveTo pins the thread to cpu, if the mount may use it.
func (t *workerThread) moveTo(cpu int) {
	if cpu != t.cpu && t.originalAffinity.IsSet(cpu) {
		var affinity unix.CPUSet
		affinity.Set(cpu)
		_ = unix.SchedSetaffinity(0, &affinity)
		t.cpu = cpu
	}
}

func (t *workerThread) unlock() {
	if t.cpu >= 0 {
		_ = unix.SchedSetaffinity(0, &t.originalAffinity)
	}
	t.restorePriority()
	runtime.UnlockOSThread()
}
