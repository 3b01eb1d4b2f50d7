package caller

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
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
	links []link.Link // keep the programs attached until the process exits
	mapID ebpf.MapID
}

var getTracker = sync.OnceValues(func() (*tracker, error) {
	var namespace unix.Stat_t
	if err := unix.Stat("/proc/self/ns/pid", &namespace); err != nil {
		return nil, fmt.Errorf("stat /proc/self/ns/pid: %w", err)
	}
	if namespace.Ino != initialPIDNamespace { // the program sees only that namespace's thread IDs
		return nil, errors.New("this process is not in the host's PID namespace")
	}
	if found, err := joinPrograms(); !errors.Is(err, errNoProgram) {
		return found, err
	}
	links, err := attachPrograms()
	if err != nil {
		return nil, err
	}
	defer closeLinks(links)
	return joinPrograms() // another process may have attached one first
})

var errNoProgram = errors.New("the BPF program " + programName + " is not attached")

// joinPrograms returns a tracker for the programs that were first to be
// attached to all of rawTracepoints.
func joinPrograms() (*tracker, error) {
	for {
		if found, err := searchLinks(); !errors.Is(err, unix.EAGAIN) {
			return found, err
		}
		time.Sleep(time.Millisecond) // another process is creating a link
	}
}

func searchLinks() (*tracker, error) {
	linksByMap := map[ebpf.MapID][]link.Link{}
	var iterator link.Iterator
	defer func() {
		iterator.Close()
		for _, links := range linksByMap {
			closeLinks(links)
		}
	}()
	for iterator.Next() {
		mapID, err := getMapID(iterator.Link)
		if err != nil {
			return nil, fmt.Errorf("inspect BPF link %d: %w", iterator.ID, err)
		}
		if mapID == 0 {
			continue
		}
		linksByMap[mapID] = append(linksByMap[mapID], iterator.Take())
		if links := linksByMap[mapID]; len(links) == len(rawTracepoints) {
			memory, err := openMemory(mapID)
			if err != nil {
				return nil, fmt.Errorf("map BPF map %d: %w", mapID, err)
			}
			delete(linksByMap, mapID)
			return &tracker{memory, links, mapID}, nil
		}
	}
	if err := iterator.Err(); err != nil {
		return nil, fmt.Errorf("list BPF links: %w", err)
	}
	return nil, errNoProgram
}

// getMapID returns 0 if candidate attaches another program.
func getMapID(candidate link.Link) (ebpf.MapID, error) {
	linkInfo, err := candidate.Info()
	if err != nil || linkInfo.Type != link.RawTracepointType {
		return 0, nil //nolint:nilerr // only links of other types can be unknown to the library
	}
	program, err := ebpf.NewProgramFromID(linkInfo.Program)
	if err != nil {
		return 0, err
	}
	defer program.Close()
	info, err := program.Info()
	if err != nil {
		return 0, err
	}
	if mapIDs, _ := info.MapIDs(); info.Name == programName && len(mapIDs) == 1 {
		return mapIDs[0], nil
	}
	return 0, nil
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

func closeLinks(links []link.Link) {
	for _, attached := range links {
		_ = attached.Close() // closing a descriptor of a link cannot fail
	}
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
	return uint32(tracker.mapID)
}

// SystemCallID tells one system call of a thread from its others. Zero means unknown.
type SystemCallID uint32

// GetSystemCallID identifies the system call that the thread entered last. It
// makes no system call itself. An io_uring worker keeps one ID for all its work.
func (t *Thread) GetSystemCallID() SystemCallID {
	tracker, err := getTracker()
	if err != nil || t.id == 0 {
		return 0
	}
	return SystemCallID(tracker.threads[t.id].callID.Or(1) | 1)
}
