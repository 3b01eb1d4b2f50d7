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

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/deadline"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// volumeClient is the part of client.Client that a fileSystem uses.
type volumeClient interface {
	Call(request *protocol.Request) (*protocol.Reply, error)
	ReadParts(request *protocol.Request, expectedSize uint64, head []byte) (*protocol.Reply, client.ReadTail, error)
	WaitForLock(ctx context.Context, request *protocol.Request) error
	Release(file protocol.FileID, kinds protocol.HoldSet)
	NewWriter() *client.Writer
	GetSession() uint64
	WriteBack(request *protocol.Request, mayWriteBehind bool) error
	WaitForWriteback(file protocol.FileID) error
	RecordPageLoss(file protocol.FileID, cause unix.Errno)
	FlushPages(file protocol.FileID) error
	HasOverdueRecalls() bool
	WaitForOverdueRecalls(file protocol.FileID) error
	deadline.Client
}

// fileSystem serves one volume. It implements fuse.RawFileSystem and
// client.Kernel. Only a lock wait heeds its cancel channel. Of the other
// calls, a fatal signal ends those whose request has a waiting thread.
//
// Lock order: thread.mu, lockTable.retryMu, then any one of the tables' mutexes,
// which are never held during I/O.
type fileSystem struct {
	fuse.RawFileSystem // ENOSYS for the rest
	client             volumeClient
	device             *kernel.Device
	logger             *slog.Logger
	isForwarding       bool
	root               subdirectory

	nodes         *nodeTable
	handles       handleTable
	locks         lockTable
	threads       threadTable
	links         linkTable
	calls         *deadline.Tracker
	ownCallTokens chan struct{}       // see maxOwnCallCount
	writeMemory   *semaphore.Weighted // bytes copied from callers for whole writes
	readMemory    *semaphore.Weighted // bytes of splitReads above 2 MiB
}

// newFileSystem returns the file system for the volume at path within
// options.Mountpoint, and the options for its connection.
func newFileSystem(client volumeClient, path string, options Options) (*fileSystem, fusedev.Options) {
	mountpoint := filepath.Join(options.Mountpoint, path)
	logger := options.Logger.With("mountpoint", mountpoint)
	if err := caller.TrackSystemCalls(); err != nil {
		logger.Warn("each path component costs a round trip", "error", err, "remedy", caller.TrackingRemedy)
	}
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		client:        client,
		logger:        logger,
		device:        new(kernel.Device),
		isForwarding:  !options.DisableForwarding,
		root:          subdirectory{path: options.Subdirectory},
		nodes:         newNodeTable(filepath.Base(mountpoint)),
		handles:       handleTable{byID: map[uint64]*handle{}},
		locks:         newLockTable(),
		ownCallTokens: make(chan struct{}, maxOwnCallCount),
		writeMemory:   semaphore.NewWeighted(protocol.MaxWriteSize),
		readMemory:    semaphore.NewWeighted(protocol.MaxWriteSize),
	}
	fs.calls = deadline.NewTracker(client, fs.device)
	return fs, fusedev.Options{
		Source: options.getSource(path), Mountpoint: mountpoint, Flags: options.Flags | mountFlags, Protocol: kernel.ProtocolOptions, Logger: logger,
		DisableIOUring: options.DisableIOUring,
	}
}

// mountFileSystem mounts the volume at path within options.Mountpoint.
func mountFileSystem(client volumeClient, path string, options Options) (*fileSystem, error) {
	fs, deviceOptions := newFileSystem(client, path, options)
	err := fs.checkRoot()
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
	fs.setFaultWindow()
	fs.cacheHiddenDirectory()
	fs.startPeriodicTasks()
	return fs, nil
}

func (fs *fileSystem) startPeriodicTasks() {
	fs.scheduleInheritedProgramWatches()
	go fs.runPeriodically(fs.evictUnusedNodes)
	go fs.runPeriodically(fs.restoreHiddenDirectory)
	go fs.runPeriodically(fs.closeIdleThreads)
	go fs.runPeriodically(fs.calls.UpdateOldestStart)
	go fs.runPeriodically(fs.device.RenewPageTimer)
	go fs.runPeriodically(func() { fs.links.extendLinks(isBlockedInLink) })
	go fs.runPeriodically(func() { fs.retryUnlocks() })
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
	return convertResult(fs.call(request))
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

// BeginRequest implements fusedev.RequestObserver.
func (fs *fileSystem) BeginRequest(header fuse.InHeader) { fs.calls.BeginRequest(header) }

// EndRequest implements fusedev.RequestObserver.
func (fs *fileSystem) EndRequest(header fuse.InHeader) { fs.calls.EndRequest(header) }
