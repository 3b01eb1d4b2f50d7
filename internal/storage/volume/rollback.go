package volume

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A deferred change is executed before its intent is durable, so any part of it can
// survive a crash without a record. Recovery therefore rolls each marked file back to
// the state that the log describes, and only a change that this undoes may be deferred:
//
//	change                       undone from
//	extension                    Mark.Size
//	mode, owner, times, xattrs   Mark.ModifyTime and Mark.Metadata
//	overwrite, truncation        the payloads that were logged since the mark began
//
// A live call decides by record.LoggedContent, and recovery rebuilds by contentHistory.
// Invariant: every byte of the former is in the latter. See journal/deferred-changes.md.

// continuesHistory reports whether the log describes all that a change with a mark
// in its outcome did to the file's data, but for an unlogged payload.
func continuesHistory(in *record.Intent, end *record.Record) bool {
	return in.SetsMark() && !in.IsSynced() && in.IsCompletedBy(end.Outcome)
}

// contentHistory is a marked file's data: outside excluded, it is writes on top of zeros.
type contentHistory struct {
	content
	excluded record.RangeList
}

// collectHistories takes all finished changes in order, synced or not.
func collectHistories(finished []loggedChange) map[protocol.FileID]*contentHistory {
	histories := map[protocol.FileID]*contentHistory{}
	for _, change := range finished {
		in := change.intent
		if in == nil || change.end.Mark == nil {
			continue
		}
		if !continuesHistory(in, change.end) {
			delete(histories, in.File)
			continue
		}
		history := histories[in.File]
		if history == nil || in.ChangeNumber == record.FirstChangeNumber {
			history = &contentHistory{excluded: record.RangeList{{End: in.PriorSize}}}
			histories[in.File] = history
		}
		history.excluded = history.excluded.ApplyIntent(in)
		history.addIntent(in)
	}
	return histories
}

// rollBackFile brings a file to the state of its mark. history may be nil.
func (v *Volume) rollBackFile(m *record.Mark, history *contentHistory) error {
	file, err := v.tree.OpenFile(m.File, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	expected := &content{size: m.Size, modifyTime: m.ModifyTime}
	if err := v.restoreContent(m.File, expected); err != nil || history == nil { // SEEK_DATA needs the final size
		return err
	}
	var start uint64
	for _, excluded := range append(slices.Clip(history.excluded), record.ByteRange{Start: m.Size, End: m.Size}) {
		if expected.writes, err = appendZeros(expected.writes, file, record.ByteRange{Start: start, End: excluded.Start}); err != nil {
			return err
		}
		start = excluded.End
	}
	expected.writes = append(expected.writes, history.writes...)
	return v.restoreContent(m.File, expected)
}

// appendZeros appends writes of zeros for the parts of zeroed that are not holes in file.
func appendZeros(writes []extent, file *tree.File, zeroed record.ByteRange) ([]extent, error) {
	for offset := zeroed.Start; offset < zeroed.End; offset += maxBlockSize {
		dataOffset, err := unix.Seek(file.FD, int64(offset), unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		} else if err != nil {
			return nil, err
		}
		offset = uint64(dataOffset)
		if offset < zeroed.End {
			writes = append(writes, extent{offset, zeroBlock[:min(maxBlockSize, zeroed.End-offset)]})
		}
	}
	return writes, nil
}
