// Package fill reads the entries that caches keep of a volume, and tells them which have changed.
// Package cachewire has the protocol.
//
// Invariants:
//   - A fill reads the feed's position before any file. It then takes the shared locks that a call would, but never
//     waits for one, or for the log: it refuses instead. So each change either has ended before the fill, or has a later position.
//   - A fill shows only what a call on the primary could see at that time, so only durable writes.
//   - A fill changes nothing, not even an atime.
//
// Lock order: a name, then its inode.
package fill

import (
	"errors"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// EntryLifetime bounds the lag of what no change announces: st_blocks, and
	// the atime updates and mapped stores of a process on the server.
	EntryLifetime = treewatch.MaxFlagChangeAge
	// maxFillAttemptCount bounds the repetitions of a fill that overlaps changes of the mount table.
	maxFillAttemptCount = 3
	// A store to a mapping sets the ctime unless its page is dirty, which it is for about half a minute. So the data of a
	// file whose ctime is older than settledAge changes only together with its page version, and may be kept longer.
	settledAge, settledDataLifetime = 10 * time.Minute, time.Hour
)

// Filler serves the caches of one serving volume.
type Filler struct {
	*readpath.Reader
	Pages PageOwners

	external      externalChanges
	rechecks      recheckTable
	subscriptions subscriptions
}

// PageOwners is implemented by *coherence.Manager.
type PageOwners interface {
	HasPageOwner(file protocol.FileID) bool
	HasLostPages(file protocol.FileID) bool
}

// errRefused ends a fill of something that no cache may have now.
var errRefused = errors.New("the key has a pending change, or the file cannot be cached")

func (f *Filler) executeFill(request *cachewire.Fill, buffer []byte) cachewire.FillResult {
	defer f.Progress.AddCall().RemoveCall()
	for range maxFillAttemptCount {
		mountChangeCount := f.recordMountChanges()
		result := cachewire.FillResult{Position: f.Feed.GetPosition(), Lifetime: EntryLifetime}
		if f.fillResult(request, buffer, &result) != nil {
			break
		}
		if f.external.mounts.ReadCount() == mountChangeCount {
			return result
		}
	}
	return cachewire.FillResult{}
}

func (f *Filler) fillResult(request *cachewire.Fill, buffer []byte, result *cachewire.FillResult) error {
	file, err := f.Resolver.OpenBase(&protocol.Location{Base: protocol.Node{ID: request.File}}, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.Close()
	switch request.Kind {
	case cachewire.FillInode:
		result.Inodes = []cachewire.Inode{f.fillInode(file)}
		return nil
	case cachewire.FillPath:
		return f.fillPath(file, request.Path, result)
	case cachewire.FillListing:
		return f.fillListing(file, request, result)
	case cachewire.FillData:
		return f.fillData(file, request.Offset, buffer, result)
	default:
		return unix.EINVAL
	}
}

// fillPath fails only if it has no result for the first component.
func (f *Filler) fillPath(base *tree.File, path string, result *cachewire.FillResult) error {
	directory := base
	for name := range strings.SplitSeq(path, "/") {
		child, inode, err := f.fillName(directory, name)
		if result.IsAbsent = errors.Is(err, unix.ENOENT); err != nil {
			break
		}
		defer child.Close()
		directory, result.Inodes = child, append(result.Inodes, inode)
		if !inode.Attributes.IsDirectory() || len(result.Inodes) == cachewire.MaxPathInodeCount {
			break
		}
	}
	if len(result.Inodes) == 0 && !result.IsAbsent {
		return errRefused
	}
	return nil
}

func (f *Filler) fillName(directory *tree.File, name string) (*tree.File, cachewire.Inode, error) {
	lock := lockorder.MakeNameLock(directory.ID, name, keylock.Read)
	if resolve.CheckName(name) != nil || len(name) > protocol.MaxNameSize || !f.Keys.TryLock(lock) {
		return nil, cachewire.Inode{}, errRefused
	}
	defer f.Keys.Unlock(lock)
	child, err := f.Tree.OpenChild(directory, name)
	if err != nil {
		return nil, cachewire.Inode{}, err
	}
	return child, f.fillInode(child), nil
}

// lockFile locks file in mode, and reads its attributes. Without an error, the caller must unlock the result.
func (f *Filler) lockFile(file *tree.File, mode keylock.Mode) (keylock.Request, error) {
	lock, isLocked := f.View.TryLockForFill(file.ID, mode)
	if !isLocked {
		return lock, errRefused
	}
	// In this order: pages get an owner only under their lock, and are lost only while they have one.
	mayHaveStores := !f.Keys.GetVersion(lockorder.MakePagesLock(file.ID).Key).IsCurrent() || f.Pages.HasPageOwner(file.ID) || f.Pages.HasLostPages(file.ID)
	if mayHaveStores || f.View.Orphans.Contains(file.ID) || f.View.Stat(file) != nil || file.Attributes.LinkCount == 0 || file.IsEncrypted() {
		f.Keys.Unlock(lock)
		return lock, errRefused
	}
	return lock, nil
}

// openLocked locks file, which has fileType, and opens it so that reads leave its atime. Without an error, the caller must run release.
func (f *Filler) openLocked(file *tree.File, mode keylock.Mode, fileType uint32) (opened *tree.File, release func(), _ error) {
	lock, err := f.lockFile(file, mode)
	if err != nil {
		return nil, nil, err
	}
	if err = errRefused; file.Attributes.GetType() == fileType {
		opened, err = f.Tree.OpenFile(file.ID, unix.O_RDONLY|unix.O_NOATIME)
	}
	if err != nil {
		f.Keys.Unlock(lock)
		return nil, nil, err
	}
	return opened, func() {
		opened.Close()
		f.Keys.Unlock(lock)
	}, nil
}

func (f *Filler) fillListing(file *tree.File, request *cachewire.Fill, result *cachewire.FillResult) error {
	if request.Length > protocol.MaxDataSize {
		return unix.E2BIG
	}
	directory, release, err := f.openLocked(file, keylock.List, unix.S_IFDIR)
	if err != nil {
		return err
	}
	defer release()
	directory.Attributes, result.Lifetime = file.Attributes, RecheckedLifetime                                                              // it ends with its directory's inode
	result.Listing, err = f.Listings.ReadEntries(directory, &readdir.Request{Offset: request.Offset, Size: request.Length, IsShared: true}) // the forwarded call scans
	return err
}

func (f *Filler) fillData(file *tree.File, offset uint64, buffer []byte, result *cachewire.FillResult) error {
	clock := f.ReadVersionClock()
	opened, release, err := f.openLocked(file, keylock.Read, unix.S_IFREG)
	if err != nil {
		return err
	}
	defer release()
	if result.PageVersion = f.GetPageVersion(&file.Attributes, clock); result.PageVersion == 0 {
		return errRefused
	}
	if time.Since(time.Unix(file.Attributes.ChangeTime.Seconds, 0)) > settledAge {
		result.Lifetime = settledDataLifetime
	}
	size, err := opened.ReadAt(buffer, offset)
	result.Data = buffer[:size]
	return f.CheckRead(opened, err)
}
