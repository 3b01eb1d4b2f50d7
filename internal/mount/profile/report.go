package profile

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// ListedPathCount is the length of each list of paths.
	ListedPathCount = 10
	// maxPathMemory bounds each table of paths, and so what a user can take from the mount.
	maxPathMemory = 8 << 20
	pathEntrySize = 96
)

// Report is the result of a Job. Its times are sums over all threads.
type Report struct {
	// RequestCount is the number of the kernel's requests to the mount.
	RequestCount uint64 `json:"request_count"`
	Times        Times  `json:"times"`
	// These count round trips, the largest first.
	Kinds              []Usage `json:"kinds"`
	FrequentPaths      []Usage `json:"frequent_paths"`
	MissingPaths       []Usage `json:"missing_paths"`
	MissingDirectories []Usage `json:"missing_directories"`
	// AreCountsApproximate: there were too many paths, so some that were rare at first have too low a count.
	AreCountsApproximate bool `json:"are_counts_approximate,omitempty"`
}

// Times divide the time that the mount took for the requests. See protocol.Timing.
type Times struct {
	Client       time.Duration `json:"client_ns"`
	Network      time.Duration `json:"network_ns"`
	Server       time.Duration `json:"server_ns"`
	Disk         time.Duration `json:"disk_ns"`
	OtherClients time.Duration `json:"other_clients_ns"`
	// Unknown is that of round trips whose replies have no protocol.Timing.
	Unknown time.Duration `json:"unknown_ns"`
}

// GetTotal returns the sum of the parts.
func (t Times) GetTotal() time.Duration {
	return t.Client + t.Network + t.Server + t.Disk + t.OtherClients + t.Unknown
}

// Usage sums the round trips of one kind or path.
type Usage struct {
	Name         string        `json:"name"` // escaped
	Count        uint64        `json:"count"`
	FailureCount uint64        `json:"failure_count"`
	Size         uint64        `json:"bytes"`
	Time         time.Duration `json:"time_ns"`
}

func (u *Usage) add(other Usage) {
	u.Count, u.FailureCount, u.Size, u.Time = u.Count+other.Count, u.FailureCount+other.FailureCount, u.Size+other.Size, u.Time+other.Time
}

// usageTable has a Usage for each name. When it is full, it drops the less frequent half.
type usageTable struct {
	byName     map[string]*Usage
	memorySize int
	hasDropped bool
}

func (t *usageTable) add(name string, usage Usage) {
	if t.byName[name] == nil {
		if t.memorySize > maxPathMemory {
			t.dropRareNames()
		} else if t.byName == nil {
			t.byName = map[string]*Usage{}
		}
		t.byName[name], t.memorySize = &Usage{Name: name}, t.memorySize+len(name)+pathEntrySize
	}
	t.byName[name].add(usage)
}

func (t *usageTable) dropRareNames() {
	usages := slices.SortedFunc(maps.Values(t.byName), func(a, b *Usage) int { return cmp.Compare(b.Count, a.Count) })
	for _, dropped := range usages[len(usages)/2:] {
		delete(t.byName, dropped.Name)
		t.memorySize -= len(dropped.Name) + pathEntrySize
	}
	t.hasDropped = true
}

func compareCounts(a, b Usage) int {
	return cmp.Or(cmp.Compare(b.Count, a.Count), compareTimes(a, b))
}

func compareTimes(a, b Usage) int {
	return cmp.Or(cmp.Compare(b.Time, a.Time), strings.Compare(a.Name, b.Name))
}

func (t *usageTable) listFirst(count int, compare func(a, b Usage) int) []Usage {
	usages := make([]Usage, 0, len(t.byName))
	for _, usage := range t.byName {
		usages = append(usages, *usage)
	}
	slices.SortFunc(usages, compare)
	return usages[:min(len(usages), count)]
}

// totals are the sums of a Job, or of several reports.
type totals struct {
	requestCount uint64
	times        Times
	// lockWaitTime is that of the requests which wait for a lock. It includes their round trips.
	requestTime, lockWaitTime, lockCallTime, callTime time.Duration
	kinds, paths, missingPaths, missingDirectories    usageTable
}

func (t *totals) addRequest(duration time.Duration, isLockWait bool) {
	t.requestCount++
	if t.requestTime += duration; isLockWait {
		t.lockWaitTime += duration
	}
}

func (t *totals) addCall(kind, path string, call metrics.Call) {
	usage := Usage{Count: 1, Size: call.Size, Time: call.Duration}
	if call.Errno != 0 {
		usage.FailureCount = 1
	}
	path = metrics.EscapeName(path)
	t.kinds.add(kind, usage)
	if t.paths.add(path, usage); call.Errno == unix.ENOENT {
		t.missingPaths.add(path, usage)
		t.missingDirectories.add(path[:max(strings.LastIndexByte(path, '/'), 1)], usage)
	}
	if t.callTime += call.Duration; call.Request.Op == protocol.OpLock || call.Request.Op == protocol.OpWaitLock {
		t.lockCallTime += call.Duration
	}
	if call.Timing == nil {
		t.times.Unknown += call.Duration
		return
	}
	timing := *call.Timing
	if call.Request.Op == protocol.OpWrite && len(call.Request.Data) > protocol.MaxDataSize { // The server has waited for its parts.
		timing.Wait = 0
	}
	t.times.Network += max(call.Duration-timing.GetTotal(), 0)
	t.times.Server, t.times.Disk, t.times.OtherClients = t.times.Server+timing.Server, t.times.Disk+timing.Disk, t.times.OtherClients+timing.Wait
}

func (t *totals) makeReport() Report {
	times, lockWait := t.times, max(t.lockWaitTime-t.lockCallTime, 0)
	times.Client, times.OtherClients = times.Client+max(t.requestTime-t.callTime-lockWait, 0), times.OtherClients+lockWait
	return Report{
		RequestCount: t.requestCount, Times: times, Kinds: t.kinds.listFirst(len(t.kinds.byName), compareTimes),
		FrequentPaths: t.paths.listFirst(ListedPathCount, compareCounts), MissingPaths: t.missingPaths.listFirst(ListedPathCount, compareCounts),
		MissingDirectories: t.missingDirectories.listFirst(ListedPathCount, compareCounts), AreCountsApproximate: t.paths.hasDropped,
	}
}

// Merge returns the sum of the reports of several mounts.
func Merge(reports []Report) Report {
	var sum totals
	for _, report := range reports {
		own, other := &sum.times, report.Times
		*own = Times{own.Client + other.Client, own.Network + other.Network, own.Server + other.Server, own.Disk + other.Disk, own.OtherClients + other.OtherClients, own.Unknown + other.Unknown}
		sum.requestCount, sum.paths.hasDropped = sum.requestCount+report.RequestCount, sum.paths.hasDropped || report.AreCountsApproximate
		for table, usages := range map[*usageTable][]Usage{
			&sum.kinds: report.Kinds, &sum.paths: report.FrequentPaths, &sum.missingPaths: report.MissingPaths, &sum.missingDirectories: report.MissingDirectories,
		} {
			for _, usage := range usages {
				table.add(usage.Name, usage)
			}
		}
	}
	return sum.makeReport()
}
