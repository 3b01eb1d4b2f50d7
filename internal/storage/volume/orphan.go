package volume

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/orphan"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// freeOrphan removes a hidden link for the reaper. That is logged so that redo
// has the room which later changes took; a descriptor keeps that room until then.
func (v *Volume) freeOrphan(file protocol.FileID) error {
	if v.lifecycle.Err() != nil { // a failed call may have left the file without its hold
		return nil
	}
	kept, err := v.tree.OpenFile(file, unix.O_PATH)
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) {
		v.store.Reaper.OnBulkRelease() // the next review tries again
		return nil
	}
	defer kept.Close() // it is nil after any other error, which must not keep the link
	if err := v.store.RemoveOrphan(file); err != nil {
		return err
	}
	return v.records.Append(&record.Record{FreedOrphan: file, Mark: &record.Mark{File: file}}, func(position uint64) error {
		v.link.TrackChange(&record.Intent{Orphan: file}, protocol.FileID{}, position)
		return v.store.Marker.Advance(position)
	})
}

func (v *Volume) openOrphans() (err error) {
	if v.store.Orphans, err = orphan.OpenDirectory(filepath.Join(v.options.StateDirectory, backing.OrphanDirectoryName)); err == nil {
		v.store.Reaper = orphan.NewReaper(v.store.Orphans, v.keys, v.freeOrphan)
		v.holds = v.store.Reaper.Holds
	}
	return err
}
