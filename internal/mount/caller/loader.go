package caller

import (
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// loaderName matches the files of glibc's dynamic loader, which makes its system calls itself, for dlopen too.
// musl's loader is also its C library, so a program's own calls come from the same mapping.
var loaderName = regexp.MustCompile(`^(ld-linux.*\.so\.\d|ld-2\.\d+\.so|ld(64)?\.so\.\d)( \(deleted\))?$`)

// IsLoaderOpen reports whether call is an open that the code of the dynamic loader has made.
func (t *Thread) IsLoaderOpen(call *SystemCall) bool {
	if call.Kind != KindOpen {
		return false
	}
	findPath := t.parseMappedPath
	if canQueryMappings() {
		findPath = t.queryMappedPath
	}
	return loaderName.MatchString(path.Base(findPath(call.InstructionPointer)))
}

// queryMappedPath returns the path of the file that is mapped at address, or "".
func (t *Thread) queryMappedPath(address uint64) string {
	defer t.addressSpace.closeIfSurplus()
	if t.openAddressSpace() != nil {
		return ""
	}
	name := t.getBuffer()
	found, err := sendMappingQuery(t.addressSpace.descriptor, mappingQuery{address: address, name: &name[0], nameSize: uint32(len(name))})
	if err != nil {
		return ""
	}
	return unix.ByteSliceToString(name[:found.nameSize])
}

// parseMappedPath is queryMappedPath before Linux 6.11.
func (t *Thread) parseMappedPath(address uint64) string {
	content, _ := readProcFile(fmt.Sprintf("/proc/%d/maps", t.id)) // empty if the thread cannot be inspected
	for line := range strings.Lines(string(content)) {
		addresses, rest, _ := strings.Cut(line, " ")
		first, second, _ := strings.Cut(addresses, "-")
		start, _ := strconv.ParseUint(first, 16, 64) // the kernel prints both
		end, _ := strconv.ParseUint(second, 16, 64)
		if index := strings.IndexByte(rest, '/'); start <= address && address < end && index >= 0 {
			return strings.TrimSuffix(rest[index:], "\n")
		}
	}
	return ""
}
