package visibility

import (
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// MaxPartGap is how long a silent client keeps the file locked.
	MaxPartGap = 5 * time.Second
	// MaxContendedTransferTime is how long a slow client keeps a file locked that another call waits for.
	MaxContendedTransferTime = 2 * time.Second
)

// TransferTable has the files that a large write or read keeps locked while its parts cross the network. Its zero value is empty.
type TransferTable struct {
	totalCount atomic.Int32 // spares other calls the lookup
	mu         sync.Mutex   // orders the changes of counts
	counts     sync.Map     // the number of transfers, by protocol.FileID
}

// Add counts a transfer that holds the lock of file, until Remove.
func (t *TransferTable) Add(file protocol.FileID) { t.changeCount(file, 1) }

// Remove ends one count of Add.
func (t *TransferTable) Remove(file protocol.FileID) { t.changeCount(file, -1) }

func (t *TransferTable) changeCount(file protocol.FileID, delta int32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	value, _ := t.counts.Load(file)
	if count, _ := value.(int32); count+delta == 0 {
		t.counts.Delete(file)
	} else {
		t.counts.Store(file, count+delta)
	}
	t.totalCount.Add(delta)
}

func (t *TransferTable) contains(file protocol.FileID) bool {
	if t.totalCount.Load() == 0 {
		return false
	}
	_, exists := t.counts.Load(file)
	return exists
}

// PrepareToLock makes call give up its share of the server, and detaches it, if a transfer has the lock of file. The
// transfer's parts and other calls need that share. It must precede the lock.
func (t *TransferTable) PrepareToLock(call *fscall.Call, file protocol.FileID) {
	if t.contains(file) && call.BeforeClientWait != nil {
		call.BeforeClientWait()
		call.StartDetachTimer(protocol.CreditedWait)
	}
}

// MustYieldLock reports whether a transfer must continue without the lock of file: another call waits for that, and both
// networkTime, in which doneSize of totalSize bytes have crossed, and the time for the rest exceed MaxContendedTransferTime.
func (v *View) MustYieldLock(file protocol.FileID, networkTime time.Duration, doneSize, totalSize uint64) bool {
	return networkTime > MaxContendedTransferTime && doneSize < totalSize &&
		networkTime.Seconds()*float64(totalSize-doneSize) > MaxContendedTransferTime.Seconds()*float64(doneSize) &&
		v.Keys.HasWaiters(lockorder.MakeInodeLock(file, keylock.Read).Key)
}
