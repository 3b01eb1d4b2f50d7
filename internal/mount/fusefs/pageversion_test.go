package fusefs

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/ops/trace"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

// waitForClockTick lets the coarse clock pass the ctime of every file, which then has a page version.
func waitForClockTick(t *testing.T) {
	start := time.Now().UnixNano()
	waitUntil(t, "the coarse clock has advanced", func() bool {
		var now unix.Timespec
		return unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) == nil && now.Nano() > start
	})
}

func countResidentPages(t *testing.T, mapping []byte) int {
	states := make([]byte, len(mapping)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&states[0])))
	require.Zero(t, errno)
	return bytes.Count(states, []byte{1})
}

func countReadCalls(t *testing.T, mount string) int {
	counts, err := trace.CountCalls(t.Context(), mount)
	require.NoError(t, err)
	return counts[protocol.OpRead]
}

// readFirstCachedByte opens path, and reads through the page cache without a new mapping.
func readFirstCachedByte(t *testing.T, path string) string {
	copyPath := t.TempDir() + "/copy"
	_, err := unix.Sendfile(openFile(t, copyPath, unix.O_CREAT|unix.O_WRONLY), openFile(t, path, unix.O_RDONLY), nil, 1)
	require.NoError(t, err)
	return readFile(t, copyPath)
}

// overwriteKeepingTime changes the start of a file, and leaves only its ctime to show that.
func overwriteKeepingTime(t *testing.T, path, content string) {
	before := statFile(t, path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteString(content)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, unix.UtimesNano(path, []unix.Timespec{before.Atim, before.Mtim}))
}

func TestOpenKeepsPagesOnlyIfTheyAreCurrent(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Identity: "client"})
	path, size := cluster.GetMountPath(0, 0)+"/file", 4<<20
	writeFile(t, path, strings.Repeat("0", size))
	mapping := mapFile(t, openFile(t, path, unix.O_RDONLY), size, unix.PROT_READ)
	changeOnServer := func(content string) { overwriteKeepingTime(t, cluster.GetExportPath(0)+"/file", content) }
	for index, change := range []func(string){
		func(content string) { overwriteKeepingTime(t, path, content) },
		func(content string) { overwriteKeepingTime(t, cluster.GetMountPath(1, 0)+"/file", content) },
		changeOnServer,
		func(content string) {
			cluster.StopNode("server0")
			changeOnServer(content)
			cluster.StartNode("server0")
		},
	} {
		waitForClockTick(t)
		readFirstCachedByte(t, path)
		require.EqualValues(t, '0', mapping[size/2])
		residentCount := countResidentPages(t, mapping)
		require.GreaterOrEqual(t, residentCount*os.Getpagesize(), 1<<20, "the window of one fault")
		openFile(t, path, unix.O_RDONLY)
		require.Equal(t, residentCount, countResidentPages(t, mapping), "before change %d", index)

		expected := string(rune('1' + index))
		change(expected)
		require.Equal(t, expected, readFirstCachedByte(t, path))
	}
}

func TestExecutionReusesPagesOnlyIfTheyAreCurrent(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Identity: "client"})
	mount := cluster.GetMountPath(0, 0)
	installProgram(t, "/bin/echo", mount+"/program")
	require.NoError(t, os.Truncate(mount+"/program", 1<<20))
	waitForClockTick(t)
	require.NoError(t, exec.Command(mount+"/program").Run())
	before := countReadCalls(t, mount)
	require.NoError(t, exec.Command(mount+"/program").Run())
	require.EqualValues(t, 1, countReadCalls(t, mount)-before, "the one that validates the pages")

	overwriteKeepingTime(t, cluster.GetExportPath(0)+"/program", readFile(t, "/bin/false"))
	require.EqualError(t, exec.Command(mount+"/program").Run(), "exit status 1")
}

func TestScanUsesNoWindowFromBeforeAChange(t *testing.T) {
	first, second := startMounts(t)
	const size = 32 << 20
	writeFile(t, second+"/file", strings.Repeat("0", size))
	mapping, writer := mapFile(t, openFile(t, first+"/file", unix.O_RDONLY), size, unix.PROT_READ), openFile(t, second+"/file", unix.O_WRONLY)
	waitForClockTick(t)
	before := countReadCalls(t, first)
	require.Equal(t, size/4, bytes.Count(mapping[:size/4], []byte("0")))
	residentSize := countResidentPages(t, mapping) * os.Getpagesize()
	waitUntil(t, "the next windows are fetched", func() bool {
		return countReadCalls(t, first)-before >= residentSize/pagecache.WindowSize+2*pagecache.AheadWindowCount
	})
	_, err := unix.Pwrite(writer, []byte("1"), int64(residentSize+pagecache.WindowSize))
	require.NoError(t, err)
	require.EqualValues(t, '0', mapping[residentSize+pagecache.WindowSize*3/2]) // the kernel centers the window on a fault
	require.EqualValues(t, '1', mapping[residentSize+pagecache.WindowSize])
	require.Equal(t, size-1, bytes.Count(mapping, []byte("0")))
}
