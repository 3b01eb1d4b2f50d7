package server

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/auth"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (c *connection) authenticate(request *protocol.Request) (protocol.Status, unix.Errno) {
	return c.signer.Authenticate(request, c.volume.GetBaseID(&protocol.Location{}), c.link.Session.ID)
}

// resolveUser returns whom a request runs as.
func (c *connection) resolveUser(request *protocol.Request) (volume.User, error) {
	claimed, isSquashed := auth.FindClaim(request, c.isRootHost)
	if isSquashed {
		return auth.MakeSquashedUser(claimed), nil
	}
	user, err := c.server.options.Identity.Resolve(*claimed)
	return auth.MakeListedUser(user), err
}

// tryResolveUser is resolveUser, and returns false instead of blocking or refusing.
func (c *connection) tryResolveUser(request *protocol.Request, users *identity.Snapshot) (volume.User, bool) {
	claimed, isSquashed := auth.FindClaim(request, c.isRootHost)
	if isSquashed {
		return auth.MakeSquashedUser(claimed), true
	}
	user, isResolved := users.TryResolve(claimed)
	return auth.MakeListedUser(user), isResolved
}
