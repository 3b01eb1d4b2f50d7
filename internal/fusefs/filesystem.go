package fusefs

import (
	"context"
	"log/slog"
	"math"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/client"
	"nelmark.example/nelfs/internal/fusedev"
	"nelmark.example/nelfs/internal/protocol"
)

const statusStale = fuse.Status(unix.ESTALE)

// volumeClient is the part of client.Client that a fileSystem uses.
type volumeClient interface {
	Call(request *protocol.Request) (*protocol.Reply, error)
	WaitForLock(ctx context.Context, request *protocol.Request) error
	Release(file protocol.FileID, kinds protocol.HoldSet)
	NewWriter() *client.Writer
}

// fileSystem serves one volume. It implements fuse.RawFileSystem and
// client.Kernel. Only a lock wait heeds its cancel channel: a signal never
// abandons any other call.
//
// Lock order: thread.mu, lockTable.retryMu, then any one of the tables' mutexes,
// which are never held during I/O.
type fileSystem struct {
	fuse.RawFileSystem // ENOSYS for the rest
	client             volumeClient
	device             *fusedev.Connection
	logger             *slog.Logger
	isForwarding       bool
	deviceNumber       atomic.Uint64 // st_dev

	nodes       *nodeTable
	handles     handleTable
	locks       lockTable
	threads     threadTable
	writeMemory *semaphore.Weighted // bytes copied from callers for whole writes
}

var protocolOptions = fuse.MountOptions{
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

// mountFileSystem mounts the volume at path within options.Mountpoint.
func mountFileSystem(client volumeClient, path string, options Options) (*fileSystem, error) {
	mountpoint := filepath.Join(options.Mountpoint, path)
	logger := options.Logger.With("mountpoint", mountpoint)
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		client:        client,
		logger:        logger,
		isForwarding:  !options.DisableForwarding,
		nodes:         newNodeTable(filepath.Base(mountpoint)),
		handles:       handleTable{byID: map[uint64]*handle{}},
		locks:         lockTable{byNode: map[*node]map[lockOwner]heldLock{}},
		threads:       threadTable{byID: map[uint32]*thread{}},
		writeMemory:   semaphore.NewWeighted(protocol.MaxWriteSize),
	}
	var err error
	fs.device, err = fusedev.New(fs, fusedev.Options{
		Source: "nelfs:" + path, Mountpoint: mountpoint, Flags: mountFlags, Protocol: protocolOptions, Logger: logger,
		DisableIOUring: options.DisableIOUring,
	})
	if err != nil {
		return nil, err
	}
	if err := fs.device.Mount(); err != nil {
		return nil, err
	}
	var root unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, mountpoint, unix.AT_STATX_DONT_SYNC, 0, &root) // zero only refuses libnelfs.so
	fs.deviceNumber.Store(unix.Mkdev(root.Dev_major, root.Dev_minor))
	go fs.runPeriodically(fs.evictUnusedNodes)
	go fs.runPeriodically(fs.closeIdleThreads)
	go fs.runPeriodically(func() { fs.retryUnlocks() })
	return fs, nil
}

// runPeriodically calls task once a second until the volume is unmounted, and
// then a last time.
func (fs *fileSystem) runPeriodically(task func()) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			task()
		case <-fs.device.Done():
			task()
			return
		}
	}
}

// send makes one call. The reply is nil if the outcome is unknown.
func (fs *fileSystem) send(request *protocol.Request) (*protocol.Reply, fuse.Status) {
	return convertResult(fs.client.Call(request))
}

func convertResult(reply *protocol.Reply, err error) (*protocol.Reply, fuse.Status) {
	if err != nil {
		return nil, fuse.ToStatus(err)
	}
	return reply, getStatus(reply)
}

func getStatus(reply *protocol.Reply) fuse.Status {
	if reply.Errno == unix.ENOSYS { // the kernel would stop asking, and permit every access(2)
		return fuse.ENOTSUP
	}
	return fuse.Status(reply.Errno)
}

// releaseHolds releases the holds of reply that nothing has taken over.
func (fs *fileSystem) releaseHolds(reply *protocol.Reply) {
	if kinds := takeHolds(reply, ^protocol.HoldPages); kinds != 0 {
		fs.client.Release(reply.GrantedFile, kinds)
	}
}

// takeHolds removes those of kinds that reply has, and returns them.
func takeHolds(reply *protocol.Reply, kinds protocol.HoldSet) protocol.HoldSet {
	kinds &= reply.Granted
	reply.Granted &^= kinds
	return kinds
}

func (fs *fileSystem) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(unix.ENOTTY)
}
