package protocol

import (
	"math"

	"nelmark.example/nelfs/internal/wire/codec"
)

// HoldSet is a set of ways in which a client uses a file. Only OpLocate grants
// a hold on a directory.
// The server counts the holds that it grants on each connection, and the client
// returns the same counts. A new connection starts from none, and the client
// reasserts what it still has.
type HoldSet uint8

// The kinds of hold.
const (
	HoldReference HoldSet = 1 << iota // the file must outlive its last name
	HoldWrite                         // open for writing: exec gives ETXTBSY
	HoldExecute                       // being executed: writing gives ETXTBSY
	HoldPages                         // in the client's page cache
	HoldRead                          // a regular file that is open for reading: its kernel needs each new size; since version 2
)

// OpenHolds are the kinds that an open is granted, and that end with its handle.
const OpenHolds = HoldRead | HoldWrite | HoldExecute

// RecallRefresh is a Recall.Kind that is no hold: the files were resized, or the
// directories moved or removed. It goes to the clients that have such a file
// open, or a HoldReference on such a directory.
const RecallRefresh HoldSet = 1 << 7

// TruncatedSize is the Size of a RecallRefresh during a truncation that at most one other resize overlaps. The size itself is unknown.
const TruncatedSize = math.MaxUint64

// RecallStores is a Recall.Kind that asks the owner of the files' pages to write them back, and lets it keep them.
const RecallStores = HoldPages | HoldWrite

// MayHaveStores is the Count of a reply to an OpLookup whose last entry may lack the mtime of stores to a
// mapping. With FlagPageCache and an empty path, the call first sends RecallStores. Since version 2.
const MayHaveStores = 1

// RecallOverdue is added to the Kind of a recall that was sent before, once a call
// has stopped waiting for it. This notice has no Number. It precedes every later reply.
const RecallOverdue HoldSet = 1 << 6

// Hold is a number of holds of one kind on one file.
type Hold struct {
	File  FileID
	Kind  HoldSet // exactly one bit
	Count uint32
}

// Code implements codec.Message.
func (h *Hold) Code(c *codec.Codec) {
	h.File.Code(c)
	codec.Unsigned(c, &h.Kind)
	codec.Unsigned(c, &h.Count)
}

// Recall asks a client to release those holds of one kind that it does not need.
type Recall struct {
	// Number, if not zero, must come back in the Offset of an OpRelease once
	// the client has released what it can.
	Number uint64
	// Kind is HoldReference for files that lost their last name, HoldPages for
	// files that changed, RecallStores or RecallRefresh. Any other asks for every close
	// that has returned to a program to take effect, its unlocks included.
	Kind  HoldSet
	Files []FileID
	// Size, if not zero, is the size of the one file of a RecallRefresh after the
	// changes that it is for; since version 2.
	Size uint64
}

// Code implements codec.Message.
func (r *Recall) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.Number)
	const sizeFlag HoldSet = 1 << 5 // leaves a recall without Size as in version 1
	kind := r.Kind
	if r.Size != 0 {
		kind |= sizeFlag
	}
	if codec.Unsigned(c, &kind); kind&^sizeFlag != r.Kind {
		r.Kind = kind &^ sizeFlag
	}
	if kind&sizeFlag != 0 {
		codec.Unsigned(c, &r.Size)
	}
	for index := range codec.List(c, &r.Files, MaxHoldsPerCall) {
		r.Files[index].Code(c)
	}
}
