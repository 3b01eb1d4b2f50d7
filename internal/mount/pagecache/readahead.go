package pagecache

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel fills one window of a mapping at a time, on the faulting thread. During a scan the
// mount fetches the next windows meanwhile. Each READ still asks the server, for the page version
// and its hold, and uses a fetched window only if that has the same version.

const (
	WindowSize       = fusedev.MaxDataSize
	AheadWindowCount = 4
	// windowLifetime is how long a fetched window waits for its READ, once no other READ of the file is in progress.
	windowLifetime = 200 * time.Millisecond
)

// aheadWindowTokens bounds the windows of all files.
var aheadWindowTokens = semaphore.NewWeighted(16 * AheadWindowCount)

// scanState follows the READs into a node's pages. filePages.mu guards it.
type scanState struct {
	nextOffset uint64                  // the end of the latest one
	windows    map[uint64]*aheadWindow // by offset
	readEnd    time.Time               // when the latest one ended
}

type aheadWindow struct {
	fetched chan struct{}
	reply   *protocol.Reply // nil after a failure
	taken   chan struct{}
}

// readWindow is SendRead for a READ into the pages of source, whose state is c.
func (m *Manager) readWindow(source *inode.Handle, c *filePages, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	window := m.advanceScan(source.Node, c, request)
	if window == nil {
		return m.SendRead(source.Node, request, output)
	}
	<-window.fetched
	if window.reply != nil && window.reply.Offset != 0 {
		query := *request
		query.Length = 0
		current, status := m.server.Send(&query)
		if !status.Ok() {
			return nil, status
		} else if current.Offset == window.reply.Offset {
			return window.reply, fuse.OK
		}
	}
	return m.SendRead(source.Node, request, output)
}

// advanceScan returns the window for request, or nil. It fetches the next ones if request continues a scan.
func (m *Manager) advanceScan(file *inode.Node, c *filePages, request *protocol.Request) *aheadWindow {
	if request.Length != WindowSize {
		return nil
	}
	ahead := *request
	ahead.Offset, ahead.Length = request.Offset+WindowSize, AheadWindowCount*WindowSize
	windowCount := getSize(file).EstimateReadSize(&ahead) / WindowSize
	windowCount = min(windowCount, max(m.client.GetReadWindow()/WindowSize, 1)-1) // this READ needs room too
	ahead.Mode, ahead.Length = protocol.ReadAhead, WindowSize

	c.mu.Lock()
	defer c.mu.Unlock()
	window := c.scan.windows[request.Offset]
	if window != nil {
		delete(c.scan.windows, request.Offset)
		close(window.taken)
	} else if request.Offset != c.scan.nextOffset || request.Offset == 0 {
		windowCount = 0
	}
	c.scan.nextOffset = ahead.Offset
	for range windowCount {
		if c.scan.windows[ahead.Offset] == nil && aheadWindowTokens.TryAcquire(1) {
			next := &aheadWindow{fetched: make(chan struct{}), taken: make(chan struct{})}
			c.scan.windows[ahead.Offset] = next
			go m.fetchWindow(c, next, ahead)
		}
		ahead.Offset += WindowSize
	}
	return window
}

func (m *Manager) fetchWindow(c *filePages, window *aheadWindow, request protocol.Request) {
	defer aheadWindowTokens.Release(1)
	reply, status := m.server.Send(&request)
	if status.Ok() {
		window.reply = reply
	}
	close(window.fetched)
	for {
		select {
		case <-window.taken:
			return
		case <-time.After(windowLifetime):
		}
		if c.expireWindow(window, request.Offset) {
			return
		}
	}
}

// expireWindow discards window, and reports true, unless the scan may still reach it: on a slow link, earlier windows take longer than windowLifetime.
func (c *filePages) expireWindow(window *aheadWindow, offset uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isAhead := offset >= c.scan.nextOffset && offset < c.scan.nextOffset+AheadWindowCount*WindowSize
	if isAhead && (len(c.reading) > 0 || time.Since(c.scan.readEnd) < windowLifetime) {
		return false
	}
	if c.scan.windows[offset] == window {
		delete(c.scan.windows, offset)
	}
	return true
}

// SendRead is send for a read that fits in output, where the reply's Data may be.
func (m *Manager) SendRead(file *inode.Node, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	if !m.client.ShouldSplitRead(request.Length) {
		return m.server.Send(request)
	}
	expectedSize := getSize(file).EstimateReadSize(request)
	if !m.client.ShouldSplitRead(expectedSize) {
		return m.server.Send(request)
	}
	reply, _, err := m.client.ReadParts(request, expectedSize, output)
	return remote.ConvertResult(reply, err)
}
