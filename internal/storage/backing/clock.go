package backing

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// TimeNow makes utimensat set the current time.
var TimeNow = protocol.Timestamp{Nanoseconds: unix.UTIME_NOW}

// FileClock reads the clock that the kernel stamps files with. An intent
// carries its mtime, so that a redo gives the same one. CLOCK_REALTIME would
// not do: it runs up to a tick ahead of the stamps that the kernel gives
// directories, which would then look older than files written before them.
type FileClock struct {
	file *tree.File // anonymous; it exists only to be touched
}

// OpenFileClock returns a FileClock, which the caller must close.
func OpenFileClock() (FileClock, error) {
	fd, err := unix.MemfdCreate("nelfs-clock", unix.MFD_CLOEXEC)
	if err != nil {
		return FileClock{}, err
	}
	return FileClock{&tree.File{FD: fd}}, nil
}

// Read returns the time that the kernel would give a file now.
func (c FileClock) Read() (protocol.Timestamp, error) {
	file := tree.File{FD: c.file.FD}
	if err := file.SetTimes(record.TimeOmitted, TimeNow); err != nil {
		return protocol.Timestamp{}, err
	}
	err := file.Stat()
	return file.Attributes.ModifyTime, err
}

// Close closes the clock's file. It accepts the zero FileClock.
func (c FileClock) Close() { c.file.Close() }
