package volume

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
)

var (
	timeNow     = protocol.Timestamp{Nanoseconds: unix.UTIME_NOW}
	timeOmitted = protocol.Timestamp{Nanoseconds: unix.UTIME_OMIT}
)

// fileClock reads the clock that the kernel stamps files with. An intent
// carries its mtime, so that a redo gives the same one. CLOCK_REALTIME would
// not do: it runs up to a tick ahead of the stamps that the kernel gives
// directories, which would then look older than files written before them.
type fileClock struct {
	file *tree.File // anonymous; it exists only to be touched
}

func openFileClock() (fileClock, error) {
	fd, err := unix.MemfdCreate("nelfs-clock", unix.MFD_CLOEXEC)
	if err != nil {
		return fileClock{}, err
	}
	return fileClock{&tree.File{FD: fd}}, nil
}

func (c fileClock) read() (protocol.Timestamp, error) {
	file := tree.File{FD: c.file.FD}
	if err := file.SetTimes(timeOmitted, timeNow); err != nil {
		return protocol.Timestamp{}, err
	}
	err := file.Stat()
	return file.Attributes.ModifyTime, err
}

// hasLoggedTime reports whether the intent's time replaces the kernel's. A synced
// change needs none, but a write gets it anyway, so that it can carry a mark.
func (i *intent) hasLoggedTime() bool {
	return !i.isSynced || i.op == protocol.OpWrite && !i.isAppendOnly
}

// getTimes returns the times that a successful intent leaves on its file.
func (i *intent) getTimes() (accessTime, modifyTime protocol.Timestamp) {
	resolve := func(t protocol.Timestamp) protocol.Timestamp {
		if t.Nanoseconds == unix.UTIME_NOW {
			return i.time
		}
		return t
	}
	switch {
	case i.change.Mask == protocol.ChangeSize && i.change.Size != i.priorSize: // XFS commits the size before the mtime
		return timeOmitted, i.time
	case !i.hasLoggedTime():
	case i.isCreation():
		return i.time, i.time
	case i.op == protocol.OpWrite, i.change.Mask == protocol.ChangeSize:
		return timeOmitted, i.time
	case i.change.Mask == protocol.ChangeTimes:
		return resolve(i.change.AccessTime), resolve(i.change.ModifyTime)
	}
	return timeOmitted, timeOmitted
}
