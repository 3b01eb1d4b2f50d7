package server

import (
	"context"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

type lockWait struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// lockWaits are a connection's blocked lock requests. They hold no token.
type lockWaits struct {
	mu    sync.Mutex
	byTag map[uint64]lockWait
}

func (w *lockWaits) add(tag uint64, wait lockWait) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, exists := w.byTag[tag]; exists || len(w.byTag) >= protocol.MaxLockWaitCount {
		return false
	}
	if w.byTag == nil {
		w.byTag = map[uint64]lockWait{}
	}
	w.byTag[tag] = wait
	return true
}

func (w *lockWaits) remove(tag uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.byTag[tag].done)
	delete(w.byTag, tag)
}

// cancel returns once the wait with tag has left the deadlock graph.
func (w *lockWaits) cancel(tag uint64) {
	w.mu.Lock()
	wait, exists := w.byTag[tag]
	w.mu.Unlock()
	if exists {
		wait.cancel()
		<-wait.done
	}
}

func (c *connection) startLockWait(call *volume.Call) {
	ctx, cancel := context.WithCancel(c.ctx)
	if !c.lockWaits.add(call.Request.Tag, lockWait{cancel, make(chan struct{})}) {
		cancel()
		call.Reply.Errno = unix.ENOLCK
		c.sendReply(call)
		return
	}
	c.activeCalls.Go(func() {
		defer cancel()
		c.volume.WaitForLock(ctx, call)
		c.lockWaits.remove(call.Request.Tag)
		if c.ctx.Err() == nil { // otherwise the client must wait again, and not see EINTR
			c.sendReply(call)
		}
	})
}
