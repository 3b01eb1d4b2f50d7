package recovery

import (
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxPrefetchCount bounds the threads that wait for the disk.
const maxPrefetchCount = 32

// Prefetcher reads the inodes and directory entries that a standby's intents name, in parallel and while their outcomes are
// on the way. No read reaches a standby, so its caches are cold, and the Follower would wait for one miss at a time.
// It changes nothing, and may run beside the Follower.
type Prefetcher struct {
	tree   *tree.Tree
	tokens chan struct{}
}

// NewPrefetcher returns the Prefetcher of a standby's tree.
func NewPrefetcher(t *tree.Tree) *Prefetcher {
	return &Prefetcher{t, make(chan struct{}, maxPrefetchCount)}
}

// Start prefetches for the intents of batch. wait returns once that has ended, and has closed its descriptors.
func (p *Prefetcher) Start(batch *record.ShippedBatch) (wait func()) {
	var group sync.WaitGroup
	// The Follower reports an invalid record, and any error that a prefetch meets.
	_ = batch.ForEachRecord(func(position wal.Position, data []byte) error {
		next, err := record.Decode(position, data)
		if err == nil && next.Intent != nil {
			group.Go(func() { p.prefetchIntent(next.Intent) })
		}
		return err
	})
	return group.Wait
}

func (p *Prefetcher) prefetchIntent(in *record.Intent) {
	p.tokens <- struct{}{}
	defer func() { <-p.tokens }()
	p.prefetchEntry(in.Entry)
	if p.prefetchEntry(in.Source); !in.IsCreation() {
		p.prefetchEntry(record.EntryName{Parent: in.File})
	}
}

// prefetchEntry reads only the inode of entry.Parent if entry.Name is empty.
func (p *Prefetcher) prefetchEntry(entry record.EntryName) {
	if entry.Parent == (protocol.FileID{}) {
		return
	}
	file, err := p.tree.OpenFile(entry.Parent, unix.O_PATH)
	if err != nil {
		return
	}
	defer file.Close()
	if entry.Name != "" {
		_ = unix.Fstatat(file.FD, entry.Name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW)
	}
}
