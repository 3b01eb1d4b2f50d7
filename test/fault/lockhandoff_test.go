package fault_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/workload"
)

// Each call gets its file's inode lock at the timeout of the previous one, which coincides with the mount's inspection of the waiting threads.
func TestCallsThatGetALockAtATimeoutEndInTime(t *testing.T) {
	const fileCount, waveCount, waveInterval = 32, 3, 6 * time.Second
	r := startRepeatedOutages(t)
	var files []int
	for index := range fileCount {
		files = append(files, workload.MustGet(unix.Open(fmt.Sprint(r.directory, "/", index), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)))
		defer unix.Close(files[index])
	}
	r.setPartitioned(true, 0)
	for range waveCount {
		for _, file := range files {
			r.startCall("fchmod", func() error { return unix.Fchmod(file, 0o600) })
		}
		time.Sleep(waveInterval)
	}
	r.finishInPartition()
}
