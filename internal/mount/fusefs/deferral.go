package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// sendChange is send for a change to the attributes of the upcall's node, which is never deferred.
func (u *upcall) sendChange(request *protocol.Request, _ *handle) (*protocol.Reply, fuse.Status) {
	return u.send(request)
}
