package readdir

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// DefaultCapacity has room for two directories of a million names.
	DefaultCapacity    = 256 << 20
	listedNameSize     = 80  // bytes in the tree, besides the name
	emptyWindowSize    = 512 // bytes
	listingIdleTimeout = 5 * time.Minute
	// idleScanRatio: a window that was not read for this many times the duration
	// of its scan may be evicted. Repeating the scan then adds at most 5%.
	idleScanRatio = 20
)

// largeScans bounds the scans of all volumes that may each hold half the capacity until they end.
var largeScans = make(chan struct{}, 4)

// listingWindow has every name of a directory whose offset is in [low, high).
type listingWindow struct {
	low, high uint64
	names     *btree.BTreeG[listedName]
	size      int64  // bytes of names
	cursor    uint64 // where the latest read began, or high if it reached the end
	usedAt    time.Time
	scanTime  time.Duration
}

func (w *listingWindow) contains(offset uint64) bool { return w.low <= offset && offset < w.high }

// put returns how much the window has grown.
func (w *listingWindow) put(listed listedName) (growth int64) {
	if _, isReplaced := w.names.ReplaceOrInsert(listed); !isReplaced {
		growth = listedNameSize + int64(len(listed.name))
	}
	w.size += growth
	return growth
}

func (w *listingWindow) remove(listed listedName) {
	w.names.Delete(listed)
	w.size -= listedNameSize + int64(len(listed.name))
}

// shrink narrows the range to the names that will be read next: first it drops those before the cursor.
func (w *listingWindow) shrink(size int64) {
	for w.size > size {
		first, _ := w.names.Min()
		last, _ := w.names.Max()
		switch {
		case first.offset < w.cursor:
			w.remove(first)
			w.low = first.offset + 1
		case last.offset > first.offset:
			w.remove(last)
			w.high = last.offset
		default:
			return
		}
	}
}

// directoryListing is what the cache has of one directory.
// Lock order: the directory's inode, scanMu, cache.trimMu, mu.
type directoryListing struct {
	scanMu     sync.Mutex // held by a reader, so that concurrent ones share a scan
	mu         sync.Mutex
	windows    []*listingWindow // they do not overlap
	generation uint64           // of the volume's watch; no window is older
}

// expireWindows drops the windows that may have been scanned before generation.
func (l *directoryListing) expireWindows(generation uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.generation < generation {
		l.windows, l.generation = nil, generation
	}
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
		if w.low > offset {
			end = min(end, w.low)
		}
	}
	return end
}

// cache has the sorted names of directories that do not fit in one reply.
// It is exact: a window is scanned
// and read under the directory's List lock, and a mutation marks its names as
// stale under the Parent lock, which excludes that. expireWindows covers other processes' changes.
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
	listed := listedName{offset: l.newNameHasher().getOffset(name), name: strings.Clone(name), isStale: true}
	listing.mu.Lock()
	if window := listing.findWindow(listed.offset); window != nil {
		l.size.Add(window.put(listed))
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
			candidates = append(candidates, candidate{listing, w, emptyWindowSize + w.size, idleTime, w.cursor < w.high && idleTime <= idleScanRatio*w.scanTime})
			total += emptyWindowSize + w.size
		}
		if len(listing.windows) == 0 && listing.scanMu.TryLock() {
			c.directories.Delete(directory)
			listing.scanMu.Unlock()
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
