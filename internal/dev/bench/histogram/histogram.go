// Package histogram records latencies in constant memory.
package histogram

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"sync/atomic"
	"time"
)

// Each power of two is divided into 2^precisionBits buckets, so a quantile
// overstates the true value by less than 1/64.
const precisionBits = 6

// Histogram is safe for concurrent use. The zero value is empty.
type Histogram struct {
	buckets [(64 - precisionBits) << precisionBits]atomic.Int64
	total   atomic.Int64
}

// Summary describes the latencies in a Histogram. Mean is exact.
type Summary struct {
	Count int64         `json:"count"`
	Mean  time.Duration `json:"mean_ns"`
	P50   time.Duration `json:"p50_ns"`
	P99   time.Duration `json:"p99_ns"`
	Max   time.Duration `json:"max_ns"`
}

// Record adds one latency, which must not be negative.
func (h *Histogram) Record(latency time.Duration) {
	shift := max(bits.Len64(uint64(latency))-precisionBits-1, 0)
	h.buckets[shift<<precisionBits+int(latency>>shift)].Add(1)
	h.total.Add(int64(latency))
}

// Merge adds all latencies of other.
func (h *Histogram) Merge(other *Histogram) {
	for index := range h.buckets {
		h.buckets[index].Add(other.buckets[index].Load())
	}
	h.total.Add(other.total.Load())
}

// encodedHistogram has the buckets that are not empty, by index.
type encodedHistogram struct {
	Buckets map[int]int64
	Total   int64
}

// MarshalJSON implements json.Marshaler, so that hosts can merge their histograms.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded := encodedHistogram{map[int]int64{}, h.total.Load()}
	for index := range h.buckets {
		if count := h.buckets[index].Load(); count > 0 {
			encoded.Buckets[index] = count
		}
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler for an empty histogram.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var encoded encodedHistogram
	if err := json.Unmarshal(text, &encoded); err != nil {
		return err
	}
	for index := range h.buckets {
		h.buckets[index].Store(encoded.Buckets[index])
	}
	h.total.Store(encoded.Total)
	return nil
}

// Summarize returns the zero Summary for an empty histogram.
func (h *Histogram) Summarize() Summary {
	var count int64
	for index := range h.buckets {
		count += h.buckets[index].Load()
	}
	if count == 0 {
		return Summary{}
	}
	findQuantile := func(quantile float64) time.Duration {
		index := 0
		for remaining := int64(math.Ceil(quantile * float64(count))); ; index++ {
			if remaining -= h.buckets[index].Load(); remaining <= 0 {
				break
			}
		}
		shift := max(index>>precisionBits-1, 0)
		return time.Duration((index-shift<<precisionBits+1)<<shift - 1)
	}
	return Summary{count, time.Duration(h.total.Load() / count), findQuantile(0.5), findQuantile(0.99), findQuantile(1)}
}

func (s Summary) String() string {
	return fmt.Sprintf("%d calls, mean %v, p50 %v, p99 %v, max %v", s.Count, Round(s.Mean), Round(s.P50), Round(s.P99), Round(s.Max))
}

// Round keeps three significant digits of latency.
func Round(latency time.Duration) time.Duration {
	unit := time.Nanosecond
	for latency/unit >= 1000 {
		unit *= 10
	}
	return latency.Round(unit)
}

// FormatNumber prints a value with at least three significant digits and no exponent.
func FormatNumber(value float64) string {
	if value <= 0 {
		return "0"
	}
	return strconv.FormatFloat(value, 'f', max(2-int(math.Floor(math.Log10(value))), 0), 64)
}
