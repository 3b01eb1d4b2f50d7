package volume

import (
	"fmt"
	"os"
	"path/filepath"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A restored disk equals one that lost power at that time, so only something outside it can
// reveal the rollback. The server therefore stores the witness of its replies on another disk.
// The file is never synced, and no call waits for it: an older witness is still true, and
// the seal voids a damaged one.

// storedWitnessFormat has a fixed length, so that each write replaces the previous one.
const storedWitnessFormat = "replica %020d epoch %020d nonce %020d position %020d seal %020d\n"

// runWitnessWriter keeps Options.WitnessPath current until the volume stops.
func (v *Volume) runWitnessWriter() {
	if err := v.writeWitnesses(); err != nil {
		v.options.Logger.Warn("cannot store the log position, so only a client can reveal a rollback of this disk", "error", err,
			"remedy", "make that path writable, and restart the server")
	}
}

func (v *Volume) writeWitnesses() error {
	if err := os.MkdirAll(filepath.Dir(v.options.WitnessPath), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(v.options.WitnessPath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for isRunning := true; ; isRunning = v.waitFor(v.hasNewWitness, nil) {
		seen := v.GetWitness()
		if _, err := file.WriteAt(fmt.Appendf(nil, storedWitnessFormat, v.replicaID, seen.Epoch, seen.Nonce, seen.Position, seen.Seal), 0); err != nil || !isRunning {
			return err
		}
	}
}

// checkStoredWitness follows recovery. It returns an error if this replica was last a
// primary, and lacks a point in its history that the server has stored.
func (v *Volume) checkStoredWitness() error {
	text, _ := os.ReadFile(v.options.WitnessPath) // without it, nothing is known
	var replicaID uint64
	var seen protocol.Witness
	_, _ = fmt.Sscanf(string(text), storedWitnessFormat, &replicaID, &seen.Epoch, &seen.Nonce, &seen.Position, &seen.Seal)
	if v.follower != nil || replicaID != v.replicaID || !v.history.isVerifiable(seen) {
		return nil
	}
	if _, isContained := v.history.findEnd(seen, v.log.GetDurablePosition()); isContained {
		return nil
	}
	return fmt.Errorf("the disk was rolled back: %q has epoch %d at log position %d, which this disk's log does not contain; %s",
		v.options.WitnessPath, seen.Epoch, seen.Position, rollbackRemedy)
}
