package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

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
	replicaID, seen := parseStoredWitness(string(text))
	if v.follower != nil || replicaID != v.replicaID || !v.history.isVerifiable(seen) {
		return nil
	}
	if _, isContained := v.history.findEnd(seen, v.log.GetDurablePosition()); isContained {
		return nil
	}
	return rollbackError{fmt.Sprintf("%q has epoch %d at log position %d, which this disk's log does not contain", v.options.WitnessPath, seen.Epoch, seen.Position)}
}

// parseStoredWitness returns zeros for a damaged line.
func parseStoredWitness(line string) (replicaID uint64, seen protocol.Witness) {
	_, _ = fmt.Sscanf(line, storedWitnessFormat, &replicaID, &seen.Epoch, &seen.Nonce, &seen.Position, &seen.Seal)
	return replicaID, seen
}

// AcceptRollback starts a history whose witnesses say nothing to a disk of the former one. So it leaves
// acceptedRollbackName, on which the next start keeps the former history's last witness in a second file.
const supersededSuffix = ",superseded" // url.PathEscape leaves no comma in a volume's own file name

// checkSupersededHistories follows checkStoredWitness for an unmirrored volume. It returns
// an error if this disk is from before an AcceptRollback that the server has served.
func (v *Volume) checkSupersededHistories() error {
	if v.options.WitnessPath == "" {
		return nil
	}
	path := v.options.WitnessPath + supersededSuffix
	text, _ := os.ReadFile(path) // without it, nothing is known
	for line := range strings.Lines(string(text)) {
		if replicaID, seen := parseStoredWitness(line); replicaID == v.replicaID && seen.Seal == v.history.makeSeal(seen) {
			return rollbackError{fmt.Sprintf("by %q, it is from before an accepted rollback", path)}
		}
	}
	if err := v.keepSupersededWitness(path); err != nil {
		v.options.Logger.Warn("cannot store the history that the accepted rollback has ended, so its disk would be served", "error", err,
			"remedy", "erase or detach that disk")
	}
	return nil
}

// keepSupersededWitness precedes the first writeWitnesses of a new history.
func (v *Volume) keepSupersededWitness(path string) error {
	markerPath := filepath.Join(v.options.StateDirectory, acceptedRollbackName)
	if _, err := os.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	text, _ := os.ReadFile(v.options.WitnessPath) // the server may never have had the volume
	if replicaID, _ := parseStoredWitness(string(text)); replicaID != 0 && replicaID != v.replicaID {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(text)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return os.Remove(markerPath)
}
