package coherence

import (
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// IssueHandle completes an open of file by opener. The caller has locked the
// inode, so that a conflicting open sees the hold.
func (m *Manager) IssueHandle(call *fscall.Call, file protocol.FileID, isDirectory bool, opener protocol.Credentials) {
	access := fscall.GetOpenAccess(call.Request)
	call.Reply.Handle = &protocol.Handle{Access: access, Opener: opener}
	call.GrantHolds(file, fscall.GetReadHolds(access, isDirectory))
	// An open that is about to give ETXTBSY must not cause it for others. A mutation has checked already.
	if use, isUse := getProgramUse(access); isUse && (call.Request.Op.IsMutation() || len(m.findUsers(call, getOppositeUse(use), file)) == 0) {
		call.GrantHolds(file, programHolds[use])
	}
}
