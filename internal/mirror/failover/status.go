package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
)

// Values of Status.Role.
const (
	RoleUnmirrored = "unmirrored"
	RolePrimary    = "primary"
	RoleStandby    = "standby"     // it is in sync, and can take over
	RoleCatchingUp = "catching-up" // it copies from the primary
	RoleWaiting    = "waiting"     // it has no primary to follow, and may not serve yet
	RoleFailed     = "failed"      // its disk cannot be opened
)

// Status describes one replica, as its own server sees it.
type Status struct {
	Role  string `json:"role"`
	Epoch uint64 `json:"epoch,omitempty"`
	Peer  string `json:"peer,omitempty"` // the volume's other server
	// IsInSync describes this replica, or on a primary its peer.
	IsInSync bool          `json:"is_in_sync"`
	Lag      time.Duration `json:"lag,omitempty"` // of the standby; set on a primary
	// HasLease proves that a primary has every acknowledged call.
	HasLease bool `json:"has_lease,omitempty"`
	// IsOpening: the server is still recovering this copy, so IsInSync is unknown.
	IsOpening bool `json:"is_opening,omitempty"`
	// IsHung: the disk of this replica, which does not serve, has long owed a flush.
	IsHung bool `json:"is_hung,omitempty"`
	// These show the progress of the latest catch-up.
	FileCount      uint64 `json:"file_count,omitempty"`
	TotalFileCount uint64 `json:"total_file_count,omitempty"`
	ByteCount      uint64 `json:"byte_count,omitempty"`
	TotalByteCount uint64 `json:"total_byte_count,omitempty"`
	TakeoverCount  uint64 `json:"takeover_count,omitempty"` // since this process started
	Error          string `json:"error,omitempty"`
}

// GetStatus returns the status of each volume. It does no I/O.
func (m *Manager) GetStatus() map[string]Status {
	statuses := map[string]Status{}
	for name, r := range m.getRoles() {
		current := r.getState()
		status := current.Status
		if current.term != nil {
			primary := current.term.primary.GetStatus()
			status.IsInSync, status.Lag, status.HasLease = primary.IsInSync, primary.Lag, primary.HasLease
			if primary.Slowness != nil {
				status.Error = cmp.Or(status.Error, primary.Slowness.Error())
			}
		} else if current.follower != nil {
			follower := current.follower.GetStatus()
			status.FileCount, status.TotalFileCount = follower.FileCount, follower.TotalFileCount
			status.ByteCount, status.TotalByteCount = follower.ByteCount, follower.TotalByteCount
			status.IsHung, status.Error = follower.IsHung, cmp.Or(status.Error, follower.Error)
		}
		statuses[name] = status
	}
	return statuses
}

// Switch makes this primary release the named volume to its in-sync standby. It
// returns as the switch begins.
func (m *Manager) Switch(ctx context.Context, name string) error {
	return m.sendCommand(ctx, name, command{})
}

// RetireStandby keeps the other server of the named volume, whose primary this one is, from
// taking over. After it has returned nil, that server can leave the map whatever else happens.
func (m *Manager) RetireStandby(ctx context.Context, name string) error {
	r, err := m.findMirrored(name)
	if err != nil {
		return err
	}
	current, peer := r.getState().term, r.getAssignment().peer.Name
	switch {
	case current == nil:
		return errNotPrimary
	case r.getAssignment().outgoing != "":
		return errors.New("a replica of the volume is being replaced")
	case peer == "": // An earlier command has removed it.
		return nil
	}
	return current.updateRecord(ctx, func(record *coordinator.Record) { record.Retired = peer })
}

// Force makes this server's copy of the named volume the only in-sync one. Unless
// it is the primary already, it starts a new history, which ends every session.
func (m *Manager) Force(ctx context.Context, name string) error {
	return m.sendCommand(ctx, name, command{isForce: true})
}

// Compare compares this standby's copy of the named volume with the primary's.
func (m *Manager) Compare(ctx context.Context, name string) (replica.Report, error) {
	r, err := m.findMirrored(name)
	if err != nil {
		return replica.Report{}, err
	}
	if follower := r.getState().follower; follower != nil {
		return follower.Verify(ctx)
	}
	return replica.Report{}, errors.New("this server is not the volume's standby")
}

// SettleStandby completes this standby's tree of the named volume, whose directories get their mtimes late.
func (m *Manager) SettleStandby(name string) error {
	r, err := m.findMirrored(name)
	if err != nil {
		return err
	}
	if follower, isReal := r.getState().follower.(*replica.Follower); isReal {
		return follower.Settle()
	}
	return errors.New("this server is not the volume's standby")
}

// Rescan makes the standby of the named volume, whose primary this server is, catch up by a scan.
func (m *Manager) Rescan(name string) error {
	r, err := m.findMirrored(name)
	if err != nil {
		return err
	}
	current := r.getState().term
	if current == nil {
		return errNotPrimary
	}
	return current.primary.Rescan()
}

func (m *Manager) findMirrored(name string) (*role, error) {
	r := m.getRoles()[name]
	if r == nil || r.getAssignment().key == "" || r.getState().Role == RoleUnmirrored {
		return nil, fmt.Errorf("this server has no mirrored volume %q; `nelfs status` lists the replicas", name)
	}
	return r, nil
}

func (m *Manager) sendCommand(ctx context.Context, name string, request command) error {
	r, err := m.findMirrored(name)
	if err != nil {
		return err
	}
	request.result = make(chan error, 1)
	select {
	case r.commands <- request:
		return <-request.result
	case <-r.canceled:
		return fmt.Errorf("this server is stopping volume %q; check `nelfs status`, and repeat the command", name)
	case <-ctx.Done():
		return ctx.Err()
	}
}
