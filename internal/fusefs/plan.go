package fusefs

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

// stepTimeout is how long a plan waits for its next upcall.
const stepTimeout = time.Second

// plan has the answers to the remaining upcalls of one system call.
//
// A later system call must never get one, although the kernel may end a walk
// early and shows no boundary between calls. So a step is taken only
//   - by the thread that made the plan, with the same uid and gid,
//   - in order and once: any other call to the server discards the plan,
//   - while that thread's registers and path strings are unchanged.
//
// What remains is an identical call, and its first upcall repeats a name that
// the plan never expects again: see route.cut.
type plan struct {
	origin    callOrigin
	clock     uint64    // nodeTable.clock before the server was asked
	lastTaken time.Time // when the previous step was
	ticket    uint64    // if libnelfs.so made the plan, what identifies its openat
	steps     []step
	rest      route // where the walk continues after the steps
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
	path            string
	openFlags, mode uint32
}

func getStepKey(base protocol.FileID, request *protocol.Request) stepKey {
	return stepKey{request.Op, request.Flags, base, request.Target.Path, request.OpenFlags, request.Mode}
}

// takeStep returns the planned reply to request, or nil.
func (u *upcall) takeStep(request *protocol.Request) *protocol.Reply {
	p := &u.thread.plan
	if len(p.steps) == 0 {
		return nil
	}
	next, now := &p.steps[0], time.Now()
	if next.key != getStepKey(u.node.reference.ID, request) || now.Sub(p.lastTaken) > stepTimeout || !u.isOriginOf(p) ||
		u.fs.nodes.hasNewerState(entryName{u.node, request.Target.Path}, next.reply.Entries, p.clock) {
		u.fs.discardSteps(p)
		return nil
	}
	p.steps, p.lastTaken = p.steps[1:], now
	return &next.reply
}

func (u *upcall) isOriginOf(p *plan) bool {
	if p.ticket != 0 {
		return p.origin.owner == u.header.Owner && u.hasTicket(unix.SYS_OPENAT, p.ticket)
	}
	return p.origin == *u.getOrigin()
}

// discardSteps makes the rest of the system call ask the server again.
func (fs *fileSystem) discardSteps(p *plan) {
	for index := range p.steps {
		fs.releaseHolds(&p.steps[index].reply)
	}
	p.steps, p.rest = nil, route{}
}

// hasNewerState reports whether the kernel was told something after clock that
// a reply about name, with at most one entry, would undo. The kernel protects
// itself only from replies to requests that it sent earlier. An old size would
// truncate its page cache, dirty pages too, and an old name would move or
// detach another process's working directory.
func (t *nodeTable) hasNewerState(name entryName, entries []protocol.Entry, clock uint64) bool {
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
		return found.attributes != entries[0].Attributes
	}
}
