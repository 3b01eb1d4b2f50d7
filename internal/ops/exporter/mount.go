package exporter

import "nelmark.example/nelfs/internal/mount/client"

// Mount is the Source for a mount process. It sums its volumes, since a series
// for each of 60 volumes on 4,000 hosts would overload Prometheus.
type Mount struct{ *client.Monitor }

func (m Mount) listProblems() (problems []string) {
	for _, state := range m.ListClients() {
		if !state.IsAvailable() {
			problems = append(problems, "volume "+state.Volume+" does not answer; run `nelfs doctor` on this host")
		}
	}
	return problems
}

func (m Mount) collect(out *samples) {
	out = out.withPrefix("mount_")
	out.addCalls(m.ReadCounts())
	out.addCounter("unanswered_calls_total", "Calls that failed with ETIMEDOUT or EIO for lack of the server's answer.", m.FailureCount.Load())
	var sum client.State
	// Two clients can have the same volume name, and a duplicate series would fail the scrape.
	states, unavailable := m.ListClients(), map[string]bool{}
	var answerCount, declineCount, hedgeCount, timeoutCount uint64
	for _, state := range states {
		answerCount += state.CacheCounters.AnswerCount.Load()
		declineCount += state.CacheCounters.DeclineCount.Load()
		hedgeCount += state.CacheCounters.HedgeCount.Load()
		timeoutCount += state.CacheCounters.TimeoutCount.Load()
		sum.PendingCount += state.PendingCount
		sum.AbandonedCount += state.AbandonedCount
		sum.HoldCount += state.HoldCount
		sum.RetainedSize += state.RetainedSize
		sum.BusySlotCount = max(sum.BusySlotCount, state.BusySlotCount)
		if !state.IsAvailable() {
			unavailable[state.Volume] = true
		}
	}
	for name := range unavailable {
		out.withLabel("volume", name).addGauge("volume_unavailable", "Present while the volume has no connection, or a timed-out call.", 1)
	}
	out.addCounter("cache_answers_total", "Calls that a cache has answered.", answerCount)
	out.addCounter("cache_declines_total", "Calls that a cache has declined.", declineCount)
	out.addCounter("cache_hedges_total", "Calls that were sent to a second cache too, since they were slow.", hedgeCount)
	out.addCounter("cache_timeouts_total", "Calls that were sent elsewhere, since their cache was silent.", timeoutCount)
	out.addGauge("volumes", "Volumes in the namespace.", float64(len(states)))
	out.addGauge("unavailable_volumes", "Volumes that have no connection, or a timed-out call.", float64(len(unavailable)))
	out.addGauge("pending_calls", "Calls that wait for an answer.", float64(sum.PendingCount))
	out.addGauge("unsettled_calls", "Timed-out calls whose outcome is not known yet.", float64(sum.AbandonedCount))
	out.addGauge("busy_slots", "Slots in use in the busiest session, out of 64.", float64(sum.BusySlotCount))
	out.addGauge("holds", "Files that are open or in use, once for each kind of use.", float64(sum.HoldCount))
	out.addGauge("retained_bytes", "Acknowledged writes that are kept until they are durable.", float64(sum.RetainedSize))
}
