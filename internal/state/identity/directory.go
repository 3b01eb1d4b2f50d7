package identity

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"nelmark.example/nelfs/internal/sys/bootclock"
)

const (
	// DirectoryLease is how long a server may use a directory entry, from the
	// start of its lookup. It is a constant because `nelfs identity` relies on it
	// for the servers that it cannot ask.
	DirectoryLease = 30 * time.Second
	// An entry in use is renewed in the background from this age on.
	renewalAge = DirectoryLease / 2
	// lookupTimeout includes the wait for one of maxLookupCount process slots,
	// but only since the name service last returned an account.
	lookupTimeout  = 10 * time.Second
	maxLookupCount = 64
)

// NewDirectoryResolver returns a Resolver that grants what nameService has
// reported within the last DirectoryLease and since the last Refresh.
func NewDirectoryResolver(nameService NameService) (*Resolver, error) {
	if _, err := exec.LookPath(nameService.getCommand()[0]); err != nil {
		return nil, err
	}
	return &Resolver{source: newDirectorySource(nameService.fetchCurrentAccount), nameService: &nameService}, nil
}

// directorySource is a user database in a directory service. It keeps a leased
// copy of each active user's entry.
type directorySource struct {
	fetchAccount func(context.Context, uint32) (*account, error)
	processes    *semaphore.Weighted
	refused      refusalLog

	// mutex guards the fields below. A lookup stores its result only in its own
	// directoryEntry, so deleting an entry also discards its running lookup.
	mutex     sync.RWMutex
	entries   map[uint32]*directoryEntry
	nextSweep time.Time
	// lastAnswer is when a lookup last returned an account.
	lastAnswer time.Time
	// lastAnsweredUID is whose that was, or 0.
	lastAnsweredUID uint32
}

// directoryEntry has times of bootclock, since a lease also runs out during a suspend.
type directoryEntry struct {
	account *account
	expiry  time.Time     // of account
	err     error         // why the last lookup failed
	renewal time.Time     // no lookup starts before this
	running chan struct{} // closed when the running lookup ends; nil if there is none
}

func newDirectorySource(fetchAccount func(context.Context, uint32) (*account, error)) *directorySource {
	return &directorySource{fetchAccount: fetchAccount, processes: semaphore.NewWeighted(maxLookupCount), entries: map[uint32]*directoryEntry{}}
}

func (s *directorySource) findAccount(uid uint32) (*account, error) {
	entry := s.copyEntry(uid)
	if entry.needsRenewal(bootclock.Now()) {
		entry = s.renewEntry(uid)
	}
	switch {
	case bootclock.Now().Before(entry.expiry):
		return entry.account, nil
	case entry.err == nil: // The process was paused for the whole lease.
		return s.findAccount(uid)
	case errors.Is(entry.err, ErrNotFound):
		return nil, s.refused.refuseUser(uid, "the name service")
	default:
		return nil, convertToRefusal(entry.err)
	}
}

// findLeasedAccount is findAccount at now. It returns nil instead of waiting or starting a lookup.
func (s *directorySource) findLeasedAccount(uid uint32, now time.Time) *account {
	if !s.mutex.TryRLock() {
		return nil
	}
	defer s.mutex.RUnlock()
	if entry := s.entries[uid]; entry != nil && !entry.needsRenewal(now) {
		return entry.account
	}
	return nil
}

func (e *directoryEntry) needsRenewal(now time.Time) bool {
	return e.running == nil && !now.Before(e.renewal) || !now.Before(e.expiry)
}

func (s *directorySource) copyEntry(uid uint32) directoryEntry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if entry := s.entries[uid]; entry != nil {
		return *entry
	}
	return directoryEntry{}
}

// renewEntry starts a lookup if one is due, and waits for it if the entry has expired.
func (s *directorySource) renewEntry(uid uint32) directoryEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := bootclock.Now()
	if now.After(s.nextSweep) {
		s.nextSweep = now.Add(DirectoryLease)
		maps.DeleteFunc(s.entries, func(_ uint32, entry *directoryEntry) bool { return entry.running == nil && now.After(entry.expiry) })
	}
	entry := s.entries[uid]
	if entry == nil {
		entry = &directoryEntry{}
		s.entries[uid] = entry
	}
	if entry.running == nil && !now.Before(entry.renewal) {
		// Only lookups that a call waits for are queued, so renewals cannot delay them without bound.
		hasSlot := s.processes.TryAcquire(1)
		if hasSlot || !now.Before(entry.expiry) {
			entry.running = make(chan struct{})
			go s.runLookup(uid, entry, hasSlot)
		} else {
			entry.renewal = now.Add(min(retryInterval, entry.expiry.Sub(now)))
		}
	}
	if running := entry.running; running != nil && !now.Before(entry.expiry) {
		s.mutex.Unlock()
		<-running
		s.mutex.Lock()
	}
	return *entry
}

