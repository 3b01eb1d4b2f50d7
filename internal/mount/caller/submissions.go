package caller

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
)

// Operation is what a Submission does.
type Operation uint8

// The operations.
const (
	Read Operation = iota + 1
	Write
	Truncate
)

// FilePosition is the Submission.Offset -1.
const FilePosition = math.MaxUint64

// Submission is a request of io_uring or Linux AIO, as found in its process's memory.
type Submission struct {
	Operation   Operation
	Descriptor  int32  // negative for a file that is registered with the ring
	Offset      uint64 // of a Truncate: the new size
	Size        uint64 // zero if the submission does not contain it
	BufferCount uint64
	Flags       uint32 // RWF_ flags
	// StartsInWorker: the first attempt may be a worker's, and is nonblocking even so.
	StartsInWorker bool

	address            uint64 // of the buffer, or of the vector
	userData           uint64
	isVector, isCompat bool
	isAlone            bool // no other request of its ring is pending, or it is of Linux AIO
	mayBePending       bool // its ring has a pending request, or it is of Linux AIO
	hasStableVector    bool // it is of Linux AIO, whose io_submit has not returned
}

// HasCertainBuffer reports whether the descriptor, offset and buffer of s are those that the kernel uses.
func (s Submission) HasCertainBuffer() bool {
	return s.mayBePending && s.Descriptor >= 0 && s.Offset != FilePosition && (s.Size != 0 || s.isVector && s.hasStableVector)
}

// HasSameTransfer reports whether s and other read or write the same range of a file at the same addresses.
func (s Submission) HasSameTransfer(other Submission) bool {
	return s.Offset == other.Offset && s.Size == other.Size && s.address == other.address && s.BufferCount == other.BufferCount
}

// MayOverwriteVector reports whether s and other may both be pending with one vector, which then describes only
// the later. A program tells its pending requests apart by their user data, unless it sets none.
func (s Submission) MayOverwriteVector(other Submission) bool {
	return s.isVector && s.address == other.address && !s.isAlone && (s.userData != other.userData || s.userData == 0)
}

// ReadSubmissionBuffer returns the buffer that s refers to now.
func (t *Thread) ReadSubmissionBuffer(s Submission) Buffer {
	if s.isVector {
		return t.readVector(s.address, s.BufferCount, s.isCompat)
	}
	return makeBuffer(s.address, s.Size)
}

type opcode struct {
	operation Operation
	isVector  bool
}

// The opcodes of linux/io_uring.h and linux/aio_abi.h.
var (
	ringOpcodes = [256]opcode{
		1: {Read, true}, 2: {Write, true}, 4: {Read, false}, 5: {Write, false}, 22: {Read, false}, 23: {Write, false},
		55: {Truncate, false}, 60: {Read, true}, 61: {Write, true},
	}
	aioOpcodes = map[uint16]opcode{0: {Read, false}, 1: {Write, false}, 7: {Read, true}, 8: {Write, true}}
)

// The IOSQE_ flags.
const (
	entryFixedFile    = 1 << 0
	entryDrain        = 1 << 1
	entryAsync        = 1 << 4
	entryBufferSelect = 1 << 5
)

func (o opcode) makeSubmission(descriptor int32, address, offset, length uint64, flags uint32) Submission {
	submission := Submission{Operation: o.operation, Descriptor: descriptor, Offset: offset, Size: length, BufferCount: 1, Flags: flags, address: address, isVector: o.isVector}
	if o.isVector {
		submission.Size, submission.BufferCount = 0, max(length, 1)
	}
	return submission
}

// Ring is the mappings of one io_uring instance in a process.
type Ring struct{ header, entries unix.RemoteIovec }

// ListRings returns the rings that the thread's process has mapped.
func (t *Thread) ListRings() []Ring {
	content, _ := readProcFile(fmt.Sprintf("/proc/%d/maps", t.id))
	var rings []Ring
	indexes := map[uint64]int{}
	for line := range strings.Lines(string(content)) {
		var start, end, offset, inode uint64
		var ignored string
		if !strings.HasSuffix(line, " anon_inode:[io_uring]\n") {
			continue
		} else if _, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &start, &end, &ignored, &offset, &ignored, &inode); err != nil {
			continue
		}
		if _, ok := indexes[inode]; !ok {
			indexes[inode] = len(rings)
			rings = append(rings, Ring{})
		}
		switch ring, region := &rings[indexes[inode]], (unix.RemoteIovec{Base: uintptr(start), Len: int(end - start)}); offset {
		case 0:
			ring.header = region
		case uring.SubmissionsOffset:
			ring.entries = region
		}
	}
	return rings
}

// maxQueueSize is the size of IORING_MAX_ENTRIES entries of 128 bytes.
const maxQueueSize = 32768 * 128

var readRingLayout = sync.OnceValues(uring.ReadLayout)

func (t *Thread) readEntries(ring Ring) []uring.Entry {
	return uring.CastEntries(t.Gather(make([]byte, min(ring.entries.Len, maxQueueSize)), ring.entries))
}

// pathOpcodes has the io_uring operations for which the server checks groups: openat,
// statx, openat2, renameat to linkat, and those on extended attributes.
var pathOpcodes = []uint8{18, 21, 28, 35, 36, 37, 38, 39, 41, 42, 43, 44}

