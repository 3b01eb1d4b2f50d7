package replica

import (
	"net"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// maxPartSize lets the standby decrypt and log one part while the primary encrypts the next.
	maxPartSize = 256 << 10
	// maxInlineSize fits an empty send buffer, so the goroutine that flushes the log sends that much itself.
	maxInlineSize = 16 << 10
	// pollTime is how long each end polls the log stream for the next message, if a CPU is free for that.
	pollTime = 300 * time.Microsecond
)

// logSender is the primary's end of one log stream.
type logSender struct {
	conn     *rpc.Conn
	receiver *rpc.Receiver

	// Primary.mu guards these.
	queue     []Part // in the order of the log, and retained
	isSending bool   // some goroutine runs sendQueueLocked, or is about to
}

func (s *logSender) addPart(part Part) {
	part.Batch.Retain()
	s.queue = append(s.queue, part)
}

// serveLogStream returns when the connection has ended.
func (s *Service) serveLogStream(socket net.Conn) {
	sender := &logSender{conn: rpc.NewConn(socket)}
	defer sender.conn.Close()
	isFirst := true
	sender.receiver = rpc.NewReceiver(sender.conn, func() error {
		var message acknowledgment
		if err := sender.conn.Read(&message); err != nil {
			return err
		}
		return s.runLocked(message.token, func(a *attachment) error {
			a.noteFlushedLocked(message.flushedPosition)
			if a.noteAppliedLocked(message.appliedPosition); isFirst {
				isFirst = false
				a.replaceSenderLocked(sender, message.receivedPosition)
			}
			return nil
		})
	})
	_ = sender.receiver.Run() // the standby connects again, or is dropped
}

// replaceSenderLocked continues the log at position on a new stream. A nil sender only ends the current one.
func (a *attachment) replaceSenderLocked(sender *logSender, position wal.Position) {
	if a.sender != nil {
		a.sender.conn.Close()
	}
	if a.sender = sender; sender == nil {
		return
	}
	a.hasLogStream.Store(true)
	for _, part := range a.unflushedParts {
		if position < part.Batch.End {
			part.Batch.Batch = part.Batch.GetSuffix(position)
			sender.addPart(part)
		}
	}
	a.primary.sendInBackgroundLocked(sender) // the caller holds the receiver
}

// sendLocked may release mu.
func (p *Primary) sendLocked(sender *logSender, part Part) {
	if sender.addPart(part); sender.isSending {
		return
	} else if len(part.Batch.Payload) > maxInlineSize {
		p.sendInBackgroundLocked(sender)
		return
	}
	sender.isSending = true
	p.sendQueueLocked(sender)
}

func (p *Primary) sendInBackgroundLocked(sender *logSender) {
	sender.isSending = true
	go func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.sendQueueLocked(sender)
	}()
}

// sendQueueLocked requires isSending, and clears it. It releases mu while it writes.
func (p *Primary) sendQueueLocked(sender *logSender) {
	for len(sender.queue) > 0 {
		part := sender.queue[0]
		sender.queue = slices.Delete(sender.queue, 0, 1)
		p.mu.Unlock()
		sender.writePart(part)
		part.Batch.Release()
		p.mu.Lock()
	}
	sender.isSending = false
}

// writePart divides whole at record boundaries. A failed write closes the connection.
func (s *logSender) writePart(whole Part) {
	for position := whole.Batch.Start; position < whole.Batch.End; {
		frame := logFrame{Part: whole.getPart(position, maxPartSize)}
		position = frame.Batch.End
		for rest := frame.Batch.Payload; ; {
			size := min(len(rest), maxFramePayloadSize)
			frame.Batch.Payload, rest = rest[:size], rest[size:]
			frame.isContinued = len(rest) > 0
			if s.conn.Send(&frame); !frame.isContinued {
				break
			}
		}
	}
}

// pollUntil receives acknowledgments on the calling goroutine until done is closed, for at most pollTime. s may be nil.
func (s *logSender) pollUntil(done <-chan struct{}) {
	if s == nil {
		return
	}
	s.receiver.PollUntil(pollTime, func() bool {
		select {
		case <-done:
			return true
		default:
			return false
		}
	})
}
