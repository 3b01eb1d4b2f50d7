// Package history detects a disk that has gone back in time. Each start of a volume begins an epoch.
// A witness is an authenticated point in one, which clients, the standby and a file on another disk keep.
//
// Invariants:
//   - A replica serves only if its history contains every witness that it can verify.
//   - A History is constant while its volume serves.
//
// The package has no lock. Its user orders the changes of a History with the readers.
package history

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxEpochCount bounds the history. A client that was last connected this many
// starts ago cannot reveal a rollback.
const maxEpochCount = 4096

// History is the volume's identity and its starts.
type History struct {
	secret [32]byte // keys every authenticator
	root   protocol.FileID
	// epochs are consecutive. Each Position is where that epoch's log ended,
	// except in the last, which is the running one. Each Seal has the bit forcedSeal, and
	// above it how far before Position the epoch's first lost write was.
	epochs []protocol.Witness
}

// Code implements codec.Message.
func (h *History) Code(c *codec.Codec) {
	c.Array(h.secret[:])
	h.root.Code(c)
	for index := range codec.List(c, &h.epochs, maxEpochCount) {
		h.epochs[index].Code(c)
	}
}

// GetRoot returns the ID that the export directory had at the first epoch.
func (h *History) GetRoot() protocol.FileID { return h.root }

// BelongsTo reports whether the history is empty, or began in the export directory root.
func (h *History) BelongsTo(root protocol.FileID) bool { return len(h.epochs) == 0 || h.root == root }

// HasSameSecret reports whether h and other descend from one first epoch.
func (h *History) HasSameSecret(other *History) bool { return h.secret == other.secret }

// StartEpoch ends the last epoch, if there is one, at position. Its deferred writes from lostPosition on may be lost.
func (h *History) StartEpoch(root protocol.FileID, position, lostPosition uint64) {
	number, nonce := uint64(1), MakeRandomID()
	if len(h.epochs) == 0 {
		_, _ = rand.Read(h.secret[:])
		h.root = root
	} else {
		last := &h.epochs[len(h.epochs)-1]
		last.Position, number = position, last.Epoch+1
		last.Seal |= (position - lostPosition) << lossShift
		nonce = h.assignBranch(nonce)
	}
	h.epochs = append(h.epochs, protocol.Witness{Epoch: number, Nonce: nonce})
	h.epochs = h.epochs[max(len(h.epochs)-maxEpochCount, 0):]
}

// forcedSeal marks an epoch after which the volume went on without proof that it was in sync.
const forcedSeal = 1

const lossShift = 1

func isForced(epoch protocol.Witness) bool { return epoch.Seal&forcedSeal != 0 }

// MarkForced notes that the volume continues after the last epoch without proof that it was in sync.
func (h *History) MarkForced() { h.epochs[len(h.epochs)-1].Seal |= forcedSeal }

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
	return slices.ContainsFunc(epochs, isForced)
}

// assignBranch returns the nonce of the epoch that follows the last, from a random number.
func (h *History) assignBranch(random uint64) uint64 {
	last, wasForcedEarlier := h.epochs[len(h.epochs)-1], hasForcedEpoch(h.epochs[:len(h.epochs)-1])
	switch {
	case isForced(last) && wasForcedEarlier:
		count := min(last.Nonce&forceCountMask+forceCountStep, forceCountMask)
		return random&^(firstForceMask|forceCountMask) | last.Nonce&firstForceMask | count
	case isForced(last):
		return random &^ forceCountMask
	case wasForcedEarlier:
		return random&^branchMask | last.Nonce&branchMask
	}
	return random
}

// IsDiscardedByForce reports whether seen is of calls that the history lacks, and from before its latest force.
func (h *History) IsDiscardedByForce(seen protocol.Witness, lastPosition uint64) bool {
	own := h.GetEpochNonce()
	isOfLaterForce := (seen.Nonce^own)&firstForceMask == 0 && seen.Nonce&forceCountMask > own&forceCountMask
	return (seen.Nonce^own)&branchMask != 0 && !isOfLaterForce && h.isContradictedBy(seen, lastPosition) && hasForcedEpoch(h.epochs)
}

// WasForcedSince reports whether h has that mark in or after the last epoch that it
// shares with other. Only then can other have acknowledged calls that h lacks.
func (h *History) WasForcedSince(other *History) bool {
	for _, epoch := range slices.Backward(h.epochs) {
		if isForced(epoch) {
			return true
		}
		if _, isShared := other.FindLostPosition(protocol.Witness{Epoch: epoch.Epoch, Nonce: epoch.Nonce}, 0); isShared {
			break
		}
	}
	return false
}

// GetEpochNonce returns that of the last epoch, or zero before the first.
func (h *History) GetEpochNonce() uint64 {
	if len(h.epochs) == 0 {
		return 0
	}
	return h.epochs[len(h.epochs)-1].Nonce
}

// makeSeal authenticates a witness, so that one from a history that a rollback
// erased can be told from one that is invented or of another volume.
func (h *History) makeSeal(witness protocol.Witness) uint64 {
	return binary.BigEndian.Uint64(h.DeriveKey(fmt.Sprintf("witness %d %d %d", witness.Epoch, witness.Nonce, witness.Position)))
}

// IsAuthentic reports whether a replica with this history's secret has made seen.
func (h *History) IsAuthentic(seen protocol.Witness) bool { return seen.Seal == h.makeSeal(seen) }

// IsVerifiable reports whether seen is authentic, and not older than the history.
func (h *History) IsVerifiable(seen protocol.Witness) bool {
	return seen.Epoch >= h.epochs[0].Epoch && h.IsAuthentic(seen)
}

// isContradictedBy reports whether seen proves that the history, whose last epoch has reached lastPosition, lacks calls.
func (h *History) isContradictedBy(seen protocol.Witness, lastPosition uint64) bool {
	_, isContained := h.FindLostPosition(seen, lastPosition)
	return !isContained && h.IsVerifiable(seen)
}

// MakeWitness returns a point in the last epoch.
func (h *History) MakeWitness(position uint64) protocol.Witness {
	witness := h.epochs[len(h.epochs)-1]
	witness.Position = position
	witness.Seal = h.makeSeal(witness)
	return witness
}

// FindLostPosition reports whether the history, whose last epoch has reached lastPosition,
// contains seen. lostPosition is as StartEpoch got it for the epoch of seen, or zero if that is the last.
func (h *History) FindLostPosition(seen protocol.Witness, lastPosition uint64) (lostPosition uint64, isContained bool) {
	switch index := slices.IndexFunc(h.epochs, func(epoch protocol.Witness) bool { return epoch.Epoch == seen.Epoch && epoch.Nonce == seen.Nonce }); index {
	case -1:
		return 0, false
	case len(h.epochs) - 1:
		return 0, seen.Position <= lastPosition
	default:
		ended := h.epochs[index]
		return ended.Position - ended.Seal>>lossShift, seen.Position <= ended.Position
	}
}

// DeriveKey returns a key for purpose, from the volume's secret.
func (h *History) DeriveKey(purpose string) []byte {
	mac := hmac.New(sha256.New, h.secret[:])
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}
