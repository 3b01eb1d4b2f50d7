// Package fsop applies a logged intent to the tree. A live call, a recovery and a standby
// all use it, each through its own Driver, so they get the same result.
//
// Invariants:
//   - The system call runs with the intent's credentials, and the steps around it with privilege.
//   - File IDs and times come from the intent, or else are in the outcome record.
//   - An Operation can be repeated, or its IsApplied tells whether it has run.
//
// The package takes no key lock: a live call holds those of its plan, and a redo runs alone.
package fsop

import (
	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Executor applies intents to the tree of one replica, in any role.
type Executor struct {
	*backing.Store
	Stages   *largewrite.Directory
	Unlogged *deferral.UnloggedFiles
}

// Operation is one kind of mutation of the tree.
type Operation struct {
	// Execute makes the system call, on a thread with the user's credentials.
	Execute func(*Execution) error
	// IsApplied tells recovery whether Execute has taken its full effect, given
	// that its names are as before or as after it. It is nil if Execute can
	// simply be repeated.
	IsApplied func(*Execution) (bool, error)
}

// Operations has the mutations of the tree.
var Operations = map[protocol.Op]Operation{
	protocol.OpCreate:          {executeCreate, isEntryPresent},
	protocol.OpCreateTemporary: {executeCreateTemporary, nil},
	protocol.OpMakeNode:        {executeMakeNode, settleCreation},
	protocol.OpLink:            {executeLink, isEntryPresent},
	protocol.OpUnlink:          {executeRemove, isEntryAbsent},
	protocol.OpRemoveDirectory: {executeRemove, isEntryAbsent},
	protocol.OpRename:          {executeRename, isRenamed},
	protocol.OpSetAttributes:   {executeSetAttributes, nil},
	protocol.OpSetXattr:        {executeSetXattr, nil},
	protocol.OpRemoveXattr:     {executeRemoveXattr, isXattrRemoved},
	protocol.OpWrite:           {executeWrite, nil},
	protocol.OpAllocate:        {executeAllocate, nil},
}
