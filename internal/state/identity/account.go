package identity

import (
	"slices"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Account is a copy of one uid's entry in another server's user database. It is immutable.
type Account struct{ listed *account }

// NewAccount returns the account of a user who has primaryGID and groups.
func NewAccount(primaryGID uint32, groups []uint32) Account {
	listed := &account{primaryGID: primaryGID, groups: append(slices.Clone(groups), primaryGID)}
	listed.sortGroups()
	return Account{listed}
}

// TryResolve is Snapshot.TryResolve with this entry. The zero Account grants every claim. The result
// refers to claimed and, if it drops a group, to the empty slice storage.
func (a Account) TryResolve(claimed *protocol.Credentials, storage []uint32) (_ User, isResolved bool) {
	if claimed.UID == invalidID || claimed.GID == invalidID {
		return User{}, false
	}
	if a.listed != nil {
		if granted, hasDropped := a.listed.selectGranted(claimed, storage); hasDropped {
			return User{Granted: granted, Claimed: claimed}, true
		}
	}
	return User{Granted: *claimed}, true
}
