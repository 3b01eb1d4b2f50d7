package server

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestStopServesOtherCallsWhileItUndoesALargeWrite(t *testing.T) {
	t.Setenv("TMPDIR", "/dev/shm") // the volume needs ext4, XFS or tmpfs
	isWriting, isUndone, mayWrite, mayEnd := make(chan struct{}), make(chan struct{}), make(chan struct{}), make(chan struct{})
	var hasWritten, hasUndone atomic.Bool
	onStep := func(step string) error {
		if step == "part-written" && !hasWritten.Swap(true) {
			close(isWriting)
			<-mayWrite
		} else if step == "undo-removed" && !hasUndone.Swap(true) {
			close(isUndone)
			<-mayEnd
		}
		return nil
	}
	runInDirectory(t, t.TempDir(), onStep, func(t *testing.T, s *Server) {
		writer, other := startMount(t, s, "writer"), startMount(t, s, "other")
		var background sync.WaitGroup
		defer background.Wait()
		defer writer.Close()
		defer other.Close()
		defer close(mayEnd)
		file := writer.openFile("data")
		require.Zero(t, other.call(protocol.Request{Op: protocol.OpLookup}))
		background.Go(func() {
			_, _ = writer.NewWriter().Write(&protocol.Request{ // it is never answered
				Op: protocol.OpWrite, Target: protocol.Location{Base: file.GetLastEntry().Node}, Handle: file.Handle,
				Data: bytes.Repeat([]byte("x"), 3*protocol.MaxDataSize),
			})
		})
		<-isWriting
		background.Go(func() { s.Detach("volume", errClosed) })
		time.Sleep(200 * time.Millisecond) // in which a stop that does not wait would end the connections
		close(mayWrite)
		<-isUndone
		require.Zero(t, other.call(protocol.Request{Op: protocol.OpLookup}))
	})
}
