package farm

import (
	"context"
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/localcluster"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// metricsClient uses no proxy from the environment, and leaves no connection open.
var metricsClient = http.Client{Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

// counters are the calls that a node has counted. They come from its Prometheus
// metrics, which are the same in every version.
type counters struct {
	calls report.Calls
	// requestCount includes the control requests.
	requestCount float64
}

// subtract returns the increase since earlier. A server that has restarted counts from zero.
func (c counters) subtract(earlier counters) counters {
	if c.requestCount >= earlier.requestCount {
		c.calls.Add(earlier.calls, -1)
		c.requestCount -= earlier.requestCount
	}
	return c
}

func readAllCounters(ctx context.Context, nodes []localcluster.Node) ([]counters, error) {
	all := make([]counters, len(nodes))
	return all, forEach(ctx, nodes, func(index int, node localcluster.Node) (err error) {
		if all[index], err = readCounters(ctx, node.GetMetricsAddress(), "nelfs_mount_", "nelfs_server_", "nelfs_cache_"); err != nil {
			return fmt.Errorf("read the metrics of %s (see %s): %w", node.GetName(), node.GetLogPath(), err)
		}
		return nil
	})
}

// readCounters sums the metrics with the given prefixes.
func readCounters(ctx context.Context, address string, prefixes ...string) (counted counters, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return counted, err
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return counted, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, prefix := range prefixes {
		sumCounters := func(name string) (sum float64) {
			for _, metric := range families[prefix+name].GetMetric() {
				sum += metric.GetCounter().GetValue()
			}
			return sum
		}
		counted.requestCount += sumCounters("calls_total")
		counted.calls.ReadSize += sumCounters("read_bytes_total")
		counted.calls.WrittenSize += sumCounters("written_bytes_total")
		for _, metric := range families[prefix+"call_duration_seconds"].GetMetric() {
			count := &counted.calls.ReadingCount
			for _, label := range metric.GetLabel() {
				if class := label.GetValue(); label.GetName() == "class" && (class == metrics.ClassWrite.String() || class == metrics.ClassMutation.String()) {
					count = &counted.calls.ChangingCount
				}
			}
			*count += float64(metric.GetHistogram().GetSampleCount())
			counted.calls.WaitSeconds += metric.GetHistogram().GetSampleSum()
		}
	}
	return counted, err
}
