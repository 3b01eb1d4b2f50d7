package pathwalk

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Plan has the answers to the remaining upcalls of one system call. A step is
// taken in order and once: any other call to the server discards the plan.
type Plan struct {
	owner fuse.Owner // overlayfs, for one, changes it within a system call
	clock uint64     // inode.Table.clock before the server was asked
	steps []step
	rest  Route // where the walk continues after the steps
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
func (u *Upcall) takeStep(request *protocol.Request) *protocol.Reply {
	// Without an ID, getState reads the registers, which execve can block.
	if len(u.state.call.plan.steps)+len(u.state.announced.plan.steps) == 0 {
		return nil
	}
	p := &u.getState().plan
	if len(p.steps) == 0 {
		return nil
	}
	next := &p.steps[0]
	if next.key != getStepKey(u.Node.Reference.ID, request) || p.owner != u.Header.Owner || u.GetSystemCall().Kind == caller.KindUnknown ||
		u.walker.nodes.HasNewerState(inode.EntryName{Parent: u.Node, Name: request.Target.Path}, next.reply.Entries, p.clock) {
		u.walker.DiscardSteps(p)
		return nil
	}
	p.steps = p.steps[1:]
	return &next.reply
}

// DiscardSteps makes the rest of the system call ask the server again.
func (w *Walker) DiscardSteps(p *Plan) {
	for index := range p.steps {
		w.server.ReleaseHolds(&p.steps[index].reply)
	}
	p.steps, p.rest = nil, Route{}
}
