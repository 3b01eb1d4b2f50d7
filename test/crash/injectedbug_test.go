package crash

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"nelmark.example/nelfs/test/injectedbug"
)

var injectBugs = flag.Bool("inject-bugs", false, "run the checkers against each injected bug")

type injectedBug struct{ name, file, original, replacement string }

var logBugs = []injectedBug{
	{"batch is not synced", "storage/wal/file.go", "}\n\treturn f.ring.Sync()", "}\n\treturn nil"},
	{"checkpoint is not synced", "storage/wal/file.go", "return file.Sync()", "return nil"},
	{"one checkpoint file", "storage/wal/file.go", "h.Identity = f.identity", "h.Identity, h.Sequence = f.identity, 2*h.Sequence"},
	{"no end marker", "storage/wal/file.go", "return f.writeBatch(allocateAligned(headerSize), position)", "return nil"},
	{"recovery does not sync what it read", "storage/wal/recover.go", "errors.Join(f.ring.Sync(), f.checkpoints[newest.Sequence%2].Sync())", "error(nil)"},
	{"later batches are ignored", "storage/wal/recover.go", "max(durable, h.Start)", "max(durable, 0*h.Start)"},
	{"identity is ignored", "storage/wal/recover.go", "ok && h.Identity == r.identity", "ok"},
	{"payload checksum is ignored", "storage/wal/format.go", "computeChecksum(h.Identity, payload) == h.PayloadChecksum", "true"},
	{"pins are ignored", "storage/wal/log.go", "start := l.getOldestPinLocked(l.batchStart)", "start := l.batchStart"},
	{"snapshot is ahead of the log", "storage/wal/log.go", "err := l.Flush(math.MaxUint64)", "err := l.Flush(0)"},
	{"ring is reused before the checkpoint", "storage/wal/log.go", "\t\tl.mutex.Unlock()\n\t\terr := l.persistSnapshot", "\t\tl.head = start\n\t\tl.mutex.Unlock()\n\t\terr := l.persistSnapshot"},
}

// callBugs show in a single mutation.
var callBugs = []injectedBug{
	{"intent is not flushed", "storage/volume/mutate.go", "if !isDeferred && early == nil {", "if false {"},
	{"the device is not flushed", "storage/wal/file.go", "unix.Fdatasync(int(f.Fd()))", "error(nil)"},
	{"outcome of a mkdir is not flushed", "storage/volume/mutate.go", "|| in.Op == protocol.OpMakeNode ", ""},
	{"unlogged mkdir is kept", "storage/volume/redo.go", "v.undoEarlyCreations()", "error(nil)"},
	{"logged mkdir is removed", "storage/volume/earlycreation.go", "|| note.position < v.log.GetDurablePosition()", ""},
	{"unlogged mkdir leaves its mtime", "storage/volume/earlycreation.go", "setDirectoryTime(parent, note.parentModifyTime)", "nil"},
	{"recovery repeats applied calls", "storage/volume/applyredo.go", "if operation.isApplied != nil", "if false"},
	{"recovery forgets its outcomes", "storage/volume/redo.go", "r.volume.applyRecord(change.position, end)", ""},
	{"exchange is repeated", "storage/volume/remove.go", "return id == e.File, err", "return id == e.File && e.Mode != unix.RENAME_EXCHANGE, err"},
	{"checkpoint does not sync the tree", "storage/volume/syncer.go", "cmp.Or(v.tree.Sync(v.marker.file), ", "cmp.Or("},
	{"append-only flag is lost", "storage/volume/applyredo.go", "tree.AppendOnlyFlag, true)", "tree.AppendOnlyFlag, false)"},
	{"append-only flag is lost after a failure", "storage/volume/applyredo.go", "if err := e.restoreProtection(); err != nil {\n\t\treturn nil, err", "if err := error(nil); err != nil {\n\t\treturn nil, err"},
	{"in-place write is not undone", "storage/volume/undo.go", "if !hasSucceeded {", "if false {"},
	{"in-place write is not synced", "storage/volume/inplace.go", "return v.syncData(w.target)\n}\n\n// start", "return nil\n}\n\n// start"},
	{"undo image is not synced", "storage/volume/undoimage.go", "w.volume.syncData(w.file); err != nil", "error(nil); err != nil"},
	{"undo restores no privileges", "storage/volume/undo.go", "image.restorePrivileges(file), ", ""},
	{"stage is not synced", "storage/volume/stage.go", "unix.O_DSYNC|", ""},
	{"checkpoint omits replies", "state/session/session.go", "slot := &s.slots[index]\n\t\tif codec", "slot := new(s.slots[index])\n\t\tif codec"},
	{"checkpoint omits locks", "storage/volume/snapshot.go", "= v.fileLocks.ListLocks(),", "= nil,"},
	{"unlink makes no orphan", "storage/volume/remove.go", "p.intent.Orphan = b.child.ID", ""},
	{"orphans are never freed", "storage/orphan/reaper.go", "return r.free(file)", "return nil"},
}

// sequenceBugs need dependent mutations.
var sequenceBugs = []injectedBug{
	{"marker does not advance", "storage/volume/mutate.go", "v.marker.advance(position), ", ""},
	{"redo does not advance the marker", "storage/volume/redo.go", "v.marker.advance(change.position), ", ""},
	{"redo notes no alias", "storage/volume/redo.go", "err == nil && own != change", "false && own != change"},
	{"checkpoint omits aliases", "storage/tree/aliasindex.go", "t.setLocked(change.key, change.alias)", "_ = change"},
	{"new file takes an alias's inode number", "storage/tree/alias.go", "for logged == (protocol.FileID{}) &&", "for false &&"},
	{"listing ignores aliases", "storage/tree/alias.go", "listing[index].Inode = alias.ID.Inode", "_ = alias"},
	{"size proves a write", "storage/volume/content.go", "!bytes.Equal(page.actual, page.expected)", "len(page.actual) < len(page.expected)"},
	{"directory mtimes are not restored", "storage/volume/directorytime.go", "if !expected.isUnsynced {", "if true {"},
	{"background sync covers too much", "storage/volume/syncer.go", "&record.Record{SyncedPosition: position}", "&record.Record{SyncedPosition: max(position, b.lastPosition.Load())}"},
	{"payload outside the log is not synced", "storage/volume/unlogged.go", "return unix.Fsync(file.FD)", "return unix.Fadvise(file.FD, 0, 0, 0)"},
}

