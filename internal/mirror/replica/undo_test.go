package replica

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// largeOverwrite is a write that replaces enough data for the standby to save its undo record in the background.
type largeOverwrite struct {
	*pair
	other            *caller // of another session
	oldData, newData []byte
	result           chan unix.Errno
	// The standby sends to steps, and then blocks until resume delivers or is closed.
	steps, resume chan struct{}
}

// startLargeOverwrite returns once the primary has all parts. The standby blocks at each step named blockedStep.
func startLargeOverwrite(t *testing.T, blockedStep string) *largeOverwrite {
	const size = 18 * protocol.MaxDataSize
	w := &largeOverwrite{
		pair: newPair(t, "ext4"), oldData: bytes.Repeat([]byte("o"), size), newData: bytes.Repeat([]byte("n"), size),
		result: make(chan unix.Errno, 1), steps: make(chan struct{}, 1), resume: make(chan struct{}),
	}
	w.disks[1].Options.OnStep = func(step string) error {
		if step == blockedStep {
			select {
			case w.steps <- struct{}{}:
			default:
			}
			select {
			case <-w.resume:
			case <-t.Context().Done():
			}
		}
		return nil
	}
	c := newCaller(t, w.volume, "writer")
	w.other = newCaller(t, w.volume, "other")
	file, isCreated := c.create("file")
	require.True(t, isCreated)
	for offset := 0; offset < size; offset += protocol.MaxDataSize {
		require.Zero(t, c.call(file.NewAppend(w.oldData[:protocol.MaxDataSize])).Errno)
	}
	w.startStandby(0)
	w.waitUntilInSync()

	write := file.NewRequest(protocol.OpWrite)
	write.Mode, write.StageID, write.Length = protocol.WriteInPlace, 1, size
	part := *write
	go func() { w.result <- c.call(write).Errno }()
	part.Op = protocol.OpStage
	w.waitUntil("the write takes parts", func() bool { return c.call(&part).Errno == 0 })
	for part.Data = w.newData[:protocol.MaxDataSize]; part.Offset < size; part.Offset += protocol.MaxDataSize {
		require.Zero(t, c.call(&part).Errno)
	}
	return w
}

func (w *largeOverwrite) requireContent(disk int, expected []byte) {
	w.t.Helper()
	actual, err := os.ReadFile(w.disks[disk].GetPath("file"))
	require.NoError(w.t, err)
	require.True(w.t, bytes.Equal(expected, actual), "the file on disk %d has other content", disk)
}

// waitForAttachment waits until condition holds for the attachment, and fails if the standby is dropped.
func (w *largeOverwrite) waitForAttachment(description string, condition func(*attachment) bool) {
	w.waitUntil(description, func() bool {
		w.primary.mu.Lock()
		defer w.primary.mu.Unlock()
		require.NotNil(w.t, w.primary.standby)
		require.NoError(w.t, w.primary.standby.findFaultLocked())
		return condition(w.primary.standby)
	})
}

func TestChangesProceedWhileTheStandbySavesALargeUndoRecord(t *testing.T) {
	t.Parallel()
	w := startLargeOverwrite(t, "undo-saved")
	<-w.steps
	results := make(chan bool, 1)
	go func() { _, isCreated := w.other.create("other"); results <- isCreated }()
	w.waitUntil("another change returns", func() bool { return len(results) > 0 })
	require.True(t, <-results)
	w.requireContent(1, w.oldData)
	require.Empty(t, w.result)

	close(w.resume)
	require.Zero(t, <-w.result)
	w.requireContent(1, w.newData)
	w.requireIdentical()
}

func TestStandbyIsKeptWhileItsUndoImageAdvances(t *testing.T) {
	t.Parallel()
	w := startLargeOverwrite(t, "undo-image-read")
	const stepDuration = silenceTimeout / 2
	for range 2 * flushTimeout / stepDuration {
		<-w.steps
		w.waitForAttachment("the primary has heard of the previous step", func(a *attachment) bool {
			now := w.clock.read()
			return a.heardAt == now && a.undoWaits.progressedAt == now && a.writingEnd == 0 && len(a.flushed.waits) == 0
		})
		w.clock.advance(stepDuration)
		w.resume <- struct{}{}
	}
	close(w.resume)
	require.Zero(t, <-w.result)
	w.requireContent(1, w.newData)
}

func TestStandbyWithAHungUndoImageIsDropped(t *testing.T) {
	t.Parallel()
	w := startLargeOverwrite(t, "undo-image-read")
	<-w.steps
	w.waitForAttachment("the write waits", func(a *attachment) bool { return a.undoWaits.waiterCount == 1 })
	w.primary.mu.Lock()
	w.primary.standby.undoWaits.progressedAt -= 2 * flushTimeout
	w.primary.mu.Unlock()
	require.Zero(t, <-w.result)

	close(w.resume)
	w.waitUntil("the standby has caught up", func() bool {
		actual, _ := os.ReadFile(w.disks[1].GetPath("file")) // it may be absent during the copy
		return bytes.Equal(w.newData, actual)
	})
	w.waitUntilInSync()
	w.requireIdentical()
}

func TestPromotionDuringALargeUndoRecordKeepsTheOldData(t *testing.T) {
	for _, step := range []string{"undo-image-read", "undo-saved"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel()
			w := startLargeOverwrite(t, step)
			<-w.steps
			w.follower.cancel()
			_ = w.volume.Fail(ErrDeposed) // it returns the first cause
			require.NotZero(t, <-w.result)
			close(w.resume)
			w.promoteStandby()
			w.requireContent(0, w.oldData)
			stages, err := os.ReadDir(w.disks[0].Options.StateDirectory + "/stages")
			require.NoError(t, err)
			require.Empty(t, stages)
		})
	}
}
