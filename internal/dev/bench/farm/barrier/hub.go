package barrier

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"time"
)

// event is a greeting, an arrival or the end of a connection that has authenticated itself.
type event struct {
	connection net.Conn
	greeting   greeting
	arrival    *arrival // nil for the greeting
}

// hub is the state of Serve. Each slice has one element for each member.
type hub struct {
	names       []string
	settings    string
	connections []net.Conn        // nil until the member joins
	values      []json.RawMessage // nil until the member arrives at the current barrier
}

// Serve relays the barriers of the named members over a TLS listener, until one
// leaves or ctx ends. It tells the others why, and closes listener.
func Serve(ctx context.Context, listener net.Listener, names []string, settings string) {
	defer listener.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := make(chan event)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go receiveEvents(ctx, connection, events)
		}
	}()
	h := hub{names, settings, make([]net.Conn, len(names)), make([]json.RawMessage, len(names))}
	failure := encodeRelease(release{Failure: h.relayBarriers(ctx, events).Error()})
	for _, connection := range h.connections {
		if connection != nil {
			_, _ = connection.Write(failure) // The member may have left.
			_ = connection.Close()
		}
	}
}

func receiveEvents(ctx context.Context, connection net.Conn, events chan<- event) {
	received, decoder := event{connection: connection}, json.NewDecoder(connection)
	// A peer without the secret fails in the handshake, and has no effect on the run.
	if connection.SetDeadline(time.Now().Add(handshakeTimeout)) != nil || decoder.Decode(&received.greeting) != nil || connection.SetDeadline(time.Time{}) != nil {
		_ = connection.Close()
		return
	}
	for {
		select {
		case events <- received:
		case <-ctx.Done():
			return
		}
		received.arrival = new(arrival)
		if err := decoder.Decode(received.arrival); err != nil {
			received.arrival.Failure = "its connection ended: " + err.Error()
		}
	}
}

// relayBarriers returns why the run has ended.
func (h *hub) relayBarriers(ctx context.Context, events <-chan event) error {
	joinDeadline := time.After(joinTimeout)
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", h.names[0], context.Cause(ctx))
		case <-joinDeadline:
			if index := slices.Index(h.connections, nil); index >= 0 {
				return fmt.Errorf("%s did not start within %v", h.names[index], joinTimeout)
			}
		case received := <-events:
			if err := h.handleEvent(received); err != nil {
				return err
			}
		}
	}
}

func (h *hub) handleEvent(received event) error {
	index := received.greeting.Index
	if received.arrival == nil {
		if err := h.checkGreeting(received.greeting); err != nil {
			h.connections = append(h.connections, received.connection) // so that it learns the cause
			return err
		}
		h.connections[index] = received.connection
		return nil
	}
	if received.arrival.Failure != "" {
		return fmt.Errorf("%s: %s", h.names[index], received.arrival.Failure)
	}
	h.values[index] = received.arrival.Value
	if slices.ContainsFunc(h.values, func(value json.RawMessage) bool { return value == nil }) {
		return nil
	}
	withValues, withoutValues := encodeRelease(release{Values: h.values}), encodeRelease(release{})
	clear(h.values)
	for index, connection := range h.connections {
		message := withValues
		if received.arrival.IsCollected && index > 0 {
			message = withoutValues
		}
		if _, err := connection.Write(message); err != nil {
			return fmt.Errorf("%s: %w", h.names[index], err)
		}
	}
	return nil
}

func (h *hub) checkGreeting(received greeting) error {
	switch {
	case received.Settings != h.settings || received.Index < 0 || received.Index >= len(h.names):
		return fmt.Errorf("the hosts must have the same options and versions, but %s has\n%s\nand host %d has\n%s", h.names[0], h.settings, received.Index, received.Settings)
	case h.connections[received.Index] != nil:
		return fmt.Errorf("%s was started twice", h.names[received.Index])
	}
	return nil
}

func encodeRelease(message release) []byte {
	text, _ := json.Marshal(message) // The decoder has validated each value.
	return text
}
