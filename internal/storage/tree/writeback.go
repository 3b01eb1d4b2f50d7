package tree

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/countfilter"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// After a failed writeback the kernel marks the pages clean. Once they are evicted, a read gives the
// disk's older bytes without an error. The failure is noted in the cached inode, so each file that was
// written since the last Sync keeps a descriptor, and each read of it asks that for a failure.

// writebackTable has those descriptors. Lock order: syncMu or checkMu, then mu.
type writebackTable struct {
	mu         spin.Mutex // never held across a system call
	files      map[protocol.FileID]*writtenFile
	filter     countfilter.Filter // of the inodes of files, until their descriptors are closed; it spares other reads mu
	syncNumber uint64             // of the latest Sync that has begun

	// The kernel reports a failure once to each descriptor, so these are held from asking until failure is set.
	syncMu  sync.Mutex
	failure atomic.Pointer[error]
}

type writtenFile struct {
	syncNumber uint64 // at its latest write
	checkMu    sync.Mutex
	file       *File // nil once it is closed
}

// writtenFileCount is for all trees, because the descriptor limit is the process's.
var writtenFileCount atomic.Int64

var getMaxWrittenFileCount = sync.OnceValue(func() int64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // zero makes each write sync its file
	return int64(min(limit.Cur, math.MaxInt32) / 4)
})

// WatchWriteback follows a write to the file id, which the caller has locked exclusively and
// still has open. It returns false if no descriptor is free; the caller must then sync the file.
func (t *Tree) WatchWriteback(id protocol.FileID) bool {
	w := &t.writeback
	w.mu.Lock()
	written := w.files[id]
	if written != nil {
		written.syncNumber = w.syncNumber
	}
	w.mu.Unlock()
	if written != nil || writtenFileCount.Load() >= getMaxWrittenFileCount() {
		return written != nil
	}
	file, err := t.OpenFile(id, unix.O_RDONLY) // it gets an earlier failure too, unless another has reported that
	if err != nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.files == nil {
		w.files = map[protocol.FileID]*writtenFile{}
	}
	w.files[id] = &writtenFile{syncNumber: w.syncNumber, file: file}
	w.filter.Add(id.Inode)
	writtenFileCount.Add(1)
	return true
}

// CheckWriteback follows a read of the file id. An error means that it may have given outdated data.
func (t *Tree) CheckWriteback(id protocol.FileID) error {
	w := &t.writeback
	if !w.filter.MayContain(id.Inode) {
		return w.getFailure()
	}
	w.mu.Lock()
	written := w.files[id]
	w.mu.Unlock()
	if written == nil {
		return w.getFailure()
	}
	written.checkMu.Lock()
	defer written.checkMu.Unlock()
	if written.file != nil { // the range has no pages, so this waits for nothing (file_fdatawait_range)
		if err := unix.SyncFileRange(written.file.FD, math.MaxInt32<<12, 1, unix.SYNC_FILE_RANGE_WAIT_BEFORE); err != nil {
			w.setFailure(fmt.Errorf("write back inode %d: %w", written.file.KernelID.Inode, err))
		}
	}
	return w.getFailure()
}

func (w *writebackTable) setFailure(err error) { w.failure.CompareAndSwap(nil, &err) }

func (w *writebackTable) getFailure() error {
	if failure := w.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// runSync calls syncAll, unless any writeback has failed, and then drops the files that it has covered.
func (w *writebackTable) runSync(syncAll func() error) error {
	w.syncMu.Lock()
	defer w.syncMu.Unlock()
	w.mu.Lock()
	w.syncNumber++
	number := w.syncNumber
	w.mu.Unlock()
	if w.getFailure() == nil {
		if err := syncAll(); err != nil {
			w.setFailure(err)
		}
	}
	if err := w.getFailure(); err != nil {
		return err
	}
	w.removeFilesBefore(number)
	return nil
}

// removeFilesBefore drops the files whose latest write preceded the Sync with that number.
func (w *writebackTable) removeFilesBefore(syncNumber uint64) {
	var removed []*writtenFile
	w.mu.Lock()
	maps.DeleteFunc(w.files, func(_ protocol.FileID, written *writtenFile) bool {
		if written.syncNumber < syncNumber {
			removed = append(removed, written)
		}
		return written.syncNumber < syncNumber
	})
	w.mu.Unlock()
	for _, written := range removed {
		w.closeFile(written)
	}
}

func (w *writebackTable) removeFile(id protocol.FileID) {
	w.mu.Lock()
	written := w.files[id]
	delete(w.files, id)
	w.mu.Unlock()
	if written != nil {
		w.closeFile(written)
	}
}

func (w *writebackTable) closeFile(written *writtenFile) {
	written.checkMu.Lock()
	defer written.checkMu.Unlock()
	w.filter.Remove(written.file.ID.Inode)
	written.file.Close()
	written.file = nil
	writtenFileCount.Add(-1)
}
