package volume

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The holder of the lock on a reused inode number may be waiting for room in the log, which the creation pins.
func TestTemporaryFileNeedsNoInodeLock(t *testing.T) {
	v := openTestVolume(t)
	original := fsop.Operations[protocol.OpCreateTemporary]
	defer func() { fsop.Operations[protocol.OpCreateTemporary] = original }()
	var hasWaited atomic.Bool
	var unlockTimer *time.Timer
	locking := original
	locking.Execute = func(e *fsop.Execution) error {
		err := original.Execute(e)
		if err == nil {
			lock := lockorder.MakeInodeLock(e.Target.ID, keylock.Exclusive)
			var holder sync.WaitGroup // another goroutine, which holds no lock of the creation
			holder.Go(func() { v.keys.Lock(lock) })
			holder.Wait()
			unlockTimer = time.AfterFunc(time.Minute, func() {
				hasWaited.Store(true)
				v.keys.Unlock(lock)
			})
		}
		return err
	}
	fsop.Operations[protocol.OpCreateTemporary] = locking

	reply := v.connect()(protocol.Request{Op: protocol.OpCreateTemporary, OpenFlags: unix.O_RDWR, Mode: 0o600})
	require.NoError(t, reply.GetError())
	require.False(t, hasWaited.Load(), "the holder of a log reservation waited for an inode lock")
	unlockTimer.Stop()
}
