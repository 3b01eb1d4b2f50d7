package differential

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"nelmark.example/nelfs/test/dirpair"
)

// drawer draws the arguments of one call and records them for the trace. In each
// list the simplest value is first, because shrinking moves toward index 0.
type drawer struct {
	t             *rapid.T
	tree          map[string]treeEntry
	reference     *process // the calling process on the local disk
	user          dirpair.User
	arguments     []string
	isPathOnly    bool // locations start at the working directory
	isSlotMissing bool // the call needs a descriptor, and the process has none
}

// drawIndex is closer to uniform than rapid.IntRange, which prefers its bounds.
func (d *drawer) drawIndex(count int) int {
	return int(rapid.Uint64().Draw(d.t, "index") % uint64(count))
}

func record[T any](d *drawer, format string, value T) T {
	d.arguments = append(d.arguments, fmt.Sprintf(format, value))
	return value
}

func choose[T any](d *drawer, format string, values ...T) T {
	return record(d, format, values[d.drawIndex(len(values))])
}

// findSuccessor returns the first element at or after value, wrapping around.
// Unlike an index, it selects the same element when shrinking removes another.
func findSuccessor[T cmp.Ordered](sorted []T, value T) T {
	index, _ := slices.BinarySearch(sorted, value)
	return sorted[index%len(sorted)]
}

func (d *drawer) drawSlot() int { return d.drawSlotIf(func(*unix.Stat_t) bool { return true }) }

// drawSlotIf draws among the slots whose file on the local disk satisfies isSuitable.
func (d *drawer) drawSlotIf(isSuitable func(*unix.Stat_t) bool) int {
	slot, slots := d.drawIndex(slotCount), d.listSlots(isSuitable)
	if len(slots) == 0 {
		d.isSlotMissing = true
		return slot
	}
	return record(d, "slot %d", findSuccessor(slots, slot))
}

func (d *drawer) listSlots(isSuitable func(*unix.Stat_t) bool) (slots []int) {
	d.reference.Run(func() {
		for _, slot := range slices.Sorted(maps.Keys(d.reference.descriptors)) {
			var status unix.Stat_t
			if unix.Fstat(d.reference.descriptors[slot], &status) == nil && isSuitable(&status) {
				slots = append(slots, slot)
			}
		}
	})
	return slots
}

func isDirectory(s *unix.Stat_t) bool { return s.Mode&unix.S_IFMT == unix.S_IFDIR }
func isRegular(s *unix.Stat_t) bool   { return s.Mode&unix.S_IFMT == unix.S_IFREG }

// The other predicates steer around rows of docs/reference/local-disk-differences.md.
func isNotRemovedDirectory(s *unix.Stat_t) bool { return !isDirectory(s) || s.Nlink > 0 }
func isLinkedDirectory(s *unix.Stat_t) bool     { return isDirectory(s) && s.Nlink > 0 }
func isSetID(s *unix.Stat_t) bool               { return s.Mode&(unix.S_ISUID|unix.S_ISGID) != 0 }
func isPlainRegular(s *unix.Stat_t) bool        { return isRegular(s) && !isSetID(s) }

// drawSlotToWrite makes the opener the caller if the file is setuid or setgid,
// because the server clears those bits according to the opener's credentials.
func (d *drawer) drawSlotToWrite() int {
	slot := d.drawSlot()
	if slices.Contains(d.listSlots(isSetID), slot) {
		d.user = d.reference.openers[slot]
	}
	return slot
}

// drawRelativePath never returns "..", so no call or symlink can leave the directory.
func (d *drawer) drawRelativePath() string {
	components := make([]string, 1+d.drawIndex(7)/4)
	for index := range components {
		components[index] = string(rune('a' + d.drawIndex(6)))
	}
	return strings.Join(components, "/")
}

// location is a path, relative to the working directory if slot is negative.
type location struct {
	slot int
	path string
}

func (l location) String() string {
	if l.slot < 0 {
		return l.path
	}
	return fmt.Sprintf("<slot %d>/%s", l.slot, l.path)
}

func (l location) getBase(p *process) int {
	if l.slot < 0 {
		return unix.AT_FDCWD
	}
	return p.descriptors[l.slot]
}

// getPath serves the calls that take no directory descriptor.
func (l location) getPath(p *process) string {
	if l.slot < 0 {
		return l.path
	}
	return p.getDescriptorPath(l.slot) + "/" + l.path
}

func (p *process) getDescriptorPath(slot int) string {
	return fmt.Sprint("/proc/thread-self/fd/", p.descriptors[slot])
}

