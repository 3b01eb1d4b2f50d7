package volume

import (
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
)

// minUnloggedSize is the size from which a deferred write's payload stays out of
// the log. Below it, the second copy costs less than the journal commit that
// syncing the file takes.
const minUnloggedSize = 256 << 10

// unloggedFiles are the files with payloads that the log lacks. Each is synced
// before the log writes the outcome of such a write, so that a durable outcome
// still means durable data. Without the outcome, recovery cuts the write off.
type unloggedFiles struct {
	mu   sync.Mutex
	byID map[protocol.FileID]*tree.File // own descriptors: a flush may run as a user
}

// add precedes the append of the outcome.
func (u *unloggedFiles) add(file *tree.File) (err error) {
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

func (u *unloggedFiles) takeAll() map[protocol.FileID]*tree.File {
	u.mu.Lock()
	defer u.mu.Unlock()
	files := u.byID
	u.byID = nil
	return files
}

// syncUnloggedFiles runs before each write of the log.
func (v *Volume) syncUnloggedFiles() error {
	files := v.unlogged.takeAll()
	if len(files) == 0 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxParallelFileCount)
	for _, file := range files {
		group.Go(func() error {
			defer file.Close()
			return unix.Fsync(file.FD)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("sync a written file: %w", err)
	}
	return v.step("payloads-synced")
}
