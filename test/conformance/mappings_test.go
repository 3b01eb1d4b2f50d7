package conformance

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestMappings(t *testing.T) {
	dirpair.Run(t, checkStoresPersistAfterClose, checkStoresPersistAfterMsync, checkStoresThroughAppendDescriptor,
		checkStoresSurviveChmodAndUnlink, checkMappingAgreesWithOwnDescriptor, checkNewMappingIsCurrent,
		checkExistingMappingSeesWrites, checkMappingOfGrownFile, checkMappingBeyondTruncatedEnd, checkPrivateMapping,
		checkReadSeesStoresWithoutMsync, checkStoreKeepsOtherClientsWrite, checkSharedMappingsAreCoherent,
		checkAtomicInstructionsOnSharedMappings, checkWriteFromMappingOfSameFile, checkWritesRaceWithStoresToSamePage,
		checkReadOnlyMappingSeesStores, checkSendfileSeesStores, checkFileWithStoresHasBlocks, checkStatShowsTimeOfStore, checkStatKeepsLeaseOfMappedFile,
		checkStatGivesWatchNoEvent)
}

// mapFile skips the rest of a check whose mapping the kernel must refuse, once it has.
func mapFile(t *testing.T, fd, size, flags int) []byte {
	t.Helper()
	memory, err := unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	skipIfMappingRefused(t, fd, flags, err)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Munmap(memory) }) // EINVAL if the check has unmapped it.
	return memory
}

// skipIfMappingRefused requires that err is ENODEV if the kernel cannot map fd with flags.
func skipIfMappingRefused(t *testing.T, fd, flags int, err error) {
	t.Helper()
	var fileSystem unix.Statfs_t
	if flags&unix.MAP_SHARED == 0 || dirpair.ProbeKernel(t).HasSharedMappings {
		return
	}
	require.NoError(t, unix.Fstatfs(fd, &fileSystem))
	if fileSystem.Type == unix.FUSE_SUPER_MAGIC {
		require.Equal(t, unix.ENODEV, err)
		t.Skip("this kernel refuses MAP_SHARED on a mount")
	}
}

// catchFault calls access and returns SIGBUS as an error.
func catchFault(access func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("memory fault: %v", fault)
		}
	}()
	access()
	return nil
}

func store(t *testing.T, memory []byte, data string) {
	t.Helper()
	require.NoError(t, catchFault(func() { copy(memory, data) }))
}

func requireMemory(t *testing.T, memory []byte, expected string) {
	t.Helper()
	var actual string
	require.NoError(t, catchFault(func() { actual = string(memory[:len(expected)]) }))
	require.Equal(t, expected, actual)
}

func checkStoresPersistAfterClose(t *testing.T, p pair) {
	content := makeRandomData(3*mebibyte + 17)
	a := open(t, p.A+"/file", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Ftruncate(a, int64(len(content))))
	memory := mapFile(t, a, len(content), unix.MAP_SHARED)
	closeFile(t, a)
	store(t, memory, content)
	require.NoError(t, unix.Munmap(memory))
	requireFile(t, p.B+"/file", content)
}

func checkStoresPersistAfterMsync(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	memory := mapFile(t, a, pageSize, unix.MAP_SHARED)
	for _, content := range []string{"one", "two"} {
		require.NoError(t, unix.Futimes(b, make([]unix.Timeval, 2)))
		store(t, memory, content+" beyond the end")
		require.NoError(t, unix.Msync(memory, unix.MS_SYNC))
		requireContent(t, b, content)
		require.NotZero(t, fstat(t, b).Mtim.Sec)
	}
}

func checkStoresThroughAppendDescriptor(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "old", 0o644)
	memory := mapFile(t, open(t, p.A+"/file", unix.O_RDWR|unix.O_APPEND), 3, unix.MAP_SHARED)
	store(t, memory, "new")
	require.NoError(t, unix.Munmap(memory))
	requireFile(t, p.B+"/file", "new")
}

