package caller

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// ErrPersonality means that a request may have registered credentials of io_uring, whose groups /proc does not show.
var ErrPersonality = errors.New("an io_uring request with a personality has unknown groups")

// ReadCredentials completes the uid and gid of the thread's request with its
// current groups and, for uid 0, the capabilities that it lacks. isOpen marks an
// OPEN or OPENDIR, the only such request that io_uring can make without a worker.
// The caller must not modify the groups.
func (t *Thread) ReadCredentials(uid, gid uint32, isOpen bool, getSystemCall func() *SystemCall) (protocol.Credentials, error) {
	credentials := protocol.Credentials{UID: uid, GID: gid}
	status, err := t.getStatus()
	if err != nil {
		return credentials, fmt.Errorf("read /proc/%d/status: %w", t.id, err)
	}
	isInline, isWorker := isOpen && getSystemCall().Number == unix.SYS_IO_URING_ENTER, strings.HasPrefix(status.name, workerPrefix)
	if (isInline || strings.HasPrefix(status.name, ringThreadPrefix)) && t.hasPersonalityEntry() {
		return credentials, ErrPersonality
	}
	if isWorker {
		if status, err = t.readSubmitterStatus(status); err != nil {
			return credentials, err
		}
		if uid != 0 && (status.uids[fileSystemIDIndex] != uid || status.gids[fileSystemIDIndex] != gid) {
			return credentials, fmt.Errorf("the thread that submitted an io_uring request no longer has uid %d and gid %d", uid, gid)
		}
	}
	credentials.Groups = status.groups
	if uid == 0 {
		credentials.MissingCapabilities = protocol.FileCapabilities
		if capabilities := status.findRootCapabilities(isWorker, getSystemCall); capabilities != 0 && t.mapsAllIDs() {
			credentials.MissingCapabilities &^= capabilities
		}
	}
	return credentials, nil
}

// readSubmitterStatus returns the status of the thread for which an io_uring
// worker runs requests. The worker borrows that thread's credentials for each
// request, but its own status shows those from when it was created.
func (t *Thread) readSubmitterStatus(worker *threadStatus) (*threadStatus, error) {
	// A forged name can select only another thread of the same process.
	submitter, _ := strconv.Atoi(strings.TrimPrefix(worker.name, workerPrefix))
	content, err := readProcFile(fmt.Sprintf("/proc/%d/task/%d/status", t.id, submitter))
	if os.IsNotExist(err) { // The ID is that of the host's PID namespace, so use the main thread.
		content, err = readProcFile(fmt.Sprintf("/proc/%s/status", worker.processID))
	}
	return parseStatus(content), err
}

// findRootCapabilities returns the file capabilities of a request with uid 0.
func (s *threadStatus) findRootCapabilities(isWorker bool, getSystemCall func() *SystemCall) uint32 {
	effective, permitted := s.effective, s.permitted
	if effective == protocol.FileCapabilities {
		return effective
	}
	switch uids := s.uids[:]; {
	case !slices.Contains(uids, 0) && isWorker: // it may have been a confined root when it submitted the request
		return s.bounding
	case !slices.Contains(uids, 0): // the kernel acts as another user, as overlayfs does for its mounter
		return protocol.FileCapabilities
	case effective == permitted, uids[fileSystemIDIndex] != 0:
		return permitted
	}
	// access(2) checks root with its permitted capabilities.
	if call := getSystemCall(); call.Kind == KindAccess && call.Number != unix.SYS_CHDIR && call.GetFlags()&unix.AT_EACCESS == 0 {
		return permitted
	}
	return effective
}

// mapsAllIDs reports whether the thread's user namespace has the IDs of this
// process's. A capability applies only to files whose owner and group it has.
func (t *Thread) mapsAllIDs() bool {
	cache := t.getCache()
	cache.mapsAllIDs = cache.mapsAllIDs || t.compareNamespaces() || t.compareIDMaps()
	return cache.mapsAllIDs
}

func (t *Thread) compareIDMaps() bool {
	for _, name := range []string{"uid_map", "gid_map"} {
		own, ownErr := readProcFile("/proc/self/" + name)
		other, err := readProcFile(fmt.Sprintf("/proc/%d/%s", t.id, name))
		if !os.IsNotExist(ownErr) && (err != nil || !bytes.Equal(own, other)) {
			return false
		}
	}
	return true
}
