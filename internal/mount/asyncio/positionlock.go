package asyncio

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/sys/faultgate"
	"nelmark.example/nelfs/internal/sys/privatethread"
)

// readv and writev take the file's f_pos_lock, copy its position, read their vector, and finally
// store the copy. So one that blocks on its vector, which then turns out to be empty, delays every
// lseek, read and write on that open file, and undoes any store that io_uring makes meanwhile.

const (
	// positionTimeout bounds each wait for a thread that needs only a CPU.
	positionTimeout = 10 * time.Second
	// contentionTimeout is how long another holder of f_pos_lock may keep it. That
	// holder may be a write, which waits for the inode lock of the request in progress.
	contentionTimeout = 200 * time.Millisecond
)

var (
	errNoDescriptor  = errors.New("the file is registered with the ring, or its descriptor has been closed")
	errPositionInUse = errors.New("another thread is using the file position")
)

// positionLock is a thread of the mount with a duplicate of a caller's descriptor.
// It is not safe for concurrent use. Its methods do not wait for the inode lock, and
// only the thread's closes, which nobody waits for under that lock, may need it.
type positionLock struct {
	original, duplicate int32
	thread              *caller.Thread
	systemCall          uintptr         // readv or writev, as the open mode permits
	commands            chan func()     // which the thread runs in order
	gate                *faultgate.Gate // non-nil while f_pos_lock is held
	closed              chan struct{}   // closed after the duplicates
}

// newPositionLock duplicates the submission's descriptor, which must still refer to the transfer's handle.
func (t *transfer) newPositionLock() (*positionLock, error) {
	if t.origin.Descriptor < 0 {
		return nil, errNoDescriptor
	}
	// A command has at most three successors before the next wait: see advance and close.
	l := &positionLock{original: t.origin.Descriptor, duplicate: -1, systemCall: unix.SYS_READV, commands: make(chan func(), 8), closed: make(chan struct{})}
	if t.operation == caller.Write {
		l.systemCall = unix.SYS_WRITEV
	}
	d, target, threadID := t.dispatcher, t.file, t.Header.Pid
	result := make(chan error, 1)
	go func() {
		defer close(l.closed)
		err := privatethread.Run(func() {
			ownID, call := uint32(unix.Gettid()), new(handleQuery)
			defer d.ownCalls.RegisterThread(call)()
			l.thread = caller.NewThread(ownID)
			duplicate, err := selfcall.DuplicateDescriptor(threadID, int(l.original))
			if err == nil {
				defer unix.Close(duplicate)
				l.duplicate = int32(duplicate)
				if !d.ownCalls.IsDescriptorOf(duplicate, target.Node) || call.identifyHandle(duplicate) != target.ID {
					err = errNoDescriptor
				}
			}
			result <- err
			for command := range l.commands {
				command()
			}
		})
		if err != nil {
			result <- err
		}
	}()
	var err error
	select {
	case err = <-result:
	case <-time.After(positionTimeout):
		err = unix.ETIMEDOUT
	}
	if err != nil {
		close(l.commands)
		return nil, err
	}
	return l, nil
}

// handleQuery is the state of a positionLock's calls on the mount.
type handleQuery struct{ handleID atomic.Uint64 }

// AnswerHandleQuery reports whether a GETLK is that of identifyHandle, and gives that its result.
func (d *Dispatcher) AnswerHandleQuery(in *fuse.LkIn) (isAnswered bool) {
	query := selfcall.FindState[handleQuery](d.ownCalls, in.Pid)
	if query != nil {
		query.handleID.Store(in.Fh)
	}
	return query != nil
}

// identifyHandle returns the ID of a descriptor's handle.
func (c *handleQuery) identifyHandle(descriptor int) uint64 {
	c.handleID.Store(0)
	_ = unix.FcntlFlock(uintptr(descriptor), unix.F_GETLK, &unix.Flock_t{Type: unix.F_RDLCK}) // only its request matters
	return c.handleID.Load()
}

func (l *positionLock) readPosition() (position uint64, ok bool) {
	return l.thread.ReadPosition(l.duplicate)
}

// seek queues a relative seek, so that a late one undoes no other thread's transfer.
func (l *positionLock) seek(delta int64) {
	l.commands <- func() { _, _ = unix.Seek(int(l.duplicate), delta, io.SeekCurrent) } // the result is an offset of a transfer
}

// advance adds delta to the position, and then holds f_pos_lock. After an error it has done neither.
func (l *positionLock) advance(delta int64) error {
	l.unlock()
	gate, err := faultgate.New()
	if err != nil {
		return err
	}
	l.seek(delta)
	address := gate.GetAddress()
	l.commands <- func() { _, _, _ = unix.Syscall(l.systemCall, uintptr(l.duplicate), address, 1) } // it transfers nothing
	l.gate = gate
	for start := time.Now(); !gate.WaitForFault(contentionTimeout); {
		if elapsed := time.Since(start); elapsed > positionTimeout || elapsed > contentionTimeout && l.thread.SampleKernelStack().ContainsAny("fdget_pos") {
			l.openGate()
			l.seek(-delta)
			return errPositionInUse
		}
	}
	return nil
}

func (l *positionLock) openGate() {
	l.gate.Open()
	l.commands <- l.gate.Close
	l.gate = nil
}

// unlock returns once the position has the value that advance gave it.
func (l *positionLock) unlock() {
	if l.gate != nil {
		l.openGate()
		done := make(chan struct{})
		l.commands <- func() { close(done) }
		<-done
	}
}

// close does not wait for the thread.
func (l *positionLock) close() {
	l.unlock()
	close(l.commands)
}
