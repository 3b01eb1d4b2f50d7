package pagecache

import (
	"maps"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The server lets others write once the page lease has ended. A drop stops at the locked page of an
// unanswered READ, and so keeps the later pages. A second pass therefore skips every READ in progress.
// The drop itself still covers those, and the client has a late reply confirmed.

// cleanPassPollInterval is how long a pass runs before it counts as blocked by a newer READ.
const cleanPassPollInterval = 50 * time.Millisecond

// trackRead enters a READ into the page cache in c.reading until end is called.
func (c *filePages) trackRead(in *fuse.ReadIn) (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reading[in] = struct{}{}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.reading, in)
		c.scan.readEnd = time.Now()
	}
}

func (c *filePages) cloneReads() readSet {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.reading)
}

// DropCleanPages implements recalls.CleanPageDropper. It leaves an owner's pages, which are never stale.
func (m *Manager) DropCleanPages(files []protocol.FileID) {
	for _, id := range files {
		if file, _ := m.nodes.FindOpenFile(id); file != nil && !m.mayHaveDirtyPages(file) {
			m.dropUnlockedPages(file)
		}
	}
}

func (m *Manager) dropUnlockedPages(file *inode.Node) {
	c, _, _ := m.getFilePages(file)
	skipped := c.cloneReads()
	for done := m.startPass(file, skipped, pageRange{}); ; {
		select {
		case <-done:
			return
		case <-time.After(cleanPassPollInterval):
		}
		if reads := c.cloneReads(); !reads.isSubsetOf(skipped) {
			skipped, done = reads, m.startPass(file, reads, pageRange{})
		}
	}
}
