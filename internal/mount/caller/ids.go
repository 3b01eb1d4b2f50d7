package caller

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"nelmark.example/nelfs/internal/mount/annotation"
)

// CompareIDs reports whether uid and gid are the thread's file system IDs, and its real IDs. A
// request has other IDs than the former when the kernel acts as another user, as overlayfs does.
func (t *Thread) CompareIDs(uid, gid uint32) (areOwn, areReal bool) {
	if a := t.GetAnnotation(); a != nil {
		realIDs, fileSystemIDs := a.GetThreadIDs()
		areOwn = fileSystemIDs == annotation.IDs{UID: uid, GID: gid} && !a.IsRingThread()
		return areOwn, areOwn && realIDs == fileSystemIDs
	}
	status, err := t.getStatus()
	areOwn = err == nil && status.uids[fileSystemIDIndex] == uid && status.gids[fileSystemIDIndex] == gid && !strings.HasPrefix(status.name, ringThreadPrefix)
	return areOwn, areOwn && status.uids[0] == uid && status.gids[0] == gid
}

// IDMap translates this process's uids or gids to those of another user namespace. A nil map changes no ID.
type IDMap struct {
	ranges   []idRange
	overflow uint32
}

type idRange struct{ inner, outer, count uint32 }

// getIDMaps returns those of the thread's user namespace.
func (t *Thread) getIDMaps() (uidMap, gidMap *IDMap, err error) {
	cache := t.getCache()
	if cache.gidMap == nil {
		if cache.uidMap, err = t.readIDMap("uid"); err == nil {
			cache.gidMap, err = t.readIDMap("gid")
		}
	}
	return cache.uidMap, cache.gidMap, err
}

// readIDMap reads the map of the thread's user namespace for kind, which is "uid" or "gid".
// A map never changes once it is written. Until then this is an error.
func (t *Thread) readIDMap(kind string) (*IDMap, error) {
	// For a reader in the thread's own namespace, the file shows the parent namespace's IDs.
	if own, err := readProcFile("/proc/self/" + kind + "_map"); err != nil || !bytes.HasSuffix(own, []byte(" 4294967295\n")) {
		return nil, fmt.Errorf("the %s_map of this process is not that of the initial user namespace", kind)
	}
	content, _ := readProcFile(fmt.Sprintf("/proc/%d/%s_map", t.id, kind)) // an error leaves no ranges
	text, _ := readProcFile("/proc/sys/kernel/overflow" + kind)
	overflow, err := strconv.ParseUint(string(bytes.TrimSpace(text)), 10, 32)
	if err != nil || len(content) == 0 {
		return nil, fmt.Errorf("thread %d has no %s_map, or kernel.overflow%[2]s is unreadable", t.id, kind)
	}
	result := &IDMap{overflow: uint32(overflow)}
	for line := range bytes.Lines(content) {
		var r idRange
		if _, err := fmt.Sscan(string(line), &r.inner, &r.outer, &r.count); err != nil {
			return nil, fmt.Errorf("parse the %s_map of thread %d: %w", kind, t.id, err)
		}
		result.ranges = append(result.ranges, r)
	}
	return result, nil
}

func (r idRange) hasID(id uint32) bool { return id >= r.outer && id-r.outer < r.count }

func (m *IDMap) hasID(id uint32) bool {
	return slices.ContainsFunc(m.ranges, func(r idRange) bool { return r.hasID(id) })
}

// TranslateID returns id as stat shows it in the namespace.
func (m *IDMap) TranslateID(id uint32) uint32 {
	if m == nil {
		return id
	}
	for _, r := range m.ranges {
		if r.hasID(id) {
			return r.inner + id - r.outer
		}
	}
	return m.overflow
}
