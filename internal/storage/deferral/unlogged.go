package deferral

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// MinUnloggedSize is the size from which a deferred write's payload stays out of
// the log. Below it, the second copy costs less than the journal commit that
// syncing the file takes.
const MinUnloggedSize = 256 << 10

// UnloggedFiles are the files with payloads that the log lacks. Each is synced
// before the outcome of such a write is appended, so that a durable outcome
// still means durable data. Without the outcome, recovery cuts the write off.
type UnloggedFiles struct {
	pacer writebackPacer

	mu    sync.Mutex
	byID  map[protocol.FileID]*tree.File // own descriptors: a sync may run as a user
	dirty []filePiece                    // of those, in the order of the writes
}

// Add keeps a descriptor of file, which has a payload in written, until the next SyncAll.
func (u *UnloggedFiles) Add(file *tree.File, written tree.Extent) (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byID == nil {
		u.byID = map[protocol.FileID]*tree.File{}
	}
	own := u.byID[file.ID]
	if own == nil {
		if own, err = file.Duplicate(); err != nil {
			return err
		}
		u.byID[file.ID] = own
	}
	for index, earlier := range slices.Backward(u.dirty) {
		if earlier.file == own && earlier.End == written.Start {
			u.dirty[index].End = written.End
			return nil
		}
	}
	u.dirty = append(u.dirty, filePiece{own, written})
	return nil
}

func (u *UnloggedFiles) takeAll() (files map[protocol.FileID]*tree.File, dirty []filePiece) {
	u.mu.Lock()
	defer u.mu.Unlock()
	files, dirty = u.byID, u.dirty
	u.byID, u.dirty = nil, nil
	return files, dirty
}

// SyncAll fsyncs and closes the files. It runs the failpoints "payloads-written-back" and "payloads-synced" of state. Calls must not overlap.
func (u *UnloggedFiles) SyncAll(state *lifecycle.State) error {
	files, dirty := u.takeAll()
	if len(files) == 0 {
		return nil
	}
	defer closeFiles(files)
	if err := u.pacer.writeBack(dirty); err != nil {
		return fmt.Errorf("write back a written file: %w", err)
	}
	if err := state.RunFailpoint("payloads-written-back"); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(backing.MaxParallelFileCount)
	for _, file := range files {
		group.Go(func() error {
			return unix.Fsync(file.FD)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("sync a written file: %w", err)
	}
	return state.RunFailpoint("payloads-synced")
}

// CloseAll closes the files without a sync.
func (u *UnloggedFiles) CloseAll() {
	files, _ := u.takeAll()
	closeFiles(files)
}

func closeFiles(files map[protocol.FileID]*tree.File) {
	for _, file := range files {
		file.Close()
	}
}
