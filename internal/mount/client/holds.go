package client

import (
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

// holdTable mirrors the server's counts for the current connection. Returning
// exact counts is what makes a release safe against a grant still in flight.
// Client.mu guards it.
type holdTable struct {
	counts   map[holdKey]holdCounts
	pages    map[protocol.FileID]uint32 // granted counts of HoldPages
	programs map[protocol.FileID]*ProgramState
	// pageDrops are closed when the pages that have left the pages map are gone.
	pageDrops []<-chan struct{}
	// stalePageDrops are those of pages from a session that has ended.
	stalePageDrops []<-chan struct{}
	recallQueues   map[protocol.HoldSet]*recallQueue // by Recall.Kind
	overdueRecalls []*overdueRecall
	// mayHoldDirectory is false if no HoldReference is on a directory.
	mayHoldDirectory bool
	// orphans are the files in counts that have lost their last name. The server recalls them again on each connection.
	orphans          map[protocol.FileID]bool
	orphanRecalledAt time.Time

	// What the server has not been told yet, and the wake-up of reportHolds.
	releases         []protocol.Hold
	cancellations    []protocol.CacheCall
	releaseTickCount int // since releases was empty
	releaseUrgency   releaseUrgency
	recallNumbers    []uint64
	releasesTrigger  chan struct{}
	recallsTrigger   chan struct{}
}

var callerHoldKinds = [...]protocol.HoldSet{protocol.HoldReference, protocol.HoldWrite, protocol.HoldExecute, protocol.HoldRead}

func newHoldTable() holdTable {
	return holdTable{
		counts:          map[holdKey]holdCounts{},
		pages:           map[protocol.FileID]uint32{},
		orphans:         map[protocol.FileID]bool{},
		programs:        map[protocol.FileID]*ProgramState{},
		recallQueues:    map[protocol.HoldSet]*recallQueue{},
		releasesTrigger: make(chan struct{}, 1),
		recallsTrigger:  make(chan struct{}, 1),
	}
}

func (t *holdTable) add(file protocol.FileID, kinds protocol.HoldSet) {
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

// addLocal adds holds that the server has not granted again, for a further user of those that it has.
func (t *holdTable) addLocal(file protocol.FileID, kinds protocol.HoldSet) {
	for _, kind := range callerHoldKinds {
		if kinds&kind != 0 {
			counts := t.counts[holdKey{file, kind}]
			t.counts[holdKey{file, kind}] = holdCounts{counts.local + 1, counts.granted}
		}
	}
}

func (t *holdTable) releasePages(file protocol.FileID) {
	if count, ok := t.pages[file]; ok {
		delete(t.pages, file)
		t.queueRelease(file, protocol.HoldPages, count)
	}
}

// releaseUnreferencedPages follows the reply to an abandoned call, which may arrive after the kernel has evicted file.
func (t *holdTable) releaseUnreferencedPages(file protocol.FileID) {
	if _, isReferenced := t.counts[holdKey{file, protocol.HoldReference}]; !isReferenced {
		t.releasePages(file)
	}
}

// restartCounts begins a connection, and returns the holds to reassert on it.
func (t *holdTable) restartCounts() []protocol.Hold {
	t.recallNumbers, t.cancellations = nil, nil
	t.takeReleases()
	// The previous connection's reportHolds may still be waiting on the old channels.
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

// Release gives up one hold of each of kinds on file. It does no I/O.
func (c *Client) Release(file protocol.FileID, kinds protocol.HoldSet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.releaseLocked(file, kinds)
}

func (c *Client) releaseLocked(file protocol.FileID, kinds protocol.HoldSet) {
	for _, kind := range callerHoldKinds {
		if kinds&kind == 0 {
			continue
		}
		key := holdKey{file, kind}
		switch counts := c.holds.counts[key]; counts.local {
		case 0:
			c.logger.Error("released a hold that was not granted", "inode", file.Inode, "kind", kind)
		case 1:
			delete(c.holds.counts, key)
			c.holds.queueRelease(file, kind, counts.granted)
			if kind == protocol.HoldReference { // the kernel's inode is gone, and its pages with it
				c.holds.releasePages(file)
			}
			if kind == protocol.HoldExecute {
				delete(c.holds.programs, file)
			}
		default:
			c.holds.counts[key] = holdCounts{counts.local - 1, counts.granted}
		}
	}
}
