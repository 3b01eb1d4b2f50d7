package control

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/sys/monotime"
)

const (
	// RouteGetMap takes a mapRequest, from any role.
	RouteGetMap = "GET /v1/map"
	routePutMap = "PUT /v1/map"
	// RouteRenew takes a PKCS #10 request, and returns a certificate for its key
	// and the caller's identity. Only the authority serves it.
	RouteRenew = "POST /v1/certificate"
)

const (
	// maxMapWait is how long a host waits at one server for a change, and so
	// bounds how long a stale server can hold it back.
	maxMapWait = time.Minute
	// PropagationDelay is how long after a change a mount has the map, unless it is
	// waiting at a server that it can no longer reach.
	PropagationDelay = 2 * time.Second
	// catchUpTimeout is what unreachable servers add to a server's start or a command.
	catchUpTimeout = 2 * time.Second
	maxRetryDelay  = 10 * time.Second
	// warningFailureCount keeps one server's restart out of every host's log.
	warningFailureCount = 3
)

// repeat calls step, with the count of its failures in a row, until ctx ends.
func (f *Follower) repeat(ctx context.Context, action string, interval time.Duration, step func(context.Context, int) error) {
	for failureCount, nextWarning := 0, warningFailureCount; ctx.Err() == nil; {
		delay := interval
		if err := step(ctx, failureCount); err == nil {
			if interval > 0 {
				delay = monotime.UntilNextTick(interval)
			}
			failureCount, nextWarning = 0, warningFailureCount
		} else if ctx.Err() == nil {
			if failureCount++; failureCount == nextWarning {
				nextWarning *= 2 // The cause may change, as when a server returns and refuses this host.
				f.logger.Warn("cannot "+action+"; retrying", "error", err)
			}
			delay += mathrand.N(min(time.Duration(failureCount)*time.Second/2, maxRetryDelay))
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// listSources returns the other servers of a signed map, in random order.
func (f *Follower) listSources(clusterMap config.ClusterMap) []config.Endpoint {
	if clusterMap.Authority == "" {
		return nil
	}
	self := pki.GetHost(f.credentials.GetCertificate())
	sources := slices.DeleteFunc(clusterMap.ListServers(), func(server config.Endpoint) bool {
		return self == pki.Host{Role: pki.RoleServer, Name: server.Name}
	})
	mathrand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	return sources
}

// fetchNext waits at one server for a later map. Servers prefer the authority
// and clients spread over all servers, so a change takes at most two hops.
func (f *Follower) fetchNext(ctx context.Context, failureCount int) error {
	current := f.GetMap()
	sources := f.listSources(current.ClusterMap)
	if len(sources) == 0 {
		return f.waitUntil(ctx, func() bool { return len(f.listSources(f.current.ClusterMap)) > 0 })
	}
	if failureCount > 0 {
		_ = f.credentials.ReloadCertificate() // A revoked host may have joined again.
	}
	source, wait := sources[0], maxMapWait
	if failureCount > 0 && source == f.lastSource { // A server that hangs would take a second timeout.
		source = sources[len(sources)-1]
	}
	if authority := current.GetEndpoint(current.Authority); pki.GetRole(f.credentials.GetCertificate()) == pki.RoleServer && slices.Contains(sources, authority) {
		if failureCount%2 == 0 {
			source = authority
		} else {
			wait = catchUpTimeout // and then return to the authority
		}
	}
	f.lastSource = source
	ctx, cancel := context.WithTimeout(ctx, wait+requestTimeout)
	defer cancel()
	err := f.exchangeMaps(ctx, source, wait)
	if isRefused(err) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.refusalCount++
		f.broadcastLocked()
	}
	return err
}

// exchangeMaps leaves this host and source with the later of their two maps. That
// is also how a restored authority learns of servers that joined after its backup.
func (f *Follower) exchangeMaps(ctx context.Context, source config.Endpoint, wait time.Duration) error {
	current, client := f.GetMap(), f.NewClient()
	var reply mapReply
	if err := client.Call(ctx, source, RouteGetMap, mapRequest{current.Version, wait}, &reply); err != nil || reply.Version == current.Version {
		return err
	} else if reply.Version < current.Version {
		return client.Call(ctx, source, routePutMap, current.Text, nil)
	}
	if err := f.Install(reply.Text); err != nil {
		return fmt.Errorf("%v: %w", source, err)
	} else if f.GetMap().Version == current.Version {
		return fmt.Errorf("%v sent a cluster map that is not later than version %d", source, current.Version)
	}
	return nil
}

// CatchUp installs the latest map that any reachable server has. Without one, the
// host carries on with its own copy.
func (f *Follower) CatchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	current := f.GetMap()
	sources := f.listSources(current.ClusterMap)
	if authority := current.GetEndpoint(current.Authority); slices.Contains(sources, authority) {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout/2)
		defer cancel()
		if f.exchangeMaps(ctx, authority, 0) == nil {
			return
		}
	}
	var group sync.WaitGroup
	for _, source := range sources {
		group.Go(func() { _ = f.exchangeMaps(ctx, source, 0) })
	}
	group.Wait()
}

// Renew replaces this host's key and certificate once a third of the
// certificate's lifetime has passed. Both are in one file, so they change
// together, and processes that renew at the same time each write a valid pair.
func (f *Follower) Renew(ctx context.Context) error {
	isDue := func() bool { return time.Now().After(pki.GetRenewalTime(f.credentials.GetCertificate())) }
	files := f.credentials.Files
	if !isDue() || f.GetMap().Authority == "" || files.Certificate != files.Key {
		return nil
	}
	if f.credentials.ReloadCertificate() == nil && !isDue() {
		return nil // Another process renewed it.
	}
	key, keyText, err := pki.GenerateKey()
	if err != nil {
		return err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	if err != nil {
		return err
	}
	var certificateText []byte
	if err := f.NewClient().CallAuthority(ctx, RouteRenew, request, &certificateText); err != nil {
		return err
	}
	if err := config.ReplaceFile(files.Certificate, append(certificateText, keyText...), 0o600); err != nil {
		return err
	}
	if err := f.credentials.ReloadCertificate(); err != nil {
		return err
	}
	f.logger.Info("renewed this host's certificate", "expiry", f.credentials.GetCertificate().NotAfter)
	if isDue() {
		return errors.New("the new certificate is already due for renewal; check this host's clock and the authority's")
	}
	return nil
}
