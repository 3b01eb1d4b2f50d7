// Package revocation makes every server enforce a change to the user directory.
//
// The directory is the only record of a change, so no server can miss one for
// good: a server that does not get the request stops using its copy when the
// lease on it ends.
package revocation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/rpc"
)

const (
	// Timeout exceeds the lease by more than two clocks can drift apart in it.
	Timeout       = identity.DirectoryLease + time.Second
	retryInterval = 500 * time.Millisecond
)

// ErrStillGranted means that a server's own database lists what was revoked.
var ErrStillGranted = errors.New("its user database still grants what was revoked")

// Server is one server to update.
type Server struct {
	Volumes []string // any that accepts a connection carries the request
	Dial    func(context.Context) (net.Conn, error)
}

// Enforce is called after the directory has changed. It has each server discard
// its copy of revoked.UID's entry and confirm that the user, or with
// revoked.Groups one of those memberships, is gone. With uid 0 the servers
// discard every entry and confirm nothing more.
//
// It retries until each server has confirmed or Timeout has passed, and returns
// an error or nil for each. Unless ctx ends, no server then uses an entry that
// it read before the call.
func Enforce(ctx context.Context, servers []Server, revoked protocol.Credentials) []error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	results := make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() { results[index] = server.enforce(ctx, revoked) })
	}
	group.Wait()
	return results
}

func (s Server) enforce(ctx context.Context, revoked protocol.Credentials) error {
	result := fmt.Errorf("no answer within %v", Timeout)
	for attempt := 0; ctx.Err() == nil; attempt++ {
		err := s.sendRefresh(ctx, s.Volumes[attempt%len(s.Volumes)], revoked)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			result = err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
	return result
}

// sendRefresh does without package client, which retries and hides the cause of
// a failure to connect.
func (s Server) sendRefresh(ctx context.Context, volume string, revoked protocol.Credentials) error {
	socket, err := s.Dial(ctx)
	if err != nil {
		return err
	}
	stream := rpc.NewConn(socket)
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()

	instance := rand.Uint64()
	stream.Send(&protocol.Hello{Version: protocol.Version, Volume: volume, MountName: fmt.Sprint("identity-", instance), Instance: instance, Attempt: 1})
	var welcome protocol.Welcome
	if err := stream.Read(&welcome); welcome.Refusal != "" {
		return fmt.Errorf("connection refused: %q", welcome.Refusal)
	} else if err != nil {
		return err
	}
	reply, err := exchange(stream, &protocol.Request{Tag: 1, Op: protocol.OpRefreshUsers, Caller: revoked})
	if err != nil {
		return err
	}
	_, _ = exchange(stream, &protocol.Request{Tag: 2, Op: protocol.OpGoodbye}) // Otherwise the session expires.
	switch {
	case reply.Errno != 0:
		return fmt.Errorf("%w: this host must be in the server's root_hosts", reply.Errno)
	case revoked.UID != 0 && reply.Count != 0:
		return ErrStillGranted
	}
	return nil
}

func exchange(stream *rpc.Conn, request *protocol.Request) (*protocol.Reply, error) {
	stream.Send(request)
	for {
		reply := new(protocol.Reply)
		if err := stream.Read(reply); err != nil || reply.Tag == request.Tag {
			return reply, err
		}
	}
}
