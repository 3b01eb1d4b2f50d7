package simulation

import (
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// pageCache stands for a kernel that has the append file mapped. It implements recalls.Kernel.
type pageCache struct {
	*mount
	content    []byte // nil if nothing is cached
	generation int    // counts invalidations
}

func (c *pageCache) EvictFiles([]protocol.FileID) {}

func (c *pageCache) DrainReleases() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.getTime() < c.pausedUntil {
		c.sleep(c.pausedUntil - c.getTime())
	}
}

func (c *pageCache) DropPages([]protocol.FileID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sleep(c.drawDuration(choose(c.simulation, time.Millisecond, 100*time.Millisecond))) // as for writeback
	c.logEvent("%s drops its pages", c.name)
	c.content = nil
	c.generation++
}

// runPageReads reads the file into the cache once in each round.
func (c *pageCache) runPageReads() {
	file := c.openFixedFile(appendFileName)
	if file == nil {
		return
	}
	for c.waitForRound() {
		c.sleep(c.drawDuration(choose(c.simulation, time.Millisecond, roundInterval)))
		generation, minimumSize := c.generation, c.appendedSize
		reply := c.call(file.bindRequest(protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache, Length: protocol.MaxDataSize}))
		if reply.Errno == 0 {
			c.checkSize(uint64(len(reply.Data)), minimumSize)
		}
		// The kernel's invalidation waits for a read in progress, and then drops its pages too.
		if reply.Errno == 0 && generation == c.generation {
			c.content = reply.Data
			c.counts["cached reads"]++
		}
	}
	c.content = nil
	c.releaseHolds(file.Reply)
}

// checkPages runs when an append at offset has returned on m. A mount's own
// kernel invalidates its own writes.
func (m *mount) checkPages(offset uint64) {
	m.appendedSize = max(m.appendedSize, offset+tokenSize)
	for _, h := range m.hosts {
		if other := h.mount; other != m && !other.isKilled && other.pages.content != nil && uint64(len(other.pages.content)) <= offset {
			m.reportViolation("stale pages: %s caches %d bytes after an append at offset %d returned on %s", other.name, len(other.pages.content), offset, m.name)
		}
	}
}
