package cache

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	dialTimeout = 10 * time.Second
	// linkInputSize lets a worker borrow every frame, with its header, from the link's buffer.
	linkInputSize = protocol.MaxFrameSize + 4
)

// link is a connection to a volume's primary.
type link struct {
	volume *volume
	stream *rpc.Conn
	// isRetired: the link was replaced and has no request, so its end does not end the volume.
	isRetired atomic.Bool
	traffic   rpc.TrafficSample // volume.run owns it

	// volume.mu guards these.
	pending map[uint64]pendingRequest // by cachewire.Request.ID
	// silenceStart is the later of the latest response, and the time when pending was last empty.
	silenceStart time.Duration
}

// pendingRequest awaits a response. Exactly one of its methods is called, without volume.mu.
type pendingRequest interface {
	// complete takes the response, which borrows from frame until it returns.
	complete(w *worker, response *cachewire.Response, frame []byte)
	// abort follows the end of the volume.
	abort(r *replier)
}

// openLink returns a link that nothing reads yet. It closes when the volume ends.
func (v *volume) openLink(isFirst bool) (*link, *cachewire.Welcome, error) {
	ctx, cancel := context.WithTimeout(v.ctx, dialTimeout)
	defer cancel()
	if !isFirst {
		ctx = rpc.WithSecondaryDial(ctx)
	}
	socket, err := v.dial(ctx)
	if err != nil {
		return nil, nil, fmt.Errorf("connect to the primary: %w", err)
	}
	l := &link{volume: v, stream: rpc.NewConnSize(socket, linkInputSize), pending: map[uint64]pendingRequest{}}
	stop := context.AfterFunc(ctx, l.stream.Close)
	l.stream.Send(&cachewire.Hello{Volume: v.name, Instance: v.instance, IsFirst: isFirst})
	var welcome cachewire.Welcome
	if err = l.stream.Read(&welcome); !stop() {
		err = context.Cause(ctx)
	} else if welcome.Refusal != "" {
		err = errors.New(welcome.Refusal)
	}
	if err != nil {
		l.stream.Close()
		return nil, nil, fmt.Errorf("open a link to the primary: %w", err)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.links = append(v.links, l)
	return l, &welcome, nil
}

func (l *link) getStream() *rpc.Conn { return l.stream }

func (l *link) closeWithError(cause error) {
	if !l.isRetired.Load() {
		l.volume.cancel(fmt.Errorf("the link to the primary has ended: %w", cause))
	}
}

// OnSocketClose ends the volume. A takeover, or the revocation of the primary, closes the socket below TLS.
func (l *link) OnSocketClose() { l.closeWithError(net.ErrClosed) }

// resetResponse prepares response for codec.DecodeBorrowed, and keeps the capacity of its lists.
func resetResponse(response *cachewire.Response) {
	*response = cachewire.Response{
		Forward:    cachewire.ForwardResult{Reply: protocol.Reply{Entries: response.Forward.Reply.Entries[:0]}},
		Fill:       cachewire.FillResult{Inodes: response.Fill.Inodes[:0]},
		Validation: cachewire.ValidationResult{Changes: response.Validation.Changes[:0], Results: response.Validation.Results[:0]},
	}
}

func (l *link) receiveFrame(w *worker) (size int, err error) {
	v, response := l.volume, &w.response
	frame, err := l.stream.ReadSmallFrame()
	if err != nil {
		return 0, err
	}
	resetResponse(response)
	if err := w.decoder.DecodeBorrowed(frame, response); err != nil {
		return 0, err
	}
	if response.Kind == cachewire.KindDetach {
		v.endClient(response.Client.ID)
		return len(frame), nil
	}
	v.mu.Lock()
	pending := l.pending[response.ID]
	delete(l.pending, response.ID)
	l.silenceStart = monotime.Now()
	v.mu.Unlock()
	if pending == nil { // also after the end of the volume, whose cause stays
		return 0, fmt.Errorf("%w: no request has the ID %d", codec.ErrMalformed, response.ID)
	}
	pending.complete(w, response, frame)
	return len(frame), nil
}

// startRequest enqueues request, and returns the stream to flush. It returns nil, and has no effect, if the volume has ended.
// A request whose response isBulk uses a link of its own, so that it delays no validation.
func (v *volume) startRequest(request *cachewire.Request, isBulk bool, pending pendingRequest) *rpc.Conn {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.startRequestLocked(request, isBulk, pending)
}

func (v *volume) startRequestLocked(request *cachewire.Request, isBulk bool, pending pendingRequest) *rpc.Conn {
	l := v.firstLink
	if isBulk {
		l = v.bulkLink
	}
	if l == nil {
		return nil
	}
	if len(l.pending) == 0 {
		l.silenceStart = monotime.Now()
	}
	v.lastRequestID++
	request.ID, l.pending[v.lastRequestID] = v.lastRequestID, pending
	l.stream.Enqueue(request)
	return l.stream
}

// sendNotice sends a request that has no response, unless the volume has ended.
func (v *volume) sendNotice(request *cachewire.Request) {
	v.mu.Lock()
	l := v.firstLink
	v.mu.Unlock()
	if l != nil {
		l.stream.Enqueue(request)
		l.stream.StartFlush()
	}
}

// getSilence returns the longest time for which a link has had a request outstanding without any response.
func (v *volume) getSilence() (silence time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, l := range v.links {
		if len(l.pending) > 0 {
			silence = max(silence, monotime.Now()-l.silenceStart)
		}
	}
	return silence
}
