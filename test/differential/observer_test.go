package differential

import (
	"errors"
	"fmt"
	"hash/crc64"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/libc"
)

// maxFileSize bounds every offset, and so the cost of reading a whole tree.
const maxFileSize = 300 << 10

// stepClock turns a timestamp into the number of the step that produced it.
type stepClock struct {
	startTimes []int64
	// isMtimeOnly leaves out the times that a server's recovery cannot restore.
	isMtimeOnly bool
}

func (c *stepClock) startStep() {
	c.startTimes = append(c.startTimes, time.Now().UnixNano())
	dirpair.WaitForClockTick()
}

// describeTime keeps the exact value of a time that a call set explicitly.
func (c *stepClock) describeTime(timestamp unix.StatxTimestamp) string {
	nanoseconds := timestamp.Sec*1e9 + int64(timestamp.Nsec)
	if index, _ := slices.BinarySearch(c.startTimes, nanoseconds); index > 0 && nanoseconds <= time.Now().UnixNano() {
		return fmt.Sprint("step", index-1)
	}
	return fmt.Sprint(nanoseconds)
}

// describeStatus leaves out st_blocks, which depends on when the disk allocates.
func (c *stepClock) describeStatus(s *unix.Statx_t) string {
	description := fmt.Sprintf("mode=%#o owner=%d:%d links=%d size=%d device=%d:%d mtime=%s",
		s.Mode, s.Uid, s.Gid, s.Nlink, s.Size, s.Rdev_major, s.Rdev_minor, c.describeTime(s.Mtime))
	if c.isMtimeOnly {
		return description
	}
	if s.Mode&unix.S_IFMT != unix.S_IFLNK { // A mispredicted walk reads a symlink.
		description += " atime=" + c.describeTime(s.Atime)
	}
	return fmt.Sprintf("%s ctime=%s btime=%s", description, c.describeTime(s.Ctime), c.describeTime(s.Btime))
}

func getStatus(directory int, path string, flags int) (status unix.Statx_t, err error) {
	err = libc.Statx(directory, path, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &status)
	return status, err
}

type treeEntry struct {
	fileType    uint16
	description string
	xattrNames  string // separated by spaces
}

// describeTree returns the attributes, extended attributes and checksum of each
// path. It changes no atime, and so does not read symlinks.
func (c *stepClock) describeTree(root string) map[string]treeEntry {
	tree := map[string]treeEntry{}
	buffer := make([]byte, 64<<10)
	for pending := []string{"."}; len(pending) > 0; pending = pending[1:] {
		path := root + "/" + pending[0]
		status, err := getStatus(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW)
		description := c.describeStatus(&status)
		size, listError := unix.Llistxattr(path, buffer)
		xattrNames := splitNames(buffer[:max(size, 0)])
		for _, name := range xattrNames {
			size, getError := unix.Lgetxattr(path, name, buffer)
			description += fmt.Sprint(" ", name, "=", describeData(buffer[:max(size, 0)]))
			err = errors.Join(err, getError)
		}
		if fileType := status.Mode & unix.S_IFMT; fileType == unix.S_IFREG || fileType == unix.S_IFDIR {
			fd, openError := unix.Open(path, unix.O_NOATIME|unix.O_CLOEXEC, 0)
			data, readError := readToEnd(fd, buffer, map[bool]func(int, []byte) (int, error){false: unix.Read, true: unix.Getdents}[fileType == unix.S_IFDIR])
			err = errors.Join(err, openError, readError, unix.Close(fd))
			if fileType == unix.S_IFREG {
				description += " data=" + describeData(data)
			} else {
				_, _, names := unix.ParseDirent(data, -1, nil)
				for _, name := range names {
					pending = append(pending, strings.TrimPrefix(pending[0]+"/"+name, "./"))
				}
			}
		}
		if err = errors.Join(err, listError); err != nil {
			description = err.Error()
		}
		tree[pending[0]] = treeEntry{status.Mode & unix.S_IFMT, description, strings.Join(xattrNames, " ")}
	}
	return tree
}

func readToEnd(fd int, buffer []byte, read func(int, []byte) (int, error)) (data []byte, err error) {
	for {
		count, err := read(fd, buffer)
		if count <= 0 {
			return data, err
		}
		data = append(data, buffer[:count]...)
	}
}

// splitNames returns the sorted names in a result of listxattr.
func splitNames(list []byte) []string {
	return slices.Sorted(strings.FieldsFuncSeq(string(list), func(character rune) bool { return character == 0 }))
}

var checksumTable = crc64.MakeTable(crc64.ECMA)

func describeData(data []byte) string {
	return fmt.Sprintf("%d:%x", len(data), crc64.Checksum(data, checksumTable))
}

// observer describes what one side's processes see.
type observer struct {
	clock *stepClock
	// files numbers the files in the order of their first stat. The birth time
	// tells apart two files with one reused inode number.
	files []string
}

func (o *observer) describeFile(status *unix.Statx_t) string {
	if o.clock.isMtimeOnly {
		return o.clock.describeStatus(status)
	}
	identity := fmt.Sprint(status.Ino, status.Btime)
	if !slices.Contains(o.files, identity) {
		o.files = append(o.files, identity)
	}
	return fmt.Sprint("file", slices.Index(o.files, identity), " ", o.clock.describeStatus(status))
}
