package farm

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/bench/farm/barrier"
	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

// A server host's ports, as offsets from its address. nelfs itself takes the first two.
const (
	dataPortOffset    = 0
	barrierPortOffset = 2 // on the first server only
	probePortOffset   = 3
)

const (
	// maxFailureCount limits the failures that one host describes.
	maxFailureCount = 3
	// maxParallelism limits the steps that a host takes at once while it sets up and checks.
	maxParallelism = 8
)

// host is one server or one workstation.
type host struct {
	*process
	index        int // in listHostNames
	name         string
	logsProgress bool
	member       *barrier.Member

	job        *workload.Job
	workerPath string // on a workstation
	references map[workload.Phase]report.Reference
	records    []report.Records // on the first server
	// report has the hardware on every host, and the rest on the first server.
	report report.Report

	failureMutex sync.Mutex // guards the fields below
	failures     []string
	failureCount int
}

func (h *host) isServer() bool { return h.index < h.ServerCount }

// getWorkstationIndex is negative on a server.
func (h *host) getWorkstationIndex() int { return h.index - h.ServerCount }

func (p *process) getServer(index int) localcluster.Node {
	return localcluster.Node{ClusterDirectory: p.cluster.Directory, Role: pki.RoleServer, Index: index}
}

func (p *process) getMount(worker int) localcluster.Node {
	return localcluster.Node{ClusterDirectory: p.cluster.Directory, Role: pki.RoleClient, Index: worker}
}

// listOwnWorkers returns nothing on a server.
func (h *host) listOwnWorkers() []int {
	if h.isServer() {
		return nil
	}
	return h.listWorkers(h.getWorkstationIndex())
}

// listOwnNodes returns this host's server, or the mounts of listOwnWorkers.
func (h *host) listOwnNodes() (nodes []localcluster.Node) {
	if h.isServer() {
		return []localcluster.Node{h.getServer(h.index)}
	}
	for _, worker := range h.listOwnWorkers() {
		nodes = append(nodes, h.getMount(worker))
	}
	return nodes
}

// getAddress returns where other hosts reach one of a server's ports.
func (p *process) getAddress(server, portOffset int) string {
	address := p.getServer(server).GetEndpoint().Address
	if p.hasManyHosts() {
		address = completeAddress(p.ServerHosts[server])
	}
	return offsetPort(address, portOffset)
}

// offsetPort adds offset to the port of a valid HOST:PORT.
func offsetPort(address string, offset int) string {
	name, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(name, strconv.Itoa(number+offset))
}

// getListenAddress returns this server's IP address, or all addresses if it is known by
// a name, because a host's own name often resolves to a loopback address.
func (h *host) getListenAddress(portOffset int) string {
	address := h.getAddress(h.index, portOffset)
	if _, err := netip.ParseAddrPort(address); err != nil {
		return address[strings.LastIndexByte(address, ':'):]
	}
	return address
}

func (h *host) logProgress(format string, arguments ...any) {
	if h.logsProgress {
		fmt.Fprintf(h.Progress, "%6.1f s  %s\n", time.Since(h.start).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// recordFailure notes a failed call or a wrong result, if err is not nil. The run goes on.
func (h *host) recordFailure(err error) {
	if err == nil {
		return
	}
	h.failureMutex.Lock()
	defer h.failureMutex.Unlock()
	if h.failureCount++; h.failureCount <= maxFailureCount {
		h.failures = append(h.failures, fmt.Sprintf("%s: %v", h.name, err))
	}
}

// forEach calls action for each element, maxParallelism at a time, and returns the first error.
func forEach[Element any](ctx context.Context, elements []Element, action func(index int, element Element) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelism)
	for index, element := range elements {
		group.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return action(index, element)
		})
	}
	return group.Wait()
}

