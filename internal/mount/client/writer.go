package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// maxRetainedSize bounds the bytes that wait to become durable. Beyond it, each
// write waits for its flush.
const maxRetainedSize = protocol.MaxRetainedSize

// Writer makes the changes through one open file. With FlagDeferrable, the server may
// acknowledge one before it is durable. The client then retains it, and replays
// it if the server restarts without it. Once a change is lost or a write has an
// unknown outcome, Write, Flush and Sync give EIO.
//
// Deferrable changes to one file must not overlap in time, as the kernel's inode
// lock ensures: one whose predecessor's reply was lost cannot be replayed.
type Writer struct {
	client *Client

	// Client.mu guards these.
	seenLoss      uint64 // the latest writeLoss.number that predates it or that it has reported
	retainedCount int
	hasFailed     bool
	hasLostWrites bool // it has failed because of a restart, which also ended its running writes
}

// writeLoss is the latest loss of a file's writes. As with the kernel's
// writeback errors, fsync reports it once on each descriptor that was open, and
// on a later one if none has.
type writeLoss struct {
	number     uint64
	isReported bool
	errno      unix.Errno // zero stands for EIO
	// mustFailClose: the writes were stores to a mapping, which belong to no Writer, and nothing has reported them.
	mustFailClose bool
}

// retainedWrite is an acknowledged change, as the OpReplay that repeats it.
type retainedWrite struct {
	writer   *Writer
	request  protocol.Request
	position uint64 // it is durable once the log is beyond this
}

// NewWriter returns a Writer. It needs no cleanup.
func (c *Client) NewWriter() *Writer { return &Writer{client: c, seenLoss: c.lossCount.Load()} }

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
	w.hasFailed = true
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
	isFull := w.retainedCount > 0 && c.retainedSize+size > maxRetainedSize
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
	hasFailed = w.hasFailed
	if hasFailed || c.retainedSize+len(change.Data) > maxRetainedSize || len(change.Data) > protocol.MaxDataSize {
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
	retainedCount := w.retainedCount
	w.client.mu.Unlock()
	if retainedCount == 0 {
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
	loss := w.client.losses[file]
	if loss == nil || loss.isReported && loss.number <= w.seenLoss {
		return nil
	}
	loss.isReported, loss.mustFailClose, w.seenLoss = true, false, max(w.seenLoss, loss.number)
	return cmp.Or(loss.errno, unix.EIO)
}

// RecordPageLoss makes the next fsync and close of file report cause.
func (c *Client) RecordPageLoss(file protocol.FileID, cause unix.Errno) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recordPageLossLocked(file, cause)
}

func (c *Client) recordPageLossLocked(file protocol.FileID, cause unix.Errno) {
	c.losses[file] = &writeLoss{number: c.lossCount.Add(1), errno: cause, mustFailClose: true}
}

// FlushPages is WaitForWriteback for a close, and reports the pages that were lost after their acknowledgment.
func (c *Client) FlushPages(file protocol.FileID, threadID uint32) error {
	if err := c.WaitForWriteback(file, threadID); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	loss := c.losses[file]
	if loss == nil || !loss.mustFailClose {
		return nil
	}
	loss.mustFailClose = false
	return loss.errno
}

func (w *Writer) getError() error {
	w.client.mu.Lock()
	defer w.client.mu.Unlock()
	if w.hasFailed {
		return unix.EIO
	}
	return nil
}

// retainLocked keeps a change that reply has acknowledged before its flush.
func (c *Client) retainLocked(pending *call, reply *protocol.Reply) {
	deferral, write := reply.Deferral, &pending.request
	if deferral == nil || pending.writer == nil || deferral.Position < c.witness.Position {
		return
	}
	pending.copyDeferrableDataLocked()
	retained := retainedWrite{pending.writer, protocol.Request{
		Op: protocol.OpReplay, Sequence: write.Sequence, Caller: write.Caller, Target: write.Target, Handle: write.Handle, Offset: reply.Offset,
		Data: write.Data, IsNumbered: true, Replayed: &protocol.ReplayedChange{Op: write.Op, Number: deferral.Number, Time: deferral.Time},
	}, deferral.Position}
	index, _ := slices.BinarySearchFunc(c.retained, retained, func(a, b retainedWrite) int { return cmp.Compare(a.position, b.position) })
	c.retained = slices.Insert(c.retained, index, retained)
	c.retainedSize += len(write.Data)
	pending.writer.retainedCount++
}

// discardRetainedLocked forgets the writes before position.
func (c *Client) discardRetainedLocked(position uint64) {
	for len(c.retained) > 0 && c.retained[0].position < position {
		c.retainedSize -= len(c.retained[0].request.Data)
		c.retained[0].writer.retainedCount--
		c.retained[0], c.retained = retainedWrite{}, c.retained[1:]
	}
}

// replayWrites settles the retained writes with a server that has restarted. It
// has the stream to itself: no other call may pass them, and the server withholds its recalls.
// Each reply is progress, which restarts timeout and postpones the timeouts of waiting calls.
func (c *Client) replayWrites(stream *rpc.Conn, welcome *protocol.Welcome, timeout *rpc.IdleTimeout) error {
	c.mu.Lock()
	var lost []retainedWrite
	if welcome.LostPosition != 0 {
		c.discardRetainedLocked(welcome.LostPosition)
		lost = slices.Clone(c.retained)
	}
	isForfeited := welcome.Replay == protocol.ReplayForfeited || welcome.Session != c.session
	c.mu.Unlock()

	hasFailed := make([]bool, len(lost))
	if welcome.Replay == protocol.ReplayRequired {
		for index := range lost {
			lost[index].request.Tag = uint64(index + 1)
			stream.Enqueue(&lost[index].request)
		}
		lastTag := uint64(len(lost) + 1)
		stream.Enqueue(&protocol.Request{Tag: lastTag, Op: protocol.OpReplay, Flags: protocol.FlagComplete})
		go stream.Flush()
		var reply protocol.Reply
		var run progressRun
		for reply.Tag != lastTag {
			reply = protocol.Reply{}
			if err := stream.Read(&reply); err != nil {
				return fmt.Errorf("replay writes: %w", err)
			}
			if reply.Tag > 0 && reply.Tag < lastTag {
				hasFailed[reply.Tag-1] = reply.Errno != 0
				timeout.Restart()
				c.mu.Lock()
				c.addProgressLocked(&run, progressStep{end: time.Now(), maxLength: maxFrameGap})
				c.mu.Unlock()
			}
		}
		isForfeited, welcome.Clock = reply.Errno != 0 && reply.Errno != protocol.ErrPartialReplay, reply.Clock
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	for index, write := range lost {
		if file := write.request.Target.Base.ID; (isForfeited || hasFailed[index]) && !write.writer.hasLostWrites {
			write.writer.hasFailed, write.writer.hasLostWrites = true, true
			c.losses[file] = &writeLoss{number: c.lossCount.Add(1)}
			c.logger.Error("the server restarted without writes that were not yet synced; the descriptor gives EIO", "inode", file.Inode,
				"path", metrics.EscapeName(c.findPathLocked(&write.request.Target)), "uid", write.request.Caller.UID, "remedy", "write the file again")
		}
	}
	if len(lost) > 0 {
		c.discardRetainedLocked(lost[len(lost)-1].position + 1)
	}
	return nil
}
