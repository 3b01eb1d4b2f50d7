package identity

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Thread keeps one goroutine's credentials between calls, because setting and
// restoring them takes longer than a lookup (journal/server-call-cost.md). From
// RunAs to Release the goroutine is locked to its thread, so no other inherits them.
//
// The zero Thread has the process's credentials. A nil Thread keeps nothing.
type Thread struct {
	isLocked    bool
	credentials protocol.Credentials // the thread's, while isLocked; Groups is a copy
}

// RunAs is the package's RunAs, except that a user's credentials stay afterwards.
// It must not be called inside an action.
func (t *Thread) RunAs(credentials protocol.Credentials, action func() error) error {
	if t == nil || credentials.UID == 0 {
		t.Release()
		return RunAs(credentials, action)
	}
	if err := cmp.Or(validateIDs(credentials), errSetup); err != nil {
		return err
	}
	if err := t.setCredentials(credentials); err != nil {
		t.Release()
		return err
	}
	return action()
}

func (t *Thread) setCredentials(credentials protocol.Credentials) error {
	current := &t.credentials
	if !t.isLocked {
		if unix.Geteuid() != 0 {
			return errNested
		}
		runtime.LockOSThread()
		t.isLocked, current.UID, current.GID = true, 0, processGID
	}
	hasGroups := slices.Equal(current.Groups, credentials.Groups)
	if current.UID == 0 { // the package's RunAs may have left other groups
		hasGroups = threadHasGroups(credentials.Groups)
	}
	if !hasGroups {
		t.RestoreRootUID()
		if err := setGroups(credentials.Groups); err != nil {
			return err
		}
	}
	current.Groups = append(current.Groups[:0], credentials.Groups...)
	if current.GID != credentials.GID {
		t.RestoreRootUID()
		current.GID = credentials.GID
		if err := setEffectiveGID(credentials.GID); err != nil {
			return err
		}
	}
	if current.UID == credentials.UID {
		return nil
	}
	t.RestoreRootUID()
	current.UID = credentials.UID
	return setEffectiveUID(credentials.UID)
}

// RestoreRootUID gives the thread uid 0 and its capabilities back. It keeps the
// gid, which spares the next RunAs two system calls, but would own any file that root creates.
func (t *Thread) RestoreRootUID() {
	if t != nil && t.isLocked && t.credentials.UID != 0 {
		requireRestored(setEffectiveUID(0))
		t.credentials.UID = 0
	}
}

// Release restores the process's credentials and unlocks the goroutine.
func (t *Thread) Release() {
	if t != nil && t.isLocked {
		restoreThread(t.credentials.UID != 0, t.credentials.GID != processGID, processGID)
		t.isLocked = false
	}
}

// RunAsRoot calls action with uid 0 and its capabilities, on a thread that may
// have a user's credentials. action must not call RunAs.
func RunAsRoot(action func()) {
	// A thread with another uid is locked already.
	if uid := uint32(unix.Geteuid()); uid != 0 && errSetup == nil {
		requireRestored(setEffectiveUID(0))
		defer func() { requireRestored(setEffectiveUID(uid)) }()
	}
	action()
}

// requireRestored panics with the thread still locked, so that no other goroutine gets it.
func requireRestored(err error) {
	if err != nil {
		panic(fmt.Errorf("restore thread credentials: %w", err))
	}
}
