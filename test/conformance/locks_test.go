package conformance

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

func TestLocks(t *testing.T) {
	dirpair.Run(t, checkLockModes, checkLockRanges, checkDescriptionLocksEndWithLastClose, checkPosixLocksEndWithAnyClose,
		checkLocksEndWithExit, checkLockWaitEndsWithKill, checkLockFamilies, checkLocksFollowInode, checkLockWaitBlocksNobodyElse,
		checkLockWaitIsInterruptible, checkDeadlockDetection, checkDescriptionLocksHaveNoDeadlockDetection, checkLocksExclude, checkQueryOfOwnDescriptionLock)
}

// A lockFunction locks a whole file. lockType is F_RDLCK, F_WRLCK or F_UNLCK.
type lockFunction func(fd int, lockType int16, shouldWait bool) error

var lockFamilies = map[string]lockFunction{"flock": setFlock, "POSIX": setPosixLock, "OFD": setOFDLock}

func setFlock(fd int, lockType int16, shouldWait bool) error {
	operation := map[int16]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}[lockType]
	if !shouldWait {
		operation |= unix.LOCK_NB
	}
	return unix.Flock(fd, operation)
}

func setPosixLock(fd int, lockType int16, shouldWait bool) error {
	return lockRange(fd, map[bool]int{false: unix.F_SETLK, true: unix.F_SETLKW}[shouldWait], lockType, 0, 0)
}

func setOFDLock(fd int, lockType int16, shouldWait bool) error {
	return lockRange(fd, map[bool]int{false: unix.F_OFD_SETLK, true: unix.F_OFD_SETLKW}[shouldWait], lockType, 0, 0)
}

