package report

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

func newHardware() Hardware {
	server := Server{Rates{RequestRate: 1000, Bandwidth: 1e6}, 10 * time.Millisecond}
	hardware := Hardware{
		RoundTrip: time.Millisecond, AllServers: Rates{RequestRate: 4000, Bandwidth: 4e6},
		Servers:   map[string]Server{"a": server, "b": server, "c": server},
		Replicas:  map[string][]string{"software": {"a"}, "large": {"b", "c"}, "small": {"a"}},
		CPUCounts: map[string]int{},
	}
	for host := range 10 {
		hardware.CPUCounts[fmt.Sprint("host", host)] = 2
	}
	return hardware
}

// newWorkers returns 100 workers on 10 hosts that take about 10 s. Each host has 4 in the small show.
func newWorkers(calls Calls) (workers []Worker) {
	for index := range 100 {
		workers = append(workers, Worker{
			Host: fmt.Sprint("host", index/10), Show: map[bool]string{true: "large", false: "small"}[index%10 < 6], InputVolume: "software",
			Elapsed: 10*time.Second + time.Duration(index*37%100)*time.Millisecond, CPUTime: time.Second, Calls: calls,
		})
	}
	return workers
}

func TestFinishesUseTheNearestRank(t *testing.T) {
	require.Equal(t, Finishes{7, 7, 7}, FindFinishes([]time.Duration{7}))
	require.Equal(t, Finishes{5, 9, 10}, FindFinishes([]time.Duration{10, 9, 8, 7, 6, 5, 4, 3, 2, 1}))
	require.Equal(t, Finishes{6, 10, 11}, FindFinishes([]time.Duration{11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1}))
}

func TestLimit(t *testing.T) {
	const ms = time.Millisecond
	for name, example := range map[string]struct {
		calls     Calls
		reference Reference
		expected  Limit
	}{
		// 100 × (40 / 1000 + 20000 / 1e6) s, and a quarter of that.
		"reads spread over all servers": {Calls{ReadingCount: 40, ReadSize: 20000}, Reference{}, Limit{40 * ms, 1500 * ms, 6000 * ms}},
		// The mirrored show's 60 × (10 / 1000 + 2 × 5000 / 1e6) s.
		"changes stay on the primary": {Calls{ChangingCount: 10, WrittenSize: 5000}, Reference{}, Limit{10 * ms, 1200 * ms, 1200 * ms}},
		// Server a has 100 × 10 reads and 40 × 10 changes.
		"volumes share a server": {Calls{ReadingCount: 10, ChangingCount: 10}, Reference{}, Limit{20 * ms, 600 * ms, 1400 * ms}},
		"one worker's waits":     {Calls{ReadingCount: 2}, Reference{Local: Worker{Elapsed: time.Second}, FlushCount: 3}, Limit{1032 * ms, 1032 * ms, 1032 * ms}},
		"ten workers on 2 CPUs":  {Calls{}, Reference{Local: Worker{Elapsed: time.Second, CPUTime: time.Second}}, Limit{5000 * ms, 5000 * ms, 5000 * ms}},
	} {
		require.Equal(t, example.expected, newHardware().ComputeLimit(newWorkers(example.calls), example.reference), name)
	}
}

func TestHardwareKeepsTheBetterFigures(t *testing.T) {
	later, expected := newHardware(), newHardware()
	later.RoundTrip, later.AllServers = time.Second, Rates{RequestRate: 1, Bandwidth: 5e6}
	later.Servers["b"] = Server{Rates{RequestRate: 2000, Bandwidth: 1}, time.Second}
	later.KeepBest(newHardware())
	expected.AllServers.Bandwidth = 5e6
	expected.Servers["b"] = Server{Rates{RequestRate: 2000, Bandwidth: 1e6}, 10 * time.Millisecond}
	require.Equal(t, expected, later)
}

func newRecords(change func(index int, worker *Worker)) Records {
	records := Records{Name: "launch", Workers: newWorkers(Calls{ReadingCount: 100, WaitSeconds: 5})}
	for index := range records.Workers {
		change(index, &records.Workers[index])
	}
	for host := range 10 {
		records.Hosts = append(records.Hosts, Host{Name: fmt.Sprint("host", host)})
	}
	return records
}

func TestTailCauses(t *testing.T) {
	delayWorkers := func(isDelayed func(int, *Worker) bool, extra Calls) func(int, *Worker) {
		return func(index int, worker *Worker) {
			if isDelayed(index, worker) {
				worker.Elapsed += 10 * time.Second
				worker.Calls.Add(extra, 1)
			}
		}
	}
	isScattered := func(index int, _ *Worker) bool { return index%11 == 0 } // one on each host
	for expected, change := range map[Cause]func(int, *Worker){
		CauseNone:        func(int, *Worker) {},
		CauseMoreWork:    delayWorkers(isScattered, Calls{ReadingCount: 100}),
		CauseSlowHosts:   delayWorkers(func(_ int, worker *Worker) bool { return worker.Host == "host3" }, Calls{}),
		CauseSlowShow:    delayWorkers(func(_ int, worker *Worker) bool { return worker.Show == "large" }, Calls{WaitSeconds: 10}),
		CauseServers:     delayWorkers(isScattered, Calls{WaitSeconds: 10}),
		CauseWorkstation: delayWorkers(isScattered, Calls{}),
	} {
		result := Report{Hardware: newHardware()}
		result.AddPhase(newRecords(change))
		require.Equal(t, expected, result.Phases[0].Tail.Cause, result.Phases[0].Tail.Evidence)
	}
}

func TestTableSumsPhases(t *testing.T) {
	records := newRecords(func(index int, worker *Worker) { worker.Elapsed = time.Duration(index+1) * time.Second })
	records.Workers[7].HasFailed = true
	records.Reference = Reference{Local: Worker{Elapsed: time.Second}, Alone: Worker{Elapsed: 3 * time.Second}}
	// The latencies take the path of a host's record.
	var sent, received histogram.Histogram
	for latency := range time.Duration(100) {
		sent.Record(latency + 1)
	}
	encoded, err := json.Marshal(&sent)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &received))
	require.Equal(t, sent.Summarize(), received.Summarize())
	records.Latencies = map[string]*histogram.Histogram{"stat": &received}

	result := Report{Hardware: newHardware(), Failures: []string{"a \x1b name"}}
	result.AddPhase(records)
	records.Name, records.Fault = "load", &Fault{Kind: "kill", Server: "b", Start: 25 * time.Second, Duration: time.Second}
	result.AddPhase(records)
	require.InDelta(t, 1/45.5, result.Phases[0].ComputeShare, 1e-9)
	require.InDelta(t, 5/45.5, result.Phases[0].WaitShare, 1e-9)

	var table strings.Builder
	require.NoError(t, result.WriteTable(&table))
	text := strings.Join(strings.Fields(table.String()), " ")
	for _, expected := range []string{
		"launch 1.00 3.00 50.0 90.0 100 10.0 2.50 1.10 10.0 40.0 100 ",
		"total 2.00 6.00 100 180 200 20.0 5.00 2.20 10.0 40.0 100 ",
		"launch stat 100 50ns 99ns 100ns",
		"load: the fault.", "FAILED: 1 workers in launch", "kill of b at 25.0 s, for 1s, while 75 workers were running", `FAILED: "a \x1b name"`,
	} {
		require.Contains(t, text, expected)
	}
	require.NotContains(t, text, "Every result was right")
}
