package recovery

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// minSlowOpenTime is far above the time of an open that finds the directory's entry cached.
	minSlowOpenTime = 200 * time.Microsecond
	// minLargeDirectorySize is about 1,000 names.
	minLargeDirectorySize = 24 << 10
	maxDirectoryNameCount = 1 << 20
	// relistInterval limits how often a large directory is read again for its new subdirectories.
	relistInterval = time.Minute
	listingSize    = 64 << 10
)

// directoryNames has the names of the subdirectories of large directories. To open an uncached directory by
// its handle, the kernel reads its parent until it finds the name (reconnect_path). A lookup by name avoids that.
// The names are hints: a wrong one costs only that lookup.
type directoryNames struct {
	tree *tree.Tree

	listMu   sync.Mutex           // held while a directory is listed, and before mu
	listedAt map[uint64]time.Time // by kernel inode number; guarded by listMu

	mu      sync.RWMutex
	entries map[uint64]subdirectory // by the inode number in its file ID
}

type subdirectory struct {
	parent *protocol.FileID
	name   string
}

// openDirectory opens id with O_PATH.
func (d *directoryNames) openDirectory(id protocol.FileID) (*tree.File, error) {
	d.mu.RLock()
	entry, isKnown := d.entries[id.Inode]
	if d.mu.RUnlock(); isKnown {
		if parent, err := d.tree.OpenFile(*entry.parent, unix.O_PATH); err == nil {
			lookUp(parent, entry.name)
			parent.Close()
		}
	}
	start := time.Now()
	directory, err := d.tree.OpenFile(id, unix.O_PATH)
	if err == nil && id != d.tree.Root && time.Since(start) > minSlowOpenTime {
		d.listLargeParent(directory)
	}
	return directory, err
}

func (d *directoryNames) listLargeParent(child *tree.File) {
	var status unix.Stat_t
	if unix.Fstatat(child.FD, "..", &status, 0) != nil || status.Size < minLargeDirectorySize {
		return
	}
	d.listMu.Lock() // the other prefetches wait, since each would read the same directory
	defer d.listMu.Unlock()
	if time.Since(d.listedAt[status.Ino]) < relistInterval {
		return
	}
	parent, err := d.tree.OpenDirectory(child.GetPath() + "/..")
	if err != nil {
		return
	}
	defer parent.Close()
	if d.entries == nil || len(d.entries) >= maxDirectoryNameCount {
		d.mu.Lock()
		d.entries, d.listedAt = map[uint64]subdirectory{}, map[uint64]time.Time{}
		d.mu.Unlock()
	}
	for parentID, offset := new(parent.ID), uint64(0); len(d.entries) < maxDirectoryNameCount; {
		listing, _ := parent.ReadDirectory(offset, listingSize)
		if len(listing) == 0 {
			break
		}
		d.tree.Aliases.TranslateListing(listing)
		d.mu.Lock()
		for _, entry := range listing {
			if offset = entry.NextOffset; entry.Type == unix.DT_DIR && entry.Name != "." && entry.Name != ".." {
				d.entries[entry.Inode] = subdirectory{parentID, entry.Name}
			}
		}
		d.mu.Unlock()
	}
	d.listedAt[status.Ino] = time.Now()
}
