package crash

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"nelmark.example/nelfs/test/injectedbug"
)

var injectBugs = flag.Bool("inject-bugs", false, "run the checkers against each injected bug")

type injectedBug struct{ name, original, replacement string }

var logBugs = []injectedBug{
	{"batch is not synced", "}\n\treturn f.ring.Sync()", "}\n\treturn nil"},
	{"checkpoint is not synced", "return file.Sync()", "return nil"},
	{"one checkpoint file", "h.Identity = f.identity", "h.Identity, h.Sequence = f.identity, 2*h.Sequence"},
	{"no end marker", "opening: f.opening})\n\treturn f.writeRingDurably(blocks, position)", "opening: f.opening})\n\treturn nil"},
	{"recovery does not sync what it read", "errors.Join(f.ring.Sync(), f.checkpoints[newest.Sequence%2].Sync())", "error(nil)"},
	{"later batches are ignored", "max(durable, id.start)", "durable"},
	{"identity is ignored", "getChecksumSeed(f.identity)^uint32(", "uint32("},
	{"sector index is ignored", "^uint32(position%f.ringSize/sectorSize)", ""},
	{"sector checksum is ignored", " || binary.LittleEndian.Uint32(trailer[16:]) != f.computeSectorChecksum(sector, position)", ""},
	{"openings are not counted", "f.opening = contents.lastOpening + 1", "f.opening = 1"},
	{"invalid sector counts as older", "found.isValid() && found.compare(id) < 0", "found.compare(id) < 0"},
	{"older sector counts as damage", "if isTorn && len(missingSectors) > 0 {", "if isTorn && false {"},
	{"damaged last batch is dropped", "contents.isDamagedAtEnd = state == batchDamaged", ""},
	{"batch without a valid sector is absent", "state := batchDamaged", "state := batchAbsent"},
	{"rest of a torn batch is trusted", "position < start+minimumWriteSize;", "position < start+2*minimumWriteSize;"},
	{"end marker has one block", "blocks := allocateAligned(minimumWriteSize)", "blocks := allocateAligned(blockSize)"},
	{"repair uses a missing sector", "if r.getWriteID(other) != id {", "if false {"},
	{"repair is not written back", "range contents.repairedBlocks {", "range contents.repairedBlocks[:0] {"},
	{"invalid sectors are not resealed", "r.resealInvalidSectors(contents.end+minimumWriteSize, start+r.ringSize, &contents.repairedBlocks)", ""},
	{"parity block is resealed", "r.resealInvalidSectors(contents.end+minimumWriteSize,", "r.resealInvalidSectors(contents.end,"},
	{"ring is formatted with zeros", "writeID{start: end, opening: 1}", "writeID{}"},
	{"formatted ring is not synced", "if err := f.ring.Sync(); err != nil {\n\t\treturn err\n\t}\n\tf.opening", "f.opening"},
	{"migration writes one checkpoint", "l.files.writeCheckpoint(newest, snapshot)", "error(nil)"},
	{"migration changes the ring before the version", "f.writeFileHeader(ringUnformatted)", "error(nil)"},
	{"interrupted migration is not resumed", "if fileHeader.Sequence == ringUnformatted {", "if false {"},
	{"batch is written before the migration", "l.pauseCount > 0 || l.needsMigration ||", "l.pauseCount > 0 ||"},
	{"later batches of version 1 are ignored", "max(durable, h.Start)", "max(durable, 0*h.Start)"},
	{"identity of version 1 is ignored", "ok && h.Identity == r.identity && h.Start%", "ok && h.Start%"},
	{"commit record of version 1 is ignored", "r.checkCommitRecord(options, contents.end)", "nil"},
	{"payload checksum is ignored", "computeChecksum(h.Identity, payload) == h.PayloadChecksum", "true"},
	{"pins are ignored", "start := l.getOldestPinLocked(l.batchStart)", "start := l.batchStart"},
	{"snapshot is ahead of the log", "err := l.Flush(snapshotEnd)", "err := l.Flush(0 * snapshotEnd)"},
	{"ring is reused before the checkpoint", "\t\tl.mutex.Unlock()\n\t\terr := l.persistSnapshot", "\t\tl.head = start\n\t\tl.mutex.Unlock()\n\t\terr := l.persistSnapshot"},
}

