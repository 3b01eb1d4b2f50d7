package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A write must not take the blocks before the log can tell redo to free them.
func TestOrphanStaysAllocatedUntilItsRemovalIsLogged(t *testing.T) {
	v := openTestVolume(t)
	id := v.connect()(protocol.Request{Op: protocol.OpCreateTemporary, OpenFlags: unix.O_RDWR, Mode: 0o600}).GetLastEntry().Node.ID
	isAllocated := func() bool {
		file, err := v.tree.OpenFile(id, unix.O_PATH)
		file.Close()
		return err == nil
	}
	resumeLog, err := v.log.Pause(time.Minute)
	require.NoError(t, err)
	freed := make(chan error, 1)
	go func() { freed <- v.freeOrphan(id) }()
	require.Eventually(t, func() bool { return !v.store.Orphans.Contains(id) }, time.Minute, time.Millisecond)
	wasAllocated := isAllocated()
	resumeLog()
	require.NoError(t, <-freed)
	require.True(t, wasAllocated)
	require.False(t, isAllocated())
}
