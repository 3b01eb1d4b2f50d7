package history

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// This file has the phases of the calls that only the shared-file workload makes.

// hasOtherWorker reports whether matches holds for a worker other than the caller.
func (t *transition) hasOtherWorker(matches func(workerState) bool) bool {
	for index := range t.workers {
		if &t.workers[index] != t.worker && matches(t.workers[index]) {
			return true
		}
	}
	return false
}

func (t *transition) seekEnd() { t.expectResult(t.Position == t.getSubject().getAttributes().Size) }

func (t *transition) tell() { t.expectResult(t.Position == int64(t.worker.appendEnd)*blockSize) }

func (t *transition) lock() {
	isLocked := t.hasOtherWorker(func(other workerState) bool { return other.hasLock && other.descriptor == t.worker.descriptor })
	if !t.failIf(isLocked, unix.EAGAIN) {
		t.worker.hasLock = true
	}
}

func (t *transition) unlock() { t.worker.hasLock, t.worker.appendEnd = false, 0 }

func (t *transition) readLetters() { t.expectResult(t.Data == t.getSubject().data) }

// listCachedContents returns the file's data, and its parts before each extension that has not
// returned. A kernel ends a transfer or a page fault at its cached size without an upcall, and
// the kernels of several machines cannot get a new size at one instant.
func (t *transition) listCachedContents() []string {
	data := t.getSubject().data
	contents := []string{data}
	for _, other := range t.workers {
		if other.isExtending && other.descriptor == t.worker.descriptor && other.priorBlockCount <= min(t.Offset, len(data)) {
			contents = append(contents, data[:other.priorBlockCount])
		}
	}
	return contents
}

// publishSize ends a write. No kernel may then use a size below its end, even if an earlier extension is pending.
func (t *transition) publishSize() {
	for index := range t.workers {
		if other := &t.workers[index]; t.Errno == 0 && other.isExtending && other.descriptor == t.worker.descriptor {
			other.priorBlockCount = max(other.priorBlockCount, t.worker.writeEnd)
		}
	}
}

// copyLetter describes a transfer of one byte, since a longer one through the page cache is not atomic.
func (t *transition) copyLetter() {
	t.expectResult(slices.ContainsFunc(t.listCachedContents(), func(data string) bool {
		return t.Data == data[min(t.Offset, len(data)):min(t.Offset+1, len(data))]
	}))
}

// getLoadResult gives zero between the end of the file and the end of its last page, and nothing beyond.
func getLoadResult(data string, offset int) string {
	pageSize := os.Getpagesize()
	switch {
	case offset < len(data):
		return data[offset : offset+1]
	case offset*blockSize/pageSize*pageSize < len(data)*blockSize:
		return string(holeBlock)
	default:
		return ""
	}
}

func (t *transition) load() {
	var results []string
	for _, data := range t.listCachedContents() {
		results = append(results, getLoadResult(data, t.Offset))
	}
	t.failIf(results[0] == "" || t.Errno == unix.EFAULT && slices.Contains(results, ""), unix.EFAULT)
	t.expectResult(slices.Contains(results, t.Data))
}

// programAccess is one of the two uses of a file that exclude each other, or zero.
type programAccess uint8

const executeAccess, writeAccess programAccess = 1, 2

func (t *transition) getProgramAccess() programAccess {
	switch {
	case t.Call == Execute:
		return executeAccess
	case t.Call == Open && t.Flags&unix.O_RDWR != 0:
		return writeAccess
	}
	return 0
}

// failIfBusy requires ETXTBSY if conflicts holds for another worker. It also permits
// ETXTBSY during another worker's conflicting call, because the kernel takes or
// denies write access before it knows whether that call succeeds.
func (t *transition) failIfBusy(conflicts func(workerState) bool) bool {
	isContended := t.hasOtherWorker(func(other workerState) bool {
		return other.resolved == t.worker.resolved && other.access|t.worker.access == executeAccess|writeAccess
	})
	return t.failIf(t.hasOtherWorker(conflicts) || t.getSubject().isProgram && isContended && t.Errno == unix.ETXTBSY, unix.ETXTBSY)
}

func (t *transition) install() {
	t.create(unix.S_IFREG | t.Mode)
	if !t.hasError {
		t.getFile(t.id).isProgram = true
	}
}

func (t *transition) execute() {
	id := t.worker.resolved
	if !t.failIfBusy(func(other workerState) bool { return other.isWritable && other.descriptor == id }) && t.Errno == 0 {
		t.worker.program = id
	}
}

func (t *transition) exit() { t.worker.program = 0 }

// RemoveRefusals prepares the records of a run with silent clients for Check. What
// such a client may still be using is protected by an error, so EAGAIN, ETXTBSY and
// a failed page fault are legal at any time.
func RemoveRefusals(records []*Record) []*Record {
	for _, record := range records {
		if record.Call == Exit && record.Errno == unix.EFAULT {
			record.Errno = 0
		}
	}
	return slices.DeleteFunc(records, func(r *Record) bool {
		return r.Call == Lock && r.Errno == unix.EAGAIN || r.Path == programPath && r.Errno == unix.ETXTBSY ||
			(r.Call == Load || r.Call == Store) && r.Errno == unix.EFAULT
	})
}
