package farm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/bench/farm/barrier"
	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/bench/farm/usage"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/mount/cacheroute"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The capacity of the software volume is measured with one session beside each mount. Those have the
// mount's client without FUSE, since real mounts would need ten times as many CPUs to saturate a cache.
// The last of several workstations makes only mutations, one at a time, whose rate shows what that load costs them.

// saturation is a closed loop on every session.
type saturation struct {
	name        string
	tree        *loadgen.Tree
	mix         loadgen.Mix
	depth       int // calls in flight on each session
	isBandwidth bool
}

func (s *Settings) listSaturations() []saturation {
	small, largeFileCount := loadgen.NewWorkingSet(max(2, 200*s.Size)), max(2, 5*s.Size)
	large := &loadgen.Tree{Name: "large", FileCount: largeFileCount, DataFileCount: largeFileCount, DataSize: protocol.MaxDataSize}
	loads := []saturation{
		{"no load", small, loadgen.Mix{}, 0, false},
		{"stat/s", small, loadgen.Mixes["stat"], 8, false},
		{"render mix/s", small, loadgen.RenderMix, 8, false},
		{"MiB/s", large, loadgen.Mix{Read: 100}, 1, true},
	}
	if s.WorkingSetMiB == 0 {
		return loads
	}
	workingSet := &loadgen.Tree{Name: "larger", FileCount: max(2, s.WorkingSetMiB), DataFileCount: max(2, s.WorkingSetMiB), DataSize: protocol.MaxDataSize}
	return append(loads, saturation{"MiB/s of the working set", workingSet, loadgen.Mix{Read: 100, OpensEachRead: true}, 1, true})
}

// measureCapacities saturates the software volume with each of CacheCounts.
func (h *host) measureCapacities(ctx context.Context) error {
	if len(h.CacheCounts) == 0 {
		return nil
	}
	if h.index == 0 {
		if err := h.createTrees(); err != nil {
			return err
		}
	}
	stopProbes, err := h.serveProbes()
	if err != nil {
		return err
	}
	defer stopProbes()
	var sessions []loadgen.Session
	for _, worker := range h.listOwnWorkers() {
		session, pool, err := h.connectSession(worker)
		if err != nil {
			return err
		}
		defer pool.Close()
		defer session.Close()
		sessions = append(sessions, session)
	}
	for _, cacheCount := range h.CacheCounts {
		if err := h.measureCapacity(ctx, cacheCount, sessions); err != nil {
			return err
		}
	}
	return nil
}

// createTrees writes the files of all loads directly into the software volume's export.
func (h *host) createTrees() error {
	export := filepath.Join(h.getDataDirectory(0), workload.SoftwareVolume)
	err := os.Chmod(export, 0o777)
	for _, load := range slices.CompactFunc(h.listSaturations(), func(a, b saturation) bool { return a.tree == b.tree }) {
		err = errors.Join(err, load.tree.Create(export))
	}
	return err
}

// connectSession uses the certificate and the cluster map of worker's mount.
func (h *host) connectSession(worker int) (*client.Client, *cacheroute.Pool, error) {
	settings, err := config.LoadMount(h.getMount(worker).GetConfigPath())
	if err != nil {
		return nil, nil, err
	}
	credentials, err := pki.LoadCredentials(settings.Source, settings.TLS, pki.RoleClient)
	if err != nil {
		return nil, nil, err
	}
	logger := slog.New(slog.DiscardHandler)
	pool := cacheroute.NewPool(cacheroute.Options{Logger: logger, Dial: func(ctx context.Context, server string) (net.Conn, error) {
		return credentials.Dial(ctx, settings.ClusterMap.GetEndpoint(server), 0, pki.ProtocolCache)
	}})
	return client.New(client.Options{
		Volume: workload.SoftwareVolume, MountName: "capacity", Caches: pool, Logger: logger,
		Dial: credentials.NewDialer(settings.ClusterMap.Volumes[workload.SoftwareVolume], 0),
	}), pool, nil
}

