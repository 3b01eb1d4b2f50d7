package coherence

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// UseTable is which client uses which file, as the log and the checkpoints have it. Its zero value is empty.
type UseTable struct {
	entries [record.UseKindCount]sync.Map // *useEntry by protocol.FileID
	// sharedMu guards useEntry.sessions, and the creation and removal of entries that have those. It is never held while blocking.
	sharedMu sync.RWMutex
}

// useEntry is the uses of one kind of one file. Unless that kind is shared, each start replaces the entry.
type useEntry struct {
	start    record.Use          // constant
	sessions map[uint64]struct{} // of a shared kind; a farm's program has thousands

	// These are not logged.
	isReadOnly  atomic.Bool  // the owner took the pages through a handle that may not write
	callCount   atomic.Int32 // the changes in progress that need a refresh
	wasUsed     atomic.Bool  // by such a change, since the previous sweep
	isInherited atomic.Bool  // it predates this start, and no call has waited for its refreshes since
}

// Apply applies the use of a record or a snapshot.
func (t *UseTable) Apply(use record.Use) {
	switch {
	case use.Kind.IsShared():
		t.applyShared(use)
	case use.IsEnd:
		t.entries[use.Kind].Delete(use.File)
	default:
		t.entries[use.Kind].Store(use.File, &useEntry{start: use})
	}
}

func (t *UseTable) applyShared(use record.Use) {
	t.sharedMu.Lock()
	defer t.sharedMu.Unlock()
	switch entry := t.findEntry(use.Kind, use.File); {
	case entry == nil && use.IsEnd:
	case entry == nil:
		t.entries[use.Kind].Store(use.File, &useEntry{start: use, sessions: map[uint64]struct{}{use.Session: {}}})
	case use.IsEnd:
		if delete(entry.sessions, use.Session); len(entry.sessions) == 0 {
			t.entries[use.Kind].Delete(use.File)
		}
	default:
		entry.sessions[use.Session] = struct{}{}
	}
}

// ApplyOutcome records the use of a mutation that has opened a program for writing, which spares it a second flush.
func (t *UseTable) ApplyOutcome(session uint64, outcome *session.Result) {
	if outcome.Open.Access&unix.W_OK != 0 && isProgram(&outcome.Attributes) {
		t.Apply(record.Use{Kind: record.UseWriting, File: outcome.File, Session: session})
	}
}

// findEntry returns nil if file has no use of kind. It never waits.
func (t *UseTable) findEntry(kind record.UseKind, file protocol.FileID) *useEntry {
	value, _ := t.entries[kind].Load(file)
	entry, _ := value.(*useEntry)
	return entry
}

func (t *UseTable) listEntries(kinds ...record.UseKind) (entries []*useEntry) {
	for _, kind := range kinds {
		for _, value := range t.entries[kind].Range {
			entry, _ := value.(*useEntry)
			entries = append(entries, entry)
		}
	}
	return sortUseEntries(entries)
}

// sortUseEntries gives the simulation a deterministic order, and removes duplicates.
func sortUseEntries(entries []*useEntry) []*useEntry {
	slices.SortStableFunc(entries, func(a, b *useEntry) int { return cmp.Compare(a.start.File.Inode, b.start.File.Inode) })
	return slices.Compact(entries)
}

// contains reports whether a use of a shared kind has started.
func (t *UseTable) contains(use record.Use) bool {
	t.sharedMu.RLock()
	defer t.sharedMu.RUnlock()
	entry := t.findEntry(use.Kind, use.File)
	if entry == nil {
		return false
	}
	_, exists := entry.sessions[use.Session]
	return exists
}

// listSessions returns those that have a shared kind of use of file.
func (t *UseTable) listSessions(kind record.UseKind, file protocol.FileID) []uint64 {
	t.sharedMu.RLock()
	defer t.sharedMu.RUnlock()
	if entry := t.findEntry(kind, file); entry != nil {
		return slices.Sorted(maps.Keys(entry.sessions))
	}
	return nil
}

// ListUses returns the arguments with which Apply restores the table.
func (t *UseTable) ListUses() (uses []record.Use) {
	for kind := range record.UseKindCount {
		for _, entry := range t.listEntries(kind) {
			if !kind.IsShared() {
				uses = append(uses, entry.start)
				continue
			}
			for _, id := range t.listSessions(kind, entry.start.File) {
				uses = append(uses, record.Use{Kind: kind, File: entry.start.File, Session: id})
			}
		}
	}
	return uses
}

// Clear empties the table. No call may be running.
func (t *UseTable) Clear() {
	for kind := range t.entries {
		t.entries[kind].Clear()
	}
}

// MarkInherited notes that every pending refresh predates this start. It ends a recovery.
func (t *UseTable) MarkInherited() {
	for _, entry := range t.listEntries(record.UseStaleSize, record.UseStaleLocation) {
		entry.isInherited.Store(true)
	}
}

// logEnd logs that use has ended. It needs no flush: whatever depends on it comes later in the log. An error has stopped the volume.
func (m *Manager) logEnd(use record.Use) error {
	use.IsEnd = true
	return m.Records.ApplyUnflushed(&record.Record{Use: &use})
}
