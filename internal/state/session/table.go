package session

import (
	"cmp"
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

type mountKey struct{ host, mountName string }

// Table is the sessions of one volume. A mount has at most one.
type Table struct {
	mu         spin.Mutex
	byID       map[uint64]*Session
	byMount    map[mountKey]*Session
	hostCounts map[string]int
	siblings   map[uint64]*Session // by ID, those with a name from protocol.NewSiblingName
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{byID: map[uint64]*Session{}, byMount: map[mountKey]*Session{}, hostCounts: map[string]int{}, siblings: map[uint64]*Session{}}
}

// Add inserts session, unless its ID is present.
func (t *Table) Add(session *Session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	existing := t.byID[session.ID]
	if existing == nil {
		existing = session
		t.byID[session.ID] = session
		t.hostCounts[session.Host]++
		if _, _, isSibling := protocol.ParseSiblingName(session.MountName); isSibling {
			t.siblings[session.ID] = session
		}
	}
	t.byMount[mountKey{session.Host, session.MountName}] = existing
}

// Remove deletes the session id, if it is present.
func (t *Table) Remove(id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	session := t.byID[id]
	if session == nil {
		return
	}
	delete(t.byID, id)
	delete(t.siblings, id)
	if key := (mountKey{session.Host, session.MountName}); t.byMount[key] == session {
		delete(t.byMount, key)
	}
	if t.hostCounts[session.Host]--; t.hostCounts[session.Host] == 0 {
		delete(t.hostCounts, session.Host)
	}
}

// Get returns the session id, or nil.
func (t *Table) Get(id uint64) *Session {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byID[id]
}

// FindByMount returns the mount's session, or nil, and the number of sessions of its host.
func (t *Table) FindByMount(host, mountName string) (*Session, int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byMount[mountKey{host, mountName}], t.hostCounts[host]
}

// ListStaleSiblings returns the mount's sibling sessions that belong to another instance than instance.
func (t *Table) ListStaleSiblings(host, mountName string, instance uint64) (stale []*Session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, sibling := range t.siblings {
		baseName, baseInstance, _ := protocol.ParseSiblingName(sibling.MountName)
		if sibling.Host == host && baseName == mountName && baseInstance != instance {
			stale = append(stale, sibling)
		}
	}
	return stale
}

// List returns the sessions in the order of their IDs.
func (t *Table) List() []*Session {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.SortedFunc(maps.Values(t.byID), func(a, b *Session) int { return cmp.Compare(a.ID, b.ID) })
}

// Tick ages every lease, and returns the sessions that have just passed
// leaseTicks. Leases count ticks and not time, so that they stand still while
// the server is paused.
func (t *Table) Tick(leaseTicks int64) (expired []*Session) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, session := range t.byID {
		wasExpired := session.isExpired
		// leaseTicks may have fallen since the last tick.
		if session.isExpired = session.idleTicks.Add(1) > leaseTicks; session.isExpired && !wasExpired {
			expired = append(expired, session)
		}
	}
	return expired
}
