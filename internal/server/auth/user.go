package auth

import (
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// FindClaim returns whom a request claims to run as: its caller, or its handle's opener. If isSquashed, it runs as the anonymous user instead.
func FindClaim(request *protocol.Request, isRootHost bool) (claimed *protocol.Credentials, isSquashed bool) {
	claimed = &request.Caller
	if request.Handle != nil {
		claimed = &request.Handle.Opener
	}
	return claimed, claimed.IsAnonymous() && request.Handle != nil || claimed.UID == 0 && !isRootHost
}

// MakeSquashedUser returns whom a squashed claim runs as.
func MakeSquashedUser(claimed *protocol.Credentials) fscall.User {
	anonymous := protocol.Credentials{UID: protocol.AnonymousID, GID: protocol.AnonymousID}
	return fscall.User{User: identity.User{Granted: anonymous}, HasShrunk: !claimed.IsAnonymous()}
}

// listedAnonymousGroups grants nothing, but tells a listed user's handles from a squashed root's.
var listedAnonymousGroups = []uint32{protocol.AnonymousID}

// MakeListedUser returns whom a claim that the user database has resolved to user runs as.
func MakeListedUser(user identity.User) fscall.User {
	if user.Granted.IsAnonymous() {
		user.Granted.Groups = listedAnonymousGroups
	}
	return fscall.User{User: user, HasShrunk: user.Claimed != nil}
}
