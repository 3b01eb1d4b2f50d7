package caller

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// MaxVectorLength is UIO_MAXIOV.
const MaxVectorLength = 1024

// Gather fills data from the regions of the thread's memory, up to the first
// unreadable page, and returns the part that it filled.
func (t *Thread) Gather(data []byte, regions ...unix.RemoteIovec) []byte {
	if len(data) == 0 {
		return nil
	}
	local := unix.Iovec{Base: &data[0]}
	local.SetLen(len(data))
	size, _ := unix.ProcessVMReadv(t.id, []unix.Iovec{local}, regions, 0) // -1 after an error
	return data[:max(size, 0)]
}

// readString returns the C string at address, or "" if it is not a valid path.
// It touches no page beyond the string's last, which might be expensive to fault.
func (t *Thread) readString(address uint64) string {
	buffer := t.getBuffer()
	pageSize := uint64(os.Getpagesize())
	for length := uint64(0); address != 0 && length < unix.PathMax; {
		// Most paths fit the first read, which is kept short.
		size := min(pageSize-(address+length)%pageSize, unix.PathMax-length, 256+16*length)
		part := t.Gather(buffer[length:length+size], unix.RemoteIovec{Base: uintptr(address + length), Len: int(size)})
		if end := bytes.IndexByte(part, 0); end >= 0 {
			return string(buffer[:length+uint64(end)])
		}
		if uint64(len(part)) < size {
			break
		}
		length += size
	}
	return ""
}

// ReadPaths returns the path arguments of call. One that the call does not have,
// or that cannot be read, is empty.
func (t *Thread) ReadPaths(call *SystemCall) [2]string {
	signature := signatures[call.Number]
	if call.Kind == KindUnknown {
		return [2]string{}
	}
	return [2]string{t.readString(call.getArgument(signature.path)), t.readString(call.getArgument(signature.secondPath))}
}

// ReadOpenHowFlags returns the O_ flags of a KindOpenHow, as they are now.
func (t *Thread) ReadOpenHowFlags(call *SystemCall) (flags uint32, ok bool) {
	field := t.Gather(make([]byte, 8), unix.RemoteIovec{Base: uintptr(call.Arguments[2]), Len: 8})
	if len(field) < 8 {
		return 0, false
	}
	return uint32(binary.NativeEndian.Uint64(field)), true
}

// ReadXattrName returns the attribute that a getxattr or lgetxattr asks for, and otherwise "".
func (t *Thread) ReadXattrName(call *SystemCall) string {
	if call.Number != unix.SYS_GETXATTR && call.Number != unix.SYS_LGETXATTR {
		return ""
	}
	return t.readString(call.Arguments[1])
}

// Buffer is the memory that a write takes its data from.
type Buffer struct {
	Regions []unix.RemoteIovec
	Size    uint64
}

func makeBuffer(address, size uint64) Buffer {
	return Buffer{[]unix.RemoteIovec{{Base: uintptr(address), Len: int(size)}}, size}
}

func (t *Thread) readVector(address, count uint64, isCompat bool) (buffer Buffer) {
	for words := t.readWords(address, 2*min(count, MaxVectorLength), isCompat); len(words) >= 2; words = words[2:] {
		buffer.Regions = append(buffer.Regions, unix.RemoteIovec{Base: uintptr(words[0]), Len: int(words[1])})
		buffer.Size += words[1]
	}
	return buffer
}

// ReadWriteBuffer returns the buffer of a KindWrite or KindWriteVector, and otherwise an empty one.
func (t *Thread) ReadWriteBuffer(call *TransferCall) Buffer {
	switch call.Kind {
	case KindWrite:
		return makeBuffer(call.Arguments[1], call.Arguments[2])
	case KindWriteVector:
		return t.readVector(call.Arguments[1], call.Arguments[2], call.isCompat)
	}
	return Buffer{}
}

// ReadFileSizeLimit returns the thread's RLIMIT_FSIZE, or zero if it cannot be read.
func (t *Thread) ReadFileSizeLimit() uint64 {
	// prlimit would need CAP_SYS_RESOURCE for another user's process.
	limits := procFile{name: "limits"}
	defer limits.close()
	content, _ := t.readFile(&limits)
	_, rest, _ := bytes.Cut(content, []byte("\nMax file size"))
	softLimit, _, _ := bytes.Cut(bytes.TrimSpace(rest), []byte(" "))
	if string(softLimit) == "unlimited" {
		return math.MaxUint64
	}
	limit, _ := strconv.ParseUint(string(softLimit), 10, 64)
	return limit
}
