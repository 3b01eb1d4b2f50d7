// Package holdcount has a session's holds, and the releases that the server has not been told of.
// It does no I/O and has no lock: its user serializes all calls.
package holdcount

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

type holdKey struct {
	file protocol.FileID
	kind protocol.HoldSet
}

type holdCounts struct {
	local   uint32 // holds that callers have not released; never zero
	granted uint32 // holds that the server counts on the current connection
}

// Table mirrors the server's counts for the current connection. Returning
// exact counts is what makes a release safe against a grant still in flight.
type Table struct {
	logger     *slog.Logger
	generation uint64 // counts the connections
	counts     map[holdKey]holdCounts
	pages      map[protocol.FileID]uint32 // granted counts of HoldPages
	programs   map[protocol.FileID]*Program
	// MayHoldDirectory is false if no HoldReference is on a directory.
	MayHoldDirectory bool
	// orphans are the files in counts that have lost their last name. The server recalls them again on each connection.
	orphans          map[protocol.FileID]bool
	orphanRecalledAt time.Time

	// What the server has not been told yet, and the wake-ups of their sender.
	releases         []protocol.Hold
	cancellations    []protocol.CacheCall
	releaseTickCount int // since releases was empty
	releaseUrgency   releaseUrgency
	recallNumbers    []uint64
	releasesTrigger  chan struct{}
	recallsTrigger   chan struct{}
}

var callerHoldKinds = [...]protocol.HoldSet{protocol.HoldReference, protocol.HoldWrite, protocol.HoldExecute, protocol.HoldRead}

// NewTable returns an empty table.
func NewTable(logger *slog.Logger) *Table {
	return &Table{
		logger:          logger,
		counts:          map[holdKey]holdCounts{},
		pages:           map[protocol.FileID]uint32{},
		orphans:         map[protocol.FileID]bool{},
		programs:        map[protocol.FileID]*Program{},
		releasesTrigger: make(chan struct{}, 1),
		recallsTrigger:  make(chan struct{}, 1),
	}
}

// Add counts the holds that a reply has granted.
func (t *Table) Add(file protocol.FileID, kinds protocol.HoldSet) {
	for _, kind := range callerHoldKinds {
		if kinds&kind != 0 {
			counts := t.counts[holdKey{file, kind}]
			t.counts[holdKey{file, kind}] = holdCounts{counts.local + 1, counts.granted + 1}
		}
	}
	if kinds&protocol.HoldPages != 0 {
		t.pages[file]++
	}
}

// AddLocal adds holds that the server has not granted again, for a further user of those that it has.
func (t *Table) AddLocal(file protocol.FileID, kinds protocol.HoldSet) {
	for _, kind := range callerHoldKinds {
		if kinds&kind != 0 {
			counts := t.counts[holdKey{file, kind}]
			t.counts[holdKey{file, kind}] = holdCounts{counts.local + 1, counts.granted}
		}
	}
}

func (t *Table) releasePages(file protocol.FileID) {
	if count, ok := t.pages[file]; ok {
		delete(t.pages, file)
		t.QueueRelease(file, protocol.HoldPages, count)
	}
}

// ReleaseUnreferencedPages follows the reply to an abandoned call, which may arrive after the kernel has evicted file.
func (t *Table) ReleaseUnreferencedPages(file protocol.FileID) {
	if _, isReferenced := t.counts[holdKey{file, protocol.HoldReference}]; !isReferenced {
		t.releasePages(file)
	}
}

// RestartCounts begins a connection, and returns the holds to reassert on it.
func (t *Table) RestartCounts() []protocol.Hold {
	t.recallNumbers, t.cancellations = nil, nil
	t.takeReleases()
	t.generation++
	// The previous connection's sender may still be waiting on the old channels.
	t.releasesTrigger, t.recallsTrigger = make(chan struct{}, 1), make(chan struct{}, 1)
	holds := make([]protocol.Hold, 0, len(t.counts))
	for key, counts := range t.counts {
		t.counts[key] = holdCounts{local: counts.local, granted: 1}
		holds = append(holds, protocol.Hold{File: key.file, Kind: key.kind, Count: 1})
	}
	for file := range t.pages { // only a renewed connection leaves any
		t.pages[file] = 1
		holds = append(holds, protocol.Hold{File: file, Kind: protocol.HoldPages, Count: 1})
	}
	return holds
}

// Release gives up one hold of each of kinds on file.
func (t *Table) Release(file protocol.FileID, kinds protocol.HoldSet) {
	for _, kind := range callerHoldKinds {
		if kinds&kind == 0 {
			continue
		}
		key := holdKey{file, kind}
		switch counts := t.counts[key]; counts.local {
		case 0:
			t.logger.Error("released a hold that was not granted", "inode", file.Inode, "kind", kind)
		case 1:
			delete(t.counts, key)
			t.QueueRelease(file, kind, counts.granted)
			if kind == protocol.HoldReference { // the kernel's inode is gone, and its pages with it
				t.releasePages(file)
			}
			if kind == protocol.HoldExecute {
				delete(t.programs, file)
			}
		default:
			t.counts[key] = holdCounts{counts.local - 1, counts.granted}
		}
	}
}

// GetGeneration returns a value that RestartCounts changes.
func (t *Table) GetGeneration() uint64 { return t.generation }

// Count returns the distinct holds, except those of pages.
func (t *Table) Count() int { return len(t.counts) }

// Has reports whether file has a hold of kind, which is not HoldPages.
func (t *Table) Has(file protocol.FileID, kind protocol.HoldSet) bool {
	_, isHeld := t.counts[holdKey{file, kind}]
	return isHeld
}

// HasReadHold reports whether any file is open for reading.
func (t *Table) HasReadHold() bool {
	for key := range t.counts {
		if key.kind == protocol.HoldRead {
			return true
		}
	}
	return false
}

// HasPages reports whether file has HoldPages.
func (t *Table) HasPages(file protocol.FileID) bool { return t.pages[file] > 0 }

// HasAnyPages reports whether any file has HoldPages.
func (t *Table) HasAnyPages() bool { return len(t.pages) > 0 }

// ListPageFiles returns the files with HoldPages.
func (t *Table) ListPageFiles() []protocol.FileID { return slices.Collect(maps.Keys(t.pages)) }

// TakePages removes the HoldPages of files. The caller must queue their release, unless the generation changes.
func (t *Table) TakePages(files []protocol.FileID) (holds []protocol.Hold) {
	for _, file := range files {
		if count, ok := t.pages[file]; ok {
			delete(t.pages, file)
			holds = append(holds, protocol.Hold{File: file, Kind: protocol.HoldPages, Count: count})
		}
	}
	return holds
}

// Export returns the holds that callers have not released, and the programs.
func (t *Table) Export() (holds []protocol.Hold, programs []Program) {
	for key, counts := range t.counts {
		holds = append(holds, protocol.Hold{File: key.file, Kind: key.kind, Count: counts.local})
	}
	for _, program := range t.programs {
		programs = append(programs, *program)
	}
	return holds, programs
}

// Import restores the results of Export in an empty table.
func (t *Table) Import(holds []protocol.Hold, programs []Program) {
	t.MayHoldDirectory = len(holds) > 0
	for _, hold := range holds {
		t.counts[holdKey{hold.File, hold.Kind}] = holdCounts{local: hold.Count}
	}
	for _, program := range programs {
		t.programs[program.File] = &program
	}
}
