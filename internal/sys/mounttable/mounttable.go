// Package mounttable reads the mounts of mount namespaces.
package mounttable

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// OwnTablePath has the mounts of this process.
const OwnTablePath = "/proc/self/mountinfo"

// Mount is one line of mountinfo; see proc_pid_mountinfo(5).
type Mount struct {
	ID, ParentID int
	Device       uint64
	Root         string // the directory of the file system that is mounted
	Path, Type   string
	Source       string
	Options      []string // of the mount and of its superblock
}

var escapePattern = regexp.MustCompile(`\\[0-7]{3}`)

func unescape(field string) string {
	if !strings.Contains(field, `\`) {
		return field
	}
	return escapePattern.ReplaceAllStringFunc(field, func(escape string) string {
		value, _ := strconv.ParseUint(escape[1:], 8, 8)
		return string([]byte{byte(value)})
	})
}

// Read returns all mounts of this process.
func Read() (Table, error) { return readTable(OwnTablePath) }

// ReadThread returns the mounts that the thread with that ID sees.
func ReadThread(id int) (Table, error) { return readTable(getThreadTablePath(id)) }

func getThreadTablePath(id int) string { return fmt.Sprintf("/proc/%d/mountinfo", id) }

func readTable(path string) (Table, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var mounts []Mount
	for line := range strings.Lines(string(content)) {
		mount, ok := parseMount(strings.TrimSuffix(line, "\n"))
		if !ok {
			return nil, fmt.Errorf("%s has the malformed line %q", path, line)
		}
		mounts = append(mounts, mount)
	}
	return mounts, nil
}

// parseMount avoids fmt.Sscanf, since a request of the library waits for the whole table after each change.
func parseMount(line string) (_ Mount, ok bool) {
	first, second, _ := strings.Cut(line, " - ")
	fields, superblockFields := strings.Split(first, " "), strings.Split(second, " ")
	if len(fields) < 6 || len(superblockFields) < 3 {
		return Mount{}, false
	}
	major, minor, _ := strings.Cut(fields[2], ":")
	var numbers [4]int
	for index, text := range [...]string{fields[0], fields[1], major, minor} {
		var err error
		if numbers[index], err = strconv.Atoi(text); err != nil {
			return Mount{}, false
		}
	}
	return Mount{
		ID: numbers[0], ParentID: numbers[1], Device: unix.Mkdev(uint32(numbers[2]), uint32(numbers[3])),
		Root: unescape(fields[3]), Path: unescape(fields[4]), Type: superblockFields[0], Source: unescape(superblockFields[1]),
		Options: strings.Split(fields[5]+","+superblockFields[2], ","),
	}, true
}
