package client

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Another process continues a session with Suspend and Export here, and Import
// and Resume there. To the server that is one more connection of the same
// instance, so the session's slots, locks and holds stay as they are.

// SessionState is what a suspended Client passes to its successor.
type SessionState struct {
	Volume, MountName                              string
	Instance, Attempt, Session, LastTag, LossCount uint64
	Witness                                        protocol.Witness
	Holds                                          []protocol.Hold // with the counts that callers have not released
	HasStalePages                                  bool            // from a session that has ended
	Writers                                        []WriterState
	AbandonedCalls, RetainedWrites                 []CallState
	Losses                                         []LossState
	Programs                                       []ProgramState
	Writebacks                                     []protocol.Request // the pages that WriteBack has acknowledged, in order
}

// WriterState is a Writer.
type WriterState struct {
	SeenLoss                 uint64
	HasFailed, HasLostWrites bool
}

// CallState is an abandoned call or a retained write.
type CallState struct {
	Request     protocol.Request
	WriterIndex int // in SessionState.Writers; -1 without a Writer
	IsSent      bool
	Position    uint64 // of a retained write
}

// LossState is a writeLoss.
type LossState struct {
	File                      protocol.FileID
	Number                    uint64
	IsReported, MustFailClose bool
	Errno                     unix.Errno
}

// GetVolume returns the name of the volume.
func (c *Client) GetVolume() string { return c.options.Volume }

// Suspend disconnects until Resume, and leaves the session open.
func (c *Client) Suspend() { c.stopConnections() }

// Resume connects a suspended or imported Client.
func (c *Client) Resume() { c.startConnections() }

// DropInheritedPages begins to drop the pages that an imported Client's
// predecessor held, as after any lost connection. It follows SetKernel.
func (c *Client) DropInheritedPages(files []protocol.FileID, areStale bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if files = slices.AppendSeq(files, maps.Keys(c.writebacks.queues)); len(files) > 0 {
		c.startRecallLocked(nil, &protocol.Recall{Kind: protocol.HoldPages, Files: files})
	}
	if areStale {
		c.holds.stalePageDrops = slices.Clone(c.holds.pageDrops)
	}
}

// Export returns the state of a suspended Client, for whose mutations no caller
// waits, except a writeback queue. SessionState.Writers starts with writers.
func (c *Client) Export(writers []*Writer) SessionState {
	c.mu.Lock()
	defer c.mu.Unlock()
	state := SessionState{
		Volume: c.options.Volume, MountName: c.options.MountName, Instance: c.instance, Attempt: c.attempt,
		Session: c.session, LastTag: c.lastTag, LossCount: c.lossCount.Load(), Witness: c.witness, Writebacks: c.exportWritebacksLocked(),
		HasStalePages: slices.ContainsFunc(c.holds.stalePageDrops, func(done <-chan struct{}) bool { return !isClosed(done) }),
	}
	indexes := map[*Writer]int{nil: -1}
	addWriter := func(w *Writer) int {
		if _, exists := indexes[w]; !exists {
			indexes[w] = len(state.Writers)
			state.Writers = append(state.Writers, WriterState{w.seenLoss, w.hasFailed, w.hasLostWrites})
		}
		return indexes[w]
	}
	for _, writer := range writers {
		addWriter(writer)
	}
	for _, pending := range c.calls {
		if pending.isAbandoned && !pending.isExcused { // an excused call has no effect to settle
			state.AbandonedCalls = append(state.AbandonedCalls, CallState{Request: pending.request, WriterIndex: addWriter(pending.writer), IsSent: !pending.sentAt.IsZero()})
		}
	}
	for _, write := range c.retained {
		state.RetainedWrites = append(state.RetainedWrites, CallState{Request: write.request, WriterIndex: addWriter(write.writer), Position: write.position})
	}
	for key, counts := range c.holds.counts {
		state.Holds = append(state.Holds, protocol.Hold{File: key.file, Kind: key.kind, Count: counts.local})
	}
	for _, program := range c.holds.programs {
		state.Programs = append(state.Programs, *program)
	}
	for file, loss := range c.losses {
		state.Losses = append(state.Losses, LossState{file, loss.number, loss.isReported, loss.mustFailClose, loss.errno})
	}
	return state
}

// Import returns a suspended Client, and the Writers of state.
func Import(options Options, state *SessionState) (*Client, []*Writer) {
	options.Volume, options.MountName = state.Volume, state.MountName
	c := newClient(options)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.instance, c.attempt, c.session, c.lastTag, c.witness = state.Instance, state.Attempt, state.Session, state.LastTag, state.Witness
	c.lossCount.Store(state.LossCount)
	writers := make([]*Writer, len(state.Writers))
	for index, w := range state.Writers {
		writers[index] = &Writer{client: c, seenLoss: w.SeenLoss, hasFailed: w.HasFailed, hasLostWrites: w.HasLostWrites}
	}
	for _, abandoned := range state.AbandonedCalls {
		c.importCallLocked(&abandoned, writers)
	}
	for _, write := range state.RetainedWrites {
		c.retained = append(c.retained, retainedWrite{writer: writers[write.WriterIndex], request: write.Request, position: write.Position})
		c.retainedSize += len(write.Request.Data)
		writers[write.WriterIndex].retainedCount++
	}
	c.holds.mayHoldDirectory = len(state.Holds) > 0
	for _, hold := range state.Holds {
		c.holds.counts[holdKey{hold.File, hold.Kind}] = holdCounts{local: hold.Count}
	}
	for _, program := range state.Programs {
		c.holds.programs[program.File] = &program
	}
	for _, loss := range state.Losses {
		c.losses[loss.File] = &writeLoss{number: loss.Number, isReported: loss.IsReported, errno: loss.Errno, mustFailClose: loss.MustFailClose}
	}
	c.importWritebacksLocked(state.Writebacks)
	return c, writers
}

// importCallLocked continues the outage that an abandoned call began, with its slot or token.
func (c *Client) importCallLocked(state *CallState, writers []*Writer) {
	pending := &call{request: state.Request, isAbandoned: true, done: make(chan struct{})}
	if state.WriterIndex >= 0 {
		pending.writer = writers[state.WriterIndex]
	}
	if state.IsSent {
		pending.sentAt = bootclock.Now()
	}
	if pending.request.Op.IsMutation() {
		for slot := <-c.freeSlots; slot != pending.request.Slot; slot = <-c.freeSlots {
			c.freeSlots <- slot
		}
	} else {
		select { // either pool, since CallState names none
		case c.readTokens <- struct{}{}:
			pending.tokens = c.readTokens
		case c.partTokens <- struct{}{}:
			pending.tokens = c.partTokens
		}
	}
	c.calls[pending.request.Tag] = pending
	c.outage.abandonedCount++
	c.diagnostics.abandoned[pending] = c.describeCallLocked(&pending.request)
}
