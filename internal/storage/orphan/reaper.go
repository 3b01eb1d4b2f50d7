package orphan

import (
	"time"

	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// reviewInterval limits how often every orphan is examined, and separates
	// the two recalls of a new one.
	reviewInterval = 500 * time.Millisecond
	// batchInterval separates two rounds, so that a series of unlinks neither wakes
	// a thread nor sends a recall for each file.
	batchInterval = 2 * time.Millisecond
)

// Reaper frees orphans. An orphan is freed only while every session's holds are
// known and none refers to it.
type Reaper struct {
	Holds     *hold.Table
	directory *Directory
	locks     *keylock.Table
	free      func(protocol.FileID) error
	wake      chan struct{}

	mu          spin.Mutex
	added       []protocol.FileID // their holders have not been told
	released    []protocol.FileID
	pinned      map[protocol.FileID]bool // true if a round has skipped the file
	needsReview bool
	isWorking   bool
	roundCount  uint64   // that have ended
	changes     []change // of the last releaseLatency, in order; never modified in place
	// The latest series of waits for space, in which each began within releaseLatency of the end of another.
	seriesStart, seriesEnd time.Time
}

// NewReaper returns a Reaper and, as its Holds, the table that it listens to.
// free removes a hidden link; it is called with the inode locked.
func NewReaper(directory *Directory, locks *keylock.Table, free func(protocol.FileID) error) *Reaper {
	r := &Reaper{directory: directory, locks: locks, free: free, wake: make(chan struct{}, 1), pinned: map[protocol.FileID]bool{}}
	r.Holds = hold.NewTable(r)
	r.OnBulkRelease()
	return r
}

// Add announces a new orphan.
func (r *Reaper) Add(file protocol.FileID) {
	r.update(func() {
		r.added = append(r.added, file)
		r.noteChangeLocked(file)
	})
}

// Pin keeps a new file, which has no hold yet, from being freed until Unpin. It never blocks.
func (r *Reaper) Pin(file protocol.FileID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pinned[file] = false
}

// Unpin ends a Pin, if file has one.
func (r *Reaper) Unpin(file protocol.FileID) {
	r.mu.Lock()
	isSkipped := r.pinned[file]
	delete(r.pinned, file)
	r.mu.Unlock()
	if isSkipped {
		r.OnRelease(file)
	}
}

func (r *Reaper) skipIfPinned(file protocol.FileID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, isPinned := r.pinned[file]
	if isPinned {
		r.pinned[file] = true
	}
	return isPinned
}

// OnRelease implements hold.Listener.
func (r *Reaper) OnRelease(file protocol.FileID) {
	if r.directory.Contains(file) {
		r.update(func() {
			r.released = append(r.released, file)
			r.noteChangeLocked(file)
		})
	}
}

// OnBulkRelease implements hold.Listener.
func (r *Reaper) OnBulkRelease() { r.update(func() { r.needsReview = true }) }

func (r *Reaper) update(change func()) {
	r.mu.Lock()
	change()
	r.mu.Unlock()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// Run reaps until stop is closed or the file system fails.
func (r *Reaper) Run(stop <-chan struct{}) error {
	// A recall can overtake the reply that granted the hold, so a new orphan is
	// recalled again at the second review after its addition.
	var recent, older []protocol.FileID
	var review <-chan time.Time
	for {
		isReviewDue := false
		select {
		case <-stop:
			return nil
		case <-r.wake:
		case <-review:
			isReviewDue, review = true, nil
		}
		r.mu.Lock()
		added, candidates, needsReview := r.added, r.released, r.needsReview
		r.added, r.released, r.needsReview, r.isWorking = nil, nil, needsReview && !isReviewDue, true
		r.mu.Unlock()

		recent = append(recent, r.recall(added)...)
		candidates = append(candidates, added...)
		if isReviewDue {
			r.recall(older)
			recent, older = nil, recent
			if needsReview && r.Holds.IsComplete() {
				candidates = r.directory.List()
			}
		}
		if err := r.reap(candidates, stop); err != nil {
			return err
		}

		r.mu.Lock()
		r.isWorking, r.roundCount = false, r.roundCount+1
		if review == nil && (r.needsReview || len(recent)+len(older) > 0) {
			review = time.After(reviewInterval)
		}
		r.mu.Unlock()
		time.Sleep(batchInterval)
	}
}

// recall tells the holders of files that they are orphans, and returns those that have holders.
func (r *Reaper) recall(files []protocol.FileID) (held []protocol.FileID) {
	byAccount := map[*hold.Account][]protocol.FileID{}
	for _, file := range files {
		accounts := r.Holds.FindAccounts(file, protocol.HoldReference)
		for _, account := range accounts {
			byAccount[account] = append(byAccount[account], file)
		}
		if len(accounts) > 0 {
			held = append(held, file)
		}
	}
	for account, files := range byAccount {
		account.SendRecall(protocol.HoldReference, files)
	}
	return held
}

func (r *Reaper) reap(candidates []protocol.FileID, stop <-chan struct{}) error {
	if len(candidates) == 0 || !r.Holds.IsComplete() {
		return nil
	}
	defer r.directory.RefillReserve()
	for _, file := range candidates {
		select {
		case <-stop:
			return nil
		default:
		}
		if err := r.reapFile(file); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reaper) isHeld(file protocol.FileID) bool {
	return len(r.Holds.FindAccounts(file, protocol.HoldReference)) > 0
}

func (r *Reaper) reapFile(file protocol.FileID) error {
	if r.skipIfPinned(file) || r.isHeld(file) { // a file in use may stay locked for long
		return nil
	}
	lock := keylock.Request{Key: keylock.Key{Inode: file.Inode}, Mode: keylock.Exclusive}
	r.locks.Lock(lock)
	defer r.locks.Unlock(lock)
	if r.isHeld(file) || !r.directory.Contains(file) {
		return nil
	}
	return r.free(file)
}
