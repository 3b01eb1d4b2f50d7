package caller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Mapping is a range of addresses, with the st_dev and st_ino of its file.
type Mapping struct{ start, end, device, inode uint64 }

// Overlaps reports whether one of regions has an address in m.
func (m Mapping) Overlaps(regions []unix.RemoteIovec) bool {
	return slices.ContainsFunc(regions, func(region unix.RemoteIovec) bool {
		return uint64(region.Base) < m.end && m.start < uint64(region.Base)+uint64(region.Len)
	})
}

// mappingQuery is struct procmap_query of linux/fs.h.
type mappingQuery struct {
	size, queryFlags, address uint64
	start, end, flags         uint64
	_, _, inode               uint64
	deviceMajor, deviceMinor  uint32
	nameSize, _               uint32
	name                      *byte
	_                         uint64
}

// PROCMAP_QUERY and its flags.
const (
	queryMappingCommand = 0xc0686611
	mappingIsWritable   = 0x02
	mappingIsShared     = 0x08
	queryAcceptsNext    = 0x10
)

// queryMapping finds the mapping at address in an open /proc/TID/maps. A recent kernel locks only that
// mapping, and not the address space, which another thread's mmap may hold while it waits for a server.
func queryMapping(descriptor int, address, queryFlags uint64) (mappingQuery, error) {
	return sendMappingQuery(descriptor, mappingQuery{queryFlags: queryFlags, address: address})
}

func sendMappingQuery(descriptor int, query mappingQuery) (mappingQuery, error) {
	query.size = uint64(unsafe.Sizeof(query))
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), queryMappingCommand, uintptr(unsafe.Pointer(&query))); errno != 0 {
		return query, errno
	}
	return query, nil
}

// canQueryMappings is false before Linux 6.11.
var canQueryMappings = sync.OnceValue(func() bool {
	file, err := os.Open("/proc/self/maps")
	if err == nil {
		defer file.Close()
		_, err = queryMapping(int(file.Fd()), 0, queryAcceptsNext)
	}
	return err == nil
})

// openAddressSpace opens the thread's maps if canQueryMappings, and otherwise its pagemap.
func (t *Thread) openAddressSpace() error {
	if cache := t.getCache(); !cache.hasAddressSpace { // the file shows the address space at its open, which execve replaces
		t.addressSpace.close()
		cache.hasAddressSpace = true
	}
	if t.addressSpace.name = "pagemap"; canQueryMappings() {
		t.addressSpace.name = "maps"
	}
	return t.open(&t.addressSpace, unix.O_RDONLY)
}

// IsPrivateMemory reports whether regions, which the kernel has pinned for writing, are known to be private.
func (t *Thread) IsPrivateMemory(regions []unix.RemoteIovec) bool {
	defer t.addressSpace.closeIfSurplus()
	if t.openAddressSpace() != nil {
		return false
	}
	isPrivate := t.hasPrivatePages
	if canQueryMappings() {
		isPrivate = t.hasPrivateMappings
	}
	return !slices.ContainsFunc(regions, func(region unix.RemoteIovec) bool {
		return region.Len > 0 && !isPrivate(uint64(region.Base), uint64(region.Base)+uint64(region.Len))
	})
}

func (t *Thread) hasPrivateMappings(start, end uint64) bool {
	for start < end {
		found, err := queryMapping(t.addressSpace.descriptor, start, 0)
		if err != nil || found.flags&mappingIsShared != 0 {
			return false
		}
		start = found.end
	}
	return true
}

// The size and flags of an entry of /proc/TID/pagemap.
const (
	pageEntrySize = 8
	pageIsShared  = 1 << 61 // of a file, or shared anonymous memory
	pageIsPresent = 1 << 63
)

func (t *Thread) hasPrivatePages(startAddress, endAddress uint64) bool {
	pageSize, buffer := uint64(os.Getpagesize()), t.getBuffer()
	for start, end := startAddress/pageSize*pageEntrySize, (endAddress+pageSize-1)/pageSize*pageEntrySize; start < end; {
		size, _ := unix.Pread(t.addressSpace.descriptor, buffer[:min(end-start, uint64(len(buffer)))], int64(start))
		if size <= 0 {
			return false
		}
		for entry := range slices.Chunk(buffer[:size], pageEntrySize) {
			if binary.NativeEndian.Uint64(entry)&(pageIsPresent|pageIsShared) != pageIsPresent {
				return false
			}
		}
		start += uint64(size)
	}
	return true
}

// listWritableMappings returns the thread's shared mappings that are writable.
func (t *Thread) listWritableMappings() (mappings []Mapping, _ error) {
	if !canQueryMappings() {
		return t.parseWritableMappings()
	}
	defer t.addressSpace.closeIfSurplus()
	if err := t.openAddressSpace(); err != nil {
		return nil, err
	}
	for address := uint64(0); ; {
		found, err := queryMapping(t.addressSpace.descriptor, address, mappingIsWritable|mappingIsShared|queryAcceptsNext)
		if errors.Is(err, unix.ENOENT) {
			return mappings, nil
		} else if err != nil {
			return nil, err
		}
		mappings, address = append(mappings, Mapping{found.start, found.end, unix.Mkdev(found.deviceMajor, found.deviceMinor), found.inode}), found.end
	}
}

func (t *Thread) parseWritableMappings() (mappings []Mapping, _ error) {
	content, err := readProcFile(fmt.Sprintf("/proc/%d/maps", t.id))
	for line := range strings.Lines(string(content)) {
		var mapping Mapping
		var permissions, offset string
		var major, minor uint32
		if _, rest, _ := strings.Cut(line, " "); len(rest) < 4 || rest[1] != 'w' || rest[3] != 's' {
			continue
		} else if _, err := fmt.Sscanf(line, "%x-%x %s %s %x:%x %d", &mapping.start, &mapping.end, &permissions, &offset, &major, &minor, &mapping.inode); err != nil {
			return nil, err
		}
		mapping.device = unix.Mkdev(major, minor)
		mappings = append(mappings, mapping)
	}
	return mappings, err
}

// MayStoreToFile is false if the thread is known to have no writable shared mapping of that inode.
// It can block while the thread's fault holds the lock of its address space.
func (t *Thread) MayStoreToFile(device, inode uint64) bool {
	mappings, err := t.listWritableMappings()
	return err != nil || slices.ContainsFunc(mappings, func(m Mapping) bool { return m.device == device && m.inode == inode })
}

// ListRemoteMappings returns the thread's writable shared mappings whose files may be on a FUSE mount.
func (t *Thread) ListRemoteMappings() []Mapping {
	mappings, _ := t.listWritableMappings() // fails only if the thread cannot be inspected
	return slices.DeleteFunc(mappings, func(m Mapping) bool { return !mayBeRemoteDevice(m.device) })
}

// mayBeRemoteDevice is false for disks and memory. Only FUSE and network file systems have a backing device without a driver.
func mayBeRemoteDevice(device uint64) bool {
	const directory = "/sys/class/bdi"
	return unix.Major(device) == 0 &&
		(unix.Access(fmt.Sprint(directory, "/0:", unix.Minor(device)), unix.F_OK) == nil || unix.Access(directory, unix.F_OK) != nil)
}