// drawLocation usually returns an existing path of fileType, where 0 means any
// type, and with about newPercent probability some name in an existing directory.
func (d *drawer) drawLocation(fileType uint16, newPercent int) location {
	l := location{slot: -1, path: d.drawRelativePath()}
	name := string(rune('a' + d.drawIndex(8)))
	slot, percentile, variant := d.drawIndex(slotCount), d.drawIndex(100), d.drawIndex(20)
	switch slots := d.listSlots(isLinkedDirectory); {
	case variant >= 17 && len(slots) > 0 && !d.isPathOnly:
		l.slot, l.path = findSuccessor(slots, slot), name
	case variant == 16: // The path may lead through files and symlinks.
	case percentile < newPercent:
		l.path = strings.TrimPrefix(findSuccessor(d.listPaths(unix.S_IFDIR), l.path)+"/"+name, "./")
	default:
		paths := d.listPaths(map[bool]uint16{true: fileType}[variant < 13])
		if paths = slices.DeleteFunc(paths, func(path string) bool { return path == "." }); len(paths) > 0 {
			l.path = findSuccessor(paths, l.path)
		}
	}
	if percentile%50 == 49 {
		l.path += "/"
	}
	return record(d, "%v", l)
}

func (d *drawer) listPaths(fileType uint16) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.tree)), func(path string) bool {
		return fileType != 0 && d.tree[path].fileType != fileType
	})
}

func (d *drawer) drawExisting() location { return d.drawLocation(0, 0) }
func (d *drawer) drawNew() location      { return d.drawLocation(0, 95) }

func (d *drawer) drawMode() uint32 {
	modes := []uint32{0o777, 0o777, 0o666, 0o755, 0o770, 0o6777, 0o2777, 0o1777, 0o2767, uint32(d.drawIndex(0o10000))}
	return choose(d, "%#o", modes...)
}

// drawSize returns an offset or length: small, around a page boundary, or large.
func (d *drawer) drawSize() int64 {
	sizes := []int{d.drawIndex(20), 4095 + d.drawIndex(3), d.drawIndex(20000), d.drawIndex(maxFileSize / 2)}
	return int64(choose(d, "%d", sizes...))
}

func (d *drawer) drawData() []byte {
	data := make([]byte, d.drawSize())
	_, _ = rand.NewChaCha8([32]byte{byte(d.drawIndex(256))}).Read(data) // It never fails.
	return data
}

func (d *drawer) drawUID() int { return choose(d, "uid %d", -1, 0, 2001, 2002, 2003) }
func (d *drawer) drawGID() int { return choose(d, "gid %d", -1, 0, 3001, 3002, 3004) }

func (d *drawer) drawFollowFlag() int { return choose(d, "flags %#x", 0, unix.AT_SYMLINK_NOFOLLOW) }

func (d *drawer) drawTimes() []unix.Timespec {
	times := []unix.Timespec{{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_OMIT}, {Sec: 1e9, Nsec: int64(d.drawIndex(1e9))}, {Sec: -5, Nsec: 1}, {Sec: 4e9}}
	return []unix.Timespec{choose(d, "atime %v", times...), choose(d, "mtime %v", times...)}
}

func (d *drawer) drawXattrName() string {
	return choose(d, "%s", "user.a", "user.a", "user.b", "trusted.a", "security.a", "system.posix_acl_access", "system.posix_acl_default")
}

// drawXattr usually returns an extended attribute that exists.
func (d *drawer) drawXattr() (location, string) {
	paths := slices.DeleteFunc(d.listPaths(0), func(path string) bool { return d.tree[path].xattrNames == "" })
	if d.drawIndex(4) == 3 || len(paths) == 0 {
		return d.drawExisting(), d.drawXattrName()
	}
	path := record(d, "%s", findSuccessor(paths, d.drawRelativePath()))
	return location{slot: -1, path: path}, choose(d, "%s", strings.Fields(d.tree[path].xattrNames)...)
}

func (d *drawer) drawLock() unix.Flock_t {
	return unix.Flock_t{
		Type:  choose[int16](d, "type %d", unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK),
		Start: choose[int64](d, "start %d", 0, 1, 2, 5),
		Len:   choose[int64](d, "length %d", 0, 1, 2, 4),
	}
}

// drawOpenFlags returns an access mode and up to two other flags.
func (d *drawer) drawOpenFlags() int {
	names := append(slices.Repeat([]string{"0"}, 16), "O_APPEND", "O_APPEND", "O_TRUNC", "O_TRUNC", "O_EXCL", "O_NOFOLLOW", "O_NOATIME", "O_SYNC", "O_PATH")
	values := map[string]int{
		"O_RDWR": unix.O_RDWR, "O_WRONLY": unix.O_WRONLY, "O_APPEND": unix.O_APPEND, "O_TRUNC": unix.O_TRUNC, "O_EXCL": unix.O_EXCL,
		"O_NOFOLLOW": unix.O_NOFOLLOW, "O_NOATIME": unix.O_NOATIME, "O_SYNC": unix.O_SYNC, "O_PATH": unix.O_PATH,
	}
	return values[choose(d, "%s", "O_RDWR", "O_RDONLY", "O_RDWR", "O_WRONLY", "O_RDWR", "O_RDONLY")] |
		values[choose(d, "%s", names...)] | values[choose(d, "%s", names...)]
}
