package daemon

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/fusectl"
	"nelmark.example/nelfs/internal/sys/localsocket"
)

// predecessorExitTimeout bounds the wait for a killed process to free its control socket.
const predecessorExitTimeout = 5 * time.Second

// AbortKilledProcess aborts the FUSE connections at mountpoint if their
// process was killed and cannot exit. That needs its watchdog to have been killed too.
func AbortKilledProcess(mountpoint string) error {
	if !IsServedByKilledProcess(mountpoint) {
		return nil
	}
	if err := fusectl.AbortBelow(mountpoint, fusedev.FileSystemType); err != nil {
		return fmt.Errorf("abort the FUSE connections of the killed process at %s: %w", mountpoint, err)
	}
	for start := time.Now(); IsServedByKilledProcess(mountpoint) && time.Since(start) < predecessorExitTimeout; {
		time.Sleep(10 * time.Millisecond)
	}
	return nil
}

// IsServedByKilledProcess reports whether mountpoint has a control socket, and
// each belongs to a process whose main thread has exited.
func IsServedByKilledProcess(mountpoint string) bool {
	connections, _ := localsocket.ConnectToRoot(getSocketPrefix(mountpoint)) // without /proc there are none
	isKilled := len(connections) > 0
	for _, connection := range connections {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", connection.Peer.Pid)) // unreadable counts as running
		isKilled = isKilled && bytes.Contains(status, []byte("\nState:\tZ"))
		connection.Close()
	}
	return isKilled
}
