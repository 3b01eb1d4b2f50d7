package readdir

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/membuffer"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	listingIdleTimeout = 5 * time.Minute
	// idleScanRatio: a window that was not read for this many times the duration
	// of its scan may be evicted. Repeating the scan then adds at most 5%.
	idleScanRatio = 20
)

// GetDefaultCapacity returns a sixteenth of the memory, and at least 256 MiB. A directory is scanned once
// if its names fit in half of that, which on a server with 64 GiB is 30 million of 30 bytes.
var GetDefaultCapacity = sync.OnceValue(func() int64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // fails only for an invalid address
	return int64(max(min(machine.Totalram*uint64(machine.Unit), membuffer.ReadMemoryLimit())/16, 256<<20))
})

// directoryListing is what the cache has of one directory.
// Lock order: the directory's inode, cache.trimMu, mu.
type directoryListing struct {
	mu         sync.Mutex
	windows    []*listingWindow // they do not overlap
	generation uint64           // of the volume's watch; no window is older
	scan       *runningScan     // nil if there is none
}

// findUsableWindow returns the window from which request continues, or nil.
func (l *directoryListing) findUsableWindow(request *Request) *listingWindow {
	if l.generation < request.generation {
		return nil
	}
	return l.findWindow(request.nameOffset)
}

func (l *directoryListing) findWindow(offset uint64) *listingWindow {
	if index := slices.IndexFunc(l.windows, func(w *listingWindow) bool { return w.contains(offset) }); index >= 0 {
		return l.windows[index]
	}
	return nil
}

// findGapEnd returns the start of the first window after offset.
func (l *directoryListing) findGapEnd(offset uint64) uint64 {
	end := uint64(endOffset)
	for _, w := range l.windows {
		if w.getLow() > offset {
			end = min(end, w.getLow())
		}
	}
	return end
}

// cache has the sorted names of directories that do not fit in one reply.
// It is exact: a window is read under a List lock of the directory's inode or entries, and a mutation marks its names
// as stale under both Parent locks, which excludes that. Generations cover other processes' changes.
//
// Listings that need more than the capacity share it equally. Each then scans
// its directory once for every share of names, not once for every reply.
type cache struct {
	capacity    int64        // bytes
	directories sync.Map     // *directoryListing by protocol.FileID
	size        atomic.Int64 // at least the windows' bytes; exact after a trim
	scanCount   atomic.Int64 // of windows
	trimMu      sync.Mutex
}

// Statistics describes a Lister's cache.
type Statistics struct {
	DirectoryCount, ScanCount int
	Size                      int64 // bytes
}

// ReadStatistics takes time proportional to DirectoryCount.
func (c *cache) ReadStatistics() Statistics {
	statistics := Statistics{ScanCount: int(c.scanCount.Load()), Size: c.size.Load()}
	for range c.directories.Range {
		statistics.DirectoryCount++
	}
	return statistics
}

func (c *cache) find(directory protocol.FileID) *directoryListing {
	value, _ := c.directories.Load(directory)
	listing, _ := value.(*directoryListing)
	return listing
}

// add returns the directory's listing. If a trim detaches it, it stays valid until the List lock is released.
func (c *cache) add(directory protocol.FileID) *directoryListing {
	value, _ := c.directories.LoadOrStore(directory, &directoryListing{})
	listing, _ := value.(*directoryListing)
	return listing
}

// ForgetDirectory drops what the cache has of directory.
func (c *cache) ForgetDirectory(directory protocol.FileID) { c.directories.Delete(directory) }

// ExpireName must follow each change to name in directory, before the mutation unlocks. name may be empty.
func (l *Lister) ExpireName(directory protocol.FileID, name string) {
	listing := l.find(directory)
	if listing == nil || name == "" {
		return
	}
	listed := listedName{offset: l.newNameHasher().getOffset(name), name: name, isStale: true}
	listing.mu.Lock()
	if window := listing.findWindow(listed.offset); window != nil {
		l.size.Add(window.put(listed))
	}
	if listing.scan != nil {
		listing.scan.window.put(listed)
	}
	listing.mu.Unlock()
	l.limitSize()
}

// limitSize makes room for a quarter of the capacity once that is exceeded.
func (c *cache) limitSize() {
	if c.size.Load() > c.capacity {
		c.trim(c.capacity * 3 / 4)
	}
}

// Sweep frees the windows that nobody reads any more.
func (c *cache) Sweep() { c.trim(c.capacity) }

// trim evicts idle and finished windows, the oldest first, and then shrinks the largest, until at most target bytes are left.
func (c *cache) trim(target int64) {
	if !c.trimMu.TryLock() {
		return
	}
	defer c.trimMu.Unlock()
	type candidate struct {
		listing  *directoryListing
		window   *listingWindow
		size     int64
		idleTime time.Duration
		isActive bool
	}
	var candidates []candidate
	var total int64
	initialSize := c.size.Load()
	for directory, value := range c.directories.Range {
		listing, _ := value.(*directoryListing)
		listing.mu.Lock()
		for _, w := range listing.windows {
			idleTime := time.Since(w.usedAt)
			candidates = append(candidates, candidate{listing, w, emptyWindowSize + w.size, idleTime, !w.isRead || w.cursor < w.high && idleTime <= idleScanRatio*w.scanTime})
			total += emptyWindowSize + w.size
		}
		if len(listing.windows) == 0 && listing.scan == nil {
			c.directories.CompareAndDelete(directory, listing)
		}
		listing.mu.Unlock()
	}

	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.idleTime, a.idleTime) })
	candidates = slices.DeleteFunc(candidates, func(old candidate) bool {
		if old.idleTime < listingIdleTimeout && (total <= target || old.isActive) {
			return false
		}
		old.listing.mu.Lock()
		defer old.listing.mu.Unlock()
		old.listing.windows = slices.DeleteFunc(old.listing.windows, func(w *listingWindow) bool { return w == old.window })
		total -= old.size
		return true
	})

	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.size, b.size) })
	remaining := target
	for index, active := range candidates {
		active.listing.mu.Lock()
		active.window.shrink(max(remaining/int64(len(candidates)-index)-emptyWindowSize, 0))
		remaining -= emptyWindowSize + active.window.size
		active.listing.mu.Unlock()
	}
	c.size.Add(target - remaining - initialSize)
}
