package recovery

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxPrefetchCount bounds the threads that wait for the disk.
const maxPrefetchCount = 64

// Prefetcher reads the inodes and directory entries that intents name, in parallel. A Redo applies one change at a time, and
// a Follower few, so they would wait for each cache miss: no read reaches a standby, and a power loss empties every cache.
// It changes nothing, and may run beside the Follower.
type Prefetcher struct {
	tree        *tree.Tree
	tokens      chan struct{}
	directories directoryNames
}

// NewPrefetcher returns a Prefetcher for t.
func NewPrefetcher(t *tree.Tree) *Prefetcher {
	return &Prefetcher{tree: t, tokens: make(chan struct{}, maxPrefetchCount), directories: directoryNames{tree: t}}
}

// Start prefetches for the intents of batch, after its DecodeRecords. wait returns once that has ended, and has closed its descriptors.
func (p *Prefetcher) Start(batch *ReceivedBatch) (wait func()) {
	var entries [][3]record.EntryName
	for _, next := range batch.records {
		if next.Intent != nil {
			entries = append(entries, listEntries(next.Intent))
		}
	}
	var workers sync.WaitGroup
	var takenCount atomic.Int64
	// Each worker starts the next, so few start while the caches are warm. The Follower reports any error that one meets.
	var runWorker func()
	runWorker = func() {
		p.tokens <- struct{}{}
		defer func() { <-p.tokens }()
		if takenCount.Load()+1 < int64(len(entries)) {
			workers.Go(runWorker)
		}
		for count := takenCount.Add(1); count <= int64(len(entries)); count = takenCount.Add(1) {
			for _, entry := range entries[count-1] {
				p.prefetchEntry(entry)
			}
		}
	}
	if len(entries) > 0 {
		workers.Go(runWorker)
	}
	return workers.Wait
}

// Prefetch reads what a recovery with r's records needs. It precedes that recovery.
func (r *Redo) Prefetch() {
	p, isSkipped, isSeen := NewPrefetcher(r.replica.Tree), r.ListUnsyncedFiles(), map[record.EntryName]bool{}
	var group errgroup.Group
	group.SetLimit(maxPrefetchCount)
	prefetch := func(in *record.Intent) {
		for _, entry := range listEntries(in) {
			if !isSkipped[entry.Parent] && !isSeen[entry] {
				isSeen[entry] = true
				group.Go(func() error {
					p.prefetchEntry(entry)
					r.replica.OnProgress()
					return nil
				})
			}
		}
	}
	for _, change := range r.finished {
		if change.intent != nil && change.position > r.syncedPosition {
			prefetch(change.intent)
		}
	}
	for _, change := range r.unfinished {
		prefetch(change.intent)
	}
	_ = group.Wait() // the recovery reports any error that a prefetch meets
}

// listEntries returns what applying in reads. An entry without a name stands for the inode of its Parent, which may be zero.
func listEntries(in *record.Intent) [3]record.EntryName {
	entries := [3]record.EntryName{in.Entry, in.Source}
	if !in.IsCreation() {
		entries[2].Parent = in.File
	}
	return entries
}

func (p *Prefetcher) prefetchEntry(entry record.EntryName) {
	if entry.Parent == (protocol.FileID{}) {
		return
	}
	if entry.Name == "" {
		file, _ := p.tree.OpenFile(entry.Parent, unix.O_PATH)
		file.Close()
		return
	}
	directory, err := p.directories.openDirectory(entry.Parent)
	if err == nil {
		lookUp(directory, entry.Name)
		directory.Close()
	}
}

// lookUp brings the entry name, or its absence, into the kernel's caches.
func lookUp(directory *tree.File, name string) {
	_ = unix.Fstatat(directory.FD, name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW)
}
