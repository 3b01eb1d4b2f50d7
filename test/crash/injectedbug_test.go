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

// callBugs show in a single mutation.
var callBugs = []injectedBug{
	{"intent is not flushed", "volume/mutate.go", "if !isDeferred {", "if false {"},
	{"outcome of a mkdir is not flushed", "volume/mutate.go", "|| in.op == protocol.OpMakeNode ", ""},
	{"recovery repeats applied calls", "volume/apply.go", "if e.isRecovering && operation.isApplied != nil", "if false"},
	{"recovery forgets its outcomes", "volume/redo.go", "r.volume.applyRecord(change.position, end)", ""},
	{"exchange is repeated", "volume/remove.go", "return id == e.file, err", "return id == e.file && e.mode != unix.RENAME_EXCHANGE, err"},
	{"checkpoint does not sync the tree", "volume/syncer.go", "cmp.Or(v.tree.Sync(), ", "cmp.Or("},
	{"append-only flag is lost", "volume/apply.go", "tree.AppendOnlyFlag, true)", "tree.AppendOnlyFlag, false)"},
	{"stage is not synced", "volume/stage.go", "unix.O_DSYNC|", ""},
	{"checkpoint omits replies", "session/session.go", "slot := &s.slots[index]\n\t\tif codec", "slot := new(s.slots[index])\n\t\tif codec"},
	{"checkpoint omits locks", "volume/snapshot.go", "= v.fileLocks.ListLocks(),", "= nil,"},
	{"unlink makes no orphan", "volume/remove.go", "p.intent.orphan = b.child.ID", ""},
	{"orphans are never freed", "orphan/reaper.go", "return r.free(file)", "return nil"},
}

// sequenceBugs need dependent mutations.
var sequenceBugs = []injectedBug{
	{"marker does not advance", "volume/mutate.go", "v.marker.advance(position), ", ""},
	{"redo does not advance the marker", "volume/redo.go", "v.marker.advance(change.position), ", ""},
	{"redo notes no alias", "volume/redo.go", "err == nil && own != change", "false && own != change"},
	{"checkpoint omits aliases", "tree/aliasindex.go", "t.setLocked(change.key, change.alias)", "_ = change"},
	{"new file takes an alias's inode number", "tree/alias.go", "for logged == (protocol.FileID{}) &&", "for false &&"},
	{"listing ignores aliases", "tree/alias.go", "listing[index].Inode = alias.ID.Inode", "_ = alias"},
	{"size proves a write", "volume/content.go", "!bytes.Equal(page.actual, page.expected)", "len(page.actual) < len(page.expected)"},
	{"directory mtimes are not restored", "volume/directorytime.go", "if !expected.isUnsynced {", "if true {"},
	{"background sync covers too much", "volume/syncer.go", "&record{syncedPosition: position}", "&record{syncedPosition: max(position, b.lastPosition.Load())}"},
	{"payload outside the log is not synced", "volume/unlogged.go", "return unix.Fsync(file.FD)", "return unix.Fadvise(file.FD, 0, 0, 0)"},
}

// interleavingBugs each have a test of their own.
var interleavingBugs = []injectedBug{
	{"orphans are freed before the reassertion", "volume/volume.go", "AddSession(recovered.ID, true,", "AddSession(recovered.ID, false,"},
	{"mknod is completed before create", "volume/redo.go", "change.intent.isSynced || change.intent.op == protocol.OpMakeNode", "change.intent.isSynced"},
	{"whiteout gets no ID", "volume/apply.go", "v.tree.Aliases.Assign(whiteout, e.newID)", ""},
	{"write keeps capabilities", "volume/plan.go", "|| hasXattr(file.GetPath(), capabilitiesName)", "|| false"},
	{"whiteout does not sync", "volume/mutate.go", "if in.makesWhiteout() || p.", "if p."},
	{"creation of the last inodes does not sync", "volume/mutate.go", "|| p.isShortOfInodes", ""},
	{"failed replay removes the mark", "volume/apply.go", "e.op == protocol.OpWrite && e.count == 0:", "false:"},
	{"truncation zeroes nothing", "volume/content.go", "zeroBlock[:-start%maxBlockSize]", "nil"},
	{"failed rename keeps its hidden link", "volume/redo.go", "&& change.hasFailedRemoval()", "&& false"},
	{"readers do not wait for the replay", "volume/deferred.go", "if !v.hasReplays.Load() ||", "if true ||"},
	{"unlogged writes are not cut off", "volume/redo.go", "range v.marks.list() {", "range v.marks.list()[:0] {"},
	{"forfeit is not reported", "volume/deferred.go", "return protocol.ReplayForfeited", "return protocol.ReplayUnnecessary"},
}

var diskFaultBugs = []injectedBug{
	{"failed sync is ignored", "tree/tree.go", "{ return unix.Syncfs(t.rootFD) }", "{ _ = unix.Syncfs(t.rootFD); return nil }"},
	{"page cache is trusted after a failed sync", "volume/content.go", "unix.FADV_DONTNEED", "unix.FADV_NORMAL"},
	{"partial append is kept", "volume/write.go", "e.offset >= e.priorSize && e.undoExtension() == nil", "false"},
	{"orphans have no reserve", "orphan/directory.go", "&& d.shrinkReserve()", "&& false"},
	{"recovery writes one checkpoint", "volume/recovery.go", "for range 2 {", "for range 1 {"},
	{"failed volume leaves its log running", "volume/volume.go", "v.log.Fail(v.stopCause)", ""},
	{"witness is ignored", "volume/connection.go", "v.checkWitness(host, hello.Witness)", "v.checkWitness(host, protocol.Witness{})"},
}

func TestCheckersDetectInjectedBugs(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for arguments, bugs := range map[string][]injectedBug{
		"../../internal/wal":                  logBugs,
		". -run=Concurrent|AtEveryStep$":      callBugs,
		". -run=RandomSequences -crashes=400": sequenceBugs,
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
