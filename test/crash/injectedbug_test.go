package crash

import (
	"flag"
	"strings"
	"testing"

	"nelmark.example/nelfs/test/injectedbug"
)

var injectBugs = flag.Bool("inject-bugs", false, "run the checkers against each injected bug")

type injectedBug struct{ name, file, original, replacement string }

var logBugs = []injectedBug{
	{"batch is not synced", "wal/file.go", "}\n\treturn f.ring.Sync()", "}\n\treturn nil"},
	{"checkpoint is not synced", "wal/file.go", "return file.Sync()", "return nil"},
	{"one checkpoint file", "wal/file.go", "h.Identity = f.identity", "h.Identity, h.Sequence = f.identity, 2*h.Sequence"},
	{"no end marker", "wal/file.go", "return f.writeBatch(allocateAligned(headerSize), position)", "return nil"},
	{"recovery does not sync what it read", "wal/recover.go", "errors.Join(f.ring.Sync(), f.checkpoints[newest.Sequence%2].Sync())", "error(nil)"},
	{"later batches are ignored", "wal/recover.go", "max(durable, h.Start)", "max(durable, 0*h.Start)"},
	{"identity is ignored", "wal/recover.go", "ok && h.Identity == r.identity", "ok"},
	{"payload checksum is ignored", "wal/format.go", "computeChecksum(h.Identity, payload) == h.PayloadChecksum", "true"},
	{"pins are ignored", "wal/log.go", "start := l.getOldestPinLocked(l.batchStart)", "start := l.batchStart"},
	{"snapshot is ahead of the log", "wal/log.go", "err := l.Flush(math.MaxUint64)", "err := l.Flush(0)"},
	{"ring is reused before the checkpoint", "wal/log.go", "\t\tl.mutex.Unlock()\n\t\terr := l.persistSnapshot", "\t\tl.head = start\n\t\tl.mutex.Unlock()\n\t\terr := l.persistSnapshot"},
}

var recoveryBugs = []injectedBug{
	{"intent is not flushed", "volume/mutate.go", "v.log.Flush(reservation.Append(data))", "v.log.Flush(0 * reservation.Append(data))"},
	{"tree is not synced", "volume/apply.go", "err := e.sync(); err != nil", "err := error(nil); err != nil"},
	{"recovery does not sync what it finds", "volume/apply.go", "e.count = in.length\n", "e.count = in.length\nif in.op == protocol.OpRename && in.orphan.Inode == 0 {\nreturn session.Result{}, nil\n}\n"},
	{"recovery repeats applied calls", "volume/apply.go", "if isRecovering && operation.isApplied != nil", "if false"},
	{"recovery forgets its outcomes", "volume/recovery.go", "v.applyRecord(&record{id: logged.record.id, outcome: &result})", "_ = result"},
	{"exchange is repeated", "volume/remove.go", "return id == e.file, err", "return id == e.file && e.mode != unix.RENAME_EXCHANGE, err"},
	{"size proves a write", "volume/write.go", "!bytes.Equal(buffer[:count], expected)", "len(bytes.Clone(buffer[:count])) < len(expected)"},
	{"append-only flag is lost", "volume/apply.go", "tree.AppendOnlyFlag, true)", "tree.AppendOnlyFlag, false)"},
	{"stage is not synced", "volume/stage.go", "unix.O_DSYNC|", ""},
	{"checkpoint omits replies", "session/session.go", "slot := &s.slots[index]\n\t\tif codec", "slot := new(s.slots[index])\n\t\tif codec"},
	{"checkpoint omits locks", "volume/recovery.go", "state.locks = v.fileLocks.ListLocks()", ""},
	{"unlink makes no orphan", "volume/remove.go", "p.intent.orphan = b.child.ID", ""},
	{"orphans are freed before the reassertion", "volume/recovery.go", "AddSession(recovered.ID, true)", "AddSession(recovered.ID, false)"},
	{"orphans are never freed", "orphan/reaper.go", "return r.directory.Unlink(file)", "return nil"},
}

var diskFaultBugs = []injectedBug{
	{"failed sync is ignored", "volume/apply.go", "err := e.sync(); err != nil", "err := e.sync(); err != nil && false"},
	{"page cache is trusted after a failed sync", "volume/write.go", "unix.FADV_DONTNEED", "unix.FADV_NORMAL"},
	{"partial append is kept", "volume/write.go", "e.offset >= e.priorSize && e.undoExtension() == nil", "false"},
	{"orphans have no reserve", "orphan/directory.go", "&& d.shrinkReserve()", "&& false"},
	{"recovery writes one checkpoint", "volume/recovery.go", "for range 2 {", "for range 1 {"},
	{"failed volume leaves its log running", "volume/volume.go", "v.log.Fail(v.stopCause)", ""},
	{"witness is ignored", "volume/connection.go", "v.checkWitness(host, hello.Witness)", "nil"},
}

func TestCheckersDetectInjectedBugs(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for arguments, bugs := range map[string][]injectedBug{"../../internal/wal": logBugs, ". -depth=1": recoveryBugs, "../diskfault": diskFaultBugs} {
		for _, bug := range bugs {
			t.Run(bug.name, func(t *testing.T) {
				failure := injectedbug.Bug{File: bug.file, Original: bug.original, Replacement: bug.replacement}.RequireFailure(t, strings.Fields(arguments)...)
				t.Logf("detected by %.200s", strings.Join(strings.Fields(failure), " "))
			})
		}
	}
}
