package doctor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/pki"
)

// refusalDelay is how long a connection waits for a TLS 1.3 server, which refuses
// a certificate only after the client has finished its handshake.
const refusalDelay = 250 * time.Millisecond

// CheckReachability connects to each server's port for calls, as a mount would, and starts no session.
func CheckReachability(ctx context.Context, credentials *pki.Credentials, servers []config.Endpoint, timeout time.Duration) []Finding {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	findings := make([]Finding, len(servers))
	var dials sync.WaitGroup
	for index, server := range servers {
		dials.Go(func() {
			if err := probeServer(ctx, credentials, server); err != nil {
				findings[index] = ExplainConnectionError(server, err)
			}
		})
	}
	dials.Wait()
	findings = slices.DeleteFunc(findings, func(finding Finding) bool { return finding.Level == "" })
	if len(findings) < len(servers) {
		findings = append(findings, newFinding("network", "%d of %d servers accept this host", len(servers)-len(findings), len(servers)))
	}
	return findings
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

// ExplainConnectionError returns the Finding for a failure to reach server.
func ExplainConnectionError(server config.Endpoint, err error) Finding {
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
