package pathwalk

import (
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// prediction lets a create, mkdir, unlink or rename that libnelfs.so announced
// take one round trip. Its LOOKUPs get the answers that the kernel was last
// given, and the mutation then carries the whole path, which the server walks.
//
// No result depends on those answers: they are directories, then a regular file
// or an absent name, for which the kernel always sends the mutation. And nothing
// is speculative: the kernel has made its own checks by then. But the kernel applies
// the mutation to those inodes, so the server refuses it if they have lost their names.
type prediction struct {
	base    *inode.Node // of the first path
	answers map[inode.EntryName]*inode.Node
	// unverified has the directories that the kernel reaches without the server's
	// permission. A request may start from one only after the server has walked to it.
	unverified map[*inode.Node]protocol.Location
}

// Mutation is the role of a path in an announced system call. Zero cannot be predicted.
type Mutation uint8

// The mutations. A rename is announced with its source, and then with its target.
const (
	MutationCreate Mutation = iota + 1
	MutationMkdir
	MutationUnlink
	MutationRenameSource
	MutationRenameTarget
)

var predictedSystemCalls = map[Mutation]uint64{
	MutationCreate: unix.SYS_OPENAT, MutationMkdir: unix.SYS_MKDIRAT, MutationUnlink: unix.SYS_UNLINKAT,
	MutationRenameSource: unix.SYS_RENAMEAT, MutationRenameTarget: unix.SYS_RENAMEAT,
}

// PredictMutation adds one path of a system call to the thread's announcement.
func (u *Upcall) PredictMutation(op Mutation, target Route) (ticket uint64, status fuse.Status) {
	announced := &u.state.announced
	p, names := &announced.prediction, target.names
	if op != MutationRenameTarget {
		announced.number, announced.ticket = predictedSystemCalls[op], makeTicket()
		*p = prediction{base: u.Node, answers: map[inode.EntryName]*inode.Node{}, unverified: map[*inode.Node]protocol.Location{}}
	}
	// A directory could otherwise be both one path's base and the other's guess.
	isPlain := len(names) > 0 && target.ending == endsWithName && !slices.Contains(names, "..") &&
		(p.base == u.Node || len(p.unverified) == 0 && len(names) == 1)
	if !isPlain || p.base == nil || announced.number == 0 || announced.number != predictedSystemCalls[op] || !u.predictPath(op, names) {
		u.CancelAnnouncement()
		return 0, StatusDeclined
	}
	return announced.ticket, fuse.OK
}

func (u *Upcall) predictPath(op Mutation, names []string) bool {
	p, nodes := &u.state.announced.prediction, u.walker.nodes
	nodes.Lock()
	defer nodes.Unlock()
	directory, last := u.Node, len(names)-1
	for index, name := range names[:last] {
		child := nodes.FindNameLocked(inode.EntryName{Parent: directory, Name: name})
		if child == nil || !child.IsDirectory || child.IsMovePending.Load() || !u.appearsSearchableLocked(directory) {
			return false
		}
		p.answers[inode.EntryName{Parent: directory, Name: name}] = child
		p.unverified[child] = protocol.Location{Base: u.Node.Reference, Path: path.Join(names[:index+1]...)}
		directory = child
	}
	name := inode.EntryName{Parent: directory, Name: names[last]}
	file := nodes.FindNameLocked(name)
	if _, isSource := p.answers[name]; isSource || !u.appearsSearchableLocked(directory) {
		return false
	}
	p.answers[name] = file
	if file == nil {
		// The kernel may know a hard link by a name that byName lacks, and would drop it.
		return op != MutationUnlink && op != MutationRenameSource && !directory.HasHardLinks
	}
	isRegular := file.Attributes.GetType() == unix.S_IFREG || file.Attributes.Mode == 0 // see recordResize
	return op != MutationCreate && op != MutationMkdir && isRegular && !file.IsDirectory
}

// appearsSearchableLocked keeps a ticket from telling the caller which names
// others have looked up in a private directory. It grants nothing.
func (u *Upcall) appearsSearchableLocked(directory *inode.Node) bool {
	attributes := &directory.Attributes
	switch {
	case u.Header.Uid == 0, attributes.Mode == 0: // the root, before its first stat
		return true
	case u.Header.Uid == attributes.UID:
		return attributes.Mode&unix.S_IXUSR != 0
	case u.Header.Gid == attributes.GID:
		return attributes.Mode&unix.S_IXGRP != 0
	default:
		return attributes.Mode&unix.S_IXOTH != 0
	}
}

// getPrediction returns the prediction for the caller's system call, or nil.
func (u *Upcall) getPrediction() *prediction {
	if p := &u.getState().prediction; p.base != nil {
		return p
	}
	return nil
}

// isPredictable reports whether the kernel ends call with a mutation, if its lookups get the predicted answers.
func isPredictable(call *caller.SystemCall) bool {
	return call.Kind != caller.KindOpen || call.GetFlags()&(unix.O_CREAT|unix.O_PATH) == unix.O_CREAT
}

// LookUpPredicted returns false if the server must answer the LOOKUP. found is the node in out, if status is OK.
func (u *Upcall) LookUpPredicted(name inode.EntryName, out *fuse.EntryOut) (found *inode.Node, status fuse.Status, isAnswered bool) {
	p := u.getPrediction()
	if p == nil {
		return nil, fuse.OK, false
	}
	if expected, isPredicted := p.answers[name]; isPredicted {
		entry, isCurrent := u.walker.nodes.RepeatLookup(name, expected)
		switch {
		case isCurrent && expected == nil:
			return nil, fuse.ENOENT, true
		case isCurrent:
			if !expected.IsDirectory { // an old size would truncate its page cache
				u.walker.device.InvalidateAttributes(expected.ID)
			}
			inode.FillEntry(out, expected, &entry)
			return expected, fuse.OK, true
		}
	}
	p.answers = nil
	location, isUnverified := p.unverified[name.Parent]
	if !isUnverified {
		return nil, fuse.OK, false
	}
	if status = u.verifyDirectory(name.Parent, location); status.Ok() {
		delete(p.unverified, name.Parent)
	}
	return nil, status, !status.Ok()
}

// verifyDirectory gives ESTALE, for which the kernel walks again, unless location is directory.
func (u *Upcall) verifyDirectory(directory *inode.Node, location protocol.Location) fuse.Status {
	credentials, status := u.ReadCredentials()
	if !status.Ok() {
		return status
	}
	reply, status := u.walker.server.SendForThread(u.Header.Pid, &protocol.Request{Op: protocol.OpLookup, Caller: credentials, Target: location})
	if reply == nil || status == fuse.EACCES {
		return status
	}
	u.walker.server.ReleaseHolds(reply)
	if !status.Ok() || reply.GetLastEntry().Node.ID != directory.Reference.ID {
		return u.RequestSecondWalk()
	}
	return fuse.OK
}

// getExpectedEntry returns the inodes that the kernel has been given for a name without the server's confirmation.
func (p *prediction) getExpectedEntry(location protocol.Location) (expected protocol.ExpectedEntry) {
	for name, child := range p.answers {
		if name.Parent.Reference != location.Base || name.Name != location.Path {
			continue
		}
		if _, isUnverified := p.unverified[name.Parent]; isUnverified {
			expected.Parent = name.Parent.Reference.ID
		}
		if child != nil {
			expected.Child = child.Reference.ID
		}
	}
	return expected
}

// sendPredicted sends a mutation with the paths that the kernel walked, and ends
// the prediction. It gives ESTALE, without a reply, if the kernel must see more.
func (u *Upcall) sendPredicted(p *prediction, request protocol.Request) (*protocol.Reply, fuse.Status) {
	restorePath := func(location protocol.Location) *protocol.Location {
		for directory, walked := range p.unverified {
			if directory.Reference == location.Base {
				return &protocol.Location{Base: walked.Base, Path: walked.Path + "/" + location.Path}
			}
		}
		return &location
	}
	// A rename may have used the answer for its source before it gave up the others.
	if request.Op == protocol.OpRename && p.answers == nil && !u.getState().mayBeLastWalk {
		*p = prediction{}
		return nil, u.RequestSecondWalk()
	}
	request.ExpectedEntries = []protocol.ExpectedEntry{p.getExpectedEntry(request.Target)}
	request.Target = *restorePath(request.Target)
	if request.Destination != nil {
		request.ExpectedEntries = append(request.ExpectedEntries, p.getExpectedEntry(*request.Destination))
		request.Destination = restorePath(*request.Destination)
	}
	// The kernel has not checked an existing file, for ETXTBSY or its type.
	assumesAbsence := request.Op == protocol.OpCreate && request.OpenFlags&unix.O_EXCL == 0 && p.answers != nil
	if assumesAbsence {
		request.OpenFlags |= unix.O_EXCL
	}
	hasPath, hasAnswers := len(p.unverified) > 0, p.answers != nil
	*p = prediction{}
	reply, status := u.walker.server.Send(&request)
	// A directory that has become a symlink gives ENOTDIR if it is the parent, and ELOOP further up.
	// A host that may not write gets EROFS before the server has looked at any name.
	if reply != nil && (hasAnswers && reply.Errno == unix.ESTALE || (hasAnswers || hasPath) && reply.Errno == unix.EROFS ||
		hasPath && (reply.Errno == unix.ENOTDIR || reply.Errno == unix.ELOOP) || assumesAbsence && reply.Errno == unix.EEXIST) {
		return nil, u.RequestSecondWalk()
	}
	return reply, status
}
