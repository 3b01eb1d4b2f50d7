package volume

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var timeNow = protocol.Timestamp{Nanoseconds: unix.UTIME_NOW}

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
	if err := file.SetTimes(record.TimeOmitted, timeNow); err != nil {
		return protocol.Timestamp{}, err
	}
	err := file.Stat()
	return file.Attributes.ModifyTime, err
}
