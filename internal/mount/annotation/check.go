package annotation

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"os"
	"reflect"
	"runtime"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
)

// The program reads the kernel's internal structures, whose meaning can change while their names stay.
// So each process makes calls of its own, and compares their annotations with what it has passed.

// checker makes those calls on one thread, whose credentials it changes.
type checker struct {
	source     *source
	fileSystem *probeFileSystem
	root, file int
	pinner     runtime.Pinner
	err        error // the first failure
}

var errMissing = errors.New("a request has no annotation")

// checkFields also sets the flags of checked.
func checkFields(checked *source, runProbe ProbeRunner) error {
	const maxAttemptCount = 10 // the kernel can skip a run
	for attempt := 1; ; attempt++ {
		c := &checker{source: checked, fileSystem: &probeFileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), source: checked}}
		if err := runProbe(c.fileSystem, c.runChecks); !errors.Is(err, errMissing) || attempt == maxAttemptCount {
			return err
		}
	}
}

func (c *checker) runChecks(root int) (err error) {
	defer c.pinner.Unpin()
	var status unix.Statx_t
	if err := unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return os.NewSyscallError("statx", err)
	}
	c.fileSystem.mu.Lock()
	c.fileSystem.device = unix.Mkdev(status.Dev_major, status.Dev_minor)
	c.fileSystem.mu.Unlock()
	c.root = root
	if c.file, err = unix.Openat(root, "file", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return os.NewSyscallError("openat", err)
	}
	defer unix.Close(c.file)
	for _, check := range []func(){c.checkWalk, c.checkIdentity, c.checkCredentials, c.checkSynchronous, c.checkLinuxAIO, c.checkRing} {
		check()
	}
	return c.err
}

// observeCall returns the annotations of the requests of call, and empty ones up to minCount.
func (c *checker) observeCall(name string, minCount int, call func() error) []*observation {
	c.fileSystem.takeObservations()
	err := os.NewSyscallError(name, call())
	observations := c.fileSystem.takeObservations()
	if err == nil && (len(observations) < minCount || slices.Contains(observations, nil)) {
		err = fmt.Errorf("%s: %w", name, errMissing)
	}
	if err != nil {
		c.recordFailure(err)
		return slices.Repeat([]*observation{{Annotation: Annotation{source: c.source}}}, minCount)
	}
	return observations
}

func (c *checker) recordFailure(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *checker) compareField(name string, actual, expected any) {
	if !reflect.DeepEqual(actual, expected) {
		c.recordFailure(fmt.Errorf("the field %q is %+v, expected %+v", name, actual, expected))
	}
}

// measureFlag returns the only bit in which with and without differ.
func (c *checker) measureFlag(name string, with, without uint64) uint64 {
	if bits.OnesCount64(with^without) != 1 || with < without {
		c.recordFailure(fmt.Errorf("the flags %#x and %#x do not differ by %s alone", with, without, name))
	}
	return with ^ without
}

// pinAddress returns the address of value, which stays valid until the checks end.
func pinAddress[Value any](c *checker, value *Value) uint64 {
	c.pinner.Pin(value)
	return uint64(uintptr(unsafe.Pointer(value)))
}

// statNestedFile returns the annotations of its two LOOKUPs, and its system call's number and arguments.
func (c *checker) statNestedFile() ([]*observation, [7]uint64) {
	path := append([]byte(probeDirectoryName+"/file"), 0)
	call := [7]uint64{unix.SYS_STATX, uint64(c.root), pinAddress(c, &path[0]), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, pinAddress(c, new(unix.Statx_t)), 6}
	return c.observeCall("statx", 2, func() error { return makeSystemCall(call) }), call
}

func makeSystemCall(call [7]uint64) error {
	_, _, errno := unix.Syscall6(uintptr(call[0]), uintptr(call[1]), uintptr(call[2]), uintptr(call[3]), uintptr(call[4]), uintptr(call[5]), uintptr(call[6]))
	if errno != 0 {
		return errno
	}
	return nil
}

