package caller

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// ErrUnknownRingCredentials means that a request of io_uring has no groups in an annotation. It
// may have those of a personality, or of its submitter at an earlier time, which /proc does not show.
var ErrUnknownRingCredentials = errors.New("the groups of an io_uring request are unknown")

// ReadCredentials completes the uid and gid of the thread's request with its
// groups and capabilities. isOpen marks an
// OPEN or OPENDIR, the only such request that io_uring can make without a worker.
// The caller must not modify the groups.
func (t *Thread) ReadCredentials(uid, gid uint32, isOpen bool, getSystemCall func() *SystemCall) (protocol.Credentials, error) {
	credentials := protocol.Credentials{UID: uid, GID: gid}
	if a := t.GetAnnotation(); a != nil {
		var hasGroups bool
		if credentials.Groups, hasGroups = a.ReadGroups(); hasGroups {
			if uid == 0 {
				credentials.MissingCapabilities = protocol.FileCapabilities &^ t.getValidCapabilities(a)
			}
			if uid != 0 || credentials.MissingCapabilities != 0 {
				credentials.OwnerCapabilities = t.getOwnerCapabilities(a, uid, gid)
			}
			return credentials, nil
		}
	}
	status, err := t.getStatus()
	if err != nil {
		return credentials, fmt.Errorf("read /proc/%d/status: %w", t.id, err)
	}
	if isOpen && getSystemCall().Number == unix.SYS_IO_URING_ENTER || strings.HasPrefix(status.name, ringThreadPrefix) {
		return credentials, ErrUnknownRingCredentials
	}
	credentials.Groups = status.groups
	if uid == 0 {
		credentials.MissingCapabilities = protocol.FileCapabilities
		if capabilities := status.findRootCapabilities(getSystemCall); capabilities != 0 && t.mapsAllIDs() {
			credentials.MissingCapabilities &^= capabilities
		}
	}
	return credentials, nil
}

// getValidCapabilities returns those of the request that apply to every file.
func (t *Thread) getValidCapabilities(a *annotation.Annotation) uint32 {
	capabilities, namespace := a.GetCapabilities()
	if namespace == annotation.InitialNamespace || namespace == annotation.OwnNamespace && t.mapsAllIDs() {
		return uint32(capabilities)
	}
	return 0
}

// getOwnerCapabilities returns those of the request that override the modes of the files with uid and gid, in a user namespace.
func (t *Thread) getOwnerCapabilities(a *annotation.Annotation, uid, gid uint32) uint32 {
	all, namespace := a.GetCapabilities()
	capabilities := uint32(all) & protocol.ModeCapabilities
	if namespace != annotation.OwnNamespace || capabilities == 0 {
		return 0
	}
	if uidMap, gidMap, err := t.getIDMaps(); err != nil || !uidMap.hasID(uid) || !gidMap.hasID(gid) {
		return 0
	}
	return capabilities
}

// findRootCapabilities returns the file capabilities of a request with uid 0 and no annotation.
func (s *threadStatus) findRootCapabilities(getSystemCall func() *SystemCall) uint32 {
	effective, permitted := s.effective, s.permitted
	if effective == protocol.FileCapabilities {
		return effective
	}
	switch uids := s.uids[:]; {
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