func checkStoresSurviveChmodAndUnlink(t *testing.T, p pair) {
	var memory []byte
	var err error
	runAs(t, alice, func() {
		writeFile(t, p.A+"/file", "old", 0o600)
		memory, err = unix.Mmap(open(t, p.A+"/file", unix.O_RDWR), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	})
	b := open(t, p.B+"/file", unix.O_RDONLY)
	skipIfMappingRefused(t, b, unix.MAP_SHARED, err) // a skip inside runAs would fail the check
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.Fchmod(b, 0), unix.Unlink(p.B+"/file")))
	store(t, memory, "new")
	require.NoError(t, unix.Munmap(memory))
	requireContent(t, b, "new")
}

func checkMappingAgreesWithOwnDescriptor(t *testing.T, p pair) {
	a, _ := openBoth(t, p, "......")
	memory := mapFile(t, a, 6, unix.MAP_SHARED)
	store(t, memory, "map")
	requireContent(t, a, "map...")
	store(t, memory, "MAP")
	writeAt(t, a, "ped", 3)
	requireMemory(t, memory, "MAPped")
}

func checkNewMappingIsCurrent(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	for index, flags := range []int{unix.MAP_PRIVATE, unix.MAP_SHARED, unix.MAP_SHARED, unix.MAP_PRIVATE} {
		content := fmt.Sprint("v-", index)
		writeAt(t, a, content, 0)
		requireMemory(t, mapFile(t, b, 3, flags), content)
	}
}

func checkExistingMappingSeesWrites(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	memory := mapFile(t, b, pageSize, unix.MAP_SHARED)
	for _, content := range []string{"old", "new", "longer"} {
		writeAt(t, a, content, 0)
		requireMemory(t, memory, content)
	}
	require.NoError(t, unix.Ftruncate(a, 4))
	requireMemory(t, memory, "long\x00\x00")
	require.NoError(t, unix.Fallocate(a, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 2))
	requireMemory(t, memory, "\x00\x00ng")
}

func checkMappingOfGrownFile(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	memory := mapFile(t, b, 3*pageSize, unix.MAP_SHARED)
	requireMemory(t, memory, "old")
	writeAt(t, a, "new", 2*pageSize)
	requireMemory(t, memory[2*pageSize:], "new")
}

func checkMappingBeyondTruncatedEnd(t *testing.T, p pair) {
	a, b := openBoth(t, p, strings.Repeat("x", 2*pageSize))
	memory := mapFile(t, b, 2*pageSize, unix.MAP_SHARED)
	store(t, memory[pageSize:], "dirty")
	require.NoError(t, unix.Ftruncate(a, 1))
	require.Error(t, catchFault(func() { memory[pageSize] = 1 }))
	require.NoError(t, unix.Munmap(memory))
	requireContent(t, a, "x")
}

func checkPrivateMapping(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	memory := mapFile(t, a, 3, unix.MAP_PRIVATE)
	store(t, memory, "own")
	requireContent(t, b, "old")
	writeAt(t, b, "new", 0)
	requireFile(t, p.A+"/file", "new")
	requireMemory(t, memory, "own")
}

func checkReadSeesStoresWithoutMsync(t *testing.T, p pair) {
	a, b := openBoth(t, p, "old")
	memory := mapFile(t, a, 3, unix.MAP_SHARED)
	for _, content := range []string{"one", "two"} {
		store(t, memory, content)
		requireContent(t, b, content)
	}
}

// The kernel writes back whole pages.
func checkStoreKeepsOtherClientsWrite(t *testing.T, p pair) {
	a, b := openBoth(t, p, "......")
	memory := mapFile(t, a, 6, unix.MAP_SHARED)
	store(t, memory, "map")
	writeAt(t, b, "ped", 3)
	require.NoError(t, unix.Munmap(memory))
	requireContent(t, b, "mapped")
}

