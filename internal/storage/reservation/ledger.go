// Package reservation counts the disk space that stores to shared mappings may need.
//
// A store to a hole sends no request, and its writeback can follow the program's exit. So the
// read of a page is the last moment at which a full disk can stop the program. ext4 and XFS cannot
// reserve blocks without allocating them, and a read does not tell a load from a store. But this
// server is the only writer of its volumes, so it keeps the count itself.
//
// Invariant: the available space of a file system covers its reserved pages and its pending
// allocations, unless no page is reserved or a reservation was forced. Whoever would break that first
// has the owners write back and drop their pages, which shows how much of the space they really need.
//
// Lock order: ledger.settleMu, a volume's key locks, the file system's ledger.mu, and then a quota's or the tables that ReleaseIf consults.
package reservation

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// minMargin and 1/metadataRatio of the reserved size cover the extent trees of the written pages.
	minMargin     = 64 << 10
	metadataRatio = 64
	// maxParallelRecallCount bounds the goroutines of one Reclaim.
	maxParallelRecallCount = 64
	maxRetryDelay          = 20 * time.Millisecond
	// maxSize is 16 TiB. It bounds one term, so that the sums over all calls and files cannot overflow.
	maxSize = 1 << 44
)

// ledger has the reservations of all volumes on one file system.
//
// A reservation and an allocation each add to their own sum before they read the other one, and read the
// available space last. Each leaves its sum only after the file system has counted its blocks.
type ledger struct {
	reservedSize, pendingSize atomic.Int64

	settleMu sync.Mutex // held during settleEstimates

	mu    sync.Mutex
	files map[fileKey]*pageSet // their sizes add up to reservedSize
	// inheritedBudget is three quarters of the space that was free at the latest Inherit.
	inheritedBudget int64
}

type fileKey struct {
	account *Account
	file    protocol.FileID
}

var ledgers = struct {
	mu       sync.Mutex
	byDevice map[uint64]*ledger
}{byDevice: map[uint64]*ledger{}}

// Account is one volume's part of its file system's ledger. It is safe for concurrent use.
type Account struct {
	ledger           *ledger
	getAvailableSize func() uint64
	recallPages      func(file protocol.FileID, deadline time.Time) bool
}

// NewAccount joins the ledger of the file system on device. getAvailableSize returns the bytes that any
// user may allocate. recallPages has a file's owner write back and drop its pages, and then calls
// Release. It reports false if the owner did not answer by the deadline.
func NewAccount(device uint64, getAvailableSize func() uint64, recallPages func(file protocol.FileID, deadline time.Time) bool) *Account {
	ledgers.mu.Lock()
	defer ledgers.mu.Unlock()
	if ledgers.byDevice[device] == nil {
		ledgers.byDevice[device] = &ledger{files: map[fileKey]*pageSet{}}
	}
	return &Account{ledgers.byDevice[device], getAvailableSize, recallPages}
}

// NewQuotaAccount returns an account for one quota, with a ledger of its own, for a's Reserve. The end of a reservation in a ends it there too.
func (a *Account) NewQuotaAccount(getAvailableSize func() uint64) *Account {
	return &Account{&ledger{files: map[fileKey]*pageSet{}}, getAvailableSize, a.recallPages}
}

// getShortfall returns how many bytes the file system lacks for all reservations and allocations, and spareSize more.
func (a *Account) getShortfall(spareSize uint64) int64 {
	reservedSize, pendingSize := a.ledger.reservedSize.Load(), a.ledger.pendingSize.Load()
	return reservedSize + reservedSize/metadataRatio + minMargin + pendingSize + int64(spareSize) - int64(a.getAvailableSize())
}

// Reserve counts the pages of holes, if that leaves spareSize bytes available here and in each of quotas, or isForced is set. It reports whether it did.
func (a *Account) Reserve(file protocol.FileID, holes []tree.Extent, spareSize uint64, isForced bool, quotas ...*Account) bool {
	l, key := a.ledger, fileKey{a, file}
	l.mu.Lock()
	defer l.mu.Unlock()
	pages := cmp.Or(l.files[key], new(pageSet))
	addedSize := pages.getAbsentSize(holes)
	if addedSize == 0 {
		return true
	}
	isExceeded := func(quota *Account) bool { return quota.getShortfall(spareSize+uint64(addedSize)) > 0 }
	if l.reservedSize.Add(addedSize); !isForced && (a.getShortfall(spareSize) > 0 || slices.ContainsFunc(quotas, isExceeded)) {
		l.reservedSize.Add(-addedSize)
		return false
	}
	for _, quota := range quotas {
		if quota.Reserve(file, holes, 0, true); !slices.Contains(pages.quotas, quota) {
			pages.quotas = append(pages.quotas, quota)
		}
	}
	pages.add(holes)
	l.files[key] = pages
	return true
}

