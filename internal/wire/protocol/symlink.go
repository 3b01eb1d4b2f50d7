package protocol

import (
	"bytes"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A walk that stops at a symlink costs a further call, for the symlink's target and the rest of the path. With
// SetSymlinkLimit, a server may make that call itself. Its reply then joins those of all these segments:
//
//   - Entries has those of each segment, and FollowedTargets the Data of each but the last.
//   - All else is the last segment's. A symlink that the server has followed has no hold.
//
// The client still decides whether to follow each symlink, and discards the later segments if it does not.

// MaxFollowCount bounds Reply.FollowedTargets.
const MaxFollowCount = 8

// SetSymlinkLimit lets the server follow up to count symlinks in the path of a call that changes nothing.
// The value travels in Device, which a server of 06d6d31 ignores in such a call.
func (r *Request) SetSymlinkLimit(count int) { r.Device = uint64(count) }

// SymlinkExpander gives the segments of one call. The primary and its caches share it.
type SymlinkExpander struct {
	// Targets are those of the symlinks that Follow has accepted.
	Targets [][]byte

	remainingCount, entryCount int
	// directories has the index in Entries of each directory from the base, which has -1, to the start of the segment.
	directories []int
	paths       []byte // of the segments after the first
}

// Reset starts the first segment of request. It invalidates the earlier results, and keeps their memory.
func (e *SymlinkExpander) Reset(request *Request) {
	clear(e.Targets)
	*e = SymlinkExpander{Targets: e.Targets[:0], remainingCount: int(min(request.Device, MaxFollowCount)), directories: append(e.directories[:0], -1), paths: e.paths[:0]}
}

// Follow takes a segment that has found foundCount components of path, of which the last is a symlink to target. It returns
// the next segment: its base, as an index in Entries or -1 for the call's own, and its path. It refuses a target that
// is absolute or leaves the call's base, has ".." after a name, or would end the path with anything but a name.
func (e *SymlinkExpander) Follow(path string, foundCount int, target []byte) (baseIndex int, nextPath []byte, isFollowed bool) {
	for range foundCount {
		_, path, _ = strings.Cut(path, "/")
	}
	if e.remainingCount == 0 || len(target) == 0 || target[0] == '/' {
		return 0, nil, false
	}
	e.remainingCount--
	for index := range foundCount - 1 {
		e.directories = append(e.directories, e.entryCount+index)
	}
	e.entryCount += foundCount
	start, endsWithName := len(e.paths), false
	for name := range bytes.SplitSeq(target, []byte("/")) {
		switch endsWithName = false; {
		case len(name) == 0 || string(name) == ".":
		case string(name) != "..":
			e.paths, endsWithName = append(append(e.paths, name...), '/'), true
		case len(e.paths) > start || len(e.directories) == 1:
			return 0, nil, false
		default: // the user has searched the directory that this leaves
			e.directories = e.directories[:len(e.directories)-1]
		}
	}
	if e.paths = append(e.paths, path...); path == "" && endsWithName {
		e.paths = e.paths[:len(e.paths)-1]
	}
	if nextPath = e.paths[start:]; path == "" && !endsWithName || 2*e.entryCount+len(nextPath) > MaxPathSize {
		return 0, nil, false
	}
	e.Targets = append(e.Targets, target)
	return e.directories[len(e.directories)-1], nextPath, true
}

// CutSegment removes the first segment from a reply that has FollowedTargets, and returns it.
// It returns nil, and leaves the reply as it is, if that has only one.
func (r *Reply) CutSegment() *Reply {
	count := 1 + slices.IndexFunc(r.Entries, func(entry Entry) bool { return entry.Attributes.GetType() == unix.S_IFLNK })
	if len(r.FollowedTargets) == 0 || count == 0 {
		return nil
	}
	first := &Reply{Status: StatusSymlink, Errno: unix.ELOOP, Entries: r.Entries[:count:count], Data: r.FollowedTargets[0]}
	r.Entries, r.FollowedTargets = r.Entries[count:], r.FollowedTargets[1:]
	return first
}
