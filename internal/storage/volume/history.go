package volume

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxEpochCount bounds the history. A client that was last connected this many
// starts ago cannot reveal a rollback.
const maxEpochCount = 4096

// history is the volume's identity and its starts.
type history struct {
	secret [32]byte // keys every authenticator
	root   protocol.FileID
	// epochs are consecutive. Each Position is where that epoch's log ended,
	// except in the last, which is the running one. Seal is zero or forcedSeal.
	epochs []protocol.Witness
}

func (h *history) Code(c *codec.Codec) {
	c.Array(h.secret[:])
	h.root.Code(c)
	for index := range codec.List(c, &h.epochs, maxEpochCount) {
		h.epochs[index].Code(c)
	}
}

// startEpoch ends the last epoch, if there is one, at position.
func (h *history) startEpoch(root protocol.FileID, position uint64) {
	number, nonce := uint64(1), makeRandomID()
	if len(h.epochs) == 0 {
		_, _ = rand.Read(h.secret[:])
		h.root = root
	} else {
		last := &h.epochs[len(h.epochs)-1]
		last.Position, number = position, last.Epoch+1
		nonce = h.assignBranch(nonce)
	}
	h.epochs = append(h.epochs, protocol.Witness{Epoch: number, Nonce: nonce})
	h.epochs = h.epochs[max(len(h.epochs)-maxEpochCount, 0):]
}

// forcedSeal marks an epoch after which the volume went on without proof that it was in sync.
const forcedSeal = 1

func (h *history) markForced() { h.epochs[len(h.epochs)-1].Seal = forcedSeal }

// All epochs since the latest forcedSeal share the bits of branchMask in their nonces. They tell a witness of the
// calls that the force has discarded from one of a later rollback, which may have the same epoch number. A branch
// has the random bits of the history's first force, the number of forces since, and 8 random bits of its own.
// A chance match takes discarded calls for a rollback, which is the safe error.
const (
	firstForceMask = 0xffff0000
	forceCountMask = 0x0000ff00
	forceCountStep = 0x00000100
	branchMask     = 0xffffffff
)

func hasForcedEpoch(epochs []protocol.Witness) bool {
	return slices.ContainsFunc(epochs, func(epoch protocol.Witness) bool { return epoch.Seal == forcedSeal })
}

// assignBranch returns the nonce of the epoch that follows the last, from a random number.
func (h *history) assignBranch(random uint64) uint64 {
	last, wasForcedEarlier := h.epochs[len(h.epochs)-1], hasForcedEpoch(h.epochs[:len(h.epochs)-1])
	switch {
	case last.Seal == forcedSeal && wasForcedEarlier:
		count := min(last.Nonce&forceCountMask+forceCountStep, forceCountMask)
		return random&^(firstForceMask|forceCountMask) | last.Nonce&firstForceMask | count
	case last.Seal == forcedSeal:
		return random &^ forceCountMask
	case wasForcedEarlier:
		return random&^branchMask | last.Nonce&branchMask
	}
	return random
}

// isDiscardedByForce reports whether seen is of calls that the history lacks, and from before its latest force.
func (h *history) isDiscardedByForce(seen protocol.Witness, lastPosition uint64) bool {
	own := h.getEpochNonce()
	isOfLaterForce := (seen.Nonce^own)&firstForceMask == 0 && seen.Nonce&forceCountMask > own&forceCountMask
	return (seen.Nonce^own)&branchMask != 0 && !isOfLaterForce && h.isContradictedBy(seen, lastPosition) && hasForcedEpoch(h.epochs)
}

// wasForcedSince reports whether h has that mark in or after the last epoch that it
// shares with other. Only then can other have acknowledged calls that h lacks.
func (h *history) wasForcedSince(other *history) bool {
	for _, epoch := range slices.Backward(h.epochs) {
		if epoch.Seal == forcedSeal {
			return true
		}
		if _, isShared := other.findEnd(protocol.Witness{Epoch: epoch.Epoch, Nonce: epoch.Nonce}, 0); isShared {
			break
		}
	}
	return false
}

// getEpochNonce returns that of the last epoch, or zero before the first.
func (h *history) getEpochNonce() uint64 {
	if len(h.epochs) == 0 {
		return 0
	}
	return h.epochs[len(h.epochs)-1].Nonce
}

// makeRandomID returns a number other than zero.
func makeRandomID() uint64 {
	var id [8]byte
	_, _ = rand.Read(id[:])
	return binary.BigEndian.Uint64(id[:]) | 1<<63
}

// shortSaltFlag is set in each replica ID of the first release, whose salt had 32 bits.
const shortSaltFlag = 1 << 63

// makeReplicaID returns a number whose upper half is not zero, and that lacks shortSaltFlag.
func makeReplicaID() uint64 { return makeRandomID() >> 1 }

