package client

import (
	"nelmark.example/nelfs/internal/mount/holdcount"
	"nelmark.example/nelfs/internal/mount/retained"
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
	Writers                                        []retained.Writer
	AbandonedCalls, RetainedWrites                 []CallState
	Losses                                         []retained.Loss
	Programs                                       []holdcount.Program
	Writebacks                                     []protocol.Request // the pages that WriteBack has acknowledged, in order
}

// CallState is an abandoned call or a retained write.
type CallState struct {
	Request     protocol.Request
	WriterIndex int // in SessionState.Writers; -1 without a Writer
	IsSent      bool
	Position    uint64 // of a retained write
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
	if files = append(files, c.writebacks.ListFilesLocked()...); len(files) > 0 {
		c.recalls.StartLocked(&protocol.Recall{Kind: protocol.HoldPages, Files: files})
	}
	if areStale {
		c.recalls.MarkPagesStaleLocked()
	}
}

// Export returns the state of a suspended Client, for whose mutations no caller
// waits, except a writeback queue. SessionState.Writers starts with writers.
func (c *Client) Export(writers []*Writer) SessionState {
	c.mu.Lock()
	defer c.mu.Unlock()
	state := SessionState{
		Volume: c.options.Volume, MountName: c.options.MountName, Instance: c.instance, Attempt: c.attempt,
		Session: c.session, LastTag: c.lastTag, Witness: c.witness, Writebacks: c.writebacks.ExportLocked(),
		HasStalePages: c.recalls.HasStalePagesLocked(),
	}
	indexes := map[*retained.Writer]int{nil: -1}
	addWriter := func(w *retained.Writer) int {
		if _, exists := indexes[w]; !exists {
			indexes[w] = len(state.Writers)
			state.Writers = append(state.Writers, *w)
		}
		return indexes[w]
	}
	for _, writer := range writers {
		addWriter(writer.getState())
	}
	for _, pending := range c.calls {
		if pending.isAbandoned && !pending.isExcused { // an excused call has no effect to settle
			state.AbandonedCalls = append(state.AbandonedCalls, CallState{Request: pending.request, WriterIndex: addWriter(pending.writer.getState()), IsSent: !pending.sentAt.IsZero()})
		}
	}
	for _, write := range c.retained.ListWrites() {
		state.RetainedWrites = append(state.RetainedWrites, CallState{Request: write.Request, WriterIndex: addWriter(write.Writer), Position: write.Position})
	}
	state.Holds, state.Programs = c.holds.Export()
	state.Losses, state.LossCount = c.retained.ExportLosses()
	return state
}

// getState returns nil for a nil Writer.
func (w *Writer) getState() *retained.Writer {
	if w == nil {
		return nil
	}
	return &w.state
}

// Import returns a suspended Client, and the Writers of state.
func Import(options Options, state *SessionState) (*Client, []*Writer) {
	options.Volume, options.MountName = state.Volume, state.MountName
	c := newClient(options)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.instance, c.attempt, c.session, c.lastTag, c.witness = state.Instance, state.Attempt, state.Session, state.LastTag, state.Witness
	c.retained.ImportLosses(state.Losses, state.LossCount)
	c.holds.Import(state.Holds, state.Programs)
	writers := make([]*Writer, len(state.Writers))
	for index, w := range state.Writers {
		writers[index] = &Writer{client: c, state: retained.Writer{SeenLoss: w.SeenLoss, HasFailed: w.HasFailed, HasLostWrites: w.HasLostWrites}}
	}
	for _, abandoned := range state.AbandonedCalls {
		c.importCallLocked(&abandoned, writers)
	}
	for _, write := range state.RetainedWrites {
		c.retained.Add(retained.Write{Writer: &writers[write.WriterIndex].state, Request: write.Request, Position: write.Position})
	}
	c.writebacks.ImportLocked(state.Writebacks)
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
	pending.ticket = c.admission.AdmitInherited(&pending.request)
	c.calls[pending.request.Tag] = pending
	c.outage.abandoned[pending] = c.log.DescribeCall(&pending.request)
}
