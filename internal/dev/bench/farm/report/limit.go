package report

import "time"

// Rates are what bare TLS servers gave to all workstations together.
type Rates struct {
	RequestRate float64 `json:"requests_per_second"`
	Bandwidth   float64 `json:"bytes_per_second"`
}

// getSeconds adds the time of the calls to that of their bytes.
func (r Rates) getSeconds(callCount, byteCount float64) float64 {
	return divide(callCount, r.RequestRate) + divide(byteCount, r.Bandwidth)
}

// getBest returns the higher of each rate.
func (r Rates) getBest(other Rates) Rates {
	return Rates{max(r.RequestRate, other.RequestRate), max(r.Bandwidth, other.Bandwidth)}
}

// Server is the hardware of a server that has a volume.
type Server struct {
	Rates
	Flush time.Duration `json:"flush_ns"`
}

// Hardware is what the hosts do without nelfs.
type Hardware struct {
	RoundTrip time.Duration     `json:"round_trip_ns"`
	Servers   map[string]Server `json:"servers"`
	// AllServers is measured with all servers at once, the spare ones too.
	AllServers Rates `json:"all_servers"`
	// Replicas has the servers of each volume, starting with its first primary.
	Replicas map[string][]string `json:"replicas"`
	// CPUCounts has an element for each host.
	CPUCounts map[string]int `json:"cpu_counts"`
}

// KeepBest takes each figure from an earlier measurement of the same hosts if that was better. A
// limit from one moment at which a hypervisor was busy could exceed the job's time.
func (h *Hardware) KeepBest(earlier Hardware) {
	h.RoundTrip, h.AllServers = min(h.RoundTrip, earlier.RoundTrip), h.AllServers.getBest(earlier.AllServers)
	for name, server := range earlier.Servers {
		h.Servers[name] = Server{server.getBest(h.Servers[name].Rates), min(server.Flush, h.Servers[name].Flush)}
	}
}

// Limit is the least time in which the hardware could make a phase's counted calls.
// Each field is at least the one before it.
type Limit struct {
	// Workstation holds for any servers. It is the longer of one worker's local time plus its
	// round trips and flushes, and the local CPU time of one host's workers on that host's CPUs.
	Workstation time.Duration `json:"workstation_ns"`
	// AllServers holds if any server can answer a call that changes nothing.
	AllServers time.Duration `json:"all_servers_ns"`
	// OneServer holds if a volume's primary answers all its calls.
	OneServer time.Duration `json:"one_server_ns"`
}

// ComputeLimit returns the limit of a phase in which workers made their Calls.
func (h Hardware) ComputeLimit(workers []Worker, reference Reference) (limit Limit) {
	// Servers that share one machine can be slower together than the best of them.
	allRates, allSeconds := h.AllServers, 0.0
	for _, server := range h.Servers {
		allRates = allRates.getBest(server.Rates)
	}
	readingSeconds, changingSeconds := map[string]float64{}, map[string]float64{} // by server
	for _, worker := range workers {
		calls, replicas, source := worker.Calls, h.Replicas[worker.Show], h.Replicas[worker.InputVolume][0]
		// A primary receives each written byte, and sends it to its standby.
		writtenSize := calls.WrittenSize * float64(len(replicas))
		changingSeconds[replicas[0]] += h.Servers[replicas[0]].getSeconds(calls.ChangingCount, writtenSize)
		readingSeconds[source] += h.Servers[source].getSeconds(calls.ReadingCount, calls.ReadSize)
		allSeconds += allRates.getSeconds(calls.getCount(), calls.ReadSize+writtenSize)

		waits := convertSeconds(calls.getCount()*h.RoundTrip.Seconds()) + time.Duration(reference.FlushCount)*h.Servers[replicas[0]].Flush
		limit.Workstation = max(limit.Workstation, reference.Local.Elapsed+waits)
	}
	for host, members := range groupWorkers(workers, getHost) {
		limit.Workstation = max(limit.Workstation, reference.Local.CPUTime*time.Duration(len(members))/time.Duration(h.CPUCounts[host]))
	}
	limit.AllServers = max(limit.Workstation, convertSeconds(allSeconds))
	for server := range h.Servers {
		limit.AllServers = max(limit.AllServers, convertSeconds(changingSeconds[server]))
		limit.OneServer = max(limit.OneServer, limit.AllServers, convertSeconds(changingSeconds[server]+readingSeconds[server]))
	}
	return limit
}