// getSalt returns the salt of the file IDs that a replica issues.
func getSalt(replicaID uint64) uint64 {
	if replicaID&shortSaltFlag != 0 {
		return uint64(uint32(replicaID))
	}
	return replicaID
}

// makeSeal authenticates a witness, so that one from a history that a rollback
// erased can be told from one that is invented or of another volume.
func (h *history) makeSeal(witness protocol.Witness) uint64 {
	return binary.BigEndian.Uint64(h.deriveKey(fmt.Sprintf("witness %d %d %d", witness.Epoch, witness.Nonce, witness.Position)))
}

// isAuthentic reports whether a replica with this history's secret has made seen.
func (h *history) isAuthentic(seen protocol.Witness) bool { return seen.Seal == h.makeSeal(seen) }

// isVerifiable reports whether seen is authentic, and not older than the history.
func (h *history) isVerifiable(seen protocol.Witness) bool {
	return seen.Epoch >= h.epochs[0].Epoch && h.isAuthentic(seen)
}

// isContradictedBy reports whether seen proves that the history, whose last epoch has reached lastPosition, lacks calls.
func (h *history) isContradictedBy(seen protocol.Witness, lastPosition uint64) bool {
	_, isContained := h.findEnd(seen, lastPosition)
	return !isContained && h.isVerifiable(seen)
}

// makeWitness returns a point in the last epoch.
func (h *history) makeWitness(position uint64) protocol.Witness {
	witness := h.epochs[len(h.epochs)-1]
	witness.Position = position
	witness.Seal = h.makeSeal(witness)
	return witness
}

// findEnd reports whether the history, whose last epoch has reached lastPosition,
// contains seen. end is where the epoch of seen ended, or zero if it is the last.
func (h *history) findEnd(seen protocol.Witness, lastPosition uint64) (end uint64, isContained bool) {
	switch index := slices.IndexFunc(h.epochs, func(epoch protocol.Witness) bool { return epoch.Epoch == seen.Epoch && epoch.Nonce == seen.Nonce }); index {
	case -1:
		return 0, false
	case len(h.epochs) - 1:
		return 0, seen.Position <= lastPosition
	default:
		return h.epochs[index].Position, seen.Position <= h.epochs[index].Position
	}
}

func (h *history) deriveKey(purpose string) []byte {
	mac := hmac.New(sha256.New, h.secret[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

// DeriveHostKey returns the key that authenticates the nodes and handles of host.
func (v *Volume) DeriveHostKey(host string) []byte { return v.history.deriveKey("host " + host) }

// GetWitness returns the present point in the volume's history.
func (v *Volume) GetWitness() protocol.Witness {
	position := v.log.GetDurablePosition()
	if cached := v.witness.Load(); cached != nil && cached.Position == position {
		return *cached
	}
	witness := v.history.makeWitness(position)
	v.witness.Store(&witness)
	lifecycle.SendSignal(v.hasNewWitness)
	return witness
}

func (v *Volume) isDiscardedByForce(seen protocol.Witness) bool {
	return v.history.isDiscardedByForce(seen, v.log.GetDurablePosition())
}

// checkWitness returns the Welcome.LostPosition for a witness. It stops the volume,
// across restarts too, if host has seen a point in its history that the disk lacks.
func (v *Volume) checkWitness(host string, seen protocol.Witness) (lostPosition uint64, _ error) {
	if !v.history.isVerifiable(seen) {
		return 1, nil
	}
	if end, isContained := v.history.findEnd(seen, v.log.GetDurablePosition()); isContained {
		return end, nil
	}
	rollback := rollbackError{fmt.Sprintf("host %q has seen epoch %d at log position %d, which this disk's log does not contain", host, seen.Epoch, seen.Position)}
	v.lifecycle.Stop(rollback)
	return 0, errors.Join(v.lifecycle.Err(), v.markRolledBack(rollback))
}

// rollbackError reports a disk that has gone back in time.
type rollbackError struct{ evidence string }

func (e rollbackError) Error() string {
	return fmt.Sprintf("the disk was rolled back: %s; %s", e.evidence, rollbackRemedy)
}

// markRolledBack makes every later start fail before its recovery. Each recovery
// adds an epoch, and maxEpochCount of them would make every witness unverifiable.
func (v *Volume) markRolledBack(rollback rollbackError) error {
	err := os.WriteFile(filepath.Join(v.options.StateDirectory, backing.RollbackMarkerName), []byte(rollback.evidence), 0o600)
	if backing.IsDiskFull(err) {
		err = v.store.AddNoteWithReserve(backing.RollbackMarkerName)
	}
	return errors.Join(err, v.store.SyncFileSystem())
}
