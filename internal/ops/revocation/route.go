package revocation

import (
	"net/http"

	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// routeRefresh takes protocol.Credentials, and returns whether they are still granted.
// It is a route of the server and not of a volume, so that it reaches a standby too.
const routeRefresh = "POST /v1/users/refresh"

// routeUsesFiles returns whether the server's user database is its own passwd and group files.
const routeUsesFiles = "GET /v1/users/files"

// Register lets administrators refresh the copies that resolver holds.
func Register(server *control.Server, resolver *identity.Resolver) {
	server.Handle(routeRefresh, control.JSON(func(_ *http.Request, revoked protocol.Credentials) (bool, error) {
		return resolver.Refresh(revoked)
	}), pki.RoleAdmin)
	server.Handle(routeUsesFiles, control.JSON(func(*http.Request, struct{}) (bool, error) {
		return resolver.UsesFiles(), nil
	}), pki.RoleAdmin)
}
