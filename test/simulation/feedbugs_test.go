package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/injectedbug"
)

// feedBugs are in the primary's side of caches. Each names a test of package server, and a pattern of its failure.
var feedBugs = []struct{ name, test, expectedFailure, original, replacement string }{
	{
		"a change is appended at its unlock", "TestChangeIsInFeedAndPendingBeforeItExecutes", "a running change is not in the feed",
		"\t\tt.OnChangeLock(request)\n\t}\n}\n",
		"\t\tgo func() { t.acquire(Request{request.Key, List}, true); t.OnChangeLock(request); t.Unlock(Request{request.Key, List}) }()\n\t}\n}\n",
	},
	{"a directory's entries change unannounced", "TestFeedHasEveryChange/tmpfs", "stale entry", "(request.Mode == Parent || request.Mode == Exclusive)", "(request.Mode == Exclusive)"},
	{"a name changes unannounced", "TestFeedHasEveryChange/tmpfs", "stale entry", "case lockorder.IsNameLock(lock) &&", "case false &&"},
	{
		"a pending name is filled", "TestChangeIsInFeedAndPendingBeforeItExecutes", "a pending name was filled",
		"lock := lockorder.MakeNameLock(directory.ID, name, keylock.Read)\n\tif resolve", "lock := lockorder.MakeNameLock(directory.ID, name+\"/\", keylock.Read)\n\tif resolve",
	},
	{
		"a pending inode is filled", "TestChangeFromBeforeTheFirstCacheIsPending", "a pending inode was filled",
		"f.View.TryLockForFill(file.ID, mode)", "f.View.TryLockForFill(protocol.FileID{}, mode)",
	},
	{"a directory's pending times are filled", "TestChangeIsInFeedAndPendingBeforeItExecutes", "pending times were filled", "f.lockFile(file, keylock.List)", "f.lockFile(file, keylock.Read)"},
	{
		"a fill reads the position last", "TestFillPrecedesChangeThatOverlapsIt", "does not invalidate the fill",
		"== mountChangeCount {\n\t\t\treturn result", "== mountChangeCount {\n\t\t\tresult.Position = f.Feed.GetPosition()\n\t\t\treturn result",
	},
	{
		"holds are granted after the read of the feed", "TestUnlinkSeesHoldOrValidationSeesUnlink", "has freed an open file",
		"l.prepareChecks(checks)", "l.prepareChecks(make([]cachewire.Check, len(checks)))\n\tdefer l.prepareChecks(checks)",
	},
	{"a validation skips the lease", "TestValidationAndForwardWaitForLease", "without a lease", "l.beginValidation()\n\tif err := served.WaitForLease();", "l.beginValidation()\n\tif err := served.Err();"},
	{"a loop's validation skips the lease", "TestValidationAndForwardWaitForLease", "without a lease", "if !served.HasLease() || served.Err() != nil {", "if served.Err() != nil {"},
	{"a loop's validation skips foreign changes", "TestForeignChangeInvalidatesAll", "not in the feed", " || !served.GetFiller().AreExternalChangesRecorded()", ""},
	{"a forward skips the lease", "TestValidationAndForwardWaitForLease", "without a lease", " || !hasLease()", ""},
	{"a validation passes an overdue mutation", "TestOverdueMutationRefusesEveryReply", "passed an overdue mutation", "isComplete && !f.View.Gate.MayHaveOverdue()", "isComplete"},
	{"a validation passes with changes left", "TestOverflowOfFeedInvalidatesAll", "before its cache had all changes", "nextCursor, nextCursor == position", "nextCursor, true"},
	{"an overflow goes unnoticed", "TestOverflowOfFeedInvalidatesAll", "overwritten changes are lost", "if position-cursor > Capacity {", "if false {"},
	{"a foreign change goes unnoticed", "TestForeignChangeInvalidatesAll", "not in the feed", "externalState{changeCount: f.Watch.GetChangeCount(), ", "externalState{"},
	{"a recheck announces nothing", "TestRecheckFindsUnannouncedChange", "has missed a change", "\t\t\t\tf.Feed.Append(key)\n", "\t\t\t\t_ = key\n"},
	{"a fill replaces the attributes to recheck", "TestRecheckFindsUnannouncedChange", "hides the change", "(earlier.attributeHash == hash || !earlier.isRechecked)", "earlier.expiry > 0"},
	{"a loop's validation skips an overdue recheck", "TestOverdueRecheckInvalidatesAll", "outlasts its recheck", " && !f.rechecks.isOverdue()", ""},
	{"a shared fill ignores the feed", "TestFeedHasEveryChange/tmpfs", "shared fill is stale", "if ends.getEnd(key).Load() > position {", "if ends.getEnd(key) == nil {"},
	{"a shared absence ignores the feed", "TestFeedHasEveryChange/tmpfs", "shared fill is stale", "\tif s.result.IsAbsent {\n", "\tif false {\n"},
	{"a shared fill ignores foreign changes", "TestFillIsSharedOnceWithEachOtherCache", "another process's change", "return ends.all.Load() <= position", "return true"},
	{"a shared fill has its whole lifetime", "TestFillIsSharedOnceWithEachOtherCache", "outlasts the original", "result.Inodes[index].Lifetime -= age", "_ = index"},
	{"a cache gets a shared fill twice", "TestFillIsSharedOnceWithEachOtherCache", "cannot get a new result", " || shared.receivers.Or(s.bit)&s.bit != 0", ""},
	{"a fill during a change is shared", "TestFillDuringChangeIsNotShared", "pending directory was shared", "if inode.Attributes.IsDirectory() && !inode.HasContents {", "if false {"},
	{"a remount goes unnoticed", "TestRemountInvalidatesAll", "remount is not in the feed", " && !f.hasMountChangedLocked() {", " {"},
	{"a remount leaves the tree's flags", "TestRemountInvalidatesAll", "has the earlier flags", "\tt.mountFlags.Store(status.Flags)\n\texport,", "\texport,"},
	{"a second remount hides the first", "TestRemountThatIsUndoneInvalidatesItsFills", "between two remounts stays valid", "mountChangeCount := f.recordMountChanges()", "mountChangeCount := f.external.mounts.ReadCount()"},
	{"a mount inside the export goes unnoticed", "TestOnlyMountsInsideExportInvalidateAll", "mount is not in the feed", "parts = append(parts, \"/\"+path)", ""},
	{"a mount elsewhere empties the caches", "TestOnlyMountsInsideExportInvalidateAll", "has emptied the caches", "err == nil && filepath.IsLocal(path) {\n\t\t\tparts", "err == nil {\n\t\t\tparts"},
	{"chattr goes unnoticed on an older kernel", "TestCloseReportsFlagsThatTheKernelDoesNot", "flags is not in the feed", "w.handleClose(cmp.Or(file, directory))", "_ = cmp.Or(file, directory)"},
	{
		"a removed directory elsewhere empties the caches", "TestRemovedDirectoryOutsideExportInvalidatesOnlyItself", "has emptied the caches",
		"w.notifyListener(directory)", "w.countChange()",
	},
	{"a new security policy goes unnoticed", "TestSecurityPolicyChangeInvalidatesAll", "policy is not in the feed", "state.policyStatus = content", ""},
	{"a cache decides for root under a security policy", "TestSecurityPolicyChangeInvalidatesAll", "may decide for root", "return f.external.policyStatus == nil", "return true"},
	{"a noexec mount goes unnoticed", "TestFillReportsNoexecMount", "on a noexec mount", "if file.CheckAccess(bit) == nil {", "if true {"},
	{"an atime changes unannounced", "TestAccessTimeUpdateIsChange", "update is not in the feed", "\tf.Append(key)\n\treturn read", "\treturn read"},
	{"a cache reads a file whose atime is due", "TestAccessTimeUpdateIsChange", "without its atime", "isQuiescent && validity > 0;", "isQuiescent && validity > -time.Hour;"},
	{"a fill updates the atime", "TestAccessTimeUpdateIsChange", "a fill has updated the atime", "opened, err = f.Tree.OpenFile(file.ID, unix.O_RDONLY|unix.O_NOATIME)", "opened, err = f.Tree.OpenFile(file.ID, unix.O_RDONLY)"},
	{"a pending atime is a flag", "TestAccessTimeUpdateIsPendingUntilLastReadEnds", "a pending atime was filled", "r.pendingCount.Add(-1)", "r.pendingCount.Store(0)"},
	{"a fill shows deferred writes", "TestFillShowsOnlyDurableWrites", "that a crash could remove", "if !v.IsDurable(file) {", "if false {"},
	{"page version 0 is kept", "TestFileWithoutPageVersionIsNotReadable", "may keep page version 0", "; result.PageVersion == 0 {", "; false {"},
	{"page ownership changes unannounced", "TestPageOwnershipIsChange", "owner of the pages is not in the feed", " && !lockorder.IsPagesLock(lock):", ":"},
	{"a file with a page owner is filled", "TestPageOwnershipIsChange", "with a page owner was filled", " || f.Pages.HasPageOwner(file.ID)", ""},
	{"a file is filled during a claim", "TestClaimOfPagesIsPending", "being claimed was filled", "!f.Keys.GetVersion(lockorder.MakePagesLock(file.ID).Key).IsCurrent() || ", ""},
	{"pages are granted before the log has them", "TestValidationGrantsPagesOnlyAfterLogHasThem", "would not wait for these pages", "!isUnlogged && ", "(!isUnlogged || true) && "},
	{"a reply overtakes a recall", "TestResizeAfterValidationRefreshesReader", "may overtake the recall", "checked.RecallCount = main.recallCount.Load()", ""},
	{"accounts are not validated", "TestRevocationAppliesToNextValidation", "group file does not apply", "case check.AccountVersion != 0 &&", "case false &&"},
	{"validations ignore the map's revocations", "TestRevocationAppliesToNextValidation", "revocation does not apply", "listed, _ = s.resolver.removeRevoked(uid, listed)", ""},
	{"an ended connection is validated", "TestClientEndsWithItsMainConnection", "for an ended connection", "case main.ctx.Err() != nil:", "case false:"},
	{"a canceled call keeps its holds", "TestCancellationTakesBackHoldsOfItsTag", "has kept its holds", "account.UndoGrant(slot.file, slot.holds)", ""},
	{"a canceled call is validated later", "TestCancellationTakesBackHoldsOfItsTag", "a canceled call was validated", "slot.isCanceled = true", ""},
	{"a canceled forward keeps its holds", "TestCancellationDuringForwardTakesBackItsHolds", "has kept its holds", "defer account.UndoGrant(file, holds)", ""},
	{"a failing mkdir invalidates its directory", "TestMkdirOfExistingNameIsNoChange", "has invalidated", "p.rejectExistingName(b)", "error(nil)"},
	{"a listing's later parts miss foreign changes", "TestEveryPartOfListingFollowsForeignChange", "has the removed name", " || request.IsShared", ""},
	{"a change through a link elsewhere goes unnoticed", "TestChangeThroughLinkOutsideExportInvalidatesItsFile", "not in the feed", "|unix.FAN_REPORT_FID", ""},
	{"an encrypted file is filled", "TestEncryptedFilesAreNotFilled", "encrypted file was filled", " || file.IsEncrypted()", ""},
	{"any server may cache", "TestOnlyAllowedServersMayCache", "may not cache", "if !slices.Contains(h.listAllowedCaches(), host) {", "if false {"},
	{"old mounts get advertisements", "TestOnlyMountsWithTheFeatureGetAdvertisements", "got an advertisement", "\t\tif main.usesCaches.Load() {", "\t\tif true {"},
}

func TestInjectedFeedBugsAreDetected(t *testing.T) {
	if !*injectAllBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for _, bug := range feedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			failure := injectedbug.Bug{Original: bug.original, Replacement: bug.replacement}.RequireFailure(t, "-run", "^"+bug.test+"$", "../../internal/server")
			require.Regexp(t, bug.expectedFailure, failure)
		})
	}
}