// waitForSlot takes a process slot, and returns the deadline of the lookup that runs in it.
// It fails only if the name service has returned no account for lookupTimeout.
func (s *directorySource) waitForSlot() (deadline time.Time, _ error) {
	deadline = time.Now().Add(lookupTimeout)
	extendDeadline := func() time.Duration {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		if extended := s.lastAnswer.Add(lookupTimeout); extended.After(deadline) {
			deadline = extended
		}
		return time.Until(deadline)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	result := make(chan error)
	go func() { result <- s.processes.Acquire(ctx, 1) }() // one call, which keeps its position in the queue
	for remaining := lookupTimeout; remaining > 0; remaining = extendDeadline() {
		select {
		case err := <-result:
			extendDeadline()
			return deadline, err
		case <-time.After(remaining):
		}
	}
	cancel()
	if err := <-result; err != nil {
		return deadline, fmt.Errorf("none of %d running lookups has returned an account for %v", maxLookupCount, lookupTimeout)
	}
	return deadline, nil
}

func (s *directorySource) runLookup(uid uint32, entry *directoryEntry, hasSlot bool) {
	var (
		found       *account
		isConfirmed bool
		err         error
	)
	deadline := time.Now().Add(lookupTimeout)
	if !hasSlot {
		deadline, err = s.waitForSlot()
	}
	started := bootclock.Now()
	if err == nil {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		defer cancel()
		found, isConfirmed, err = s.fetchConfirmedAccount(ctx, uid)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && entry.err == nil && !errors.Is(err, ErrNotFound) {
		slog.Error("name service lookup failed", "uid", uid, "error", err,
			"remedy", "check SSSD or nslcd with `getent passwd UID` on this server")
	}
	// A failure may be a short outage, so the previous account keeps its lease.
	if entry.err, entry.renewal = err, bootclock.Now().Add(retryInterval); err == nil {
		entry.account, entry.expiry = found, started.Add(DirectoryLease)
		if isConfirmed {
			entry.renewal = started.Add(renewalAge)
		}
	}
	close(entry.running)
	entry.running = nil
}

// fetchConfirmedAccount asks again if groups may be missing: getent reports
// no error if the directory becomes unreachable after it has read the user's entry.
// If that lookup times out and uid has no valid lease, the result is the first answer, with isConfirmed false.
// The caller has taken a process slot, which this releases.
func (s *directorySource) fetchConfirmedAccount(ctx context.Context, uid uint32) (_ *account, isConfirmed bool, _ error) {
	previous := s.copyEntry(uid)
	first, err := s.fetchAccountInSlot(ctx, uid)
	if err != nil {
		return nil, false, err
	}
	if previous.account == nil && len(first.groups) != 1 || previous.account != nil && first.hasGroups(previous.account.groups) {
		return first, true, nil
	}
	var second *account
	err = s.processes.Acquire(ctx, 1) // behind the queued first lookups of other users
	if err == nil {
		second, err = s.fetchAccountInSlot(ctx, uid)
	}
	if err != nil && ctx.Err() != nil && !bootclock.Now().Before(previous.expiry) {
		return first, false, nil
	}
	return second, err == nil, err
}

// fetchAccountInSlot runs one lookup, and releases the process slot that the caller has taken.
func (s *directorySource) fetchAccountInSlot(ctx context.Context, uid uint32) (*account, error) {
	defer s.processes.Release(1)
	found, err := s.fetchAccount(ctx, uid)
	if err == nil {
		s.mutex.Lock()
		s.lastAnswer, s.lastAnsweredUID = time.Now(), uid
		s.mutex.Unlock()
	}
	return found, err
}

func (s *directorySource) discardAccount(uid uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.entries, uid); uid == 0 {
		clear(s.entries)
	}
}