func lockRange(fd, command int, lockType int16, start, length int64) error {
	return unix.FcntlFlock(uintptr(fd), command, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}

// locker is a process with one descriptor of the file named "file".
type locker struct {
	*dirpair.Process
	fd int
}

func startLocker(t *testing.T, directory string) locker {
	l := locker{Process: dirpair.StartProcess(t, alice)}
	l.Run(func() { l.fd = open(t, directory+"/file", unix.O_RDWR|unix.O_CREAT) })
	return l
}

func (l locker) tryLock(lock lockFunction, lockType int16) error {
	return <-l.Start(func() error { return lock(l.fd, lockType, false) })
}

// startWait returns once the locker is blocked on a write lock.
func (l locker) startWait(t *testing.T, lock lockFunction) <-chan error {
	t.Helper()
	result := l.Start(func() error { return lock(l.fd, unix.F_WRLCK, true) })
	requireBlocked(t, result)
	return result
}

// runPerFamily calls check for each lock family, with the second process on
// the first one's mount and then on the other mount.
func runPerFamily(t *testing.T, p pair, check func(t *testing.T, lock lockFunction, first, second locker)) {
	for family, lock := range lockFamilies {
		for name, directory := range map[string]string{"A": p.A, "B": p.B} {
			t.Run(family+"-A"+name, func(t *testing.T) { check(t, lock, startLocker(t, p.A), startLocker(t, directory)) })
		}
	}
}

func checkLockModes(t *testing.T, p pair) {
	runPerFamily(t, p, func(t *testing.T, lock lockFunction, first, second locker) {
		require.NoError(t, errors.Join(first.tryLock(lock, unix.F_RDLCK), second.tryLock(lock, unix.F_RDLCK)))
		require.Equal(t, unix.EAGAIN, second.tryLock(lock, unix.F_WRLCK))
		require.NoError(t, errors.Join(second.tryLock(lock, unix.F_UNLCK), first.tryLock(lock, unix.F_WRLCK)))
		require.Equal(t, unix.EAGAIN, second.tryLock(lock, unix.F_RDLCK))
		require.NoError(t, errors.Join(first.tryLock(lock, unix.F_RDLCK), second.tryLock(lock, unix.F_RDLCK)))
	})
}

func checkLockRanges(t *testing.T, p pair) {
	first, second := startLocker(t, p.A), startLocker(t, p.B)
	first.Run(func() {
		require.NoError(t, errors.Join(lockRange(first.fd, unix.F_SETLK, unix.F_WRLCK, 10, 20), lockRange(first.fd, unix.F_SETLK, unix.F_WRLCK, 30, 0),
			lockRange(first.fd, unix.F_SETLK, unix.F_UNLCK, 40, 10), lockRange(first.fd, unix.F_SETLK, unix.F_RDLCK, 50, 10)))
	})
	second.Run(func() {
		for offset, expected := range map[int64][3]int64{
			9: {unix.F_UNLCK, 9, 1}, 35: {unix.F_WRLCK, 10, 30}, 40: {unix.F_UNLCK, 40, 1}, 59: {unix.F_RDLCK, 50, 10}, 1 << 62: {unix.F_WRLCK, 60, 0},
		} {
			lock := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
			require.NoError(t, unix.FcntlFlock(uintptr(second.fd), unix.F_GETLK, &lock))
			require.Equal(t, expected, [3]int64{int64(lock.Type), lock.Start, lock.Len}, "type, start and length at offset %d", offset)
		}
		require.NoError(t, lockRange(second.fd, unix.F_SETLK, unix.F_WRLCK, 40, 10))
		require.Equal(t, unix.EAGAIN, lockRange(second.fd, unix.F_SETLK, unix.F_WRLCK, 40, 11))
	})
}

// checkQueryOfOwnDescriptionLock uses F_OFD_GETLK with F_UNLCK, which gives EINVAL before Linux 6.5.
func checkQueryOfOwnDescriptionLock(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	require.NoError(t, errors.Join(lockRange(b, unix.F_OFD_SETLK, unix.F_WRLCK, 1, 2), lockRange(a, unix.F_OFD_SETLK, unix.F_RDLCK, 5, 5)))
	for length, expected := range map[int64][3]int64{0: {unix.F_RDLCK, 5, 5}, 5: {unix.F_UNLCK, 0, 5}} {
		lock := unix.Flock_t{Type: unix.F_UNLCK, Len: length}
		err := unix.FcntlFlock(uintptr(a), unix.F_OFD_GETLK, &lock)
		if errors.Is(err, unix.EINVAL) {
			require.Equal(t, unix.EINVAL, lockRange(open(t, "/dev/null", unix.O_RDWR), unix.F_OFD_GETLK, unix.F_UNLCK, 0, 0), "the kernel has this query")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, [3]int64{int64(lock.Type), lock.Start, lock.Len}, "type, start and length in the first %d bytes", length)
	}
}

// close returns before the kernel sends RELEASE, so the last step is a race.
func checkDescriptionLocksEndWithLastClose(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o666)
	for _, lock := range []lockFunction{setFlock, setOFDLock} {
		for round := range 40 {
			other := open(t, []string{p.A, p.B}[round%2]+"/file", unix.O_RDWR)
			original := open(t, p.A+"/file", unix.O_RDWR)
			require.NoError(t, lock(original, unix.F_WRLCK, false))
			duplicate, err := unix.Dup(original)
			require.NoError(t, err)
			closeFile(t, original)
			require.NoError(t, tryOpen(p.A+"/file", unix.O_RDWR))
			require.Equal(t, unix.EAGAIN, lock(other, unix.F_WRLCK, false))
			require.NoError(t, lock(duplicate, unix.F_WRLCK, false))
			closeFile(t, duplicate)
			require.NoError(t, lock(other, unix.F_WRLCK, false))
			closeFile(t, other)
		}
	}
}

func checkPosixLocksEndWithAnyClose(t *testing.T, p pair) {
	first, second := startLocker(t, p.A), startLocker(t, p.B)
	first.Run(func() {
		require.NoError(t, setPosixLock(first.fd, unix.F_WRLCK, false))
		require.NoError(t, setPosixLock(open(t, p.A+"/file", unix.O_RDWR), unix.F_WRLCK, false)) // The same owner.
	})
	require.NoError(t, tryOpen(p.A+"/file", unix.O_RDONLY)) // Another process's close.
	require.Equal(t, unix.EAGAIN, second.tryLock(setPosixLock, unix.F_RDLCK))
	first.Run(func() { require.NoError(t, tryOpen(p.A+"/file", unix.O_RDONLY)) })
	require.NoError(t, second.tryLock(setPosixLock, unix.F_WRLCK))
}

