package fusefs

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// minFinalReadTime is the wait after which a second one could exceed the 30 s of a system call.
const minFinalReadTime = 5 * time.Second

// readTimeout is a READ into the page cache that has waited for another client, and failed.
type readTimeout struct {
	thread uint32
	end    int64 // for isBefore
}

// readPagesOnce is readPages, but fails the READ with which the kernel repeats
// a readahead that has timed out (filemap_read_folio).
func (fs *fileSystem) readPagesOnce(source *handle, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	const statusTimeout = fuse.Status(unix.ETIMEDOUT)
	lastTimeout := &source.node.size.tail.lastTimeout
	if latest := lastTimeout.Load(); latest != nil && latest.thread == in.Pid && isBefore(latest.end) {
		lastTimeout.CompareAndSwap(latest, nil)
		return nil, statusTimeout
	}
	start := time.Now()
	reply, status := fs.readPages(source, in, request, output)
	if status == statusTimeout && time.Since(start) >= minFinalReadTime {
		lastTimeout.Store(&readTimeout{in.Pid, int64(time.Since(processStart) + replyApplyTime)})
	}
	return reply, status
}
