package rpc

import (
	"os"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// MaxInlineSize is a total size of requests that fits in a socket's default send buffer.
const MaxInlineSize = 16 << 10

// FlushRequests writes on the calling goroutine only if isInline: the unanswered requests are
// within MaxInlineSize, so that the write cannot block past a call's timeout.
func (c *Conn) FlushRequests(isInline bool) {
	if isInline {
		c.Flush()
	} else {
		go c.Flush()
	}
}

// SendInline sends the only request of a direct connection from the calling thread. It never
// blocks, and keeps no reference to request: a goroutine writes what the socket has no room for.
func (c *Conn) SendInline(request *protocol.Request) {
	s := c.socket
	s.writeMu.Lock()
	s.isInline = true
	s.writeMu.Unlock()
	c.EnqueueRequest(request, true)
	c.Flush()

	s.writeMu.Lock()
	unsent := s.unsent
	s.isInline, s.unsent = false, nil
	if len(unsent) == 0 {
		s.writeMu.Unlock()
		return
	}
	go func() {
		defer s.writeMu.Unlock()
		if _, err := s.writeNow(unsent); err != nil {
			c.Close()
		}
	}()
}

// writeOrKeep is writeNow during SendInline.
func (s *socket) writeOrKeep(data []byte) (int, error) {
	var size int
	var errno unix.Errno
	if len(s.unsent) == 0 {
		err := s.control(func(descriptor uintptr) { size, errno = transfer(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL) })
		if err != nil {
			return 0, err
		}
	}
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("send", errno)
	}
	s.unsent = append(s.unsent, data[size:]...)
	return len(data), nil
}
