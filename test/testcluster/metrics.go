package testcluster

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"nelmark.example/nelfs/internal/dev/localcluster"
)

// ReadMetricSums adds up the samples of a server that match pattern. The first group of pattern is the key of the
// result, and the second is the value. It returns nothing for a server that is dead or paused.
func (c *Cluster) ReadMetricSums(server int, pattern *regexp.Regexp) map[string]float64 {
	return readMetricSums(c.local.ListServers()[server], pattern)
}

func readMetricSums(server localcluster.Node, pattern *regexp.Regexp) map[string]float64 {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+server.GetMetricsAddress()+"/metrics", nil) // The URL is valid.
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil {
		return nil
	}
	sums := map[string]float64{}
	for _, match := range pattern.FindAllSubmatch(page, -1) {
		value, _ := strconv.ParseFloat(string(match[2]), 64) // Prometheus wrote it.
		sums[string(match[1])] += value
	}
	return sums
}
