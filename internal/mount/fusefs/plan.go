package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// plan has the answers to the remaining upcalls of one system call. A step is
// taken in order and once: any other call to the server discards the plan.
type plan struct {
	owner fuse.Owner // overlayfs, for one, changes it within a system call
	clock uint64     // nodeTable.clock before the server was asked
	steps []step
	rest  route // where the walk continues after the steps
	// isParentWalk marks the first half of a splitOpen. The server has searched each of its directories.
	isParentWalk bool
}

// step is a request that an upcall is expected to make, and its reply.
type step struct {
	key   stepKey
	reply protocol.Reply // owns its holds
}

type stepKey struct {
	op              protocol.Op
	flags           protocol.Flags
	base            protocol.FileID
	path, xattrName string
	openFlags, mode uint32
}

func getStepKey(base protocol.FileID, request *protocol.Request) stepKey {
	return stepKey{request.Op, request.Flags, base, request.Target.Path, request.Name, request.OpenFlags, request.Mode}
}

// takeStep returns the planned reply to request, or nil.
func (u *upcall) takeStep(request *protocol.Request) *protocol.Reply {
	// Without an ID, getState reads the registers, which execve can block.
	if len(u.thread.state.plan.steps)+len(u.thread.announced.plan.steps) == 0 {
		return nil
	}
	p := &u.getState().plan
	if len(p.steps) == 0 {
		return nil
	}
	next := &p.steps[0]
	if next.key != getStepKey(u.node.reference.ID, request) || p.owner != u.header.Owner || u.getSystemCall().Kind == caller.KindUnknown ||
		u.fs.nodes.hasNewerState(entryName{u.node, request.Target.Path}, next.reply.Entries, p.clock) {
		u.fs.discardSteps(p)
		return nil
	}
	p.steps = p.steps[1:]
	return &next.reply
}

// discardSteps makes the rest of the system call ask the server again.
func (fs *fileSystem) discardSteps(p *plan) {
	for index := range p.steps {
		fs.releaseHolds(&p.steps[index].reply)
	}
	p.steps, p.rest, p.isParentWalk = nil, route{}, false
}

// hasNewerState reports whether the kernel was told something after clock that
// a reply about name, with at most one entry, would undo. The kernel protects
// itself only from replies to requests that it sent earlier. An old size would
// truncate its page cache, dirty pages too, and an old name would move or
// detach another process's working directory.
func (t *nodeTable) hasNewerState(name entryName, entries []protocol.Entry, clock uint64) bool {
	if len(entries) > 0 && entries[0].Attributes.IsDirectory() && t.findStable(name).isConfirmedBy(&entries[0]) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var found *node
	if len(entries) > 0 {
		found = t.byFile[entries[0].Node.ID]
	}
	if named := t.byName[name]; named != nil && named != found && named.changedAt > clock {
		return true
	}
	switch {
	case found == nil || found.changedAt <= clock:
		return false
	case found.isDirectory:
		return name.name != "" && found.name != name
	default:
		// Another thread's outdated reply may have restored the attributes.
		return found.attributes != entries[0].Attributes || max(found.size.lastWriteAt, found.size.confirmedAt) > clock
	}
}
