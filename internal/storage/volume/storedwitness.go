package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A restored disk equals one that lost power at that time, so only something outside it can
// reveal the rollback. The server therefore stores the witness of its replies on another disk.
// No call waits for that file: an older witness is still true, and the seal voids a damaged one.
//
// Invariant: no stored witness contradicts the history of a current, complete replica on this server.
// So a witness applies to every replica that can verify it, whichever of them has stored it.

// storedWitnessFormat has a fixed length, so that each write replaces the previous one.
const storedWitnessFormat = "replica %020d epoch %020d nonce %020d position %020d seal %020d\n"

// witnessSyncInterval is the least time between two syncs of the stored witness.
const witnessSyncInterval = time.Second

// startWitnessWriter keeps Options.WitnessPath current until the volume stops.
func (v *Volume) startWitnessWriter() {
	if err := v.keepSupersededWitness(); err != nil {
		v.options.Logger.Warn("cannot store the history that the accepted rollback has ended, so its disk would be served", "error", err,
			"remedy", "erase or detach that disk")
	}
	v.lifecycle.Go(v.runWitnessWriter)
}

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
	isDirty := make(chan struct{}, 1)
	defer close(isDirty)
	go v.runWitnessSyncer(file, isDirty) // not a task of the lifecycle, so that a slow system disk delays no handover
	for isRunning := true; ; isRunning = v.lifecycle.WaitForSignal(v.hasNewWitness, nil) {
		seen := v.GetWitness()
		_, err := file.WriteAt(fmt.Appendf(nil, storedWitnessFormat, v.replicaID, seen.Epoch, seen.Nonce, seen.Position, seen.Seal), 0)
		if lifecycle.SendSignal(isDirty); err != nil || !isRunning {
			return err
		}
	}
}

// runWitnessSyncer bounds what a power loss takes from file. It closes file after isDirty is closed.
func (v *Volume) runWitnessSyncer(file *os.File, isDirty <-chan struct{}) {
	defer file.Close()
	for range isDirty {
		_ = file.Sync() // a failure leaves an older witness
		v.lifecycle.WaitForSignal(nil, time.After(witnessSyncInterval))
	}
}

// checkStoredWitness follows recovery. It returns an error if this replica
// is complete, and lacks a point in its history that the server has stored.
func (v *Volume) checkStoredWitness() error {
	text, _ := os.ReadFile(v.options.WitnessPath) // without it, nothing is known
	seen := parseStoredWitness(string(text))
	if end, isComplete := v.getHistoryEnd(); !isComplete || !v.history.isContradictedBy(seen, end) {
		return nil
	}
	return rollbackError{fmt.Sprintf("%q has epoch %d at log position %d, which this disk's log does not contain", v.options.WitnessPath, seen.Epoch, seen.Position)}
}

// parseStoredWitness returns zeros for a damaged line.
func parseStoredWitness(line string) (seen protocol.Witness) {
	_, _ = fmt.Sscanf(line, storedWitnessFormat, new(uint64), &seen.Epoch, &seen.Nonce, &seen.Position, &seen.Seal)
	return seen
}

// removeContradictingWitnesses keeps the invariant when an incomplete replica has
// adopted the history of a primary that was forced, and so may lack calls of this server.
func (v *Volume) removeContradictingWitnesses(adopted *history) error {
	if v.options.WitnessPath == "" {
		return nil
	}
	return cmp.Or(
		removeWitnesses(v.options.WitnessPath, func(seen protocol.Witness) bool { return adopted.isContradictedBy(seen, math.MaxUint64) }),
		removeWitnesses(v.options.WitnessPath+supersededSuffix, adopted.isAuthentic))
}

// removeWitnesses durably removes the lines of a file for which isVoid is true.
func removeWitnesses(path string, isVoid func(protocol.Witness) bool) error {
	text, _ := os.ReadFile(path) // what cannot be read refuses no replica
	var kept []byte
	for line := range strings.Lines(string(text)) {
		if !isVoid(parseStoredWitness(line)) {
			kept = append(kept, line...)
		}
	}
	if len(kept) == len(text) {
		return nil
	}
	if err := writeSyncedFile(path, os.O_TRUNC, kept); err != nil {
		return fmt.Errorf("remove a log position that the primary lacks: %w; make that file writable", err)
	}
	return nil
}

func writeSyncedFile(path string, flags int, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return cmp.Or(err, file.Sync(), file.Close())
}

// AcceptRollback starts a history whose witnesses say nothing to a disk of the former one. So it leaves
// backing.AcceptedRollbackName, on which the next start keeps the former history's last witness in a second file.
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
		if v.history.isAuthentic(parseStoredWitness(line)) {
			return rollbackError{fmt.Sprintf("by %q, it is from before an accepted rollback", path)}
		}
	}
	return nil
}

// keepSupersededWitness precedes the first writeWitnesses of a new history.
func (v *Volume) keepSupersededWitness() error {
	markerPath := filepath.Join(v.options.StateDirectory, backing.AcceptedRollbackName)
	if _, err := os.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	text, _ := os.ReadFile(v.options.WitnessPath) // the server may never have had the volume
	if seen := parseStoredWitness(string(text)); seen.Epoch != 0 && !v.history.isAuthentic(seen) {
		if err := writeSyncedFile(v.options.WitnessPath+supersededSuffix, os.O_APPEND, text); err != nil {
			return err
		}
	}
	return os.Remove(markerPath)
}
