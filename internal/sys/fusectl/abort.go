// Package fusectl aborts FUSE connections.
package fusectl

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
)

// AbortBelow aborts the connections of the mounts of fileSystemType at and below the canonical mountpoint.
func AbortBelow(mountpoint, fileSystemType string) error {
	files, err := OpenAbortFilesBelow(mountpoint, fileSystemType)
	return errors.Join(err, Abort(files))
}

// Abort aborts the connections of abortFiles, and closes the files.
func Abort(abortFiles []*os.File) (err error) {
	for _, file := range abortFiles {
		_, writeErr := file.WriteString("1")
		err = errors.Join(err, writeErr, file.Close())
	}
	return err
}

// OpenAbortFilesBelow is OpenAbortFiles for the mounts of fileSystemType at and below the canonical mountpoint.
func OpenAbortFilesBelow(mountpoint, fileSystemType string) ([]*os.File, error) {
	table, err := mounttable.Read()
	top, exists := table.FindTop(mountpoint)
	if !exists {
		return nil, err
	}
	var devices []uint64
	for _, mount := range append(table.ListDescendants(top), top) {
		if mount.Type == fileSystemType {
			devices = append(devices, mount.Device)
		}
	}
	return OpenAbortFiles(devices)
}

// OpenAbortFiles opens the connections' abort files in a private instance of
// fusectl, which need not be mounted anywhere.
func OpenAbortFiles(devices []uint64) (files []*os.File, _ error) {
	context, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen(fusectl)", err)
	}
	defer unix.Close(context)
	if err := unix.FsconfigCreate(context); err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	root, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	defer unix.Close(root)
	for _, device := range devices {
		file, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d/%d/abort", root, unix.Minor(device)), os.O_WRONLY, 0)
		if errors.Is(err, os.ErrNotExist) { // it has just been unmounted
			continue
		} else if err != nil {
			return files, err
		}
		files = append(files, file)
	}
	return files, nil
}
