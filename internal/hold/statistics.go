package hold

import (
	"time"

	"nelmark.example/nelfs/internal/protocol"
)

// GetCount returns the number of distinct holds. A nil Account has none.
func (a *Account) GetCount() int64 {
	if a == nil {
		return 0
	}
	return a.count.Load()
}

// IsConnected reports whether the account's connection is open. A nil Account has none.
func (a *Account) IsConnected() bool {
	if a == nil {
		return false
	}
	select {
	case <-a.closed:
		return false
	default:
		return true
	}
}

// IsResponsive reports whether the client answers a recall within drainTimeout.
func (a *Account) IsResponsive() bool { return a.IsConnected() && a.DrainReleases(protocol.FileID{}) }

// WaitForPageLease returns once a client that gets no further reply has stopped using its pages.
func (a *Account) WaitForPageLease() {
	if a != nil {
		time.Sleep(time.Until(a.openedAt.Add(time.Duration(a.lastHeard.Load()) + pageTimeout)))
	}
}

// FindSessions returns the sessions that hold file as kind.
func (t *Table) FindSessions(file protocol.FileID, kind protocol.HoldSet) (sessions []uint64) {
	isHolder := map[*holder]bool{}
	for _, account := range t.FindAccounts(file, kind) {
		isHolder[account.holder] = true
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for session, candidate := range t.bySession {
		if isHolder[candidate] {
			sessions = append(sessions, session)
		}
	}
	return sessions
}
