package caller

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
)

// A request of Linux AIO is made inside io_submit, so its control block and vector are still in the caller's memory.

// aioOpcodes has the transfers of linux/aio_abi.h.
var aioOpcodes = map[uint16]struct {
	operation Operation
	isVector  bool
}{0: {Read, false}, 1: {Write, false}, 7: {Read, true}, 8: {Write, true}}

// maxControlBlockCount is the default of fs.aio-max-nr.
const maxControlBlockCount = 65536

func (t *Thread) readControlBlock(address uint64) (block annotation.ControlBlock, ok bool) {
	data := make([]byte, binary.Size(&block))
	_, err := binary.Decode(t.Gather(data, unix.RemoteIovec{Base: uintptr(address), Len: len(data)}), binary.NativeEndian, &block)
	return block, err == nil
}

// ReadAIOBuffer returns the buffer of a LinuxAIO transfer on the file with that st_dev and
// st_ino. It is empty without an annotation, for a loop device and below a stacked file system.
func (t *Thread) ReadAIOBuffer(transfer *Transfer, operation Operation, device, inode uint64) Buffer {
	block, ok := t.readControlBlock(transfer.ControlBlock)
	switch opcode := aioOpcodes[block.Opcode]; {
	case !ok, opcode.operation != operation, block.Offset != transfer.StartOffset && !transfer.IsAppend, t.IsOtherFile(block.Descriptor, device, inode):
		return Buffer{}
	case opcode.isVector:
		return t.readVector(block.Address, block.Length, transfer.Call.isCompat)
	default:
		return makeBuffer(block.Address, block.Length)
	}
}

// MayOverrideAppendMode reports whether any control block of call, an io_submit, may have RWF_APPEND or RWF_NOAPPEND.
func (t *Thread) MayOverrideAppendMode(call *TransferCall) bool {
	addresses := t.readWords(call.Arguments[2], min(call.Arguments[1], maxControlBlockCount), call.isCompat)
	return len(addresses) == 0 || slices.ContainsFunc(addresses, func(address uint64) bool {
		block, _ := t.readControlBlock(address) // the kernel stops at an unreadable one
		return block.Flags&(unix.RWF_APPEND|unix.RWF_NOAPPEND) != 0
	})
}
