// Package caller inspects a thread that is blocked in a FUSE request, for what
// the request omits: its groups, its system call and that call's arguments.
// Between BeginRequest and EndRequest it uses the request's annotation, and /proc only without one.
//
// Reading the system call from /proc, or any memory, takes
// the process's exec_update_lock, which
// execve holds while it closes descriptors: never do so for a FLUSH or a writeback.
// Reading memory takes mmap_lock and may fault: never do so for a page cache request.
package caller

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// Thread is a thread of this PID namespace. It is not safe for concurrent use.
type Thread struct {
	id                    int
	status, syscall, stat procFile
	addressSpace          procFile // see openAddressSpace
	namespaces            [len(namespaceNames)]procFile
	buffer                []byte
	cache                 procCache
	request               currentRequest
}

// procFile is a file under /proc/TID. It stays open, since that saves a third
// of the cost of reading the groups; each read generates the content anew.
type procFile struct {
	name       string
	descriptor int
	isOpen     bool
	isSurplus  bool // it is closed after each read
}

// NewThread returns the thread whose ID is id. Close releases its descriptors.
func NewThread(id uint32) *Thread {
	return &Thread{
		id: int(id), status: procFile{name: "status"}, syscall: procFile{name: "syscall"},
		stat: procFile{name: fmt.Sprintf("task/%d/stat", id)}, // /proc/TID/stat sums all threads
	}
}

// Close closes the thread's files. A later call opens them again.
func (t *Thread) Close() {
	t.status.close()
	t.syscall.close()
	t.stat.close()
	t.cache.foreignView.close()
	t.addressSpace.close()
	for index := range t.namespaces {
		t.namespaces[index].close()
	}
}

func (f *procFile) close() {
	if f.isOpen {
		unix.Close(f.descriptor)
		f.isOpen = false
		openFileCount.Add(-1)
	}
}

// closeIfSurplus follows each read.
func (f *procFile) closeIfSurplus() {
	if f.isSurplus {
		f.close()
	}
}

func (t *Thread) getPath(file *procFile) string { return fmt.Sprintf("/proc/%d/%s", t.id, file.name) }

// open opens file, unless it is open.
func (t *Thread) open(file *procFile, flags int) (err error) {
	if !file.isOpen {
		file.descriptor, err = retryDuringShortage(func() (int, error) { return unix.Open(t.getPath(file), flags|unix.O_CLOEXEC, 0) })
		file.isOpen, file.isSurplus = err == nil, !mayKeepFile()
		if file.isOpen {
			openFileCount.Add(1)
		}
	}
	return err
}

// getBuffer returns scratch space for at least a path.
func (t *Thread) getBuffer() []byte {
	if t.buffer == nil {
		t.buffer = make([]byte, unix.PathMax)
	}
	return t.buffer
}

// readFile returns the whole content of file, valid until the next read.
func (t *Thread) readFile(file *procFile) ([]byte, error) {
	defer file.closeIfSurplus()
	for {
		wasOpen := file.isOpen
		if err := t.open(file, unix.O_RDONLY); err != nil {
			return nil, err
		}
		size, err := unix.Pread(file.descriptor, t.getBuffer(), 0)
		switch {
		case errors.Is(err, unix.ESRCH) && wasOpen: // the ID now belongs to another thread
			file.close()
		case err != nil:
			return nil, err
		case size == len(t.buffer):
			t.buffer = make([]byte, 4*size)
		default:
			return t.buffer[:size], nil
		}
	}
}
