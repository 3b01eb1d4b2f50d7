// Package caller inspects a thread that is blocked in a FUSE request, for what
// the request omits: its groups, its system call and that call's arguments.
//
// Reading the system call, CPU or memory takes the process's exec_update_lock, which
// execve holds while it closes descriptors: never do so for a FLUSH or a writeback.
// Reading memory takes mmap_lock and may fault: never do so for a page cache request.
package caller

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// Thread is a thread of this PID namespace. It is not safe for concurrent use.
type Thread struct {
	id                    int
	status, syscall, stat procFile
	namespaces            [len(namespaceNames)]procFile
	buffer                []byte
}

// procFile is a file under /proc/TID. It stays open, since that saves a third
// of the cost of reading the groups; each read generates the content anew.
type procFile struct {
	name       string
	descriptor int
	isOpen     bool
}

// NewThread returns the thread whose ID is id. Close releases its descriptors.
func NewThread(id uint32) *Thread {
	return &Thread{id: int(id), status: procFile{name: "status"}, syscall: procFile{name: "syscall"}, stat: procFile{name: fmt.Sprintf("task/%d/stat", id)}} // /proc/TID/stat sums all threads
}

// Close closes the thread's files. A later call opens them again.
func (t *Thread) Close() {
	t.status.close()
	t.syscall.close()
	t.stat.close()
	for index := range t.namespaces {
		t.namespaces[index].close()
	}
}

func (f *procFile) close() {
	if f.isOpen {
		unix.Close(f.descriptor)
		f.isOpen = false
	}
}

func (t *Thread) getPath(file *procFile) string { return fmt.Sprintf("/proc/%d/%s", t.id, file.name) }

// open opens file, unless it is open.
func (t *Thread) open(file *procFile, flags int) (err error) {
	if !file.isOpen {
		file.descriptor, err = unix.Open(t.getPath(file), flags|unix.O_CLOEXEC, 0)
		file.isOpen = err == nil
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

// ReadGroups returns the thread's current supplementary groups.
func (t *Thread) ReadGroups() ([]uint32, error) {
	status, err := t.readFile(&t.status)
	if err != nil {
		return nil, fmt.Errorf("read /proc/%d/status: %w", t.id, err)
	}
	// The kernel escapes newlines in the only earlier field that a user controls.
	_, rest, _ := bytes.Cut(status, []byte("\nGroups:"))
	line, _, isComplete := bytes.Cut(rest, []byte("\n"))
	if !isComplete {
		return nil, fmt.Errorf("/proc/%d/status has no Groups line", t.id)
	}
	var groups []uint32
	for field := range bytes.FieldsSeq(line) {
		group, err := strconv.ParseUint(string(field), 10, 32)
		if err != nil {
			return nil, fmt.Errorf("parse /proc/%d/status: %w", t.id, err)
		}
		groups = append(groups, uint32(group))
	}
	return groups, nil
}

// ReadCPU returns the CPU on which the thread last ran.
func (t *Thread) ReadCPU() (int, error) {
	const fieldIndex = 36 // of "processor", after the name; see proc_pid_stat(5)
	stat, err := t.readFile(&t.stat)
	if err != nil {
		return 0, err
	}
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= fieldIndex {
		return 0, fmt.Errorf("/proc/%d/stat has only %d fields after the name", t.id, len(fields))
	}
	return strconv.Atoi(string(fields[fieldIndex]))
}
