package farm

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/bare"
	"nelmark.example/nelfs/internal/dev/bench/farm/barrier"
	"nelmark.example/nelfs/internal/dev/bench/farm/report"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
)

const (
	roundTripCount = 200
	// largeReplySize makes the cost of the request small beside that of the bytes.
	largeReplySize = 256 << 10
	// maxLargeReplyCount bounds the data in flight to one workstation, so that queues stay short beside the probe's duration.
	maxLargeReplyCount = 8
)

// hostHardware is what one host measures by itself.
type hostHardware struct {
	CPUCount  int
	Flush     time.Duration // on a server that has a volume
	RoundTrip time.Duration // on a workstation, to the first server
}

// serveProbes makes a server answer bare requests until stop.
func (h *host) serveProbes() (stop func(), _ error) {
	if !h.isServer() {
		return func() {}, nil
	}
	listener, err := tls.Listen("tcp", h.getListenAddress(probePortOffset), h.tlsConfig)
	if err != nil {
		return nil, err
	}
	go bare.Serve(listener)
	return func() { _ = listener.Close() }, nil
}

// measureHardware sets h.report.Hardware on every host.
func (h *host) measureHardware(ctx context.Context) error {
	stopProbes, err := h.serveProbes()
	if err != nil {
		return err
	}
	defer stopProbes()
	if err := h.member.Wait(); err != nil {
		return err
	}
	own, err := h.measureOwnHardware(ctx)
	if err != nil {
		return err
	}
	hosts, err := barrier.Exchange(h.member, own)
	if err != nil {
		return err
	}
	hardware := &h.report.Hardware
	*hardware = report.Hardware{
		RoundTrip: hosts[h.ServerCount].RoundTrip,
		Servers:   map[string]report.Server{}, Replicas: map[string][]string{}, CPUCounts: map[string]int{},
	}
	names := h.listHostNames()
	for index, name := range names {
		hardware.CPUCounts[name] = hosts[index].CPUCount
	}
	var allServers []int
	for server := range h.ServerCount {
		allServers = append(allServers, server)
		if len(h.listVolumes(server)) == 0 {
			continue
		}
		rates, err := h.measureRates(ctx, []int{server})
		if err != nil {
			return err
		}
		hardware.Servers[names[server]] = report.Server{Rates: rates, Flush: hosts[server].Flush}
	}
	for _, volume := range workload.Volumes {
		for _, server := range h.listReplicas()[volume] {
			hardware.Replicas[volume] = append(hardware.Replicas[volume], names[server])
		}
	}
	hardware.AllServers, err = h.measureRates(ctx, allServers)
	return err
}

func (h *host) measureOwnHardware(ctx context.Context) (own hostHardware, err error) {
	own.CPUCount = runtime.NumCPU()
	switch {
	case h.isServer() && len(h.listVolumes(h.index)) > 0:
		own.Flush, err = bare.MeasureFlush(h.getDataDirectory(h.index))
	case h.getWorkstationIndex() == 0:
		connection, dialErr := h.dialProbe(ctx, 0)
		if dialErr != nil {
			return own, dialErr
		}
		defer connection.Close()
		own.RoundTrip, err = bare.MeasureRoundTrip(connection, bare.RequestSize, roundTripCount)
	}
	return own, err
}

func (h *host) dialProbe(ctx context.Context, server int) (net.Conn, error) {
	return (&tls.Dialer{Config: h.tlsConfig}).DialContext(ctx, "tcp", h.getAddress(server, probePortOffset))
}

// measureRates loads servers from all workstations at once. Like the job, it has
// one connection for each mount, with one request in flight.
func (h *host) measureRates(ctx context.Context, servers []int) (total report.Rates, _ error) {
	workers := h.listOwnWorkers()
	connections := make([]net.Conn, len(workers))
	defer func() {
		for _, connection := range connections {
			if connection != nil {
				_ = connection.Close()
			}
		}
	}()
	if err := forEach(ctx, workers, func(index, worker int) (err error) {
		connections[index], err = h.dialProbe(ctx, servers[worker%len(servers)])
		return err
	}); err != nil {
		return total, err
	}
	smallReplyRate, err := h.measureThroughput(ctx, connections, bare.RequestSize)
	if err != nil {
		return total, err
	}
	bandwidth, err := h.measureThroughput(ctx, connections[:min(len(connections), max(maxLargeReplyCount, len(servers)))], largeReplySize)
	return report.Rates{RequestRate: smallReplyRate / bare.RequestSize, Bandwidth: bandwidth}, err
}

// measureThroughput returns the sum of all hosts' bytes per second.
func (h *host) measureThroughput(ctx context.Context, connections []net.Conn, replySize int) (total float64, _ error) {
	if err := h.member.Wait(); err != nil {
		return 0, err
	}
	own, err := bare.MeasureThroughput(ctx, connections, replySize, h.ProbeDuration)
	if err != nil {
		return 0, err
	}
	rates, err := barrier.Exchange(h.member, own)
	for _, rate := range rates {
		total += rate
	}
	return total, err
}