// hasPersonalityEntry reports whether a queue of the thread's process contains such an operation with a personality.
func (t *Thread) hasPersonalityEntry() bool {
	return slices.ContainsFunc(t.ListRings(), func(ring Ring) bool {
		return slices.ContainsFunc(t.readEntries(ring), func(e uring.Entry) bool { return e.Personality != 0 && slices.Contains(pathOpcodes, e.Opcode) })
	})
}

// ReadRing returns the submissions that a ring's queue still contains, completed or not.
// isIncomplete is true if more requests are pending than the queue has entries.
func (t *Thread) ReadRing(ring Ring) (submissions []Submission, isIncomplete bool) {
	entries, state := t.readEntries(ring), t.readQueueState(ring)
	isIncomplete = state.pendingCount > int32(state.entryCount)
	hasDrain := slices.ContainsFunc(entries, func(e uring.Entry) bool { return e.Flags&entryDrain != 0 }) // it affects other entries too
	for _, entry := range entries {
		code := ringOpcodes[entry.Opcode]
		if code.operation == 0 {
			continue
		}
		submission := code.makeSubmission(entry.FD, entry.Address, entry.Offset, uint64(entry.Length), entry.TransferFlags)
		submission.userData, submission.isAlone = entry.UserData, state.pendingCount == 1
		submission.mayBePending = state.pendingCount > 0
		submission.StartsInWorker = hasDrain || entry.Flags&entryAsync != 0
		if entry.Flags&entryFixedFile != 0 {
			submission.Descriptor = -1
		}
		if entry.Flags&entryBufferSelect != 0 {
			submission.Size = 0
		}
		submissions = append(submissions, submission)
	}
	return submissions, isIncomplete
}

// controlBlock is the start of a little-endian struct iocb.
type controlBlock struct {
	_              [3]uint32
	Flags          uint32
	Opcode, _      uint16
	Descriptor     int32
	Address        uint64
	Length, Offset uint64
}

// maxControlBlockCount is the default of fs.aio-max-nr.
const maxControlBlockCount = 65536

// ReadControlBlocks returns the submissions of call, an io_submit.
func (t *Thread) ReadControlBlocks(call *TransferCall) (submissions []Submission) {
	var block controlBlock
	buffer := make([]byte, binary.Size(&block))
	for _, pointer := range t.readWords(call.Arguments[2], min(call.Arguments[1], maxControlBlockCount), call.isCompat) {
		data := t.Gather(buffer, unix.RemoteIovec{Base: uintptr(pointer), Len: len(buffer)})
		_, err := binary.Decode(data, binary.NativeEndian, &block)
		if code, ok := aioOpcodes[block.Opcode]; ok && err == nil {
			submission := code.makeSubmission(block.Descriptor, block.Address, block.Offset, block.Length, block.Flags)
			submission.isCompat, submission.isAlone, submission.mayBePending, submission.hasStableVector = call.isCompat, true, true, true
			submissions = append(submissions, submission)
		}
	}
	return submissions
}

// IsOtherFile reports whether descriptor is open on a file other than the one with that
// st_dev and st_ino. It causes no FUSE request.
func (t *Thread) IsOtherFile(descriptor int32, device, inode uint64) bool {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/fd/%d", t.id, descriptor), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
	return err == nil && (unix.Mkdev(status.Dev_major, status.Dev_minor) != device || status.Ino != inode)
}

// ListPositions returns the file positions of the thread's descriptors for the file with that st_dev and st_ino.
func (t *Thread) ListPositions(device, inode uint64) (positions []uint64) {
	names, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", t.id))
	for _, name := range names {
		descriptor, err := strconv.ParseInt(name.Name(), 10, 32)
		if err != nil || t.IsOtherFile(int32(descriptor), device, inode) {
			continue
		}
		if position, ok := t.ReadPosition(int32(descriptor)); ok {
			positions = append(positions, position)
		}
	}
	return positions
}

// ReadPosition returns the file position of a descriptor, or false if that is not open.
func (t *Thread) ReadPosition(descriptor int32) (position uint64, ok bool) {
	content, _ := readProcFile(fmt.Sprintf("/proc/%d/fdinfo/%d", t.id, descriptor))
	_, err := fmt.Sscanf(string(content), "pos: %d", &position)
	return position, err == nil
}

// queueState is a part of a ring's header.
type queueState struct {
	head, tail, entryCount uint32 // of the submission queue
	pendingCount           int32  // too low if a request completes many times, and too high if one posts no completion
}

// readQueueState returns the zero value if the header is unreadable.
func (t *Thread) readQueueState(ring Ring) queueState {
	layout, err := readRingLayout()
	headerSize := int(max(layout.SubmissionHeadOffset, layout.SubmissionTailOffset, layout.CompletionTailOffset, layout.CountOffset)) + 4
	header := t.Gather(make([]byte, headerSize), ring.header)
	if err != nil || len(header) < headerSize {
		return queueState{}
	}
	getField := func(offset uint32) uint32 { return binary.NativeEndian.Uint32(header[offset:]) }
	tail := getField(layout.SubmissionTailOffset)
	return queueState{getField(layout.SubmissionHeadOffset), tail, getField(layout.CountOffset), int32(tail - getField(layout.CompletionTailOffset))}
}
