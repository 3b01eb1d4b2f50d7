package record

import (
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Mark says that one session may extend a file without waiting for the log. The
// client retains those writes until they are durable. Recovery rolls the file back
// to the mark, and lets nobody use it until that session has replayed them.
type Mark struct {
	File       protocol.FileID
	Session    uint64 // zero in a record that removes the file's mark
	Size       uint64
	ModifyTime protocol.Timestamp
	Position   wal.Position // of the file's latest record, which may be the intent of a pending outcome; zero inside that record
	// ChangeNumber grows by one with each change while the file has a mark.
	ChangeNumber uint64

	// These are not stored, and their zero values cost only a flush.
	Run       ExtensionRun
	IsDurable bool // the latest change survives a crash even if the record at position does not
}

// unnumberedChange is the ChangeNumber of an intent of version 3 that sets a mark.
const unnumberedChange = 1

// Code starts with the zero file ID, which distinguishes it from version 3.
func (m *Mark) Code(c *codec.Codec) {
	var unnumberedFile protocol.FileID
	unnumberedFile.Code(c)
	if unnumberedFile != (protocol.FileID{}) {
		m.File = unnumberedFile
	} else {
		m.File.Code(c)
		codec.Unsigned(c, &m.ChangeNumber)
	}
	codec.Unsigned(c, &m.Session)
	codec.Unsigned(c, &m.Size)
	m.ModifyTime.Code(c)
	codec.Unsigned(c, &m.Position)
}

// IncludesChange reports whether the marked file has the change in an OpReplay.
func (m *Mark) IncludesChange(replay *protocol.Request) bool {
	return replay.Replayed != nil && replay.Replayed.Number <= m.ChangeNumber
}

// ByteRange excludes End.
type ByteRange struct{ Start, End uint64 }

// ExtensionRun is the latest changes to a marked file, as far as they are extensions
// of at least minRunWriteSize. Its zero value is none.
type ExtensionRun struct {
	Size uint64
	// LoggedPosition is that of the last write before the first shipped payload.
	LoggedPosition wal.Position
}
