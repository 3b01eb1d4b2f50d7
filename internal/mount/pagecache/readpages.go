package pagecache

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// ReadPages is readPagesOnce, repeated while its reply ends below a size that was announced
// meanwhile, or may be older than the pages that an open has kept, and once after overdue recalls.
func (m *Manager) ReadPages(source *inode.Handle, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	cache, _, _ := m.getFilePages(source.Node)
	defer cache.trackRead(in)()
	for hasYielded := false; ; {
		read, openCount := getSize(source.Node).BeginPageRead(), cache.beginVersionedRead()
		reply, status := m.readPagesOnce(source, in, request, output)
		isCurrent, extensions := getSize(source.Node).EndPageRead(read, in, reply, status)
		for _, pending := range extensions {
			pending.WaitUntilApplied()
		}
		switch {
		case !status.Ok():
			return reply, status
		case !hasYielded && m.client.HasOverdueRecalls():
			m.waitForOverdueRecalls(cache, in)
			hasYielded = true
		case isCurrent && cache.endVersionedRead(openCount, reply.Offset):
			return reply, status
		}
		reply.Recycle()
	}
}

// waitForOverdueRecalls delays a READ into the page cache until the overdue recalls have ended. Those
// skip its locked pages meanwhile, so the caller must read the data again afterwards.
func (m *Manager) waitForOverdueRecalls(c *filePages, in *fuse.ReadIn) {
	c.mu.Lock()
	c.waiting[in] = struct{}{}
	c.signalLocked()
	c.mu.Unlock()
	// As a call on another file, which cannot fail: a refresh of this one sets i_size, and may then wait for these pages.
	_ = m.client.WaitForOverdueRecalls(protocol.FileID{})
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waiting, in)
}

// DropOutdatedTail drops the padding that an announced size would expose. It waits
// for writeback, so neither a writeback nor a truncation may call it.
func (m *Manager) DropOutdatedTail(file *inode.Node) {
	getSize(file).ClearOutdatedTail(func(offset uint64) {
		cache, _, _ := m.getFilePages(file)
		cache.mu.Lock()
		defer cache.mu.Unlock()
		m.invalidateLocked(cache, file, pageRange{offset: offset})
	})
}
