package identity

import (
	"errors"
	"hash/maphash"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// maxPersonalityCount bounds the kernel memory of one Checker. A ring has room for 65,535.
	maxPersonalityCount = 4096
	// maxPersonalityGroupCount groups take 0.4 ms to register, once.
	maxPersonalityGroupCount = 1024
	// maxSwitchedGroupCount groups take about 5 µs to set for each check.
	maxSwitchedGroupCount = 32
)

// personality is immutable. It is used only for exactly these credentials, so no change of the user database outdates it.
type personality struct {
	credentials protocol.Credentials
	id          uring.Personality
}

// Checker has the kernel look up paths as a user, and never waits for a directory's
// blocks or lock. It gives EAGAIN instead, and for a user whom it cannot represent cheaply.
// One goroutine at a time may use it, on a thread with the server's credentials.
type Checker struct {
	ring          *uring.OpenRing        // nil if each check switches the thread's credentials
	personalities map[uint64]personality // by hashCredentials
	how           unix.OpenHow
	path          []byte
}

// NewChecker returns a Checker that uses io_uring personalities, unless io_uring is disabled.
// The zero Checker needs no descriptor, and takes about 5 µs longer for each path.
func NewChecker() *Checker {
	ring, _ := uring.NewOpenRing() // nil after an error
	return &Checker{ring: ring, personalities: map[uint64]personality{}}
}

// Close releases the ring.
func (c *Checker) Close() {
	if c.ring != nil {
		c.ring.Close()
	}
}

// confinement lacks RESOLVE_BENEATH, with which each lookup takes the machine's mount lock (path_is_under in Linux).
const confinement = unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV | uring.ResolveCached

// TryOpenForReading is OpenPath for a check of read permission. That is several times cheaper than
// RunCheck, and returns false without personalities. The mount of directoryFD must have nodev. The caller closes fd.
func (c *Checker) TryOpenForReading(user *protocol.Credentials, directoryFD int, path string) (fd int, isOpen bool) {
	if c.ring == nil {
		return -1, false
	}
	how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: confinement}
	fd, errno := c.ring.OpenCached(c.findPersonality(user), directoryFD, path, how)
	return fd, errno == 0
}

// OpenPath returns an O_PATH descriptor for path, which must be relative and have no "..". It stays on the mount, and follows no symlink.
func (c *Checker) OpenPath(user *protocol.Credentials, directoryFD int, path string) (fd int, errno unix.Errno) {
	c.how = unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: confinement}
	if c.ring != nil {
		if id := c.findPersonality(user); id != 0 {
			return c.ring.OpenCached(id, directoryFD, path, c.how)
		}
		return -1, unix.EAGAIN
	}
	c.path = append(append(c.path[:0], path...), 0)
	fd = -1
	err := RunCheck(user, func() error {
		result, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, uintptr(directoryFD), uintptr(unsafe.Pointer(&c.path[0])), uintptr(unsafe.Pointer(&c.how)), unix.SizeofOpenHow, 0, 0)
		fd = int(result)
		return errno
	})
	if errno, isErrno := err.(unix.Errno); isErrno { //nolint:errorlint // A wrapped one is not from the open.
		return fd, errno
	}
	return -1, unix.EAGAIN
}

var personalitySeed = maphash.MakeSeed()

func hashCredentials(user *protocol.Credentials) uint64 {
	groups := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(user.Groups))), 4*len(user.Groups))
	return maphash.Bytes(personalitySeed, groups) ^ maphash.Comparable(personalitySeed, [...]uint32{user.UID, user.GID, user.MissingCapabilities})
}

func (p *personality) hasCredentials(user *protocol.Credentials) bool {
	own := &p.credentials
	return own.UID == user.UID && own.GID == user.GID && own.MissingCapabilities == user.MissingCapabilities && slices.Equal(own.Groups, user.Groups)
}

// findPersonality registers user if necessary. It returns zero after a failure.
func (c *Checker) findPersonality(user *protocol.Credentials) uring.Personality {
	hash := hashCredentials(user)
	if found, exists := c.personalities[hash]; exists && found.hasCredentials(user) {
		return found.id
	}
	if len(user.Groups) > maxPersonalityGroupCount {
		return 0
	}
	c.removePersonality(hash)
	for random := range c.personalities {
		if len(c.personalities) < maxPersonalityCount {
			break
		}
		c.removePersonality(random)
	}
	added := personality{credentials: *user}
	added.credentials.Groups = slices.Clone(user.Groups)
	err := RunAs(added.credentials, func() (err error) {
		added.id, err = c.ring.RegisterPersonality()
		return err
	})
	if err == nil {
		c.personalities[hash] = added
	}
	return added.id
}

func (c *Checker) removePersonality(hash uint64) {
	if removed, exists := c.personalities[hash]; exists {
		c.ring.UnregisterPersonality(removed.id)
		delete(c.personalities, hash)
	}
}

// RunCheck is RunAs for a check of file permissions that io_uring lacks, such as faccessat2. It needs fewer system
// calls, since a file system uid other than 0 drops the capabilities that override permissions (cap_task_fix_setuid
// in Linux). It gives EAGAIN for a user whose credentials it cannot set cheaply.
func RunCheck(user *protocol.Credentials, check func() error) error {
	if errSetup != nil || len(user.Groups) > maxSwitchedGroupCount {
		return unix.EAGAIN
	}
	if user.UID == 0 {
		return RunAs(*user, check)
	}
	runtime.LockOSThread()
	err := error(unix.EAGAIN)
	_, _, errno := unix.RawSyscall(unix.SYS_SETGROUPS, uintptr(len(user.Groups)), uintptr(unsafe.Pointer(unsafe.SliceData(user.Groups))), 0)
	if errno == 0 && setFileID(unix.SYS_SETFSGID, user.GID) && setFileID(unix.SYS_SETFSUID, user.UID) {
		err = check()
	}
	if !setFileID(unix.SYS_SETFSUID, 0) || !setFileID(unix.SYS_SETFSGID, processGID) {
		requireRestored(errors.New("setfsuid or setfsgid has failed"))
	}
	runtime.UnlockOSThread()
	return err
}

// setFileID makes a second system call, since these two report no error.
func setFileID(number uintptr, id uint32) (isSet bool) {
	_, _ = unix.RawSyscallNoError(number, uintptr(id), 0, 0)
	current, _ := unix.RawSyscallNoError(number, invalidID, 0, 0)
	return uint32(current) == id
}
