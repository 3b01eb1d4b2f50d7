package machine

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// hangTimeout turns a hung server into a failure.
const hangTimeout = 2 * time.Minute

// User is the caller of every request that names no other.
var User = protocol.Credentials{UID: 1000, GID: 1000}

// Client speaks the protocol one call at a time. Unlike the product's client,
// it reconnects, retransmits and reasserts only when the test says so.
type Client struct {
	detachedTag uint64 // of the latest call that got StatusWaiting

	Session      uint64
	LostPosition uint64 // of the latest Welcome

	machine *Machine
	hello   protocol.Hello
	socket  net.Conn
	stream  *rpc.Conn
	lastTag uint64
	holds   []protocol.Hold // every reference that it was granted
}

// NewClient connects a new mount to the running server.
func (m *Machine) NewClient(mountName string) *Client {
	c := &Client{machine: m, hello: protocol.Hello{Version: protocol.Version, Volume: volumeName, MountName: mountName, Instance: 1}}
	require.NoError(m.t, c.Connect())
	return c
}

// Connect opens a new connection. The error is the server's refusal.
func (c *Client) Connect() (err error) {
	if c.socket, err = c.machine.network.dial(c.machine.t.Context()); err != nil {
		return err
	}
	c.stream = rpc.NewConn(c.socket)
	c.hello.Attempt++
	c.send(&c.hello)
	var welcome protocol.Welcome
	if err := c.stream.Read(&welcome); err != nil {
		return err
	}
	if welcome.Refusal != "" {
		return errors.New(welcome.Refusal)
	}
	c.Session, c.LostPosition, c.hello.Witness = welcome.Session, welcome.LostPosition, welcome.Witness
	return nil
}

// GetWitness returns the witness for the next Hello.
func (c *Client) GetWitness() protocol.Witness { return c.hello.Witness }

// SetWitness replaces the witness for the next Hello.
func (c *Client) SetWitness(witness protocol.Witness) { c.hello.Witness = witness }

// Resume connects to a restarted server, which must still have the session.
func (c *Client) Resume() {
	session := c.Session
	require.NoError(c.machine.t, c.Connect())
	require.Equal(c.machine.t, session, c.Session, "the session was lost")
}

// Number gives a mutation a new sequence number and no deadline.
func (c *Client) Number(request *protocol.Request, slot uint32) *protocol.Request {
	c.lastTag++
	request.Slot, request.Sequence, request.Deadline = slot, c.lastTag, math.MaxInt64
	return request
}

// Send transmits request as it is. An error means that the connection ended without a reply.
func (c *Client) Send(request protocol.Request) (*protocol.Reply, error) {
	c.lastTag++
	request.Tag = c.lastTag
	var upload inPlaceUpload
	if request.Op == protocol.OpWrite && request.Mode == protocol.WriteInPlace {
		upload.write, request.Data = request, nil
	}
	c.send(&request)
	upload.sendPart(c, 0, 0)
	for {
		reply := new(protocol.Reply)
		if err := c.stream.Read(reply); err != nil {
			return nil, AddStacksToTimeout(err)
		}
		if reply.Tag == request.Tag && reply.Status == protocol.StatusWaiting {
			c.detachedTag = request.Tag
			continue
		}
		if reply.Tag != request.Tag { // a recall, or the reply to a part
			upload.acceptReply(c, reply)
			continue
		}
		c.hello.Witness.Position, c.hello.Witness.Seal = reply.Position, reply.Seal
		hold := protocol.Hold{File: reply.GrantedFile, Kind: protocol.HoldReference, Count: 1}
		if reply.Granted&protocol.HoldReference != 0 && !slices.Contains(c.holds, hold) {
			c.holds = append(c.holds, hold)
		}
		if reply.Status == protocol.StatusRecalling {
			return c.awaitRecalls(reply, request.Sequence)
		}
		return reply, nil
	}
}

// awaitRecalls completes the reply of a mutation that was detached, as a mount does.
func (c *Client) awaitRecalls(reply *protocol.Reply, sequence uint64) (*protocol.Reply, error) {
	end, err := c.Send(protocol.Request{Op: protocol.OpAwaitRecalls, Offset: sequence})
	if err != nil {
		return nil, err
	}
	reply.Status, reply.Errno = protocol.StatusExecuted, end.Errno
	return reply, nil
}

