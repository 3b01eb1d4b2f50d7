package identity

import (
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/sys/unix"
)

// maxLoggedUsers bounds the memory and log lines that unknown uids can cause.
const maxLoggedUsers = 1000

// refusalLog logs each unknown uid once.
type refusalLog struct {
	mutex  sync.Mutex
	logged map[uint32]bool
}

// refuseUser returns the error for a uid that database does not list.
func (l *refusalLog) refuseUser(uid uint32, database string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.logged == nil {
		l.logged = map[uint32]bool{}
	}
	if !l.logged[uid] && len(l.logged) < maxLoggedUsers {
		l.logged[uid] = true
		slog.Warn("refusing a uid that the user database does not list", "uid", uid, "database", database,
			"remedy", "add the user on this server, with the uid that the client has")
	}
	return unlistedError{fmt.Errorf("uid %d is not in %s: %w", uid, database, unix.EACCES)}
}

// unlistedError is an answer of the user database. Any other refusal is its failure.
type unlistedError struct{ error }

func (e unlistedError) Unwrap() error { return e.error }

// convertToRefusal keeps only the text of cause, so that EACCES is the only errno
// that the result wraps: ENOENT for a missing group file must not reach a client.
func convertToRefusal(cause error) error {
	return fmt.Errorf("%s: %w", cause.Error(), unix.EACCES)
}
