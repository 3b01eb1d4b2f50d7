// Package barrier lets the hosts of one benchmark run meet and exchange values.
//
// Every member runs the same sequence of Exchange, Collect and Wait calls, which
// its own command line determines. The hub only relays JSON values: no message
// makes a member do anything but continue that sequence, or end with an error.
// If one member fails or disconnects, all others end with its name and cause.
package barrier

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	_ "nelmark.example/nelfs/internal/sys/stoptimer" // bounds a stop of the world beside blocked threads
)

const (
	// joinTimeout is the time within which all members must start.
	joinTimeout      = 10 * time.Minute
	dialInterval     = 200 * time.Millisecond
	handshakeTimeout = time.Minute
)

// greeting is a member's first message.
type greeting struct {
	Index int
	// Settings must be equal on all members.
	Settings string
}

// arrival is a member's message at each barrier.
type arrival struct {
	Value       json.RawMessage
	IsCollected bool // only member 0 gets the values
	Failure     string
}

// release is the hub's answer, once every member has arrived or one has failed.
type release struct {
	Values  []json.RawMessage
	Failure string
}

// Member is one host's connection to the hub. It is not safe for concurrent use.
type Member struct {
	connection net.Conn
	ctx        context.Context
	releases   chan release
}

// Join connects to the hub at address, which may not be listening yet. The
// returned context ends when any member fails, with the cause.
func Join(ctx context.Context, address string, config *tls.Config, index int, settings string) (*Member, context.Context, error) {
	connection, err := dialHub(ctx, address, config)
	if err != nil {
		return nil, nil, err
	}
	if err := json.NewEncoder(connection).Encode(greeting{index, settings}); err != nil {
		return nil, nil, errors.Join(err, connection.Close())
	}
	ctx, cancel := context.WithCancelCause(ctx)
	member := &Member{connection, ctx, make(chan release, 1)} // at most one release is unread
	go func() { cancel(member.receiveReleases()) }()
	return member, ctx, nil
}

func dialHub(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			secured := tls.Client(connection, config)
			if err := secured.HandshakeContext(ctx); err != nil {
				return nil, errors.Join(fmt.Errorf("the host at %s does not have the same secret: %w", address, err), connection.Close())
			}
			return secured, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("the first server did not answer at %s: %w", address, err)
		case <-time.After(dialInterval):
		}
	}
}

func (m *Member) receiveReleases() error {
	for decoder := json.NewDecoder(m.connection); ; {
		var received release
		if err := decoder.Decode(&received); err != nil {
			return fmt.Errorf("the connection to the first server ended: %w", err)
		}
		if received.Failure != "" {
			return errors.New(received.Failure)
		}
		m.releases <- received
	}
}

// Leave closes the connection. A cause that is not nil ends the other members.
func (m *Member) Leave(cause error) {
	if cause != nil {
		_ = json.NewEncoder(m.connection).Encode(arrival{Failure: cause.Error()}) // The hub also notices the close.
	}
	_ = m.connection.Close()
}

// Wait returns when every member has called it.
func (m *Member) Wait() error {
	_, err := Collect(m, struct{}{})
	return err
}

// Exchange waits for every member, and returns their values by index.
func Exchange[Value any](member *Member, value Value) ([]Value, error) {
	return arrive(member, value, false)
}

// Collect is Exchange, but returns the values only to member 0.
func Collect[Value any](member *Member, value Value) ([]Value, error) {
	return arrive(member, value, true)
}

func arrive[Value any](member *Member, value Value, isCollected bool) ([]Value, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	// After a failed write the reader fails too, and may know the cause.
	_ = json.NewEncoder(member.connection).Encode(arrival{Value: encoded, IsCollected: isCollected})
	var received release
	select {
	case received = <-member.releases:
	case <-member.ctx.Done():
		if len(member.releases) == 0 { // The hub may end directly after the last release.
			return nil, context.Cause(member.ctx)
		}
		received = <-member.releases
	}
	values := make([]Value, len(received.Values))
	for index, text := range received.Values {
		if err := json.Unmarshal(text, &values[index]); err != nil {
			return nil, fmt.Errorf("the value of member %d: %w", index, err)
		}
	}
	return values, nil
}
