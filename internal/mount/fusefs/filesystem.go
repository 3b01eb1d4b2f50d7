// Package fusefs presents volumes as FUSE mounts. It has the handlers, which call one package for each mechanism:
//
//	fusefs ─┬─► library ───► pathwalk
//	        ├─► dentry ────► pathwalk
//	        ├─► asyncio ───► pagecache
//	        ├─► linkcount ─► pagecache
//	        └─► locks, deadline
//	below those: isize ─► upcall ─► remote ─► inode; selfcall; kernel
//
// Invariants: every entry and attribute timeout is zero, read and write bypass the page cache, and
// the server makes every permission decision. docs/reference/kernel-state.md lists what the kernel caches even so.
//
// Lock order: the caller's upcall.Thread, the locks of one mechanism in the order that its package
// states, and then the lock of inode.Table or of handleTable, which are never held during I/O.
package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/mount/asyncio"
	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/deadline"
	"nelmark.example/nelfs/internal/mount/dentry"
	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/library"
	"nelmark.example/nelfs/internal/mount/linkcount"
	"nelmark.example/nelfs/internal/mount/locks"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/mount/profile"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// volumeClient is the part of client.Client that a fileSystem uses.
type volumeClient interface {
	remote.Client
	pagecache.Client
	GetTimeouts() *expiry.Tracker
	WaitForLock(ctx context.Context, request *protocol.Request) error
	NewWriter() *client.Writer
	WaitForWriteback(file protocol.FileID, threadID uint32) error
	FlushPages(file protocol.FileID, threadID uint32) error
}

// fileSystem serves one volume. It implements fuse.RawFileSystem and
// recalls.Kernel. Only a lock wait heeds its cancel channel. Of the other
// calls, a fatal signal ends those whose request has a waiting thread.
type fileSystem struct {
	fuse.RawFileSystem // ENOSYS for the rest
	client             volumeClient
	device             *kernel.Device
	logger             *slog.Logger

	nodes      *inode.Table
	handles    handleTable
	threads    upcall.ThreadTable[threadState]
	server     *remote.Volume
	ownCalls   *selfcall.Runner
	walker     *pathwalk.Walker
	pages      *pagecache.Manager
	dentries   *dentry.Tracker
	links      *linkcount.Table
	locks      *locks.Table
	transfers  *asyncio.Dispatcher
	library    *library.Server
	calls      *deadline.Tracker
	readMemory *semaphore.Weighted // bytes of splitReads above 2 MiB
}

// newFileSystem returns the file system for the volume at path within
// options.Mountpoint, and the options for its connection.
func newFileSystem(client volumeClient, path string, options Options) (*fileSystem, fusedev.Options) {
	mountpoint := filepath.Join(options.Mountpoint, path)
	logger := options.Logger.With("mountpoint", mountpoint)
	if err := caller.TrackSystemCalls(); err != nil {
		logger.Warn("each path component costs a round trip", "error", err, "remedy", caller.TrackingRemedy)
	}
	if _, err := kernel.EnableAnnotation(); err != nil {
		logger.Warn("io_uring gives EOPNOTSUPP, since requests have no annotation", "error", err, "remedy", annotation.Remedy)
	}
	device, nodes := new(kernel.Device), inode.NewTable(filepath.Base(mountpoint), pagecache.AllocateNode)
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		client:        client,
		device:        device,
		logger:        logger,
		nodes:         nodes,
		handles:       handleTable{byID: map[uint64]*openHandle{}},
		ownCalls:      selfcall.NewRunner(device, logger),
		calls:         deadline.NewTracker(client.GetTimeouts(), device),
		readMemory:    semaphore.NewWeighted(protocol.MaxWriteSize),
	}
	fs.server = remote.NewVolume(client, device, nodes, logger, options.Subdirectory, func() { fs.locks.FlushUnlocks() }) // a failure is a further outage
	fs.locks = locks.NewTable(fs.server)
	fs.pages = pagecache.NewManager(client, nodes, fs.server, device, fs.ownCalls, logger)
	fs.dentries = dentry.NewTracker(nodes, fs.server, device, fs.ownCalls, &fs.threads, logger)
	fs.links = linkcount.NewTable(nodes, fs.pages)
	fs.walker = pathwalk.NewWalker(nodes, fs.server, device, fs.ownCalls, fs.dentries.IsCovered, !options.DisableForwarding)
	fs.transfers = asyncio.NewDispatcher(fs.pages, device, fs.ownCalls, logger, func(header *fuse.InHeader) *upcall.Request { return fs.beginUpcall(header).Request })
	fs.library = library.NewServer(device, fs.walker)
	return fs, fusedev.Options{
		Source: options.getSource(path), Mountpoint: mountpoint, Flags: options.Flags | mountFlags, Protocol: kernel.ProtocolOptions, Logger: logger,
		GetDeviceNumber: device.GetNumber,
	}
}

