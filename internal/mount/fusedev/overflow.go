package fusedev

import (
	"bytes"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Requests beyond the workers are not queued, because a handler may wait for a
// later request. Each gets a goroutine and only the memory that it uses, which
// is less than the kernel's stack for the thread that waits for it.

const (
	forgetOpcode, batchForgetOpcode  = 2, 42
	getXattrOpcode, listXattrOpcode  = 22, 23
	readDirOpcode, readDirPlusOpcode = 28, 44
	readLinkOpcode, ioctlOpcode      = 5, 39

	// maxFixedReplySize bounds a reply without a payload.
	maxFixedReplySize = 512
	// A larger reply gets a mapping. Unmapping that interrupts every CPU that runs a thread of the process.
	maxAllocatedPayloadSize = 8 << 10
	// forgetTimeout bounds a reader's wait for a FORGET, which the gate may park.
	forgetTimeout = 20 * time.Millisecond
)

// startOverflowHandler handles next without its reader's buffer. No thread waits
// for a FORGET, so the reader does, and meanwhile the kernel batches the others.
func (c *Connection) startOverflowHandler(next request) {
	opcode, done := next.getHeader().Opcode, make(chan struct{})
	next.message = bytes.Clone(next.message)
	go func() {
		defer close(done)
		c.handleWithoutBuffer(next)
	}()
	if opcode == forgetOpcode || opcode == batchForgetOpcode {
		select {
		case <-done:
		case <-time.After(forgetTimeout):
		}
	}
}

// handleWithoutBuffer answers a request that owns its message.
func (c *Connection) handleWithoutBuffer(next request) {
	if size := getMaxPayloadSize(next.getHeader()); size <= maxAllocatedPayloadSize {
		c.handleRequestWith(next, make([]byte, maxFixedReplySize+size), c.write)
		return
	}
	output, err := mapBuffer()
	if err != nil {
		c.handleRequest(next, new(buffer))
		return
	}
	c.handleRequest(next, output)
	_ = unix.Munmap(output[:]) // it is a whole mapping
}

// getMaxPayloadSize bounds the variable part of the reply to the request that starts with header.
func getMaxPayloadSize(header *fuse.InHeader) uint32 {
	switch header.Opcode {
	case readOpcode, readDirOpcode, readDirPlusOpcode:
		return (*fuse.ReadIn)(unsafe.Pointer(header)).Size
	case getXattrOpcode, listXattrOpcode:
		return (*fuse.GetXAttrIn)(unsafe.Pointer(header)).Size
	case readLinkOpcode, ioctlOpcode:
		return MaxDataSize
	}
	return 0
}

// mapBuffer returns a buffer that takes only the memory that is used, and does not raise the garbage collector's target.
func mapBuffer() (*buffer, error) {
	memory, err := unix.Mmap(-1, 0, len(buffer{}), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, err
	}
	return (*buffer)(memory), nil
}
