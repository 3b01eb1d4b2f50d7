package hold

import "nelmark.example/nelfs/internal/wire/protocol"

// GetCount returns the number of distinct holds. A nil Account has none.
func (a *Account) GetCount() int64 {
	if a == nil {
		return 0
	}
	return a.count.Load()
}

// IsConnected reports whether the account's connection is open. A nil Account has none.
func (a *Account) IsConnected() bool { return a != nil && !a.isClosed.Load() }

// FindSessions returns the sessions that hold file as kind.
func (t *Table) FindSessions(file protocol.FileID, kind protocol.HoldSet) (sessions []uint64) {
	for _, account := range t.FindAccounts(file, kind) {
		sessions = append(sessions, account.holder.session)
	}
	return sessions
}
