package readdir

import (
	"io"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A scan reads a whole directory into a window, which takes seconds if it is large and cold. So it holds no lock of the
// directory. getdents returns each name that stays unchanged meanwhile, and ExpireName marks the others in the scan's window.

const (
	scanBufferSize = 32 << 10
	// maxSegmentSize is the bytes of a directory for each unsorted segment of its windows. Only one goroutine at a time
	// adds names, and with 32 KiB each addition missed the CPU's caches. Sorting one such segment takes about 3 ms.
	maxSegmentSize = 1 << 20
	// ext4 reads a directory's blocks one at a time, in the order of its own hash. So ranges
	// of that hash are read in parallel, each of at least minRangeSize bytes.
	maxRangeCount, minRangeSize = 16, 64 << 10
	// maxLargeScanCount bounds the scans of all volumes that may each hold half the capacity until they end.
	maxLargeScanCount = 4
)

var largeScanTokens = func() chan struct{} {
	tokens := make(chan struct{}, maxLargeScanCount)
	for range maxLargeScanCount {
		tokens <- struct{}{}
	}
	return tokens
}()

// runningScan is the scan of one listing.
type runningScan struct {
	window     *listingWindow // guarded by the listing's mu
	generation uint64         // of the volume's watch, from before the scan
	done       chan struct{}
}

// ScanDirectory follows ErrNeedsScan, without the directory's lock. It scans, or else waits for the running scan. Each wait for
// another call goes through receive, which returns once it has received from its argument. The thread has the server's credentials.
func (l *Lister) ScanDirectory(directory protocol.FileID, request *Request, receive func(<-chan struct{})) error {
	listing := l.add(directory)
	scan, isNew := listing.beginScan(request, l.watch.GetGeneration(), 1+request.directorySize/uint64(min(max(l.capacity/256, 1), maxSegmentSize)))
	if !isNew {
		if scan != nil {
			receive(scan.done)
		}
		return nil
	}
	if request.directorySize > uint64(l.capacity/256) {
		select {
		case <-largeScanTokens:
		default:
			receive(largeScanTokens)
		}
		defer func() { largeScanTokens <- struct{}{} }()
	}
	start := time.Now()
	err := l.scanRanges(directory, request.directorySize, func(names []listedName) {
		listing.mu.Lock()
		defer listing.mu.Unlock()
		for _, listed := range names {
			scan.window.put(listed)
		}
		scan.window.shrink(l.capacity / 2)
	})
	l.scanCount.Add(1)
	l.size.Add(listing.endScan(time.Since(start), err == nil))
	return err
}

// beginScan returns nil if request no longer needs a scan. generation is the watch's present one.
func (l *directoryListing) beginScan(request *Request, generation, segmentCount uint64) (_ *runningScan, isNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.findUsableWindow(request) != nil {
		return nil, false
	} else if l.scan != nil {
		return l.scan, false
	}
	high := uint64(endOffset)
	if len(l.windows) > 0 && l.generation >= request.generation { // it only adds to those
		high, generation = l.findGapEnd(request.nameOffset), l.generation
	}
	l.scan = &runningScan{newWindow(request.nameOffset, high, segmentCount), generation, make(chan struct{})}
	return l.scan, true
}

// endScan returns the size of the added window. Older ones last until now, for the calls that have waited for them.
func (l *directoryListing) endScan(scanTime time.Duration, isComplete bool) (addedSize int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	scan := l.scan
	l.scan = nil
	defer close(scan.done)
	if !isComplete {
		return 0
	}
	if l.generation < scan.generation {
		l.windows, l.generation = nil, scan.generation
	}
	scan.window.scanTime, scan.window.usedAt = scanTime, time.Now()
	l.windows = append(l.windows, scan.window)
	return emptyWindowSize + scan.window.size
}

// scanRanges passes all names to visit, from several goroutines. It may repeat some, and does not change the atime. visit must copy what it keeps.
func (l *Lister) scanRanges(id protocol.FileID, size uint64, visit func([]listedName)) error {
	const flags = unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOATIME
	scanRange := func(directory *tree.File, start, end uint64) error {
		hasher, names := l.newNameHasher(), []listedName(nil)
		return l.readBackingEntries(directory, start, end, scanBufferSize, func(batch []protocol.DirectoryEntry) {
			names = names[:0]
			for _, entry := range batch {
				names = append(names, l.makeListedName(hasher, directory, entry))
			}
			visit(names)
			l.progress.RecordStep()
			runtime.Gosched() // an event loop may be waiting for this P
		})
	}
	directory, err := l.tree.OpenFile(id, flags)
	if err != nil {
		return err
	}
	defer directory.Close()
	rangeCount := min(size/minRangeSize, maxRangeCount)
	if end, _ := unix.Seek(directory.FD, 0, io.SeekEnd); end != math.MaxInt64 || rangeCount < 2 { // see ext4_dir_llseek in Linux
		return scanRange(directory, 0, math.MaxInt64)
	}
	l.tree.ReadAheadDirectory(directory, size, l.progress.RecordStep)
	var ranges errgroup.Group
	for index, length := uint64(0), math.MaxInt64/rangeCount+1; index < rangeCount; index++ {
		ranges.Go(func() error {
			reopened, err := l.tree.OpenFile(id, flags)
			if err != nil {
				return err
			}
			defer reopened.Close()
			return scanRange(reopened, index*length, min((index+1)*length, math.MaxInt64))
		})
	}
	return ranges.Wait()
}

// readBackingEntries passes to visit the entries from the file system's own offset start on, at least until its offset end.
// Each batch, with its names, is valid only during that call.
func (l *Lister) readBackingEntries(directory *tree.File, start, end uint64, bufferSize int, visit func([]protocol.DirectoryEntry)) error {
	var batch []protocol.DirectoryEntry
	records := make([]byte, bufferSize)
	for offset, size := start, bufferSize; offset < end; {
		var err error
		if batch, err = directory.AppendDirectoryEntries(batch[:0], offset, records[:size]); len(batch) == 0 {
			return err
		}
		l.tree.Aliases.TranslateListing(batch)
		visit(batch)
		// A short batch is the last, unless a signal interrupted it.
		if offset = batch[len(batch)-1].NextOffset; len(batch)*maxDirentSize < size {
			size = 2 * maxDirentSize
		} else {
			size = bufferSize
		}
	}
	return nil
}
