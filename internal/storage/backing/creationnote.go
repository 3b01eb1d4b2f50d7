package backing

import (
	"strconv"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// MaxEarlyCreationCount notes fit in the one xattr block of an ext4 inode. Further
// concurrent creations flush their intent first, and share those flushes.
const MaxEarlyCreationCount = 8

// CreationNote names an early creation. It is an xattr of the progress marker,
// and is never synced: metadata commits in order, so it survives if the file does.
// It stays until its slot is reused, and is void once the intent is durable or the epoch has ended.
type CreationNote struct {
	EpochNonce       uint64
	Position         wal.Position // of the intent
	Entry            record.EntryName
	ParentModifyTime protocol.Timestamp // before the creation
}

// Code implements codec.Message.
func (n *CreationNote) Code(c *codec.Codec) {
	codec.Unsigned(c, &n.EpochNonce)
	codec.Unsigned(c, &n.Position)
	n.Entry.Code(c)
	n.ParentModifyTime.Code(c)
}

// GetCreationNoteName returns the name of the Marker's xattr for the slot slotIndex.
func GetCreationNoteName(slotIndex int) string { return "user.creation." + strconv.Itoa(slotIndex) }
