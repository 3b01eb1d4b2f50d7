package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
)

func newExpander(limit int) *SymlinkExpander {
	var request Request
	request.SetSymlinkLimit(limit)
	expander := new(SymlinkExpander)
	expander.Reset(&request)
	return expander
}

func TestFollowStaysBelowTheBase(t *testing.T) {
	for _, test := range []struct {
		path, target string // the third component is the symlink
		baseIndex    int
		nextPath     string // empty if it is not followed
	}{
		{"a/b/link", "c", 1, "c"},
		{"a/b/link/x/y", "./c//d/", 1, "c/d/x/y"},
		{"a/b/link/x", "../c", 0, "c/x"},
		{"a/b/link/x", "./../..", -1, "x"},
		{"a/b/link/x", "../../..", 0, ""},
		{"a/b/link/x", "c/../d", 0, ""},
		{"a/b/link/x", "/c", 0, ""},
		{"a/b/link", "c/", 0, ""},
		{"a/b/link", "c/.", 0, ""},
		{"a/b/link", "..", 0, ""},
		{"a/b/link/x", strings.Repeat("c/", MaxPathSize/2-1), 0, ""},
	} {
		baseIndex, nextPath, isFollowed := newExpander(1).Follow(test.path, 3, []byte(test.target))
		require.Equal(t, []any{test.baseIndex, test.nextPath, test.nextPath != ""}, []any{baseIndex, string(nextPath), isFollowed}, "%+v", test)
	}
}

func TestFollowCountsEntriesOfAllSegments(t *testing.T) {
	expander := newExpander(3)
	for _, step := range []struct {
		path, target          string
		foundCount, baseIndex int
	}{{"a/link/x", "b/c/link", 2, 0}, {"b/c/link/x", "../link", 3, 2}, {"link/x", "../d", 1, 0}} {
		baseIndex, _, isFollowed := expander.Follow(step.path, step.foundCount, []byte(step.target))
		require.True(t, isFollowed)
		require.Equal(t, step.baseIndex, baseIndex, "%+v", step)
	}
	_, _, isFollowed := expander.Follow("d/x", 1, []byte("e"))
	require.False(t, isFollowed, "the limit is reached")
	require.Len(t, expander.Targets, 3)
}

func TestCutSegmentLeavesTheResultToTheLast(t *testing.T) {
	directory, symlink := Entry{Attributes: Attributes{Mode: unix.S_IFDIR}}, Entry{Attributes: Attributes{Mode: unix.S_IFLNK}}
	var reply Reply
	require.NoError(t, codec.Decode(codec.Append(nil, &Reply{
		Entries: []Entry{directory, symlink, symlink}, FollowedTargets: [][]byte{[]byte("target")}, Granted: HoldReference,
	}), &reply))
	require.Equal(t, &Reply{Status: StatusSymlink, Errno: unix.ELOOP, Entries: []Entry{directory, symlink}, Data: []byte("target")}, reply.CutSegment())
	require.Nil(t, reply.CutSegment())
	require.Equal(t, []any{[]Entry{symlink}, HoldReference}, []any{reply.Entries, reply.Granted})
}
