package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/storage/volume"
)

// reopenDelay keeps the retries of clients from running a failing storage command without a pause.
const reopenDelay = 2 * time.Second

// localCopy is this server's copy of one snapshot.
type localCopy struct {
	store *Store
	// seenVersion is that of the latest map to list it, which a sweep then stores as ListedVersion.
	seenVersion atomic.Uint64

	// mu is held while the storage command runs. It guards the fields below, of which those up to TreePath are constant.
	mu sync.Mutex
	record
	served      *volume.Volume // or nil
	lastUse     time.Time
	failureTime time.Time // of the last attempt to open it
	isClosed    bool      // it is deleted, or the server stops
}

func (c *localCopy) getVolumeName() string { return config.JoinSnapshotName(c.Volume, c.Name) }

func (c *localCopy) getPath(name string) string {
	return filepath.Join(c.store.options.Directory, c.ID, name)
}

func (c *localCopy) getMountpoint() string { return c.getPath("mount") }

func (c *localCopy) getTreePath() string { return filepath.Join(c.getMountpoint(), c.TreePath) }

func (c *localCopy) saveLocked() error {
	text, err := json.Marshal(c.record)
	if err != nil {
		return err
	}
	return config.ReplaceFile(c.getPath(recordName), text, 0o600)
}

func (c *localCopy) isMounted() bool {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, c.getMountpoint(), 0, 0, &status)
	return err == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// mountLocked keeps a mount that a killed server has left.
func (c *localCopy) mountLocked(ctx context.Context) error {
	if !c.isMounted() {
		if err := c.store.runCommand(ctx, actionMount, c.ID, c.getMountpoint()); err != nil {
			return err
		}
	}
	var status unix.Statfs_t
	if !c.isMounted() {
		return fmt.Errorf("the storage command has mounted nothing at %s", c.getMountpoint())
	} else if err := unix.Statfs(c.getTreePath(), &status); err != nil {
		return fmt.Errorf("the storage command must mount the root of the file system, in which the tree is at %s: %w", c.TreePath, err)
	} else if status.Flags&unix.ST_RDONLY == 0 {
		return fmt.Errorf("the storage command has mounted %s without the option ro", c.getMountpoint())
	}
	return nil
}

func (c *localCopy) open(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.lastUse = time.Now(); {
	case c.served != nil && c.served.Err() == nil:
		return nil
	case c.isClosed, time.Since(c.failureTime) < reopenDelay:
		return errors.New("the snapshot is unavailable")
	}
	err := c.openLocked(ctx)
	if err != nil {
		c.failureTime, err = time.Now(), errors.Join(err, c.closeLocked())
	}
	return c.store.noteResult(c, "open", err)
}

func (c *localCopy) openLocked(ctx context.Context) error {
	if c.served != nil { // it has failed
		if err := c.closeLocked(); err != nil {
			return err
		}
	}
	if err := c.mountLocked(ctx); err != nil {
		return err
	}
	store := c.store
	options := volume.Options{
		ExportDirectory: c.getTreePath(), StateDirectory: c.getPath("state"), IsReadOnly: true,
		Lease: store.options.Settings.Lease.Duration, Logger: store.options.Logger.With("volume", c.getVolumeName()),
	}
	if err := volume.Initialize(options); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	opened, err := volume.Open(options)
	if err != nil {
		return err
	}
	// A deleted snapshot with this name may still be served.
	for _, other := range store.listCopies() {
		if other.getVolumeName() == c.getVolumeName() && other.Time < c.Time {
			_ = other.sweep(ctx) // ListFindings has the error.
		}
	}
	c.served = opened
	store.options.Server.Attach(c.getVolumeName(), opened)
	return nil
}

// closeLocked stops serving the copy, and unmounts it.
func (c *localCopy) closeLocked() error {
	if c.served != nil {
		c.store.options.Server.Detach(c.getVolumeName(), nil)
		_ = c.served.Close() // Its log has only sessions and locks, which the next opening recovers.
		c.served = nil
	}
	if !c.isMounted() {
		return nil
	}
	// Detached, since a child between its fork and exec has copies of the tree's descriptors.
	if err := unix.Unmount(c.getMountpoint(), unix.MNT_DETACH); err != nil {
		return &os.PathError{Op: "unmount", Path: c.getMountpoint(), Err: err}
	}
	return nil
}

// sweep brings the copy in line with the map.
func (c *localCopy) sweep(ctx context.Context) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	clusterMap := c.store.getMap()
	if version := c.seenVersion.Load(); version != 0 && c.ListedVersion == 0 && !c.isClosed {
		c.ListedVersion = version
		_ = c.store.noteResult(c, "record", c.saveLocked()) // Deleting it may free that space.
	}
	switch {
	case c.isClosed:
	case !c.store.isListed(c, clusterMap) && c.isObsolete(clusterMap.Version, time.Now()):
		return c.deleteLocked(ctx)
	case c.served == nil:
	case c.store.options.Server.CountConnections(c.getVolumeName()) > 0:
		c.lastUse = time.Now()
	case time.Since(c.lastUse) > idleTimeout:
		return c.store.noteResult(c, "close", c.closeLocked())
	}
	return nil
}

// isObsolete reports whether a copy may be deleted, given the version of a map that lacks it. That of an unsigned map is zero.
func (r record) isObsolete(version uint64, now time.Time) bool {
	if r.ListedVersion != 0 {
		return version > r.ListedVersion
	}
	return r.HasFailed || version != 0 && now.Sub(time.UnixMilli(r.Time)) > abandonTimeout
}

func (c *localCopy) deleteLocked(ctx context.Context) error {
	err := c.closeLocked()
	if err == nil {
		err = c.store.runCommand(ctx, actionDelete, c.ID)
	}
	if err == nil { // The record goes last, and nothing below the mountpoint is ever removed.
		err = errors.Join(os.RemoveAll(c.getPath("state")), removeIfPresent(c.getMountpoint()))
	}
	if err == nil {
		err = os.RemoveAll(c.getPath(""))
	}
	if c.isClosed = err == nil; c.isClosed {
		c.store.mu.Lock()
		delete(c.store.copies, c.ID)
		c.store.mu.Unlock()
		c.store.options.Logger.Info("deleted a snapshot", "volume", c.Volume, "snapshot", c.Name, "id", c.ID)
	}
	return c.store.noteResult(c, "delete", err)
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
