package fusedev

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

// probeID is the node ID of a file that only the kernel and this package know.
// A kick is the kernel's answer to NOTIFY_RETRIEVE, which needs a regular file.
const probeID = math.MaxUint64 - 1

const ringSettingPath = "/sys/module/fuse/parameters/enable_uring"

// ringSet is the io_uring half of a Connection. FORGET, INTERRUPT and
// notifications still pass through /dev/fuse.
type ringSet struct {
	connection    *Connection
	descriptor    int // a duplicate of the device, open until entryCount is zero
	entryCount    sync.WaitGroup
	queues        []*queue
	probeThreadID atomic.Uint32 // the thread whose LOOKUP finds the probe file
	isActive      atomic.Bool   // the kernel uses the rings

	inheritedWatchList *os.File // has the probe's watch, if another process created that
}

// openWatchList returns the inotify descriptor whose watches keep the probe
// files in the kernel's memory. Unlike descriptors, they let umount succeed.
var openWatchList = sync.OnceValues(func() (int, error) { return unix.InotifyInit1(unix.IN_CLOEXEC) })

// canUseRings reports whether the kernel offers FUSE over io_uring to this process.
func canUseRings(options *Options) bool {
	setting, _ := os.ReadFile(ringSettingPath) // absent before Linux 6.14
	if options.DisableIOUring || !bytes.HasPrefix(setting, []byte("Y")) {
		return false
	}
	_, processorErr := startProcessors()
	_, watchErr := openWatchList()
	if err := errors.Join(processorErr, watchErr); err != nil {
		options.Logger.Warn("using /dev/fuse instead of io_uring", "error", err,
			"remedy", "run `nelfs doctor`, and do not restrict the CPUs of the mount")
		return false
	}
	return true
}

// start registers an entry for each CPU. The kernel holds requests back until then.
func (r *ringSet) start() error {
	if err := r.createQueues(); err != nil {
		return err
	}
	r.fillEmptyQueues()
	if err := r.createProbe(); err != nil {
		return err
	}
	r.drainQueues() // kicks have had no effect so far
	return nil
}

func (r *ringSet) createQueues() error {
	processors, err := startProcessors()
	if err != nil {
		return err
	}
	for _, p := range processors {
		r.queues = append(r.queues, &queue{rings: r, processor: p})
	}
	return r.connection.useDevice(func(descriptor int) (err error) {
		r.descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
}

// fillEmptyQueues registers a first entry where there is none. No dispatcher uses the queues yet.
func (r *ringSet) fillEmptyQueues() {
	for _, q := range r.queues {
		if len(q.entries) == 0 {
			r.entryCount.Add(1)
			q.processor.post(q.addEntry)
		}
	}
	go func() {
		r.entryCount.Wait()
		unix.Close(r.descriptor)
	}()
}

func (r *ringSet) createProbe() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	r.probeThreadID.Store(uint32(unix.Gettid()))
	defer r.probeThreadID.Store(0)
	watchList, _ := openWatchList()
	_, err := unix.InotifyAddWatch(watchList, r.connection.options.Mountpoint+"/probe", unix.IN_DELETE_SELF)
	if err != nil {
		return fmt.Errorf("start FUSE over io_uring (disable_io_uring avoids it): %w", os.NewSyscallError("inotify_add_watch", err))
	}
	return nil
}

var lastKickID atomic.Uint64

// makeKickID returns a request ID, which is even, beyond those that the kernel assigns.
func makeKickID() uint64 { return 1<<62 + lastKickID.Add(2) }

// sendKick queues a request on the calling thread's CPU.
func (r *ringSet) sendKick(id uint64) {
	r.connection.notify(fuse.NOTIFY_RETRIEVE_CACHE, fuse.NotifyRetrieveOut{NotifyUnique: id, Nodeid: probeID})
}

// drainQueues returns once every request that the kernel had queued at the call has been received.
func (r *ringSet) drainQueues() {
	if !r.isActive.Load() {
		return
	}
	var group sync.WaitGroup
	for _, q := range r.queues {
		group.Go(func() {
			if q.sweep() {
				q.sweep()
			}
		})
	}
	group.Wait()
}

// watchForInterrupt interrupts the lock wait in header if its caller has had a
// signal, until stop is called. With io_uring the kernel loses an INTERRUPT that
// comes before the handler has started; the caller's wait is then uninterruptible.
func (c *Connection) watchForInterrupt(header fuse.InHeader) (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for delay := 5 * time.Millisecond; ; delay = min(2*delay, time.Second) {
			select {
			case <-stopped:
				return
			case <-time.After(delay):
			}
			if caller.IsUninterruptible(header.Pid) {
				c.interruptHandler(header.Unique)
			}
		}
	}()
	return func() { close(stopped) }
}
