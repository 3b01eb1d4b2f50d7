package readpath

import (
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// tryReadContinuation follows a completed segment that met no symlink. It executes the lookup that the client
// would send next, and keeps its result only if that is ENOENT. See protocol.SetContinuation.
func (r *Reader) tryReadContinuation(w *Workspace, call *fscall.Call, user *fscall.User) {
	request, reply := call.Request, &call.Reply
	next, exists := request.GetContinuation(reply.Entries)
	if !exists || reply.Errno != 0 || !reply.GetLastEntry().Attributes.IsDirectory() {
		return
	}
	target, flags, first := request.Target, request.Flags, *reply
	w.joinedEntries = append(w.joinedEntries[:0], reply.Entries...) // the lookup uses the memory of reply.Entries
	request.Op, request.Flags, request.Target, *reply = protocol.OpLookup, 0, next, protocol.Reply{Tag: first.Tag}
	if r.tryReadSegment(w, call, user) {
		call.Account.UndoGrant(reply.GrantedFile, reply.Granted)
		if reply.Errno == unix.ENOENT && len(reply.Entries) <= strings.Count(next.Path, "/") {
			w.joinedEntries = append(w.joinedEntries, reply.Entries...)
			first.MarkAbsentContinuation(len(reply.Entries))
		}
	}
	first.Entries, call.SearchedDirectory = w.joinedEntries, protocol.FileID{}
	request.Op, request.Flags, request.Target, *reply = protocol.OpAccess, flags, target, first
}
