package fusedev

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/sys/spin"
)

const (
	// followTimeout is how long a follower keeps a CPU that its caller has left.
	followTimeout = 100 * time.Microsecond
	// maxRemoteCount polls in a row without a request from its own CPU end a follower.
	maxRemoteCount = 6
	// passTime is how long a follower waits for the worker that may just have read its request.
	passTime = 5 * time.Microsecond
	// overdueTime is how long a watcher leaves a request in a mailbox.
	overdueTime   = 50 * time.Microsecond
	maxPassedSize = 16 << 10
	// maxFollowerCount leaves workers for the other requests.
	maxFollowerCount = maxBufferCount * 3 / 4
	maxCPUCount      = 8 * unsafe.Sizeof(unix.CPUSet{})
)

// followerSet is the workers that each share a CPU with a caller, while other CPUs are idle.
// An upcall then costs two context switches and no interrupt (journal/run-to-completion.md).
//
// A follower replies as a spin.IdleThread. The caller preempts it there, and it
// resumes when the caller sleeps for its next request. The kernel has one queue, so
// whoever reads that request passes it to the follower's mailbox. A follower is not
// one of the readers, and a watcher takes back what it leaves in its mailbox.
type followerSet struct {
	count atomic.Int32
	byCPU [maxCPUCount]atomic.Pointer[follower]
	// byCaller is a hash table by thread ID, in which a collision costs only time.
	byCaller [256]atomic.Pointer[callerRoute]
}

type callerRoute struct {
	callerID uint32
	follower *follower
}

type follower struct {
	thread *spin.IdleThread
	// mailbox is emptyMailbox while the follower waits, and nil while it has a request or has ended.
	mailbox atomic.Pointer[passedRequest]
}

// passedRequest owns its message.
type passedRequest struct {
	request
	time time.Duration // since processStart
}

var emptyMailbox = new(passedRequest)

func (f *followerSet) isActive() bool { return f.count.Load() > 0 }

// hasRoom reports whether the followers leave the watchers a CPU. Otherwise readers alone are faster.
func (f *followerSet) hasRoom() bool {
	return spin.HasSpareCPUs() && (spin.HasIdleCPU() || int(f.count.Load()) < runtime.NumCPU()-1)
}

func (f *followerSet) getRoute(callerID uint32) *atomic.Pointer[callerRoute] {
	return &f.byCaller[callerID%uint32(len(f.byCaller))]
}

// passRequest reports whether the follower of the request's caller, unless that is reader, has taken it.
func (f *followerSet) passRequest(next request, reader *follower) bool {
	header := next.getHeader()
	route := f.getRoute(header.Pid).Load()
	if route == nil || route.callerID != header.Pid || route.follower == reader || !isAwaited(header) ||
		len(next.message) > maxPassedSize || route.follower.mailbox.Load() != emptyMailbox {
		return false
	}
	next.message = bytes.Clone(next.message)
	isTaken := route.follower.mailbox.CompareAndSwap(emptyMailbox, &passedRequest{next, time.Since(processStart)})
	if isTaken {
		route.follower.thread.StopPolling()
	}
	return isTaken
}

// takeOverdueRequest returns a request whose follower has not resumed, or nil.
func (f *followerSet) takeOverdueRequest() *passedRequest {
	now := time.Since(processStart)
	for cpu, remainingCount := 0, f.count.Load(); cpu < len(f.byCPU) && remainingCount > 0; cpu++ {
		owner := f.byCPU[cpu].Load()
		if owner == nil {
			continue
		}
		remainingCount--
		passed := owner.mailbox.Load()
		if passed != nil && passed != emptyMailbox && now-passed.time > overdueTime && owner.mailbox.CompareAndSwap(passed, nil) {
			return passed
		}
	}
	return nil
}

// isAwaited reports whether the request's caller sleeps until the reply.
func isAwaited(header *fuse.InHeader) bool {
	return header.Pid != 0 && header.Opcode != releaseOpcode
}

// findCallerCPU returns the CPU on which to wait for the next request of header's caller.
func findCallerCPU(header *fuse.InHeader) (cpu int, isUsable bool) {
	// ReadCPU would wait for an execve, which sends a FLUSH for each descriptor.
	if header.Pid == 0 || header.Opcode == flushOpcode {
		return 0, false
	}
	thread := caller.NewThread(header.Pid)
	defer thread.Close()
	cpu, err := thread.ReadCPU()
	return cpu, err == nil && spin.UsableCPUs.IsSet(cpu)
}

