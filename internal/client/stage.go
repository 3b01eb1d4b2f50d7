package client

import (
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

const (
	maxParallelStageCount = 8
	maxStageAttemptCount  = 3
)

// writeStaged uploads a write that exceeds one frame, and then commits it with
// one mutation, so that it lands contiguously or not at all.
func (c *Client) writeStaged(request *protocol.Request, writer *Writer, expiry time.Time) (*protocol.Reply, error) {
	if len(request.Data) > protocol.MaxWriteSize {
		return &protocol.Reply{Errno: unix.EFBIG}, nil
	}
	for attempt := 1; ; attempt++ {
		// ESTALE: nothing was written, because some parts went to a former primary.
		if reply, err := c.stageAndCommit(request, writer, expiry); err != nil || reply.Errno != unix.ESTALE || attempt == maxStageAttemptCount {
			return reply, err
		}
	}
}

func (c *Client) stageAndCommit(request *protocol.Request, writer *Writer, expiry time.Time) (*protocol.Reply, error) {
	commit := *request
	commit.StageID, commit.Length, commit.Data = rand.Uint64()|1, uint64(len(request.Data)), nil

	group, ctx := errgroup.WithContext(c.ctx)
	group.SetLimit(maxParallelStageCount)
	for offset := 0; offset < len(request.Data) && ctx.Err() == nil; offset += protocol.MaxDataSize {
		part := commit
		part.Op, part.Offset = protocol.OpStage, uint64(offset)
		part.Data = request.Data[offset:min(offset+protocol.MaxDataSize, len(request.Data))]
		group.Go(func() error {
			reply, err := c.callUntil(&part, nil, expiry)
			if err != nil {
				return err
			}
			return reply.GetError()
		})
	}
	if errno, failed := errors.AsType[unix.Errno](group.Wait()); failed {
		return &protocol.Reply{Errno: errno}, nil // known not to be applied
	}
	return c.callUntil(&commit, writer, expiry)
}