func (c *checker) checkWalk() {
	lookups, call := c.statNestedFile()
	inner, last := lookups[0], lookups[1]
	c.source.innerComponentFlag = uint32(c.measureFlag("LOOKUP_PARENT", uint64(inner.record.LookupFlags), uint64(last.record.LookupFlags)))
	walk, _ := inner.GetWalk(probeDirectoryName)
	c.compareField("walk", walk, Walk{probeDirectoryName + "/file", true})
	walk, _ = last.GetWalk("file")
	c.compareField("walk", walk, Walk{"file", true})

	registers, isCompat := last.GetRegisters()
	c.compareField("registers", [7]uint64(registers[:7]), call)
	c.compareField("has stack and instruction pointers", registers[7] >= 1<<32 && registers[8] != 0, true)
	c.compareField("is 32-bit, or a thread of io_uring", isCompat || last.IsRingThread(), false)
}

func (c *checker) checkIdentity() {
	lookups, _ := c.statNestedFile()
	realIDs, fileSystemIDs := lookups[0].GetThreadIDs()
	c.compareField("real IDs", realIDs, IDs{uint32(unix.Getuid()), uint32(unix.Getgid())})
	c.compareField("file system IDs", fileSystemIDs, IDs{uint32(unix.Geteuid()), uint32(unix.Getegid())})
	c.compareField("shares namespaces", lookups[0].SharesNamespaces(), true)
}

func (c *checker) checkCredentials() {
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	c.recordFailure(os.NewSyscallError("capget", unix.Capget(&header, &sets[0])))
	sets[0].Effective &^= 1 << unix.CAP_FOWNER
	c.recordFailure(os.NewSyscallError("capset", unix.Capset(&header, &sets[0])))
	for _, count := range []int{2, int(bpfLimitCHUNK_SIZE) / 2} {
		groups := make([]int, count)
		for index := range groups {
			groups[index] = index + 1
		}
		_ = unix.Setgroups(groups) // without CAP_SETGID, the check has the thread's present groups
		groups, err := unix.Getgroups()
		c.recordFailure(os.NewSyscallError("getgroups", err))
		lookups, _ := c.statNestedFile()
		c.compareField("groups", fmt.Sprint(lookups[0].groups), fmt.Sprint(groups))
		capabilities, namespace := lookups[0].GetCapabilities()
		c.compareField("capabilities", capabilities, uint64(sets[1].Effective)<<32|uint64(sets[0].Effective))
		c.compareField("user namespace", namespace, InitialNamespace)
	}
}

// makeSplitVector returns more buffers than one request has pages, and their regions.
func (c *checker) makeSplitVector() (buffers [][]byte, regions []unix.RemoteIovec) {
	memory := make([]byte, 600)
	address := uintptr(pinAddress(c, &memory[0]))
	for index := 0; index < len(memory); index += 2 {
		buffers, regions = append(buffers, memory[index:index+1]), append(regions, unix.RemoteIovec{Base: address + uintptr(index), Len: 1})
	}
	return buffers, regions
}

func (c *checker) checkSynchronous() {
	buffers, _ := c.makeSplitVector()
	writes := c.observeCall("pwritev2", 2, func() error {
		_, err := unix.Pwritev2(c.file, buffers, 0, unix.RWF_APPEND)
		return err
	})
	for _, write := range writes {
		c.compareField("transfer", write.GetTransfer(), Transfer{Kind: Synchronous, IsAppend: true, StartOffset: probeFileSize})
	}
	reads := c.observeCall("pread", 1, func() error {
		_, err := unix.Pread(c.file, buffers[0], 3)
		return err
	})
	c.compareField("transfer", reads[0].GetTransfer(), Transfer{Kind: Synchronous, StartOffset: 3})
}

// ControlBlock is a little-endian struct iocb.
type ControlBlock struct {
	_              [3]uint32
	Flags          uint32 // RWF_ flags
	Opcode, _      uint16
	Descriptor     int32
	Address        uint64
	Length, Offset uint64
	_              [2]uint64
}

