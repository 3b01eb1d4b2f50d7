package volume

import (
	"math"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/keylock"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
)

// replayTicks is how long marked files wait after a start for their writers.
const replayTicks = 8

// lockInode locks a file for a call that reads it. Without an error, the caller
// must unlock the result.
func (v *Volume) lockInode(call *Call, file protocol.FileID, mode keylock.Mode) (keylock.Request, error) {
	lock := makeInodeLock(file, mode)
	if err := v.waitForReplay(call, file); err != nil {
		return lock, err
	}
	v.keys.Lock(lock)
	err := v.flushWrites(file, 0) // its own too: their replies may not have left yet
	if err != nil {
		v.keys.Unlock(lock)
	}
	return lock, err
}

// waitForReplay blocks while file lacks writes that were acknowledged before
// this start. It precedes the inode lock, which the replay needs.
func (v *Volume) waitForReplay(call *Call, file protocol.FileID) error {
	if !v.hasReplays.Load() || call.Request.Op == protocol.OpReplay {
		return nil
	}
	if _, replayed := v.marks.find(file); replayed != nil {
		call.BeforeClientWait()
		select {
		case <-replayed:
		case <-v.stopped:
		}
	}
	return v.Err()
}

// flushWrites makes the deferred writes to file durable, unless they are of exceptSession.
func (v *Volume) flushWrites(file protocol.FileID, exceptSession uint64) error {
	if m, _ := v.marks.find(file); m.session != 0 && m.session != exceptSession {
		return v.flushLog(m.position)
	}
	return nil
}

// syncFile executes an OpSync. Every other mutation was durable before its reply.
func (v *Volume) syncFile(call *Call) error {
	file := v.GetBaseID(&call.Request.Target)
	if err := v.waitForReplay(call, file); err != nil {
		return err
	}
	return v.flushWrites(file, 0)
}

// getReplayState tells a connecting client what became of the writes that it
// retains. The caller has locked the mount.
func (v *Volume) getReplayState(writer *session.Session, seen protocol.Witness) protocol.ReplayState {
	switch {
	case v.marks.isAwaited(writer.ID):
		return protocol.ReplayRequired
	case writer.ForfeitedEpoch.Load() > seen.Epoch:
		return protocol.ReplayForfeited
	}
	return protocol.ReplayUnnecessary
}

// Replay executes an OpReplay, and fills call.Reply. The calls of one
// connection must not overlap. Repeating any of them changes nothing.
func (v *Volume) Replay(call *Call) {
	writer, request := call.Session, call.Request
	defer v.keys.Unlock(v.lockMount(writer.Host, writer.MountName))
	m, replayed := v.marks.find(v.GetBaseID(&request.Target))
	switch {
	case !writer.IsCurrent(call.attempt) || writer.ForfeitedEpoch.Load() == v.GetWitness().Epoch:
		call.setError(unix.EIO)
	case request.Flags&protocol.FlagComplete != 0:
		if v.flushLog(math.MaxUint64) == nil {
			v.marks.endReplay(writer.ID)
		}
	case replayed == nil || m.session != writer.ID || request.Offset < m.size: // the file has it
	case !v.replayWrite(call):
		// The file keeps its mark, so after a crash here the replay starts again.
		// The forfeit reports the failure, even if this reply is lost.
		if err := v.step("replay-failed"); err != nil {
			_ = v.fail(err)
		}
		v.forfeitReplayLocked(writer)
		call.setError(unix.EIO)
	}
}

// replayWrite executes one lost write, and reports whether all of it was written.
func (v *Volume) replayWrite(call *Call) bool {
	request := call.Request
	if request.Handle == nil || request.Change == nil {
		return false
	}
	// The write was permitted when it was acknowledged.
	call.ResolveUser = func(*protocol.Request) (user User, _ error) {
		user.Granted = request.Handle.Opener
		return user, nil
	}
	request.Slot, request.Sequence, request.Deadline, request.Flags = 0, 0, math.MaxInt64, protocol.FlagDeferrable
	p := &plan{volume: v, call: call}
	defer p.unlock()
	result, _ := v.mutateTree(p, protocol.OpWrite) // an error has stopped the volume
	return result.Errno == 0 && result.Count == uint64(len(request.Data))
}

// forfeitReplays gives up on the writers that have not come back. Their files
// end at a whole write, and their handles get EIO.
func (v *Volume) forfeitReplays() {
	for _, id := range v.marks.listAwaited() {
		if writer := v.sessions.Get(id); writer != nil {
			lock := v.lockMount(writer.Host, writer.MountName)
			v.forfeitReplayLocked(writer)
			v.keys.Unlock(lock)
		}
	}
	v.hasReplays.Store(false)
}

// forfeitReplayLocked ends a replay as failed. The caller has locked the mount.
func (v *Volume) forfeitReplayLocked(writer *session.Session) {
	if v.marks.isAwaited(writer.ID) && v.commitRecord(&record{id: requestID{session: writer.ID}, forfeitedEpoch: v.GetWitness().Epoch}) == nil {
		v.options.Logger.Warn("a writer did not complete its replay; writes that it had not synced may be lost", "host", writer.Host, "mount", writer.MountName,
			"remedy", "write those files again; that host's log names them")
		v.marks.endReplay(writer.ID)
	}
}

// expireMarks removes the marks that have been idle since the durable position
// before, so that a crash blocks only the files that were being written.
func (v *Volume) expireMarks(before uint64) {
	if v.marks.canExpire() {
		_ = v.logRecord(&record{marksExpireBefore: before}, nil) // an error has stopped the volume
	}
}
