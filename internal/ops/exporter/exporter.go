// Package exporter serves a process's Prometheus metrics and health over plain
// HTTP. Anybody may read them, so they name no path, user or client. Every label
// has a fixed set of values, or one for each volume.
package exporter

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	requestTimeout = 10 * time.Second
	// maxScrapeCount bounds what concurrent scrapes take from the calls.
	maxScrapeCount = 4
	listenInterval = time.Second
)

// Source is a server or a mount.
type Source interface {
	collect(out *samples)
	// listProblems returns why the process is not ready.
	listProblems() []string
}

// NewHandler serves /metrics, /healthz and /readyz.
func NewHandler(source Source, getCertificate func() *x509.Certificate) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector(func(out *samples) {
		out.addGauge("certificate_expiry_timestamp_seconds", "When this host's certificate expires.", float64(getCertificate().NotAfter.Unix()))
		source.collect(out)
	}))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}))
	routes.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if problems := source.listProblems(); len(problems) > 0 {
			http.Error(response, strings.Join(problems, "\n"), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(response, "ok")
		}
	})
	return routes
}

// Serve listens on address until ctx ends. It retries, because a busy port must
// not stop the files from being served, and a predecessor may still have it.
func Serve(ctx context.Context, address string, handler http.Handler, logger *slog.Logger) {
	server := &http.Server{Addr: address, Handler: handler, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: 2 * time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	for attempt := 0; ctx.Err() == nil; attempt++ {
		if err := server.ListenAndServe(); attempt == 1 && ctx.Err() == nil {
			logger.Warn("cannot serve metrics; retrying", "error", err, "remedy", "free the port, or change metrics_listen")
		}
		time.Sleep(listenInterval)
	}
}

// collector is an unchecked prometheus.Collector: it describes its metrics as it collects them.
type collector func(*samples)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) { c(&samples{out: out, prefix: "nelfs_"}) }

// samples adds a prefix and labels to the metrics that pass through it.
type samples struct {
	out                     chan<- prometheus.Metric
	prefix                  string
	labelNames, labelValues []string
}

func (s samples) withPrefix(prefix string) *samples {
	s.prefix += prefix
	return &s
}

func (s samples) withLabel(name, value string) *samples {
	count := len(s.labelNames)
	s.labelNames, s.labelValues = append(s.labelNames[:count:count], name), append(s.labelValues[:count:count], value)
	return &s
}

func (s *samples) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(s.prefix+name, help, s.labelNames, nil)
}

func (s *samples) addGauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value, s.labelValues...)
}

func (s *samples) addFlag(name, help string, isSet bool) {
	s.addGauge(name, help, map[bool]float64{true: 1}[isSet])
}

func (s *samples) addCounter(name, help string, value uint64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.CounterValue, float64(value), s.labelValues...)
}

func (s *samples) addHistogram(name, help string, distribution metrics.Distribution) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for index, bucketCount := range distribution.Counts {
		if count += bucketCount; index < len(metrics.BucketBounds) {
			buckets[metrics.BucketBounds[index].Seconds()] = count
		}
	}
	s.out <- prometheus.MustNewConstHistogram(s.describe(name, help), count, distribution.Sum.Seconds(), buckets, s.labelValues...)
}

// addCalls omits counters that are zero, except those of the errors that have
// alerts: Prometheus does not see the step with which a series appears.
func (s *samples) addCalls(counts *metrics.Counts) {
	for op, count := range counts.Calls {
		if count > 0 || protocol.Op(op) == protocol.OpLookup {
			s.withLabel("op", protocol.Op(op).String()).addCounter("calls_total", "Finished calls.", count)
		}
	}
	for index, count := range counts.Errors {
		if errno := unix.Errno(index); count > 0 || errno == unix.EIO || errno == unix.ENOSPC {
			name := unix.ErrnoName(errno)
			if name == "" {
				name = fmt.Sprint("errno", index)
			}
			s.withLabel("errno", name).addCounter("call_errors_total", "Calls that gave an error. Most, such as ENOENT, are ordinary answers.", count)
		}
	}
	for class, distribution := range counts.Durations {
		s.withLabel("class", metrics.Class(class).String()).addHistogram("call_duration_seconds", "Time from a call's arrival to its result, queueing included.", distribution)
	}
	s.addCounter("read_bytes_total", "File data that calls have read.", counts.ReadSize)
	s.addCounter("written_bytes_total", "File data that calls have written.", counts.WrittenSize)
}
