package caller

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
)

// An empty read of io_uring makes no FUSE request, so only the submission queue shows it.

// maxQueueSize is the size of IORING_MAX_ENTRIES entries of 128 bytes.
const maxQueueSize = 32768 * 128

// MayHaveEmptyRingRead reports whether a submission queue of the thread's process has a read at the position of
// descriptor, completed or not, that may be empty. That includes every vector, which the program may have reused.
func (t *Thread) MayHaveEmptyRingRead(descriptor int32) bool {
	const readVector, readFixed, readVectorFixed, selectsBuffer = 1, 4, 60, 1 << 5
	mayBeEmptyRead := func(e uring.Entry) bool {
		isEmpty := (e.Opcode == uring.OpRead || e.Opcode == readFixed) && (e.Length == 0 || e.Flags&selectsBuffer != 0)
		return e.FD == descriptor && e.Offset == filePosition && (isEmpty || e.Opcode == readVector || e.Opcode == readVectorFixed)
	}
	content, _ := readProcFile(fmt.Sprintf("/proc/%d/maps", t.id))
	for line := range strings.Lines(string(content)) {
		var start, end, offset uint64
		if !strings.HasSuffix(line, " anon_inode:[io_uring]\n") {
			continue
		} else if _, err := fmt.Sscanf(line, "%x-%x %s %x", &start, &end, new(string), &offset); err != nil || offset != uring.SubmissionsOffset {
			continue
		}
		queue := make([]byte, min(end-start, maxQueueSize))
		if slices.ContainsFunc(uring.CastEntries(t.Gather(queue, unix.RemoteIovec{Base: uintptr(start), Len: len(queue)})), mayBeEmptyRead) {
			return true
		}
	}
	return false
}
