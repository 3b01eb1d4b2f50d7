package revocation

import (
	"net/http"

	"nelmark.example/nelfs/internal/control"
	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/pki"
	"nelmark.example/nelfs/internal/protocol"
)

// routeRefresh takes protocol.Credentials, and returns whether they are still granted.
// It is a route of the server and not of a volume, so that it reaches a standby too.
const routeRefresh = "POST /v1/users/refresh"

// Register lets administrators refresh the copies that resolver holds.
func Register(server *control.Server, resolver *identity.Resolver) {
	server.Handle(routeRefresh, control.JSON(func(_ *http.Request, revoked protocol.Credentials) (bool, error) {
		return resolver.Refresh(revoked), nil
	}), pki.RoleAdmin)
}
