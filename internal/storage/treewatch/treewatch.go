// Package treewatch notices the changes that other processes make in an export
// directory, so that the server stops using what it remembers of the tree and
// can report the writer. See journal/foreign-writers.md.
//
// Lock order: queuesMu, eventQueue.mu.
package treewatch

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
)

// logInterval is how long a tree must go without a foreign change before the next one is logged.
const logInterval = time.Minute

// Watch watches one tree. A nil Watch assumes that no other process changes it.
type Watch struct {
	rootFD     int
	logger     *slog.Logger
	report     func(Report)
	queue      *eventQueue // nil if the kernel refused it
	generation atomic.Uint64
	// changeCount is generation without the events in removed directories, which may have been outside the tree.
	changeCount atomic.Uint64
	listener    func(file unix.FileHandle) // guarded by queue.mu
	changeTime  time.Time                  // of the latest change; guarded by queue.mu
}

// Start watches exportDirectory, and passes each change to report. If the kernel
// refuses that, the Watch assumes a change before every Refresh, which costs only speed.
func Start(exportDirectory string, logger *slog.Logger, report func(Report)) (*Watch, error) {
	rootFD, err := unix.Open(exportDirectory, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open export directory %q: %w", exportDirectory, err)
	}
	w := &Watch{rootFD: rootFD, logger: logger, report: report}
	w.queue, err = subscribe(w)
	if err != nil {
		report(Report{Error: err.Error()})
	}
	return w, nil
}

// Close ends the Watch. No other method may be running.
func (w *Watch) Close() {
	if w == nil {
		return
	}
	if w.queue != nil {
		w.queue.unsubscribe(w)
	}
	unix.Close(w.rootFD)
}

// GetGeneration returns the number with which to label a fact before reading it
// from the tree. The fact is valid for as long as Refresh returns no larger number.
func (w *Watch) GetGeneration() uint64 {
	if w == nil {
		return 0
	}
	return w.generation.Load()
}

// Refresh returns a generation that reflects every foreign system call that has returned.
func (w *Watch) Refresh() uint64 {
	switch {
	case w == nil:
		return 0
	case w.queue == nil:
		return w.countChange()
	}
	w.queue.drain()
	return w.generation.Load()
}

// GetChangeCount is GetGeneration for a number that omits the changes which only the listener gets.
func (w *Watch) GetChangeCount() uint64 {
	if w == nil {
		return 0
	}
	return w.changeCount.Load()
}

// IsWatching returns false if the kernel has refused the Watch.
func (w *Watch) IsWatching() bool { return w == nil || w.queue != nil }

// SetListener has each Refresh pass to listener, unless that is nil, what another process has changed that may be in the
// tree although no change is counted: any file, which may have a link there, and a directory that has since been removed.
func (w *Watch) SetListener(listener func(file unix.FileHandle)) {
	if w != nil && w.queue != nil {
		w.queue.mu.Lock()
		defer w.queue.mu.Unlock()
		w.listener = listener
	}
}

// CountOwnChange treats a change that this process has made as a foreign one, without a report.
func (w *Watch) CountOwnChange() {
	if w != nil {
		w.countChange()
	}
}

func (w *Watch) countChange() (generation uint64) {
	w.changeCount.Add(1)
	return w.generation.Add(1)
}

// TryRefresh is Refresh, and returns false instead of examining another process's change or waiting for a call that does.
func (w *Watch) TryRefresh() (generation uint64, isCurrent bool) {
	if w == nil {
		return 0, true
	}
	isCurrent = w.queue != nil && w.queue.tryDrain()
	return w.generation.Load(), isCurrent
}

// notifyListener accepts nil.
func (w *Watch) notifyListener(file *unix.FileHandle) {
	if w.listener != nil && file != nil {
		w.listener(*file)
	}
}

// handleEvent handles a change by process pid anywhere on the file system. Either handle may be nil.
func (w *Watch) handleEvent(pid int32, directory, file *unix.FileHandle) {
	if w.notifyListener(file); directory == nil {
		return
	}
	path, err := w.findPath(*directory)
	if err == nil && !filepath.IsLocal(path) {
		return
	}
	if errors.Is(err, unix.ESTALE) { // The directory was removed, and the event of its parent reports that.
		w.generation.Add(1)
		w.notifyListener(directory)
		return
	}
	if w.countChange(); err != nil {
		return
	}
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
	change := Report{Time: time.Now(), Directory: path, PID: pid, Command: strings.TrimSuffix(string(command), "\n")}
	w.report(change)
	previousTime := w.changeTime
	w.changeTime = change.Time
	if change.Time.Sub(previousTime) > logInterval {
		w.logger.Warn("another process changed the export directory", "directory", path, "pid", pid, "command", change.Command,
			"remedy", "make changes through a mount, and see `nelfs status`")
	}
}

// findPath returns the path of directory relative to the export directory.
func (w *Watch) findPath(directory unix.FileHandle) (string, error) {
	fd, err := tree.OpenSettledInode(w.rootFD, directory, unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	var paths [2]string
	for index, descriptor := range [...]int{w.rootFD, fd} {
		paths[index], err = os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor))
		if err != nil {
			return "", err
		}
	}
	return filepath.Rel(paths[0], paths[1])
}
