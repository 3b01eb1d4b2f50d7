package filelock

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// kernelOwner is one lock owner in the local kernel: an open file description
// on a thread with a private descriptor table, which is what owns POSIX locks.
type kernelOwner struct {
	family     protocol.LockFamily
	descriptor int
	actions    chan func()
}

func (o *kernelOwner) runOnThread(action func() error) error {
	result := make(chan error)
	o.actions <- func() { result <- action() }
	return <-result
}

func startKernelOwner(t *testing.T, path string, family protocol.LockFamily) *kernelOwner {
	owner := &kernelOwner{family: family, actions: make(chan func())}
	go func() {
		runtime.LockOSThread() // Never unlocked, so the thread ends with the goroutine.
		for action := range owner.actions {
			action()
		}
	}()
	t.Cleanup(func() { close(owner.actions) })
	require.NoError(t, owner.runOnThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_FILES); err == nil {
			owner.descriptor, err = unix.Open(path, unix.O_RDWR|unix.O_CREAT, 0o600)
		}
		return err
	}))
	return owner
}

func convertToKernel(lock protocol.Lock) *unix.Flock_t {
	types := map[protocol.LockType]int16{protocol.Unlock: unix.F_UNLCK, protocol.ReadLock: unix.F_RDLCK, protocol.WriteLock: unix.F_WRLCK}
	converted := &unix.Flock_t{Type: types[lock.Type], Start: int64(lock.Start)}
	if lock.End != math.MaxInt64 {
		converted.Len = int64(lock.End - lock.Start + 1)
	}
	return converted
}

func (o *kernelOwner) setLock(lock protocol.Lock) error {
	return o.runOnThread(func() error {
		switch o.family {
		case protocol.FlockLock:
			operations := map[protocol.LockType]int{protocol.Unlock: unix.LOCK_UN, protocol.ReadLock: unix.LOCK_SH, protocol.WriteLock: unix.LOCK_EX}
			return unix.Flock(o.descriptor, operations[lock.Type]|unix.LOCK_NB)
		case protocol.OpenFileLock:
			return unix.FcntlFlock(uintptr(o.descriptor), unix.F_OFD_SETLK, convertToKernel(lock))
		default:
			return unix.FcntlFlock(uintptr(o.descriptor), unix.F_SETLK, convertToKernel(lock))
		}
	})
}

func (o *kernelOwner) getConflict(t require.TestingT, lock protocol.Lock) *unix.Flock_t {
	command := map[protocol.LockFamily]int{protocol.PosixLock: unix.F_GETLK, protocol.OpenFileLock: unix.F_OFD_GETLK}[o.family]
	conflict := convertToKernel(lock)
	require.NoError(t, o.runOnThread(func() error { return unix.FcntlFlock(uintptr(o.descriptor), command, conflict) }))
	conflict.Pid = 0
	return conflict
}

// listLocks returns the owner's locks as "READ 0 EOF", from proc_pid_fdinfo(5).
func (o *kernelOwner) listLocks(t require.TestingT) (locks []string) {
	require.NoError(t, o.runOnThread(func() error {
		text, err := os.ReadFile(fmt.Sprintf("/proc/thread-self/fdinfo/%d", o.descriptor))
		for line := range strings.Lines(string(text)) {
			if fields := strings.Fields(line); fields[0] == "lock:" {
				locks = append(locks, fields[4]+" "+fields[7]+" "+fields[8])
			}
		}
		return err
	}))
	return locks
}

func formatLocks(table *Table, session, owner uint64) (locks []string) {
	for _, held := range table.ListLocks() {
		if held.getOwnerKey() == (ownerKey{session, owner}) {
			name := map[protocol.LockType]string{protocol.ReadLock: "READ", protocol.WriteLock: "WRITE"}[held.Lock.Type]
			text := fmt.Sprint(name, " ", held.Lock.Start, " ", held.Lock.End)
			locks = append(locks, strings.Replace(text, fmt.Sprint(math.MaxInt64), "EOF", 1))
		}
	}
	return locks
}

func TestTableMatchesKernel(t *testing.T) {
	const sessionCount = 3
	families := []protocol.LockFamily{protocol.PosixLock, protocol.OpenFileLock, protocol.FlockLock}
	path := filepath.Join(t.TempDir(), "file")
	// This also makes the runtime create its epoll descriptor, which must not be in an owner's private table.
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	var owners [sessionCount][]*kernelOwner // Each session uses the same Owner values.
	for session := range owners {
		for _, family := range families {
			owners[session] = append(owners[session], startKernelOwner(t, path, family))
		}
	}
	unlockSession := func(t require.TestingT, session int) {
		for _, owner := range owners[session] {
			require.NoError(t, owner.setLock(protocol.Lock{Type: protocol.Unlock, End: math.MaxInt64}))
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		table := NewTable()
		for session := range owners {
			unlockSession(t, session)
		}
		setLock := func(t *rapid.T) {
			session, index := rapid.IntRange(0, sessionCount-1).Draw(t, "session"), rapid.IntRange(0, len(families)-1).Draw(t, "owner")
			lock := protocol.Lock{
				Family: families[index], Owner: uint64(index), Start: rapid.Uint64Range(0, 24).Draw(t, "start"),
				Type: rapid.SampledFrom([]protocol.LockType{protocol.ReadLock, protocol.WriteLock, protocol.Unlock}).Draw(t, "type"),
			}
			lock.End = lock.Start + rapid.Uint64Range(0, 8).Draw(t, "length")
			if lock.End == lock.Start+8 {
				lock.End = math.MaxInt64
			}
			request, owner := Held{Session: uint64(session), Lock: lock}, owners[session][index]
			blocker, conflict := table.FindConflict(request)
			if conflict && lock.Family != protocol.FlockLock {
				require.Equal(t, owner.getConflict(t, lock), convertToKernel(blocker.Lock))
			}
			err := owner.setLock(lock)
			require.Equal(t, errors.Is(err, unix.EAGAIN), conflict, "kernel returned %v", err)
			if conflict {
				request.Lock.Type = protocol.Unlock
			}
			if !conflict || lock.Family == protocol.FlockLock {
				previousCount, wouldSplit := table.CountLocks(request.Session), table.WouldSplit(request)
				table.Apply(request)
				table.Apply(request)
				if request.Lock.Type == protocol.Unlock {
					require.Equal(t, wouldSplit, table.CountLocks(request.Session) > previousCount)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set1": setLock, "set2": setLock, "set3": setLock, "set4": setLock, "set5": setLock, "set6": setLock,
			"removeSession": func(t *rapid.T) {
				session := rapid.IntRange(0, sessionCount-1).Draw(t, "session")
				table.RemoveSession(uint64(session))
				unlockSession(t, session)
			},
			"rebuild": func(*rapid.T) {
				locks := table.ListLocks()
				table = NewTable()
				for _, held := range locks {
					table.Apply(held)
				}
			},
			"": func(t *rapid.T) {
				for session := range owners {
					lockCount := 0
					for index, owner := range owners[session] {
						expected := owner.listLocks(t)
						require.Equal(t, expected, formatLocks(table, uint64(session), uint64(index)))
						lockCount += len(expected)
					}
					require.Equal(t, lockCount, table.CountLocks(uint64(session)))
				}
			},
		})
	})
}
