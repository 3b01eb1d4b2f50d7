package annotation

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/sharedbpf"
)

// The values of Worker.State.
const (
	WorkerBusy     = uint32(wakeupWorkerStateWORKER_BUSY)     // or absent
	WorkerSleeping = uint32(wakeupWorkerStateWORKER_SLEEPING) // on its ring
	WorkerYielding = uint32(wakeupWorkerStateWORKER_YIELDING) // it has replied, and runs again as soon as nothing else can
	WorkerReplying = uint32(wakeupWorkerStateWORKER_REPLYING) // on a shared CPU: it has the default policy, and the caller may preempt it
	WorkerAssigned = uint32(wakeupWorkerStateWORKER_ASSIGNED) // a request has changed one of the previous three states to this
)

// The limits of a Waker.
const (
	WorkersPerCPU   = int(wakeupWakeupLimitWORKERS_PER_CPU)
	ConnectionCount = int(wakeupWakeupLimitCONNECTION_COUNT)
)

// From minDeferringCPUCount CPUs on, callers contend for the lock of the kernel's queue, and a second program
// sends the signals outside it. That runs at each context switch of the host.
const minDeferringCPUCount = 8

// Waker is a BPF program that assigns each request of up to ConnectionCount FUSE connections to a worker of its
// caller's CPU, or else signals the connection's reader ring. It signals no RELEASE, FORGET or INTERRUPT, and the
// kernel may skip it, so its user must also poll. While attached, it runs for every FUSE request of the host.
type Waker struct {
	state   *wakeupDispatchState
	rings   map[int]*WakeupRing // by key in the program's map
	closers []io.Closer

	programs      wakeupPrograms
	defersSignals bool
	links         []link.Link // empty unless it is attached
}

// Worker is the memory that a worker shares with the program. The program writes the other fields after
// State, so they can describe an earlier request until the assigned one is queued.
type Worker struct {
	State, ThreadID, ConnectionIndex atomic.Uint32
	IsCPUShared                      atomic.Uint32 // nonzero if another thread was waiting for the caller's CPU
}

// WakeupRing has a descriptor that is readable from a signal until Clear.
type WakeupRing struct {
	Descriptor                         int
	consumerPosition, producerPosition *atomic.Uint64
}

// Clear discards the signals.
func (r *WakeupRing) Clear() { r.consumerPosition.Store(r.producerPosition.Load()) }

// NewWaker returns a detached Waker without connections, which has rings for the workers of cpus.
func NewWaker(cpus *unix.CPUSet) (*Waker, error) {
	w := &Waker{rings: map[int]*WakeupRing{}, defersSignals: cpus.Count() >= minDeferringCPUCount}
	err := w.loadProgram(cpus)
	if err == nil {
		return w, nil
	}
	for _, closer := range w.closers {
		_ = closer.Close() // err says more
	}
	return nil, fmt.Errorf("load a BPF program that wakes workers: %w", err)
}

func (w *Waker) loadProgram(cpus *unix.CPUSet) error {
	specification, err := loadWakeup()
	if err != nil {
		return err
	}
	pageSize := uint32(os.Getpagesize())
	ringSpecification := specification.Maps[wakeupMapUnusedRing]
	ringSpecification.MaxEntries, specification.Maps[wakeupMapRings].InnerMap.MaxEntries = pageSize, pageSize
	objects := new(wakeupObjects)
	if err := specification.LoadAndAssign(objects, nil); err != nil {
		return err
	}
	w.closers = append(w.closers, objects)
	address, err := w.mapMemory(objects.State, 0, int(unsafe.Sizeof(*w.state)), unix.PROT_WRITE)
	if err != nil {
		return err
	}
	w.state, w.programs = (*wakeupDispatchState)(address), objects.wakeupPrograms
	return w.addRings(objects.Rings, ringSpecification, cpus)
}

// Attach does nothing if w is attached. It must not overlap Detach.
func (w *Waker) Attach() error {
	if len(w.links) > 0 {
		return nil
	}
	attached, err := link.AttachTracing(link.TracingOptions{Program: w.programs.WakeWorker})
	if err != nil {
		return fmt.Errorf("attach a BPF program that wakes workers: %w", err)
	}
	w.links = append(w.links, attached)
	if w.defersSignals {
		// A kernel without this tracepoint, such as 6.12, holds no lock at the other.
		if attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: "sched_entry_tp", Program: w.programs.SendDeferredSignals}); err == nil {
			w.links = append(w.links, attached)
			atomic.StoreUint32(&w.state.DefersSignals, 1)
		}
	}
	return nil
}

// Detach is for a Waker without connections.
func (w *Waker) Detach() {
	atomic.StoreUint32(&w.state.DefersSignals, 0)
	sharedbpf.CloseLinks(w.links)
	w.links = nil
}

func (w *Waker) addRings(rings *ebpf.Map, specification *ebpf.MapSpec, cpus *unix.CPUSet) error {
	var keys, descriptors []uint32
	for key := range int(rings.MaxEntries()) {
		if key >= ConnectionCount && !cpus.IsSet((key-ConnectionCount)/WorkersPerCPU) {
			continue
		}
		ring, err := ebpf.NewMap(specification)
		if err != nil {
			return err
		}
		w.closers = append(w.closers, ring)
		if w.rings[key], err = w.mapRing(ring); err != nil {
			return err
		}
		keys, descriptors = append(keys, uint32(key)), append(descriptors, uint32(ring.FD()))
	}
	_, err := rings.BatchUpdate(keys, descriptors, nil) // each separate update would wait for an RCU grace period
	return err
}

func (w *Waker) mapRing(ring *ebpf.Map) (*WakeupRing, error) {
	pageSize := os.Getpagesize()
	consumer, consumerErr := w.mapMemory(ring, 0, pageSize, unix.PROT_WRITE)
	producer, producerErr := w.mapMemory(ring, pageSize, pageSize, 0)
	return &WakeupRing{ring.FD(), (*atomic.Uint64)(consumer), (*atomic.Uint64)(producer)}, errors.Join(consumerErr, producerErr)
}

type mapping []byte

func (m mapping) Close() error { return unix.Munmap(m) }

func (w *Waker) mapMemory(source *ebpf.Map, offset, size, protection int) (unsafe.Pointer, error) {
	memory, err := unix.Mmap(source.FD(), int64(offset), size, unix.PROT_READ|protection, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	w.closers = append(w.closers, mapping(memory))
	return unsafe.Pointer(&memory[0]), nil
}

// SetConnection starts the signals for the file system whose st_dev is device, or stops them if that is zero.
func (w *Waker) SetConnection(connectionIndex int, device uint64) {
	atomic.StoreUint32(&w.state.Devices[connectionIndex], encodeKernelDevice(device))
}

// GetReaderRing returns the ring for a connection's requests that find no free worker.
func (w *Waker) GetReaderRing(connectionIndex int) *WakeupRing { return w.rings[connectionIndex] }

// GetWorker returns the memory and the ring of a worker of cpu. The ring is nil for a CPU that NewWaker was not given.
func (w *Waker) GetWorker(cpu, index int) (*Worker, *WakeupRing) {
	return (*Worker)(unsafe.Pointer(&w.state.Cpus[cpu].Workers[index])), w.rings[ConnectionCount+cpu*WorkersPerCPU+index]
}

// GetCallerCPU returns the CPU of the latest signaled request of a thread, or of another with a similar ID.
func (w *Waker) GetCallerCPU(threadID uint32) int {
	return int(w.state.CallerCpus[int(threadID)%len(w.state.CallerCpus)])
}
