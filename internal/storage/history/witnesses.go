package history

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Witnesses makes the witnesses of one replica, and stores the latest outside its disk. Initialize must precede its first use.
type Witnesses struct {
	History            *History
	GetCoveredPosition func() uint64
	WitnessPath        string // empty if none is stored
	StateDirectory     string
	Lifecycle          *lifecycle.State
	Logger             *slog.Logger

	latest        atomic.Pointer[protocol.Witness] // the latest result of GetWitness
	hasNewWitness chan struct{}                    // wakes runWitnessWriter
}

// Initialize prepares the signal for the writer.
func (w *Witnesses) Initialize() { w.hasNewWitness = make(chan struct{}, 1) }

// GetWitness returns the present point in the volume's history.
func (w *Witnesses) GetWitness() protocol.Witness {
	position := w.GetCoveredPosition()
	if cached := w.latest.Load(); cached != nil && cached.Position == position {
		return *cached
	}
	witness := w.History.MakeWitness(position)
	w.latest.Store(&witness)
	lifecycle.SendSignal(w.hasNewWitness)
	return witness
}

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

// StartWriter keeps the file at WitnessPath current for the replica replicaID, until the volume stops.
func (w *Witnesses) StartWriter(replicaID uint64) {
	if err := w.keepSupersededWitness(); err != nil {
		w.Logger.Warn("cannot store the history that the accepted rollback has ended, so its disk would be served", "error", err,
			"remedy", "erase or detach that disk")
	}
	w.Lifecycle.Go(func() { w.runWitnessWriter(replicaID) })
}

func (w *Witnesses) runWitnessWriter(replicaID uint64) {
	if err := w.writeWitnesses(replicaID); err != nil {
		w.Logger.Warn("cannot store the log position, so only a client can reveal a rollback of this disk", "error", err,
			"remedy", "make that path writable, and restart the server")
	}
}

func (w *Witnesses) writeWitnesses(replicaID uint64) error {
	if err := os.MkdirAll(filepath.Dir(w.WitnessPath), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(w.WitnessPath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	isDirty := make(chan struct{}, 1)
	defer close(isDirty)
	go w.runWitnessSyncer(file, isDirty) // not a task of the lifecycle, so that a slow system disk delays no handover
	for isRunning := true; ; isRunning = w.Lifecycle.WaitForSignal(w.hasNewWitness, nil) {
		seen := w.GetWitness()
		_, err := file.WriteAt(fmt.Appendf(nil, storedWitnessFormat, replicaID, seen.Epoch, seen.Nonce, seen.Position, seen.Seal), 0)
		if lifecycle.SendSignal(isDirty); err != nil || !isRunning {
			return err
		}
	}
}

// runWitnessSyncer bounds what a power loss takes from file. It closes file after isDirty is closed.
func (w *Witnesses) runWitnessSyncer(file *os.File, isDirty <-chan struct{}) {
	defer file.Close()
	for range isDirty {
		_ = file.Sync() // a failure leaves an older witness
		w.Lifecycle.WaitForSignal(nil, time.After(witnessSyncInterval))
	}
}

// CheckStored returns a RollbackError if a recovered replica, whose last epoch has reached end, is complete and lacks
// a point in its history that the server has stored.
func (w *Witnesses) CheckStored(end uint64, isComplete bool) error {
	text, _ := os.ReadFile(w.WitnessPath) // without it, nothing is known
	seen := parseStoredWitness(string(text))
	if !isComplete || !w.History.isContradictedBy(seen, end) {
		return nil
	}
	return RollbackError{Evidence: fmt.Sprintf("%q has epoch %d at log position %d, which this disk's log does not contain", w.WitnessPath, seen.Epoch, seen.Position)}
}

// parseStoredWitness returns zeros for a damaged line.
func parseStoredWitness(line string) (seen protocol.Witness) {
	_, _ = fmt.Sscanf(line, storedWitnessFormat, new(uint64), &seen.Epoch, &seen.Nonce, &seen.Position, &seen.Seal)
	return seen
}

// RemoveContradicting keeps the invariant when an incomplete replica has
// adopted the history of a primary that was forced, and so may lack calls of this server.
func (w *Witnesses) RemoveContradicting(adopted *History) error {
	if w.WitnessPath == "" {
		return nil
	}
	return cmp.Or(
		removeWitnesses(w.WitnessPath, func(seen protocol.Witness) bool { return adopted.isContradictedBy(seen, math.MaxUint64) }),
		removeWitnesses(w.WitnessPath+supersededSuffix, adopted.IsAuthentic))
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

// CheckSuperseded returns a RollbackError if the disk of an unmirrored volume is from before an accepted rollback that
// the server has served.
func (w *Witnesses) CheckSuperseded() error {
	if w.WitnessPath == "" {
		return nil
	}
	path := w.WitnessPath + supersededSuffix
	text, _ := os.ReadFile(path) // without it, nothing is known
	for line := range strings.Lines(string(text)) {
		if w.History.IsAuthentic(parseStoredWitness(line)) {
			return RollbackError{Evidence: fmt.Sprintf("by %q, it is from before an accepted rollback", path)}
		}
	}
	return nil
}

// keepSupersededWitness saves the last witness of a history that an accepted rollback has ended, before the new
// history overwrites it.
func (w *Witnesses) keepSupersededWitness() error {
	markerPath := filepath.Join(w.StateDirectory, backing.AcceptedRollbackName)
	if _, err := os.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	text, _ := os.ReadFile(w.WitnessPath) // the server may never have had the volume
	if seen := parseStoredWitness(string(text)); seen.Epoch != 0 && !w.History.IsAuthentic(seen) {
		if err := writeSyncedFile(w.WitnessPath+supersededSuffix, os.O_APPEND, text); err != nil {
			return err
		}
	}
	return os.Remove(markerPath)
}

// ForgetWitness drops the cached result of GetWitness, after the History was replaced.
func (w *Witnesses) ForgetWitness() { w.latest.Store(nil) }
