package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

var pressureResources = [...]string{"cpu", "io", "memory"}

// pressureSample has, for each of pressureResources, the total time in which some task of the machine was stalled.
type pressureSample struct {
	time       time.Time
	stallTimes [len(pressureResources)]time.Duration
}

// pressureHistory records the kernel's pressure stall information. It is safe for concurrent use.
type pressureHistory struct {
	mutex   sync.Mutex
	samples []pressureSample // stays empty if the kernel has none
}

func (h *pressureHistory) addSample() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	sample := pressureSample{time: time.Now()}
	for index, resource := range pressureResources {
		text, _ := os.ReadFile("/proc/pressure/" + resource) // an error fails the parsing
		_, rest, _ := strings.Cut(string(text), "total=")
		total, _, _ := strings.Cut(rest, "\n")
		microseconds, err := strconv.ParseInt(total, 10, 64)
		if err != nil {
			return
		}
		sample.stallTimes[index] = time.Duration(microseconds) * time.Microsecond
	}
	h.samples = append(h.samples, sample)
}

// describeSince gives each resource's mean pressure since start, and that of the worst interval between samples.
func (h *pressureHistory) describeSince(start time.Time) string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	samples := h.samples
	for len(samples) > 2 && samples[1].time.Before(start) {
		samples = samples[1:]
	}
	if len(samples) < 2 {
		return "pressure: unavailable"
	}
	var descriptions []string
	for index, resource := range pressureResources {
		getPercentage := func(from, to pressureSample) float64 {
			return min(100, 100*float64(to.stallTimes[index]-from.stallTimes[index])/float64(to.time.Sub(from.time)))
		}
		var peak float64
		for previous, sample := range samples[1:] {
			peak = max(peak, getPercentage(samples[previous], sample))
		}
		descriptions = append(descriptions, fmt.Sprintf("%s %.0f%% (peak %.0f%%)", resource, getPercentage(samples[0], samples[len(samples)-1]), peak))
	}
	return "pressure: " + strings.Join(descriptions, ", ")
}
