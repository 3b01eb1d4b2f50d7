package fusedev

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Another process takes a Connection over in these steps:
//
//	predecessor: Pause, Export, and then either Resume or exit
//	successor:   Adopt, which may fail, and then its start function
//
// They share the open file description of /dev/fuse, so the successor can answer
// the requests that the predecessor has received and parked.

const (
	firstDrainTimeout = 100 * time.Millisecond
	maxDrainTimeout   = 2 * time.Second
	// FileCount is the number of files that GetFiles returns.
	FileCount = 2
)

// State is what a paused Connection passes to its successor.
type State struct {
	InitRequest  []byte
	Capabilities uint64 // of the reply to InitRequest
	MaxDataSize  int
	Requests     [][]byte // read from /dev/fuse, and not handled
}

// Pause returns nil once no connection runs a handler or receives a request. If
// handlers take long, it serves requests until those have ended, and tries again.
func Pause(ctx context.Context, connections []*Connection) error {
	for timeout := firstDrainTimeout; ; timeout = min(2*timeout, maxDrainTimeout) {
		for _, c := range connections {
			c.gate.close()
		}
		attempt, cancel := context.WithTimeout(ctx, timeout)
		busy := waitForEach(attempt, connections, (*Connection).drainHandlers)
		cancel()
		if busy == nil {
			return stopReceiving(ctx, connections)
		}
		haveEnded := map[*Connection]func() bool{}
		for _, c := range connections {
			haveEnded[c] = c.gate.open()
		}
		waitForEach(ctx, connections, func(c *Connection) bool { return haveEnded[c]() })
		if ctx.Err() != nil {
			return fmt.Errorf("calls on %s did not finish in time; check its server with `nelfs status`, and try again", busy.options.Mountpoint)
		}
	}
}

// waitForEach polls until isReady has held for each connection. If ctx ends
// first, it returns one for which it has not.
func waitForEach(ctx context.Context, connections []*Connection, isReady func(*Connection) bool) *Connection {
	remaining := slices.Clone(connections)
	for start := time.Now(); ; time.Sleep(max(200*time.Microsecond, time.Since(start)/8)) {
		if remaining = slices.DeleteFunc(remaining, isReady); len(remaining) == 0 {
			return nil
		} else if ctx.Err() != nil {
			return remaining[0]
		}
	}
}

// stopReceiving returns once each request that has been received is answered or parked.
func stopReceiving(ctx context.Context, connections []*Connection) error {
	ctx, cancel := context.WithTimeout(ctx, maxDrainTimeout)
	defer cancel()
	for _, c := range connections {
		c.receiveMu.Lock() // until Resume
	}
	busy := waitForEach(ctx, connections, (*Connection).parkReceivedRequests)
	if busy == nil {
		return nil
	}
	for _, c := range connections {
		c.Resume()
	}
	return fmt.Errorf("the threads that serve %s did not stop within %s; try again when the machine is less loaded", busy.options.Mountpoint, maxDrainTimeout)
}

// parkReceivedRequests reports whether each unanswered request is parked. The caller holds
// receiveMu, which may block a cpuWorker, so this empties the mailboxes for them.
func (c *Connection) parkReceivedRequests() bool {
	if d := processDispatcher.Load(); d != nil {
		d.handleOverdueRequests()
	}
	return len(c.listParkedRequests()) == int(c.unansweredCount.Load())
}

func (c *Connection) listParkedRequests() [][]byte {
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	return slices.Collect(maps.Values(c.gate.parked))
}

// Resume undoes Pause.
func (c *Connection) Resume() {
	_ = c.useDevice(func(descriptor int) error { return unix.SetNonblock(descriptor, true) }) // Adopt may have died halfway
	c.receiveMu.Unlock()
	c.gate.open()
}

// GetFiles returns the files that a successor must inherit. The second is unused, and keeps the descriptor numbers of format 1.
func (c *Connection) GetFiles() [FileCount]*os.File {
	return [...]*os.File{c.device, nil}
}

// Export returns the state of a paused connection.
func (c *Connection) Export() State {
	scratch := newServerShards(fuse.NewDefaultRawFileSystem(), &c.options.Protocol) // c.server may be reading its settings
	return State{
		InitRequest: c.initRequest, Capabilities: c.negotiate(scratch), MaxDataSize: MaxDataSize,
		Requests: c.listParkedRequests(),
	}
}

// negotiate tells server what the kernel offered in its INIT, and returns the capabilities of the reply.
func (c *Connection) negotiate(server *serverShards) uint64 {
	var reply struct {
		fuse.OutHeader
		fuse.InitOut
	}
	server.HandleRequest([][]byte{bytes.Clone(c.initRequest)}, [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&reply)), unsafe.Sizeof(reply))})
	return reply.Flags64()
}

// Adopt returns the connection of a paused process, whose GetFiles are open from
// firstDescriptor on. It takes no request, and start cannot fail.
func Adopt(fileSystem fuse.RawFileSystem, options Options, state *State, firstDescriptor int) (c *Connection, start func(), err error) {
	if state.Capabilities&fuse.CAP_OVER_IO_URING != 0 {
		return nil, nil, fmt.Errorf("%s uses FUSE over io_uring, which this version does not have; unmount it and mount it again", options.Mountpoint)
	}
	// As in New, the descriptor is blocking at first.
	err = unix.SetNonblock(firstDescriptor, false)
	c, connectionErr := newConnection(fileSystem, options, firstDescriptor)
	if err := errors.Join(err, connectionErr, unix.SetNonblock(firstDescriptor, true)); err != nil {
		return nil, nil, fmt.Errorf("inherit /dev/fuse: %w", err)
	}
	c.initRequest = state.InitRequest
	if capabilities := c.negotiate(c.server); capabilities != state.Capabilities || state.MaxDataSize != MaxDataSize {
		return nil, nil, fmt.Errorf("%s has the FUSE capabilities %#x and a request size of %d, and this version needs %#x and %d; unmount it and mount it again",
			options.Mountpoint, state.Capabilities, state.MaxDataSize, capabilities, MaxDataSize)
	}
	return c, func() {
		c.receiveMu.Lock()
		for _, message := range state.Requests {
			next := request{message: message}
			c.countReleaseLocked(&next)
			next.tracked = c.writebacks.add(next.getHeader(), next.message[inHeaderSize:])
			c.unansweredCount.Add(1)
			go c.handleInheritedRequest(next)
		}
		c.receiveMu.Unlock()
		c.startReader()
	}, nil
}

func (c *Connection) handleInheritedRequest(next request) {
	if header := next.getHeader(); header.Opcode == lockWaitOpcode { // the predecessor may have taken its INTERRUPT
		defer c.watchForInterrupt(*header)()
	}
	c.handleWithoutBuffer(next)
}