// callBugs show in a single mutation.
var callBugs = []injectedBug{
	{"intent is not flushed", "if mode.flushesIntentFirst() {", "if false {"},
	{"the device is not flushed", "unix.Fdatasync(int(f.Fd()))", "error(nil)"},
	{"outcome of a mkdir is not flushed", "i.MakesWhiteout() || i.Op == protocol.OpMakeNode ||", "i.MakesWhiteout() ||"},
	{"unlogged mkdir is kept", "replica.undoEarlyCreations()", "error(nil)"},
	{"logged mkdir is removed", "|| note.Position < replica.Log.GetDurablePosition()", ""},
	{"unlogged mkdir leaves its mtime", "parent.SetTimes(record.TimeOmitted, note.ParentModifyTime)", "parent.SetTimes(record.TimeOmitted, record.TimeOmitted)"},
	{"recovery repeats applied calls", "if operation.IsApplied != nil", "if false"},
	{"recovery forgets its outcomes", "r.replica.ApplyRecord(change.position, end)", ""},
	{"exchange is repeated", "return id == e.File, err", "return id == e.File && e.Mode != unix.RENAME_EXCHANGE, err"},
	{"checkpoint does not sync the tree", "cmp.Or(s.Tree.Sync(s.Marker.File), ", "cmp.Or("},
	{"append-only flag is lost", "e.unprotected.FD, tree.AppendOnlyFlag, true)", "e.unprotected.FD, tree.AppendOnlyFlag, false)"},
	{"append-only flag is lost after a failure", "if err := e.restoreProtection(); err != nil {\n\t\treturn nil, err", "if err := error(nil); err != nil {\n\t\treturn nil, err"},
	{"in-place write is not undone", "hasSucceeded bool) error {\n\tif !hasSucceeded {", "hasSucceeded bool) error {\n\tif false {"},
	{"in-place write is not synced", "return m.SyncData(w.target)\n}\n\n// End", "_ = m\nreturn nil\n}\n\n// End"},
	{"undo image is not synced", "w.stages.SyncData(w.file); err != nil", "error(nil); err != nil"},
	{"undo restores no privileges", "image.restorePrivileges(file), ", ""},
	{"stage is not synced", "unix.O_DSYNC|unix.O_CLOEXEC", "unix.O_CLOEXEC"},
	{"checkpoint omits replies", "slot := &s.slots[index]\n\t\tif codec", "slot := new(s.slots[index])\n\t\tif codec"},
	{"checkpoint omits locks", "= s.FileLocks.ListLocks(),", "= nil,"},
	{"unlink makes no orphan", "p.intent.Orphan = b.child.ID", ""},
	{"orphans are never freed", "return r.free(file)", "return nil"},
}

// sequenceBugs need dependent mutations.
var sequenceBugs = []injectedBug{
	{"marker does not advance", "data by itself\n\t\tif err := cmp.Or(c.Marker.Advance(position), ", "data by itself\nif err := cmp.Or("},
	{"redo does not advance the marker", "replica.Marker.Advance(change.position), ", ""},
	{"redo notes no alias", "err == nil && own != change", "false && own != change"},
	{"checkpoint omits aliases", "t.setLocked(change.key, change.alias)", "_ = change"},
	{"new file takes an alias's inode number", "for logged == (protocol.FileID{}) &&", "for false &&"},
	{"listing ignores aliases", "listing[index].Inode = alias.ID.Inode", "_ = alias"},
	{"size proves a write", "!bytes.Equal(page.actual, page.expected)", "len(page.actual) < len(page.expected)"},
	{"directory mtimes are not restored", "if !expected.isUnsynced {", "if true {"},
	{"background sync covers too much", "&record.Record{SyncedPosition: position}", "&record.Record{SyncedPosition: max(position, b.lastPosition.Load())}"},
	{"payload outside the log is not synced", "return unix.Fsync(file.FD)\n\t\t})", "return unix.Fadvise(file.FD, 0, 0, 0)\n\t\t})"},
}