// mountFileSystem mounts the volume at path within options.Mountpoint.
func mountFileSystem(client volumeClient, path string, options Options) (*fileSystem, error) {
	fs, deviceOptions := newFileSystem(client, path, options)
	err := fs.server.CheckRoot()
	if err != nil {
		return nil, err
	}
	if fs.device.Connection, err = fusedev.New(recallBarrier{fs}, deviceOptions); err != nil {
		return nil, err
	}
	if err := fs.device.Mount(); err != nil {
		return nil, err
	}
	var root unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, deviceOptions.Mountpoint, unix.AT_STATX_DONT_SYNC, 0, &root); err != nil { // makes no upcall
		return nil, errors.Join(&os.PathError{Op: "statx", Path: deviceOptions.Mountpoint, Err: err}, fs.device.Unmount())
	}
	fs.device.SetNumber(unix.Mkdev(root.Dev_major, root.Dev_minor))
	fs.pages.SetFaultWindow()
	fs.pages.CacheHiddenDirectory()
	fs.startPeriodicTasks()
	return fs, nil
}

func (fs *fileSystem) startPeriodicTasks() {
	for _, inherited := range fs.handles.listAll() { // in place of the timers of a predecessor
		if inherited.Holds&protocol.HoldExecute != 0 {
			fs.dentries.ScheduleProgramWatch(inherited.Handle)
		}
	}
	go fs.runPeriodically(fs.evictUnusedNodes)
	go fs.runPeriodically(func() {
		if !fs.handles.isEmpty() {
			fs.pages.RestoreHiddenDirectory()
		}
	})
	go fs.runPeriodically(fs.closeIdleThreads)
	go fs.runPeriodically(fs.calls.UpdateOldestStart)
	go fs.runPeriodically(fs.device.RenewPageTimer)
	go fs.runPeriodically(fs.links.ExtendBlockedLinks)
	go fs.runPeriodically(func() { fs.locks.RetryUnlocks() })
}

// runPeriodically calls task once a second until the volume is unmounted, and
// then a last time.
func (fs *fileSystem) runPeriodically(task func()) {
	for {
		select {
		case <-time.After(monotime.UntilNextTick(time.Second)):
			task()
		case <-fs.device.Done():
			task()
			return
		}
	}
}

func (fs *fileSystem) Ioctl(<-chan struct{}, *fuse.IoctlIn, []byte, *fuse.IoctlOut, []byte) fuse.Status {
	return fuse.Status(unix.ENOTTY)
}

// BeginRequest implements fusedev.RequestObserver.
func (fs *fileSystem) BeginRequest(header fuse.InHeader) {
	profile.BeginRequest(&header)
	fs.calls.BeginRequest(header)
}

// EndRequest implements fusedev.RequestObserver.
func (fs *fileSystem) EndRequest(header fuse.InHeader) {
	fs.calls.EndRequest(header)
	profile.EndRequest(&header)
}

// FindCallStart implements client.CallInspector.
func (fs *fileSystem) FindCallStart(threadID uint32) (time.Time, bool) {
	return fs.calls.FindCallStart(threadID)
}
