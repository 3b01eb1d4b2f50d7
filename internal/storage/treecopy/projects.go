package treecopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

// Project IDs belong to a file system, which volumes share. A copy that gave its files another
// volume's ID would charge them to that volume's quota, so it first looks for other users of the ID.

// projectKey identifies a project on this machine.
type projectKey struct {
	device    uint64
	projectID uint32
}

// projectClaim says that a copy into exportPath has begun to use a project.
type projectClaim struct {
	exportPath string
	sequence   uint64
}

// projectClaims has the latest claim of each project. A survey can miss the directories of
// the claims that follow its start, so it compares their sequence numbers with its own.
var projectClaims = struct {
	mu           sync.Mutex // a leaf lock
	lastSequence uint64
	byProject    map[projectKey]projectClaim
}{byProject: map[projectKey]projectClaim{}}

// projectSurvey knows which directories of a replica's mount have which project. It reads
// them all once, when a copy first needs a project other than 0, so most copies never do.
type projectSurvey struct {
	tree *Tree

	scanMu                sync.Mutex // guards all fields, and precedes projectClaims.mu
	isScanned             bool
	device, sequence      uint64
	exportPath, statePath string

	mu           sync.Mutex        // orders the walkers of scanMount on the two maps
	isOwn        map[uint32]bool   // the projects of this volume's directories and their ancestors, and its claims
	foreignPaths map[uint32]string // for each project, the shortest path of another directory
}

// claim returns an error if this replica does not use projectID yet, and another directory on its mount does.
func (s *projectSurvey) claim(ctx context.Context, projectID uint32) error {
	if projectID == 0 {
		return nil
	}
	s.scanMu.Lock()
	defer s.scanMu.Unlock()
	if !s.isScanned {
		if err := s.scanMount(ctx); err != nil {
			return fmt.Errorf("look for other users of project %d: %w", projectID, err)
		}
		s.isScanned = true
	}
	if s.isOwn[projectID] {
		return nil
	}
	projectClaims.mu.Lock()
	defer projectClaims.mu.Unlock()
	key, otherPath := projectKey{s.device, projectID}, s.foreignPaths[projectID]
	if latest := projectClaims.byProject[key]; otherPath == "" && latest.sequence > s.sequence && latest.exportPath != s.exportPath {
		otherPath = latest.exportPath
	}
	if otherPath != "" {
		return fmt.Errorf("the volume has project ID %d, which %q uses on this replica's disk; give one of them another ID with `chattr -R -p`, "+
			"remove that directory, or choose another disk", projectID, otherPath)
	}
	projectClaims.lastSequence++
	projectClaims.byProject[key], s.isOwn[projectID] = projectClaim{s.exportPath, projectClaims.lastSequence}, true
	return nil
}

func (s *projectSurvey) scanMount(ctx context.Context) error {
	projectClaims.mu.Lock()
	s.sequence = projectClaims.lastSequence
	projectClaims.mu.Unlock()
	s.isOwn, s.foreignPaths = map[uint32]bool{}, map[uint32]string{}

	root, err := s.tree.open(s.tree.Root, unix.O_PATH)
	if err != nil {
		return err
	}
	defer root.Close()
	var status unix.Stat_t
	var exportErr, stateErr error
	s.exportPath, exportErr = os.Readlink(root.GetPath())
	s.statePath, stateErr = filepath.EvalSymlinks(filepath.Dir(s.tree.OrphanPath))
	mounts, err := mounttable.Read()
	if err := errors.Join(exportErr, stateErr, err, unix.Fstat(root.FD, &status)); err != nil {
		return err
	}
	s.device = status.Dev
	mountpoint := s.exportPath
	for _, isMountpoint := mounts.FindTop(mountpoint); !isMountpoint && mountpoint != "/"; _, isMountpoint = mounts.FindTop(mountpoint) {
		mountpoint = filepath.Dir(mountpoint)
	}
	top, err := os.Open(mountpoint)
	if err != nil {
		return err
	}
	walkers, ctx := errgroup.WithContext(ctx)
	walkers.SetLimit(workerCount)
	walkers.Go(func() error { return s.scanDirectory(ctx, walkers, top) })
	return walkers.Wait()
}

// scanDirectory records the projects of directory and of its descendants on the same mount. It closes directory.
func (s *projectSurvey) scanDirectory(ctx context.Context, walkers *errgroup.Group, directory *os.File) error {
	defer func() { _ = directory.Close() }()
	settings, err := readSettings(&tree.File{FD: int(directory.Fd())})
	if err != nil {
		return fmt.Errorf("%q: %w", directory.Name(), err)
	}
	s.recordProject(settings.ProjectID, directory.Name())
	for ctx.Err() == nil {
		entries, err := directory.ReadDir(maxNamesPerBatch)
		if errors.Is(err, io.EOF) || isGone(err) {
			return nil
		} else if err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.IsDir() {
				if err := s.scanChild(ctx, walkers, directory, entry.Name()); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

func (s *projectSurvey) scanChild(ctx context.Context, walkers *errgroup.Group, parent *os.File, name string) error {
	path := filepath.Join(parent.Name(), name)
	fd, err := unix.Openat2(int(parent.Fd()), name, &unix.OpenHow{
		Flags: unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOATIME | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV | unix.RESOLVE_NO_SYMLINKS,
	})
	if isGone(err) || errors.Is(err, unix.EXDEV) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) { // a mountpoint, or it was replaced
		return nil
	} else if err != nil {
		return fmt.Errorf("open %q: %w", path, err)
	}
	child := os.NewFile(uintptr(fd), path)
	scan := func() error { return s.scanDirectory(ctx, walkers, child) }
	if walkers.TryGo(scan) {
		return nil
	}
	return scan()
}

func (s *projectSurvey) recordProject(projectID uint32, path string) {
	isWithin := func(path, ancestor string) bool {
		return strings.HasPrefix(path+"/", strings.TrimSuffix(ancestor, "/")+"/")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isWithin(path, s.exportPath) || isWithin(path, s.statePath) || isWithin(s.exportPath, path) {
		s.isOwn[projectID] = true
	} else if known := s.foreignPaths[projectID]; known == "" || len(path) < len(known) {
		s.foreignPaths[projectID] = path
	}
}
