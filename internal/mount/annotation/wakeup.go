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
)

// The values of Waker.GetWorkerState.
const (
	WorkerBusy     = uint32(wakeupWorkerStateWORKER_BUSY)     // or absent
	WorkerSleeping = uint32(wakeupWorkerStateWORKER_SLEEPING) // on its ring
	WorkerReplying = uint32(wakeupWorkerStateWORKER_REPLYING) // it runs again as soon as its caller sleeps
	WorkerAssigned = uint32(wakeupWorkerStateWORKER_ASSIGNED) // a request has changed one of the previous two states to this
)

// Waker is a BPF program that signals each request of one FUSE connection to the worker of its caller's CPU, or else
// to ReaderRing. It signals no RELEASE, FORGET or INTERRUPT, and the kernel may skip it, so its user must also poll.
type Waker struct {
	ReaderRing  *WakeupRing
	WorkerRings []*WakeupRing // by CPU; nil for one that has no worker

	state   *wakeupDispatchState
	closers []io.Closer
}

// WakeupRing has a descriptor that is readable from a signal until Clear.
type WakeupRing struct {
	Descriptor                         int
	consumerPosition, producerPosition *atomic.Uint64
}

// Clear discards the signals.
func (r *WakeupRing) Clear() { r.consumerPosition.Store(r.producerPosition.Load()) }

// NewWaker returns a disabled Waker for the file system whose st_dev is device, with a ring for each of cpus.
func NewWaker(device uint64, cpus *unix.CPUSet) (*Waker, error) {
	w := new(Waker)
	if err := w.attachProgram(device, cpus); err != nil {
		return nil, errors.Join(fmt.Errorf("attach a BPF program that wakes workers: %w", err), w.Close())
	}
	return w, nil
}

func (w *Waker) attachProgram(device uint64, cpus *unix.CPUSet) error {
	specification, err := loadWakeup()
	if err != nil {
		return err
	}
	pageSize := uint32(os.Getpagesize())
	ringSpecification := specification.Maps[wakeupMapReaderRing]
	ringSpecification.MaxEntries, specification.Maps[wakeupMapWorkerRings].InnerMap.MaxEntries = pageSize, pageSize
	objects := new(wakeupObjects)
	if err := specification.LoadAndAssign(objects, nil); err != nil {
		return err
	}
	w.closers = append(w.closers, objects)
	address, err := w.mapMemory(objects.State, 0, int(unsafe.Sizeof(*w.state)), unix.PROT_WRITE)
	if err != nil {
		return err
	}
	w.state = (*wakeupDispatchState)(address)
	w.state.Device = encodeKernelDevice(device)
	if w.ReaderRing, err = w.mapRing(objects.ReaderRing); err != nil {
		return err
	}
	if err := w.addWorkerRings(objects.WorkerRings, ringSpecification, cpus); err != nil {
		return err
	}
	attached, err := link.AttachTracing(link.TracingOptions{Program: objects.WakeWorker})
	if err == nil {
		w.closers = append(w.closers, attached)
	}
	return err
}

func (w *Waker) addWorkerRings(rings *ebpf.Map, specification *ebpf.MapSpec, cpus *unix.CPUSet) error {
	var keys, descriptors []uint32
	for cpu := 0; len(keys) < cpus.Count(); cpu++ {
		w.WorkerRings = append(w.WorkerRings, nil)
		if !cpus.IsSet(cpu) {
			continue
		}
		ring, err := ebpf.NewMap(specification)
		if err != nil {
			return err
		}
		w.closers = append(w.closers, ring)
		if w.WorkerRings[cpu], err = w.mapRing(ring); err != nil {
			return err
		}
		keys, descriptors = append(keys, uint32(cpu)), append(descriptors, uint32(ring.FD()))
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

// Close follows every other use of w and of its rings.
func (w *Waker) Close() (err error) {
	for _, closer := range w.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// SetEnabled starts or stops the signals.
func (w *Waker) SetEnabled(isEnabled bool) {
	var value uint32
	if isEnabled {
		value = 1
	}
	atomic.StoreUint32(&w.state.IsEnabled, value)
}

// GetWorkerState returns the word that the worker of cpu shares with the program.
func (w *Waker) GetWorkerState(cpu int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&w.state.Workers[cpu].State))
}

// GetCallerCPU returns the CPU of the latest signaled request of a thread, or of another with a similar ID.
func (w *Waker) GetCallerCPU(threadID uint32) int {
	return int(atomic.LoadUint32(&w.state.Callers[int(threadID)%len(w.state.Callers)].Cpu))
}