func checkLocksEndWithExit(t *testing.T, p pair) {
	runPerFamily(t, p, func(t *testing.T, lock lockFunction, first, second locker) {
		require.NoError(t, first.tryLock(lock, unix.F_WRLCK))
		first.Exit()
		require.NoError(t, second.tryLock(lock, unix.F_WRLCK))
	})
}

func checkLockWaitEndsWithKill(t *testing.T, p pair) {
	holder := startLocker(t, p.A)
	require.NoError(t, holder.tryLock(setFlock, unix.F_WRLCK))
	waiter := exec.Command("flock", p.B+"/file", "true")
	require.NoError(t, waiter.Start())
	result := make(chan error, 1)
	go func() { result <- waiter.Wait() }()
	requireBlocked(t, result)
	require.NoError(t, waiter.Process.Kill())
	require.EqualError(t, receiveResult(t, result), "signal: killed")
	holder.Exit()
	require.NoError(t, startLocker(t, p.A).tryLock(setFlock, unix.F_WRLCK))
}

func checkLockFamilies(t *testing.T, p pair) {
	for heldFamily, held := range lockFamilies {
		for family, lock := range lockFamilies {
			first, second := startLocker(t, p.A), startLocker(t, p.B)
			require.NoError(t, first.tryLock(held, unix.F_WRLCK))
			var expected error
			if (heldFamily == "flock") == (family == "flock") {
				expected = unix.EAGAIN
			}
			require.Equal(t, expected, second.tryLock(lock, unix.F_WRLCK), "%s against %s", family, heldFamily)
			second.Run(func() { write(t, second.fd, "locks are advisory") })
			first.Exit()
			second.Exit()
		}
	}
}

func checkLocksFollowInode(t *testing.T, p pair) {
	runPerFamily(t, p, func(t *testing.T, lock lockFunction, first, second locker) {
		require.NoError(t, first.tryLock(lock, unix.F_WRLCK))
		require.NoError(t, unix.Unlink(p.B+"/file"))
		require.NoError(t, startLocker(t, p.B).tryLock(lock, unix.F_WRLCK))
		require.Equal(t, unix.EAGAIN, second.tryLock(lock, unix.F_WRLCK))
	})
}

// There are more waiters than a session has slots.
func checkLockWaitBlocksNobodyElse(t *testing.T, p pair) {
	for _, lock := range lockFamilies {
		holder := startLocker(t, p.A)
		require.NoError(t, holder.tryLock(lock, unix.F_WRLCK))
		var results []<-chan error
		for range 80 {
			waiter := startLocker(t, p.B)
			results = append(results, waiter.Start(func() error { return errors.Join(lock(waiter.fd, unix.F_WRLCK, true), unix.Close(waiter.fd)) }))
		}
		requireBlocked(t, results[0])
		writeFile(t, p.B+"/file", "data", 0o666)
		requireFile(t, p.B+"/file", "data")
		require.NoError(t, holder.tryLock(lock, unix.F_UNLCK))
		for _, result := range results {
			require.NoError(t, receiveResult(t, result))
		}
	}
}

// disableRestart clears SA_RESTART, which the runtime sets, from signal's handler.
func disableRestart(t *testing.T, signal unix.Signal) {
	const restartFlag = 0x10000000
	var action struct{ handler, flags, restorer, mask uint64 }
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), 0, uintptr(unsafe.Pointer(&action)), 8, 0, 0)
	require.Zero(t, errno)
	action.flags &^= restartFlag
	_, _, errno = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0)
	require.Zero(t, errno)
}

func checkLockWaitIsInterruptible(t *testing.T, p pair) {
	disableRestart(t, unix.SIGUSR1)
	runPerFamily(t, p, func(t *testing.T, lock lockFunction, first, second locker) {
		require.NoError(t, first.tryLock(lock, unix.F_WRLCK))
		result := second.startWait(t, lock)
		require.NoError(t, unix.Tgkill(os.Getpid(), second.ThreadID, unix.SIGURG)) // Its handler has SA_RESTART.
		requireBlocked(t, result)
		require.NoError(t, unix.Tgkill(os.Getpid(), second.ThreadID, unix.SIGUSR1))
		require.Equal(t, unix.EINTR, receiveResult(t, result))
		// The interrupted request must not be granted later.
		require.NoError(t, errors.Join(first.tryLock(lock, unix.F_UNLCK), first.tryLock(lock, unix.F_WRLCK)))
	})
}

