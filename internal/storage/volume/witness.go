package volume

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// DeriveHostKey returns the key that authenticates the nodes and handles of host.
func (v *Volume) DeriveHostKey(host string) []byte { return v.state.History.DeriveKey("host " + host) }

func (v *Volume) isDiscardedByForce(seen protocol.Witness) bool {
	return v.state.History.IsDiscardedByForce(seen, v.log.GetDurablePosition())
}

// checkWitness returns the Welcome.LostPosition for a witness. It stops the volume,
// across restarts too, if host has seen a point in its history that the disk lacks.
func (v *Volume) checkWitness(host string, seen protocol.Witness) (lostPosition uint64, _ error) {
	if !v.state.History.IsVerifiable(seen) {
		return 1, nil
	}
	if lostPosition, isContained := v.state.History.FindLostPosition(seen, v.log.GetDurablePosition()); isContained {
		return lostPosition, nil
	}
	rollback := history.RollbackError{Evidence: fmt.Sprintf("host %q has seen epoch %d at log position %d, which this disk's log does not contain", host, seen.Epoch, seen.Position)}
	v.lifecycle.Stop(rollback)
	return 0, errors.Join(v.lifecycle.Err(), v.markRolledBack(rollback))
}

// markRolledBack makes every later start fail before its recovery. Each recovery
// adds an epoch, and as many as the history keeps would make every witness unverifiable.
func (v *Volume) markRolledBack(rollback history.RollbackError) error {
	err := os.WriteFile(filepath.Join(v.options.StateDirectory, backing.RollbackMarkerName), []byte(rollback.Evidence), 0o600)
	if backing.IsDiskFull(err) {
		err = v.store.AddNoteWithReserve(backing.RollbackMarkerName)
	}
	return errors.Join(err, v.store.SyncFileSystem())
}

// GetWitness returns the present point in the volume's history.
func (v *Volume) GetWitness() protocol.Witness { return v.witnesses.GetWitness() }
