package simulation

import "testing"

// cacheServerBugs are readPathBugs with which a test of package server/cache must fail.
var cacheServerBugs = []readPathBug{
	{
		"an evicted entry stays valid", "EvictionInvalidates", "if now >= entry.expiry || !entry.IsValid() {",
		"if now >= entry.expiry {\ndefer entry.isInvalid.Store(false)",
	},
	{
		"a call joins the validation in flight", "DoesNotJoin", "w.validated = r.finishLocked(w.validated[:0])",
		"w.validated = r.finishLocked(w.validated[:0])\nfor _, c := range r.queued { w.sendOrQueueAnswer(c) }\nr.queued = nil",
	},
	{"the wrong changes count as repeated", "OverlappingValidations", "result.Changes[len(result.Changes)-newCount:]", "result.Changes[:newCount]"},
	{"a fill outlasts an earlier invalidation", "FillThatArrives", "*v.getChangeEnd(change) = position + 1", ""},
	{"a fill outlasts an earlier reset", "FillThatArrives", "v.resetEnd = position + 1", ""},
	{
		"a late listing belongs to the next entry of its directory", "LateListing", "return entries.AddListing(origin, f.inode, ",
		"return entries.AddListing(origin, entries.FindInode(f.file, 0), ",
	},
	{
		"a reply depends on the key of an inode", "DependsOnEntries", "&& c.answer.isCurrent()",
		"&& (c.answer.isCurrent() || c.getVolume().entries.FindInode(c.answer.getLastInode().ID, 0) != nil)",
	},
	{"a reply does not depend on its names", "NextCallSees", "if !name.IsValid() {", "if name == nil {"},
	{"a reply does not depend on its inodes", "NextCallSees", "if !inode.IsValid() {", "if inode == nil {"},
	{"a reply does not depend on a directory's contents", "NextCallSees", "return a.outcome != outcomeFound || a.getLastInode().HasCurrentContents()", "return true"},
	{"a reset leaves the computed replies valid", "NextCallSees", "previous.isInvalid.Store(true)", ""},
	{"a change spares the entry that was filled at its position", "NextCallSees", "entry.position > position {", "entry.position >= position {"},
	{"the verdict is ignored", "RevocationApplies", "return result.Verdict == cachewire.VerdictValid && ", "return "},
	{"an account's version is not checked", "RevocationApplies", "check.AccountVersion = a.account.Value.Version", ""},
	{"a revoked handle reads from a cache", "RevocationApplies", "if user.HasShrunk || request.Length", "if request.Length"},
	{"a cache checks no permission", "VerdictOfOneUser", "return p.worker.checker.IsPermitted(user, p.worker.directories, target, mask)", "return true"},
	{"a cache checks no search", "RepliesEqual", "w.directories = append(w.directories, directory.Class)", "_ = w"},
	{"a cache ignores dropped groups", "RepliesEqual", "(user.Claimed == nil || c.checkPath(user.Claimed, mask)) && ", ""},
	{"a proxy inode has no ACL", "RepliesEqual", `if expected.acl != "" {`, "if false {"},
	{"a cache does not squash root", "VerdictOfOneUser", "auth.FindClaim(p.request, p.call.attachment.isRootHost)", "auth.FindClaim(p.request, true)"},
	{"a cache takes any handle", "UnauthenticRequest", "errno != 0 || request.Flags&^knownFlags != 0 {", "errno != errno || request.Flags&^knownFlags != 0 {"},
	{"a cache grants no hold", "OpenFileSurvives", "UID: a.uid, Holds: a.holds, ", "UID: a.uid, "},
	{"a cached read leaves the atime", "FirstReadAfterChange", "return hasType && last.IsReadable", "return hasType"},
	{"blocks of two versions are joined", "AnotherPageVersion", "if result.PageVersion != f.inode.Value.PageVersion || uint64(len(result.Data)) != f.length {",
		"if result.PageVersion = f.inode.Value.PageVersion; uint64(len(result.Data)) != f.length {"},
	{"data outlasts its page version", "NextCallSees", "pageVersion^file.Generation, offset)", "file.Generation, offset)"},
	{"a followed symlink keeps its hold", "FollowedSymlink", "call.Account.UndoGrant(earlier.GrantedFile, earlier.Granted)", ""},
	{"entries never expire", "OnlyAbsentNamesOutlast", "if entry == nil || now >= entry.expiry {", "if entry == nil {"},
	{"a contended key is filled after each change", "ContendedKeyIsForwarded", "&& !v.server.options.RefillsContendedKeys {", "&& false {"},
	{"a listing outlasts the move of its directory", "NextCallSees/parent_in_a_listing", "v.makeKey(directory.serialNumber, ", "v.makeKey(directory.ID.Inode, "},
	{"data fills exceed the memory", "ReadsThatExceedTheMemory", " && !c.admitDataFills() {", " && false {"},
	{"each first read is forwarded", "OnlyOneLargeRead", "existing := v.herds[file]; existing != nil {", "existing := v.herds[file]; false {"},
	{"each call has a fill of its own", "ShareOneFill", "v.fills[started.fillKey] = started", ""},
}

// expiredAccountBug is a readPathBug with which a test of package identity must fail.
var expiredAccountBug = readPathBug{
	"an account passes validations after its lease", "AccountVersionEndsWithTheLease", "entry != nil && !entry.needsRenewal(now) {\n\t\treturn entry.account\n", "entry != nil {\n\t\treturn entry.account\n",
}

func TestInjectedCacheServerBugsAreDetected(t *testing.T) {
	bugs := cacheServerBugs[:1]
	if *injectAllBugs {
		bugs = cacheServerBugs
		t.Run(expiredAccountBug.name, func(t *testing.T) {
			expiredAccountBug.getBug().RequireFailure(t, "../../internal/state/identity", "-run", expiredAccountBug.test)
		})
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Logf("%.300s", bug.getBug().RequireFailure(t, "../../internal/server/cache", "-run", bug.test))
		})
	}
}