// checkLinuxAIO checks nothing without a context. A reader validates the control block in any case.
func (c *checker) checkLinuxAIO() {
	context := new(uint64)
	if makeSystemCall([7]uint64{unix.SYS_IO_SETUP, 1, pinAddress(c, context)}) != nil {
		return
	}
	// io_destroy waits for two RCU grace periods, which need not delay the mount's start.
	defer func() { go makeSystemCall([7]uint64{unix.SYS_IO_DESTROY, *context}) }() //nolint:errcheck // the context is valid
	block := pinAddress(c, &ControlBlock{Descriptor: int32(c.file), Address: pinAddress(c, new(uint64)), Length: 1, Offset: 4})
	reads := c.observeCall("io_submit", 1, func() error {
		return makeSystemCall([7]uint64{unix.SYS_IO_SUBMIT, *context, 1, pinAddress(c, new(block))})
	})
	c.compareField("transfer", reads[0].GetTransfer(), Transfer{Kind: OtherAsynchronous, StartOffset: 4, ControlBlock: block})
}

func (c *checker) observeEntry(minCount int, entry uring.Entry) []*observation {
	return c.observeCall("io_uring_enter", minCount, func() error {
		result, err := uring.ExecuteEntry(entry)
		if result < 0 {
			return unix.Errno(-result)
		} else if entry.Opcode == ringOpen && err == nil {
			return unix.Close(int(result))
		}
		return err
	})
}

// checkRing leaves ringPositionFlag zero if this process may not use io_uring.
func (c *checker) checkRing() {
	if _, err := uring.ExecuteEntry(uring.Entry{}); err != nil {
		return
	}
	file, address := int32(c.file), pinAddress(c, new(uint64))
	positioned := c.observeEntry(1, uring.Entry{Opcode: uring.OpRead, FD: file, Offset: 5, Address: address, Length: 1})[0]
	atPosition := c.observeEntry(1, uring.Entry{Opcode: uring.OpRead, FD: file, Offset: math.MaxUint64, Address: address, Length: 1})[0]
	c.source.ringPositionFlag = c.measureFlag("REQ_F_CUR_POS", atPosition.record.Transfer.RingFlags, positioned.record.Transfer.RingFlags)
	transfer := positioned.GetTransfer()
	c.compareField("transfer", transfer, Transfer{Kind: Ring, StartOffset: 5, Descriptor: file, IsNonblocking: transfer.IsNonblocking})

	// A nonblocking attempt that is short has a successor.
	for index, read := range c.observeEntry(1, uring.Entry{Opcode: uring.OpRead, FD: file, Address: address, Length: 2}) {
		c.compareField("done size", read.GetTransfer().DoneSize, uint64(index))
		c.compareField("buffer", read.regions, []unix.RemoteIovec{{Base: uintptr(address) + uintptr(index), Len: 2 - index}})
	}

	_, regions := c.makeSplitVector()
	writes := c.observeEntry(2, uring.Entry{
		Opcode: ringWriteVector, FD: file, Address: pinAddress(c, &regions[0]), Length: uint32(len(regions)), TransferFlags: unix.RWF_APPEND,
	})
	transfer = writes[0].GetTransfer()
	c.compareField("transfer", transfer, Transfer{
		Kind: Ring, IsAppend: true, StartOffset: writes[1].GetTransfer().StartOffset, Descriptor: file,
		RemainingSize: uint64(len(regions)) - writes[0].size, IsNonblocking: transfer.IsNonblocking,
	})
	c.compareField("vector", writes[0].regions, regions)

	const openFlags = unix.O_CREAT | unix.O_WRONLY | unix.O_CLOEXEC // O_CREAT needs a worker
	lookup := c.observeEntry(1, uring.Entry{Opcode: ringOpen, FD: int32(c.root), Address: pinAddress(c, &[]byte("file\x00")[0]), TransferFlags: openFlags})[0]
	flags, isOpen := lookup.GetRingOpenFlags()
	c.compareField("is a worker's open", lookup.IsRingThread() && isOpen, true)
	c.compareField("open flags", flags&(openFlags|unix.O_ACCMODE|unix.O_EXCL), uint32(openFlags))
}
