package server

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/server/auth"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (c *connection) authenticate(request *protocol.Request) (protocol.Status, unix.Errno) {
	return c.signer.Authenticate(request, c.volume.GetBaseID(&protocol.Location{}), c.link.Session.ID)
}

// resolveUser returns whom a request runs as.
func (c *connection) resolveUser(request *protocol.Request) (user volume.User, err error) {
	if err := c.checkRights(request.Op); err != nil {
		return user, err
	}
	if claimed, isSquashed := auth.FindClaim(request, c.rights.IsRoot); isSquashed {
		user = auth.MakeSquashedUser(claimed)
	} else {
		var listed identity.User
		listed, err = c.server.options.Identity.Resolve(*claimed)
		user = auth.MakeListedUser(listed)
	}
	user.IsReadOnly = c.rights.Access == config.AccessReadOnly
	return user, err
}

// tryResolveUser is resolveUser, and returns false instead of blocking or refusing.
func (c *connection) tryResolveUser(request *protocol.Request, users *identity.Snapshot) (volume.User, bool) {
	if c.rights.Access != config.AccessReadWrite && (c.rights.Access == config.AccessNone || fscall.AsksForWriting(request)) {
		return volume.User{}, false
	}
	claimed, isSquashed := auth.FindClaim(request, c.rights.IsRoot)
	if isSquashed {
		return auth.MakeSquashedUser(claimed), true
	}
	user, isResolved := users.TryResolve(claimed)
	return auth.MakeListedUser(user), isResolved
}