// join meets the other hosts, and takes this host's part in the run.
func (h *host) join(ctx context.Context) error {
	if h.index == 0 {
		listener, err := tls.Listen("tcp", h.getListenAddress(barrierPortOffset), h.tlsConfig)
		if err != nil {
			return err
		}
		var hub sync.WaitGroup
		hub.Go(func() { barrier.Serve(ctx, listener, h.listHostNames(), h.encode()) })
		defer hub.Wait()
	}
	h.logProgress("waiting for %d hosts; the files are in %s", len(h.listHostNames()), h.cluster.Directory)
	member, runContext, err := barrier.Join(ctx, h.getAddress(0, barrierPortOffset), h.tlsConfig, h.index, h.encode())
	if err != nil {
		return err
	}
	h.member = member
	failures, err := h.run(runContext)
	if err != nil && runContext.Err() != nil {
		err = context.Cause(runContext) // This host's own error is only a consequence.
	}
	member.Leave(err)
	if h.report.Failures = failures; err == nil && len(failures) > 0 {
		return &failureError{failures[0]}
	}
	return err
}

// failureError is ErrFailed, with the first failure.
type failureError struct{ first string }

func (e *failureError) Error() string { return fmt.Sprintf("%v: %s", ErrFailed, e.first) }

func (e *failureError) Unwrap() error { return ErrFailed }

// run returns the failures of all hosts.
func (h *host) run(ctx context.Context) ([]string, error) {
	for _, step := range []struct {
		description string
		run         func(context.Context) error
	}{
		{"starting the servers", h.deployServers},
		{"starting the mounts", h.deployMounts},
		{"writing the inputs", h.writeInputs},
		{"measuring the hardware", h.measureHardware},
		{"running one worker alone", h.measureReferences},
		{"starting the workers", h.runPhases},
		{"checking the results", h.checkResults},
		{"measuring the hardware again", h.finishReport},
		{"measuring any capacities", h.measureCapacities},
	} {
		if err := h.member.Wait(); err != nil {
			return nil, err
		}
		h.logProgress("%s", step.description)
		if err := step.run(ctx); err != nil {
			return nil, err
		}
	}
	if h.failureCount > maxFailureCount {
		h.failures = append(h.failures, fmt.Sprintf("%s: %d more failures", h.name, h.failureCount-maxFailureCount))
	}
	failures, err := barrier.Exchange(h.member, h.failures)
	return slices.Concat(failures...), err
}

// finishReport analyzes the phases, with the better of two measurements of the hardware.
func (h *host) finishReport(ctx context.Context) error {
	earlier := h.report.Hardware
	if err := h.measureHardware(ctx); err != nil {
		return err
	}
	h.report.Hardware.KeepBest(earlier)
	h.report.Description = h.describeRun()
	for _, records := range h.records {
		h.report.AddPhase(records)
	}
	return nil
}

// checkResults reads what the workers have written. Each workstation checks the next one's
// files, and the first also the logs. The first server compares the mirrored show's replicas.
func (h *host) checkResults(ctx context.Context) error {
	if h.index == 0 && h.ReplicaCount > 1 {
		_, err := h.runAdminCommand(ctx, "volume", "wait-sync")
		if err == nil {
			_, err = h.runAdminCommand(ctx, "volume", "compare", workload.Shows[0])
		}
		h.recordFailure(err)
	}
	if h.isServer() {
		return nil
	}
	workstation, mounts, phases := h.getWorkstationIndex(), h.listOwnNodes(), h.listPhases()
	if workstation == 0 && slices.Contains(phases, workload.Publish) {
		workers := []int{h.getReferenceWorker()}
		for worker := range h.countWorkers() {
			workers = append(workers, worker)
		}
		for _, show := range workload.Shows {
			h.recordFailure(h.job.CheckShow(h.getMount(h.getReferenceWorker()).GetMountpoint(), show, workers))
		}
	}
	if workstation == 0 {
		for _, phase := range phases {
			h.recordFailure(workload.CheckStressPhase(h.getMount(h.getReferenceWorker()).GetMountpoint(), phase, h.countWorkers()))
		}
	}
	return forEach(ctx, h.listWorkers((workstation+1)%len(h.listWorkstations())), func(index, worker int) error {
		// With one workstation too, another mount reads than the one that wrote.
		h.recordFailure(h.job.CheckWorker(mounts[(index+1)%len(mounts)].GetMountpoint(), worker, phases))
		return nil
	})
}
