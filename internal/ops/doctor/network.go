package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mount/client"
)

// refusalDelay is how long a connection waits for a TLS 1.3 server, which refuses
// a certificate only after the client has finished its handshake.
const refusalDelay = 250 * time.Millisecond

// CheckReachability connects to each server's port for calls, as a mount would, and starts no
// session. It also returns a map of the servers that accept this host.
func CheckReachability(ctx context.Context, credentials *pki.Credentials, clusterMap config.ClusterMap, timeout time.Duration) ([]Finding, config.ClusterMap) {
	servers, reachable := clusterMap.ListServers(), config.ClusterMap{Servers: map[string]config.MapServer{}}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	findings := make([]Finding, len(servers))
	var dials sync.WaitGroup
	for index, server := range servers {
		dials.Go(func() {
			findings[index].Level = OK
			if err := probeServer(ctx, credentials, server); err != nil {
				findings[index] = explainConnectionError(server, err)
			}
		})
	}
	dials.Wait()
	for index, server := range servers {
		if findings[index].Level == OK {
			reachable.Servers[server.Name] = clusterMap.Servers[server.Name]
		}
	}
	problems := SelectProblems(findings)
	if len(reachable.Servers) > 0 {
		problems = append(problems, newFinding("network", "%d of %d servers accept this host", len(reachable.Servers), len(servers)))
	}
	return problems, reachable
}

func probeServer(ctx context.Context, credentials *pki.Credentials, server config.Endpoint) error {
	connection, err := credentials.Dial(ctx, server, 0)
	if err != nil {
		return err
	}
	defer connection.Close()
	result := make(chan error, 1)
	go func() {
		_, err := connection.Read(make([]byte, 1))
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(refusalDelay):
		return nil
	}
}

func explainConnectionError(server config.Endpoint, err error) Finding {
	_, isNameError := errors.AsType[*net.DNSError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	operation, isNetworkError := errors.AsType[*net.OpError](err)
	remedy := "read the server's log; if it has nothing, check that the address in the cluster map is that of nelfs"
	switch {
	case isNameError:
		remedy = "add the name to DNS or /etc/hosts"
	case isUntrusted:
		remedy = "check both clocks, and that the address in the cluster map is that of this cluster's " + server.Name
	case isNetworkError && operation.Op == "remote error":
		remedy = "the server refuses this host's certificate; check both clocks and `nelfs host list`, or enroll this host again"
	case errors.Is(err, unix.ECONNREFUSED):
		remedy = "start nelfs on that server; if it exits, its log has the cause"
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, unix.ETIMEDOUT), errors.Is(err, unix.EHOSTUNREACH), errors.Is(err, unix.ENETUNREACH):
		remedy = "check that the machine is up and not overloaded, and that firewalls pass that port and the next"
	}
	return NewFailure("network", fmt.Errorf("server %v: %w", server, err), remedy)
}

// CheckClients judges the connections of a running mount process.
func CheckClients(states []client.State) (findings []Finding) {
	if len(states) == 0 {
		return []Finding{{Failure, "mount", "the mount process reports no volume", "restart the mount if it was killed; otherwise check that the cluster map has a volume below its source path"}}
	}
	for _, state := range states {
		switch {
		case !state.IsConnected:
			findings = append(findings, Finding{Failure, "mount", "volume " + state.Volume + " has no connection", "repair any network failure below; otherwise the mount's log has the server's refusal"})
		case state.AbandonedCount > 0:
			findings = append(findings, Finding{
				Failure, "mount", fmt.Sprintf("volume %s has %d timed-out calls that %s has not answered", state.Volume, state.AbandonedCount, state.Server),
				"check that server's disk with `nelfs status`",
			})
		}
	}
	return append(findings, newFinding("mount", "%d of %d volumes answer", len(states)-len(findings), len(states)))
}
