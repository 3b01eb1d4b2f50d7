package loopimage

import (
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	_ "nelmark.example/nelfs/internal/sys/stoptimer" // bounds a stop of the world beside blocked threads
)

const (
	// cacheProcessName is the os.Args[0] with which any program that links this package serves a writeCache.
	cacheProcessName = "nelfs-write-cache"
	// Setting powerLossAttribute on the cache's file cuts its power.
	powerLossAttribute = "user.power-loss"
	// While readErrorAttribute has a value that is not empty, every read fails.
	readErrorAttribute = "user.read-error"
	// latencyAttribute has the nanoseconds that each read and each flush take, as two numbers.
	latencyAttribute = "user.latency"
	// atomicBlockSize is the unit that the simulated disk never tears.
	atomicBlockSize = 4096
	// maxUnflushedSize is the capacity of the cache. A full cache flushes itself.
	maxUnflushedSize = 256 << 20
)

func init() {
	if os.Args[0] != cacheProcessName {
		return
	}
	cache := &writeCache{RawFileSystem: fuse.NewDefaultRawFileSystem(), image: os.NewFile(4, "image"), versions: map[int64][][]byte{}}
	server, err := fuse.NewServer(cache, "/dev/fd/3", &fuse.MountOptions{MaxWrite: 128 << 10})
	if err != nil {
		log.Fatal(err)
	}
	server.Serve()
	unix.Exit(0) // With the race detector, os.Exit sleeps for a second.
}

// writeCache is a FUSE file that behaves as a disk with a volatile write cache.
// A loop device turns each flush and FUA request into an fsync of that file. At a
// power loss, each block keeps any one of the contents that it has had since the
// last flush, independently of the others. So writes are dropped, torn and reordered.
type writeCache struct {
	fuse.RawFileSystem
	image *os.File // has the latest content of every block

	mu            sync.Mutex
	versions      map[int64][][]byte // by offset: a block's earlier contents, the flushed one first
	unflushedSize int
	hasLostPower  bool
	failsReads    bool
	latency       Latency
}

// mountWriteCache mounts a writeCache for image at path, and opens it. Its process
// keeps image open until the mount is gone. It is a process of its own, because
// one that is killed during I/O to its own FUSE mount can never exit.
func mountWriteCache(image *os.File, path string) (*os.File, error) {
	if err := errors.Join(DetachMounts(path), os.WriteFile(path, nil, 0o600)); err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	device := os.NewFile(uintptr(fd), "/dev/fuse")
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{cacheProcessName, path}, Dir: "/", Env: []string{"GOMAXPROCS=2"},
		ExtraFiles: []*os.File{device, image}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	err = unix.Mount(cacheProcessName, path, "fuse", unix.MS_NODEV|unix.MS_NOSUID, fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=0", fd, unix.S_IFREG))
	if err == nil {
		err = command.Start()
	}
	device.Close()
	if err != nil {
		return nil, fmt.Errorf("mount a write cache at %s: %w", path, err)
	}
	go func() { _ = command.Wait() }() // Its failure shows as I/O errors.
	// Older kernels size a loop device by the cached attributes, which are zero until this.
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDWR, 0)
}

// runRequest serializes requests, and fails all that follow a power loss.
func (c *writeCache) runRequest(request func() error) fuse.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hasLostPower {
		return fuse.EIO
	}
	return fuse.ToStatus(request())
}

func (c *writeCache) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	info, err := c.image.Stat()
	if err == nil {
		out.Attr = *fuse.ToAttr(info)
	}
	return fuse.ToStatus(err)
}

func (*writeCache) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (c *writeCache) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	return fuse.ReadResultData(buffer[:in.Size]), c.runRequest(func() error {
		if time.Sleep(c.latency.Read); c.failsReads {
			return unix.EIO
		}
		_, err := c.image.ReadAt(buffer[:in.Size], int64(in.Offset))
		return err
	})
}

func (c *writeCache) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return uint32(len(data)), c.runRequest(func() error {
		if c.unflushedSize > maxUnflushedSize {
			c.flushLocked()
		}
		offset := int64(in.Offset)
		start, end := offset&^(atomicBlockSize-1), (offset+int64(len(data))+atomicBlockSize-1)&^(atomicBlockSize-1)
		previous := make([]byte, end-start)
		if _, err := c.image.ReadAt(previous, start); err != nil {
			return err
		}
		for block := start; block < end; block += atomicBlockSize {
			c.versions[block] = append(c.versions[block], previous[block-start:][:atomicBlockSize])
		}
		c.unflushedSize += len(previous)
		_, err := c.image.WriteAt(data, offset)
		return err
	})
}

func (c *writeCache) Fsync(<-chan struct{}, *fuse.FsyncIn) fuse.Status {
	return c.runRequest(func() error {
		time.Sleep(c.latency.Flush)
		c.flushLocked()
		return nil
	})
}

func (c *writeCache) flushLocked() { c.versions, c.unflushedSize = map[int64][][]byte{}, 0 }

// SetXAttr switches read errors, sets the latency, or cuts the power. The share of blocks that revert varies between power
// losses, since some faults need a large write to survive whole, and others to vanish.
func (c *writeCache) SetXAttr(_ <-chan struct{}, _ *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if name == readErrorAttribute {
		return c.runRequest(func() error {
			c.failsReads = len(value) > 0
			return nil
		})
	}
	if name == latencyAttribute {
		return c.runRequest(func() error {
			_, err := fmt.Sscan(string(value), &c.latency.Read, &c.latency.Flush)
			return err
		})
	}
	if name != powerLossAttribute {
		return fuse.ENOTSUP
	}
	return c.runRequest(func() error {
		c.hasLostPower = true
		lossProbability := []float64{0.1, 0.5, 0.5, 1}[rand.N(4)]
		for offset, versions := range c.versions {
			if rand.Float64() >= lossProbability {
				continue
			}
			if _, err := c.image.WriteAt(versions[rand.N(len(versions))], offset); err != nil {
				return err
			}
		}
		return nil
	})
}
