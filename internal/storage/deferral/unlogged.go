package deferral

import (
	"fmt"
	"sync"
	"sync/atomic"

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
// before the log writes the outcome of such a write, so that a durable outcome
// still means durable data. Without the outcome, recovery cuts the write off.
type UnloggedFiles struct {
	PayloadSize atomic.Uint64 // of a primary's payloads

	mu   sync.Mutex
	byID map[protocol.FileID]*tree.File // own descriptors: a flush may run as a user
}

// Add keeps a descriptor of file until the next SyncAll. It must precede the append of the write's outcome.
func (u *UnloggedFiles) Add(file *tree.File) (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byID == nil {
		u.byID = map[protocol.FileID]*tree.File{}
	}
	if u.byID[file.ID] == nil {
		if file, err = file.Duplicate(); err == nil {
			u.byID[file.ID] = file
		}
	}
	return err
}

func (u *UnloggedFiles) takeAll() map[protocol.FileID]*tree.File {
	u.mu.Lock()
	defer u.mu.Unlock()
	files := u.byID
	u.byID = nil
	return files
}

// SyncAll fsyncs and closes the files, and then runs the failpoint "payloads-synced" of state.
func (u *UnloggedFiles) SyncAll(state *lifecycle.State) error {
	files := u.takeAll()
	if len(files) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(backing.MaxParallelFileCount)
	for _, file := range files {
		group.Go(func() error {
			defer file.Close()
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
	for _, file := range u.takeAll() {
		file.Close()
	}
}
