package recovery

import (
	"cmp"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A primary executes changes on all its CPUs, and one goroutine repeats about 10,000 a second. So a standby applies
// consecutive changes that do not conflict in parallel, and then advances the marker past all. See journal/publish.md.
//
// Invariant, as on a primary: the changes beyond the marker that the tree has, whole or in part, do not conflict. So
// recovery finds the names and files of each as before it or as after it. Writes to one file are the exception: recovery
// repeats all of them in order, whatever the file has. A group runs them in that order, so a shared log does not end it.

const (
	maxGroupWorkerCount = 16
	// A group needs fewer inodes and blocks than a primary keeps free for a redo, so it does not depend on those that it frees.
	maxGroupChangeCount = 256
	maxGroupDataSize    = 4 << 20
)

// changeGroup is consecutive changes, in chains that give the same tree in any order. Its zero value is empty.
type changeGroup struct {
	changes     []groupedChange
	chainStarts []int          // indexes in changes
	lastWrites  map[uint64]int // by inode number: the index of a file's latest write
	dataSize    int
	// isExclusive has the changes' keys. One that is false is a directory whose entries they change.
	isExclusive map[conflictKey]bool

	markerPosition wal.Position // of the last change, in the standby's log
	endPosition    wal.Position // of the latest record, in the primary's log
}

type groupedChange struct {
	loggedChange
	nextIndex int // of the next write to its file, or zero
}

// conflictKey is a name in a directory, or without a name an inode. It has no generation, so the reuse of an inode number conflicts too.
type conflictKey struct {
	inode uint64
	name  string
}

// renameKey orders the renames between directories, which could form a cycle in another order.
var renameKey = conflictKey{name: "/"}

// mayRunInParallel reports whether visitKeys gives all that change depends on. An unlink does not name a file that keeps
// another name. It depends on the link that gave it that name and, in a sticky directory, on its owner.
func mayRunInParallel(change *loggedChange) bool {
	in, end := change.intent, change.end
	if in == nil {
		return end.FreedOrphan != protocol.FileID{}
	}
	if !in.IsCompletedBy(end.Outcome) || end.Effects.IsSynced || end.SyncedPosition != 0 || in.Durability != record.DurableByRedo {
		return false
	}
	switch in.Op {
	case protocol.OpCreate, protocol.OpMakeNode, protocol.OpWrite, protocol.OpUnlink, protocol.OpRemoveDirectory, protocol.OpSetXattr, protocol.OpRemoveXattr:
		return true
	case protocol.OpRename:
		return in.Mode&^unix.RENAME_NOREPLACE == 0
	case protocol.OpSetAttributes:
		return in.Change.Mask&protocol.ChangeOwner == 0
	default:
		return false
	}
}

// visitKeys passes the keys of change to visit. It may repeat some.
func visitKeys(change *loggedChange, visit func(key conflictKey, isExclusive bool)) {
	in := change.intent
	if in == nil {
		visit(conflictKey{inode: change.end.FreedOrphan.Inode}, true)
		return
	}
	for _, file := range [...]protocol.FileID{in.File, in.Orphan, in.RemovedDirectory, change.end.Effects.NewFile.ID} {
		if file != (protocol.FileID{}) {
			visit(conflictKey{inode: file.Inode}, true)
		}
	}
	for _, entry := range [...]record.EntryName{in.Entry, in.Source} {
		if entry.Name != "" {
			visit(conflictKey{inode: entry.Parent.Inode}, false)
			visit(conflictKey{entry.Parent.Inode, entry.Name}, true)
		}
	}
	if in.Op == protocol.OpRename && in.Entry.Parent != in.Source.Parent {
		visit(renameKey, true)
	}
}

func (c *loggedChange) isWrite() bool { return c.intent != nil && c.intent.Op == protocol.OpWrite }

// findPriorWrite returns the index of the latest write in g to the file that change writes.
func (g *changeGroup) findPriorWrite(change *loggedChange) (index int, isFound bool) {
	if change.isWrite() {
		index, isFound = g.lastWrites[change.intent.File.Inode]
	}
	return index, isFound
}

// accepts reports whether g has room for change, and no change that conflicts with it other than writes to its file.
func (g *changeGroup) accepts(change *loggedChange) bool {
	isAccepted := len(g.changes) < maxGroupChangeCount && g.dataSize < maxGroupDataSize
	if _, isFound := g.findPriorWrite(change); isFound {
		return isAccepted
	}
	visitKeys(change, func(key conflictKey, isExclusive bool) {
		if isHeldExclusively, isHeld := g.isExclusive[key]; isHeld && (isExclusive || isHeldExclusively) {
			isAccepted = false
		}
	})
	return isAccepted
}

// addChange adds change, which is at position in the standby's log.
func (g *changeGroup) addChange(change loggedChange, position wal.Position) {
	if g.isExclusive == nil {
		g.isExclusive, g.lastWrites = map[conflictKey]bool{}, map[uint64]int{}
	}
	if priorIndex, isFound := g.findPriorWrite(&change); isFound {
		g.changes[priorIndex].nextIndex = len(g.changes)
	} else {
		g.chainStarts = append(g.chainStarts, len(g.changes))
	}
	if change.isWrite() {
		g.lastWrites[change.intent.File.Inode] = len(g.changes)
	}
	visitKeys(&change, func(key conflictKey, isExclusive bool) { g.isExclusive[key] = g.isExclusive[key] || isExclusive })
	if g.changes, g.markerPosition = append(g.changes, groupedChange{loggedChange: change}), position; change.intent != nil {
		g.dataSize += len(change.intent.Data)
	}
}

func (g *changeGroup) clear() {
	clear(g.changes)
	clear(g.isExclusive)
	clear(g.lastWrites)
	g.changes, g.chainStarts, g.dataSize = g.changes[:0], g.chainStarts[:0], 0
}

// runChain calls apply for the change at index and its successors, until it fails.
func (g *changeGroup) runChain(index int, apply func(loggedChange) error) error {
	for {
		change := &g.changes[index]
		if err := apply(change.loggedChange); err != nil || change.nextIndex == 0 {
			return err
		}
		index = change.nextIndex
	}
}

// runInParallel calls apply for the changes, also on the calling goroutine, and returns one of its errors.
func (g *changeGroup) runInParallel(apply func(loggedChange) error) error {
	var startedCount atomic.Int64
	var errs [maxGroupWorkerCount]error
	runWorker := func(worker int) {
		for errs[worker] == nil {
			index := int(startedCount.Add(1)) - 1
			if index >= len(g.chainStarts) {
				return
			}
			errs[worker] = g.runChain(g.chainStarts[index], apply)
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < min(len(g.chainStarts), maxGroupWorkerCount); worker++ {
		workers.Go(func() { runWorker(worker) })
	}
	runWorker(0)
	workers.Wait()
	return cmp.Or(errs[:]...)
}
