package snapshot

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

const (
	routeCheck = "GET /v1/snapshots"        // fails on a server of an earlier release
	routeTake  = "POST /v1/snapshots"       // request to Result, on the volume's primary
	routeSweep = "POST /v1/snapshots/sweep" // a volume's name
	// A primary calls these on its standby, in this order, with a request.
	routePrepare = "POST /v1/snapshots/prepare"
	routeCreate  = "POST /v1/snapshots/create"
	routeVerify  = "POST /v1/snapshots/verify"
	routeDiscard = "POST /v1/snapshots/discard" // after a failure
)

const (
	// ExpectedPause is what a snapshot should delay mutations by, at most.
	ExpectedPause = 2 * time.Second
	// createTimeout keeps the pause far below the timeout of the calls that wait.
	createTimeout = 10 * time.Second
	// standbyTimeout covers a sync of the standby's file system, or a mount of its copy.
	standbyTimeout = 30 * time.Second
)

// request names a snapshot. The primary chooses Time.
type request struct {
	Volume, Name string
	Time         int64
}

// Result describes a snapshot that has been taken.
type Result struct {
	config.Snapshot
	Pause time.Duration
	// Warnings say why the standby has no copy, or that the pause was long.
	Warnings []string
}

func (s *Store) registerRoutes() {
	routes := s.options.Control
	routes.Handle(routeCheck, control.JSON(func(*http.Request, any) (any, error) { return nil, nil }), pki.RoleAdmin)
	routes.Handle(routeTake, control.JSON(func(r *http.Request, input request) (Result, error) { return s.take(r.Context(), input) }), pki.RoleAdmin)
	routes.Handle(routeSweep, control.JSON(func(r *http.Request, name string) (any, error) {
		return nil, s.sweep(context.WithoutCancel(r.Context()), name)
	}), pki.RoleAdmin)
	for route, runStep := range map[string]func(context.Context, request) error{
		routePrepare: func(_ context.Context, input request) error { return s.prepareCopy(input) },
		routeCreate: func(ctx context.Context, input request) error {
			if err := s.options.Mirrors.SettleStandby(input.Volume); err != nil {
				return err
			}
			return s.createCopy(ctx, input)
		},
		routeDiscard: func(_ context.Context, input request) error { s.discardCopy(input); return nil },
		routeVerify: func(ctx context.Context, input request) error {
			_, err := s.verifyCopy(ctx, input)
			return err
		},
	} {
		routes.Handle(route, control.JSON(func(r *http.Request, input request) (any, error) {
			if peer := control.GetPeer(r).Name; !slices.Contains(s.getMap().Volumes[input.Volume].Servers, peer) {
				return nil, fmt.Errorf("server %s has no replica of volume %q", peer, input.Volume)
			}
			return nil, runStep(r.Context(), input)
		}), pki.RoleServer)
	}
}

// take makes a copy here, and one with the same content on an in-sync standby. The caller adds them to the map.
func (s *Store) take(ctx context.Context, input request) (result Result, err error) {
	served := s.options.Server.ListVolumes()[input.Volume]
	if served == nil {
		return result, fmt.Errorf("this server does not serve volume %q; see `nelfs status`", input.Volume)
	} else if err := served.WaitForReplays(ctx); err != nil {
		return result, err
	}
	input.Time = time.Now().UnixMilli()
	before := s.options.Mirrors.GetStatus()[input.Volume]
	var standbyErr error
	if before.Role == failover.RolePrimary && !before.IsInSync {
		standbyErr = errors.New("it is not in sync")
	}
	callStandby := func(ctx context.Context, route string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		client := s.options.Control.Follower.NewClient()
		return client.Call(ctx, client.ClusterMap.GetEndpoint(before.Peer), route, input, nil)
	}
	defer func() {
		if err != nil {
			s.discardCopy(input)
		}
		if before.IsInSync && before.Role == failover.RolePrimary && (err != nil || standbyErr != nil) {
			go func() { _ = callStandby(context.Background(), routeDiscard, standbyTimeout) }() // Otherwise abandonTimeout applies.
		}
	}()
	// runOnBoth returns the error of runLocally. After one of the standby, that gets no further step.
	runOnBoth := func(route string, timeout time.Duration, runLocally func() error) error {
		var group sync.WaitGroup
		defer group.Wait()
		if before.Role == failover.RolePrimary && standbyErr == nil {
			group.Go(func() { standbyErr = callStandby(ctx, route, timeout) })
		}
		return runLocally()
	}
	if err := runOnBoth(routePrepare, standbyTimeout, func() error { return s.prepareCopy(input) }); err != nil {
		return result, err
	}
	start, resume, err := served.PauseTree(ctx)
	if err != nil {
		return result, err
	}
	err = runOnBoth(routeCreate, createTimeout, func() error { return s.createCopy(ctx, input) })
	after := s.options.Mirrors.GetStatus()[input.Volume]
	resume()
	if result.Pause = time.Since(start); err != nil {
		return result, err
	} else if err = served.WaitForLease(); err != nil { // Another primary may have changed either tree.
		return result, fmt.Errorf("the volume stopped on this server meanwhile: %w; repeat the command", err)
	} else if standbyErr == nil && (after.IsInSync != before.IsInSync || after.Peer != before.Peer) {
		standbyErr = errors.New("it did not stay in sync")
	}
	if err := runOnBoth(routeVerify, standbyTimeout, func() (err error) {
		result.Snapshot, err = s.verifyCopy(ctx, input)
		return err
	}); err != nil {
		return result, err
	}
	if before.Role == failover.RolePrimary && standbyErr == nil {
		result.Servers = append(result.Servers, before.Peer)
	} else if before.Role == failover.RolePrimary {
		result.Warnings = append(result.Warnings, fmt.Sprintf("the standby %s has no copy: %v", before.Peer, standbyErr))
	}
	if result.Pause > ExpectedPause {
		result.Warnings = append(result.Warnings, fmt.Sprintf("changes waited for %v, more than the expected %v", result.Pause.Round(time.Millisecond), ExpectedPause))
	}
	s.options.Logger.Info("took a snapshot", "volume", input.Volume, "snapshot", input.Name, "servers", result.Servers, "pause", result.Pause)
	return result, nil
}

