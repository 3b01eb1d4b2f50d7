package caller

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/sharedbpf"
)

// BPF programs on the system call tracepoint keep a few words for each thread in a map, which
// a mount reads through a mapping. All mounts of a host share the programs and the map, because
// they run for every system call. See journal/system-call-boundary.md and journal/upcall-checks.md.

const (
	maxThreadCount      = 1 << 22    // PID_MAX_LIMIT
	initialPIDNamespace = 0xeffffffc // PROC_PID_INIT_INO
	// programName must change with the meaning of trackerMemory, since mounts of two versions can share a host.
	programName = "nelfs_threads_5"
)

// trackerMemory is the value of the map.
type trackerMemory struct {
	threads [maxThreadCount]threadRecord // by thread ID
	// rootChanges has the number of chroot calls in its upper half, and in its lower those that may be in progress.
	// Only a mount of release 06d6d31 reads it. Remove it with the next change of programName.
	rootChanges atomic.Uint64
	classes     [classCount]callClass // by system call number; constant
	tick        atomic.Uint32         // see AdvanceTick
}

// threadRecord is written only by its thread, or while that is blocked in a request.
type threadRecord struct {
	// Neither FUSE nor /proc shows where one system call ends and an identical one begins. A mount makes
	// callID odd at a call's first request, and the thread makes it even at its next system call or exit.
	callID atomic.Uint32
	state  atomic.Uint32 // see stateStable
	// entryTick is trackerMemory.tick at the start of the thread's latest system call.
	entryTick atomic.Uint32
}

type tracker struct {
	*trackerMemory
	programs *sharedbpf.Set // stay attached until the process exits
	// entrySkips counts for the program on entryTracepoint, and endSkips for the others.
	entrySkips, endSkips skipCounter
}

var getTracker = sync.OnceValues(func() (*tracker, error) { return joinTracker(programName) })

func joinTracker(name string) (*tracker, error) {
	var namespace unix.Stat_t
	if err := unix.Stat("/proc/self/ns/pid", &namespace); err != nil {
		return nil, fmt.Errorf("stat /proc/self/ns/pid: %w", err)
	}
	if namespace.Ino != initialPIDNamespace { // the program sees only that namespace's thread IDs
		return nil, errors.New("this process is not in the host's PID namespace")
	}
	set, err := sharedbpf.JoinPrograms(sharedbpf.Specification{
		Name: name, LinkCount: len(endTracepoints) + 1, Attach: func() ([]link.Link, error) { return attachPrograms(name) },
	})
	if err != nil {
		return nil, err
	}
	memory, err := openMemory(set.MapIDs[0])
	if err != nil {
		set.Close()
		return nil, fmt.Errorf("map BPF map %d: %w", set.MapIDs[0], err)
	}
	joined, entryIndex := &tracker{trackerMemory: memory, programs: set}, len(set.Programs)-1
	joined.entrySkips.programs, joined.endSkips.programs = set.Programs[entryIndex:], set.Programs[:entryIndex]
	return joined, nil
}

func openMemory(id ebpf.MapID) (*trackerMemory, error) {
	trackerMap, err := ebpf.NewMapFromID(id)
	if err != nil {
		return nil, err
	}
	defer trackerMap.Close()
	return mapMemory(trackerMap)
}

func mapMemory(trackerMap *ebpf.Map) (*trackerMemory, error) {
	address, err := unix.MmapPtr(trackerMap.FD(), 0, nil, unsafe.Sizeof(trackerMemory{}), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return (*trackerMemory)(address), err
}

// TrackingRemedy is the remedy for an error of TrackSystemCalls.
const TrackingRemedy = "run the mount as root in the host's PID namespace, with bpf(2) permitted, on a kernel with CONFIG_BPF_EVENTS"

// TrackSystemCalls enables GetSystemCallID and the generations for the rest of
// this process's life, or returns why they are always zero.
func TrackSystemCalls() error {
	_, err := getTracker()
	return err
}

// GetTrackerID returns zero without TrackSystemCalls. Two running processes with the same result have the same SystemCallIDs.
func GetTrackerID() uint32 {
	tracker, err := getTracker()
	if err != nil {
		return 0
	}
	return uint32(tracker.programs.MapIDs[0])
}

// SystemCallID tells one system call of a thread from its others. Zero means unknown.
type SystemCallID uint32

// GetSystemCallID identifies the system call that the thread entered last. It
// makes no system call itself. An io_uring worker keeps one ID for all its work.
// Different IDs prove that a call has ended. Equal ones prove the opposite only with a SkipCount.
func (t *Thread) GetSystemCallID() SystemCallID {
	tracker, err := getTracker()
	if err != nil || t.id == 0 {
		return 0
	}
	return SystemCallID(tracker.threads[t.id].callID.Or(1) | 1)
}
