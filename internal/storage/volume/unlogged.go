package volume

import (
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// minUnloggedSize is the size from which a deferred write's payload stays out of
// the log. Below it, the second copy costs less than the journal commit that
// syncing the file takes.
const minUnloggedSize = 256 << 10

const (
	// minRunSize is the size of an record.ExtensionRun from which none of its payloads is logged, on a mirrored volume too.
	minRunSize      = 4 << 20
	minRunWriteSize = 32 << 10
	// earlyFlushSize unlogged bytes start a flush before its delay has passed, which keeps the disk busy.
	earlyFlushSize = 4 << 20
)

// chooseLogging decides whether the log has the payload of in, and sets its run.
func (v *Volume) chooseLogging(in *record.Intent, isMirrored bool) error {
	in.OmitPayload(false)
	in.Run = record.ExtensionRun{}
	if !in.IsExtension() || len(in.Data) < minRunWriteSize {
		return nil
	}
	prior, _ := v.marks.find(in.File)
	isLarge := len(in.Data) >= minUnloggedSize
	if !isLarge && prior.Position < v.log.GetDurablePosition() { // this writer would pay a sync of the file for each write
		prior.Run = record.ExtensionRun{}
	}
	in.OmitPayload(prior.Run.Size >= minRunSize || isLarge && !isMirrored)
	in.Run = record.ExtensionRun{Size: prior.Run.Size + in.Length, LoggedPosition: prior.Run.LoggedPosition}
	if !isMirrored || !in.IsUnlogged() || in.Run.LoggedPosition != 0 {
		return nil
	}
	in.Run.LoggedPosition = prior.Position
	return v.flushLog(prior.Position)
}

// extendRun precedes the append of end, which is the outcome of in.
func (v *Volume) extendRun(in *record.Intent, end *record.Record) {
	if in.Run.Size == 0 || !in.IsCompletedBy(end.Outcome) {
		return
	}
	end.Mark.Run = in.Run
	if !in.IsUnlogged() {
		return
	}
	if v.unlogged.size.Add(in.Length) > earlyFlushSize {
		lifecycle.SendSignal(v.backlog.hasPayloads)
	}
	if mirror := v.mirror.Load(); mirror != nil {
		(*mirror).ShipPayload(Payload{in.File, in.Offset, in.Data, in.Run.LoggedPosition})
	}
}

// unloggedFiles are the files with payloads that the log lacks. Each is synced
// before the log writes the outcome of such a write, so that a durable outcome
// still means durable data. Without the outcome, recovery cuts the write off.
type unloggedFiles struct {
	size atomic.Uint64 // of a primary's payloads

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
	v.unlogged.size.Store(0)
	mirror := v.mirror.Load()
	if mirror == nil {
		return v.syncPayloads(&v.unlogged)
	}
	waitForStandby := (*mirror).SyncPayloads()
	if err := v.syncPayloads(&v.unlogged); err != nil {
		return err
	}
	return waitForStandby()
}

func (v *Volume) syncPayloads(written *unloggedFiles) error {
	files := written.takeAll()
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
	return v.lifecycle.RunFailpoint("payloads-synced")
}
