package simulation

import (
	"flag"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var injectAllBugs = flag.Bool("inject-bugs", false, "inject every bug, and not only the first")

// maxDetectionSeeds bounds the search for a seed that exposes a bug.
const maxDetectionSeeds = 2000

// injectedBug is a patch to the product, and a pattern of the failure that it must cause.
type injectedBug struct {
	name, expectedFailure string
	patch
}

const (
	wrongEffect = "duplicate effect|wrong reply|not linearizable"
	staleAnswer = "stale read|stale pages|late effect|not linearizable"
	// A client that has seen what the new primary lacks stops that primary.
	lostEffect = wrongEffect + "|lost write|lost its session|availability: |did not end"
)

var injectedBugs = []injectedBug{
	{"a duplicate is executed again", wrongEffect, patch{"session/session.go", "case sequence == slot.sequence:", "case false:"}},
	{"an old sequence number is executed", wrongEffect, patch{"session/session.go", "case sequence < slot.sequence, s.isEnded:", "case s.isEnded:"}},
	{"a duplicate does not wait for the original", wrongEffect, patch{"session/session.go", "\ts.waitUntilSettledLocked(slot)\n\tswitch", "\tswitch"}},
	{"checkpoints omit replies", wrongEffect, patch{"session/session.go", "slot := &s.slots[index]\n", "slot := &new(Session).slots[index]\n"}},
	{"the lease is not renewed", "lost its session", patch{"server/connection.go", "c.link.Session.RenewLease()", ""}},
	{"deadlines are ignored", "late effect|not linearizable", patch{"volume/admission.go", "g.clock() > call.Request.Deadline || ", ""}},
	{"an abandoned call gets a new deadline", "late effect|not linearizable", patch{"client/connection.go", "pending.request.Deadline = 0", "pending.request.Deadline = c.serverClock + CallTimeout"}},
	{"calls overtake an overdue mutation", "late effect|not linearizable", patch{"volume/admission.go", "if !isOverdue() {\n\t\treturn\n\t}\n\tg.mu.Lock()", "if true {\n\t\treturn\n\t}\n\tg.mu.Lock()"}},
	{"the wait for a slot restarts the timeout", "timeout: ", patch{"client/call.go", "\tisDone := func() bool", "\ttimeout.stop()\n\tpending.expiry = time.Now().Add(CallTimeout)\n\ttimeout = c.startTimeout(pending)\n\tisDone := func() bool"}},
	{"calls are not retransmitted", "availability: |did not end", patch{"client/connect.go", "\t\tconnection.enqueueLocked(pending)\n", ""}},
	{"an abandoned call leaks its slot", "leaked slot", patch{"client/call.go", "c.freeSlots <- pending.request.Slot", "if !pending.isAbandoned || pending.request.Slot != 7 { c.freeSlots <- pending.request.Slot }"}},
	{"the log is not synced", wrongEffect + "|lost its session|recovery failed", patch{"wal/file.go", "}\n\treturn f.ring.Sync()", "}\n\treturn nil"}},
	{"checkpoints omit locks", "two lock holders", patch{"volume/snapshot.go", "v.fileLocks.ListLocks()", "nil"}},
	{"an ended session keeps its locks", "leaked lock", patch{"volume/recovery.go", "v.fileLocks.RemoveSession(r.id.session)", ""}},
	{"a lost lock goes unnoticed", "lock fencing", patch{"server/authenticate.go", "request.LockSession != 0 &&", "false &&"}},
	{"orphans are reaped before reassertion", "early reap", patch{"hold/table.go", "return t.unknownCount == 0", "return true"}},
	{"a write does not wait for page recalls", "stale pages", patch{"hold/recall.go", "group.Go(func() { other.RecallPages(file) })", "go other.RecallPages(file)"}},
	{"other clients see deferred writes", "lost write", patch{"volume/deferred.go", "err := v.flushWrites(file, 0)", "var err error"}},
	{"readers do not wait for a replay", "stale read|not linearizable", patch{"volume/deferred.go", "if !v.hasReplays.Load() ||", "if true ||"}},
	{"a forfeit is not reported", "lost write", patch{"client/writer.go", "write.writer.hasFailed, write.writer.hasLostWrites = true, true", ""}},
	{"close does not flush", "lost write", patch{"client/writer.go", "if retainedCount == 0 {", "if retainedCount >= 0 {"}},
	{"unlogged writes stay in the tree", wrongEffect + "|damaged file", patch{"volume/redo.go", "range v.marks.list() {", "range v.marks.list()[:0] {"}},
	{"a large write is not retained", "lost write|damaged file|stale read", patch{"volume/mutate.go", "isDeferred || in.isUnlogged {", "isDeferred && !in.isUnlogged {"}},
	{"a renamed directory stays cached", "mixed path", patch{"volume/plan.go", "v.directories.remove(b.getEntryName())", ""}},
	{"cached attributes never expire", "late effect", patch{"volume/plan.go", "p.volume.directories.expireAttributes(p.locks)", ""}},
	{"holds of an old connection stay", "leaked orphan", patch{"hold/account.go", "a.holder.validFrom = max(a.holder.validFrom, a.number)", ""}},
	{"an abandoned call keeps its holds", "leaked orphan", patch{"client/call.go", "c.releaseLocked(reply.GrantedFile, reply.Granted)", ""}},

	{"mirror: a reply does not wait for the lease", staleAnswer, patch{"volume/mirror.go", "return end == NoLease || v.options.Clock() < end", "return end != 1"}},
	{"mirror: the standby does not wait for the lease", staleAnswer, patch{"replica/follower.go", "return f.standby.ReadClock() - time.Duration(f.heardAt.Load())", "return 4 * (f.standby.ReadClock() - time.Duration(f.heardAt.Load()))"}},
	{"mirror: the lease has no margin", staleAnswer, patch{"replica/messages.go", "LeaseDuration * 85 / 100", "LeaseDuration * 150 / 100"}},
	{"mirror: a flush does not wait for the standby", lostEffect, patch{"replica/attachment.go", "!a.isFlushed && p.standby == a &&", "false &&"}},
	{"mirror: the standby acknowledges before its flush", lostEffect, patch{"volume/standby.go", "if flushes {", "if false {"}},
	{"mirror: the primary goes on alone without the record", lostEffect, patch{"replica/primary.go", `p.changeRecordLocked("", 0, recordsNone)):`, `p.changeRecordLocked("", 0, recordsNone) || true):`}},
	{"mirror: a stale replica is promoted", lostEffect, patch{"failover/follow.go", "case record.Standby == c.self && c.follower != nil:", "case c.follower != nil:"}},
	{"mirror: a catch-up misses changes", lostEffect + "|replicas differ|no catch-up", patch{"volume/mutate.go", "v.trackChange(in, end.effects.newFile.ID)", ""}},
	{"mirror: a catch-up omits the locks", "two lock holders|lock fencing", patch{"volume/standby.go", "return s.setState(&state, followerState{", "state.locks = nil\nreturn s.setState(&state, followerState{"}},
}

// TestInjectedBugsAreDetected shows that each check can fail.
func TestInjectedBugsAreDetected(t *testing.T) {
	bugs := injectedBugs[:1]
	if *injectAllBugs {
		bugs = injectedBugs
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			pattern, isDetected := regexp.MustCompile("("+bug.expectedFailure+").*"), false
			runSeeds(t, buildSimulator(t, bug.patch), maxDetectionSeeds, 1, func(seed uint64, r result) bool {
				if isDetected = pattern.MatchString(r.Failure); isDetected {
					t.Logf("seed %d: %.120s", seed, pattern.FindString(r.Failure))
				}
				return !isDetected
			})
			require.True(t, isDetected, "none of %d seeds failed with %q", maxDetectionSeeds, bug.expectedFailure)
		})
	}
}
