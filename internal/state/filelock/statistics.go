package filelock

// Count returns the numbers of held locks and of blocked requests.
func (t *Table) Count() (heldCount, waitingCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, count := range t.counts {
		heldCount += count
	}
	for _, waiters := range t.waiters {
		waitingCount += len(waiters)
	}
	return heldCount, waitingCount
}

// ListWaiting returns the blocked requests.
func (t *Table) ListWaiting() (requests []Held) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, waiters := range t.waiters {
		for _, blocked := range waiters {
			requests = append(requests, blocked.request)
		}
	}
	return requests
}
