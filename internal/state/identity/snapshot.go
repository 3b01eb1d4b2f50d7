package identity

import (
	"time"

	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Snapshot is one check of the user database for a batch of calls. It is valid for
// exactly those calls that were received before TakeSnapshot: a change that has
// returned before one of them began is then included, as it is by Resolve.
type Snapshot struct {
	resolver *Resolver
	files    *fileSnapshot // nil unless the database is files, and the parsed copy is current
	time     time.Time     // of bootclock, for a directory
	groups   [maxSwitchedGroupCount]uint32
}

// TakeSnapshot never reads the database, and never waits for a call that does. The thread has the server's credentials.
func (r *Resolver) TakeSnapshot() Snapshot {
	snapshot := Snapshot{resolver: r}
	switch source := r.source.(type) {
	case *fileSource:
		if files := source.current.Load(); files.err == nil && source.isCurrent(files) {
			snapshot.files = files
		}
	case *directorySource:
		snapshot.time = bootclock.Now()
	}
	return snapshot
}

// TryResolve is Resolve. It returns false instead of blocking or refusing. The result refers to claimed, and to s until the next call.
func (s *Snapshot) TryResolve(claimed *protocol.Credentials) (_ User, isResolved bool) {
	r := s.resolver
	if r.source == nil || claimed.UID == 0 {
		return Account{}.TryResolve(claimed, nil)
	}
	remaining := s.findAccount(claimed.UID)
	if remaining == nil {
		return User{}, false
	}
	return Account{remaining}.TryResolve(claimed, s.groups[:0])
}

// findAccount returns the account of uid without what is revoked. It returns nil instead of blocking or refusing.
func (s *Snapshot) findAccount(uid uint32) (listed *account) {
	if source, isDirectory := s.resolver.source.(*directorySource); isDirectory {
		listed = source.findLeasedAccount(uid, s.time)
	} else if s.files != nil {
		listed = s.files.accounts[uid]
	}
	if listed != nil {
		listed, _ = s.resolver.removeRevoked(uid, listed) // nil after an error
	}
	return listed
}
