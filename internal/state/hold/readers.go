package hold

import "nelmark.example/nelfs/internal/wire/protocol"

// MarkWithoutReadHolds notes that the client is of protocol version 1, which has no HoldRead.
func (a *Account) MarkWithoutReadHolds() {
	a.lacksReadHolds.Store(true)
	a.table.mayLackReadHolds.Store(true)
}

// FindOtherReaders returns the other sessions that may have file open for reading.
func (a *Account) FindOtherReaders(file protocol.FileID) []uint64 {
	readers := a.FindOthers(file, protocol.HoldRead)
	if !a.table.mayLackReadHolds.Load() {
		return readers
	}
	for _, other := range a.table.FindAccounts(file, protocol.HoldReference) {
		if other.lacksReadHolds.Load() && other.holder != a.holder {
			readers = append(readers, other.holder.session)
		}
	}
	return readers
}
