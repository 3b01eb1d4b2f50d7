package deferral

import "nelmark.example/nelfs/internal/wire/protocol"

// A flush under the inode lock would limit a log to one append for each flush.
// But recovery cuts a marked file back to its logged size, whichever session has
// the mark. So an append to another session's marked file is executed before it is
// durable too. It then unlocks, and waits for a flush that later appends share.
// Its client retains nothing. See journal/shared-log.md.

// MayShareFlush reports whether request may follow another session's writes that
// are not durable. Its reply must then show nothing of them before they are.
func MayShareFlush(request *protocol.Request) bool {
	const flags = protocol.FlagAppend | protocol.FlagDeferrable
	return request.Op == protocol.OpWrite && request.Flags&flags == flags && len(request.Data) > 0 && len(request.Data) < MinUnloggedSize
}
