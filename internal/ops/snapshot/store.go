// Package snapshot takes, serves, schedules and deletes the snapshots of volumes. docs/guide/snapshots.md is its manual.
//
// The cluster map lists each snapshot with its servers. On each of those, a storage command keeps
// a copy of the volume's file system, which the server mounts and serves as a read-only volume while it is in use.
//
// Invariants:
//   - A copy has a durable record before the storage command creates it, and until that has deleted it.
//   - A copy is deleted only if its creation has failed, if a map later than one that listed it lacks
//     it, or if no map has listed it within abandonTimeout. So a server with an old map deletes no listed copy.
//
// Lock order: localCopy.mu, that of an earlier copy with the same name, and then Store.mu. Store.mu is never held during I/O.
package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/server"
)

const (
	// abandonTimeout is how long a new copy waits for the map. It exceeds a round of the schedule.
	abandonTimeout = 6 * time.Hour
	// idleTimeout is how long a copy without a connection stays mounted.
	idleTimeout   = 10 * time.Minute
	sweepInterval = time.Minute
	recordName    = "record.json"
)

// Options configure a Store.
type Options struct {
	Name      string // of this server
	Directory string // has a subdirectory for each copy
	// CommandPath is the site's storage command. Without that file, RunLVM is used.
	CommandPath string
	Settings    *config.Server
	Control     *control.Server
	Server      *server.Server
	Mirrors     *failover.Manager
	Logger      *slog.Logger
}

// record is what a server stores about its copy of a snapshot.
type record struct {
	// ID names the copy to the storage command.
	ID, Volume, Name string
	Time             int64  // config.Snapshot.Time
	TreePath         string // of the export directory, from the root of its file system
	// ListedVersion is that of a map which lists the copy, or zero.
	ListedVersion uint64
	HasFailed     bool // its creation has, and the storage command may have left a part
}

// Store has one server's copies of snapshots.
type Store struct {
	options   Options
	wake      chan struct{}
	scheduler scheduler

	mu         sync.Mutex
	clusterMap config.ClusterMap
	copies     map[string]*localCopy // by ID
	problems   map[string]error      // the last failure of each copy, by ID
}

// Start reads the records, adds the routes, and deletes copies in the background until ctx ends. It mounts nothing.
func Start(ctx context.Context, options Options) (*Store, error) {
	s := &Store{options: options, wake: make(chan struct{}, 1), copies: map[string]*localCopy{}, problems: map[string]error{}}
	entries, err := os.ReadDir(options.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list this server's snapshots: %w", err)
	}
	for _, entry := range entries {
		loaded := &localCopy{store: s}
		path := filepath.Join(options.Directory, entry.Name(), recordName)
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &loaded.record)
		}
		if err == nil {
			s.copies[loaded.ID] = loaded
		} else if !errors.Is(err, fs.ErrNotExist) { // A crash has interrupted the creation or removal of that directory.
			s.problems[entry.Name()] = fmt.Errorf("read %s: %w", path, err)
		}
	}
	if options.Control.Follower != nil {
		s.registerRoutes()
		go s.runSweeper(ctx)
	}
	if options.Settings.AuthorityDirectory != "" {
		go s.scheduler.run(ctx, options)
	}
	return s, nil
}

// Configure applies a new map. The copies that it lacks are deleted in the background.
func (s *Store) Configure(clusterMap config.ClusterMap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clusterMap = clusterMap
	for _, local := range s.copies {
		if s.isListed(local, clusterMap) {
			local.seenVersion.Store(clusterMap.Version)
		}
	}
	s.requestSweep()
}

func (s *Store) requestSweep() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Close stops serving the snapshots, and unmounts them.
func (s *Store) Close() {
	for _, local := range s.listCopies() {
		local.mu.Lock()
		local.isClosed = true
		if err := local.closeLocked(); err != nil {
			s.options.Logger.Warn("cannot close a snapshot", "id", local.ID, "error", err, "remedy", "none; the next start uses its mount")
		}
		local.mu.Unlock()
	}
}

func (s *Store) getMap() config.ClusterMap {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clusterMap
}

func (s *Store) listCopies() []*localCopy {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.copies))
}

// isListed reports whether clusterMap has local as this server's copy of a snapshot.
func (s *Store) isListed(local *localCopy, clusterMap config.ClusterMap) bool {
	snapshot, exists := clusterMap.Volumes[local.Volume].FindSnapshot(local.Name)
	return exists && snapshot.Time == local.Time && slices.Contains(snapshot.Servers, s.options.Name)
}

// Open returns nil once this server serves the snapshot whose name is from config.JoinSnapshotName.
func (s *Store) Open(ctx context.Context, name string) error {
	clusterMap := s.getMap()
	for _, local := range s.listCopies() {
		if local.getVolumeName() == name && s.isListed(local, clusterMap) {
			return local.open(context.WithoutCancel(ctx)) // The client's next attempt uses the result.
		}
	}
	return fmt.Errorf("this server has no snapshot %q", name)
}

func (s *Store) runSweeper(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		case <-time.After(sweepInterval):
		}
		_ = s.sweep(ctx, "") // ListFindings has the errors.
	}
}

// sweep deletes the copies that the map no longer lists, and closes the idle ones: those of volume, or for "" all.
func (s *Store) sweep(ctx context.Context, volume string) (errs error) {
	for _, local := range s.listCopies() {
		if volume == "" || local.Volume == volume {
			errs = errors.Join(errs, local.sweep(ctx))
		}
	}
	return errs
}

// noteResult logs err unless it is the copy's previous one, and keeps it for ListFindings.
func (s *Store) noteResult(local *localCopy, action string, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		delete(s.problems, local.ID)
		return nil
	}
	err = fmt.Errorf("%s snapshot %s of volume %s: %w", action, local.Name, local.Volume, err)
	if fmt.Sprint(s.problems[local.ID]) != err.Error() {
		s.options.Logger.Error("the storage of a snapshot has failed", "error", err, "remedy", storageRemedy)
	}
	s.problems[local.ID] = err
	return err
}

const storageRemedy = "repair the storage or its command; nelfs tries again by itself"

// ListFindings returns what `nelfs status` shows of this server's snapshots, and on the authority of the schedules.
func (s *Store) ListFindings() []doctor.Finding {
	findings := s.scheduler.listFindings()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.problems)) {
		findings = append(findings, newWarning(s.problems[id], storageRemedy))
	}
	return findings
}

func newWarning(cause error, remedy string) doctor.Finding {
	return doctor.Finding{Level: doctor.Warning, Check: "snapshots", Detail: cause.Error(), Remedy: remedy}
}
