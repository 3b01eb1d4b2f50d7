package readpath

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// symlinkWalk is the memory of a reply that joins several segments. See protocol.SetSymlinkLimit.
type symlinkWalk struct {
	expander protocol.SymlinkExpander
	entries  []protocol.Entry
	targets  []byte
}

// followSymlinks takes a call whose reply has StatusSymlink. It has readSegment execute each further segment that the
// request allows, as the call that the client would make next. If that returns false, it must have granted no hold.
// followSymlinks then returns false, and leaves the reply of the segments before.
func (s *symlinkWalk) followSymlinks(call *fscall.Call, readSegment func() bool) (isComplete bool) {
	request, reply := call.Request, &call.Reply
	original := request.Target
	defer func() { request.Target = original }()
	s.expander.Reset(request)
	s.entries, s.targets = append(s.entries[:0], reply.Entries...), s.targets[:0]
	for foundCount := len(reply.Entries); reply.Status == protocol.StatusSymlink; {
		s.targets = append(s.targets, reply.Data...) // the next segment may use the memory of this one
		earlier := *reply
		earlier.Entries, earlier.Data = s.entries, s.targets[len(s.targets)-len(reply.Data):]
		baseIndex, path, isFollowed := s.expander.Follow(request.Target.Path, foundCount, earlier.Data)
		if !isFollowed {
			break
		}
		if request.Target = (protocol.Location{Base: original.Base, Path: unsafe.String(&path[0], len(path))}); baseIndex >= 0 {
			request.Target.Base = s.entries[baseIndex].Node
		}
		if *reply = (protocol.Reply{Tag: earlier.Tag}); !readSegment() {
			*reply = earlier
			return false
		}
		call.Account.UndoGrant(earlier.GrantedFile, earlier.Granted)
		foundCount, s.entries = len(reply.Entries), append(s.entries, reply.Entries...)
		reply.Entries, reply.FollowedTargets = s.entries, s.expander.Targets
	}
	return true
}

// readAfterSymlink completes a call whose walk has given fscall.ErrSymlink, and returns the error of its last segment.
func (r *Reader) readAfterSymlink(call *fscall.Call) (err error) {
	err = fscall.ErrSymlink
	call.SetError(err)
	new(symlinkWalk).followSymlinks(call, func() bool {
		segmentErr := r.readSegment(call)
		if errors.Is(segmentErr, unix.ESTALE) && len(call.Reply.Entries) == 0 { // the client must find the directory removed in a call of its own
			return false
		}
		err = segmentErr
		call.SetError(err)
		return true
	})
	return err
}

// tryReadAfterSymlink is readAfterSymlink for TryRead.
func (r *Reader) tryReadAfterSymlink(w *Workspace, call *fscall.Call, user *fscall.User) bool {
	isComplete := w.symlinks.followSymlinks(call, func() bool { return r.tryReadSegment(w, call, user) })
	if !isComplete {
		call.SearchedDirectory = protocol.FileID{} // it belongs to a later segment
		call.Account.UndoGrant(call.Reply.GrantedFile, call.Reply.Granted)
	}
	return isComplete
}
