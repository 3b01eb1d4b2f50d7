package coherence

import (
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A client's kernel uses an open file's size and a directory's location without
// asking its mount. So a mutation that changes either has the other clients that
// use it refresh it, before its reply.

// ChangeSet is what a mutation makes stale in other clients' kernels.
type ChangeSet struct {
	manager     *Manager
	call        *fscall.Call
	resize      *resize           // nil if no size changes
	directories []protocol.FileID // moved or removed
	records     []*useEntry
}

// MakeChangeSet returns the empty ChangeSet of a mutation.
func (m *Manager) MakeChangeSet(call *fscall.Call) ChangeSet {
	return ChangeSet{manager: m, call: call}
}

// AddIntent adds what the prepared intent in will make stale, and logs those files. files are open and current, and
// the mutation holds locks.
func (s *ChangeSet) AddIntent(in *record.Intent, files []*tree.File, locks []keylock.Request) {
	switch in.Op {
	case protocol.OpRename, protocol.OpRemoveDirectory:
		for _, file := range files {
			if file.Attributes.IsDirectory() && slices.Contains(locks, lockorder.MakeInodeLock(file.ID, keylock.Exclusive)) {
				s.directories = append(s.directories, file.ID)
				s.logRefresh(file.ID, record.UseStaleLocation, files)
			}
		}
	case protocol.OpWrite, protocol.OpAllocate:
		if in.Offset+in.Length > in.PriorSize {
			s.resize = s.manager.resizes.beginResize(in)
		} else if s.call.Request.Flags&protocol.FlagPageCache == 0 { // a refresh can wait for a writeback
			s.resize = s.manager.resizes.joinResize(in, s.call.Session.ID)
		}
	case protocol.OpSetAttributes:
		if in.Change.Mask == protocol.ChangeSize && in.Change.Size != in.PriorSize {
			s.resize = s.manager.resizes.beginResize(in)
		}
	default:
	}
	if s.resize != nil {
		s.logRefresh(in.File, record.UseStaleSize, files)
	}
}

// StartRefreshes recalls what a finished mutation has made stale, and does not wait.
func (s *ChangeSet) StartRefreshes() (batch recall.Batch) {
	m, call := s.manager, s.call
	if call.Reply.Errno != 0 || call.Reply.Status != protocol.StatusExecuted {
		return nil
	}
	if s.resize != nil {
		batch = m.startSizeRefreshes(call, s.resize)
	}
	for _, directory := range s.directories {
		batch = append(batch, m.Recalls.Start(recall.Attributes, directory, findRefreshTargets(call, directory, record.UseStaleLocation)...)...)
	}
	return batch
}

// FinishRecalls waits for the recalls that must precede the reply to a mutation, or to its retransmission. It runs
// without locks, which the other clients' calls need.
func (s *ChangeSet) FinishRecalls(isDuplicate bool) {
	m, call, reply := s.manager, s.call, &s.call.Reply
	if reply.Errno != 0 || reply.Status != protocol.StatusExecuted {
		return
	}
	if reply.Granted&protocol.HoldWrite != 0 {
		_ = m.startWriting(call) // an error has stopped the volume, which suppresses the reply
	}
	call.EnterPhase(fscall.PhaseExecuted)
	defer call.PublishRecalls()
	err := m.invalidatePages(call)
	// A client that does not answer gets the recall when it resumes or reconnects.
	call.WaitForRecalls(call.Recalls.GetSlotBatch(call.Request.Slot))
	call.WaitForRecalls(s.EndResize())
	m.repeatInheritedRefreshes(call, isDuplicate)
	call.EnterPhase(fscall.PhaseExecuted)
	if err != nil { // the change is applied, but some client may not see it
		reply.Errno, reply.Handle = unix.ETIMEDOUT, nil
	}
}
