package cacheroute_test

import (
	"flag"
	"testing"

	"nelmark.example/nelfs/test/injectedbug"
)

var injectBugs = flag.Bool("inject-bugs", false, "run TestInjectedBugsAreDetected")

// injectedBugs has, for each bug, the test that must fail with it.
var injectedBugs = map[string]struct{ test, original, replacement string }{
	"pages are accepted after the end of the lease": {
		"TestPagesOutsideTheLeaseAreConfirmedByThePrimary", " || bootclock.Since(c.confirmedAt) >= pageLeaseTime\n", " || bootclock.Since(c.confirmedAt) < 0\n",
	},
	"pages are accepted after a gap in the lease": {
		"TestPagesOutsideTheLeaseAreConfirmedByThePrimary", "c.leaseExpiredAt.After(answered.sentAt) || ", "",
	},
	"a page read does not renew the lease in time": {
		"TestPagesWithinTheLeaseNeedNoCallToThePrimary", "pending.sentAt.Sub(main.confirmedAt) >= monitorInterval", "false",
	},
	"the primary sends a session's first pages": {
		"TestFirstPagesOfASessionAreAnnouncedWithoutData", "c.mayUseCacheLocked(main, read) && !main.caches.hasHadPages", "main == nil && false",
	},
	"a cache's reply renews the page lease": {
		"TestCacheRepliesDoNotRenewThePageLease", "\trecallCount, isRecalled := ", "\tmain.renewPageLeaseLocked(pending, bootclock.Now())\n\trecallCount, isRecalled := ",
	},
	"a cache's reply sets the server's clock": {
		"TestCacheRepliesDoNotSetTheServersClock", "\trecallCount, isRecalled := ", "\tmain.observeClockLocked(reply.Clock, time.Now())\n\trecallCount, isRecalled := ",
	},
	"a reply overtakes an overdue notice": {
		"TestReplyWaitsForEarlierOverdueNotice", "c.deliverAfterRecallsLocked(p.main, reply)", "c.deliverCachedReplyLocked(p.main, pending, reply)",
	},
	"an old reply follows a recall of its file": {
		"TestOldReplyIsDiscardedOnlyAfterRecallOfItsFile", "maxOvertakenAge = time.Second", "maxOvertakenAge = time.Hour",
	},
	"a recall is forgotten while a cache has an earlier call": {
		"TestOldReplyIsDiscardedOnlyAfterRecallOfItsFile", "oldestCount = min(oldestCount, pending.cached.earlierRecallCount)", "",
	},
	"every old reply is discarded": {
		"TestOldReplyIsDiscardedOnlyAfterRecallOfItsFile", "if !isOvertaken || ", "if !isOvertaken && false || ",
	},
	"a discarded reply keeps its holds": {
		"TestOldReplyIsDiscardedOnlyAfterRecallOfItsFile", "if c.holds.Release(reply.GrantedFile, reply.Granted); reply.Granted&", "if reply.Granted&",
	},
	"a losing hedge is not canceled": {
		"TestSlowCallIsHedged", "\t\te.link.removeLocked(e)\n\t\tc.router.cancelLocked(e)", "\t\te.link.removeLocked(e)",
	},
	"a lost reply is not canceled": {
		"TestHoldsOfLostRepliesAreCanceled", "\tc.removeAttemptLocked(e)\n\tc.router.cancelLocked(e)", "\tc.removeAttemptLocked(e)",
	},
	"a slot is reused before its cancellation": {
		"TestHoldsOfLostRepliesAreCanceled", "\t\tgo r.primary.Cancel(", "\t\tr.slots.free(attempt.slot)\n\t\tgo r.primary.Cancel(",
	},
	"cancellations wait after a recall": {
		"TestHoldsOfAnUnlinkedFileAreReturnedPromptly", "if t.hasQueuedReleases() {\n\t\tt.raiseUrgency", "if len(t.releases) > 0 {\n\t\tt.raiseUrgency",
	},
	"the last close of an unlinked file is released lazily": {
		"TestHoldsOfAnUnlinkedFileAreReturnedPromptly", "(t.orphans[file] || time.Since", "(time.Since",
	},
	"each mount keeps all data in its own caches": {
		"TestMountsAgreeOnTheOwnersOfChunks", "request.Op == protocol.OpRead && !r.popularFiles[request.Target.Base.ID]", "false",
	},
	"an ended main connection stays attached": {
		"TestVolumesShareOneLinkWhichClosesWhenIdle", "\t\trouter.Close()\n", "\t\t_ = router\n",
	},
	"hedges have no bound": {
		"TestHedgesAreBounded", "r.hedgeCredit -= cost", "",
	},
	"a silent cache gets new calls": {
		"TestFailedCacheDelaysCallsBriefly", "} else if a.isAttached && !call.hasAttemptLocked(a) {", "}\nif a.isAttached && !call.hasAttemptLocked(a) {",
	},
	"a cache that is cut off keeps its calls": {
		"TestFailedCacheDelaysCallsBriefly", "for a verdict\n\t\tr.startProbeLocked(now)\n", "for a verdict\n",
	},
	"a paused primary makes mounts leave the caches": {
		"TestPausedPrimaryLeavesCallsWithTheCaches", "isOnlyStall && isWithinStall && ", "(isOnlyStall || isWithinStall) && ",
	},
	"slow validations make every cache a suspect": {
		"TestSlowValidationsSendNoDataToThePrimary", "return other.isCutOff && ", "return false && ",
	},
	"silent caches send data to the primary": {
		"TestReadsWaitWhileSeveralCachesAreSilent", "isCongested := suspectCount > 1 ||", "isCongested := suspectCount > 100 ||",
	},
	"a slow primary times calls out": {
		"TestSlowValidationsSendNoDataToThePrimary", " && state.answeredAt.Sub(e.attachment.stallSeenAt) > stallMemory", "",
	},
	"heartbeats do not back off": {
		"TestHeartbeatsBackOff", "max(firstDelay, min(age, maxHeartbeatDelay))", "firstDelay",
	},
	"two caches that are cut off block their calls": {
		"TestIdlePrimaryReplacesSeveralFailedCaches", "case r.probes.showsIdlePrimary(stallStart, now),", "case false,",
	},
	"one fast probe shows an idle primary": {
		"TestReadsWaitWhileSeveralCachesAreSilent", "slices.ContainsFunc(h.answered[:], isAgainst)", "slices.ContainsFunc(h.answered[:1], isAgainst)",
	},
	"slow caches get an equal share of calls": {
		"TestSlowCachesMakeNoTail", "weight := 1 / (ratio * ratio * ratio)", "weight := ratio / ratio",
	},
	"each call changes its cache": {
		"TestConsecutiveCallsRarelyChangeTheirCache", "r.run.cost >= maxRunCost*weight", "r.run.cost >= weight",
	},
	"no answer confirms a failure": {
		"TestTwoOfManyFailedCachesDelayCallsBriefly", "\t\tl.confirmFailuresLocked(e, now)\n", "",
	},
	"a call that meets two failed caches waits": {
		"TestTwoOfManyFailedCachesDelayCallsBriefly", "e.call != nil && e.call.addHedgeLocked(hedgeCost, now)", "e.call != nil",
	},
	"a pause lengthens the timeout": {
		"TestPausesLeaveTheTimeoutShort", "roundTrip = min(roundTrip, e.maxSample)", "",
	},
	"a second silent cache times out as soon as the first": {
		"TestSuddenCongestionSendsNothingToThePrimary", "return max(timeout, secondTimeout)", "return timeout",
	},
	"the timeout ignores congestion": {
		"TestSuddenCongestionSendsNothingToThePrimary", "l.getOverdueTimeLocked(), 2*l.pool.linkDelay.get(now))", "minTimeout, 0)",
	},
	"calls wait for the timeout of a congested link": {
		"TestPausedCacheDelaysCallsBrieflyUnderCongestion", "\t\tl.hedgeCallsLocked(now)\n", "",
	},
	"a link with an overdue heartbeat gets new calls": {
		"TestPausedCacheDelaysCallsBrieflyUnderCongestion", "state.isOverdue = true", "",
	},
	"the hedge of a large read costs as much as any": {
		"TestLargeReadWaitsForTheTimeoutUnderCongestion", "hedgeCost*getCallCost(e.call.request)", "hedgeCost",
	},
	"caches have no read window": {
		"TestCongestedCachesShrinkTheReadWindow", "\t\tc.NoteReply(&pending.request, reply, pending.earlierReceivedSize, delay, time.Now())\n", "",
	},
	"large reads are locked at once": {
		"TestLargeReadIsSplitAtChunksAndNotLocked", " || read.usesCaches {", " {",
	},
}

func TestInjectedBugsAreDetected(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for name, entry := range injectedBugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			injectedbug.Bug{Original: entry.original, Replacement: entry.replacement}.RequireFailure(t, "-run", entry.test+"$", ".")
		})
	}
}

func TestInjectedBugsApply(t *testing.T) {
	for name, entry := range injectedBugs {
		t.Run(name, injectedbug.Bug{Original: entry.original, Replacement: entry.replacement}.RequireApplicable)
	}
}
