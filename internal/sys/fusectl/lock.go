package fusectl

import (
	"math/rand/v2"
	"os"

	"golang.org/x/sys/unix"
)

// Every instance of fusectl has the same inodes, so a lock on an abort file is visible in all
// namespaces. An open file description's lock also outlasts a killed process that cannot exit.

// LockClass is a kind of lock on an abort file. Any number of open files can have each kind.
type LockClass int64

// classSize is the length of the byte range of a LockClass.
const classSize = 1 << 56

// AddLock locks abortFile until its last descriptor closes. The file is write-only,
// and so takes only exclusive locks: each holder gets a random byte of the class's range.
func AddLock(abortFile *os.File, class LockClass) error {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(class)*classSize + rand.Int64N(classSize), Len: 1}
	return os.NewSyscallError("lock the abort file", unix.FcntlFlock(abortFile.Fd(), unix.F_OFD_SETLK, &lock))
}

// HasLock reports whether another open file of abortFile's connection has a lock of class.
func HasLock(abortFile *os.File, class LockClass) (bool, error) {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(class) * classSize, Len: classSize}
	err := unix.FcntlFlock(abortFile.Fd(), unix.F_OFD_GETLK, &lock)
	return lock.Type != unix.F_UNLCK, os.NewSyscallError("test the abort file's locks", err)
}
