package caller

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const maxVectorLength = 1024 // UIO_MAXIOV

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

// ReadWriteRegions returns the buffers of a KindWrite or KindWriteVector, and
// their total size.
func (t *Thread) ReadWriteRegions(call *SystemCall) (regions []unix.RemoteIovec, size uint64) {
	address, count := uintptr(call.Arguments[1]), call.Arguments[2]
	switch call.Kind {
	case KindWrite:
		return []unix.RemoteIovec{{Base: address, Len: int(count)}}, count
	case KindWriteVector:
		vectorSize := int(16 * min(count, maxVectorLength))
		vector := t.Gather(make([]byte, vectorSize), unix.RemoteIovec{Base: address, Len: vectorSize})
		for ; len(vector) >= 16; vector = vector[16:] {
			base, length := binary.NativeEndian.Uint64(vector), binary.NativeEndian.Uint64(vector[8:])
			regions = append(regions, unix.RemoteIovec{Base: uintptr(base), Len: int(length)})
			size += length
		}
	}
	return regions, size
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
