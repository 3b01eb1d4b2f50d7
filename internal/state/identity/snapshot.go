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
	var listed *account
	if source, isDirectory := r.source.(*directorySource); isDirectory {
		listed = source.findLeasedAccount(claimed.UID, s.time)
	} else if s.files != nil {
		listed = s.files.accounts[claimed.UID]
	}
	if listed == nil {
		return User{}, false
	}
	remaining, err := r.removeRevoked(claimed.UID, listed)
	if err != nil {
		return User{}, false
	}
	return Account{remaining}.TryResolve(claimed, s.groups[:0])
}
