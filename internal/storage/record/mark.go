package record

import (
	"slices"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Mark says that one session may change a file without waiting for the log. The
// client retains those changes until they are durable. Recovery rolls the file back
// to the mark, and lets nobody use it until that session has replayed them.
type Mark struct {
	File       protocol.FileID
	Session    uint64 // zero in a record that removes the file's mark
	Size       uint64
	ModifyTime protocol.Timestamp
	Position   wal.Position // of the file's latest record; zero inside that record
	// ChangeNumber counts the file's changes since it last had no mark.
	ChangeNumber uint64
	// Metadata, once nil, stays nil: a later value would not be durable before the changes that rely on it.
	Metadata *FileMetadata

	// These are not stored, and their zero values cost only a flush.
	Content   LoggedContent
	Run       ExtensionRun
	IsDurable bool // the latest change survives a crash even if the record at position does not
}

// FirstChangeNumber is that of the change that starts a mark.
const FirstChangeNumber = 1

// Code starts with the zero file ID, which distinguishes it from version 3.
func (m *Mark) Code(c *codec.Codec) {
	var unnumberedFile protocol.FileID
	unnumberedFile.Code(c)
	if unnumberedFile != (protocol.FileID{}) {
		m.File = unnumberedFile
	} else {
		m.File.Code(c)
		codec.Unsigned(c, &m.ChangeNumber)
		if codec.Optional(c, &m.Metadata) {
			m.Metadata.Code(c)
		}
	}
	codec.Unsigned(c, &m.Session)
	codec.Unsigned(c, &m.Size)
	m.ModifyTime.Code(c)
	codec.Unsigned(c, &m.Position)
}

// IncludesChange reports whether the marked file has the change in an OpReplay.
func (m *Mark) IncludesChange(replay *protocol.Request) bool {
	if replay.Replayed != nil {
		return replay.Replayed.Number <= m.ChangeNumber
	}
	return replay.Offset < m.Size
}

// ByteRange excludes End.
type ByteRange struct{ Start, End uint64 }

// RangeList is sorted and disjoint. It is immutable, since marks share it.
type RangeList []ByteRange

func (l RangeList) overlaps(start, end uint64) bool {
	return slices.ContainsFunc(l, func(r ByteRange) bool { return max(r.Start, start) < min(r.End, end) })
}

// ApplyIntent takes the ranges that the log does not describe before a successful intent, and returns those after it.
func (l RangeList) ApplyIntent(in *Intent) RangeList {
	last := len(l) - 1
	switch {
	case in.IsUnlogged() && last >= 0 && l[last].End == in.Offset:
		return append(l[:last:last], ByteRange{l[last].Start, in.Offset + in.Length})
	case in.IsUnlogged(): // an extension, so it comes last
		return append(slices.Clip(l), ByteRange{in.Offset, in.Offset + in.Length})
	case in.Change.Mask == protocol.ChangeSize:
		var kept RangeList
		for _, r := range l {
			if r.Start < in.Change.Size {
				kept = append(kept, ByteRange{r.Start, min(r.End, in.Change.Size)})
			}
		}
		return kept
	}
	return l
}

// LoggedContent is the bytes of a marked file that the log determines: all but excluded.
// It holds only until the next checkpoint starts, and so never for the zero value.
type LoggedContent struct {
	CheckpointNumber uint64
	Excluded         RangeList
}

// ExtensionRun is the latest changes to a marked file, as far as they are extensions
// of at least minRunWriteSize. Its zero value is none.
type ExtensionRun struct {
	Size uint64
	// LoggedPosition is that of the last write before the first shipped payload.
	LoggedPosition wal.Position
}
