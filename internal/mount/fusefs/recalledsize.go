package fusefs

import (
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// recalledSize is a size from the server's latest refresh of a file. It is no
// older than the changes which that refresh is for, or than any lower size in an earlier reply.
type recalledSize struct {
	size       uint64 // zero if there is none
	clock      uint64 // nodeTable.clock at its arrival
	receivedAt time.Duration
}

// maxRecalledSizeAge is far below the time after which a refresh can have been missed.
const maxRecalledSizeAge = 100 * time.Millisecond

// NoteRecalledSize implements client.Refresher.
func (fs *fileSystem) NoteRecalledSize(file protocol.FileID, size uint64) {
	t := fs.nodes
	t.mu.Lock()
	defer t.mu.Unlock()
	if recalled := t.byFile[file]; recalled != nil {
		recalled.size.recalled = recalledSize{size, t.clock.Load(), time.Since(processStart)}
	}
}

// takeRecalledSize returns the file's attributes with its recalled size, or nil unless raising i_size to that is a refresh.
func (t *nodeTable) takeRecalledSize(file *node) (attributes *protocol.Attributes, resetCount uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := &file.size
	recalled := s.recalled
	s.recalled = recalledSize{}
	if recalled.size == 0 || s.maximum > recalled.size || s.confirmedAt > recalled.clock || time.Since(processStart)-recalled.receivedAt > maxRecalledSizeAge {
		return nil, 0
	}
	s.tail.announceSize(recalled.size)
	s.maximum = recalled.size
	attributes = new(file.attributes)
	attributes.Size = recalled.size
	return attributes, s.resetCount
}

// applyRecalledSize returns false if the mount must ask the server for the size.
func (fs *fileSystem) applyRecalledSize(file *node) (isApplied bool) {
	file.size.confirmMu.Lock()
	defer file.size.confirmMu.Unlock()
	attributes, resetCount := fs.nodes.takeRecalledSize(file)
	if attributes == nil {
		return false
	}
	fs.dropOutdatedTail(file)
	return fs.mayChangeSize(file) && fs.extendKernelSize(file, attributes.Size) && fs.nodes.recordConfirmation(file, attributes, resetCount, false)
}