// interleavingBugs each have a test of their own.
var interleavingBugs = []injectedBug{
	{"shared append is not flushed", "storage/volume/sharedappend.go", "v.flushLog(p.unflushedPosition)", "v.flushLog(0)"},
	{"mark of an ending session is used", "storage/volume/marks.go", "t.isEnding[r.ID.Session] = true", ""},
	{"orphans are freed before the reassertion", "storage/volume/volume.go", "AddSession(recovered.ID, true", "AddSession(recovered.ID, false"},
	{"mknod is completed before create", "storage/volume/redo.go", "change.intent.IsSynced() || change.intent.Op == protocol.OpMakeNode", "change.intent.IsSynced()"},
	{"whiteout gets no ID", "storage/volume/apply.go", "v.tree.Aliases.Assign(whiteout, e.newID)", ""},
	{"write keeps capabilities", "storage/volume/plan.go", "|| hasCapabilities ||", "|| hasCapabilities && false ||"},
	{"whiteout does not sync", "storage/volume/mutate.go", "if in.MakesWhiteout() || p.", "if p."},
	{"creation of the last inodes does not sync", "storage/volume/mutate.go", "|| p.isShortOfInodes", ""},
	{"failed replay removes the mark", "storage/volume/markchange.go", "e.SetsMark(), e.Op == protocol.OpWrite && e.count == 0:", "false:"},
	{"marks expire before their replay", "storage/volume/marks.go", " && len(t.replays) == 0", ""},
	{"truncation zeroes nothing", "storage/volume/content.go", "if start < end {", "if false {"},
	{"zeros of a hole replace an unlogged payload", "storage/volume/content.go", "min(-start%maxBlockSize, end-start)", "-start%maxBlockSize"},
	{"failed rename keeps its hidden link", "storage/volume/redo.go", "&& change.hasFailedRemoval()", "&& false"},
	{"readers do not wait for the replay", "storage/volume/deferred.go", "if !v.hasReplays.Load() ||", "if true ||"},
	{"unlogged writes are not cut off", "storage/volume/redo.go", "range v.marks.list() {", "range v.marks.list()[:0] {"},
	{"overwrite is deferred", "storage/record/intent.go", " && i.Offset >= i.PriorSize", ""},
	{"replay repeats a change", "storage/record/mark.go", "Number <= m.ChangeNumber", "Number < m.ChangeNumber"},
	{"reader sees a deferred write", "storage/volume/deferred.go", "m.Session == 0 || m.IsDurable", "true"},
	{"parent shows an unlogged mkdir", "storage/volume/directorytime.go", "directory.Attributes = hidden.priorAttributes", ""},
	{"forfeit is not reported", "storage/volume/deferred.go", "return protocol.ReplayForfeited", "return protocol.ReplayUnnecessary"},
}

var diskFaultBugs = []injectedBug{
	{"failed sync is ignored", "storage/tree/tree.go", "unix.Syncfs(t.rootFD); err != nil", "unix.Syncfs(t.rootFD); false"},
	{"page cache is trusted after a failed sync", "storage/volume/content.go", "unix.FADV_DONTNEED", "unix.FADV_NORMAL"},
	{"partial append is kept", "storage/volume/write.go", "e.Offset >= e.PriorSize && e.undoExtension() == nil", "false"},
	{"orphans have no reserve", "storage/orphan/directory.go", "&& d.shrinkReserve()", "&& false"},
	{"recovery writes one checkpoint", "storage/volume/recovery.go", "for range 2 {", "for range 1 {"},
	{"failed volume leaves its log running", "storage/volume/volume.go", "v.log.Fail(v.stopCause)", ""},
	{"witness is ignored", "storage/volume/connection.go", "v.checkWitness(host, hello.Witness)", "v.checkWitness(host, protocol.Witness{})"},
}

func TestCheckersDetectInjectedBugs(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for arguments, bugs := range map[string][]injectedBug{
		"../../internal/storage/wal":                                              logBugs,
		". -run=Concurrent|AtEveryStep$":                                          callBugs,
		". -run=CrashesDuringRandomSequences -crashes=400":                        sequenceBugs,
		". -run=^Test(Orphan|Unfinished|Whiteout|Writeback|Failed|Deferred|Redo)": interleavingBugs,
		"../diskfault": diskFaultBugs,
	} {
		for _, bug := range bugs {
			t.Run(bug.name, func(t *testing.T) {
				t.Parallel()
				failure := injectedbug.Bug{File: bug.file, Original: bug.original, Replacement: bug.replacement}.RequireFailure(t, strings.Fields(arguments)...)
				t.Logf("detected by %.200s", strings.Join(strings.Fields(failure), " "))
			})
		}
	}
}

func TestInjectedBugsApply(t *testing.T) {
	for _, bug := range slices.Concat(logBugs, callBugs, sequenceBugs, interleavingBugs, diskFaultBugs, mirrorBugs) {
		t.Run(bug.name, injectedbug.Bug{File: bug.file, Original: bug.original, Replacement: bug.replacement}.RequireApplicable)
	}
}
