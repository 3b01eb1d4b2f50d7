package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestContinuationReportsOnlyAnAbsentName(t *testing.T) {
	f := startFixture(t, "ext4")
	p := f.newProbe(identity.NewChecker())
	for _, path := range []string{"absent", "show/absent", "show/shot/absent", "show/latest", filePath, "private/file", "private/absent"} {
		p.warmUp(asRoot(makePathRequest(protocol.OpLookup, path)))
	}
	for _, test := range []struct {
		path         string
		parentCount  int
		continuation string
		foundCount   int // or -1 if the reply must be as without the continuation
	}{
		{"show/shot", 1, "absent", 0},
		{"show/shot", 1, "shot/absent/file", 1},
		{"show/shot", 2, "show/shot/absent", 2},
		{"show/shot", 1, "shot/file", -1},
		{"show/shot", 1, "shot", -1},
		{"show/shot", 1, "latest/absent", -1},
		{"show/shot", 2, "private/absent", -1},
		{"show/shot", 3, "absent", -1},
		{"show/shot", 0, "absent", -1},
		{"show/shot", 2, "../absent", -1},
		{"show/shot", 2, "/absent", -1},
		{"show/latest", 1, "absent", -1},
		{"show/absent", 1, "absent", -1},
		{"private", 1, "absent", -1},
		{filePath, 1, "absent", -1},
	} {
		request := makePathRequest(protocol.OpAccess, test.path)
		request.Mode, request.Flags = unix.X_OK, protocol.FlagFollow
		expected, holdCount := p.warmUp(request), p.main.link.Account.GetCount()
		request.SetContinuation(test.parentCount, test.continuation)
		actual := p.warmUp(request)
		assert.Equal(t, holdCount, p.main.link.Account.GetCount(), "%+v", test)
		if continuation := actual.CutContinuation(); test.foundCount < 0 {
			assert.Nil(t, continuation, "%+v", test)
		} else {
			require.NotNil(t, continuation, "%+v", test)
			assert.Len(t, continuation.Entries, test.foundCount, "%+v", test)
		}
		actual.Tag, actual.Clock, actual.AllowsSecondary = expected.Tag, expected.Clock, expected.AllowsSecondary
		assert.Equal(t, expected, actual, "%+v", test)
	}
}
