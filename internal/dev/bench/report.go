package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

func (r Result) sortRunsByRate() []Sample {
	return slices.SortedFunc(slices.Values(r.Runs), func(a, b Sample) int { return cmp.Compare(a.Rate, b.Rate) })
}

// computeRatios sets Median and TimeRatio in one measurement's result for each directory.
func computeRatios(results []Result) {
	for index := range results {
		result := &results[index]
		result.Median = result.sortRunsByRate()[(len(result.Runs)-1)/2]
		result.TimeRatio = result.Median.Rate / results[0].Median.Rate
	}
}

// WriteTable prints each result's median run and the range of its rates.
func WriteTable(output io.Writer, results []Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CASE\tDIRECTORY\tMEAN\tP50\tP99\tOPERATIONS/S\tRANGE\tTIME RATIO\tROOFLINE RATIO")
	for _, result := range results {
		median, runs := result.Median, result.sortRunsByRate()
		rooflineRatio := "-"
		if result.Roofline > 0 {
			rooflineRatio = histogram.FormatNumber(1 / median.Rate / result.Roofline.Seconds())
		}
		fmt.Fprintf(table, "%s\t%q\t%v\t%v\t%v\t%s\t%s-%s\t%s\t%s\n", result.Name, result.Directory,
			histogram.Round(median.Mean), histogram.Round(median.P50), histogram.Round(median.P99),
			histogram.FormatNumber(median.Rate), histogram.FormatNumber(runs[0].Rate), histogram.FormatNumber(runs[len(runs)-1].Rate), histogram.FormatNumber(result.TimeRatio), rooflineRatio)
	}
	return table.Flush()
}
