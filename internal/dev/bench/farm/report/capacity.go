package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"nelmark.example/nelfs/internal/dev/bench/farm/usage"
	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

// Capacity is what one saturated volume delivers with a number of caches.
type Capacity struct {
	Unit       string  `json:"unit"` // of Rate and BareRate
	CacheCount int     `json:"cache_count"`
	Rate       float64 `json:"rate"`
	// BareRate is that of TLS without nelfs: of the same caches together, or of the primary if there is none.
	BareRate          float64       `json:"bare_rate"`
	MutationRate      float64       `json:"mutations_per_second"` // of one workstation beside the load
	PrimaryCallRate   float64       `json:"primary_executed_calls_per_second"`
	Primary           usage.Summary `json:"primary"`
	MedianWorkstation usage.Summary `json:"median_workstation"`
}

func (r *Report) writeCapacities(table io.Writer) {
	if len(r.Capacities) == 0 {
		return
	}
	fmt.Fprintln(table, "\nThe software volume under a load without pauses. BARE is TLS without nelfs, on the same caches together.")
	writeRow(table, "UNIT", "CACHES", "RATE", "FOR EACH CACHE", "BARE", "MUTATIONS/S BESIDE IT", "PRIMARY: EXECUTES", "NELFS", "IDLE", "MIB/S OUT", "MEDIAN WORKSTATION IDLE")
	for _, capacity := range slices.SortedStableFunc(slices.Values(r.Capacities), func(a, b Capacity) int { return cmp.Compare(b.Unit, a.Unit) }) {
		writeRow(table, capacity.Unit, fmt.Sprint(capacity.CacheCount), histogram.FormatNumber(capacity.Rate), histogram.FormatNumber(capacity.Rate/float64(max(capacity.CacheCount, 1))),
			histogram.FormatNumber(capacity.BareRate), histogram.FormatNumber(capacity.MutationRate),
			fmt.Sprintf("%.1f%%", 100*divide(max(0, capacity.PrimaryCallRate-capacity.MutationRate), capacity.Rate)), formatShare(capacity.Primary.ProcessShare),
			formatShare(capacity.Primary.IdleShare), fmt.Sprintf("%.1f", capacity.Primary.SendRate/mebibyte), formatShare(capacity.MedianWorkstation.IdleShare))
	}
}