func (s *Store) findExportDirectory(name string) (string, error) {
	settings, exists := s.options.Settings.ListVolumes(s.options.Name, s.getMap())[name]
	if !exists {
		return "", fmt.Errorf("this server has no replica of volume %q", name)
	}
	return settings.ExportDirectory, nil
}

// prepareCopy records the copy, and syncs the file system so that the storage command has little left to write.
func (s *Store) prepareCopy(input request) error {
	directory, err := s.findExportDirectory(input.Volume)
	if err != nil {
		return err
	} else if err := errors.Join(config.CheckSnapshotName(input.Name), s.checkCommand(directory)); err != nil {
		return err
	}
	local := &localCopy{store: s, record: record{Volume: input.Volume, Name: input.Name, Time: input.Time}}
	// LVM reserves names with suffixes such as "_tmeta".
	local.ID = fmt.Sprintf("nelfs-%s-%s-%.6s", strings.ReplaceAll(input.Volume, "_", "-"), time.UnixMilli(input.Time).UTC().Format("20060102-150405"), strings.ToLower(rand.Text()))
	if _, local.TreePath, err = mounttable.LocateDirectory(directory); err != nil {
		return err
	}
	if err := os.MkdirAll(local.getMountpoint(), 0o700); err != nil {
		return err
	}
	if err := errors.Join(local.saveLocked(), syncFileSystem(s.options.Directory), syncFileSystem(directory)); err != nil {
		return errors.Join(err, os.RemoveAll(local.getPath("")))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies[local.ID] = local
	return nil
}

func syncFileSystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd())))
}

// useCopy runs step on the prepared copy, which is deleted in the background if that fails.
func (s *Store) useCopy(input request, step func(*localCopy) error) error {
	for _, local := range s.listCopies() {
		if (request{local.Volume, local.Name, local.Time}) != input {
			continue
		}
		local.mu.Lock()
		defer local.mu.Unlock()
		if local.isClosed || local.HasFailed || s.isListed(local, s.getMap()) {
			break
		}
		err := step(local)
		if err != nil {
			local.HasFailed = true
			_ = local.saveLocked() // After a restart, abandonTimeout applies instead.
			s.requestSweep()
		}
		return err
	}
	return fmt.Errorf("this server is not taking snapshot %q of volume %q", input.Name, input.Volume)
}

func (s *Store) discardCopy(input request) {
	_ = s.useCopy(input, func(*localCopy) error { return errors.New("discarded") })
}

func (s *Store) createCopy(ctx context.Context, input request) error {
	ctx, cancel := context.WithTimeoutCause(ctx, createTimeout, fmt.Errorf("it did not end within %v, during which the volume's changes had to wait", createTimeout))
	defer cancel()
	return s.useCopy(input, func(local *localCopy) error {
		directory, err := s.findExportDirectory(input.Volume)
		if err != nil {
			return err
		}
		return s.runCommand(ctx, actionCreate, local.ID, directory)
	})
}

// verifyCopy mounts the copy once, so that a fault in the storage command shows now and not at a restore.
func (s *Store) verifyCopy(ctx context.Context, input request) (snapshot config.Snapshot, _ error) {
	err := s.useCopy(input, func(local *localCopy) error {
		var root unix.Stat_t
		err := local.mountLocked(ctx)
		if err == nil {
			err = os.NewSyscallError("stat", unix.Stat(local.getTreePath(), &root))
		}
		snapshot = config.Snapshot{Name: input.Name, Time: input.Time, Servers: []string{s.options.Name}, Mode: root.Mode &^ unix.S_IFMT, UID: root.Uid, GID: root.Gid}
		return errors.Join(err, local.closeLocked())
	})
	return snapshot, err
}
