package annotation

import "golang.org/x/sys/unix"

// TransferKind is the kind of the kiocb behind a READ or WRITE.
type TransferKind uint8

// The kinds.
const (
	NoTransfer  = TransferKind(bpfTransferKindTRANSFER_NONE) // another request, or one for the page cache
	Synchronous = TransferKind(bpfTransferKindTRANSFER_SYNCHRONOUS)
	Ring        = TransferKind(bpfTransferKindTRANSFER_RING)
	// OtherAsynchronous is of Linux AIO, a loop device or a stacked file system. It is
	// also of io_uring if this process may not use that, and so has not checked its fields.
	OtherAsynchronous = TransferKind(bpfTransferKindTRANSFER_OTHER_ASYNCHRONOUS)
)

// Transfer is a read or write, which the kernel may split into several requests.
type Transfer struct {
	Kind        TransferKind
	IsAppend    bool   // by O_APPEND or RWF_APPEND, and without RWF_NOAPPEND
	StartOffset uint64 // of its first request
	// ControlBlock is the address of the caller's struct iocb. It is arbitrary unless the transfer is of Linux AIO.
	ControlBlock uint64

	// The rest is set for Ring, which may make several attempts.

	IsNonblocking bool
	UsesPosition  bool  // its offset was -1
	Descriptor    int32 // negative for a file that is registered with the ring
	// HasRegisteredBuffer: the kernel uses the pages that it pinned earlier, and the program may have unmapped them.
	HasRegisteredBuffer bool
	DoneSize            uint64 // the bytes that earlier attempts have transferred
	RemainingSize       uint64 // the bytes that follow this request
}

const ringFixedFileFlag = 1 << 0 // IOSQE_FIXED_FILE, which the kernel keeps as REQ_F_FIXED_FILE

// GetTransfer returns the transfer of which the request is a part.
func (a *Annotation) GetTransfer() Transfer {
	r := &a.record.Transfer
	if TransferKind(r.Kind) == NoTransfer {
		return Transfer{}
	}
	transfer := Transfer{Kind: TransferKind(r.Kind), IsAppend: r.Flags&unix.RWF_APPEND != 0, StartOffset: r.StartOffset}
	switch {
	case transfer.Kind == OtherAsynchronous:
		transfer.ControlBlock = r.ControlBlock
	case transfer.Kind == Ring && a.source.ringPositionFlag == 0:
		transfer.Kind = OtherAsynchronous
	case transfer.Kind == Ring:
		transfer.IsNonblocking, transfer.UsesPosition = r.Flags&unix.RWF_NOWAIT != 0, r.RingFlags&a.source.ringPositionFlag != 0
		transfer.Descriptor, transfer.DoneSize, transfer.RemainingSize = r.Descriptor, r.DoneSize, r.RemainingSize
		transfer.HasRegisteredBuffer = bpfBufferKind(r.BufferKind) == bpfBufferKindBUFFER_OTHER
		if r.RingFlags&ringFixedFileFlag != 0 {
			transfer.Descriptor = -1
		}
	}
	return transfer
}

// ReadRingBuffer returns the memory of the first size bytes of a Ring transfer's current attempt, from the kernel's copy of its
// submission. It returns nil for a vector in a registered buffer.
func (a *Annotation) ReadRingBuffer(size uint64) (regions []unix.RemoteIovec) {
	r := &a.record.Transfer
	switch kind := bpfBufferKind(r.BufferKind); {
	case kind == bpfBufferKindBUFFER_SINGLE:
		return []unix.RemoteIovec{{Base: uintptr(r.Address + r.SkippedSize), Len: int(size)}}
	case kind == bpfBufferKindBUFFER_VECTOR:
		regions, _ = readList[unix.RemoteIovec](a, bpfListLIST_VECTOR, r.VectorLength)
		return SliceRegions(regions, r.SkippedSize, size)
	case r.RingOpcode == ringReadFixed, r.RingOpcode == ringWriteFixed:
		return []unix.RemoteIovec{{Base: uintptr(r.Address + r.DoneSize), Len: int(size)}}
	}
	return nil
}

// SliceRegions returns the regions that hold size bytes of whole from offset on.
func SliceRegions(whole []unix.RemoteIovec, offset, size uint64) (regions []unix.RemoteIovec) {
	for _, region := range whole {
		skipped := min(offset, uint64(region.Len))
		length := min(size, uint64(region.Len)-skipped)
		if length > 0 {
			regions = append(regions, unix.RemoteIovec{Base: region.Base + uintptr(skipped), Len: int(length)})
		}
		offset, size = offset-skipped, size-length
	}
	return regions
}
