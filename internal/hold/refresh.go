package hold

import (
	"sync"
	"time"

	"nelmark.example/nelfs/internal/protocol"
)

// RefreshOthers returns once each other session that has a reference to file has
// refreshed what its kernel caches of it, or counts as unresponsive. It does
// nothing if there are more than maxCount.
func (a *Account) RefreshOthers(file protocol.FileID, maxCount int) {
	others := a.findOthers(file, protocol.HoldReference)
	if len(others) > maxCount {
		return
	}
	var group sync.WaitGroup
	for _, other := range others {
		group.Go(func() { other.refresh(file) })
	}
	group.Wait()
}

// refresh waits for a client that does not answer only once, until it has.
func (a *Account) refresh(file protocol.FileID) {
	if a.isOverdue() {
		a.SendRecall(protocol.RecallRefresh, []protocol.FileID{file})
		return
	}
	number, acknowledged := a.startRecall(protocol.RecallRefresh, file)
	select {
	case <-acknowledged:
	case <-a.closed:
		a.Acknowledge(number)
	case <-time.After(drainTimeout):
		a.Acknowledge(a.overdueRefresh.Swap(number))
	}
}

func (a *Account) isOverdue() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.recalls[a.overdueRefresh.Load()] != nil
}