// startCycle lets two lockers hold one byte each and wait for the other's byte.
func startCycle(t *testing.T, lockers [2]locker, command int) <-chan error {
	for index, l := range lockers {
		l.Run(func() { require.NoError(t, lockRange(l.fd, command, unix.F_WRLCK, int64(index), 1)) })
	}
	results := make(chan error, 2)
	for index, l := range lockers {
		requireBlocked(t, results)
		l.Start(func() error {
			results <- lockRange(l.fd, command, unix.F_WRLCK, int64(1-index), 1)
			return lockRange(l.fd, command, unix.F_UNLCK, 0, 0)
		})
	}
	return results
}

func checkDeadlockDetection(t *testing.T, p pair) {
	results := startCycle(t, [2]locker{startLocker(t, p.A), startLocker(t, p.B)}, unix.F_SETLKW)
	require.Equal(t, unix.EDEADLK, receiveResult(t, results))
	require.NoError(t, receiveResult(t, results))
}

// Another thread can break a cycle of OFD locks.
func checkDescriptionLocksHaveNoDeadlockDetection(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	results := startCycle(t, [2]locker{{dirpair.StartProcess(t, root), a}, {dirpair.StartProcess(t, root), b}}, unix.F_OFD_SETLKW)
	requireBlocked(t, results)
	require.NoError(t, setOFDLock(a, unix.F_UNLCK, false))
	require.NoError(t, errors.Join(receiveResult(t, results), receiveResult(t, results)))
}

func checkLocksExclude(t *testing.T, p pair) {
	const incrementCount = 25
	for _, lock := range lockFamilies {
		writeFile(t, p.A+"/file", "100", 0o666)
		lockers := []locker{startLocker(t, p.A), startLocker(t, p.B), startLocker(t, p.A), startLocker(t, p.B)}
		runWorkers(t, p, len(lockers), func(index int, _ string) error {
			fd, buffer := lockers[index].fd, make([]byte, 3)
			return <-lockers[index].Start(func() (err error) {
				for range incrementCount {
					err = errors.Join(err, lock(fd, unix.F_WRLCK, true), getError(unix.Pread(fd, buffer, 0)))
					value, parseError := strconv.Atoi(string(buffer))
					err = errors.Join(err, parseError, getError(unix.Pwrite(fd, []byte(strconv.Itoa(value+1)), 0)), lock(fd, unix.F_UNLCK, false))
				}
				return err
			})
		})
		requireFile(t, p.B+"/file", strconv.Itoa(100+len(lockers)*incrementCount))
	}
}

// holdAndWait takes a lock of each family through p.A and waits for it through
// p.B. Whatever disturb does, the waits must last until the locks are released.
func holdAndWait(t *testing.T, p pair, disturb func()) {
	var checks []func()
	for family, lock := range lockFamilies {
		a, b := p.Join(family)
		makeDirectory(t, a, 0o777)
		holder, prober := startLocker(t, a), startLocker(t, b)
		require.NoError(t, holder.tryLock(lock, unix.F_WRLCK))
		result := startLocker(t, b).startWait(t, lock)
		checks = append(checks, func() {
			require.Equal(t, unix.EAGAIN, prober.tryLock(lock, unix.F_RDLCK), family)
			requireBlocked(t, result)
			holder.Run(func() { write(t, holder.fd, "data") })
			holder.Exit()
			require.NoError(t, receiveResult(t, result), family)
			require.Equal(t, unix.EAGAIN, prober.tryLock(lock, unix.F_RDLCK), family)
		})
	}
	disturb()
	for _, check := range checks {
		check()
	}
}

func TestLocksSurviveServerRestart(t *testing.T) {
	cluster := dirpair.StartCluster(t, testcluster.Options{})
	holdAndWait(t, dirpair.NewMounted(t, cluster), func() {
		for _, stop := range []func(string){cluster.KillNode, cluster.CutPower} {
			stop("server0")
			cluster.StartNode("server0")
		}
	})
}

func TestLockWaitOutlastsCallTimeoutAndLease(t *testing.T) {
	t.Parallel()
	cluster := dirpair.StartCluster(t, testcluster.Options{Lease: 10 * time.Second})
	holdAndWait(t, dirpair.NewMounted(t, cluster), func() { time.Sleep(35 * time.Second) })
}