// followCaller follows the reply to header. It handles requests on that caller's
// CPU for as long as they come from there, unless another worker does.
func (c *Connection) followCaller(header *fuse.InHeader, input *buffer) {
	f := &c.followers
	if !spin.HasSpareCPUs() || !spin.HasIdleCPU() || !spin.CanUseIdlePolicy() || f.count.Load() >= maxFollowerCount {
		return
	}
	cpu, isUsable := findCallerCPU(header)
	if !isUsable {
		return
	}
	if other := f.byCPU[cpu].Load(); other != nil {
		f.getRoute(header.Pid).Store(&callerRoute{header.Pid, other})
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	self := &follower{thread: spin.NewIdleThread(-1)}
	defer self.thread.Close()
	isFirst := f.byCPU[cpu].CompareAndSwap(nil, self)
	if !isFirst {
		return
	}
	f.count.Add(1)
	f.getRoute(header.Pid).Store(&callerRoute{header.Pid, self})
	if pinThread(cpu) {
		c.serveOwnCPU(self, input)
	}
	f.count.Add(-1)
	f.byCPU[cpu].Store(nil)
	_ = unix.SchedSetaffinity(0, spin.UsableCPUs) // the kernel widens a mask that has no online CPU
}

// serveOwnCPU returns with a closed mailbox. It leaves any error of the device to the readers.
func (c *Connection) serveOwnCPU(self *follower, input *buffer) {
	polled, hasPolled, remoteCount := spin.PollResult{IsReadable: true}, false, 0
	// The kernel refuses an empty reply, so that only polls.
	writeAndPoll := func(reply []byte) error {
		polled, hasPolled = spin.PollResult{}, true
		self.mailbox.CompareAndSwap(nil, emptyMailbox)
		return c.useDevice(func(descriptor int) error {
			polled = self.thread.CallAndPoll(followTimeout, descriptor, unix.SYS_WRITE, uintptr(unsafe.Pointer(unsafe.SliceData(reply))), uintptr(len(reply)))
			if polled.Errno != 0 {
				return polled.Errno
			}
			return nil
		})
	}
	for {
		isUseful := polled.IsReadable && !polled.WasDelayed && remoteCount < maxRemoteCount && c.followers.hasRoom()
		next, hasRequest := c.receiveAsFollower(self, input, isUseful)
		if !hasRequest && !isUseful {
			return
		}
		hasPolled = false
		switch {
		case !hasRequest:
		case isAwaited(next.getHeader()):
			route := c.followers.getRoute(next.getHeader().Pid)
			c.handleRequestWith(next, input[:], writeAndPoll)
			if current := route.Load(); !polled.WasPreempted && current != nil && current.follower == self {
				route.Store(nil) // the caller has moved
			}
		default: // the caller may be running, and would delay the reply
			c.handleRequest(next, input)
		}
		if !hasPolled {
			_ = writeAndPoll(nil)
		}
		if remoteCount++; polled.WasPreempted && hasRequest {
			remoteCount = 0
		}
	}
}

// receiveAsFollower takes a request from the mailbox or, if mayRead, from the device.
// It closes the mailbox, unless it may read and finds nothing.
func (c *Connection) receiveAsFollower(self *follower, input *buffer, mayRead bool) (next request, hasRequest bool) {
	hasMail := func() bool {
		passed := self.mailbox.Load()
		return passed != nil && passed != emptyMailbox
	}
	if mayRead && !hasMail() {
		var err error
		next, err = c.receive(input)
		hasRequest = err == nil && !c.followers.passRequest(next, self)
		if err == nil {
			c.readers.summonWatcher()
		}
		for start := time.Now(); !hasRequest && !hasMail(); {
			if time.Since(start) > passTime {
				return request{}, false
			}
		}
	}
	switch passed := self.mailbox.Swap(nil); {
	case passed == nil, passed == emptyMailbox:
	case hasRequest:
		go c.handleWithoutBuffer(passed.request)
	default:
		return passed.request, true
	}
	return next, hasRequest
}

// pinThread moves the calling thread to cpu, and returns false if that is offline.
func pinThread(cpu int) bool {
	var only unix.CPUSet
	only.Set(cpu)
	return unix.SchedSetaffinity(0, &only) == nil
}
