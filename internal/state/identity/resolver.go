// Package identity decides which credentials a call runs with, and runs code
// with them. It never decides access: the kernel does that on every call.
package identity

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// invalidID is (uid_t)-1, which tells setresuid and setresgid to change nothing.
const invalidID = math.MaxUint32

// User is the result of checking claimed credentials against a user database.
type User struct {
	// Granted holds the claimed IDs that the database confirms. Its Groups may
	// alias the claimed slice.
	Granted protocol.Credentials
	// Claimed is non-nil only if a gid or group was dropped. The call must then
	// pass under both sets, because a group can also deny access (mode 0604).
	Claimed *protocol.Credentials
}

// accountSource is a user database.
type accountSource interface {
	// findAccount returns uid's current entry, or an error that wraps EACCES.
	findAccount(uid uint32) (*account, error)
	// discardAccount makes later calls independent of what was read for uid
	// before now, or for any user if uid is 0.
	discardAccount(uid uint32)
}

// Resolver checks the credentials that clients claim. It is safe for concurrent use.
type Resolver struct {
	source      accountSource                            // nil if claims are trusted
	nameService *NameService                             // nil unless it is behind source
	revoked     atomic.Pointer[map[uint32]revokedAccess] // by uid
}

// NewClientResolver returns a Resolver that takes credentials as sent.
func NewClientResolver() *Resolver { return &Resolver{} }

// NewServerResolver returns a Resolver that grants only what passwdFile and
// groupFile list at the time of each call. Both must be readable now.
func NewServerResolver(passwdFile, groupFile string) (*Resolver, error) {
	source, err := newFileSource(passwdFile, groupFile)
	if err != nil {
		return nil, err
	}
	return &Resolver{source: source}, nil
}

// Resolve returns the credentials to run a call with. It drops the groups that
// the database does not grant and replaces such a gid with the primary gid.
// Uid 0 passes as sent, so the caller squashes root first. Every error wraps
// unix.EACCES. Resolve does not allocate unless it drops an ID.
func (r *Resolver) Resolve(claimed protocol.Credentials) (User, error) {
	if err := validateIDs(claimed); err != nil {
		return User{}, err
	}
	if r.source == nil || claimed.UID == 0 {
		return User{Granted: claimed}, nil
	}
	account, err := r.source.findAccount(claimed.UID)
	if err != nil {
		return User{}, err
	}
	if account, err = r.removeRevoked(claimed.UID, account); err != nil {
		return User{}, err
	}
	granted, hasDropped := account.selectGranted(&claimed, nil)
	if hasDropped {
		return User{Granted: granted, Claimed: new(claimed)}, nil
	}
	return User{Granted: granted}, nil
}

// selectGranted returns the claimed IDs that a has. If it drops any, it appends the remaining groups to storage.
func (a *account) selectGranted(claimed *protocol.Credentials, storage []uint32) (_ protocol.Credentials, hasDropped bool) {
	granted, hasGID := *claimed, a.hasGroup(claimed.GID)
	if hasGID && a.hasGroups(claimed.Groups) {
		return granted, false
	}
	if !hasGID {
		granted.GID = a.primaryGID
	}
	granted.Groups = slices.DeleteFunc(append(storage, claimed.Groups...), func(gid uint32) bool { return !a.hasGroup(gid) })
	return granted, true
}

// Refresh serves `nelfs identity`. It discards the server's copy of
// claimed.UID's entry, or of every entry if that is 0, and reports whether the
// database still lists the user with all of claimed.Groups. An error means that this is
// unknown. It may block for seconds.
func (r *Resolver) Refresh(claimed protocol.Credentials) (isGranted bool, _ error) {
	if r.source != nil {
		r.source.discardAccount(claimed.UID)
	}
	if r.source == nil || claimed.UID == 0 {
		return true, nil
	}
	account, err := r.source.findAccount(claimed.UID)
	if (isUnlisted(err) || err == nil && !account.hasGroups(claimed.Groups)) && r.nameService != nil {
		if err = r.checkNameService(claimed.Groups, err == nil); err == nil { // an outage may have ended since the first answer
			r.source.discardAccount(claimed.UID)
			account, err = r.source.findAccount(claimed.UID)
		}
	}
	if err == nil {
		return account.hasGroups(claimed.Groups), nil
	}
	if !isUnlisted(err) {
		return false, fmt.Errorf("cannot tell whether its user database grants what was revoked: %w; repair that, and repeat this command", err)
	}
	return false, nil
}

func isUnlisted(err error) bool {
	_, isFound := errors.AsType[unlistedError](err)
	return isFound
}

// checkNameService follows the answer that a user or a membership is not listed, which NSS also gives while it cannot reach its directory.
func (r *Resolver) checkNameService(groups []uint32, isUserListed bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	if err := r.nameService.checkDirectoryAvailable(ctx); err != nil || isUserListed {
		return err
	}
	if len(groups) == 0 {
		source, _ := r.source.(*directorySource) // which has the name service
		return source.checkLatestUser(ctx)
	}
	if _, err := r.nameService.getEntry(ctx, "group", fmt.Sprint(groups[0])); err != nil {
		return fmt.Errorf("its name service finds neither the user nor the group, as in an outage (if both are deleted, revoke the user alone): %w", err)
	}
	return nil
}

func validateIDs(credentials protocol.Credentials) error {
	if credentials.UID == invalidID || credentials.GID == invalidID {
		return fmt.Errorf("uid %d, gid %d: %d is not a valid ID: %w", credentials.UID, credentials.GID, uint32(invalidID), unix.EACCES)
	}
	return nil
}
