package volume

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// getReplayState tells a connecting client what became of the writes that it
// retains. The caller has locked the mount.
func (v *Volume) getReplayState(writer *session.Session, seen protocol.Witness) protocol.ReplayState {
	switch {
	case v.marks.IsAwaited(writer.ID):
		return protocol.ReplayRequired
	case writer.ForfeitedEpoch.Load() > seen.Epoch:
		return protocol.ReplayForfeited
	}
	return protocol.ReplayUnnecessary
}

// Replay executes an OpReplay, and fills call.Reply. The calls of one
// connection must not overlap. Repeating any of them changes nothing.
func (v *Volume) Replay(call *fscall.Call) {
	call.BeginWork(v.progress)
	defer call.EndWork()
	writer, request := call.Session, call.Request
	defer v.keys.Unlock(v.lockMount(writer.Host, writer.MountName))
	m, replayed := v.marks.Find(v.resolver.GetBaseID(&request.Target))
	switch {
	case v.lifecycle.Err() != nil || !call.IsCurrent() || writer.ForfeitedEpoch.Load() == v.GetWitness().Epoch:
		call.SetError(unix.EIO)
	case request.Flags&protocol.FlagComplete != 0 && len(call.FailedReplays) > 0:
		v.forfeitReplayLocked(writer) // it flushes the other files' writes, and reports the failure even if this reply is lost
		call.SetError(protocol.ErrPartialReplay)
	case request.Flags&protocol.FlagComplete != 0:
		if v.records.Flush(math.MaxUint64) == nil {
			v.marks.EndReplay(writer.ID)
		}
	case replayed == nil || m.Session != writer.ID || m.IncludesChange(request):
	case slices.Contains(call.FailedReplays, m.File): // it would leave a hole
		call.SetError(unix.EIO)
	case v.replayChange(call, &m):
		v.marks.RecordReplayProgress(writer.ID)
	default:
		// The file keeps its mark, so after a crash here the replay starts again.
		if err := v.lifecycle.RunFailpoint("replay-failed"); err != nil {
			_ = v.lifecycle.Fail(err)
		}
		call.FailedReplays = append(call.FailedReplays, m.File)
		call.SetError(unix.EIO)
	}
}

// replayChange executes one lost change to the file of m, and reports whether it had its full effect.
func (v *Volume) replayChange(call *fscall.Call, m *record.Mark) bool {
	request := call.Request
	if request.Replayed == nil || request.Replayed.Op != protocol.OpWrite || request.Replayed.Number != m.ChangeNumber+1 ||
		request.Handle == nil || request.Target.Path != "" {
		return false
	}
	call.ResolveUser = func(*protocol.Request) (user fscall.User, _ error) { // the write was permitted when it was acknowledged
		user.Granted = request.Handle.Opener
		return user, nil
	}
	request.Slot, request.Sequence, request.Deadline, request.Flags = 0, 0, math.MaxInt64, protocol.FlagDeferrable
	p := &plan{volume: v, call: call}
	defer p.unlock()
	result, err := v.mutateTree(p, request.Replayed.Op)
	return err == nil && !result.IsLate && p.intent.IsCompletedBy(&result)
}

// forfeitReplays gives up on the absent writers that delay other calls. Their
// files show a prefix of their changes, and their handles get EIO.
func (v *Volume) forfeitReplays() {
	for _, id := range v.marks.ListAwaited() {
		if writer := v.sessions.Get(id); writer != nil && v.marks.IsBlocking(id) {
			var forfeit fscall.Call // stands for the calls that wait for it
			forfeit.BeginWork(v.progress)
			lock := v.lockMount(writer.Host, writer.MountName)
			if !v.marks.IsReplaying(id) { // the lock has waited for any change that was running
				v.forfeitReplayLocked(writer)
			}
			v.keys.Unlock(lock)
			forfeit.EndWork()
		}
	}
	v.marks.RecountReplays()
}

// forfeitReplayLocked ends a replay as failed. The caller has locked the mount.
func (v *Volume) forfeitReplayLocked(writer *session.Session) {
	if v.marks.IsAwaited(writer.ID) && v.records.Commit(&record.Record{ID: record.RequestID{Session: writer.ID}, ForfeitedEpoch: v.GetWitness().Epoch}) == nil {
		v.options.Logger.Warn("a writer did not complete its replay; writes that it had not synced may be lost", "host", writer.Host, "mount", writer.MountName,
			"remedy", "write those files again; that host's log names them")
		v.marks.EndReplay(writer.ID)
	}
}

// EndDeferral makes every write that has been or will be acknowledged durable, on the standby too. It prepares a planned handover.
func (v *Volume) EndDeferral() error { return v.records.EndDeferral() }
