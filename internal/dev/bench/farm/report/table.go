package report

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

const mebibyte = 1 << 20

// WriteTable prints the report for people.
func (r *Report) WriteTable(output io.Writer) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, r.Description)
	for _, writeSection := range []func(io.Writer){r.writeHardware, r.writeTimes, r.writeWorkers, r.writeLatencies, r.writeHosts, r.writeTails} {
		fmt.Fprintln(table)
		writeSection(table)
	}
	r.writeCapacities(table)
	fmt.Fprintln(table)
	r.writeVerdict(table)
	_ = table.Flush() // A buffer never fails.
	_, err := text.WriteTo(output)
	return err
}

func writeRow(table io.Writer, cells ...string) { fmt.Fprintln(table, strings.Join(cells, "\t")) }

func (r *Report) writeHardware(table io.Writer) {
	fmt.Fprintf(table, "Without nelfs, over TLS: the better of two measurements, before and after the job. A round trip takes %v.\n", histogram.Round(r.Hardware.RoundTrip))
	writeRow(table, "SERVER", "VOLUMES", "CPUS", "REQUESTS/S", "MIB/S", "FLUSH")
	for _, name := range listSortedKeys(r.Hardware.Servers) {
		var volumes []string
		for _, volume := range listSortedKeys(r.Hardware.Replicas) {
			if index := slices.Index(r.Hardware.Replicas[volume], name); index >= 0 {
				volumes = append(volumes, volume+[]string{"", " (standby)"}[index])
			}
		}
		server := r.Hardware.Servers[name]
		writeRow(table, name, strings.Join(volumes, ", "), fmt.Sprint(r.Hardware.CPUCounts[name]),
			histogram.FormatNumber(server.RequestRate), histogram.FormatNumber(server.Bandwidth/mebibyte), histogram.Round(server.Flush).String())
	}
	writeRow(table, "all at once", "", "", histogram.FormatNumber(r.Hardware.AllServers.RequestRate), histogram.FormatNumber(r.Hardware.AllServers.Bandwidth/mebibyte), "")
}

func (r *Report) writeTimes(table io.Writer) {
	fmt.Fprintln(table, "Seconds. The limit is the counted calls and bytes at the rates above: through each volume's one server, and through all.")
	writeRow(table, "PHASE", "LOCAL DISK", "ALONE", "50%", "90%", "LAST", "LIMIT, ONE", "LIMIT, ALL", "OF WORKSTATIONS", "LAST/ONE", "LAST/ALL", "LAST/LOCAL")
	for _, phase := range append(slices.Clone(r.Phases), Phase{Name: "total", Times: r.Total}) {
		cells := []string{phase.Name}
		for _, duration := range []time.Duration{phase.Local, phase.Alone, phase.P50, phase.P90, phase.Last, phase.Limit.OneServer, phase.Limit.AllServers, phase.Limit.Workstation} {
			cells = append(cells, formatSeconds(duration))
		}
		for _, divisor := range []time.Duration{phase.Limit.OneServer, phase.Limit.AllServers, phase.Local} {
			cells = append(cells, histogram.FormatNumber(divide(phase.Last.Seconds(), divisor.Seconds())))
		}
		writeRow(table, cells...)
	}
}

func (r *Report) writeWorkers(table io.Writer) {
	fmt.Fprintln(table, "The mean worker. The shares are of the time of the first 90%.")
	writeRow(table, "PHASE", "CALLS", "CHANGES", "MIB READ", "MIB WRITTEN", "MEAN CALL", "COMPUTING", "WAITING FOR SERVERS", "SECONDS BY SHOW: 50%, LAST")
	for _, phase := range r.Phases {
		var shows []string
		for _, show := range listSortedKeys(phase.Shows) {
			shows = append(shows, fmt.Sprintf("%s %s, %s", show, formatSeconds(phase.Shows[show].P50), formatSeconds(phase.Shows[show].Last)))
		}
		calls := phase.Calls
		writeRow(table, phase.Name, histogram.FormatNumber(calls.getCount()), histogram.FormatNumber(calls.ChangingCount), histogram.FormatNumber(calls.ReadSize/mebibyte), histogram.FormatNumber(calls.WrittenSize/mebibyte),
			histogram.Round(convertSeconds(divide(calls.WaitSeconds, calls.getCount()))).String(), formatShare(phase.ComputeShare), formatShare(phase.WaitShare), strings.Join(shows, "; "))
	}
}