func checkSharedMappingsAreCoherent(t *testing.T, p pair) {
	a, b := openBoth(t, p, "......")
	memories := [][]byte{mapFile(t, a, 6, unix.MAP_SHARED), mapFile(t, b, 6, unix.MAP_SHARED)}
	for index := range 6 {
		store(t, memories[index%2][index:], "x")
		requireMemory(t, memories[1-index%2], strings.Repeat("x", index+1)+strings.Repeat(".", 5-index))
	}
}

func checkAtomicInstructionsOnSharedMappings(t *testing.T, p pair) {
	const incrementCount, workerCount = 100, 4
	a, b := openBoth(t, p, makeZeros(2*pageSize))
	memories := [][]byte{mapFile(t, a, 2*pageSize, unix.MAP_SHARED), mapFile(t, b, 2*pageSize, unix.MAP_SHARED)}
	runWorkers(t, p, workerCount, func(index int, _ string) error {
		return catchFault(func() {
			for step := range 2 * incrementCount {
				atomic.AddUint32((*uint32)(unsafe.Pointer(&memories[index%2][step%2*pageSize])), 1)
				time.Sleep(100 * time.Microsecond)
			}
		})
	})
	for _, offset := range []int{0, pageSize} {
		require.EqualValues(t, workerCount*incrementCount, atomic.LoadUint32((*uint32)(unsafe.Pointer(&memories[0][offset]))))
	}
}

// A page that is read just before a write reaches the server, and then dirtied,
// must not undo that write when it is written back.
func checkWritesRaceWithStoresToSamePage(t *testing.T, p pair) {
	const pageCount = 150
	a, b := openBoth(t, p, makeZeros(pageCount*pageSize))
	memory := mapFile(t, a, pageCount*pageSize, unix.MAP_SHARED)
	require.NoError(t, unix.Madvise(memory, unix.MADV_RANDOM))
	for index := range pageCount {
		offset, fd := index*pageSize, []int{a, a, b}[index%3]
		runWorkers(t, p, 2, func(worker int, _ string) error {
			if worker == 0 {
				return getError(unix.Pwrite(fd, []byte("write"), int64(offset)))
			}
			return catchFault(func() { copy(memory[offset+5:], "store") })
		})
	}
	require.NoError(t, unix.Munmap(memory))
	for index := range pageCount {
		require.Equal(t, "writestore", readAt(t, b, 10, int64(index*pageSize)), "page %d", index)
	}
}

// The kernel faults the buffer in while it holds the inode's lock.
func checkWriteFromMappingOfSameFile(t *testing.T, p pair) {
	content := makeRandomData(2 * mebibyte)
	writeFile(t, p.B+"/file", content, 0o644)
	a := open(t, p.A+"/file", unix.O_RDWR|unix.O_APPEND)
	memory := mapFile(t, a, len(content), unix.MAP_SHARED)
	require.NoError(t, getError(unix.Write(a, memory)))
	require.NoError(t, getError(unix.Pread(a, memory[:pageSize], pageSize)))
	require.NoError(t, unix.Munmap(memory))
	requireFile(t, p.B+"/file", content[pageSize:2*pageSize]+content[pageSize:]+content)
}

func checkReadOnlyMappingSeesStores(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "old", 0o644)
	writable := mapFile(t, open(t, p.A+"/file", unix.O_RDWR), 3, unix.MAP_SHARED)
	store(t, writable, "new")
	readOnly := mapFile(t, open(t, p.B+"/file", unix.O_RDONLY), 3, unix.MAP_PRIVATE)
	requireMemory(t, readOnly, "new")
	store(t, writable, "end")
	requireMemory(t, readOnly, "end")
}

func checkSendfileSeesStores(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "old", 0o644)
	store(t, mapFile(t, open(t, p.A+"/file", unix.O_RDWR), 3, unix.MAP_SHARED), "new")
	writeFile(t, p.B+"/copy", "", 0o644)
	_, err := unix.Sendfile(open(t, p.B+"/copy", unix.O_WRONLY), open(t, p.B+"/file", unix.O_RDONLY), nil, 3)
	require.NoError(t, err)
	requireContent(t, open(t, p.B+"/copy", unix.O_RDONLY), "new")
}

