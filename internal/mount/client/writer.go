package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/retained"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Writer makes the changes through one open file. With FlagDeferrable, the server may
// acknowledge one before it is durable. The client then retains it, and replays
// it if the server restarts without it. Once a change is lost or a write has an
// unknown outcome, Write, Flush and Sync give EIO.
//
// Deferrable changes to one file must not overlap in time, as the kernel's inode
// lock ensures: one whose predecessor's reply was lost cannot be replayed.
type Writer struct {
	client *Client

	state retained.Writer // Client.mu guards it
}

// NewWriter returns a Writer. It needs no cleanup.
func (c *Client) NewWriter() *Writer { return &Writer{client: c, state: c.retained.NewWriter()} }

// Write is Call for an OpWrite.
func (w *Writer) Write(request *protocol.Request) (*protocol.Reply, error) {
	c, write := w.client, *request
	w.waitForRoom(request)
	hasFailed := w.prepareChange(&write)
	if hasFailed {
		return nil, unix.EIO
	}
	reply, err := c.call(&write, w)
	// With a Count, the write is applied, and it is the wait for other clients' pages that has timed out.
	// A killed thread repeats nothing, so the other processes that share its descriptor may go on.
	if err != nil && !errors.Is(err, unix.EINTR) || err == nil && reply.Errno == unix.ETIMEDOUT && reply.Count > 0 {
		w.RecordUnknownOutcome()
	}
	return reply, err
}

// RecordUnknownOutcome follows a write that fails although the server may have applied it.
func (w *Writer) RecordUnknownOutcome() {
	w.client.mu.Lock()
	defer w.client.mu.Unlock()
	w.state.HasFailed = true
}

// waitForRoom syncs the file if a large write could not be retained. That write
// would otherwise go through the log, and end the deferral of the next ones.
func (w *Writer) waitForRoom(write *protocol.Request) {
	const minSize = 32 << 10
	c, size := w.client, len(write.Data)
	if write.Flags&protocol.FlagDeferrable == 0 || size < minSize || size > protocol.MaxDataSize {
		return
	}
	c.mu.Lock()
	isFull := w.state.HasWrites() && !c.retained.HasRoom(size)
	c.mu.Unlock()
	if isFull { // The write reports any outage.
		sync := &protocol.Request{Op: protocol.OpSync, Caller: write.Caller, Target: write.Target}
		sync.SetWaitingThread(write.GetWaitingThread())
		_, _ = c.Call(sync)
	}
}

// prepareChange clears FlagDeferrable, or else copies what the client may have to retain, except the data.
func (w *Writer) prepareChange(change *protocol.Request) (hasFailed bool) {
	c := w.client
	c.mu.Lock()
	hasFailed = w.state.HasFailed
	if hasFailed || !c.retained.HasRoom(len(change.Data)) || len(change.Data) > protocol.MaxDataSize {
		change.Flags &^= protocol.FlagDeferrable
	}
	c.mu.Unlock()
	if change.Flags&protocol.FlagDeferrable == 0 {
		return hasFailed
	}
	change.IsNumbered, change.Caller.Groups = true, slices.Clone(change.Caller.Groups)
	return false
}

// Flush returns once this Writer's writes are durable, as close requires. It
// makes a call only if some are not.
func (w *Writer) Flush(file protocol.Node, uid, threadID uint32) error {
	w.client.mu.Lock()
	hasWrites := w.state.HasWrites()
	w.client.mu.Unlock()
	if !hasWrites {
		return w.getError()
	}
	return w.Sync(file, uid, threadID)
}

// Sync returns once every client's writes to file are durable, as fsync requires.
// uid only attributes the call in logs and traces. threadID is the waiting thread, or zero.
func (w *Writer) Sync(file protocol.Node, uid, threadID uint32) error {
	request := &protocol.Request{Op: protocol.OpSync, Caller: protocol.Credentials{UID: uid}, Target: protocol.Location{Base: file}}
	request.SetWaitingThread(threadID)
	reply, err := w.client.Call(request)
	if err != nil {
		return err
	}
	return cmp.Or(reply.GetError(), w.reportLoss(file.ID), w.getError())
}

func (w *Writer) reportLoss(file protocol.FileID) error {
	w.client.mu.Lock()
	defer w.client.mu.Unlock()
	return w.client.retained.ReportLossToSync(&w.state, file)
}

// RecordPageLoss makes the next fsync and close of file report cause.
func (c *Client) RecordPageLoss(file protocol.FileID, cause unix.Errno) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retained.RecordPageLoss(file, cause)
}

// FlushPages is WaitForWriteback for a close, and reports the pages that were lost after their acknowledgment.
func (c *Client) FlushPages(file protocol.FileID, threadID uint32) error {
	if err := c.WaitForWriteback(file, threadID); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.retained.ReportLossToClose(file)
}

func (w *Writer) getError() error {
	w.client.mu.Lock()
	defer w.client.mu.Unlock()
	if w.state.HasFailed {
		return unix.EIO
	}
	return nil
}

// retainLocked keeps a change that reply has acknowledged before its flush.
func (c *Client) retainLocked(pending *call, reply *protocol.Reply) {
	if deferral := reply.Deferral; deferral == nil || pending.writer == nil || deferral.Position < c.witness.Position {
		return
	}
	pending.copyDeferrableDataLocked()
	c.retained.Retain(&pending.writer.state, &pending.request, reply)
}

// replayWrites settles the retained writes with a server that has restarted. It
// has the stream to itself: no other call may pass them, and the server withholds its recalls.
// Each reply is progress, which restarts timeout and postpones the timeouts of waiting calls.
func (c *Client) replayWrites(stream *rpc.Conn, welcome *protocol.Welcome, timeout *rpc.IdleTimeout) error {
	c.mu.Lock()
	var lost []retained.Write
	if welcome.LostPosition != 0 {
		c.retained.Discard(welcome.LostPosition)
		lost = c.retained.ListWrites()
	}
	isForfeited := welcome.Replay == protocol.ReplayForfeited || welcome.Session != c.session
	c.mu.Unlock()

	hasFailed := make([]bool, len(lost))
	if welcome.Replay == protocol.ReplayRequired {
		for index := range lost {
			lost[index].Request.Tag = uint64(index + 1)
			stream.Enqueue(&lost[index].Request)
		}
		lastTag := uint64(len(lost) + 1)
		stream.Enqueue(&protocol.Request{Tag: lastTag, Op: protocol.OpReplay, Flags: protocol.FlagComplete})
		go stream.Flush()
		var reply protocol.Reply
		var run expiry.Run
		for reply.Tag != lastTag {
			reply = protocol.Reply{}
			if err := stream.Read(&reply); err != nil {
				return fmt.Errorf("replay writes: %w", err)
			}
			if reply.Tag > 0 && reply.Tag < lastTag {
				hasFailed[reply.Tag-1] = reply.Errno != 0
				timeout.Restart()
				c.mu.Lock()
				c.timeouts.AcceptReplayLocked(&run)
				c.mu.Unlock()
			}
		}
		isForfeited, welcome.Clock = reply.Errno != 0 && reply.Errno != protocol.ErrPartialReplay, reply.Clock
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	for index, write := range lost {
		if (isForfeited || hasFailed[index]) && c.retained.FailWrite(&write) {
			c.log.LogLostWrite(&write.Request)
		}
	}
	if len(lost) > 0 {
		c.retained.Discard(lost[len(lost)-1].Position + 1)
	}
	return nil
}
