// Package mounttable reads the mounts of this process's mount namespace.
package mounttable

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const tablePath = "/proc/self/mountinfo"

// Mount is one line of mountinfo; see proc_pid_mountinfo(5).
type Mount struct {
	ID, ParentID int
	Device       uint64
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

// Read returns all mounts.
func Read() (Table, error) {
	content, err := os.ReadFile(tablePath)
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
			return nil, fmt.Errorf("%s has the malformed line %q", tablePath, line)
		}
		mount.Device, mount.Type = unix.Mkdev(major, minor), superblockFields[0]
		mount.Options = strings.Split(fields[5]+","+superblockFields[2], ",")
		mount.Path, mount.Source = unescape(fields[4]), unescape(superblockFields[1])
		mounts = append(mounts, mount)
	}
	return mounts, nil
}

// watcher keeps the result of findPlainDevices current.
var watcher struct {
	mu    sync.Mutex // held from the poll, which consumes the event, until plain is replaced
	table []unix.PollFd
	plain map[uint64]bool
}

// IsPlain reports whether the kernel adds nothing to path resolution on a device
// now: nothing covers a part of it, and no mount of it has a restricting option.
func IsPlain(device uint64) bool {
	watcher.mu.Lock()
	defer watcher.mu.Unlock()
	if watcher.table == nil {
		descriptor, err := unix.Open(tablePath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return false
		}
		watcher.table = []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLPRI}}
	}
	if count, err := unix.Poll(watcher.table, 0); count != 0 || err != nil || watcher.plain == nil {
		watcher.plain = findPlainDevices()
	}
	return watcher.plain[device]
}

func findPlainDevices() map[uint64]bool {
	mounts, err := Read()
	if err != nil {
		return nil
	}
	plain, devices := map[uint64]bool{}, map[int]uint64{}
	for _, mount := range mounts {
		plain[mount.Device], devices[mount.ID] = true, mount.Device
	}
	for _, mount := range mounts {
		delete(plain, devices[mount.ParentID])
		if slices.ContainsFunc(mount.Options, isRestriction) {
			delete(plain, mount.Device)
		}
	}
	return plain
}

func isRestriction(option string) bool {
	return option == "ro" || option == "noexec" || option == "nosymfollow" || option == "idmapped"
}
