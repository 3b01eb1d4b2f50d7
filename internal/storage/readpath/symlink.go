package readpath

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// followSymlinks takes a call whose walk has stopped at a symlink. It walks the further segments that
// the request allows, each as the call that its client would make next, and returns the error of the last.
func (r *Reader) followSymlinks(call *fscall.Call) (err error) {
	request, reply := call.Request, &call.Reply
	original := request.Target
	defer func() { request.Target = original }()
	var expander protocol.SymlinkExpander
	expander.Reset(request)
	foundCount := len(reply.Entries)
	for err = fscall.ErrSymlink; errors.Is(err, fscall.ErrSymlink); {
		baseIndex, path, isFollowed := expander.Follow(request.Target.Path, foundCount, reply.Data)
		if !isFollowed {
			break
		}
		if request.Target = (protocol.Location{Base: original.Base, Path: string(path)}); baseIndex >= 0 {
			request.Target.Base = reply.Entries[baseIndex].Node
		}
		earlier := *reply
		earlier.Entries = slices.Clone(earlier.Entries) // the next segment may use their storage
		*reply = protocol.Reply{Tag: earlier.Tag}
		if err = r.readSegment(call); errors.Is(err, unix.ESTALE) && len(reply.Entries) == 0 {
			*reply = earlier // the directory has been removed, which the client must see in a call of its own
			return fscall.ErrSymlink
		}
		call.Account.UndoGrant(earlier.GrantedFile, earlier.Granted)
		foundCount = len(reply.Entries)
		reply.Entries, reply.FollowedTargets = append(earlier.Entries, reply.Entries...), expander.Targets
	}
	return err
}