// Consume ends the reservation of the pages in written, which now have their blocks.
func (a *Account) Consume(file protocol.FileID, written tree.Extent) {
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if pages := l.files[fileKey{a, file}]; pages != nil {
		l.reservedSize.Add(-pages.remove(written))
		for _, quota := range pages.quotas {
			quota.Consume(file, written)
		}
	}
}

// ReleaseIf ends the reservations of file if isUnused reports that no client can dirty its pages.
// isUnused runs under the ledger's lock, so no later Reserve is released with them.
func (a *Account) ReleaseIf(file protocol.FileID, isUnused func() bool) (isReleased bool) {
	l, key := a.ledger, fileKey{a, file}
	l.mu.Lock()
	defer l.mu.Unlock()
	pages := l.files[key]
	if pages != nil && !isUnused() {
		return false
	}
	if pages != nil {
		l.reservedSize.Add(-pages.size)
		delete(l.files, key)
		for _, quota := range pages.quotas {
			quota.Release(file)
		}
	}
	return true
}

// Release ends the reservations of a file whose pages no client can dirty.
func (a *Account) Release(file protocol.FileID) { a.ReleaseIf(file, func() bool { return true }) }

// Close ends all reservations of the account. No other call may follow.
func (a *Account) Close() {
	for _, file := range a.ListFiles() {
		a.Release(file)
	}
}

// ListFiles returns this volume's files that have had a reservation since their last Release.
func (a *Account) ListFiles() (files []protocol.FileID) {
	a.ledger.mu.Lock()
	defer a.ledger.mu.Unlock()
	for key := range a.ledger.files {
		if key.account == a {
			files = append(files, key.file)
		}
	}
	return files
}

// BeginAllocation counts size bytes that a call is about to allocate, until EndAllocation with the same size.
func (a *Account) BeginAllocation(size uint64) { a.ledger.pendingSize.Add(int64(min(size, maxSize))) }

// EndAllocation follows the allocation, or the decision against it.
func (a *Account) EndAllocation(size uint64) { a.ledger.pendingSize.Add(-int64(min(size, maxSize))) }

// IsShort reports whether the pending allocations, and spareSize bytes more, could take the space of a reserved page.
func (a *Account) IsShort(spareSize uint64) bool {
	return a.ledger.reservedSize.Load() > 0 && a.getShortfall(spareSize) > 0
}

// Reclaim recalls reserved pages, those of the largest reservations first, until the pending allocations
// fit or each earlier reservation has ended. It reports false if an owner that did not answer prevents both.
//
// Meanwhile only a forced Reserve can add to the shortfall, so the caller may allocate after a true result.
func (a *Account) Reclaim(deadline time.Time) bool {
	a.settleEstimates(deadline)
	a.ledger.mu.Lock()
	sizes := make(map[fileKey]int64, len(a.ledger.files))
	for key, pages := range a.ledger.files {
		if pages.size > 0 {
			sizes[key] = pages.size
		}
	}
	a.ledger.mu.Unlock()
	keys := slices.SortedFunc(maps.Keys(sizes), func(a, b fileKey) int {
		return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a.file.Inode, b.file.Inode))
	})
	var hasSilentOwner atomic.Bool
	for shortfall := a.getShortfall(0); shortfall > 0; shortfall = a.getShortfall(0) {
		if len(keys) == 0 {
			return !hasSilentOwner.Load()
		}
		var group errgroup.Group
		group.SetLimit(maxParallelRecallCount)
		for ; len(keys) > 0 && shortfall > 0; keys = keys[1:] {
			key := keys[0]
			shortfall -= sizes[key]
			group.Go(func() error {
				if !key.account.recallPages(key.file, deadline) {
					hasSilentOwner.Store(true)
				}
				return nil
			})
		}
		_ = group.Wait() // no function fails
	}
	return true
}

// MakeRoom is BeginAllocation for a page that a fault needs at once, and reclaims its space if it must.
// If it reports true, the caller may force the page's Reserve, and calls EndAllocation afterwards.
// beforeWait precedes each wait.
func (a *Account) MakeRoom(size uint64, beforeWait func() (deadline time.Time)) bool {
	for {
		if a.BeginAllocation(size); a.getShortfall(0) <= 0 {
			return true
		}
		if a.getAvailableSize() < size+minMargin { // no recall frees a block
			a.EndAllocation(size)
			return false
		}
		deadline := beforeWait()
		isAnswered := a.Reclaim(deadline)
		if a.getShortfall(0) <= 0 {
			return true
		}
		if a.EndAllocation(size); !isAnswered || time.Now().After(deadline) {
			return false
		}
		time.Sleep(rand.N(maxRetryDelay)) // other calls' allocations are pending, and may fail or need less
	}
}
