package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStallOfBothMountsIsAnOutage(t *testing.T) {
	first := &worker{slowCalls: []interval{{time.Second, 2 * time.Second}}}
	for _, c := range []struct {
		second   []interval
		expected bool
	}{
		{nil, false},
		{[]interval{{2 * time.Second, 3 * time.Second}}, false},
		{[]interval{{0, 600 * time.Millisecond}, {1050 * time.Millisecond, 2 * time.Second}}, true},
	} {
		require.Equal(t, c.expected, hasCommonStall([2]*worker{first, {slowCalls: c.second}}), c.second)
	}
}