// Call sends a new request, a mutation in slot 0, and requires a reply.
func (c *Client) Call(request *protocol.Request) *protocol.Reply {
	reply, err := c.Send(*c.Number(request, 0))
	if err == nil && reply.Status == protocol.StatusLate && reply.Tag == c.detachedTag { // a mount resumes it too
		resumed := *request
		resumed.IsResumed = true
		reply, err = c.Send(*c.Number(&resumed, 0))
	}
	require.NoError(c.machine.t, err, "%v %s", request.Op, request.Target.Path)
	return reply
}

// MustCall is Call for a request that must succeed.
func (c *Client) MustCall(request *protocol.Request) *protocol.Reply {
	reply := c.Call(request)
	require.NoError(c.machine.t, reply.GetError(), "%v %s", request.Op, request.Target.Path)
	require.Equal(c.machine.t, protocol.StatusExecuted, reply.Status)
	return reply
}

// ReassertHolds tells a restarted server that the client still holds its files.
func (c *Client) ReassertHolds() {
	c.MustCall(&protocol.Request{Op: protocol.OpReassert, Holds: c.holds})
	c.MustCall(&protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete})
}

// ReleaseHolds closes all files. It reconnects first, so that each hold has a count of 1.
func (c *Client) ReleaseHolds() {
	c.Resume()
	c.ReassertHolds()
	c.MustCall(&protocol.Request{Op: protocol.OpRelease, Holds: c.holds})
	c.holds = nil
}

// LookUp returns the entry of path, as root, and keeps no hold on it.
func (c *Client) LookUp(path string) protocol.Entry {
	oldCount := len(c.holds)
	reply := c.MustCall(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: path}})
	if reply.Granted != 0 {
		c.MustCall(&protocol.Request{Op: protocol.OpRelease, Holds: []protocol.Hold{{File: reply.GrantedFile, Kind: reply.Granted, Count: 1}}})
	}
	c.holds = c.holds[:oldCount]
	return *reply.GetLastEntry()
}

// NewRequest returns a request by User for a path from the volume's root.
func NewRequest(op protocol.Op, path string) *protocol.Request {
	return &protocol.Request{Op: op, Caller: User, Target: protocol.Location{Path: path}}
}

// File is an open file.
type File struct {
	Node   protocol.Node
	Handle *protocol.Handle
}

// GetFile returns the file that a reply opened.
func GetFile(reply *protocol.Reply) File { return File{reply.GetLastEntry().Node, reply.Handle} }

// Open opens or creates path for reading and writing.
func (c *Client) Open(path string, flags uint32) File {
	request := NewRequest(protocol.OpCreate, path)
	request.OpenFlags, request.Mode = unix.O_RDWR|unix.O_CREAT|flags, 0o644
	return GetFile(c.MustCall(request))
}

// NewRequest returns a request on the file's handle.
func (f File) NewRequest(op protocol.Op) *protocol.Request {
	return &protocol.Request{Op: op, Caller: User, Target: protocol.Location{Base: f.Node}, Handle: f.Handle}
}

// NewAppend returns a request to append data.
func (f File) NewAppend(data []byte) *protocol.Request {
	request := f.NewRequest(protocol.OpWrite)
	request.Flags, request.Data = protocol.FlagAppend, data
	return request
}

// ReadFile returns the whole file.
func (c *Client) ReadFile(file File) (data []byte) {
	for {
		request := file.NewRequest(protocol.OpRead)
		request.Offset, request.Length = uint64(len(data)), protocol.MaxDataSize
		part := c.MustCall(request).Data
		if data = append(data, part...); len(part) < protocol.MaxDataSize {
			return data
		}
	}
}

// Stage uploads the data of a write, and turns the request into its commit.
func (c *Client) Stage(write *protocol.Request) error {
	data := write.Data
	write.StageID, write.Length, write.Data = c.lastTag, uint64(len(data)), nil
	for offset := 0; offset < len(data); offset += protocol.MaxDataSize {
		part := *write
		part.Op, part.Offset, part.Data = protocol.OpStage, uint64(offset), data[offset:min(offset+protocol.MaxDataSize, len(data))]
		if err := c.Call(&part).GetError(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) send(message codec.Message) {
	_ = c.socket.SetDeadline(time.Now().Add(hangTimeout)) // on a closed socket, the read fails too
	c.stream.Enqueue(message)
	go c.stream.Flush() // the pipe has no buffer, and the server's reader may be blocked in sending a recall
}

// AddStacksToTimeout appends all goroutines' stacks to err if it is a timeout.
func AddStacksToTimeout(err error) error {
	if !os.IsTimeout(err) {
		return err
	}
	var stacks strings.Builder
	// Level 1 merges equal stacks, since testify truncates a long message.
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a Builder never fails
	return fmt.Errorf("%w; goroutines:\n%s", err, &stacks)
}
