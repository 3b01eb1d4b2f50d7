package pagecache

import (
	"fmt"
	"os"
	"strconv"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel drops a file's pages at each open, under its other users too, unless the reply
// has FOPEN_KEEP_CACHE. An open sets that only if the server confirms the page version with
// which every page was read, so it relies on no recall. See journal/large-files.md.

// pageVersions describes the READs that a node's pages came from. filePages.mu guards it.
type pageVersions struct {
	common    uint64 // the page version of all of them; zero if there is none
	hasReads  bool
	dropCount int    // drops in progress, which may leave pages that the fields above omit
	openCount uint64 // opens that have asked the server for the version
}

// beginVersionedRead returns the argument of endVersionedRead.
func (c *filePages) beginVersionedRead() (openCount uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.versions.openCount
}

// endVersionedRead returns false if the kernel must not get the reply, since it
// may be older than the pages that an open has kept meanwhile.
func (c *filePages) endVersionedRead(openCount, version uint64) (isCurrent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	v := &c.versions
	isCurrent = v.openCount == openCount || version != 0 && version == v.common
	// After a refused reply too, so that no further open can make the READ start again.
	if !isCurrent || v.hasReads && version != v.common {
		version = 0
	}
	v.common, v.hasReads = version, true
	return isCurrent
}

// dropAllLocked writes back and drops all pages. It releases c.mu meanwhile.
func (m *Manager) dropAllLocked(c *filePages, cached *inode.Node) {
	c.versions.common, c.versions.hasReads = 0, false
	c.versions.dropCount++
	m.invalidateLocked(c, cached, pageRange{})
	c.versions.dropCount--
}

// ChooseOpenFlags returns the FOPEN_ flags for u, an open without O_TRUNC. With direct I/O each mmap drops the pages, so an open
// for execve or by the dynamic loader omits it. No program reads through those descriptors. See journal/shared-libraries.md.
func (m *Manager) ChooseOpenFlags(u *upcall.Request, opened *inode.Handle) uint32 {
	if !m.HasPages(opened.Node) {
		return fuse.FOPEN_DIRECT_IO
	}
	access := opened.Remote.Access
	isForMapping := access == unix.X_OK || access == unix.R_OK && u.Thread.IsLoaderOpen(u.GetSystemCall())
	switch {
	case !m.validatePages(opened, isForMapping):
		return fuse.FOPEN_DIRECT_IO
	case isForMapping:
		opened.UsesPageCache.Store(true)
		return fuse.FOPEN_KEEP_CACHE
	default:
		return fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE
	}
}

// validatePages reports whether the pages of an opened file are current, and of use to an
// existing mapping, or to opened itself if isForMapping. If they are not, it drops them.
func (m *Manager) validatePages(opened *inode.Handle, isForMapping bool) bool {
	c, reader, _ := m.getFilePages(opened.Node)
	var length uint64
	if isForMapping {
		reader, length = opened, 1 // which sets the atime
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	needsOwnership := opened.Remote.Access == unix.R_OK|unix.W_OK && !c.isOwner
	if version := c.versions.common; reader != nil && version != 0 && !needsOwnership {
		c.versions.openCount++
		c.mu.Unlock()
		request := reader.NewOwnRequest(protocol.OpRead)
		request.Mode, request.Flags, request.Length = protocol.ReadPart, protocol.FlagPageCache, length
		reply, status := m.server.Send(request)
		c.mu.Lock()
		if status.Ok() && reply.Offset == version && c.versions.common == version {
			return c.versions.dropCount == 0
		}
	}
	// The kernel drops them too, but only after the reply, and the next open may precede that.
	if c.versions.hasReads {
		m.dropAllLocked(c, opened.Node)
	}
	return false
}

// SetFaultWindow makes a page fault read as much as one READ can carry. The kernel's
// default is 128 KiB, which the reply to INIT can only lower.
func (m *Manager) SetFaultWindow() {
	device := m.device.GetNumber()
	path := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(device), unix.Minor(device))
	if err := os.WriteFile(path, []byte(strconv.Itoa(fusedev.MaxDataSize>>10)), 0); err != nil {
		m.logger.Info("mappings fault in the kernel's default window, which is slower", "error", err)
	}
}
