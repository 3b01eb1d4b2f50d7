package identity

import (
	"hash/maphash"

	"nelmark.example/nelfs/internal/wire/cachewire"
)

// A cache has copies of accounts, which it validates by their versions. A version is a hash of the
// content, so it covers every source of a change: the files, a directory, and the map's revocations.

const trustedVersion = 1

var versionSeed = maphash.MakeSeed()

// getVersion is neither zero nor trustedVersion.
func (a *account) getVersion() uint64 {
	version := a.version.Load()
	if version == 0 {
		var hash maphash.Hash
		hash.SetSeed(versionSeed)
		maphash.WriteComparable(&hash, a.primaryGID)
		for _, group := range a.groups {
			maphash.WriteComparable(&hash, group)
		}
		version = hash.Sum64() | 2
		a.version.Store(version)
	}
	return version
}

// ExportAccount returns what Resolve would use for uid, and fails where that would. It may block.
func (r *Resolver) ExportAccount(uid uint32) (cachewire.Account, error) {
	if r.source == nil || uid == 0 {
		return cachewire.Account{Version: trustedVersion, IsTrusted: true}, nil
	}
	listed, err := r.source.findAccount(uid)
	if err == nil {
		listed, err = r.removeRevoked(uid, listed)
	}
	if err != nil {
		return cachewire.Account{}, err
	}
	return cachewire.Account{Version: listed.getVersion(), PrimaryGID: listed.primaryGID, Groups: listed.groups}, nil
}

// GetAccountVersion returns the Version that ExportAccount would. It returns zero instead of blocking or refusing.
func (s *Snapshot) GetAccountVersion(uid uint32) uint64 {
	if s.resolver.source == nil || uid == 0 {
		return trustedVersion
	}
	if listed := s.findAccount(uid); listed != nil {
		return listed.getVersion()
	}
	return 0
}
