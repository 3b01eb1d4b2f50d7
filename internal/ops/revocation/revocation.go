// Package revocation makes every server enforce a change to the user directory.
//
// The directory is the only record of a change, so no server can miss one for
// good: a server that does not get the request stops using its copy when the
// lease on it ends. Each server has its own passwd and group files, so with
// those the cluster map is the record.
package revocation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// Timeout exceeds the lease by more than two clocks can drift apart in it.
	Timeout       = identity.DirectoryLease + time.Second
	retryInterval = 500 * time.Millisecond
)

// ErrStillGranted means that a server's own database lists what was revoked.
var ErrStillGranted = errors.New("its user database still grants what was revoked; remove the entry there, flush its name service cache, and repeat this command")

// Enforce is called after the directory has changed. It has each server discard
// its copy of revoked.UID's entry and confirm that the user, or with
// revoked.Groups one of those memberships, is gone. With uid 0 the servers
// discard every entry and confirm nothing more.
//
// It retries until each server has confirmed or Timeout has passed, and returns
// an error or nil for each. Unless ctx ends, no server then uses an entry that
// it read before the call.
func Enforce(ctx context.Context, client *control.Client, servers []config.Endpoint, revoked protocol.Credentials) []error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	results := make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() { results[index] = enforceOnServer(ctx, client, server, revoked) })
	}
	group.Wait()
	return results
}

func enforceOnServer(ctx context.Context, client *control.Client, server config.Endpoint, revoked protocol.Credentials) error {
	result := fmt.Errorf("%v: no answer within %v; check it with `nelfs status`", server, Timeout)
	for ctx.Err() == nil {
		var isGranted bool
		switch err := client.Call(ctx, server, routeRefresh, revoked, &isGranted); {
		case err == nil && (revoked.UID == 0 || !isGranted):
			return nil
		case err == nil:
			result = fmt.Errorf("%v: %w", server, ErrStillGranted)
		case ctx.Err() == nil:
			result = err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
	return result
}
