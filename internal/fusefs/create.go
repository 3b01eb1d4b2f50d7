package fusefs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

// The kernel sends CREATE for a name that its LOOKUP did not find. This file
// handles another client's having made the name in between.

const maxCreateAttemptCount = 16

// walkState is what a system call has learned that its later upcalls need.
type walkState struct {
	links followedLinks
	raced racedEntry
}

// racedEntry is a symlink or special file that a CREATE met. Only the kernel can
// open that, and ESTALE makes it walk again, but only once. So that walk finds
// this entry, which did exist during the call, instead of losing a second race.
type racedEntry struct {
	origin  callOrigin
	name    entryName
	foundAt time.Time
	reply   *protocol.Reply // owns its holds; nil if there is no such entry
	// isUsed: the second walk has taken reply, and no later walk has looked name up.
	isUsed bool
}

func (u *upcall) sendCreate(request *protocol.Request, openFlags uint32) (*protocol.Reply, fuse.Status) {
	u.fs.discardRacedEntry(u.thread)
	// The server would open an existing file without the check of a sticky directory.
	checksExisting := request.Op == protocol.OpCreate && openFlags&unix.O_EXCL == 0 && u.getPrediction() == nil && u.mayBeSticky()
	for range maxCreateAttemptCount {
		attempt := *request
		if checksExisting {
			attempt.OpenFlags |= unix.O_EXCL
		}
		reply, status := u.send(&attempt)
		if reply == nil || reply.Errno != unix.ESTALE && (reply.Errno != unix.EEXIST || !checksExisting) {
			return reply, status
		}
		reply, status = u.send(newRequest(protocol.OpLookup, request.Target.Path))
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
			return nil, statusStale
		}
		checksExisting = false // If the directory is sticky, only trusted users can replace this file.
	}
	return nil, statusStale
}

// keepRacedEntry keeps reply for the second walk. During that walk it keeps
// nothing: ESTALE then ends the system call, and a later call would take the entry.
func (u *upcall) keepRacedEntry(name string, reply *protocol.Reply) {
	raced := &u.thread.walk.raced
	if raced.isUsed && raced.origin == *u.getOrigin() {
		raced.isUsed = false
		return
	}
	kept := &protocol.Reply{Entries: reply.Entries, GrantedFile: reply.GrantedFile, Granted: takeHolds(reply, protocol.HoldReference)}
	*raced = racedEntry{origin: *u.getOrigin(), name: entryName{u.node, name}, foundAt: time.Now(), reply: kept}
}

// findEntry is sendLookup, with the special cases of an open with O_CREAT.
func (u *upcall) findEntry(name entryName) (reply *protocol.Reply, status fuse.Status) {
	if raced := &u.thread.walk.raced; raced.name == name {
		raced.isUsed = raced.reply != nil && raced.origin == *u.getOrigin() && time.Since(raced.foundAt) < stepTimeout
		if raced.isUsed {
			u.fs.discardSteps(&u.thread.plan)
			reply, raced.reply = raced.reply, nil
			u.replies = append(u.replies, reply)
			return reply, fuse.OK
		}
	}
	if reply, status = u.sendLookup(name.name); !status.Ok() {
		u.fs.discardRacedEntry(u.thread)
		return reply, status
	}
	if found := &reply.GetLastEntry().Attributes; !found.IsDirectory() && found.UID != u.header.Uid {
		status = u.checkCreateOfExisting(found, u.getOpenFlags())
	}
	return reply, status
}

func (fs *fileSystem) discardRacedEntry(t *thread) {
	if raced := &t.walk.raced; raced.reply != nil {
		fs.releaseHolds(raced.reply)
		raced.reply = nil
	}
}
