package reservation

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A restarted server knows the owners of pages, but not which holes they have read. It reserves all holes of their
// files, which is only an upper bound, and may exceed the disk. The first shortage replaces those estimates.

// estimateRecallTimeout is how long an allocation waits for the owners of estimates, which may be gone for their whole lease.
const estimateRecallTimeout = 10 * time.Second

// Inherit reserves the bytes in sizes until Release, for files whose owners got their pages from an earlier server process.
// It precedes the account's other calls.
func (a *Account) Inherit(sizes map[protocol.FileID]uint64) {
	l := a.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	var exactSize int64
	for _, pages := range l.files {
		exactSize += pages.size - pages.inheritedSize
	}
	l.inheritedBudget = (int64(a.getAvailableSize()) - exactSize - exactSize/metadataRatio - minMargin) / 4 * 3
	for file, size := range sizes {
		if size := int64(min(size, maxSize)); size > 0 {
			l.files[fileKey{a, file}] = &pageSet{size: size, inheritedSize: size, isEstimate: true}
			l.reservedSize.Add(size)
		}
	}
}

// settleEstimates recalls the pages of each estimate. Those of silent owners then share inheritedBudget.
func (a *Account) settleEstimates(deadline time.Time) {
	l := a.ledger
	l.settleMu.Lock()
	defer l.settleMu.Unlock()
	l.mu.Lock()
	estimates := maps.Clone(l.files)
	maps.DeleteFunc(estimates, func(_ fileKey, pages *pageSet) bool { return !pages.isEstimate })
	l.mu.Unlock()
	if len(estimates) == 0 {
		return
	}
	deadline = time.Now().Add(min(time.Until(deadline), estimateRecallTimeout))
	var group sync.WaitGroup
	for key := range estimates {
		group.Go(func() { key.account.recallPages(key.file, deadline) })
	}
	group.Wait()
	l.limitEstimates(estimates)
}

// limitEstimates gives the remaining ones of estimates their shares, the smallest first.
func (l *ledger) limitEstimates(estimates map[fileKey]*pageSet) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(estimates, func(key fileKey, pages *pageSet) bool { return l.files[key] != pages })
	budget := l.inheritedBudget
	for _, pages := range l.files {
		if !pages.isEstimate {
			budget -= pages.inheritedSize
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(estimates), func(a, b fileKey) int {
		return cmp.Or(cmp.Compare(estimates[a].inheritedSize, estimates[b].inheritedSize), cmp.Compare(a.file.Inode, b.file.Inode))
	}) {
		pages := estimates[key]
		excessSize := pages.inheritedSize - min(pages.inheritedSize, max(budget, 0))
		pages.size, pages.inheritedSize, pages.isEstimate = pages.size-excessSize, pages.inheritedSize-excessSize, false
		l.reservedSize.Add(-excessSize)
		budget -= pages.inheritedSize
	}
}
