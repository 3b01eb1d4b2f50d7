package simulation

import (
	"flag"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/injectedbug"
)

var injectAllBugs = flag.Bool("inject-bugs", false, "inject every bug, and not only the first")

// maxDetectionSeeds bounds the search for a seed that exposes a bug.
const maxDetectionSeeds = 2000

// injectedBug replaces text in the product, and has a pattern of the failure that it must cause.
type injectedBug struct {
	name, expectedFailure string
	original, replacement string
}

const (
	wrongEffect = "duplicate effect|wrong reply|not linearizable"
	staleAnswer = "stale read|stale pages|late effect|not linearizable"
	// A client that has seen what the new primary lacks stops that primary.
	lostEffect = wrongEffect + "|lost write|lost its session|availability: |did not end"
)

var injectedBugs = []injectedBug{
	{"a duplicate is executed again", wrongEffect, "case sequence == slot.sequence:", "case false:"},
	{"an old sequence number is executed", wrongEffect, "case sequence < slot.sequence, s.isEnded:", "case s.isEnded:"},
	{"a duplicate does not wait for the original", wrongEffect, "\ts.waitUntilSettledLocked(slot)\n\tswitch", "\tswitch"},
	{"checkpoints omit replies", wrongEffect, "slot := &s.slots[index]\n", "slot := &new(Session).slots[index]\n"},
	{"the lease is not renewed", "lost its session", "c.link.Session.RenewLease()\n\tc.link.Recalls.MarkHeard()\n\tc.cadence", "c.link.Recalls.MarkHeard()\n\tc.cadence"},
	{"deadlines are ignored", "late effect|not linearizable", "g.clock() > call.GetDeadline() || ", ""},
	{"an abandoned call gets a new deadline", "late effect|not linearizable", "pending.request.Deadline = 0", "pending.request.Deadline = c.serverClock + CallTimeout"},
	{"calls overtake an overdue mutation", "late effect|not linearizable", "return g.earliest.Load() != math.MaxInt64 &&", "return false &&"},
	{"the wait for a slot restarts the timeout", "timeout: ", "\tisDone := func() bool", "\ttimeout.Stop()\n\ttimeout = c.startTimeout(pending, c.timeouts.NewStart())\n\tisDone := func() bool"},
	{"calls are not retransmitted", "availability: |did not end", "\t\tconnection.enqueueLocked(pending)\n\t}\n\tconnection.endReassertionLocked = ", "\t}\n\tconnection.endReassertionLocked = "},
	{"an abandoned call leaks its slot", "leaked slot", "\tpending.ticket.Release()\n\tc.holds.", "\tif !pending.isAbandoned || pending.request.Slot != 7 { pending.ticket.Release() }\n\tc.holds."},
	{"the log is not synced", wrongEffect + "|lost its session|recovery failed", "}\n\treturn f.ring.Sync()", "}\n\treturn nil"},
	{"checkpoints omit locks", "two lock holders", "state.Uses = s.FileLocks.ListLocks()", "state.Uses = nil"},
	{"an ended session keeps its locks", "leaked lock", "s.FileLocks.RemoveSession(r.ID.Session)", ""},
	{"a lost lock goes unnoticed", "lock fencing", "request.LockSession != 0 &&", "false &&"},
	{"orphans are reaped before reassertion", "early reap", "return t.unknownCount == 0", "return true"},
	{"a write does not wait for page recalls", "stale pages", "unanswered := call.WaitForRecalls(batch)", "unanswered := call.WaitForRecalls(nil)"},
	{"other clients see deferred writes", "lost write", "err := v.flushForReader(call, file)", "var err error"},
	{"readers do not wait for a replay", "stale read|not linearizable", "if !v.Marks.MayAwaitReplays() ||", "if true ||"},
	{"a forfeit is not reported", "lost write", "write.Writer.HasFailed, write.Writer.HasLostWrites = true, true", ""},
	{"close does not flush", "lost write", "if !hasWrites {", "if !hasWrites || true {"},
	{"unlogged writes stay in the tree", wrongEffect + "|damaged file", "range replica.Marks.List() {\n\t\tif isSelected(", "range replica.Marks.List()[:0] {\n\t\tif isSelected("},
	{"a large write is not retained", "lost write|damaged file|stale read", "result.Deferral = p.makeDeferral(outcome.IntentPosition)", ""},
	{"replies cover a pending outcome", "lost write|damaged file|stale read", "min(durablePosition, q.oldestFloor.Load())", "durablePosition"},
	{"a renamed directory stays cached", "mixed path", "c.Resolver.Directories.RemoveName(b.getEntryName())", ""},
	{"cached attributes never expire", "late effect", "p.committer.Resolver.Directories.ExpireAttributes(p.locks)", ""},
	{"holds of an old connection stay", "leaked orphan", "a.holder.validFrom = max(a.holder.validFrom, a.number)", ""},
	{"an abandoned call keeps its holds", "leaked orphan", "c.holds.Release(reply.GrantedFile, reply.Granted)\n\t\tc.finishLocked", "c.finishLocked"},

	{"mirror: a reply does not wait for the lease", staleAnswer, "return end == NoLease || v.options.Clock() < end", "return end != 1"},
	{"mirror: the standby does not wait for the lease", staleAnswer, "return f.standby.ReadClock() - time.Duration(f.heardAt.Load())", "return 4 * (f.standby.ReadClock() - time.Duration(f.heardAt.Load()))"},
	{"mirror: the lease has no margin", staleAnswer, "LeaseDuration * 85 / 100", "LeaseDuration * 150 / 100"},
	{"mirror: a flush does not wait for the standby", lostEffect, "a.unlockAndWait(&a.flushed, isFlushed)", "_ = isFlushed\na.unlockAndWait(&a.flushed, nil)"},
	{"mirror: the standby acknowledges before its flush", lostEffect, "if flushes {", "if false {"},
	{"mirror: the primary goes on alone without the record", lostEffect, `p.changeRecordLocked("", 0, recordsNone)):`, `p.changeRecordLocked("", 0, recordsNone) || true):`},
	{"mirror: a stale replica is promoted", lostEffect, "case record.Standby == c.self && c.follower != nil:", "case c.follower != nil:"},
	{"mirror: a catch-up misses changes", lostEffect + "|replicas differ|no catch-up", "c.Link.TrackChange(in, end.Effects.NewFile.ID, position)", ""},
	{"mirror: a catch-up omits the locks", "two lock holders|lock fencing", "return s.setState(&state, recovery.FollowerState{", "state.Locks = nil\nreturn s.setState(&state, recovery.FollowerState{"},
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
			runSeeds(t, buildSimulator(t, injectedbug.Bug{Original: bug.original, Replacement: bug.replacement}), maxDetectionSeeds, func(seed uint64, r result) bool {
				if isDetected = pattern.MatchString(r.Failure); isDetected {
					t.Logf("seed %d: %.120s", seed, pattern.FindString(r.Failure))
				}
				return !isDetected
			})
			require.True(t, isDetected, "none of %d seeds failed with %q", maxDetectionSeeds, bug.expectedFailure)
		})
	}
}

func TestInjectedBugsApply(t *testing.T) {
	for _, bug := range injectedBugs {
		t.Run(bug.name, injectedbug.Bug{Original: bug.original, Replacement: bug.replacement}.RequireApplicable)
	}
	for _, bug := range slices.Concat(readPathBugs, cacheServerBugs, []readPathBug{expiredAccountBug}) {
		t.Run(bug.name, bug.getBug().RequireApplicable)
	}
	for _, bug := range feedBugs {
		t.Run(bug.name, injectedbug.Bug{Original: bug.original, Replacement: bug.replacement}.RequireApplicable)
	}
}
