package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxLockCount bounds the locks that one volume reports.
const maxLockCount = 10_000

// Lock is a lock that is held, or a request that waits.
type Lock struct {
	Mount
	Volume    string `json:"volume"`
	Path      string `json:"path"`
	PID       uint32 `json:"pid"`
	Family    string `json:"family"`
	Type      string `json:"type"`
	Range     string `json:"range"`
	IsWaiting bool   `json:"waiting"`
}

// LockList is the locks that a request selected, less OmittedCount.
type LockList struct {
	Locks        []Lock `json:"locks"`
	OmittedCount int    `json:"omitted_locks"`
}

// Holder is a mount that uses a file.
type Holder struct {
	Mount
	Uses        []string `json:"uses"`
	IsConnected bool     `json:"connected"`
}

// FileUsers is who uses one file.
type FileUsers struct {
	Holders []Holder `json:"holders"`
	// IsComplete is false while a client has not reported its files since the server started.
	IsComplete bool `json:"complete"`
	LockList
}

// useNames are in the order of the bits of protocol.HoldSet.
var useNames = [...]string{"reference", "write", "execute", "pages"}

func indexSessions(served servedVolume) map[uint64]volume.SessionState {
	sessions := map[uint64]volume.SessionState{}
	for _, listed := range served.Volume.ListSessions() {
		sessions[listed.ID] = listed
	}
	return sessions
}

// addLocks adds the volume's locks that isSelected accepts.
func (l *LockList) addLocks(served servedVolume, isSelected func(filelock.Held, Mount) bool) {
	held, waiting := served.Volume.ListLocks()
	sessions, findPath, limit := indexSessions(served), served.Volume.NewPathFinder(), len(l.Locks)+maxLockCount
	for index, listed := range slices.Concat(held, waiting) {
		owner, exists := sessions[listed.Session]
		if !exists || !isSelected(listed, describeMount(owner.Session)) {
			continue
		}
		if len(l.Locks) == limit {
			l.OmittedCount++
			continue
		}
		l.Locks = append(l.Locks, Lock{
			Mount: describeMount(owner.Session), Volume: served.Name, Path: metrics.EscapeName(findPath(listed.File)), PID: listed.Lock.PID,
			Family: [...]string{protocol.PosixLock: "posix", protocol.OpenFileLock: "ofd", protocol.FlockLock: "flock"}[listed.Lock.Family],
			Type:   [...]string{protocol.ReadLock: "read", protocol.WriteLock: "write"}[listed.Lock.Type],
			Range:  formatRange(listed.Lock), IsWaiting: index >= len(held),
		})
	}
}

func formatRange(lock protocol.Lock) string {
	switch {
	case lock.Family == protocol.FlockLock:
		return "0-EOF"
	case lock.End >= math.MaxInt64:
		return fmt.Sprintf("%d-EOF", lock.Start)
	}
	return fmt.Sprintf("%d-%d", lock.Start, lock.End)
}

func (s *Service) listLocks(_ *http.Request, selection Selection) (list LockList, _ error) {
	for _, served := range s.listServedVolumes(selection.Volume) {
		list.addLocks(served, func(_ filelock.Held, owner Mount) bool { return selection.matches(owner) })
	}
	return list, nil
}

// mergeLocks puts each file's held locks before its waiting requests.
func (c *Cluster) mergeLocks(lists ...LockList) LockList {
	merged := LockList{Locks: []Lock{}}
	for _, list := range lists {
		merged.OmittedCount += list.OmittedCount
		for _, lock := range list.Locks {
			lock.Path = c.joinPath(lock.Volume, lock.Path)
			merged.Locks = append(merged.Locks, lock)
		}
	}
	slices.SortStableFunc(merged.Locks, func(a, b Lock) int { return cmp.Compare(a.Path, b.Path) })
	return merged
}

// ListLocks returns the locks of the selected sessions. With an error, the result is partial.
func (c *Cluster) ListLocks(ctx context.Context, selection Selection) (LockList, error) {
	if err := c.checkVolume(selection.Volume); err != nil {
		return LockList{}, err
	}
	lists, err := collectValues(askServers[LockList](ctx, c, selection.Volume, routeLocks, selection, 0))
	return c.mergeLocks(lists...), err
}

type holdersRequest struct {
	Volume string `json:"volume"`
	Path   []byte `json:"path"` // JSON would replace the bytes of a string that are not UTF-8
}

// findHolders returns nil on a server that does not serve the volume.
func (s *Service) findHolders(_ *http.Request, request holdersRequest) (*FileUsers, error) {
	volumes := s.listServedVolumes(request.Volume)
	if len(volumes) != 1 {
		return nil, nil
	}
	served := volumes[0]
	file, err := served.Volume.FindFile(string(request.Path))
	if errors.Is(err, unix.ENOTDIR) {
		err = fmt.Errorf("%w; give a path without symlinks, as realpath prints it", err)
	}
	if err != nil {
		return nil, fmt.Errorf("%q in volume %s: %w", request.Path, served.Name, err)
	}
	kindsBySession, isComplete := served.Volume.FindHolders(file)
	users := &FileUsers{Holders: []Holder{}, IsComplete: isComplete}
	for id, listed := range indexSessions(served) {
		if kinds := kindsBySession[id]; kinds != 0 {
			holder := Holder{Mount: describeMount(listed.Session), IsConnected: listed.IsConnected}
			for bit, name := range useNames {
				if kinds&(1<<bit) != 0 {
					holder.Uses = append(holder.Uses, name)
				}
			}
			users.Holders = append(users.Holders, holder)
		}
	}
	slices.SortFunc(users.Holders, func(a, b Holder) int { return a.compare(b.Mount) })
	users.addLocks(served, func(lock filelock.Held, _ Mount) bool { return lock.File == file })
	return users, nil
}

// findVolume splits a path in the cluster's namespace.
func (c *Cluster) findVolume(name string) (volume, rest string, _ error) {
	for volume, route := range c.Client.ClusterMap.Volumes {
		if rest, isWithin := strings.CutPrefix(path.Clean(name)+"/", strings.TrimSuffix(route.Path, "/")+"/"); isWithin {
			return volume, strings.TrimSuffix(rest, "/"), nil
		}
	}
	return "", "", fmt.Errorf("%q is in no volume; give a path on a mount of this host, or below a PATH that `nelfs status` lists", name)
}

// FindHolders returns who uses the file at a path in the cluster's namespace.
func (c *Cluster) FindHolders(ctx context.Context, namespacePath string) (*FileUsers, error) {
	volume, name, err := c.findVolume(namespacePath)
	if err != nil {
		return nil, err
	}
	var failures []error
	for _, result := range askServers[*FileUsers](ctx, c, volume, routeHolders, holdersRequest{volume, []byte(name)}, 0) {
		if users := result.value; users != nil {
			users.LockList = c.mergeLocks(users.LockList)
			return users, nil
		}
		failures = append(failures, result.err)
	}
	return nil, cmp.Or(errors.Join(failures...), fmt.Errorf("no server serves volume %s; `nelfs status` gives the cause", volume))
}
