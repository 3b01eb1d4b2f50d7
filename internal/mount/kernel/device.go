// Package kernel describes the kernel's side of a mount: the superblock of a volume, the
// limits of its system calls, and the FUSE features that probes find. It has no lock.
package kernel

import (
	"math"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
)

// MaxSystemCallSize is MAX_RW_COUNT, to which the kernel shortens a write.
const MaxSystemCallSize = 0x7ffff000

// StatusStale is ESTALE, after which the kernel repeats a path walk once.
const StatusStale = fuse.Status(unix.ESTALE)

// ProtocolOptions are the FUSE capabilities of every connection, including those of the probes.
var ProtocolOptions = fuse.MountOptions{
	EnableLocks: true,
	// READDIRPLUS would fetch attributes that a zero timeout makes useless.
	DisableReadDirPlus: true,
	// Asynchronous readahead, or a full background queue, would let close return
	// before its RELEASE is queued, which DrainReleases relies on.
	SyncRead:      true,
	MaxBackground: math.MaxUint16,
	// The server's system calls truncate, apply the umask and clear setuid bits.
	// CAP_POSIX_ACL is absent since it implies default_permissions; ACLs pass
	// through as extended attributes.
	ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_DONT_MASK | fuse.CAP_HANDLE_KILLPRIV |
		fuse.CAP_DIRECT_IO_ALLOW_MMAP | fuse.CAP_NO_EXPORT_SUPPORT,
	DisabledCapabilities: fuse.CAP_PASSTHROUGH,
}

// Device is the superblock of one volume.
type Device struct {
	// Connection is set before the first request.
	*fusedev.Connection
	number atomic.Uint64
}

// GetNumber returns st_dev, or zero until the volume is mounted.
func (d *Device) GetNumber() uint64 { return d.number.Load() }

// SetNumber records st_dev.
func (d *Device) SetNumber(number uint64) { d.number.Store(number) }
