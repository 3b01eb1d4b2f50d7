package simulation

import (
	"testing"

	"nelmark.example/nelfs/test/injectedbug"
)

// readPathBug needs an interleaving within one call, or a real socket, which no seed reaches. A test of package server must fail with it.
type readPathBug struct{ name, test, original, replacement string }

var readPathBugs = []readPathBug{
	{"the name is not validated", "AbsenceDuringMutation", "p.nameVersion.IsCurrent() && p.IsCurrent()", "p.IsCurrent()"},
	{"the directories are not validated", "OverlappingMutation", "p.nameVersion.IsCurrent() && p.IsCurrent()", "p.nameVersion.IsCurrent()"},
	{"the inode is not validated", "OverlappingMutation", "!version.IsCurrent() || !path.isCurrent()", "version != version || !path.isCurrent()"},
	{"a read is not validated", "OverlappingWrite", "case !version.IsCurrent():", "case version != version:"},
	{"a held key has a current version", "AbsenceDuringMutation", "v.value&holderMask == 0 && ", ""},
	{"an outdated call keeps its holds", "OverlappingMutation", "call.Account.UndoGrant(file.ID, holds)", ""},
	{
		"holds are published after the validation", "UnlinkAfterValidation",
		"isGranted := isUsable && call.Account.TryGrant(file.ID, holds)", "isGranted := isUsable\ndefer call.Account.Grant(file.ID, holds)",
	},
	{"deferred writes are visible", "UnsettledFile", "return r.View.IsDurable(file.ID) && ", "return "},
	{"page owners are ignored", "UnsettledFile", " && !r.Coherence.HasPageOwner(file.ID)", ""},
	{"immediate calls overtake an overdue mutation", "OverdueMutation", "if r.View.Gate.MayHaveOverdue() {", "if false {"},
	{"foreign changes are checked only once", "ForeignChange", "{ w.watch = nil }", "{}"},
	{"the user database is checked only once", "Revocation", "e.hasUsers = false", ""},
	{"a dropped group denies no search", "DroppedGroup", "if user.Claimed != nil && !r.maySearchAsClaimed(", "if false && !r.maySearchAsClaimed("},
	{"a dropped group denies no open", "DroppedGroup", "if user.Claimed != nil && identity.RunCheck(", "if false && identity.RunCheck("},
	{"permissions may change between two lookups", "DroppedGroup", "p.directoryVersions = w.versions", ""},
	{"a dropped group denies no reading", "DroppedGroup", "(user.Claimed == nil || canOpen(user.Claimed)) && ", ""},
	{"a check may open a device", "DeviceThatReplaces", "Attr_set: unix.MOUNT_ATTR_NODEV, ", ""},
	{"a revoked handle still reads", "Revocation", "if user.HasShrunk && call.Request.Handle != nil {", "if false {"},
	{"paths are opened as the server", "UnusualCalls", "Personality: uint16(id), ", ""},
	{"access is checked as the server", "ImmediateReplies", " && setFileID(unix.SYS_SETFSUID, user.UID)", ""},
	{"a lookup may read the disk", "UnusualCalls", "r.how.Resolve |= ResolveCached", "r.how.Resolve &^= ResolveCached"},
	{"a read may update the atime", "ReadThatNeedsTheDisk", "&& t.mayUpdateAccessTime(&file.Attributes)", "&& false"},
	{"a readlink may update the atime", "SymlinkThatNeeds", "if t.mayUpdateAccessTime(&file.Attributes) || ", "if "},
	{"a readlink may read the disk", "SymlinkThatNeeds", " && !isRecent(getTargetID(file.ID))", " && false"},
	{"an inner component passes for the last", "UnusualCalls", "case !isLast:", "case false:"},
	{"a miss needs no search permission", "UnseenName", "if errno == 0 && w.closeAtPath(fd, path) {", "if errno != 0 || w.closeAtPath(fd, path) {"},
	{"a dropped group denies no miss", "UnseenName", "if user.Claimed != nil && !r.maySearchAsClaimed(w, user, &p, path) {", "if user.Claimed = nil; false {"},
	{"one call's search permits the next", "UnseenName", "e.call.SearchedDirectory = protocol.FileID{}", "_ = protocol.FileID{}"},
	{"a search permits another directory", "SearchedDirectory", "!isKnown || p.Last.Parent != call.SearchedDirectory", "!isKnown"},
	{"the lease is checked only before the call", "ReplyWaitsForLease", "if c.volume.HasLease() { //", "if true { //"},
	{"a loop waits for a token", "LoopDoesNotWaitForALock", "c.newTask(request, tokens.tryAcquire)", "c.newTask(request, c.acquireAsReader)"},
	{"a loop waits for a client", "LoopDoesNotWaitForAClient", "\tc.stream.StartFlush()\n\tswitch {", "\tc.stream.Flush()\n\tswitch {"},
	{"a vacant loop gets no successor", "LoopDoesNotWaitForALock", "_ = l.standby.Control(l.arm)", ""},
	{"buffered requests are forgotten", "PipelinedRequests", "c.readerMu.Unlock(); hasMore {", "c.readerMu.Unlock(); hasMore && false {"},
}

func (b readPathBug) getBug() injectedbug.Bug {
	return injectedbug.Bug{Original: b.original, Replacement: b.replacement}
}

func TestInjectedReadPathBugsAreDetected(t *testing.T) {
	bugs := readPathBugs[:1]
	if *injectAllBugs {
		bugs = readPathBugs
	}
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Logf("%.300s", bug.getBug().RequireFailure(t, "../../internal/server", "-run", bug.test))
		})
	}
}