// interleavingBugs each have a test of their own.
var interleavingBugs = []injectedBug{
	{"shared append is not flushed", "c.Records.Flush(p.unflushedPosition)", "c.Records.Flush(0)"},
	{"replies cover a pending outcome", "min(durablePosition, q.oldestFloor.Load())", "durablePosition"},
	{"lost position covers a pending outcome", "min(end, r.FindFirstCutWrite())", "end"},
	{"change numbers start again", "return t.highestNumber + 2", "return 1"},
	{"last unfinished write gives the mark", "cmp.Compare(b.position, a.position)", "cmp.Compare(a.position, b.position)"},
	{"change precedes a pending outcome", "c.Records.AppendPendingOutcome(m.Position)", "c.Records.AppendPendingOutcome(0*m.Position)"},
	{"session ends before its pending outcomes", "l.appendOutcomesOf(r.ID.Session)", "error(nil)"},
	{"checkpoint precedes a pending outcome", "err := v.records.AppendPendingOutcome(math.MaxUint64)", "err := error(nil)"},
	{"flush ignores a pending outcome", "switch w := q.byIntent[position]; {", "switch w := q.byIntent[0]; {"},
	{"outcome of a replay is pending", " && request.Op != protocol.OpReplay\n", "\n"},
	{"lock change is not flushed", "m.lockPositions.raisePosition(request.File, position)", "m.lockPositions.raisePosition(request.File, 0)"},
	{"test of a lock shows one that is not durable", "return m.flushLockChanges(call, request.File)", "return nil"},
	{"listing shows an unlogged mkdir", "p.lockEntries()\n", "\n"},
	{"reader does not flush after its unlock", "cmp.Or(v.view.FlushSeenWrites(call), err)", "cmp.Or(err)"},
	{"mark of an ending session is used", "t.isEnding[r.ID.Session] = true", ""},
	{"orphans are freed before the reassertion", "AddSession(recovered.ID, true", "AddSession(recovered.ID, false"},
	{"mknod is completed before create", "change.intent.IsSynced() || change.intent.Op == protocol.OpMakeNode", "change.intent.IsSynced()"},
	{"whiteout gets no ID", "x.Tree.Aliases.Assign(whiteout, e.NewID)", ""},
	{"write keeps capabilities", "|| hasCapabilities ||", "|| hasCapabilities && false ||"},
	{"whiteout does not sync", "if in.MakesWhiteout() || p.", "if p."},
	{"creation of the last inodes does not sync", "in.MakesWhiteout() || p.isShortOfInodes", "in.MakesWhiteout() "},
	{"failed replay removes the mark", "e.SetsMark(), e.Op == protocol.OpWrite && e.count == 0:", "false:"},
	{"marks expire before their replay", " && len(t.replays) == 0", ""},
	{"truncation zeroes nothing", "if start < end {", "if false {"},
	{"zeros of a hole replace an unlogged payload", "min(-start%MaxBlockSize, end-start)", "-start%MaxBlockSize"},
	{"failed rename keeps its hidden link", "&& change.hasFailedRemoval()", "&& false"},
	{"readers do not wait for the replay", "if !v.Marks.MayAwaitReplays() ||", "if true ||"},
	{"unlogged writes are not cut off", "range replica.Marks.List() {\n\t\tif isSelected(", "range replica.Marks.List()[:0] {\n\t\tif isSelected("},
	{"overwrite is deferred", " && i.Offset >= i.PriorSize", ""},
	{"replay repeats a change", "Number <= m.ChangeNumber", "Number < m.ChangeNumber"},
	{"reader sees a deferred write", "m.Session == 0 || m.IsDurable", "true"},
	{"parent shows an unlogged mkdir", "directory.Attributes = hidden.priorAttributes", ""},
	{"forfeit is not reported", "return protocol.ReplayForfeited", "return protocol.ReplayUnnecessary"},
}

var diskFaultBugs = []injectedBug{
	{"failed sync is ignored", "unix.Syncfs(t.rootFD); err != nil", "unix.Syncfs(t.rootFD); false"},
	{"page cache is trusted after a failed sync", "unix.FADV_DONTNEED); err != nil {\n\t\treturn nil, err\n\t}\n\ttype versions", "unix.FADV_NORMAL); err != nil {\n\t\treturn nil, err\n\t}\n\ttype versions"},
	{"partial append is kept", "e.Offset >= e.PriorSize && e.undoExtension() == nil", "false"},
	{"orphans have no reserve", "&& d.shrinkReserve()", "&& false"},
	{"recovery writes one checkpoint", "for range 2 {\n\t\tif err := replica.Log.Checkpoint()", "for range 1 {\n\t\tif err := replica.Log.Checkpoint()"},
	{"failed volume leaves its log running", "v.log.Fail(cause)", ""},
	{"witness is ignored", "v.checkWitness(host, hello.Witness)", "v.checkWitness(host, protocol.Witness{})"},
}

func TestCheckersDetectInjectedBugs(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for arguments, bugs := range map[string][]injectedBug{
		"../../internal/storage/wal":                                                  logBugs,
		". -run=Concurrent|AtEveryStep$":                                              callBugs,
		". -run=CrashesDuringRandomSequences -crashes=400":                            sequenceBugs,
		". -run=^Test(Orphan|Unfinished|Whiteout|Writeback|Failed|Deferred|Redo|Hot)": interleavingBugs,
		"../diskfault": diskFaultBugs,
	} {
		for _, bug := range bugs {
			t.Run(bug.name, func(t *testing.T) {
				t.Parallel()
				failure := injectedbug.Bug{Original: bug.original, Replacement: bug.replacement}.RequireFailure(t, strings.Fields(arguments)...)
				t.Logf("detected by %.200s", strings.Join(strings.Fields(failure), " "))
			})
		}
	}
}

func TestInjectedBugsApply(t *testing.T) {
	for _, bug := range slices.Concat(logBugs, callBugs, sequenceBugs, interleavingBugs, diskFaultBugs, mirrorBugs) {
		t.Run(bug.name, injectedbug.Bug{Original: bug.original, Replacement: bug.replacement}.RequireApplicable)
	}
}
