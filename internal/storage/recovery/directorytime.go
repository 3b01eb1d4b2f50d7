package recovery

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// directoryTimes is what the log says of each directory's mtime.
type directoryTimes map[protocol.FileID]*directoryTime

type directoryTime struct {
	modifyTime protocol.Timestamp
	isUnsynced bool
}

// add adds the stamps of end. It takes the ends of changes in order. in is nil if the log no longer has it.
func (d directoryTimes) add(in *record.Intent, end *record.Record, isUnsynced, isRecovered bool) {
	if in != nil && in.Change.Mask == protocol.ChangeTimes && in.Change.ModifyTime.Nanoseconds != unix.UTIME_OMIT && end.Outcome.Errno == 0 {
		delete(d, in.File)
	}
	for _, stamp := range end.Effects.Stamps {
		if stamp.Directory == (protocol.FileID{}) {
			continue
		}
		latest := d[stamp.Directory]
		switch {
		case latest == nil:
			latest = &directoryTime{modifyTime: stamp.ModifyTime}
			d[stamp.Directory] = latest
		case stamp.ModifyTime.Compare(latest.modifyTime) > 0:
			latest.modifyTime = stamp.ModifyTime
		case isRecovered:
			latest.modifyTime = visibility.AddNanosecond(latest.modifyTime)
		}
		latest.isUnsynced = latest.isUnsynced || isUnsynced
	}
}

// restore sets the mtimes that differ.
func (d directoryTimes) restore(replica *Replica) error {
	for id, expected := range d {
		if !expected.isUnsynced {
			continue
		}
		directory, err := replica.Tree.OpenFile(id, unix.O_PATH)
		if err == nil {
			if err = directory.Stat(); err == nil && directory.Attributes.ModifyTime != expected.modifyTime {
				err = replica.RestoreTimes(directory, record.TimeOmitted, expected.modifyTime)
			}
			if errors.Is(err, unix.EPERM) && directory.IsImmutable { // chattr +i followed the change, and fixes the times
				err = nil
			}
			directory.Close()
		}
		if err != nil && !errors.Is(err, unix.ESTALE) { // or else it was removed
			return err
		}
	}
	return nil
}
