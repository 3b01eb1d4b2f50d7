package daemon

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// A mount that is killed together with its watchdog leaves its pages cached, and an aborted
// connection takes no notification. But fuse_file_mmap drops all pages of a file that has
// direct I/O, without a request. So the next mount maps each file that a program still has
// open, before its session lets other clients write. See journal/killed-mount.md.

const (
	deadPageTimeout = 10 * time.Second
	// processScanCount processes are scanned at once, since a descriptor of another file system can block.
	processScanCount = 8
)

// dropDeadPages drops the pages of every open file on devices, whose connections have ended.
// After deadPageTimeout it returns an error, and continues in the background.
func dropDeadPages(devices []uint64) error {
	if len(devices) == 0 {
		return nil
	}
	result := make(chan error, 1)
	go func() {
		var group errgroup.Group
		group.SetLimit(processScanCount)
		for _, pid := range listNumericEntries("/proc") {
			group.Go(func() error { return dropProcessPages(pid, devices) })
		}
		result <- group.Wait()
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(deadPageTimeout):
		return fmt.Errorf("the scan of /proc has not finished after %v", deadPageTimeout)
	}
}

func dropProcessPages(pid int, devices []uint64) (lastErr error) {
	directory := fmt.Sprintf("/proc/%d/fd/", pid)
	for _, descriptor := range listNumericEntries(directory) {
		path := directory + strconv.Itoa(descriptor)
		if !isRegularFileOn(unix.AT_FDCWD, path, devices) {
			continue
		}
		// ESRCH, EBADF: it has been closed. EACCES: it is write-only, and so uses no pages.
		err := mapOpenFile(pid, descriptor, devices)
		if err != nil && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.EBADF) && !errors.Is(err, unix.EACCES) {
			lastErr = fmt.Errorf("map %s: %w", path, err)
		}
	}
	return lastErr
}

// mapOpenFile maps and unmaps the file that the process pid has open as descriptor.
func mapOpenFile(pid, descriptor int, devices []uint64) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	duplicate, err := unix.PidfdGetfd(process, descriptor, 0)
	if err != nil {
		return err
	}
	defer unix.Close(duplicate)
	if !isRegularFileOn(duplicate, "", devices) { // the number has been reused
		return nil
	}
	memory, err := unix.Mmap(duplicate, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	return unix.Munmap(memory)
}

// isRegularFileOn makes no request to a FUSE file system.
func isRegularFileOn(base int, path string, devices []uint64) bool {
	var status unix.Statx_t
	err := unix.Statx(base, path, unix.AT_EMPTY_PATH|unix.AT_NO_AUTOMOUNT|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status)
	return err == nil && status.Mode&unix.S_IFMT == unix.S_IFREG && slices.Contains(devices, unix.Mkdev(status.Dev_major, status.Dev_minor))
}

// listNumericEntries returns nothing for the directory of a process that has exited.
func listNumericEntries(directory string) (numbers []int) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
