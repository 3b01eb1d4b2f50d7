package pagecache

import (
	"bytes"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel can only stop using pages by dropping them, and must when the page lease ends. On a congested link that may
// happen sooner than a program can read its pages again, for ever. So while the link is congested, the mount keeps
// copies of the shared pages that it reads. Each READ still asks the server, for the page version and its hold, and
// uses a copy only if that has the same version. See journal/read-window.md.

const (
	maxPageCopySize = 64 << 20 // of a volume
	// pageCopyLifetime after the latest addition, all copies are discarded.
	pageCopyLifetime = time.Minute
)

// pageCopy is the data of one READ. It never changes.
type pageCopy struct {
	file            protocol.FileID
	version, offset uint64
	data            []byte
}

func (p *pageCopy) getEnd() uint64 { return p.offset + uint64(len(p.data)) }

// pageCopies is the latest READs of a volume. Its zero value is empty.
type pageCopies struct {
	mu     sync.Mutex // guards the fields below; no other lock is taken with it
	copies []pageCopy // the oldest first; those of one file have one version
	size   int
	expiry *time.Timer
}

// add takes ownership of added.data.
func (p *pageCopies) add(added pageCopy) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size += len(added.data)
	p.discardLocked(func(old *pageCopy) bool {
		return old.file == added.file && (old.version != added.version || old.offset >= added.offset && old.getEnd() <= added.getEnd())
	})
	p.discardLocked(func(*pageCopy) bool { return p.size > maxPageCopySize })
	p.copies = append(p.copies, added)
	if p.expiry == nil {
		p.expiry = time.AfterFunc(pageCopyLifetime, p.discardAll)
	}
	p.expiry.Reset(pageCopyLifetime)
}

func (p *pageCopies) discardLocked(shouldDiscard func(*pageCopy) bool) {
	kept := p.copies[:0]
	for index := range p.copies {
		if old := &p.copies[index]; shouldDiscard(old) {
			p.size -= len(old.data)
		} else {
			kept = append(kept, *old)
		}
	}
	clear(p.copies[len(kept):])
	p.copies = kept
}

func (p *pageCopies) discardFile(file protocol.FileID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.discardLocked(func(old *pageCopy) bool { return old.file == file })
}

func (p *pageCopies) discardAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.copies, p.size = nil, 0
}

// copyTo fills the parts of output, which starts at offset in file, that have copies. It returns their version, or zero
// if there are none, and the range of output that has all other parts. A file's last page leaves its padding missing.
func (p *pageCopies) copyTo(output []byte, file protocol.FileID, offset uint64) (version, missingStart, missingEnd uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var ranges []pageRange // within output
	size := uint64(len(output))
	for _, found := range p.copies {
		if start, end := max(offset, found.offset), min(offset+size, found.getEnd()); found.file == file && start < end {
			copy(output[start-offset:], found.data[start-found.offset:end-found.offset])
			version, ranges = found.version, append(ranges, pageRange{start - offset, end - start})
		}
	}
	missingEnd = size
	for hasShrunk := true; hasShrunk && missingStart < missingEnd; {
		hasShrunk = false
		for _, copied := range ranges {
			if copied.offset <= missingStart && missingStart < copied.getEnd() {
				missingStart, hasShrunk = copied.getEnd(), true
			}
			if copied.offset < missingEnd && missingEnd <= copied.getEnd() {
				missingEnd, hasShrunk = copied.offset, true
			}
		}
	}
	if missingStart >= missingEnd {
		return version, size, size
	}
	return version, missingStart, missingEnd
}

// readWithCopies is readUncontended for pages that no handle can dirty. It fetches only what has no current copy.
func (m *Manager) readWithCopies(source *inode.Handle, c *filePages, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	reply, status := m.completeCopies(source.Node, request, output[:request.Length])
	if reply == nil && status.Ok() {
		reply, status = m.readUncontended(source, c, request, output)
	}
	if status.Ok() && reply.Offset != 0 && len(reply.Data) > 0 && m.client.IsLinkCongested() {
		m.pageCopies.add(pageCopy{request.Target.Base.ID, reply.Offset, request.Offset, bytes.Clone(reply.Data)})
	}
	return reply, status
}

// completeCopies returns no reply, and no error, if no part of request has a current copy.
func (m *Manager) completeCopies(file *inode.Node, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	version, start, end := m.pageCopies.copyTo(output, request.Target.Base.ID, request.Offset)
	if version == 0 {
		return nil, fuse.OK
	}
	missing := *request
	missing.Offset, missing.Length = request.Offset+start, end-start
	reply, status := m.SendRead(file, &missing, output[start:end])
	if !status.Ok() {
		return reply, status
	}
	defer reply.Recycle()
	if reply.Offset != version {
		m.pageCopies.discardFile(request.Target.Base.ID)
		return nil, fuse.OK
	}
	if size := uint64(copy(output[start:end], reply.Data)); size < missing.Length {
		output = output[:start+size]
	}
	return &protocol.Reply{Offset: version, Data: output}, fuse.OK
}
