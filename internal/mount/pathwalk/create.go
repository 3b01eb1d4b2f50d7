package pathwalk

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel sends CREATE for a name that its LOOKUP did not find. This file
// handles another client's having made the name in between.

const maxCreateAttemptCount = 16

// racedEntry is a symlink or special file that a CREATE met. Only the kernel can
// open that, and ESTALE makes it walk again, but only once. So that walk finds
// this entry, which did exist during the call, instead of losing a second race.
type racedEntry struct {
	name  inode.EntryName
	reply *protocol.Reply // owns its holds; nil if there is no such entry
}

// SendCreate sends the request of a CREATE or TMPFILE, and handles a file that exists already.
func (u *Upcall) SendCreate(request *protocol.Request, openFlags uint32) (*protocol.Reply, fuse.Status) {
	// The server would open an existing file without the check of a sticky directory.
	checksExisting := request.Op == protocol.OpCreate && openFlags&unix.O_EXCL == 0 && u.getPrediction() == nil && u.mayBeSticky()
	for range maxCreateAttemptCount {
		attempt := *request
		if checksExisting {
			attempt.OpenFlags |= unix.O_EXCL
		}
		reply, status := u.Send(&attempt)
		if reply == nil || reply.Errno != unix.ESTALE && (reply.Errno != unix.EEXIST || !checksExisting) {
			return reply, status
		}
		reply, status = u.Send(remote.NewRequest(protocol.OpLookup, request.Target.Path))
		if reply == nil || reply.Errno == unix.ESTALE { // the directory is gone
			return nil, status
		}
		if !status.Ok() {
			continue
		}
		existing := &reply.GetLastEntry().Attributes
		if status := u.checkCreateOfExisting(existing, openFlags); !status.Ok() {
			return nil, status
		}
		switch fileType := existing.GetType(); {
		case fileType == unix.S_IFLNK && openFlags&unix.O_NOFOLLOW != 0:
			return nil, fuse.Status(unix.ELOOP)
		case fileType != unix.S_IFREG && fileType != unix.S_IFDIR:
			u.keepRacedEntry(request.Target.Path, reply)
			return nil, u.RequestSecondWalk()
		}
		checksExisting = false // If the directory is sticky, only trusted users can replace this file.
	}
	return nil, u.RequestSecondWalk()
}

// keepRacedEntry keeps reply for the second walk.
func (u *Upcall) keepRacedEntry(name string, reply *protocol.Reply) {
	if !u.MayKeepAnswers() {
		return
	}
	state := u.getState()
	u.walker.discardAnswers(state)
	kept := &protocol.Reply{Entries: reply.Entries, GrantedFile: reply.GrantedFile, Granted: inode.TakeHolds(reply, protocol.HoldReference)}
	state.raced = racedEntry{inode.EntryName{Parent: u.Node, Name: name}, kept}
}

// FindEntry is sendLookup, with the special cases of an open with O_CREAT.
func (u *Upcall) FindEntry(name inode.EntryName) (reply *protocol.Reply, status fuse.Status) {
	if state := u.getState(); state.raced.name == name && state.raced.reply != nil {
		u.walker.DiscardSteps(&state.plan)
		reply, state.raced.reply = state.raced.reply, nil
		u.KeepReply(reply)
		return reply, fuse.OK
	}
	if reply, status = u.sendLookup(name.Name); !status.Ok() {
		return reply, status
	}
	if found := &reply.GetLastEntry().Attributes; !found.IsDirectory() && found.UID != u.Header.Uid {
		status = u.checkCreateOfExisting(found, u.getOpenFlags())
	}
	return reply, status
}

func (w *Walker) discardRacedEntry(state *callState) {
	if raced := &state.raced; raced.reply != nil {
		w.server.ReleaseHolds(raced.reply)
		raced.reply = nil
	}
}
