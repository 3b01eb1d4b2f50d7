package daemon

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/fusectl"
	"nelmark.example/nelfs/internal/sys/localsocket"
)

const (
	// predecessorExitTimeout bounds the wait for a killed process to free its control socket.
	predecessorExitTimeout = 5 * time.Second
	// watchdogExitTimeout is how long a watchdog that still runs gets to drop the pages and abort.
	watchdogExitTimeout = 2 * time.Second
	exitPollInterval    = 10 * time.Millisecond
)

// AbortKilledProcess aborts the FUSE connections at mountpoint if their
// process or its watchdog was killed and cannot exit. That needs both to have been killed.
func AbortKilledProcess(mountpoint string) error {
	if err := abortKilledMount(mountpoint); err != nil {
		return err
	}
	orphans := openOrphanedConnections(mountpoint)
	for start := time.Now(); len(orphans) > 0 && time.Since(start) < watchdogExitTimeout; orphans = keepOrphaned(orphans) {
		time.Sleep(exitPollInterval)
	}
	if err := fusectl.Abort(orphans); err != nil {
		return fmt.Errorf("abort the FUSE connections of the killed watchdog at %s: %w", mountpoint, err)
	}
	return nil
}

func abortKilledMount(mountpoint string) error {
	if !isMountKilled(mountpoint) {
		return nil
	}
	if err := fusectl.AbortBelow(mountpoint, fusedev.FileSystemType); err != nil {
		return fmt.Errorf("abort the FUSE connections of the killed process at %s: %w", mountpoint, err)
	}
	for start := time.Now(); isMountKilled(mountpoint) && time.Since(start) < predecessorExitTimeout; {
		time.Sleep(exitPollInterval)
	}
	return nil
}

// IsServedByKilledProcess reports whether mountpoint has a connection that its dead process has left open.
func IsServedByKilledProcess(mountpoint string) bool {
	orphans := openOrphanedConnections(mountpoint)
	defer closeFiles(orphans)
	return len(orphans) > 0 || isMountKilled(mountpoint)
}

// openOrphanedConnections returns the abort files of the connections at and below
// mountpoint whose process has exited, and whose watchdog has not.
func openOrphanedConnections(mountpoint string) []*os.File {
	files, _ := fusectl.OpenAbortFilesBelow(mountpoint, fusedev.FileSystemType) // only root can open any
	return keepOrphaned(files)
}

// keepOrphaned closes and removes the other elements of abortFiles.
func keepOrphaned(abortFiles []*os.File) []*os.File {
	return slices.DeleteFunc(abortFiles, func(file *os.File) bool {
		hasWatchdog, watchdogErr := fusectl.HasLock(file, watchdogLock)
		hasMount, mountErr := fusectl.HasLock(file, mountLock)
		if hasWatchdog && !hasMount && watchdogErr == nil && mountErr == nil {
			return false
		}
		file.Close()
		return true
	})
}

// isMountKilled reports whether mountpoint has a control socket, and
// each belongs to a process whose main thread has exited.
func isMountKilled(mountpoint string) bool {
	connections, _ := localsocket.ConnectToRoot(getSocketPrefix(mountpoint)) // without /proc there are none
	isKilled := len(connections) > 0
	for _, connection := range connections {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", connection.Peer.Pid)) // unreadable counts as running
		isKilled = isKilled && bytes.Contains(status, []byte("\nState:\tZ"))
		connection.Close()
	}
	return isKilled
}
