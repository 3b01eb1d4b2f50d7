package volume

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// TryRead executes a call without blocking, or returns false and has no effect. See readpath.Reader.TryRead.
func (v *Volume) TryRead(workspace *readpath.Workspace, call *fscall.Call, user *fscall.User) bool {
	return v.reader.TryRead(workspace, call, user)
}

// Read executes a call that is neither a mutation nor a lock wait, and fills call.Reply.
func (v *Volume) Read(call *fscall.Call) {
	call.BeginWork(v.progress)
	defer call.EndWork()
	defer call.EnterPhase(fscall.PhaseReading)
	v.view.Gate.WaitForOverdue()
	var err error
	switch call.Request.Op {
	case protocol.OpRead:
		call.DelaysFlushes = call.Request.Mode == 0 // the parts of a large read share one lock, and only the first flushes
		err = v.reader.ReadFile(call)
	case protocol.OpReadDirectory:
		err = v.reader.ListDirectory(call)
	case protocol.OpSeek:
		err = v.reader.SeekFile(call)
	case protocol.OpSync:
		call.DelaysFlushes = true
		err = v.view.SyncFile(call, v.resolver.GetBaseID(&call.Request.Target))
	case protocol.OpStage:
		err = v.receivePart(call)
	case protocol.OpLocate:
		err = v.reader.LocateDirectory(call)
	case protocol.OpAwaitRecalls:
		err = call.AwaitRecalls(v.recalls)
	case protocol.OpTestLock:
		err = v.coherence.TestLock(call)
	case protocol.OpGetUsage:
		v.store.Reaper.WaitForRecentOrphans(call.BeforeClientWait)
		fallthrough
	default:
		call.DelaysFlushes = true
		err = v.reader.InspectPath(call)
	}
	call.PrepareLogWait()
	call.SetError(cmp.Or(v.view.FlushSeenWrites(call), err))
}

// receivePart executes an OpStage. A part that goes to a stage needs space of its own.
func (v *Volume) receivePart(call *fscall.Call) error {
	if size := uint64(len(call.Request.Data)); call.Request.Mode != protocol.WriteInPlace && call.RequireHandle(unix.W_OK) == nil {
		defer v.coherence.EndAllocation(call)
		if errors.Is(v.coherence.AdmitAllocation(call, size, func() uint64 { return size }), fscall.ErrPostponed) {
			if err := call.RunPostponedWait(); err != nil {
				return err
			}
		}
	}
	return v.largeWrites.ReceivePart(call)
}

// WaitForLock executes an OpWaitLock, until ctx ends at the latest, and fills call.Reply.
func (v *Volume) WaitForLock(ctx context.Context, call *fscall.Call) {
	v.coherence.WaitForLock(ctx, call)
}
