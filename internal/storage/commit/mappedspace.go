package commit

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxMetadataSize bounds what one change of a name or an extended attribute allocates.
const maxMetadataSize = 128 << 10

// admitDataAllocation keeps p's write or fallocate from the space that is reserved for stores to mappings.
// A writeback is what that space is for, and a replay has been acknowledged.
func (p *plan) admitDataAllocation() error {
	c, request, in := p.committer, p.call.Request, &p.intent
	if request.Op == protocol.OpReplay || request.Flags&protocol.FlagPageCache != 0 {
		return nil
	}
	length, undoSize := min(in.Length, 1<<62), uint64(0)
	if in.StageID != 0 && request.Mode == protocol.WriteInPlace { // its undo image has the bytes that it replaces
		undoSize = min(length, in.PriorSize-min(in.PriorSize, in.Offset))
	}
	return c.Recaller.AdmitAllocation(p.call, length+undoSize, func() uint64 {
		if in.Mode&unix.FALLOC_FL_ZERO_RANGE != 0 { // XFS frees the range, and allocates it again
			return length + c.getUnallocatedSize(in.File, in.Offset, length)
		}
		return c.getUnallocatedSize(in.File, in.Offset, length) + undoSize
	})
}

// admitMetadataAllocation is admitDataAllocation for the operations that add a name or an extended attribute.
func (p *plan) admitMetadataAllocation() error {
	switch p.intent.Op {
	case protocol.OpCreate, protocol.OpCreateTemporary, protocol.OpMakeNode, protocol.OpLink, protocol.OpRename, protocol.OpSetXattr:
		return p.committer.Recaller.AdmitAllocation(p.call, maxMetadataSize, func() uint64 { return maxMetadataSize })
	default:
		return nil
	}
}

// consumeReservation follows p's successful mutation, which has written count bytes if it is a writeback.
func (p *plan) consumeReservation(count uint64) {
	if in := &p.intent; in.Op == protocol.OpWrite && p.call.Request.Flags&protocol.FlagPageCache != 0 && count > 0 {
		p.committer.Recaller.ConsumeReservation(in.File, tree.Extent{Start: in.Offset, End: in.Offset + count})
	}
}