func (r *Report) writeLatencies(table io.Writer) {
	fmt.Fprintln(table, "Single calls: the round trips of each workstation's first mount, and the system calls of all workers.")
	writeRow(table, "PHASE", "CALL", "COUNT", "P50", "P99", "SLOWEST")
	for _, phase := range r.Phases {
		for _, name := range listSortedKeys(phase.Latencies) {
			calls := phase.Latencies[name]
			writeRow(table, phase.Name, name, fmt.Sprint(calls.Count), histogram.Round(calls.P50).String(), histogram.Round(calls.P99).String(), histogram.Round(calls.Max).String())
		}
	}
}

func (r *Report) writeHosts(table io.Writer) {
	fmt.Fprintln(table, "Hosts, up to the 90%: shares of the CPUs' time, and the busiest link and disk. Requests are those of the whole phase.")
	writeRow(table, "PHASE", "HOST", "NELFS", "OTHER", "NETWORK", "DISK WAIT", "STOLEN", "IDLE", "MIB/S IN", "MIB/S OUT", "DISK BUSY", "MIB/PROCESS", "REQUESTS", "CONTROL")
	for _, phase := range r.Phases {
		for _, host := range selectHosts(phase.Hosts) {
			cells := []string{phase.Name, host.Name}
			for _, share := range []float64{host.ProcessShare, host.OtherShare, host.InterruptShare, host.DiskWaitShare, host.StolenShare, host.IdleShare} {
				cells = append(cells, formatShare(share))
			}
			cells = append(cells, fmt.Sprintf("%.1f\t%.1f\t%s\t%.0f", host.ReceiveRate/mebibyte, host.SendRate/mebibyte, formatShare(host.DiskBusyShare), host.ResidentSize/mebibyte))
			if host.IsServer {
				writeRow(table, append(cells, fmt.Sprintf("%.0f", host.RequestCount), formatShare(divide(host.ControlCount, host.RequestCount)))...)
			} else {
				writeRow(table, append(cells, "-", "-")...)
			}
		}
	}
}

// selectHosts returns the servers, and the workstations that are the median and the last by their idle time.
func selectHosts(hosts []Host) []Host {
	servers := slices.DeleteFunc(slices.Clone(hosts), func(host Host) bool { return !host.IsServer })
	workstations := slices.DeleteFunc(slices.Clone(hosts), func(host Host) bool { return host.IsServer })
	if len(workstations) <= 2 {
		return append(servers, workstations...)
	}
	slices.SortFunc(workstations, func(a, b Host) int { return cmp.Compare(a.IdleShare, b.IdleShare) })
	median, busiest := workstations[len(workstations)/2], workstations[0]
	median.Name, busiest.Name = "median workstation", "busiest workstation"
	return append(servers, median, busiest)
}

func (r *Report) writeTails(table io.Writer) {
	fmt.Fprintln(table, "Why the last were last.")
	for _, phase := range r.Phases {
		fmt.Fprintf(table, "%s: %s. %s.\n", phase.Name, phase.Tail.Cause, phase.Tail.Evidence)
		if fault := phase.Fault; fault != nil {
			fmt.Fprintf(table, "%s: %s of %s at %s s, for %v, while %d workers were running.\n", phase.Name, fault.Kind, fault.Server, formatSeconds(fault.Start), fault.Duration, fault.RunningCount)
			for _, restart := range fault.Restarts {
				fmt.Fprintf(table, "  %s at %s s, with %d workers: stopped after %s s, ready after %s s, in sync after %s s.\n", restart.Server,
					formatSeconds(restart.Start), restart.RunningCount, formatSeconds(restart.Stopped), formatSeconds(restart.Ready), formatSeconds(restart.InSync))
			}
		}
	}
}

func (r *Report) writeVerdict(table io.Writer) {
	if len(r.Failures) == 0 {
		fmt.Fprintln(table, "Every result was right.")
	}
	for _, phase := range r.Phases {
		if phase.FailedCount > 0 {
			fmt.Fprintf(table, "FAILED: %d workers in %s\n", phase.FailedCount, phase.Name)
		}
	}
	const maxFailureCount = 10 // The JSON has the others.
	for _, failure := range r.Failures[:min(len(r.Failures), maxFailureCount)] {
		fmt.Fprintf(table, "FAILED: %q\n", failure)
	}
}

func formatSeconds(duration time.Duration) string { return histogram.FormatNumber(duration.Seconds()) }

func formatShare(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }
