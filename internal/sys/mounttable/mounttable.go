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
		var mount Mount
		var major, minor uint32
		first, second, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " - ")
		fields, superblockFields := strings.Split(first, " "), strings.Split(second, " ")
		_, err := fmt.Sscanf(first, "%d %d %d:%d", &mount.ID, &mount.ParentID, &major, &minor)
		if err != nil || len(fields) < 6 || len(superblockFields) < 3 {
			return nil, fmt.Errorf("%s has the malformed line %q", path, line)
		}
		mount.Device, mount.Type = unix.Mkdev(major, minor), superblockFields[0]
		mount.Options = strings.Split(fields[5]+","+superblockFields[2], ",")
		mount.Root, mount.Path, mount.Source = unescape(fields[3]), unescape(fields[4]), unescape(superblockFields[1])
		mounts = append(mounts, mount)
	}
	return mounts, nil
}