func checkFileWithStoresHasBlocks(t *testing.T, p pair) {
	fd := open(t, p.A+"/file", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Ftruncate(fd, 1<<20))
	store(t, mapFile(t, fd, 3, unix.MAP_SHARED), "new")
	for _, directory := range []string{p.A, p.B} {
		var attributes unix.Stat_t
		require.NoError(t, unix.Stat(directory+"/file", &attributes))
		require.Positive(t, attributes.Blocks)
	}
}

// The stats must keep the page. Memory pressure or the end of a page lease can drop it in one attempt.
func checkStatShowsTimeOfStore(t *testing.T, p pair) {
	const attemptCount = 3
	for index, directory := range []string{p.A, p.B} {
		residency := make([]byte, 1)
		for attempt := 0; attempt < attemptCount && residency[0]&1 == 0; attempt++ {
			name, oldTime := fmt.Sprint("/file", index, "-", attempt), unix.Timespec{Sec: 1}
			writeFile(t, p.A+name, "old", 0o644)
			require.NoError(t, unix.UtimesNano(p.A+name, []unix.Timespec{oldTime, oldTime}))
			memory := mapFile(t, open(t, p.A+name, unix.O_RDWR), 3, unix.MAP_SHARED)
			store(t, memory, "new")
			modifyTime := lstat(t, directory+name).Mtim
			require.NotEqual(t, oldTime, modifyTime, directory)
			require.Equal(t, modifyTime, lstat(t, directory+name).Mtim, "a second stat")
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), 1, uintptr(unsafe.Pointer(&residency[0])))
			require.Zero(t, errno)
		}
		require.NotZero(t, residency[0]&1, "the stats have dropped the page")
	}
}

func checkStatGivesWatchNoEvent(t *testing.T, p pair) {
	runtime.LockOSThread() // the mount finds the descriptor through this thread, which no other check may end
	defer runtime.UnlockOSThread()
	fd, oldTime := open(t, p.A+"/file", unix.O_RDWR|unix.O_CREAT), unix.Timespec{Sec: 1}
	require.NoError(t, unix.Ftruncate(fd, 3))
	require.NoError(t, unix.UtimesNano(p.A+"/file", []unix.Timespec{oldTime, oldTime}))
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(watcher)
	require.NoError(t, getError(unix.InotifyAddWatch(watcher, p.A+"/file", unix.IN_OPEN|unix.IN_CLOSE)))
	store(t, mapFile(t, fd, 3, unix.MAP_SHARED), "new")
	require.NotEqual(t, oldTime, lstat(t, p.B+"/file").Mtim)
	require.Equal(t, unix.EAGAIN, getError(unix.Read(watcher, make([]byte, 4096))))
}

func checkStatKeepsLeaseOfMappedFile(t *testing.T, p pair) {
	runtime.LockOSThread() // as in checkStatGivesWatchNoEvent
	defer runtime.UnlockOSThread()
	fd := open(t, p.A+"/file", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, unix.Ftruncate(fd, 3))
	oldTime := unix.Timespec{Sec: 1}
	require.NoError(t, unix.UtimesNano(p.A+"/file", []unix.Timespec{oldTime, oldTime}))
	store(t, mapFile(t, fd, 3, unix.MAP_SHARED), "new")
	require.NoError(t, getError(unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_WRLCK)))
	require.NotEqual(t, oldTime, lstat(t, p.B+"/file").Mtim)
	lease, err := unix.FcntlInt(uintptr(fd), unix.F_GETLEASE, 0)
	require.NoError(t, err)
	require.Equal(t, unix.F_WRLCK, lease)
	require.NoError(t, getError(unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK)))
}
