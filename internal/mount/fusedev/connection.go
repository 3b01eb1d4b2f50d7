// Package fusedev connects a fuse.RawFileSystem to the kernel through /dev/fuse. go-fuse decodes and
// dispatches the requests. The loops are here because go-fuse's own cannot serve a request on its caller's
// CPU, reserves a name in the root directory, and cannot tell when the kernel holds no more RELEASE requests.
package fusedev

import (
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// RootID is the node ID of the root directory in request headers. The kernel
// uses fuse.FUSE_ROOT_ID, under which go-fuse would intercept its reserved name.
const RootID = 2

// FileSystemType is the type that the mount table shows.
const FileSystemType = "fuse.nelfs"

// Options configure a Connection.
type Options struct {
	Source, Mountpoint string
	Flags              uintptr // MS_ flags
	Protocol           fuse.MountOptions
	Logger             *slog.Logger
	// GetDeviceNumber returns the mount's st_dev, or zero until that is known. Without it, only readers serve the mount.
	GetDeviceNumber func() uint64
}

// Connection is one mounted FUSE file system.
type Connection struct {
	options    Options
	device     *os.File
	descriptor int // of device
	// closeMu is held shared during each use of descriptor, and exclusively for ever from its close.
	closeMu sync.RWMutex
	server  *serverShards

	observer RequestObserver // may be nil

	readers       readerSet
	dispatch      dispatchState
	receivedCount atomic.Uint64 // requests that were read from /dev/fuse
	initialized   chan struct{} // closed after the reply to INIT
	done          chan struct{}
	closeOnce     sync.Once

	// receiveMu is held shared from the read of a request until it is counted in
	// releases, and exclusively to replace releases.
	receiveMu sync.RWMutex
	releases  *sync.WaitGroup // unfinished RELEASE requests

	writebacks writebackTable
	pagedNodes *pagedNodes

	// These serve a handoff to another process.
	gate            gate
	unansweredCount atomic.Int32 // of receivedCount
	initRequest     []byte
}

// New opens a connection that is not mounted yet.
func New(fileSystem fuse.RawFileSystem, options Options) (*Connection, error) {
	// The descriptor is blocking at first, which keeps it out of Go's poller.
	descriptor, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	return newConnection(fileSystem, options, descriptor)
}

func newConnection(fileSystem fuse.RawFileSystem, options Options, descriptor int) (*Connection, error) {
	paged, err := newPagedNodes()
	if err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	options.Protocol.MaxWrite = MaxDataSize
	// A handler that has panicked may hold a lock. After go-fuse's recovery, later calls would wait for it without a timeout.
	options.Protocol.PanicHandler = func(value any) fuse.Status { panic(value) }
	options.Protocol.Logger = slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn)
	c := &Connection{
		options:     options,
		descriptor:  descriptor,
		device:      os.NewFile(uintptr(descriptor), "/dev/fuse"),
		initialized: make(chan struct{}),
		server:      newServerShards(fileSystem, &options.Protocol),
		done:        make(chan struct{}),
		releases:    new(sync.WaitGroup),
		gate:        newGate(),
		pagedNodes:  paged,
	}
	c.observer, _ = fileSystem.(RequestObserver)
	if err := c.readers.open(); err != nil {
		c.device.Close()
		paged.close()
		return nil, fmt.Errorf("create the epoll instance for /dev/fuse: %w", err)
	}
	if options.GetDeviceNumber != nil {
		createOnce.Do(func() { go createDispatcher(options.Logger) })
	}
	return c, nil
}

// Mount mounts the file system for all users and starts serving it.
func (c *Connection) Mount() error {
	err := c.useDevice(func(descriptor int) error {
		if err := unix.SetNonblock(descriptor, true); err != nil {
			return err
		}
		data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,allow_other,max_read=%d",
			descriptor, unix.S_IFDIR, os.Geteuid(), os.Getegid(), MaxDataSize)
		return unix.Mount(c.options.Source, c.options.Mountpoint, FileSystemType, c.options.Flags, data)
	})
	if err != nil {
		c.close()
		return fmt.Errorf("mount %s (this needs CAP_SYS_ADMIN): %w", c.options.Mountpoint, err)
	}
	if err := c.startServing(); err != nil {
		_ = unix.Unmount(c.options.Mountpoint, unix.MNT_FORCE|unix.MNT_DETACH) // err says more
		c.close()
		return fmt.Errorf("mount %s: %w", c.options.Mountpoint, err)
	}
	return nil
}

func (c *Connection) startServing() error {
	c.startReader()
	select {
	case <-c.done:
		return unix.ENODEV
	case <-c.initialized:
		return nil
	}
}

// Unmount detaches the file system. Its remaining users get ENOTCONN.
func (c *Connection) Unmount() error {
	select {
	case <-c.done:
		return nil
	default:
	}
	if err := unix.Unmount(c.options.Mountpoint, unix.MNT_FORCE|unix.MNT_DETACH); err != nil {
		return fmt.Errorf("unmount %s: %w", c.options.Mountpoint, err)
	}
	<-c.done
	return nil
}

// GetMountpoint returns where the connection is mounted.
func (c *Connection) GetMountpoint() string { return c.options.Mountpoint }

// Done returns a channel that is closed when the kernel has ended the connection.
func (c *Connection) Done() <-chan struct{} { return c.done }

func (c *Connection) close() {
	c.closeOnce.Do(func() {
		if c.closeMu.TryLock() {
			c.device.Close()
		} else {
			go func() { // a notification may be waiting for a page
				c.closeMu.Lock()
				c.device.Close()
			}()
		}
		c.pagedNodes.close()
		close(c.done)
		go c.readers.closeWhenUnused()
	})
}

// useDevice calls use with the descriptor, or returns ENODEV after close.
func (c *Connection) useDevice(use func(descriptor int) error) error {
	if !c.closeMu.TryRLock() {
		return unix.ENODEV
	}
	defer c.closeMu.RUnlock()
	return use(c.descriptor)
}

// write sends one reply or notification.
func (c *Connection) write(message []byte) error {
	return c.useDevice(func(descriptor int) error {
		_, err := unix.Write(descriptor, message)
		return err
	})
}
