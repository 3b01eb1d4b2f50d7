package volume

import (
	"runtime"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A flush under the inode lock would limit a log to one append for each flush.
// But recovery cuts a marked file back to its logged size, whichever session has
// the mark. So an append to another session's marked file is executed before it is
// durable too. It then unlocks, and waits for a flush that later appends share.
// Its client retains nothing. See journal/shared-log.md.

// mayShareFlush reports whether request may follow another session's writes that
// are not durable. Its reply must then show nothing of them before they are.
func mayShareFlush(request *protocol.Request) bool {
	const flags = protocol.FlagAppend | protocol.FlagDeferrable
	return request.Op == protocol.OpWrite && request.Flags&flags == flags && len(request.Data) > 0 && len(request.Data) < minUnloggedSize
}

// finishSharedAppend makes p durable if it is such an append. The caller has
// released p's locks and still holds its slot, so a retransmission waits too.
func (v *Volume) finishSharedAppend(p *plan) error {
	if p.unflushedPosition == 0 {
		return nil
	}
	// The next holder of the inode lock is queued on this P. It now runs without waiting for a thread to wake.
	runtime.Gosched()
	return v.flushLog(p.unflushedPosition)
}
