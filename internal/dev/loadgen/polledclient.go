package loadgen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// mutationTimeout is the deadline of a mutation, from the server's latest clock.
const mutationTimeout = time.Hour

// polledClient is one workstation and user of a PolledFleet. It belongs to its worker.
type polledClient struct {
	worker      *worker
	stream      *rpc.Conn
	user        protocol.Credentials
	lastTag     uint64
	serverClock time.Duration // from the latest reply
	pending     []pendingCall
	holds       []protocol.Hold // to be released

	openFile  descriptor // the target of reads; its handle is nil until the first open
	openIndex int

	mutator    *mutator
	isMutating bool
}

type pendingCall struct {
	tag       uint64
	scheduled time.Duration
	operation operation
	fileIndex int
}

// startCall sends one call of the worker's mix.
func (c *polledClient) startCall(scheduled time.Duration) {
	w := c.worker
	call := pendingCall{scheduled: scheduled, operation: w.phase.Mix.drawOperation(), fileIndex: w.drawFileIndex()}
	switch {
	case call.operation == operationMutation && c.isMutating:
		call.operation = operationStat
	case call.operation == operationRead && (c.openFile.handle == nil || rand.N(readsPerFile) == 0):
		call.operation = operationOpen
	}
	missingPath, request := w.fleet.missingPaths[call.fileIndex], &w.request
	*request = protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: missingPath[:len(missingPath)-len(missingSuffix)]}}
	switch call.operation {
	case operationOpen:
	case operationFailedOpen:
		request.Target.Path = missingPath
	case operationMiss:
		request.Target.Path = makeUnseenPath(missingPath)
	case operationStat:
		request.Op = protocol.OpLookup
	case operationAccess:
		request.Op, request.Mode = protocol.OpAccess, unix.R_OK
	case operationRead:
		call.fileIndex = c.openIndex
		*request = protocol.Request{Op: protocol.OpRead, Target: protocol.Location{Base: c.openFile.node}, Handle: c.openFile.handle, Length: uint64(w.fleet.tree.DataSize)}
	case operationPing:
		*request = protocol.Request{Op: protocol.OpPing}
	case operationMutation:
		*request, c.isMutating = c.mutator.makeRequest(), true
		request.Sequence, request.Deadline = c.lastTag+1, c.serverClock+mutationTimeout
	}
	if request.Caller = c.user; request.Handle != nil {
		request.Caller.Groups = nil
	}
	c.lastTag++
	request.Tag, call.tag = c.lastTag, c.lastTag
	c.pending = append(c.pending, call)
	w.inFlightCount++
	c.stream.Enqueue(request)
}

// releaseTag is that of every OpRelease, whose reply nothing waits for.
const releaseTag = 1 << 40

func (c *polledClient) enqueueRelease(recallNumber uint64) {
	c.worker.request = protocol.Request{Tag: releaseTag, Op: protocol.OpRelease, Holds: c.holds, Offset: recallNumber}
	c.stream.Enqueue(&c.worker.request)
	c.holds = c.holds[:0]
}

func (c *polledClient) addReleases(file protocol.FileID, kinds protocol.HoldSet) {
	for kind := protocol.HoldReference; kind <= protocol.HoldRead; kind <<= 1 {
		if kinds&kind != 0 {
			c.holds = append(c.holds, protocol.Hold{File: file, Kind: kind, Count: 1})
		}
	}
}

// handleReply checks a reply, whose lists belong to the worker.
func (c *polledClient) handleReply(reply *protocol.Reply) error {
	if c.serverClock = reply.Clock; reply.Recall != nil {
		c.enqueueRelease(reply.Recall.Number)
	}
	if reply.Tag == 0 || reply.Tag == releaseTag {
		return nil
	}
	index := slices.IndexFunc(c.pending, func(call pendingCall) bool { return call.tag == reply.Tag })
	if index < 0 {
		return fmt.Errorf("%w: no call has tag %d", ErrWrongAnswer, reply.Tag)
	}
	call := c.pending[index]
	c.pending = slices.Delete(c.pending, index, index+1)
	if err := c.checkReply(call, reply); err != nil {
		return err
	}
	if reply.Handle == nil {
		c.addReleases(reply.GrantedFile, reply.Granted)
	}
	if len(c.holds) >= inodeCacheSize {
		c.enqueueRelease(0)
	}
	c.worker.completeCall(c, call)
	return nil
}

func (c *polledClient) checkReply(call pendingCall, reply *protocol.Reply) error {
	tree, path, expectedErrno := c.worker.fleet.tree, c.worker.fleet.missingPaths[call.fileIndex], unix.Errno(0)
	if call.operation == operationFailedOpen || call.operation == operationMiss {
		expectedErrno = unix.ENOENT
	}
	if reply.Status != protocol.StatusExecuted || reply.Errno != expectedErrno {
		return fmt.Errorf("%w: operation %d of uid %d gave status %d and errno %d (%w), expected errno %d",
			ErrWrongAnswer, call.operation, c.user.UID, reply.Status, int(reply.Errno), reply.Errno, int(expectedErrno))
	}
	switch call.operation { //nolint:exhaustive // The others have only an errno.
	case operationStat, operationAccess, operationOpen:
		if err := checkEntry(reply, path[:len(path)-len(missingSuffix)], tree.getSize(call.fileIndex)); err != nil || call.operation != operationOpen {
			return err
		}
		if reply.Handle == nil {
			return fmt.Errorf("%w: an open of file %d gave no handle", ErrWrongAnswer, call.fileIndex)
		}
		c.addReleases(c.openFile.node.ID, c.openFile.holds)
		c.openFile = descriptor{node: reply.GetLastEntry().Node, handle: c.copyHandle(c.openFile.handle, reply.Handle), holds: reply.Granted}
		c.openIndex = call.fileIndex
	case operationRead:
		if !tree.isData(call.fileIndex, reply.Data) {
			return fmt.Errorf("%w: the %d bytes read from file %d differ from its content", ErrWrongAnswer, len(reply.Data), call.fileIndex)
		}
	case operationMutation:
		return c.completeMutation(reply)
	}
	return nil
}

// copyHandle reuses storage unless that is nil. An opener other than the user fails the handle's next use.
func (c *polledClient) copyHandle(storage, handle *protocol.Handle) *protocol.Handle {
	if storage == nil {
		storage = new(protocol.Handle)
	}
	*storage = protocol.Handle{Access: handle.Access, Opener: c.user, Authenticator: handle.Authenticator}
	return storage
}

func (c *polledClient) completeMutation(reply *protocol.Reply) error {
	if c.isMutating = false; reply.Handle != nil {
		reply.Handle = c.copyHandle(nil, reply.Handle)
	}
	if file := c.mutator.file; c.mutator.getNextStep() == stepRename {
		c.addReleases(file.node.ID, file.holds)
		c.enqueueRelease(0)
	}
	return c.mutator.completeStep(reply)
}
