package cache

import (
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A farm starts to read a file at one instant, often just after its last change. No cache can answer until one read has
// updated the atime, or until the change has ended. Forwarding all reads meanwhile would fill the primary's link for seconds.
// So one large read of the file, the leader, is forwarded. The others wait for it, and are then computed again.
const (
	maxLeaderWaitCount = 2
	// defaultLeaderTimeout ends a wait for a leader that may itself be waiting for a follower's mount.
	defaultLeaderTimeout = 250 * time.Millisecond
)

// herd is the reads that wait for a leader.
type herd struct {
	volume    *volume
	file      protocol.FileID
	timer     *time.Timer
	followers []*call // guarded by volume.mu
}

func (c *call) isLargeRead() bool {
	return c.request.Op == protocol.OpRead && c.request.Length >= minBulkSize
}

// forwardOrFollow takes a call that the cache cannot answer until a change of its file has ended.
func (w *worker) forwardOrFollow(c *call) {
	if c.leaderWaitCount++; !c.isLargeRead() || c.leaderWaitCount > maxLeaderWaitCount {
		w.forwardCall(c)
		return
	}
	v, file := c.getVolume(), c.request.Target.Base.ID
	c.answer.reset()
	v.mu.Lock()
	if existing := v.herds[file]; existing != nil {
		existing.followers = append(existing.followers, c)
		v.mu.Unlock()
		return
	}
	c.herd = &herd{volume: v, file: file}
	c.herd.timer, v.herds[file] = time.AfterFunc(v.server.options.leaderTimeout, c.herd.forwardFollowers), c.herd
	v.mu.Unlock()
	w.forwardCall(c)
}

// takeFollowers ends the herd. It returns nothing if that is nil, or has ended.
func (h *herd) takeFollowers() []*call {
	if h == nil {
		return nil
	}
	h.volume.mu.Lock()
	defer h.volume.mu.Unlock()
	if h.volume.herds[h.file] != h {
		return nil
	}
	h.timer.Stop()
	delete(h.volume.herds, h.file)
	return h.followers
}

// forwardFollowers uses neither the store nor the permission table, so it may outlast the server.
func (h *herd) forwardFollowers() {
	var w worker
	for _, c := range h.takeFollowers() {
		w.forwardCall(c)
	}
	w.flushStreams()
}

// computeFollowers follows the leader's reply.
func (w *worker) computeFollowers(h *herd) {
	followers := h.takeFollowers()
	if len(followers) > 0 { // the leader has updated the atime, which only the next validation would show
		if inode := h.volume.entries.FindInode(h.file, 0); inode != nil && !inode.Value.IsReadable {
			h.volume.entries.RemoveInode(inode)
		}
	}
	for _, c := range followers {
		w.computeCall(c)
	}
}
