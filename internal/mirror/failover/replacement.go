package failover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
)

// While the map has a replacement for a volume, three servers have a replica: the outgoing one, its successor, and the
// one that stays. Only the last admits the successor. The write that makes the successor the standby also retires
// the outgoing replica, for good. A cancellation retires the successor instead, and each of the two excludes the other.

// swapTimeout is how long one request for a swap waits for the successor.
const swapTimeout = 2 * time.Second

// replacement is zero if the map has none.
type replacement struct {
	outgoing  string
	successor config.Endpoint
}

// applyRetirement returns a with the peers that remain after the record has retired a server, which may be none.
func (a assignment) applyRetirement(retired string) assignment {
	if a.outgoing != "" && a.peer.Name == a.outgoing && retired == a.outgoing {
		a.peer = a.successor
	}
	return a
}

// getSuccessor returns the server that this replica, as the primary, lets catch up beside its standby, or "".
func (a assignment) getSuccessor() string {
	if a.peer.Name != a.outgoing {
		return ""
	}
	return a.successor.Name
}

// listPossiblePrimaries returns the other servers that this replica may have to follow.
func (a assignment) listPossiblePrimaries() []config.Endpoint {
	if a.getSuccessor() != "" { // it may have been swapped in, and have taken over, since the record was read
		return []config.Endpoint{a.peer, a.successor}
	}
	return []config.Endpoint{a.peer}
}

// noteRecord remembers a swap, which no earlier record that arrives later can undo.
func (r *role) noteRecord(record *coordinator.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if record.Retired != "" && record.Retired == r.assignment.outgoing && r.retired == "" {
		r.retired = record.Retired
		r.wakeUp()
	}
}

// recordStandby changes record for term.SetStandby.
func (a assignment) recordStandby(record *coordinator.Record, standby coordinator.Replica) error {
	if standby.Server != "" && standby.Server == a.successor.Name {
		if record.Retired == standby.Server {
			return fmt.Errorf("the replacement by %s was canceled: %w", standby.Server, replica.ErrStandbyRefused)
		}
		record.Retired = a.outgoing
	}
	record.Standby, record.MayHaveLease = standby, false
	record.WriteCount++
	return nil
}

// findReplacement returns the named volume's role and term, if this server is its primary and its map has a replacement.
func (m *Manager) findReplacement(name string) (*role, *term, error) {
	r, err := m.findMirrored(name)
	if err != nil {
		return nil, nil, err
	}
	current := r.getState().term
	if current == nil {
		return nil, nil, errNotPrimary
	} else if r.getAssignment().outgoing == "" {
		return nil, nil, fmt.Errorf("the cluster map of this server replaces no replica of %q", name)
	}
	return r, current, nil
}

// SwapStandby makes the successor the standby of the named volume, whose primary this server is. After
// it has returned nil, the outgoing replica never takes over, and can leave the map. It is to be repeated until then.
func (m *Manager) SwapStandby(ctx context.Context, name string) error {
	r, current, err := m.findReplacement(name)
	if err != nil {
		return err
	}
	a, retired := r.getAssignment(), ""
	// No pause is begun while etcd is down.
	if err := current.updateRecord(ctx, func(record *coordinator.Record) { retired = record.Retired }); err != nil {
		return err
	}
	switch {
	case m.options.Name == a.outgoing:
		return errors.New("the outgoing replica is the primary")
	case retired == a.outgoing:
		return nil
	case retired == a.successor.Name:
		return fmt.Errorf("the replacement was canceled; repeat `nelfs volume remove-replica %s %s`", name, retired)
	}
	ctx, cancel := context.WithTimeout(ctx, swapTimeout)
	defer cancel()
	return current.primary.SwapStandby(ctx, a.successor.Name)
}

// CancelReplacement keeps the successor of the named volume, whose primary this server is, from becoming
// the standby. After it has returned nil, the successor can leave the map.
func (m *Manager) CancelReplacement(ctx context.Context, name string) error {
	r, current, err := m.findReplacement(name)
	if err != nil {
		return err
	}
	a, isSwapped := r.getAssignment(), false
	err = current.updateRecord(ctx, func(record *coordinator.Record) {
		if isSwapped = record.Retired == a.outgoing; !isSwapped {
			record.Retired = a.successor.Name
		}
	})
	if err == nil && isSwapped {
		err = fmt.Errorf("%s has already replaced %s; complete that with `nelfs volume replace-replica` or `nelfs server drain`", a.successor.Name, a.outgoing)
	}
	return err
}
