package commit

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Redo must find the space that the live calls had. Invariant: a write that only the log
// makes durable never depends on freed blocks, unless redo frees them first or they stay free:
//
//	blocks of                             why no such write depends on them too early
//	an orphan                             a descriptor keeps them until the removal is in the log
//	a stage or an undo image              a descriptor keeps them until the removal is durable
//	a truncation, fallocate, rmdir        they count as used until its outcome is in the log
//
// What the server cannot order, such as another volume's use of the disk, is covered by the reserves that package recovery lends.

// hasRedoSpace reports whether a write of size bytes may rely on the log alone.
func (c *Committer) hasRedoSpace(size uint64) (bool, error) {
	usage, err := c.Tree.GetUsage()
	if err != nil {
		return false, err
	}
	// After GetUsage, so that it includes each running mutation whose blocks that has counted.
	unsettledSize := uint64(c.unsettledSize.Load())
	return usage.AvailableBlockCount*usage.BlockSize >= backing.MinRedoSpace+size+unsettledSize, nil
}

// getUnsettledSize bounds the bytes that p's intent may take or free before its outcome is in the log.
func (p *plan) getUnsettledSize() int64 {
	const maxSize = 1 << 44 // so that the sum over all running calls cannot overflow
	in := &p.intent
	size, freed := min(in.Length, maxSize), in.RemovedDirectory
	isPunched := in.Op == protocol.OpAllocate && in.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0
	if isPunched || in.Change.Mask == protocol.ChangeSize && in.Change.Size <= in.PriorSize {
		freed = in.File
	}
	if file := p.FindFile(freed); file != nil {
		size += min(file.Attributes.BlockCount*backing.SectorSize, maxSize)
	}
	return int64(size)
}
