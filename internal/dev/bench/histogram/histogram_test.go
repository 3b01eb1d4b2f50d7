package histogram

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSummaryMatchesSortedLatencies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		latencies := rapid.SliceOfN(rapid.Int64Range(0, int64(time.Hour)), 1, 500).Draw(t, "latencies")
		var parts [2]Histogram
		var total int64
		for index, latency := range latencies {
			parts[index%2].Record(time.Duration(latency))
			total += latency
		}
		parts[0].Merge(&parts[1])
		summary := parts[0].Summarize()

		require.EqualValues(t, len(latencies), summary.Count)
		require.EqualValues(t, total/summary.Count, summary.Mean)
		slices.Sort(latencies)
		for percent, actual := range map[int]time.Duration{50: summary.P50, 99: summary.P99, 100: summary.Max} {
			expected := time.Duration(latencies[(percent*len(latencies)+99)/100-1])
			require.GreaterOrEqual(t, actual, expected)
			require.LessOrEqual(t, actual, expected+expected/64)
		}
	})
}
