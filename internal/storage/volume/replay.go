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
	case v.state.Marks.IsAwaited(writer.ID):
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
	m, replayed := v.state.Marks.Find(v.resolver.GetBaseID(&request.Target))
	switch {
	case v.lifecycle.Err() != nil || !call.IsCurrent() || writer.ForfeitedEpoch.Load() == v.witnesses.GetWitness().Epoch:
		call.SetError(unix.EIO)
	case request.Flags&protocol.FlagComplete != 0 && len(call.FailedReplays) > 0:
		v.abortReplayLocked(writer) // it flushes the other files' writes, and reports the failure even if this reply is lost
		call.SetError(protocol.ErrPartialReplay)
	case request.Flags&protocol.FlagComplete != 0:
		if v.records.Flush(math.MaxUint64) == nil {
			v.state.Marks.EndReplay(writer.ID)
		}
	case replayed == nil || m.Session != writer.ID || m.IncludesChange(request):
	case slices.Contains(call.FailedReplays, m.File): // it would leave a hole
		call.SetError(unix.EIO)
	case v.committer.ReplayChange(call, &m):
		v.state.Marks.RecordReplayProgress(writer.ID)
	default:
		// The file keeps its mark, so after a crash here the replay starts again.
		if err := v.lifecycle.RunFailpoint("replay-failed"); err != nil {
			_ = v.lifecycle.Fail(err)
		}
		call.FailedReplays = append(call.FailedReplays, m.File)
		call.SetError(unix.EIO)
	}
}

// abortBlockingReplays aborts each replay that blocks a call and has made no progress for
// deferral.MaxReplayGap. Its files show a prefix of their changes, and their handles get EIO.
func (v *Volume) abortBlockingReplays() {
	for _, id := range v.state.Marks.ListAwaited() {
		if writer := v.state.Sessions.Get(id); writer != nil && v.state.Marks.IsBlocking(id) {
			var abort fscall.Call // stands for the calls that wait for it
			abort.BeginWork(v.progress)
			lock := v.lockMount(writer.Host, writer.MountName)
			if !v.state.Marks.IsReplaying(id) { // the lock has waited for any change that was running
				v.abortReplayLocked(writer)
			}
			v.keys.Unlock(lock)
			abort.EndWork()
		}
	}
	v.state.Marks.RecountReplays()
}

// abortReplayLocked ends a replay as failed. The caller has locked the mount.
func (v *Volume) abortReplayLocked(writer *session.Session) {
	if v.state.Marks.IsAwaited(writer.ID) && v.records.Commit(&record.Record{ID: record.RequestID{Session: writer.ID}, ForfeitedEpoch: v.witnesses.GetWitness().Epoch}) == nil {
		v.options.Logger.Warn("a writer did not complete its replay; writes that it had not synced may be lost", "host", writer.Host, "mount", writer.MountName,
			"remedy", "write those files again; that host's log names them")
		v.state.Marks.EndReplay(writer.ID)
	}
}

// EndDeferral makes every write that has been or will be acknowledged durable, on the standby too. It prepares a planned handover.
func (v *Volume) EndDeferral() error { return v.records.EndDeferral() }
