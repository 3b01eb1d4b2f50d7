package trace

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// queueSize is the calls that wait for a slow reader. Further ones are dropped, since no call may wait.
const queueSize = 16 << 10

// Event is a call that the mount made to a server.
type Event struct {
	Start       time.Time     `json:"start"`
	Duration    time.Duration `json:"duration_ns"`
	UID         uint32        `json:"uid"`
	Op          string        `json:"op"`
	Path        string        `json:"path"`                  // escaped
	Destination string        `json:"destination,omitempty"` // escaped
	Size        uint64        `json:"bytes,omitempty"`
	Error       string        `json:"error,omitempty"`
	// DroppedCount is the calls that were omitted about now, because the reader was slow.
	DroppedCount uint64 `json:"dropped,omitempty"`
}

// Filter selects calls.
type Filter struct {
	Path        string // clean and absolute; calls on it and below it
	MinDuration time.Duration
	IsErrorOnly bool
}

func streamCalls(response http.ResponseWriter, request *http.Request, monitor *client.Monitor) {
	viewer, query := getPeer(request), request.URL.Query()
	if err := viewer.checkViewer(); err != nil {
		http.Error(response, err.Error(), http.StatusForbidden)
		return
	}
	minDuration, _ := time.ParseDuration(query.Get("min_duration")) // zero selects every call
	isErrorOnly, prefix := query.Get("errors") == "true", strings.TrimSuffix(query.Get("path"), "/")+"/"
	// A path that the mount no longer knows is not absolute, and may be below prefix.
	isSelected := func(path string) bool { return path != "" && (path[0] != '/' || strings.HasPrefix(path+"/", prefix)) }

	events := make(chan Event, queueSize)
	var droppedCount atomic.Uint64
	defer monitor.Watch(func(source *client.Client, call metrics.Call) {
		sent := &call.Request
		if !viewer.isAdministrator && sent.Caller.UID != viewer.Peer.Uid || call.Duration < minDuration || isErrorOnly && call.Errno == 0 {
			return
		}
		event := Event{
			Start: time.Now().Add(-call.Duration), Duration: call.Duration, UID: sent.Caller.UID, Op: describeOp(sent),
			Path: source.FindPath(&sent.Target), Size: call.Size, Error: unix.ErrnoName(call.Errno),
		}
		if sent.Destination != nil {
			event.Destination = source.FindPath(sent.Destination)
		}
		if isSelected(event.Path) || isSelected(event.Destination) {
			select {
			case events <- event:
			default:
				droppedCount.Add(1)
			}
		}
	})()

	encoder, controller := json.NewEncoder(response), http.NewResponseController(response)
	for len(events) > 0 || controller.Flush() == nil {
		select {
		case event := <-events:
			event.Path, event.Destination, event.DroppedCount = metrics.EscapeName(event.Path), metrics.EscapeName(event.Destination), droppedCount.Swap(0)
			if encoder.Encode(event) != nil {
				return
			}
		case <-request.Context().Done():
			return
		}
	}
}

// describeOp uses the system call's name where the protocol shares an operation.
func describeOp(request *protocol.Request) string {
	switch {
	case request.Op == protocol.OpMakeNode && request.Mode&unix.S_IFMT == unix.S_IFDIR:
		return "mkdir"
	case request.Op == protocol.OpMakeNode && request.Mode&unix.S_IFMT == unix.S_IFLNK:
		return "symlink"
	}
	return request.Op.String()
}

// WatchCalls calls onStart once no later call can be missed, and then onEvent
// for each selected call, until ctx ends.
func WatchCalls(ctx context.Context, filter Filter, onStart func(), onEvent func(Event)) error {
	query := url.Values{"path": {filter.Path}, "min_duration": {filter.MinDuration.String()}, "errors": {fmt.Sprint(filter.IsErrorOnly)}}
	stream, err := openStream(ctx, filter.Path, "/calls?"+query.Encode())
	if err != nil {
		return err
	}
	defer stream.Close()
	onStart()
	for decoder := json.NewDecoder(stream); ; {
		var event Event
		if err := decoder.Decode(&event); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("the mount process of %q has ended or was upgraded: %w; run this command again", filter.Path, err)
		}
		onEvent(event)
	}
}
