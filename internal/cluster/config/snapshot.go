package config

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// SnapshotRoot is the directory of the namespace that has each snapshot at VOLUME/NAME.
	SnapshotRoot = "/.snapshots"
	// MaxSnapshotCount is the limit for one volume. It keeps the map of 60 volumes below MaxFileSize.
	MaxSnapshotCount = 255
	// snapshotSeparator is in no volume's name.
	snapshotSeparator = "@"
)

// Snapshot is a read-only copy of a volume's tree, on the storage of each of Servers.
type Snapshot struct {
	Name string `toml:"name"`
	// Time is in milliseconds since 1970. It tells a snapshot from a deleted one with the same name.
	Time int64 `toml:"time"`
	// Servers had the volume's replicas at Time, the primary first.
	Servers []string `toml:"servers"`
	// Period is the name of the SnapshotPeriod whose count applies, or empty for one that stays until it is deleted.
	Period string `toml:"period,omitempty"`
	// These describe the root directory, which a workstation lists without asking a server.
	Mode uint32 `toml:"mode"`
	UID  uint32 `toml:"uid,omitempty"`
	GID  uint32 `toml:"gid,omitempty"`
}

// SnapshotSchedule says how many snapshots of each period a volume keeps.
type SnapshotSchedule struct {
	Hourly int `toml:"hourly,omitempty" json:"hourly"`
	Daily  int `toml:"daily,omitempty" json:"daily"`
	Weekly int `toml:"weekly,omitempty" json:"weekly"`
}

// SnapshotPeriod is one part of a SnapshotSchedule.
type SnapshotPeriod struct {
	Name      string
	Length    time.Duration
	KeptCount int
}

// ListPeriods returns every period, also those with a count of zero. s may be nil.
func (s *SnapshotSchedule) ListPeriods() []SnapshotPeriod {
	if s == nil {
		s = new(SnapshotSchedule)
	}
	return []SnapshotPeriod{{"hourly", time.Hour, s.Hourly}, {"daily", 24 * time.Hour, s.Daily}, {"weekly", 7 * 24 * time.Hour, s.Weekly}}
}

// Check reports a count that is out of range. s may be nil.
func (s *SnapshotSchedule) Check() error {
	const maxScheduledCount = 200 // the rest of MaxSnapshotCount is for `nelfs snapshot create`
	total := 0
	for _, period := range s.ListPeriods() {
		if period.KeptCount < 0 || period.KeptCount > maxScheduledCount {
			return fmt.Errorf("%s: expected a count from 0 to %d, got %d", period.Name, maxScheduledCount, period.KeptCount)
		}
		total += period.KeptCount
	}
	if total > maxScheduledCount {
		return fmt.Errorf("expected at most %d scheduled snapshots in all, got %d", maxScheduledCount, total)
	}
	return nil
}

var snapshotNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckSnapshotName reports whether name can be a snapshot's.
func CheckSnapshotName(name string) error {
	if !snapshotNamePattern.MatchString(name) {
		return fmt.Errorf("expected a snapshot name of 1 to 64 letters, digits, dots, underscores and hyphens that starts with a letter or digit, got %q", name)
	}
	return nil
}

// JoinSnapshotName returns the name under which a server serves a snapshot as a volume.
func JoinSnapshotName(volume, snapshot string) string { return volume + snapshotSeparator + snapshot }

// SplitSnapshotName reverses JoinSnapshotName. For a volume's own name, it returns that name.
func SplitSnapshotName(name string) (volume, snapshot string, isSnapshot bool) {
	return strings.Cut(name, snapshotSeparator)
}

// IsSnapshotName reports whether name is a result of JoinSnapshotName.
func IsSnapshotName(name string) bool { return strings.Contains(name, snapshotSeparator) }

// FindSnapshot returns the volume's snapshot with that name.
func (r Route) FindSnapshot(name string) (_ Snapshot, exists bool) {
	index := slices.IndexFunc(r.Snapshots, func(snapshot Snapshot) bool { return snapshot.Name == name })
	if index < 0 {
		return Snapshot{}, false
	}
	return r.Snapshots[index], true
}

// FindRoute returns the route of a volume, or that of a snapshot if name is from JoinSnapshotName.
func (m ClusterMap) FindRoute(name string) (_ Route, exists bool) {
	volume, snapshotName, isSnapshot := SplitSnapshotName(name)
	route, exists := m.Volumes[volume]
	if !isSnapshot {
		return route, exists
	}
	snapshot, exists := route.FindSnapshot(snapshotName)
	return Route{Name: name, Path: path.Join(SnapshotRoot, volume, snapshotName), Servers: snapshot.Servers, Endpoints: m.getEndpoints(snapshot.Servers)}, exists
}

// CheckSnapshotRoot returns an error if a volume's path is at, above or below SnapshotRoot.
func (m ClusterMap) CheckSnapshotRoot() error {
	for name, route := range m.Volumes {
		if cleaned := path.Clean(route.Path); cleaned == "/" || strings.HasPrefix(cleaned+"/", SnapshotRoot+"/") {
			return fmt.Errorf("volume %q has the path %q, which overlaps %q, where snapshots appear; give it another with `nelfs volume add --path`", name, route.Path, SnapshotRoot)
		}
	}
	return nil
}

func (m ClusterMap) checkSnapshots(route Route) error {
	if len(route.Snapshots) > MaxSnapshotCount {
		return fmt.Errorf("a volume has at most %d snapshots; delete some with `nelfs snapshot delete`", MaxSnapshotCount)
	}
	isUsed := map[string]bool{}
	for _, snapshot := range route.Snapshots {
		if err := errors.Join(CheckSnapshotName(snapshot.Name), m.checkServerNames(snapshot.Servers, MaxReplicaCount)); err != nil {
			return err
		} else if len(snapshot.Servers) == 0 {
			return fmt.Errorf("snapshot %q has no server", snapshot.Name)
		} else if isUsed[snapshot.Name] {
			return fmt.Errorf("there is already a snapshot %q", snapshot.Name)
		}
		isUsed[snapshot.Name] = true
	}
	return nil
}

// removeSnapshotServer returns snapshots without the copies on server.
func removeSnapshotServer(snapshots []Snapshot, server string) []Snapshot {
	remaining := []Snapshot{}
	for _, snapshot := range snapshots {
		snapshot.Servers = slices.DeleteFunc(slices.Clone(snapshot.Servers), func(name string) bool { return name == server })
		if len(snapshot.Servers) > 0 {
			remaining = append(remaining, snapshot)
		}
	}
	return remaining
}
