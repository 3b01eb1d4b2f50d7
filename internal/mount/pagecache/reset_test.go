package pagecache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The confirmation may be about to give the kernel a size from before the truncation.
func TestOpenWithTruncationWaitsForAConfirmationInProgress(t *testing.T) {
	m, state := newTestManager(), inode.NodeState{ID: 2, LookupCount: 1}
	file := m.nodes.Import([]inode.NodeState{state}, 0, state.ID).Find(state.ID)
	m.ImportFile(file, &state)
	getFile(file).confirmMu.Lock()
	start, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		u := &upcall.Request{Node: file, Thread: &upcall.Thread{Thread: caller.NewThread(0)}}
		m.RecordTruncatingOpen(u, &inode.Handle{Node: file}, new(protocol.Reply))
	}()
	select {
	case <-done:
		require.GreaterOrEqual(t, time.Since(start), selfcall.RefreshTimeout)
	case <-time.After(100 * time.Millisecond):
	}
	getFile(file).confirmMu.Unlock()
	<-done
}
