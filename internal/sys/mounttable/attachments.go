package mounttable

import (
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Attachment is a file on which a mount depends.
type Attachment struct {
	Path         string // from the root of its file system
	IsMountpoint bool   // otherwise it is the root of a bind mount
}

// ListAttachments returns the attachments on device.
func (t Table) ListAttachments(device uint64) (attachments []Attachment) {
	parents := map[int]Mount{}
	for _, mount := range t {
		if mount.Device == device {
			parents[mount.ID] = mount
			attachments = append(attachments, Attachment{Path: mount.Root})
		}
	}
	for _, mount := range t {
		if parent, ok := parents[mount.ParentID]; ok {
			attachments = append(attachments, Attachment{path.Join(parent.Root, strings.TrimPrefix(mount.Path, parent.Path)), true})
		}
	}
	return attachments
}

// view determines the mounts that a process sees: those of its namespace that are below its root.
type view struct {
	namespace              string
	rootMountID, rootInode uint64
}

func readView(processName string) (view, error) {
	namespace, err := os.Readlink("/proc/" + processName + "/ns/mnt")
	if err != nil {
		return view{}, err
	}
	var root unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, "/proc/"+processName+"/root", unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &root)
	return view{namespace, root.Mnt_id, root.Ino}, err
}

// ListAllAttachments returns the attachments on device that any process sees.
func ListAllAttachments(device uint64) (attachments []Attachment, _ error) {
	entries, err := os.ReadDir("/proc")
	isRead := map[view]bool{}
	for _, entry := range entries {
		id, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		seen, err := readView(entry.Name())
		if err != nil || isRead[seen] { // an error means that the process has exited, or is protected
			continue
		}
		table, err := ReadThread(id)
		attachments, isRead[seen] = append(attachments, table.ListAttachments(device)...), err == nil
	}
	return attachments, err
}
