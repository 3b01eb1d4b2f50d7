package identity

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
)

// revokedAccess is what the cluster has revoked from one uid.
type revokedAccess struct {
	isUserRevoked bool
	groups        []uint32
}

// UsesFiles reports whether the user database is this server's own passwd and group files.
func (r *Resolver) UsesFiles() bool {
	_, usesFiles := r.source.(*fileSource)
	return usesFiles
}

// SetRevocations makes Resolve deny each of revocations, whatever the files
// list: those of a new or restored server may be older than a revocation. It has
// no effect on a directory, which all servers share.
func (r *Resolver) SetRevocations(revocations []config.Revocation) {
	if !r.UsesFiles() {
		return
	}
	revoked := map[uint32]revokedAccess{}
	for _, revocation := range revocations {
		access := revoked[revocation.UID]
		if revocation.IsMembership {
			access.groups = append(access.groups, revocation.GID)
		} else {
			access.isUserRevoked = true
		}
		revoked[revocation.UID] = access
	}
	r.revoked.Store(&revoked)
}

// removeRevoked returns uid's account without its revoked groups. A revoked
// primary group refuses the user, since every call needs a gid.
func (r *Resolver) removeRevoked(uid uint32, listed *account) (*account, error) {
	revoked := r.revoked.Load()
	if revoked == nil {
		return listed, nil
	}
	access := (*revoked)[uid]
	isRevoked := func(gid uint32) bool { return slices.Contains(access.groups, gid) }
	switch {
	case access.isUserRevoked || isRevoked(listed.primaryGID):
		return nil, fmt.Errorf("uid %d or its primary group is revoked in the cluster map: %w", uid, unix.EACCES)
	case slices.ContainsFunc(access.groups, listed.hasGroup):
		return &account{primaryGID: listed.primaryGID, groups: slices.DeleteFunc(slices.Clone(listed.groups), isRevoked)}, nil
	}
	return listed, nil
}