// measureCapacity takes the servers after the volume's primary, which is the first, as its caches.
func (h *host) measureCapacity(ctx context.Context, cacheCount int, sessions []loadgen.Session) error {
	if caches := cmp.Or(strings.Join(h.listHostNames()[1:1+cacheCount], ","), string(config.CachesNone)); h.index == 0 {
		if _, err := h.runAdminCommand(ctx, "volume", "set", workload.SoftwareVolume, "--caches", caches); err != nil {
			return err
		}
	}
	var servers []int
	for server := min(cacheCount, 1); server <= cacheCount; server++ {
		servers = append(servers, server)
	}
	if err := h.member.Wait(); err != nil {
		return err
	}
	bareRates, err := h.measureRates(ctx, servers)
	if err != nil {
		return err
	}
	for _, load := range h.listSaturations() {
		h.logProgress("%s with %d caches", load.name, cacheCount)
		own, err := h.saturateVolume(ctx, load, sessions)
		if err != nil {
			return err
		}
		hosts, err := barrier.Exchange(h.member, own)
		if err != nil {
			return err
		}
		capacity := report.Capacity{Unit: load.name, CacheCount: cacheCount, BareRate: bareRates.RequestRate, PrimaryCallRate: hosts[0].Rate, Primary: hosts[0].Usage}
		if load.isBandwidth {
			capacity.BareRate = bareRates.Bandwidth / protocol.MaxDataSize
		}
		workstations := hosts[h.ServerCount:]
		if last := len(workstations) - 1; last > 0 {
			capacity.MutationRate, workstations = workstations[last].Rate, workstations[:last]
		}
		for _, workstation := range workstations {
			capacity.Rate += workstation.Rate
		}
		slices.SortFunc(workstations, func(a, b saturationRecord) int { return cmp.Compare(a.Usage.IdleShare, b.Usage.IdleShare) })
		capacity.MedianWorkstation = workstations[len(workstations)/2].Usage
		h.report.Capacities = append(h.report.Capacities, capacity)
	}
	return nil
}

type saturationRecord struct {
	// Rate is a workstation's operations per second, or the calls that the first server executes.
	Rate  float64
	Usage usage.Summary
}

// saturateVolume runs load until every host has measured.
func (h *host) saturateVolume(ctx context.Context, load saturation, sessions []loadgen.Session) (saturationRecord, error) {
	if h.isServer() {
		return h.measureSaturation(ctx, func() (float64, error) {
			counted, err := readCounters(ctx, h.getServer(h.index).GetMetricsAddress(), "nelfs_server_")
			return counted.calls.ReadingCount + counted.calls.ChangingCount, err
		})
	}
	if index := h.getWorkstationIndex(); index > 0 && index == len(h.listWorkstations())-1 {
		load.mix, load.depth, sessions = loadgen.Mix{}, 1, sessions[:1]
	}
	fleet, err := loadgen.NewFleet(load.tree, sessions)
	if err != nil {
		return saturationRecord{}, fmt.Errorf("prepare the load %s: %w", load.name, err)
	}
	loadContext, stopLoad := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		result <- fleet.RunClosedLoop(loadContext, load.mix, load.depth, loadgen.NewTimeline(time.Hour))
	}()
	defer func() {
		stopLoad()
		h.recordFailure(cmp.Or(<-result, fleet.Verify()))
	}()
	return h.measureSaturation(ctx, func() (float64, error) {
		completedCount, _ := fleet.GetCounts()
		return float64(completedCount), nil
	})
}

// measureSaturation measures for CapacityDuration, after as long a warm-up.
func (h *host) measureSaturation(ctx context.Context, readCount func() (float64, error)) (record saturationRecord, _ error) {
	if err := errors.Join(h.member.Wait(), sleepUntil(ctx, time.Now().Add(h.CapacityDuration))); err != nil {
		return record, err
	}
	recorder, err := usage.Start(h.listPIDs)
	if err != nil {
		return record, err
	}
	startCount, startErr := readCount()
	start := time.Now()
	sleepErr := sleepUntil(ctx, start.Add(h.CapacityDuration))
	endCount, endErr := readCount()
	end := time.Now()
	if err := errors.Join(startErr, sleepErr, endErr, recorder.Stop()); err != nil {
		return record, err
	}
	return saturationRecord{(endCount - startCount) / end.Sub(start).Seconds(), recorder.Summarize(end)}, h.member.Wait()
}
