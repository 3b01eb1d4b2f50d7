package caller

import (
	"bytes"
	"errors"
	"math"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
)

// filePosition is the offset -1.
const filePosition = math.MaxUint64

// ReadDestination returns the buffer of a read, a pread or one of their vector forms, and otherwise an empty one.
func (t *Thread) ReadDestination(call *TransferCall) Buffer {
	if call.StackPointer == 0 { // undetermined, although zero is the number of read on amd64
		return Buffer{}
	}
	switch call.Number {
	case unix.SYS_READ, unix.SYS_PREAD64:
		return makeBuffer(call.Arguments[1], call.Arguments[2])
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return t.readVector(call.Arguments[1], call.Arguments[2], call.isCompat)
	}
	return Buffer{}
}

// ReadStartOffset returns the file offset of the first byte of a call that has a destination,
// or false if its descriptor is closed. The kernel advances the file position when the call ends.
func (t *Thread) ReadStartOffset(transfer *Transfer) (offset uint64, ok bool) {
	if transfer.IsAnnotated() {
		return transfer.StartOffset, true
	}
	call := &transfer.Call
	halves := call.Arguments[3:]
	if call.isCompat && call.Number == unix.SYS_PREAD64 && runtime.GOARCH == "arm64" { // a register pair starts at an even one
		halves = halves[1:]
	}
	offset = halves[0]
	if call.isCompat {
		offset = uint64(uint32(halves[0])) | halves[1]<<32
	}
	if call.Number == unix.SYS_READ || call.Number == unix.SYS_READV || offset == filePosition {
		return t.ReadPosition(int32(call.Arguments[0]))
	}
	return offset, true
}

// SliceRegions returns the regions that hold size bytes of b from offset on.
func (b Buffer) SliceRegions(offset, size uint64) []unix.RemoteIovec {
	return annotation.SliceRegions(b.Regions, offset, size)
}

// maxStoreAttemptCount bounds the consecutive stores to one address that are not read back.
const maxStoreAttemptCount = 100

// ErrUnstableMemory means that a store was repeatedly overwritten or discarded.
var ErrUnstableMemory = errors.New("the stored bytes were repeatedly overwritten or discarded")

// Scatter stores data in regions, which have its size, and returns once it has read each byte back.
// A store pins its page too, so it is repeated if that page was dropped meanwhile. It uses no descriptor.
func (t *Thread) Scatter(data []byte, regions []unix.RemoteIovec) error {
	stored := make([]byte, len(data))
	for _, region := range regions { // one at a time, since they may overlap
		for attemptCount := 0; region.Len > 0; attemptCount++ {
			if attemptCount == maxStoreAttemptCount {
				return ErrUnstableMemory
			}
			local := unix.Iovec{Base: &data[0]}
			local.SetLen(region.Len)
			if _, err := unix.ProcessVMWritev(t.id, []unix.Iovec{local}, []unix.RemoteIovec{region}, 0); err != nil {
				return os.NewSyscallError("process_vm_writev", err)
			}
			if size := countEqualBytes(t.Gather(stored[:region.Len], region), data); size > 0 {
				region, data, attemptCount = unix.RemoteIovec{Base: region.Base + uintptr(size), Len: region.Len - size}, data[size:], 0
			}
		}
	}
	return nil
}

// countEqualBytes returns the length of the longest prefix of actual with which expected starts.
func countEqualBytes(actual, expected []byte) (count int) {
	if bytes.HasPrefix(expected, actual) {
		return len(actual)
	}
	for actual[count] == expected[count] {
		count++
	}
	return count
}
